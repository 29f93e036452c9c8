//! The messages of PostgreSQL's logical replication, in version 1 of its protocol. They are described in
//! its manual, under "Logical Replication Message Formats".

use bytes::Buf;

pub enum Message<'a> {
    Begin {
        commit_lsn: u64,
        xid: u32,
    },
    Commit {
        end_lsn: u64,
    },
    /// It comes before a table's first change, and again when the table has been altered.
    Relation {
        table: u32,
        columns: Vec<&'a str>,
    },
    Change {
        table: u32,
        change: Change<'a>,
    },
    Truncate(Vec<u32>),
    Other,
}

pub enum Change<'a> {
    Insert(Vec<Value<'a>>),
    /// `old` is there if the row's key has changed, or it has none.
    Update {
        old: Option<Vec<Value<'a>>>,
        new: Vec<Value<'a>>,
    },
    Delete(Vec<Value<'a>>),
}

impl Change<'_> {
    /// `wanted` has a flag for each column.
    pub fn keep_columns(&mut self, wanted: &[bool]) {
        let (row, other) = match self {
            Change::Insert(row) | Change::Delete(row) => (row, None),
            Change::Update { old, new } => (new, old.as_mut()),
        };
        for row in other.into_iter().chain([row]) {
            let mut wanted = wanted.iter();
            row.retain(|_| wanted.next() == Some(&true));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    /// It is large, and was not sent.
    Unchanged,
    Text(&'a str),
}

fn text<'a>(bytes: &mut &'a [u8]) -> Option<&'a str> {
    let text = bytes.split_off(..=bytes.iter().position(|&it| it == 0)?)?;
    str::from_utf8(&text[..text.len() - 1]).ok()
}

/// With the letter that says which row it is.
fn tuple<'a>(bytes: &mut &'a [u8]) -> Option<(u8, Vec<Value<'a>>)> {
    let (letter, count) = (bytes.try_get_u8().ok()?, bytes.try_get_u16().ok()?);
    let mut value = || match bytes.try_get_u8().ok()? {
        b'n' => Some(Value::Null),
        b'u' => Some(Value::Unchanged),
        b't' => {
            let length = bytes.try_get_u32().ok()? as usize;
            str::from_utf8(bytes.split_off(..length)?).ok().map(Value::Text)
        }
        _ => None,
    };
    Some((letter, (0..count).map(|_| value()).collect::<Option<_>>()?))
}

impl Message<'_> {
    pub fn parse(mut bytes: &[u8]) -> Option<Message<'_>> {
        let bytes = &mut bytes;
        Some(match bytes.try_get_u8().ok()? {
            b'B' => Message::Begin {
                commit_lsn: bytes.try_get_u64().ok()?,
                xid: bytes.get(8..)?.try_get_u32().ok()?,
            },
            b'C' => Message::Commit { end_lsn: bytes.get(9..)?.try_get_u64().ok()? },
            b'R' => {
                let (table, _schema, _name) =
                    (bytes.try_get_u32().ok()?, text(bytes)?, text(bytes)?);
                let (_identity, count) = (bytes.try_get_u8().ok()?, bytes.try_get_u16().ok()?);
                let mut column = || {
                    let (_flags, name, _type) =
                        (bytes.split_off(..1)?, text(bytes)?, bytes.split_off(..8)?);
                    Some(name)
                };
                Message::Relation {
                    table,
                    columns: (0..count).map(|_| column()).collect::<Option<_>>()?,
                }
            }
            kind @ (b'I' | b'U' | b'D') => {
                let table = bytes.try_get_u32().ok()?;
                let change = match (kind, tuple(bytes)?) {
                    (b'I', (_, new)) => Change::Insert(new),
                    (b'D', (_, old)) => Change::Delete(old),
                    (_, (b'N', new)) => Change::Update { old: None, new },
                    (_, (_, old)) => Change::Update { old: Some(old), new: tuple(bytes)?.1 },
                };
                Message::Change { table, change }
            }
            b'T' => Message::Truncate(
                bytes.get(5..)?.as_chunks().0.iter().map(|it| u32::from_be_bytes(*it)).collect(),
            ),
            _ => Message::Other,
        })
    }
}
