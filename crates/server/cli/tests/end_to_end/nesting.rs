//! However values, calls and definitions are nested, and one within the other, no node ends.

use crate::harness::{Cluster, connect, pid};

/// Runs `statement` at the bottom of `n` calls, each of which takes much of the stack.
const DESCEND: &str = "CREATE FUNCTION descend(n int, statement text) RETURNS int
    LANGUAGE plpgsql AS $$ BEGIN BEGIN BEGIN BEGIN BEGIN BEGIN
        IF n = 0 THEN EXECUTE statement; RETURN 0; END IF;
        RETURN descend(n - 1, statement) + 1;
    END; END; END; END; END; END $$";

/// Empty if it succeeds.
fn state_after(session: &mut postgres::Client, statement: &str) -> String {
    let state = |error: postgres::Error| error.code().expect("an answer").code().to_owned();
    session.batch_execute(statement).err().map(state).unwrap_or_default()
}

fn nested(open: &str, core: &str, close: &str, depth: usize) -> String {
    [&open.repeat(depth), core, &close.repeat(depth)].concat()
}

#[test]
fn the_deepest_of_each_kind_can_be_read_in_the_deepest_call() {
    let cluster = Cluster::start();
    let pids = || [0, 1, 2].map(|index| pid(&cluster.node(index)));
    let (before, mut session) = (pids(), connect(&cluster.create("deep")).unwrap());
    session.batch_execute(DESCEND).unwrap();
    let json = nested("[", "1", "]", 255);
    let mut state = |depth: usize, expression: &str| {
        let call = format!("SELECT descend({depth}, $q$SELECT {expression}$q$)");
        state_after(&mut session, &call)
    };
    let too_deep = Vec::from_iter(0..512).partition_point(|&depth| state(depth, "1").is_empty());
    for (usual_state, expression) in [
        ("42601", format!("'{}'::jsonpath", nested("exists (", "1", ")", 990))),
        ("", format!("'{}'::jsonpath::text", nested("(", "1", ")", 990))),
        ("", format!("'1'::jsonb @? '${}'", "[0]".repeat(490))),
        ("", format!("'1'::jsonb @? '${}'", nested(" ? (exists (@", "", "))", 320))),
        ("", format!("'a'::tsvector @@ '{}'::tsquery", nested("!(", "a", ")", 4000))),
        ("", format!("jsonb_pretty('{json}') < json_strip_nulls('{json}')::text")),
        ("", format!("'a' ~ '{}'", nested("(", "a", ")", 30))),
        ("", nested("abs(", "1", ")", 300)),
        ("", nested("(SELECT ", "1", ")", 100)),
        ("54001", "1 + ".repeat(24_000) + "1"),
        ("54001", nested("(SELECT ", "1", ")", 990)),
    ] {
        assert_eq!(state(0, &expression), usual_state, "{expression:.60}");
        for spare_calls in [1, 2, 4, 8, 16, 32, 64, 128] {
            let state = state(too_deep.saturating_sub(spare_calls), &expression);
            assert!([usual_state, "54001"].contains(&&*state), "{state}: {expression:.60}");
        }
    }
    assert_eq!(pids(), before);
}

#[test]
fn assignments_nest_a_row_no_deeper_than_expressions_do() {
    let cluster = Cluster::start();
    let mut session = connect(&cluster.create("deep")).unwrap();
    let types = (1..12).map(|level| format!("CREATE TYPE t{} AS (a t{level});", level + 1));
    let types = format!("CREATE TYPE t1 AS (a text); {}", String::from_iter(types));
    session.batch_execute(&types).unwrap();
    let mut state =
        |block: &str| state_after(&mut session, &format!("DO $$ DECLARE {block}; END $$"));
    let declared = |levels| format!("v t{levels}; BEGIN v{} := 'x'", ".a".repeat(levels));
    assert_eq!([6, 7, 12].map(|levels| state(&declared(levels))), ["", "54001", "54001"]);
    for (first, place) in [("row(1)", "r.a"), ("ARRAY[row(1)]", "r.a[1]")] {
        let block = format!(
            "r record; BEGIN SELECT {first} AS a INTO r;
            FOR i IN 1..1000000 LOOP {place} := r; END LOOP"
        );
        assert_eq!(state(&block), "54001", "{place}");
    }
}
