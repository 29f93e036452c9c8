//! A few seeds of what `make compare` and `make fuzz` try many of.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Cluster, success_of_a_long_job};
use crate::reference::Postgres;

#[test]
fn random_sql_has_postgresqls_answers_on_whole_split_and_moving_tenants() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (url, records) = (postgres.create("reference"), cluster.dir.path().display());
    let options = format!("--postgres {url} --records {records} --seeds 3 --transactions 120");
    let report = bench(&cluster, &format!("compare {options}"));
    assert!(report["statements"].as_u64().unwrap() > 1000 && report["layouts"] != 0, "{report}");
}

#[test]
fn bad_input_harms_no_node() {
    let (cluster, scripts) =
        (Cluster::start(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/sql"));
    let report = bench(&cluster, &format!("fuzz --scripts {scripts} --seeds 2"));
    assert_eq!(report["inputs"].as_object().unwrap().len(), 5, "{report}");
}

fn bench(cluster: &Cluster, words: &str) -> Value {
    let program = Path::new(env!("CARGO_BIN_EXE_rookery")).with_file_name("rookery-bench");
    let mut command = Command::new(program);
    command.args(words.split(' ')).arg("--json").arg("--dir").arg(cluster.dir.path());
    serde_json::from_str(&success_of_a_long_job(&mut command)).unwrap()
}
