//! A session chooses how soon its client is given up, with the settings that PostgreSQL has for that.

use crate::harness::{Cluster, eventually, sql};
use crate::wire::Wire;

#[test]
fn a_client_that_takes_no_more_bytes_loses_its_locks_after_tcp_user_timeout() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let _stalled = [(1, "0"), (2, "1s")].map(|(key, timeout)| {
        let mut wire = Wire::open_with(&url, &["tcp_user_timeout", timeout]).unwrap();
        wire.query(&format!("SELECT pg_advisory_lock({key})"));
        wire.say(&["query SELECT repeat('x', 1000) FROM generate_series(1, 100000)"]);
        wire
    });
    let is_free = |key| sql(&url, &format!("SELECT pg_try_advisory_lock({key})")) == "t";
    eventually("the end of its session", || is_free(2).then_some(()));
    assert!(!is_free(1));
}

/// In whole hours, when the kernel will next probe each idle connection to that port.
fn hours_to_keepalives(port: u16) -> Vec<u64> {
    let hours = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let ticks = fields[5]
            .strip_prefix("02:")
            .filter(|_| fields[1].ends_with(&format!(":{port:04X}")))?;
        Some(u64::from_str_radix(ticks, 16).ok()? / 360_000)
    };
    std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter_map(hours).collect()
}

#[test]
fn the_settings_for_keepalives_reach_the_socket_and_are_shown_as_in_postgresql() {
    let cluster = Cluster::start();
    let url = cluster.url_at(&cluster.create("shop"), 0);
    let (mut wire, port) =
        (Wire::open(&url), url.parse::<postgres::Config>().unwrap().get_ports()[0]);
    for (statement, shown, hours) in [
        ("SET tcp_keepalives_idle = '150min'", 9000, 2),
        ("BEGIN; SET LOCAL tcp_keepalives_idle = 20000", 20_000, 5),
        ("ROLLBACK", 9000, 2),
    ] {
        let heard = wire.query(&format!("{statement}; SHOW tcp_keepalives_idle"));
        assert!(heard.contains(&format!("row {shown} |")), "{heard}");
        eventually(statement, || hours_to_keepalives(port).contains(&hours).then_some(()));
    }
    assert_eq!(wire.query("SET tcp_keepalives_interval = x"), "ERROR 22023 | ready I");
}
