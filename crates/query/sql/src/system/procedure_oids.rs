//! The oids of built-in functions. A `regproc` column stores one, so it must mean the same to
//! every build.
//!
//! The first functions were numbered in order, and `procedure_oids.txt` keeps that order: never add,
//! remove or move a line of it. Any other function's oid is a hash of its signature, so a new one
//! needs no entry anywhere.

use std::collections::{BTreeMap, VecDeque};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::catalog::Oid;

const NUMBERED: &str = include_str!("procedure_oids.txt");
const FIRST_NUMBERED: u32 = 7000;
/// Hashes lie far above the oids of a tenant's own objects, and still fit an `int4`.
const FIRST_HASHED: u32 = 1 << 30;

/// Takes signatures as `regprocedure` shows them. Polymorphic overloads may share one, and are told
/// apart by their order.
pub fn assign(signatures: &[String]) -> Vec<Oid> {
    let mut numbers: BTreeMap<&str, VecDeque<u32>> = BTreeMap::new();
    for (signature, number) in NUMBERED.lines().zip(FIRST_NUMBERED..) {
        numbers.entry(signature).or_default().push_back(number);
    }
    let mut repeats: BTreeMap<&str, u64> = BTreeMap::new();
    let oid_of = |signature| {
        let seed = *repeats.entry(signature).and_modify(|count| *count += 1).or_default();
        let hash = xxh3_64_with_seed(str::as_bytes(signature), seed) as u32;
        let number = numbers.get_mut(signature).and_then(VecDeque::pop_front);
        Oid(number.unwrap_or(FIRST_HASHED + hash % FIRST_HASHED))
    };
    signatures.iter().map(String::as_str).map(oid_of).collect()
}

#[cfg(test)]
mod tests {
    use super::super::builtin::{PROCEDURES, procedure};
    use super::*;

    #[test]
    fn a_function_keeps_its_oid_when_others_are_added() {
        let oids =
            |signatures: &[&str]| assign(&Vec::from_iter(signatures.iter().map(|&it| it.into())));
        let before = oids(&["isfinite(date)", "later(text)"]);
        assert_eq!(before[0], Oid(7300));
        assert_eq!(
            oids(&["first()", "isfinite(date)", "later(text)", "later(text)"])[1..3],
            before
        );
    }

    #[test]
    fn every_oid_that_may_be_stored_names_its_function_and_no_other() {
        for (signature, number) in NUMBERED.lines().zip(FIRST_NUMBERED..) {
            let found = procedure(Oid(number)).map(|it| it.signature());
            assert_eq!(found.as_deref(), Some(signature), "if it has changed, change its line");
        }
        assert_eq!(NUMBERED.lines().count(), 791);
        assert!(PROCEDURES.is_sorted_by(|one, next| one.oid < next.oid), "two hashes collide");
    }
}
