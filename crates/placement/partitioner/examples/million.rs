//! Cuts a million transfers within hidden circles of a million accounts, and says what that took.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

#[expect(dead_code, reason = "the tests use more of it")]
#[path = "../tests/workloads/stage.rs"]
mod stage;

use std::time::Instant;

use rand::Rng;
use rand::seq::SliceRandom;

const FAMILIES: usize = 1_000_000;
const TRANSACTIONS: usize = 1_000_000;
const CIRCLE: usize = 10;
/// For each transaction.
const ACCOUNTS: usize = 4;

fn main() {
    let mut it = stage::Stage::new();
    let accounts = it.table("accounts", "id kind", 1, FAMILIES as i64);
    let mut ids: Vec<_> = (0..FAMILIES as i64).collect();
    ids.shuffle(&mut it.dice);
    for number in 0..TRANSACTIONS {
        // Every account has its turn.
        let first = number * 7919 % FAMILIES;
        let others = [(); ACCOUNTS - 1].map(|()| it.dice.random_range(0..CIRCLE));
        for place in others.map(|it| first - first % CIRCLE + it).into_iter().chain([first]) {
            it.update(accounts, &[ids[place], ids[place] % 5]);
        }
        it.commit();
    }
    let (request, began) = (it.request(8), Instant::now());
    let cut = stage::cut(&request);
    println!("{}", cut.explanation.summary);
    println!("{:.1} s; {:?}", began.elapsed().as_secs_f64(), cut.explanation.predicted);
    let tables = || cut.scheme.maps.iter().map(|map| &map.table);
    let listed: usize = tables().map(|it| it.families()).sum();
    let bytes: usize = tables().map(|it| it.memory_bytes()).sum();
    println!("{listed} families are listed, in {:.2} bytes each", bytes as f64 / listed as f64);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|it| it.starts_with("VmHWM")).for_each(|peak| println!("{peak}"));
}
