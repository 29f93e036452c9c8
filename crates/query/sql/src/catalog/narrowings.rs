//! Which entries have lately been changed to give someone less. That outlives them, so that a reader on an older
//! snapshot can tell an object that was just dropped from one that was revoked first (`crate::revocation`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Acl, Catalog, Entry, Oid, Security};

const NARROWINGS_MAX: usize = 256;

/// The latest ones, in order, each with the number of its change of the schema. The head has them from format 11.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Narrowings(pub Vec<(u64, Oid)>);

impl Catalog {
    /// For the transaction that is about to write the head.
    pub(crate) fn record_narrowed(&mut self, entries: &BTreeSet<Oid>) {
        let all = &mut self.narrowings.0;
        all.retain(|it| !entries.contains(&it.1));
        all.extend(entries.iter().map(|&it| (self.changes + 1, it)));
        all.drain(..all.len().saturating_sub(NARROWINGS_MAX));
    }

    /// It errs towards yes, once more entries were narrowed than it remembers.
    pub(crate) fn has_narrowed_since(&self, earlier: &Catalog, entry: Oid) -> bool {
        let all = &self.narrowings.0;
        let later = &all[all.partition_point(|it| it.0 <= earlier.changes)..];
        later.len() == NARROWINGS_MAX || later.iter().any(|it| it.1 == entry)
    }

    /// Whether an entry may give some role less in `after`, where its object still is.
    pub(crate) fn is_narrowed_in(&self, after: &Catalog, entry: Oid) -> bool {
        let object = match self.entry(entry).or(after.entry(entry)) {
            Some(Entry::Security(own)) => own.object,
            _ => entry,
        };
        let (Some(old), Some(new)) = (self.entry(object), after.entry(object)) else {
            return false;
        };
        match [old, new] {
            _ if object != entry => {
                let mut former = self.security(object).into_owned();
                if let Entry::Table(table) = new {
                    former.columns.retain(|id, _| table.columns.iter().any(|it| it.id == *id));
                }
                !after.security(object).covers(&former)
            }
            [Entry::Table(old), Entry::Table(new)] => {
                new.has_row_security
                    && (true, new.forces_row_security, &new.policies)
                        != (old.has_row_security, old.forces_row_security, &old.policies)
            }
            [Entry::View(old), Entry::View(new)] => old.sql != new.sql,
            [Entry::Routine(old), Entry::Routine(new)] => !old.acts_as(new),
            _ => false,
        }
    }
}

impl Security {
    fn covers(&self, other: &Security) -> bool {
        let covers = |own: &Acl, other: &Acl| {
            other.0.iter().all(|it| it.privileges & !own.held_by(&[it.grantee].into())[0] == 0)
        };
        let none = Acl::default();
        (self.owner, &self.options) == (other.owner, &other.options)
            && covers(&self.grants(), &other.grants())
            && other
                .columns
                .iter()
                .all(|(id, it)| covers(self.columns.get(id).unwrap_or(&none), it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_forgotten_counts_as_narrowed_for_those_who_may_have_missed_it() {
        let mut catalog = Catalog::empty();
        let mut commit = |objects: std::ops::Range<u32>| {
            catalog.record_narrowed(&objects.map(Oid).collect());
            catalog.changes += 1;
            catalog.clone()
        };
        let [first, second, third, fourth] =
            [0..0, 1..2, 2..NARROWINGS_MAX as u32 + 2, 2..3].map(&mut commit);
        let narrowed = |now: &Catalog, then| [1, 2].map(|it| now.has_narrowed_since(then, Oid(it)));
        assert_eq!(narrowed(&second, &first), [true, false]);
        assert_eq!(narrowed(&second, &second), [false, false]);
        assert_eq!(narrowed(&fourth, &first), [true, true]);
        assert_eq!(narrowed(&fourth, &third), [false, true]);
    }
}
