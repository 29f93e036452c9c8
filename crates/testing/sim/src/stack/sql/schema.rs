//! The tables, the changes that may be made to them, and cuts as an operator would declare them.

use rookery_control::api::{self, SplitDatabase};
use rookery_layout::{
    Declaration, DeclaredFamily, DeclaredMap, DeclaredPlacement, DeclaredRule, Literal, Slot,
};

use crate::stack::{Cut, Place};

pub const FAMILIES: usize = 4;

/// A list is text: each item, followed by a space. An item's `twin` is its `id`, and its notes
/// repeat its second list.
pub const TABLES: &str = "
    CREATE TABLE families (id int PRIMARY KEY);
    INSERT INTO families VALUES (0), (1), (2), (3);
    CREATE TABLE items (
        id int PRIMARY KEY,
        birth bigint NOT NULL,
        list0 text NOT NULL DEFAULT '' CHECK (list0 NOT LIKE '%veto'),
        list1 text NOT NULL DEFAULT '' CHECK (list1 NOT LIKE '%veto'),
        twin int NOT NULL,
        family int NOT NULL REFERENCES families
    );
    CREATE TABLE notes (
        id serial PRIMARY KEY,
        item int REFERENCES items ON DELETE CASCADE,
        place int,
        mark int
    );
    CREATE INDEX ON notes (item);
    CREATE TABLE witnesses (
        id serial PRIMARY KEY,
        attempt int,
        family int REFERENCES families,
        filler text
    );
    CREATE SEQUENCE numbers;
    CREATE SEQUENCE ids";

/// A table as large as `families`, in which one row has the `turn`.
pub const SEATS: &str = "
    CREATE TABLE IF NOT EXISTS seats (id int PRIMARY KEY, turn int UNIQUE, visits int DEFAULT 0);
    INSERT INTO seats SELECT id, CASE id WHEN 0 THEN 1 END FROM families ON CONFLICT (id) DO NOTHING";

/// Each can be made at any time, and leaves every index as large as one of the tables.
pub const CHANGES: [&str; 16] = [
    "SELECT setval('witnesses_id_seq', greatest(nextval('witnesses_id_seq') - 3, 1))",
    "CREATE INDEX IF NOT EXISTS twins ON items (twin)",
    "CREATE INDEX IF NOT EXISTS twins ON items (twin DESC, birth)",
    "DROP INDEX IF EXISTS twins",
    "CREATE UNIQUE INDEX IF NOT EXISTS births ON items (birth)",
    "DROP INDEX IF EXISTS births",
    "CREATE INDEX IF NOT EXISTS kin ON items (family, twin)",
    "DROP INDEX IF EXISTS kin",
    "CREATE INDEX IF NOT EXISTS attempts ON witnesses (attempt)",
    "ALTER TABLE items ADD COLUMN IF NOT EXISTS spare int DEFAULT 7",
    "ALTER TABLE items DROP COLUMN IF EXISTS spare",
    "ALTER TABLE items ALTER birth TYPE int USING birth + 0",
    "ALTER TABLE items ALTER birth TYPE bigint USING birth + 0",
    "CREATE TABLE IF NOT EXISTS others (id int PRIMARY KEY);
     TRUNCATE others; INSERT INTO others SELECT id FROM families",
    "DROP TABLE IF EXISTS others",
    "BEGIN; CREATE INDEX ON items (birth); ALTER TABLE items DROP list0; ROLLBACK",
];

pub fn order(cut: &Cut) -> SplitDatabase {
    if cut.is_learnt {
        return SplitDatabase { partitions: cut.partitions, by: api::Cut::Workload };
    }
    let by = |column: &str| {
        Some(DeclaredPlacement::By { columns: vec![column.into()], map: Some("map".into()) })
    };
    let place = |place| match place {
        Place::Hashed => None,
        Place::Copied => Some(DeclaredPlacement::Copied),
        Place::Whole => Some(DeclaredPlacement::Whole(Slot(0))),
        Place::ByKey => by("id"),
        Place::ByColumn { changes } => by(if changes { "family" } else { "twin" }),
        Place::WithParent { .. } => Some(DeclaredPlacement::WithParent("families".into())),
    };
    // Children float beside a parent that is hashed, and otherwise take its map.
    let families = match (cut.rows, cut.witnesses) {
        (Place::WithParent { changes: true }, _) => Place::ByKey,
        (Place::WithParent { .. }, _) | (_, Place::WithParent { .. }) => Place::Hashed,
        _ => Place::Copied,
    };
    let notes = (cut.rows != Place::Copied).then(|| DeclaredPlacement::WithParent("items".into()));
    let tables = [
        ("families", place(families)),
        ("items", place(cut.rows)),
        ("notes", notes),
        ("witnesses", place(cut.witnesses)),
    ];
    let tables = tables.into_iter().filter_map(|(name, it)| Some((name.into(), it?)));
    let slots = cut.slots.iter().copied().map(Slot);
    let start = |(key, partition): (u8, _)| DeclaredFamily {
        values: vec![Literal(key.to_string())],
        partition,
    };
    let rule = Some(match cut.by_ranges {
        true => DeclaredRule::Ranges((0..).zip(slots).map(start).collect()),
        false => DeclaredRule::Buckets(slots.collect()),
    });
    let maps = [("map".into(), DeclaredMap { rule, families: Vec::new() })].into();
    let by = api::Cut::Layout(Declaration { maps, tables: tables.collect() });
    SplitDatabase { partitions: cut.partitions, by }
}
