//! Steps as SQL, and rows as answers.

use rookery_checker::{Answer, Counter, LISTS, Mark, Row, Status, Step};

use super::schema::FAMILIES;
use crate::stack::Manner;

pub type Table = Vec<Vec<Option<String>>>;

fn columns(lists: [bool; LISTS]) -> String {
    let list = |list: usize| if lists[list] { format!("list{list}") } else { "NULL::text".into() };
    format!("id::text AS key, birth::text, {}", (0..LISTS).map(list).collect::<Vec<_>>().join(", "))
}

pub fn statement(step: &Step, manner: Manner) -> String {
    let by = if manner == Manner::Sideways { "twin" } else { "id" };
    let source = match manner {
        Manner::Joined => {
            "(SELECT id, birth, list0, coalesce((SELECT string_agg(mark::text, ' ' ORDER BY place) \
             FROM notes WHERE item = items.id), '') AS list1 \
             FROM items JOIN families AS parents (family) USING (family)) AS joined"
        }
        _ => "items",
    };
    match *step {
        Step::Get { key, lists } if manner == Manner::Vetoed => {
            let list = usize::from(!lists[0]);
            format!("UPDATE items SET list{list} = list{list} || 'veto' WHERE id = {key}")
        }
        Step::Get { key, lists } => {
            format!("SELECT {} FROM {source} WHERE {by} = {key}", columns(lists))
        }
        Step::Scan { first, last, backward, limit, lists } => format!(
            "SELECT {} FROM {source} WHERE {by} BETWEEN {first} AND {last} ORDER BY {by} {} LIMIT {}",
            columns(lists),
            if backward { "DESC" } else { "ASC" },
            limit.map_or("ALL".into(), |limit| limit.to_string()),
        ),
        Step::Append { key, list: 0, mark } => {
            let family = Some(mark as usize % (2 * FAMILIES)).filter(|&family| family < FAMILIES);
            let family = family.map_or(String::new(), |family| format!(", family = {family}"));
            let update = format!("UPDATE items SET list0 = list0 || '{mark} '{family} WHERE {by} = {key}");
            match manner {
                Manner::Blind => update,
                _ => format!("{update} RETURNING {}", columns([true, false])),
            }
        }
        Step::Append { key, mark, .. } => format!(
            "WITH item AS (UPDATE items SET list1 = list1 || '{mark} ' WHERE {by} = {key} \
             RETURNING id, birth, list1), \
             note AS (INSERT INTO notes (item, place, mark) SELECT id, length(list1), {mark} FROM item) \
             SELECT {} FROM item",
            columns([false, true]),
        ),
        Step::Insert { key, birth } => format!(
            "INSERT INTO items (id, birth, twin, family) VALUES ({key}, {birth}, {key}, {}) \
             ON CONFLICT (id) DO UPDATE SET birth = items.birth RETURNING {}",
            birth as usize % FAMILIES,
            columns([false; LISTS]),
        ),
        Step::Delete { key } => {
            format!("DELETE FROM items WHERE id = {key} RETURNING {}", columns([true; LISTS]))
        }
        Step::Savepoint => "SAVEPOINT s".into(),
        Step::RollBack => "ROLLBACK TO s".into(),
        // An id that is chosen, and that the sequence is about to give to somebody else (H8).
        Step::Witness { attempt, rows: 1, .. } if manner == Manner::Sideways && attempt % 2 == 0 => format!(
            "INSERT INTO witnesses VALUES (nextval('witnesses_id_seq') + 1, {attempt}, {})",
            attempt / 2 % FAMILIES,
        ),
        Step::Witness { attempt, rows, row_bytes } => format!(
            "INSERT INTO witnesses (attempt, family, filler) \
             SELECT {attempt}, ({attempt} + n) % {FAMILIES}, repeat('w', {row_bytes}) \
             FROM generate_series(1, {rows}) AS n"
        ),
        Step::CountWitnesses => {
            "SELECT attempt::text AS owner, count(*)::text FROM witnesses GROUP BY attempt ORDER BY attempt".into()
        }
        Step::Draw(Counter::Sequence) => "SELECT nextval('numbers')::text".into(),
        Step::Draw(Counter::UniqueId) => "SELECT nextval('ids')::text".into(),
        Step::Draw(Counter::TransactionId) => "SELECT pg_current_xact_id()::text".into(),
        Step::ClaimIdempotencyKey(key) => format!("SET LOCAL rookery.idempotency_key = '{key}'"),
        Step::AskStatus { id, .. } => format!("SELECT pg_xact_status('{id}'::xid8)"),
    }
}

fn number<T: std::str::FromStr>(text: Option<&str>) -> T {
    text.and_then(|text| text.parse().ok()).unwrap_or_else(|| panic!("{text:?} is not a number"))
}

fn items(list: &str) -> Vec<Mark> {
    list.split_whitespace().map(|item| number(Some(item))).collect()
}

/// The row that a vetoed update shows, but for a list that is so long as to be cut short.
pub fn failing_row(step: &Step, detail: &str) -> Answer {
    let Step::Get { lists, .. } = step else { unreachable!("only a get is vetoed") };
    let (_, values) = detail.split_once('(').expect("the values are in brackets");
    let values: Vec<&str> = values.split(", ").collect();
    let list = |at: usize| Some(values[2 + at]).filter(|it| lists[at] && !it.ends_with("..."));
    let lists = std::array::from_fn(|at| list(at).map(|it| items(it.trim_end_matches("veto"))));
    Answer::Rows(vec![Row { key: number(Some(values[0])), birth: number(Some(values[1])), lists }])
}

pub fn answer(step: &Step, table: &Table) -> Answer {
    let row = |cells: &Vec<Option<String>>| Row {
        key: number(cells[0].as_deref()),
        birth: number(cells[1].as_deref()),
        lists: std::array::from_fn(|list| cells[2 + list].as_deref().map(items)),
    };
    match step {
        Step::Savepoint | Step::RollBack | Step::Witness { .. } | Step::ClaimIdempotencyKey(_) => {
            Answer::Done
        }
        Step::CountWitnesses => Answer::Witnesses(
            table.iter().map(|it| (number(it[0].as_deref()), number(it[1].as_deref()))).collect(),
        ),
        Step::Draw(_) => Answer::Number(number(table[0][0].as_deref())),
        Step::AskStatus { .. } => Answer::Status(match table[0][0].as_deref() {
            Some("in progress") => Status::InProgress,
            Some("committed") => Status::Committed,
            Some("aborted") => Status::Aborted,
            None => Status::Expired,
            Some(other) => panic!("{other:?} is not a status"),
        }),
        _ => Answer::Rows(table.iter().map(row).collect()),
    }
}
