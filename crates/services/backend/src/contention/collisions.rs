//! Which transactions are to take a serial lock for their near misses, and for how much.
//!
//! Near misses are counted against the pairs of concurrent transactions that were compared. That share
//! is the same for any number of clients, and whether or not they queue, so a queue is no evidence for itself.
//! It is also the same however the tenant is split (`locality`).
//!
//! Most near misses are within one family of rows, which both transactions name in the arguments of the
//! statement at which they begin to be in each other's way. Those arguments are then the lock's *key*.
//! Each further near miss tests that key. While too many get past it, the lock is on the tables instead.
//!
//! Among many families, a crowd has its first deadlocks before a near miss is seen. So a new kind that
//! *would* have one within a family is *suspected*, and takes the lock on the arguments that it repeats.
//! That ends once some have shared a key and had no near miss, or so many pairs have not that it is rare.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use rookery_kv::{Access, ColumnId, ColumnSet, IndexId};
use rookery_value::Value;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::model::{Context, FAMILIAR_RUNS_MIN, News, Observation};
use super::near_miss::{self, Sharing};

/// A lock is worth taking while it keeps more than one pair in this many from a near miss.
const PAIRS_PER_NEAR_MISS: u32 = 6400;
/// Until this many have been compared, too little is known to say that near misses are rare.
const PROVEN_PAIRS_MIN: u32 = 4 * PAIRS_PER_NEAR_MISS;
const ACQUITTALS_MIN: u8 = 8;
/// The counts are halved at these.
const PAIRS_MAX: u32 = 1 << 16;
const SIGHTINGS_MAX: u8 = 64;
/// Until a key has been tested this often, every transaction is recorded.
const PROVEN_SIGHTINGS_MIN: u8 = 8;
/// An argument is part of the key if both had it in this many near misses out of ten.
const MATCHES_IN_TEN_MIN: u16 = 9;
/// An earlier build stored more than these for a long transaction.
const TABLES: ColumnSet = ColumnSet::UNMARKED.without(ColumnSet::EXISTENCE);
const ARGUMENTS_MAX: usize = 8;
const TEXT_BYTES_MAX: usize = 256;

/// Hashes of a statement's first arguments. Zero stands for one that names no row.
#[derive(Clone, Copy, Default)]
pub(super) struct Arguments([u32; ARGUMENTS_MAX]);

/// Which of a statement's arguments make its key, as bits. With none, it has no key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct KeyArguments(u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Verdict {
    /// The lock is taken before this statement.
    pub takes: Option<KeyArguments>,
    /// It is kept over this statement.
    pub keeps: bool,
    /// Enough pairs have been compared.
    pub is_proven: bool,
    /// It would be part of a near miss if two transactions had the same keys.
    pub is_suspected: bool,
    /// What its transactions have been seen to use.
    pub tables: Option<Access>,
    /// The lock is costly or unproven, so its evidence is wanted soon.
    pub is_on_trial: bool,
}

/// It has no contexts but the model's.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Collisions(BTreeMap<Context, Evidence>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Evidence {
    runs: u8,
    /// See [`rookery_transaction::SerialScope::tables`].
    read: ColumnSet,
    written: ColumnSet,
    pairs: u32,
    /// Of those, the near misses that include this statement, those that begin at it, and those of
    /// the latter that its key would not have prevented.
    included: u8,
    begun: u8,
    unprevented: u8,
    /// Near misses that began at it, and for each argument, in how many of them the other had it too.
    sightings: u8,
    matches: [u8; ARGUMENTS_MAX],
    /// A near miss is suspected that includes this statement.
    is_suspected: bool,
    /// If it begins here, its key, and how many pairs in a row have shared that and had none.
    suspected_key: u8,
    acquittals: u8,
}

/// See [`rookery_transaction::SerialScope::tables`].
pub(super) fn table_set(indexes: impl Iterator<Item = IndexId>) -> ColumnSet {
    indexes.map(|it| ColumnId(it.0 as u16)).collect()
}

impl Arguments {
    pub fn new(values: &[Value]) -> Arguments {
        let hash = |value: &Value| match value {
            Value::Text(text) | Value::Bpchar(text) if text.len() > TEXT_BYTES_MAX => 0,
            Value::Bytea(bytes) if bytes.len() > TEXT_BYTES_MAX => 0,
            Value::Bool(_) | Value::Null | Value::Void => 0,
            Value::Jsonb(_) | Value::Array(_) | Value::Record(..) => 0,
            _ => (FxBuildHasher.hash_one(value) as u32).max(1),
        };
        Arguments(std::array::from_fn(|at| values.get(at).map_or(0, hash)))
    }

    fn repeated_in(&self, later: &Arguments) -> KeyArguments {
        let bit = |at: usize| u8::from(self.0[at] != 0 && later.0.contains(&self.0[at])) << at;
        KeyArguments((0..ARGUMENTS_MAX).map(bit).sum())
    }

    /// The same for the same values in any order, since two statements may list them differently.
    pub fn key(&self, KeyArguments(chosen): KeyArguments) -> Option<u64> {
        let is_new =
            |at: usize| (0..at).all(|it| chosen >> it & 1 == 0 || self.0[it] != self.0[at]);
        let parts = (0..ARGUMENTS_MAX).filter(|&at| chosen >> at & 1 == 1 && is_new(at));
        parts.map(|at| u64::from(self.0[at])).reduce(|sum, it| sum + it)
    }
}

impl Evidence {
    fn is_frequent(&self, near_misses: u8) -> bool {
        u32::from(near_misses) * PAIRS_PER_NEAR_MISS > self.pairs
    }

    /// No more are counted than twice what it takes, so that a lock soon ends after its cause.
    fn one_more(&self, near_misses: u8) -> u8 {
        (near_misses + 1).min(2 * (self.pairs / PAIRS_PER_NEAR_MISS) as u8 + 2)
    }

    fn key_arguments(&self) -> KeyArguments {
        let least = (u16::from(self.sightings) * MATCHES_IN_TEN_MIN).max(1);
        let bit = |at: usize| u8::from(u16::from(self.matches[at]) * 10 >= least) << at;
        KeyArguments((0..ARGUMENTS_MAX).map(bit).sum())
    }

    fn verdict(&self) -> Verdict {
        let (takes, key_fails) = (self.is_frequent(self.begun), self.is_frequent(self.unprevented));
        let is_unproven = self.pairs < PROVEN_PAIRS_MIN;
        let is_suspected =
            is_unproven && self.suspected_key != 0 && self.acquittals < ACQUITTALS_MIN;
        let seen = takes.then(|| if key_fails { KeyArguments(0) } else { self.key_arguments() });
        Verdict {
            takes: seen.or(is_suspected.then_some(KeyArguments(self.suspected_key))),
            keeps: self.is_frequent(self.included) || is_unproven && self.is_suspected,
            is_proven: !is_unproven,
            tables: Some(Access::new(self.read & TABLES, self.written & TABLES)),
            is_suspected: self.is_suspected || self.included > 0,
            is_on_trial: takes && (key_fails || self.sightings < PROVEN_SIGHTINGS_MIN),
        }
    }

    fn count_run(&mut self, tables: Access, pairs: usize) {
        self.runs = self.runs.saturating_add(1);
        self.read |= tables.reads();
        self.written |= tables.writes();
        if self.pairs >= PAIRS_MAX {
            self.pairs /= 2;
            for count in [&mut self.included, &mut self.begun, &mut self.unprevented] {
                *count /= 2;
            }
        }
        self.pairs += pairs as u32;
    }

    fn count_matches(&mut self, own: &Arguments, other: &Arguments) {
        if self.sightings >= SIGHTINGS_MAX {
            self.sightings /= 2;
            self.matches = self.matches.map(|it| it / 2);
        }
        (self.sightings, self.acquittals) = (self.sightings + 1, 0);
        for (matches, argument) in self.matches.iter_mut().zip(own.0) {
            *matches += u8::from(argument != 0 && other.0.contains(&argument));
        }
    }
}

impl Observation {
    fn tables(&self) -> Access {
        let used = |only_written: bool| {
            let locks = self.locks.iter();
            let locks = locks.filter(|it| !only_written || !it.access.writes().is_empty());
            table_set(locks.map(|it| it.index))
        };
        Access::new(used(false), used(true))
    }
}

impl Collisions {
    pub fn verdict(&self, context: Context) -> Verdict {
        self.0.get(&context).map(Evidence::verdict).unwrap_or_default()
    }

    pub fn has_near_misses(&self, context: Context) -> bool {
        self.0.get(&context).is_some_and(|it| it.is_frequent(it.included))
    }

    pub fn retain(&mut self, is_known: impl Fn(&Context) -> bool) {
        self.0.retain(|context, _| is_known(context));
    }

    /// Takes up what another leader has learned, where this one has seen too little itself.
    pub fn absorb(&mut self, other: Collisions) {
        for (context, other) in other.0 {
            let own = self.0.entry(context).or_default();
            let tables = (own.read | other.read, own.written | other.written);
            let would_forget = own.verdict().keeps && !other.verdict().keeps;
            if own.runs < other.runs.min(FAMILIAR_RUNS_MIN) && !would_forget {
                *own = other;
            }
            (own.read, own.written) = tables;
        }
    }

    /// For one of which format 4 says only that it has had near misses. That counts as one.
    pub fn assume_near_miss(&mut self, context: Context) {
        let own = self.0.entry(context).or_default();
        if own.runs < FAMILIAR_RUNS_MIN && own.included == 0 {
            (own.included, own.begun, own.unprevented) = (1, 1, 1);
        }
    }

    pub fn learn(&mut self, ours: &Observation, concurrent: &[&Observation]) -> News {
        let (tables, mut before) = (ours.tables(), BTreeMap::new());
        let pairs = concurrent.iter().map(|it| usize::from(ours.pairs_with(it))).sum();
        for &(context, _) in &ours.statements {
            before.entry(context).or_insert_with(|| {
                let evidence = self.0.entry(context).or_default();
                let verdict = evidence.verdict();
                evidence.count_run(tables, pairs);
                verdict
            });
        }
        let is_unproven = before.values().any(|it| !it.is_proven);
        for &theirs in concurrent.iter().filter(|_| ours.writes()) {
            let find = |sharing| near_miss::find(&ours.locks, &theirs.locks, sharing);
            let actual = find(Sharing::Actual);
            let count = if actual.is_some() {
                Collisions::count_near_miss
            } else {
                Collisions::count_suspicion
            };
            let found = actual.or_else(|| is_unproven.then(|| find(Sharing::Supposed))?);
            if let Some([our_span, their_span]) = found {
                for &(context, _) in &theirs.statements {
                    before.entry(context).or_insert_with(|| self.verdict(context));
                }
                count(self, [(ours, our_span), (theirs, their_span)]);
            }
        }
        let has_changed = before.into_iter().any(|(context, was)| self.verdict(context) != was);
        if has_changed { News::Verdict } else { News::None }
    }

    /// The two need not have run at the same time.
    pub fn suspect(&mut self, ours: &Observation, theirs: &Observation) {
        let spans = near_miss::find(&ours.locks, &theirs.locks, Sharing::Supposed);
        for (side, span) in [ours, theirs].into_iter().zip(spans.into_iter().flatten()) {
            for &(context, _) in &side.statements[span] {
                self.0.entry(context).and_modify(|it| it.is_suspected = true);
            }
        }
    }

    fn count_suspicion(&mut self, sides: [(&Observation, RangeInclusive<usize>); 2]) {
        let repeated = sides.each_ref().map(|(it, span)| {
            let first = &it.arguments[*span.start()];
            let chosen = first.repeated_in(&it.arguments[*span.end()]);
            // Within one statement every argument is repeated, and so says nothing.
            first.key(chosen).filter(|_| span.start() < span.end()).map(|key| (chosen, key))
        });
        let [Some(one), Some(other)] = repeated else { return };
        for ((side, span), (KeyArguments(chosen), _)) in sides.into_iter().zip([one, other]) {
            self.0.entry(side.statements[*span.start()].0).and_modify(|it| {
                let common = it.suspected_key & chosen;
                it.suspected_key = if common == 0 { chosen } else { common };
                it.acquittals = it.acquittals.saturating_add(u8::from(one.1 == other.1));
            });
            for &(context, _) in &side.statements[span] {
                self.0.entry(context).and_modify(|it| it.is_suspected = true);
            }
        }
    }

    fn count_near_miss(&mut self, sides: [(&Observation, RangeInclusive<usize>); 2]) {
        let sides = sides.map(|(it, span)| (it, self.locked_at(it, *span.start())..=*span.end()));
        let firsts = sides
            .each_ref()
            .map(|(it, span)| (it.statements[*span.start()].0, &it.arguments[*span.start()]));
        for [(context, own), (_, other)] in [firsts, [firsts[1], firsts[0]]] {
            self.0.entry(context).and_modify(|it| it.count_matches(own, other));
        }
        let [one, other] =
            firsts.map(|(context, arguments)| arguments.key(self.0.get(&context)?.key_arguments()));
        let is_prevented = one.is_some() && one == other;
        let included = sides.iter().flat_map(|(it, span)| &it.statements[span.clone()]);
        for context in BTreeSet::from_iter(included.map(|it| it.0)) {
            let Some(it) = self.0.get_mut(&context) else { continue };
            it.included = it.one_more(it.included);
            if firsts.iter().any(|first| first.0 == context) {
                it.begun = it.one_more(it.begun);
                if !is_prevented {
                    it.unprevented = it.one_more(it.unprevented);
                }
            }
        }
    }

    /// The statement whose lock the transaction would hold at `statement`, or else that one itself.
    fn locked_at(&self, observation: &Observation, statement: usize) -> usize {
        let verdicts =
            (0..statement).rev().map(|at| (at, self.verdict(observation.statements[at].0)));
        let takers = verdicts.take_while(|it| it.1.keeps).filter(|it| it.1.takes.is_some());
        takers.last().map_or(statement, |it| it.0)
    }
}
