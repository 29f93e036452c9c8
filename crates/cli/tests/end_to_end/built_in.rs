//! The lists by which an unsupported name is told from a misspelt one are what PostgreSQL says they
//! are. To make one again: `psql -XAtf functions.sql > functions.txt`.

use std::fs;

use crate::harness::try_sql;
use crate::reference::Postgres;

#[test]
fn the_lists_of_what_postgresql_has_built_in_are_true() {
    let postgres = Postgres::start();
    let url = postgres.url("postgres", "postgres");
    for list in ["functions", "types", "settings"] {
        let path = format!("{}/../function/src/absent/{list}", env!("CARGO_MANIFEST_DIR"));
        let read = |extension| fs::read_to_string(format!("{path}.{extension}")).unwrap();
        let (answer, listed) = (try_sql(&url, &read("sql")).unwrap(), read("txt"));
        assert_eq!(answer, listed.trim_end(), "{list}.txt");
    }
}
