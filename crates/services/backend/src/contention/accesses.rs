//! What one transaction has locked, and which of its reads it later wrote.

use std::hash::BuildHasher;

use rookery_kv::{Access, IndexId, KeyRange, Upgrade};
use rookery_runtime::Moment;
use rookery_value::Value;
use rustc_hash::FxBuildHasher;

use super::collisions::Arguments;
use super::model::{Context, Observation, UpgradedRead};

/// A transaction that does more is a batch, and only its beginning is learned from.
const LOCKS_MAX: usize = 512;
const CALLS_MAX: usize = 4096;
const STATEMENTS_MAX: usize = 512;

pub(crate) struct Accesses {
    began: Moment,
    /// Each with whether it writes or locks rows.
    statements: Vec<(Context, bool)>,
    arguments: Vec<Arguments>,
    locks: Vec<Lock>,
    calls: usize,
}

pub(super) struct Lock {
    /// Among the transaction's locks.
    pub place: usize,
    pub statement: usize,
    pub index: IndexId,
    pub keys: KeyRange,
    pub access: Access,
    pub is_plain_read: bool,
    /// Whether a later statement has changed a row under it, and whether one has added a row.
    pub is_changed: bool,
    pub is_added_to: bool,
}

impl Lock {
    pub fn is_upgraded(&self) -> bool {
        self.is_changed || self.is_added_to
    }
}

impl Accesses {
    pub(super) fn new(began: Moment) -> Accesses {
        Accesses {
            began,
            statements: Vec::new(),
            arguments: Vec::new(),
            locks: Vec::new(),
            calls: 0,
        }
    }

    pub fn is_full(&self) -> bool {
        self.calls >= CALLS_MAX || self.statements.len() >= STATEMENTS_MAX
    }

    pub(super) fn begin_statement(&mut self, context: Context, writes: bool, arguments: &[Value]) {
        if !self.is_full() {
            self.statements.push((context, writes));
            self.arguments.push(Arguments::new(arguments));
        }
    }

    pub fn note_key(&mut self, index: IndexId, key: &[u8], access: Access, is_absent: bool) {
        if index >= IndexId::FIRST_USER && !self.is_full() {
            let keys = KeyRange { start: key.to_vec(), end: Some(KeyRange::successor(key)) };
            self.note(index, &keys, access, is_absent);
        }
    }

    pub fn note_range(&mut self, index: IndexId, keys: &KeyRange, access: Access) {
        self.note(index, keys, access, false);
    }

    fn note(&mut self, index: IndexId, keys: &KeyRange, access: Access, is_absent: bool) {
        let Some(statement) = self.statements.len().checked_sub(1) else { return };
        if index < IndexId::FIRST_USER
            || access == Access::UNLOCKED
            || keys.is_empty()
            || self.is_full()
        {
            return;
        }
        self.calls += 1;
        let mut is_held = false;
        for held in self.locks.iter_mut().filter(|it| it.index == index && it.keys.overlaps(keys)) {
            is_held |= held.keys.covers(keys) && held.access.covers(access);
            let upgrades = held.statement < statement
                && held.access.writes().is_empty()
                && held.access.conflicts_with(access);
            *(if is_absent { &mut held.is_added_to } else { &mut held.is_changed }) |= upgrades;
        }
        if !is_held && self.locks.len() < LOCKS_MAX {
            self.locks.push(Lock {
                place: self.locks.len(),
                is_plain_read: !self.statements[statement].1,
                statement,
                index,
                keys: keys.clone(),
                access,
                is_changed: false,
                is_added_to: false,
            });
        }
    }

    pub(super) fn into_observation(mut self, ended: Moment) -> Observation {
        let mut upgrades = Vec::new();
        let upgraded = Vec::from_iter(self.locks.iter().filter(|lock| lock.is_upgraded()));
        for (at, &Lock { statement, index, ref keys, is_changed, is_added_to, .. }) in
            upgraded.iter().copied().enumerate()
        {
            let mut earlier = upgraded[..at].iter().filter(|it| it.index == index);
            let is_new = earlier.clone().all(|it| it.keys != *keys);
            let ascends = earlier.all(|it| it.keys.start <= keys.start);
            let keys = FxBuildHasher.hash_one((index, &keys.start, &keys.end));
            for (inserts, happened) in [(false, is_changed), (true, is_added_to)] {
                let upgrade = Upgrade { index, inserts };
                upgrades.extend((is_new && happened).then_some(UpgradedRead {
                    statement,
                    upgrade,
                    keys,
                    ascends,
                }));
            }
        }
        self.locks.sort_by_key(|lock| lock.index);
        Observation {
            arguments: self.arguments,
            locks: self.locks,
            began: self.began,
            ended,
            statements: self.statements,
            upgrades,
            divisions: 1,
        }
    }
}
