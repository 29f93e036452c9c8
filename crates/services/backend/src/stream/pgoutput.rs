//! The recorded messages in PostgreSQL's logical replication protocol, as its plugin `pgoutput` has them.
//!
//! A transaction is sent once it has committed, so versions 1 to 3 of the protocol come to the same. Each message has a
//! position of its own, by which Debezium finds where it left off within a transaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BufMut;
use rookery_runtime::{UnixMicros, format};
use rookery_sql::catalog::Oid;
use rookery_sql::stream::{Actions, FAREWELL, Message, Relation, StandIn};
use rookery_transaction::Timestamp;
use rookery_value::{self as value, Encoding, Lsn, Result, Settings, Type, Value};

use super::follower::incomplete;
use super::former_names::FormerNames;
use crate::wire::{close_frame, frame, open_frame};

/// PostgreSQL gives no transaction a lower id.
const FIRST_XID: u32 = 3;
/// A table that is forgotten is described again.
const TABLES_MAX: usize = 1024;

pub struct Encoder {
    publications: Vec<String>,
    /// All that the database had when it was last asked. Before format 15 it is not.
    present: Option<Vec<(String, Oid)>>,
    /// The present round's. It has failed for want of them if it `lacks_former_names`.
    pub(super) former_names: Option<FormerNames>,
    pub(super) lacks_former_names: bool,
    is_binary: bool,
    settings: Settings,
    tables: BTreeMap<Oid, Table>,
    /// What the consumer was last told of each oid.
    described: BTreeMap<Oid, Arc<[u8]>>,
    /// The present transaction's BEGIN has been sent. One with nothing to say sends none.
    has_begun: bool,
}

struct Table {
    encoded: Vec<u8>,
    relation: Relation,
    /// By the consumer's publications.
    actions: Actions,
    stand_in: Option<StandIn>,
    /// The body of the message that describes it.
    description: Arc<[u8]>,
}

fn put_time(out: &mut Vec<u8>, micros: i64) {
    out.put_i64(value::Timestamp::from_unix_micros(micros).0);
}

/// The consumer has all the transactions up to `position`.
pub fn keepalive(position: Lsn, now: UnixMicros, wants_reply: bool) -> Vec<u8> {
    let mut out = Vec::new();
    frame(&mut out, b'd', |out| {
        out.put_u8(b'k');
        out.put_u64(position.0);
        put_time(out, now.0);
        out.put_u8(wants_reply.into());
    });
    out
}

/// XLogData. `time` is that of the commit, so that the same bytes are sent at any time.
fn data(
    out: &mut Vec<u8>,
    (position, time): (Lsn, Timestamp),
    tag: u8,
    body: impl FnOnce(&mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    let start = open_frame(out, b'd');
    out.put_u8(b'w');
    out.put_u64(position.0);
    out.put_u64(position.0);
    put_time(out, time.0 as i64);
    out.put_u8(tag);
    body(out).map(|()| close_frame(out, start))
}

impl Encoder {
    /// `settings` are the session's, by which values are written as text.
    pub fn new(publications: Vec<String>, is_binary: bool, settings: Settings) -> Encoder {
        Encoder {
            publications,
            present: None,
            former_names: None,
            lacks_former_names: false,
            is_binary,
            settings,
            tables: BTreeMap::new(),
            described: BTreeMap::new(),
            has_begun: false,
        }
    }

    pub(super) fn heed(&mut self, present: Option<Vec<(String, Oid)>>) {
        if self.present != present {
            self.present = present;
            self.reconsider();
        }
    }

    fn reconsider(&mut self) {
        self.tables.values_mut().for_each(|it| it.encoded.clear());
    }

    /// STREAM-7, of a publication as it was recorded: whether it is the consumer's `own`.
    fn is_called(&self, own: &String, (name, id): (&String, Option<Oid>)) -> bool {
        own == name || self.present.iter().flatten().any(|it| Some(it.1) == id && it.0 == *own)
    }

    fn wants(&self, recorded: (&String, Option<Oid>)) -> bool {
        self.publications.iter().any(|own| self.is_called(own, recorded))
    }

    /// For the publications of a relation that was recorded without theirs. It gives none if they make no difference.
    fn infer_ids(&mut self, table: Oid, relation: &Relation, at: Lsn) -> Result<Vec<Option<Oid>>> {
        let names = relation.publications.iter().map(|it| &it.0);
        let Some(present) = &self.present else { return Ok(Vec::new()) };
        if names.clone().all(|it| self.publications.contains(it)) {
            return Ok(Vec::new());
        }
        let Some(former) = &self.former_names else {
            self.lacks_former_names = true;
            return Err(incomplete());
        };
        let ids = Vec::from_iter(names.clone().map(|it| former.bearer(it, at, present)));
        let recorded = names.zip(ids.iter().copied());
        let is_unnamed = |own: &&String| !recorded.clone().any(|it| self.is_called(own, it));
        let unnamed = Vec::from_iter(self.publications.iter().filter(is_unnamed));
        let all = relation.publications.iter().map(|it| it.1).zip(recorded.clone());
        let actions: Actions = all.clone().filter(|it| self.wants(it.1)).map(|it| it.0).collect();
        let mut with_more = all.filter(|it| Actions::from_iter([actions, it.0]) != actions);
        let doubt =
            with_more.find_map(|(_, (name, id))| former.suspect((name, id), table, &unnamed));
        doubt.map_or(Ok(ids), Err)
    }

    /// Takes a message that ends at `end`, of a commit that ends at `commit_end`.
    pub(super) fn encode(
        &mut self,
        message: &[u8],
        end: Lsn,
        (commit_end, time): (Lsn, Timestamp),
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let message: Message<'_> = format::decode(message).map_err(|_| incomplete())?;
        // No message is as short as three bytes.
        let [begin_at, change_at, commit_at] = [end.0 - 3, end.0 - 2, commit_end.0 - 1].map(Lsn);
        let (action, mut tables) = match &message {
            Message::Relation(oid, encoded) => {
                (self.note_relation(*oid, encoded, end)?, Vec::new())
            }
            Message::Insert { table, .. } => (Actions::INSERT, vec![*table]),
            Message::Update { table, .. } => (Actions::UPDATE, vec![*table]),
            Message::Delete { table, .. } => (Actions::DELETE, vec![*table]),
            Message::Truncate { tables, .. } => (Actions::TRUNCATE, tables.clone()),
        };
        if !tables.iter().all(|it| self.tables.contains_key(it)) {
            return Err(incomplete());
        }
        // As in PostgreSQL, a subtable's truncation is not that of its stand-in.
        let is_sent = |it: &Table| {
            it.actions.has(action) && (action != Actions::TRUNCATE || it.stand_in.is_none())
        };
        tables.retain(|it| is_sent(&self.tables[it]));
        if !tables.is_empty() {
            if !std::mem::replace(&mut self.has_begun, true) {
                data(out, (begin_at, time), b'B', |out| {
                    out.put_u64(commit_at.0);
                    put_time(out, time.0 as i64);
                    out.put_u32((commit_end.0 as u32).max(FIRST_XID));
                    Ok(())
                })?;
            }
            tables.iter().try_for_each(|&oid| self.describe(oid, time, out))?;
            self.change(&message, &tables, (change_at, time), out)?;
        }
        if end == commit_end {
            if self.tables.len() > TABLES_MAX {
                self.tables.clear();
                self.described.clear();
            }
            if std::mem::take(&mut self.has_begun) {
                data(out, (commit_end, time), b'C', |out| {
                    out.put_u8(0);
                    out.put_u64(commit_at.0);
                    out.put_u64(commit_end.0);
                    put_time(out, time.0 as i64);
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    fn note_relation(&mut self, oid: Oid, encoded: &[u8], at: Lsn) -> Result<Actions> {
        if oid == FAREWELL {
            self.reconsider();
        } else if self.tables.get(&oid).is_none_or(|it| it.encoded != encoded) {
            let (relation, ids) = Relation::decode(encoded).map_err(|_| incomplete())?;
            let ids = match ids.is_empty() {
                true => self.infer_ids(oid, &relation, at)?,
                false => ids.into_iter().map(Some).collect(),
            };
            let all = relation.publications.iter().enumerate();
            let wanted =
                all.filter(|(at, it)| self.wants((&it.0, ids.get(*at).copied().flatten())));
            let wanted = wanted.map(|it| it.1);
            let actions = wanted.clone().map(|it| it.1).collect();
            let stand_in = wanted.filter_map(|it| it.2.clone()).max();
            let description = self.description(oid, &relation, stand_in.as_ref())?.into();
            let table =
                Table { encoded: encoded.to_vec(), relation, actions, stand_in, description };
            self.tables.insert(oid, table);
        }
        Ok(Actions::default())
    }

    fn description(
        &self,
        oid: Oid,
        relation: &Relation,
        stand_in: Option<&StandIn>,
    ) -> Result<Vec<u8>> {
        let own = (oid, [&relation.schema, &relation.name]);
        let (oid, path) = stand_in.map_or(own, |it| (it.oid, [&it.schema, &it.name]));
        let mut out = oid.0.to_be_bytes().to_vec();
        path.into_iter().try_for_each(|it| self.put_name(&mut out, it))?;
        out.put_u8(relation.identity);
        out.put_u16(relation.columns.len() as u16);
        for column in &relation.columns {
            out.put_u8(column.is_identity.into());
            self.put_name(&mut out, &column.name)?;
            out.put_u32(column.type_oid);
            out.put_i32(column.typmod.0);
        }
        Ok(out)
    }

    fn oid_sent(&self, table: Oid) -> Oid {
        self.tables[&table].stand_in.as_ref().map_or(table, |it| it.oid)
    }

    fn put_name(&self, out: &mut Vec<u8>, name: &str) -> Result<()> {
        let start = out.len();
        out.put_slice(name.as_bytes());
        self.settings.encoding.encode_from(start, out).map(|()| out.put_u8(0))
    }

    /// As in PostgreSQL, these messages have no position.
    fn describe(&mut self, oid: Oid, time: Timestamp, out: &mut Vec<u8>) -> Result<()> {
        let Table { relation, description, .. } = &self.tables[&oid];
        if self.described.insert(self.oid_sent(oid), description.clone()).as_ref()
            == Some(description)
        {
            return Ok(());
        }
        for column in &relation.columns {
            let Some((schema, name)) = &column.type_path else { continue };
            data(out, (Lsn(0), time), b'Y', |out| {
                out.put_u32(column.type_oid);
                [schema, name].into_iter().try_for_each(|it| self.put_name(out, it))
            })?;
        }
        data(out, (Lsn(0), time), b'R', |out| {
            out.put_slice(description);
            Ok(())
        })
    }

    fn change(
        &self,
        message: &Message<'_>,
        tables: &[Oid],
        at: (Lsn, Timestamp),
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let (tag, old, new) = match *message {
            Message::Insert { new, .. } => (b'I', None, Some(new)),
            Message::Update { old, new, .. } => (b'U', old, Some(new)),
            Message::Delete { old, .. } => (b'D', Some(old), None),
            Message::Truncate { cascades, restarts, .. } => {
                return data(out, at, b'T', |out| {
                    out.put_u32(tables.len() as u32);
                    out.put_u8(u8::from(cascades) | u8::from(restarts) << 1);
                    tables.iter().for_each(|it| out.put_u32(it.0));
                    Ok(())
                });
            }
            Message::Relation(..) => unreachable!("it changes no table"),
        };
        let relation = &self.tables[&tables[0]].relation;
        let old_tag = if relation.identity == b'f' { b'O' } else { b'K' };
        data(out, at, tag, |out| {
            out.put_u32(self.oid_sent(tables[0]).0);
            for (tag, row) in
                old.map(|it| (old_tag, it)).into_iter().chain(new.map(|it| (b'N', it)))
            {
                out.put_u8(tag);
                out.put_u16(relation.columns.len() as u16);
                relation.values(row).try_for_each(|it| self.put_value(out, it?))?;
            }
            Ok(())
        })
    }

    fn put_value(&self, out: &mut Vec<u8>, (value, ty): (Value, Option<Type>)) -> Result<()> {
        if value.is_null() {
            out.put_u8(b'n');
            return Ok(());
        }
        let encoding = self.settings.encoding;
        // Text is always allowed, and is all that can be converted.
        let binary = ty.filter(|_| self.is_binary && encoding == Encoding::Utf8);
        // Each PostgreSQL numbers its configurations in its own way.
        let binary = binary.filter(|it| it.element().unwrap_or(*it) != Type::Regconfig);
        out.put_slice(&[if binary.is_some() { b'b' } else { b't' }, 0, 0, 0, 0]);
        let start = out.len();
        match binary {
            Some(ty) => value::binary::write(&value, ty, out),
            None => value::text::write(&value, ty.unwrap_or(Type::Text), &self.settings, out),
        }
        encoding.encode_from(start, out)?;
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        Ok(())
    }
}
