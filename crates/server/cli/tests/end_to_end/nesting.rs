//! However values, calls and definitions are nested, and one within the other, no node ends.

use crate::harness::{Cluster, connect, pid};

/// Runs `statement` at the bottom of `n` calls, each of which takes much of the stack.
const DESCEND: &str = "CREATE FUNCTION descend(n int, statement text) RETURNS int
    LANGUAGE plpgsql AS $$ BEGIN BEGIN BEGIN BEGIN BEGIN BEGIN
        IF n = 0 THEN EXECUTE statement; RETURN 0; END IF;
        RETURN descend(n - 1, statement) + 1;
    END; END; END; END; END; END $$";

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
    for (is_allowed, expression) in [
        (true, format!("'{}'::jsonpath::text", nested("(", "1", ")", 990))),
        (true, format!("'1'::jsonb @? '${}'", "[0]".repeat(490))),
        (true, format!("'1'::jsonb @? '${}'", nested(" ? (exists (@", "", "))", 320))),
        (true, format!("'a'::tsvector @@ '{}'::tsquery", nested("!(", "a", ")", 4000))),
        (true, format!("jsonb_pretty('{json}') < json_strip_nulls('{json}')::text")),
        (true, format!("'a' ~ '{}'", nested("(", "a", ")", 30))),
        (true, nested("abs(", "1", ")", 300)),
        (true, nested("(SELECT ", "1", ")", 100)),
        (false, "1 + ".repeat(24_000) + "1"),
        (false, nested("(SELECT ", "1", ")", 990)),
    ] {
        let statement = format!("SELECT {expression}");
        let deepest = Vec::from_iter(0..512).partition_point(|depth: &i32| {
            let outcome = session.execute("SELECT descend($1, $2)", &[depth, &statement]);
            let state = outcome.as_ref().err().map(|it| it.code().map(|it| it.code()));
            assert!(matches!(state, None | Some(Some("54001"))), "{expression:.60}: {outcome:?}");
            outcome.is_ok()
        });
        assert_eq!(deepest > 0, is_allowed, "{expression:.60}");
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
    let mut state = |block: &str| {
        let outcome = session.batch_execute(&format!("DO $$ DECLARE {block}; END $$"));
        outcome.err().map_or(String::new(), |error| error.code().unwrap().code().to_owned())
    };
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
