//! What pgbench's statements cost to parse as `-M simple` sends them, with and without lifting.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::hint::black_box;
use std::time::Instant;

use rookery_syntax::{parse, parse_script};

const ROUNDS: i64 = 100_000;

fn main() {
    let statements: [fn(i64) -> String; 3] = [
        |n| format!("SELECT abalance FROM pgbench_accounts WHERE aid = {n};"),
        |n| {
            format!(
                "UPDATE pgbench_accounts SET abalance = abalance + {} WHERE aid = {n};",
                n % 99 - 50
            )
        },
        |n| {
            format!(
                "INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) \
                 VALUES (3, 1, {n}, -{n}, CURRENT_TIMESTAMP);"
            )
        },
    ];
    for statement in statements {
        let texts: Vec<String> = (0..ROUNDS).map(statement).collect();
        let nanos = |work: &dyn Fn(&str)| {
            let start = Instant::now();
            texts.iter().for_each(|text| work(text));
            start.elapsed().as_nanos() / texts.len() as u128
        };
        println!("{}", texts[7]);
        println!("  as written {:>6} ns", nanos(&|text| drop(black_box(parse(text)))));
        println!("  lifted     {:>6} ns", nanos(&|text| drop(black_box(parse_script(text)))));
        println!("  repeated   {:>6} ns", nanos(&|_| drop(black_box(parse(&texts[0])))));
    }
}
