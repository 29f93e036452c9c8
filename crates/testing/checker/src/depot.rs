//! A workload in which many mechanisms meet, and whose every committed state obeys [`LAWS`].
//!
//! Shelves belong to depots, goods lie on shelves, and labels hang on goods. Transactions mostly keep to one depot,
//! so a cut by the workload has all three float. A deferred trigger keeps each shelf's load, and notifies. A function
//! catches refusals, an exclusion constraint is deferred, labels have no primary key, and indexes come and go.
//!
//! `$1` is a shelf, `$2` a good and `$3` a small number. See [`arguments`].

const SHELVES: i64 = 12;
const GOODS_PER_SHELF: i64 = 8;
const SMALL: i64 = 8;

pub const TABLES: [&str; 3] = ["chaos_shelves", "chaos_goods", "chaos_labels"];
/// The refusals that the data may give rise to.
pub const REFUSALS: &[&str] = &["23505", "23514", "23P01"];

pub const SCHEMA: &[&str] = &[
    "DROP TABLE IF EXISTS chaos_labels, chaos_goods, chaos_shelves",
    "CREATE EXTENSION IF NOT EXISTS btree_gist",
    "CREATE TABLE chaos_shelves (id bigint PRIMARY KEY, depot bigint NOT NULL, load bigint NOT NULL)",
    // Most stay empty, so that the planner prefers an index to a scan.
    "INSERT INTO chaos_shelves SELECT n, n / 2, 0 FROM generate_series(0, 99) AS n",
    "CREATE TABLE chaos_goods (
        id bigint PRIMARY KEY, shelf bigint NOT NULL REFERENCES chaos_shelves, code bigint UNIQUE,
        weight bigint NOT NULL CHECK (weight >= 0), place int8range,
        EXCLUDE USING gist (shelf WITH =, place WITH &&) DEFERRABLE INITIALLY DEFERRED)",
    "CREATE INDEX ON chaos_goods (shelf)",
    "INSERT INTO chaos_goods SELECT n, 50 + n % 50, n, 0 FROM generate_series(1000, 1199) AS n",
    "CREATE TABLE chaos_labels (
        good bigint NOT NULL REFERENCES chaos_goods ON DELETE CASCADE ON UPDATE CASCADE, number bigint)",
    "CREATE INDEX ON chaos_labels (good)",
    "CREATE OR REPLACE FUNCTION chaos_weigh() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE chaos_shelves SET load = load - OLD.weight WHERE id = OLD.shelf;
        UPDATE chaos_shelves SET load = load + NEW.weight WHERE id = NEW.shelf;
        PERFORM pg_notify('chaos_depot', TG_OP);
        RETURN NULL;
    END $$",
    "CREATE CONSTRAINT TRIGGER weigh AFTER INSERT OR UPDATE OR DELETE ON chaos_goods
        DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION chaos_weigh()",
    // It answers zero, unless the refusal has undone the write before its block, or left the one inside.
    "CREATE OR REPLACE FUNCTION chaos_recode(which bigint, small bigint) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE
        due bigint := (SELECT count(*) FROM chaos_goods WHERE id = which);
    BEGIN
        DELETE FROM chaos_labels WHERE good = which;
        INSERT INTO chaos_labels SELECT id, 1 FROM chaos_goods WHERE id = which;
        BEGIN
            INSERT INTO chaos_labels SELECT id, 2 FROM chaos_goods WHERE id = which;
            UPDATE chaos_goods SET code = small, weight = weight - 1 WHERE id = which;
            due := 2 * due;
        EXCEPTION WHEN unique_violation OR check_violation THEN
            NULL;
        END;
        RETURN due - (SELECT count(*) FROM chaos_labels WHERE good = which);
    END $$",
];

/// It answers zero.
pub const RECODE: &str = "SELECT chaos_recode($2, $3)::text";
/// A transaction begins with this.
pub const VISIT: &str = "SELECT depot::text FROM chaos_shelves WHERE id = $1";

/// A statement, and a query that foretells the count in its command tag.
pub struct Change {
    pub sql: &'static str,
    pub rows: &'static str,
}

const THE_GOOD: &str = "SELECT count(*)::text FROM chaos_goods WHERE id = $2";
const ON_THE_SHELF: &str = "SELECT count(*)::text FROM chaos_goods WHERE shelf = $1";
const IN_THE_RANGE: &str =
    "SELECT count(*)::text FROM generate_series($2, $2 + 2) AS n JOIN chaos_goods ON id = n";

/// The statements of each are run one after the other.
pub const CHANGES: &[&[Change]] = &[
    &[Change {
        sql: "INSERT INTO chaos_goods VALUES ($2, $1, 100 + $2, $3, int8range($3, $3 + 1))",
        rows: "SELECT '1'",
    }],
    &[
        Change {
            sql: "DELETE FROM chaos_goods WHERE id BETWEEN $2 AND $2 + 2",
            rows: IN_THE_RANGE,
        },
        Change {
            sql: "INSERT INTO chaos_goods SELECT n, $1, NULL, $3 FROM generate_series($2, $2 + 2) AS n",
            rows: "SELECT '3'",
        },
    ],
    &[Change {
        sql: "INSERT INTO chaos_goods SELECT n, $1, NULL, $3 FROM generate_series($2, $2 + 2) AS n \
              ON CONFLICT (id) DO NOTHING",
        rows: "SELECT count(*)::text FROM generate_series($2, $2 + 2) AS n \
               WHERE NOT EXISTS (SELECT FROM chaos_goods WHERE id = n)",
    }],
    &[Change { sql: "UPDATE chaos_goods SET weight = $3 WHERE shelf = $1", rows: ON_THE_SHELF }],
    &[Change {
        sql: "UPDATE chaos_goods SET shelf = $1, place = int8range($3, $3 + 2) WHERE id = $2",
        rows: THE_GOOD,
    }],
    &[Change { sql: "UPDATE chaos_goods SET id = $1 * 8 + $3 WHERE id = $2", rows: THE_GOOD }],
    &[Change { sql: "DELETE FROM chaos_goods WHERE id = $2", rows: THE_GOOD }],
    &[Change {
        sql: "INSERT INTO chaos_labels SELECT id, $3 FROM chaos_goods WHERE shelf = $1",
        rows: ON_THE_SHELF,
    }],
];

/// Each runs outside any block. One that fails may leave its index invalid, until that is dropped.
pub const BUILDS: &[&str] = &[
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS chaos_weights ON chaos_goods (weight)",
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS chaos_heavy ON chaos_goods ((shelf + weight)) WHERE weight > 3",
    "CREATE INDEX CONCURRENTLY IF NOT EXISTS chaos_tags ON chaos_labels (number)",
    "DROP INDEX CONCURRENTLY IF EXISTS chaos_weights",
    "DROP INDEX IF EXISTS chaos_heavy, chaos_tags",
];

/// Each counts what is wrong. The rest is left to [`crate::integrity`].
pub const LAWS: &[&str] = &[
    "SELECT count(*)::text FROM chaos_shelves \
     LEFT JOIN (SELECT shelf + 0 AS id, sum(weight) FROM chaos_goods GROUP BY 1) AS weights USING (id) \
     WHERE load <> coalesce(sum, 0)",
    "SELECT count(*)::text FROM chaos_goods AS one JOIN chaos_goods AS other \
     ON one.shelf + 0 = other.shelf + 0 AND one.id < other.id AND one.place && other.place",
    "SELECT (count(weight) - count(DISTINCT id + 0) + count(code) - count(DISTINCT code + 0))::text \
     FROM chaos_goods",
];

/// The good is mostly one of the shelf's own.
pub fn arguments(mut below: impl FnMut(i64) -> i64) -> [i64; 3] {
    let shelf = below(SHELVES);
    let origin = if below(8) == 0 { below(SHELVES) } else { shelf };
    [shelf, origin * GOODS_PER_SHELF + below(GOODS_PER_SHELF), below(SMALL)]
}

/// For the simple protocol.
pub fn inline(sql: &str, arguments: &[i64]) -> String {
    let put = |sql: String, (at, argument): (usize, &i64)| {
        sql.replace(&format!("${}", at + 1), &argument.to_string())
    };
    arguments.iter().enumerate().rev().fold(sql.to_owned(), put)
}
