//! Random histories of a tenant, logged as its leaders would, read back, and held against the states that it had.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_kv::{self as kv, ColumnId, IndexId, cells};
use rookery_layout::{Layout, PartitionId, Placement};
use rookery_multiraft::{self as multiraft, Command, Part};
use rookery_runtime::format;
use rookery_storage::Entry;
use rookery_transaction::{Change, LogRecord, RunId, Timestamp, Write};

use crate::{Commit, DeletionsInMemory, Epoch, Excerpt, Logs, MissingRun, Reader, Span};

const SEEDS: u64 = 3000;
const KEYS: u8 = 6;
const HASHED: IndexId = IndexId(20);
const FLOATING: IndexId = IndexId(21);
const COPIED: IndexId = IndexId(22);
const PREPARED: IndexId = IndexId(7);
const ALL: Span = Span { after: Timestamp::ZERO, up_to: Timestamp(u64::MAX) };

type Key = (IndexId, u8);
type Rows = BTreeMap<Key, Vec<u8>>;

#[derive(Clone, Debug, PartialEq)]
enum Edit {
    Put(Vec<u8>),
    Patch(Vec<u8>),
    Delete,
}

#[derive(Debug)]
enum Failure {
    Log,
    Run,
}

impl From<kv::Error> for Failure {
    fn from(_: kv::Error) -> Failure {
        Failure::Log
    }
}

impl From<MissingRun> for Failure {
    fn from(_: MissingRun) -> Failure {
        Failure::Run
    }
}

fn apply(rows: &mut Rows, key: Key, edit: &Edit) {
    let new = match (edit, rows.remove(&key)) {
        (Edit::Put(row), _) => Some(row.clone()),
        (Edit::Patch(patch), old) => old.map(|old| cells::merge(&old, patch)),
        (Edit::Delete, _) => None,
    };
    rows.extend(new.map(|row| (key, row)));
}

fn writes_of(edits: &[(Key, Edit)]) -> Vec<Write<'_>> {
    let writes = edits.iter().map(|((index, key), edit)| {
        let change = match edit {
            Edit::Put(row) => Change::Put(row),
            Edit::Patch(patch) => Change::Patch(patch),
            Edit::Delete => Change::Delete,
        };
        Write { index: *index, key: std::slice::from_ref(key), change }
    });
    writes.collect()
}

fn edit_of(write: &Write) -> (Key, Edit) {
    let edit = match write.change {
        Change::Put(row) => Edit::Put(row.to_vec()),
        Change::Patch(patch) => Edit::Patch(patch.to_vec()),
        Change::Delete => Edit::Delete,
    };
    ((write.index, write.key[0]), edit)
}

/// One partition's part of a transaction, which has yet to be logged. It keeps its keys locked there.
struct Undecided {
    partition: PartitionId,
    keys: Vec<Key>,
    decision: Vec<u8>,
    /// Against its being logged at each chance.
    odds: u32,
}

/// What the tenant was after a transaction.
struct Moment {
    epoch: usize,
    timestamp: Timestamp,
    /// Each with its partition.
    rows: BTreeMap<Key, (PartitionId, Vec<u8>)>,
}

struct Tenant {
    dice: SmallRng,
    logs: BTreeMap<PartitionId, Vec<Vec<u8>>>,
    epochs: Vec<Epoch>,
    undecided: Vec<Undecided>,
    /// The first is of its birth. The order is serial, and that of the timestamps.
    moments: Vec<Moment>,
    /// For each of those, and each log, an entry before which all was decided and nothing staged.
    settled: Vec<BTreeMap<PartitionId, u64>>,
    numbers: u64,
}

impl Tenant {
    /// The first few transactions of one that `upgrades` may have no timestamps.
    fn live(seed: u64, upgrades: bool) -> Tenant {
        let birth = Moment { epoch: 0, timestamp: Timestamp::ZERO, rows: BTreeMap::new() };
        let (logs, epochs, undecided, numbers) = Default::default();
        let (dice, moments, settled) =
            (SmallRng::seed_from_u64(seed), vec![birth], vec![[].into()]);
        let mut tenant = Tenant { dice, logs, epochs, undecided, moments, settled, numbers };
        for _ in 0..tenant.dice.random_range(1..5) {
            tenant.begin_epoch();
            for _ in 0..tenant.dice.random_range(0..40) {
                let is_timed = !upgrades || tenant.numbers > 60 || tenant.dice.random();
                tenant.transact(is_timed);
                let dice = &mut tenant.dice.clone();
                tenant.decide(|it| dice.random_ratio(1, it.odds));
            }
            tenant.decide(|_| true);
            for (partition, entries) in &mut tenant.epochs.last_mut().unwrap().entries {
                entries.end = tenant.logs[partition].len() as u64;
            }
        }
        tenant
    }

    /// A split, a merge or another cut. Rows move with no record of that.
    fn begin_epoch(&mut self) {
        let mut layout = Layout::whole(PartitionId(1));
        let others = (2..7).filter(|_| self.dice.random_ratio(2, 5));
        layout.scheme.partitions.extend(others.map(PartitionId));
        layout.scheme.placements =
            [(FLOATING, Placement::WhereMade), (COPIED, Placement::Copied)].into();
        let start = |&it| (it, self.logs.entry(it).or_default().len() as u64);
        let entries = layout.scheme.partitions.iter().map(start).map(|(it, at)| (it, at..at));
        let entries = entries.collect();
        self.epochs.push(Epoch { layout, entries });
        let Moment { timestamp, mut rows, .. } = self.next_moment();
        rows.iter_mut().for_each(|(&key, row)| row.0 = self.place(key));
        self.note(Moment { epoch: self.epochs.len() - 1, timestamp, rows });
    }

    fn next_moment(&self) -> Moment {
        let last = self.moments.last().unwrap();
        Moment { rows: last.rows.clone(), ..*last }
    }

    fn note(&mut self, moment: Moment) {
        let mut settled = self.settled.last().unwrap().clone();
        for (&partition, log) in &self.logs {
            if self.undecided.iter().all(|it| it.partition != partition) {
                settled.insert(partition, log.len() as u64);
            }
        }
        self.settled.push(settled);
        self.moments.push(moment);
    }

    fn partitions(&self) -> Vec<PartitionId> {
        self.epochs.last().unwrap().layout.scheme.partitions.clone()
    }

    fn place(&mut self, (index, key): Key) -> PartitionId {
        let all = self.partitions();
        match index {
            FLOATING => all[self.dice.random_range(0..all.len())],
            HASHED => all[usize::from(key) % all.len()],
            _ => all[0],
        }
    }

    fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    fn cell(&mut self) -> Vec<u8> {
        let (mut row, column) = (Vec::new(), ColumnId(self.dice.random_range(0..3)));
        cells::push(&mut row, (column, Some(&self.number().to_be_bytes())));
        row
    }

    /// Changes one row, and says what each partition is to write for that.
    fn edit(&mut self, moment: &mut Moment) -> Vec<(PartitionId, Key, Edit)> {
        let index = [HASHED, FLOATING, FLOATING, COPIED][self.dice.random_range(0..4)];
        let key = (index, self.dice.random_range(0..KEYS));
        let (old, new) = (moment.rows.remove(&key), self.place(key));
        let edits = match (old.as_ref().map(|it| it.0), self.dice.random_range(0..4)) {
            (None, _) => vec![(new, Edit::Put(self.cell()))],
            (Some(at), 0) => vec![(at, Edit::Delete)],
            (Some(at), 1) => vec![(at, Edit::Patch(self.cell()))],
            (Some(at), _) => vec![(at, Edit::Delete), (new, Edit::Put(self.cell()))],
        };
        let mut rows = Rows::from_iter(old.map(|it| (key, it.1)));
        edits.iter().for_each(|(_, edit)| apply(&mut rows, key, edit));
        moment.rows.extend(rows.remove(&key).map(|row| (key, (edits[edits.len() - 1].0, row))));
        let takers = |at| if index == COPIED { self.partitions() } else { vec![at] };
        let each =
            |(at, edit): (_, Edit)| takers(at).into_iter().map(move |it| (it, key, edit.clone()));
        edits.into_iter().flat_map(each).collect()
    }

    fn transact(&mut self, is_timed: bool) {
        let (mut moment, mut parts) = (self.next_moment(), BTreeMap::<_, Vec<_>>::new());
        let (is_large, commits) = (self.dice.random_ratio(1, 5), self.dice.random_ratio(5, 6));
        for _ in 0..self.dice.random_range(1..if is_large { 30 } else { 4 }) {
            for (partition, key, edit) in self.edit(&mut moment) {
                parts.entry(partition).or_default().push((key, edit));
            }
        }
        // Unrelated commits may share a timestamp.
        let last = self.moments.iter().rev().take_while(|it| it.timestamp == moment.timestamp);
        let is_related = last.count() > 1
            || parts.values().flatten().any(|(key, _)| self.was_last_written(*key));
        moment.timestamp.0 += self.dice.random_range(u64::from(is_related || is_large)..3);
        let (timestamp, is_one_round) = (is_timed.then_some(moment.timestamp), parts.len() == 1);
        for (partition, edits) in parts {
            let keys = Vec::from_iter(edits.iter().map(|it| it.0));
            self.decide(|it| {
                it.partition == partition && it.keys.iter().any(|it| keys.contains(it))
            });
            let (runs, edits) = self.stage(partition, edits, is_large);
            if !is_one_round {
                let writes = vec![Write { index: PREPARED, key: &[], change: Change::Put(&[]) }];
                let (part, pins) = (Part::Prepare, runs.clone());
                let prepare = multiraft::Commit { writes, part, pins, ..Default::default() };
                self.log(partition, &Command::new_commit(timestamp, prepare));
            }
            let commit = match commits {
                true => multiraft::Commit { runs, writes: writes_of(&edits), ..Default::default() },
                false => multiraft::Commit { drops: runs, ..Default::default() },
            };
            let decision = format::encode(&Command::new_commit(timestamp, commit));
            let odds = [1, 3, 50][self.dice.random_range(0..3)];
            self.undecided.push(Undecided { partition, keys, decision, odds });
            // A new leader begins with an empty entry.
            if self.dice.random_ratio(1, 10) {
                self.logs.get_mut(&partition).unwrap().push(Vec::new());
            }
        }
        if commits {
            self.note(moment);
        }
    }

    /// It errs towards yes.
    fn was_last_written(&self, key: Key) -> bool {
        let [.., before, after] = &self.moments[..] else { return true };
        before.rows.get(&key) != after.rows.get(&key) || !after.rows.contains_key(&key)
    }

    /// Returns the runs, and what is left in memory, with one write for each key.
    fn stage(
        &mut self,
        partition: PartitionId,
        edits: Vec<(Key, Edit)>,
        is_large: bool,
    ) -> (Vec<RunId>, Vec<(Key, Edit)>) {
        let (mut runs, mut buffer) = (Vec::new(), BTreeMap::<Key, Edit>::new());
        for (key, edit) in edits {
            let edit = match (buffer.remove(&key), edit) {
                (Some(Edit::Put(row)), Edit::Patch(new)) => Edit::Put(cells::merge(&row, &new)),
                (Some(Edit::Patch(old)), Edit::Patch(new)) => Edit::Patch(cells::merge(&old, &new)),
                (_, edit) => edit,
            };
            buffer.insert(key, edit);
            if is_large && self.dice.random_ratio(1, 3) {
                if runs.is_empty() || self.dice.random_ratio(1, 3) {
                    runs.push(RunId(self.number()));
                }
                let (run, edits) =
                    (runs[runs.len() - 1], Vec::from_iter(std::mem::take(&mut buffer)));
                self.log(partition, &Command::Stage { run, writes: writes_of(&edits) });
                // Others' entries come in between, and a run that a savepoint undoes.
                let dice = &mut self.dice.clone();
                self.decide(|it| dice.random_ratio(1, it.odds));
                if self.dice.random_ratio(1, 4) {
                    let (run, undone) = (RunId(self.number()), [(key, Edit::Put(self.cell()))]);
                    self.log(partition, &Command::Stage { run, writes: writes_of(&undone) });
                }
            }
        }
        (runs, Vec::from_iter(buffer))
    }

    fn log(&mut self, partition: PartitionId, command: &Command) {
        self.logs.get_mut(&partition).unwrap().push(format::encode(command));
    }

    fn decide(&mut self, mut is_due: impl FnMut(&Undecided) -> bool) {
        for Undecided { partition, decision, .. } in self.undecided.extract_if(.., |it| is_due(it))
        {
            self.logs.get_mut(&partition).unwrap().push(decision);
        }
    }

    /// The number of a moment at which a cut can lie.
    fn cut(&mut self, among: Range<usize>) -> usize {
        let Moment { epoch, timestamp, .. } = self.moments[self.dice.random_range(among)];
        self.moments.iter().rposition(|it| (it.epoch, it.timestamp) == (epoch, timestamp)).unwrap()
    }

    fn rows_at(&self, moment: usize) -> Rows {
        self.moments[moment].rows.iter().map(|(&key, it)| (key, it.1.clone())).collect()
    }

    /// With memory for a few records or for all, and excerpts of any size.
    fn reader<'a>(
        &mut self,
        epochs: &'a [Epoch],
        span: Span,
    ) -> Reader<'a, Shelf, DeletionsInMemory> {
        let record = |(data, index): (&Vec<u8>, u64)| {
            let entry = Entry { index, data: data.clone().into(), ..Entry::default() };
            LogRecord::of(&entry).unwrap().map(|it| it.0)
        };
        let records = |log: &Vec<_>| log.iter().zip(1..).filter_map(record).collect();
        let logs = self.logs.iter().map(|(&it, log)| (it, records(log))).collect();
        let shelf = Shelf { logs, step: self.dice.random_range(1..20), reads: Arc::default() };
        let memory_bytes = [0, 1000, 5000, 50_000, 1 << 20][self.dice.random_range(0..5)];
        Reader::new(shelf, DeletionsInMemory::default(), epochs, span, memory_bytes)
    }
}

struct Shelf {
    logs: BTreeMap<PartitionId, Vec<LogRecord>>,
    /// So many entries are given at once.
    step: u64,
    /// How many it has given.
    reads: Arc<AtomicUsize>,
}

impl Logs for Shelf {
    type Error = Failure;

    fn read(
        &mut self,
        at: PartitionId,
        entries: Range<u64>,
    ) -> BoxFuture<'_, Result<Excerpt, Failure>> {
        let (log, through) = (&self.logs[&at], entries.end.min(entries.start + self.step));
        let [start, end] =
            [entries.start, through].map(|at| log.partition_point(|it| it.index <= at));
        self.reads.fetch_add(end - start, Relaxed);
        ready(Ok(Excerpt { records: log[start..end].to_vec(), through })).boxed()
    }
}

fn now<T>(work: impl Future<Output = Result<T, Failure>>) -> T {
    work.now_or_never().expect("nothing waits").unwrap()
}

fn drain(mut commit: Commit<'_, Shelf, DeletionsInMemory>, rows: &mut Rows) -> Vec<(Key, Edit)> {
    let mut edits = Vec::new();
    while let Some(piece) = now(commit.next()) {
        edits.extend(piece.writes.iter().map(edit_of));
    }
    edits.iter().for_each(|(key, edit)| apply(rows, *key, edit));
    edits
}

#[test]
fn from_any_cut_each_commit_leaves_the_state_that_the_tenant_then_had() {
    for seed in 0..SEEDS {
        let mut tenant = Tenant::live(seed, false);
        let first = tenant.cut(1..tenant.moments.len());
        let last = tenant.cut(first..tenant.moments.len());
        let (from, to) = (&tenant.moments[first], &tenant.moments[last]);
        let epochs = tenant.epochs[from.epoch..=to.epoch].to_vec();
        let span = Span { after: from.timestamp, up_to: to.timestamp };
        let mut expected = BTreeMap::new();
        for (number, it) in tenant.moments.iter().enumerate().take(last + 1).skip(first + 1) {
            if it.timestamp > span.after {
                expected.insert(it.timestamp, tenant.rows_at(number));
            }
        }
        let readings = [(); 2].map(|()| {
            let (mut reader, mut rows) = (tenant.reader(&epochs, span), tenant.rows_at(first));
            let (mut states, mut edits) = (Vec::new(), Vec::new());
            while let Some(commit) = now(reader.next()) {
                let timestamp = commit.timestamp();
                edits.extend(drain(commit, &mut rows));
                states.push((timestamp, rows.clone()));
            }
            assert_eq!(states, Vec::from_iter(expected.clone()), "seed {seed}");
            edits
        });
        assert_eq!(readings[0], readings[1], "READ-7, at seed {seed}");
    }
}

/// Its rows are read at several moments, as by a backup that went on after a failover, and each log is
/// taken up at some earlier place of its own.
#[test]
fn a_copy_with_no_exact_cut_is_brought_to_any_later_one() {
    for seed in 0..SEEDS {
        let (upgrades, by_epochs) = (seed % 3 == 0, seed % 4 == 0);
        let mut tenant = Tenant::live(seed, upgrades);
        let early = tenant.cut(1..tenant.moments.len());
        let epoch = tenant.moments[early].epoch;
        let begun = tenant.moments.iter().rposition(|it| it.epoch < epoch).unwrap_or(0) + 1;
        let late = tenant.cut(early..tenant.moments.partition_point(|it| it.epoch <= epoch));
        let is_timed =
            |it: &Moment| !upgrades || it.timestamp == tenant.moments.last().unwrap().timestamp;
        let timed = tenant.moments.iter().rposition(|it| !is_timed(it)).map_or(0, |it| it + 1);
        let last = tenant.cut(late.max(timed)..tenant.moments.len());
        let mut epochs = tenant.epochs[epoch..=tenant.moments[last].epoch].to_vec();
        let mut copy = Vec::new();
        for (partition, entries) in &mut epochs[0].entries {
            entries.start = tenant.settled[tenant.dice.random_range(begun..=early)][partition];
            let rows = &tenant.moments[if tenant.dice.random() { early } else { late }].rows;
            copy.extend(rows.clone().into_iter().filter(|it| it.1.0 == *partition));
        }
        let [after, up_to] = [late, last].map(|it| tenant.moments[it].timestamp);
        let span = Span { after: if by_epochs { up_to } else { after }, up_to };

        let (mut reader, mut rows) = (tenant.reader(&epochs, span), Rows::new());
        let mut overlap = now(reader.overlap());
        while now(overlap.next_deletes()).is_some() {}
        for ((index, key), (partition, row)) in copy {
            let write = Write { index, key: &[key], change: Change::Put(&row) };
            if !now(overlap.deletes(partition, &write)) {
                rows.insert((index, key), row);
            }
        }
        drain(overlap, &mut rows);
        while let Some(commit) = if by_epochs { reader.next_epoch() } else { now(reader.next()) } {
            drain(commit, &mut rows);
        }
        assert_eq!(rows, tenant.rows_at(last), "seed {seed}");
    }
}

/// Each log's commit number `n` has `timestamp(log, n)`, and puts one row.
fn logs_of(logs: u64, commits: u64, timestamp: impl Fn(u64, u64) -> u64) -> (Shelf, Epoch) {
    let record = |log, index| {
        let writes = vec![Write { index: HASHED, key: &[0], change: Change::Put(&[]) }];
        let commit = multiraft::Commit { writes, ..Default::default() };
        let data = format::encode(&Command::CommitAt(Timestamp(timestamp(log, index)), commit));
        LogRecord::of(&Entry { index, data: data.into(), ..Entry::default() }).unwrap().unwrap().0
    };
    let log = |log| (PartitionId(log), (1..=commits).map(|index| record(log, index)).collect());
    let logs = BTreeMap::from_iter((1..=logs).map(log));
    let entries = logs.keys().map(|&it| (it, 0..commits)).collect();
    let epoch = Epoch { layout: Layout::whole(PartitionId(1)), entries };
    (Shelf { logs, step: 4, reads: Arc::default() }, epoch)
}

#[test]
fn late_decisions_and_many_logs_cost_no_memory_and_few_readings() {
    const MEMORY_BYTES: usize = 200_000;
    // One decision in a thousand comes at the other end of its log.
    let late =
        |log, index| if index % 1000 == 0 { index / 1000 * 100 + log } else { index * 1000 + log };
    for (count, commits, readings_max) in [(4, 2000, 2.1), (4, 40_000, 2.1), (90, 2000, 6.0)] {
        let (shelf, epoch) = logs_of(count, commits, late);
        let (reads, epochs, mut given) = (shelf.reads.clone(), [epoch], 0);
        let mut reader =
            Reader::new(shelf, DeletionsInMemory::default(), &epochs, ALL, MEMORY_BYTES);
        while let Some(commit) = now(reader.next()) {
            given += drain(commit, &mut Rows::new()).len();
            assert!(reader.buffered_bytes() <= MEMORY_BYTES);
        }
        assert_eq!(given as u64, count * commits);
        let readings = reads.load(Relaxed) as f64 / given as f64;
        assert!(readings <= readings_max, "{count} logs of {commits} were read {readings} times");
    }
}

#[test]
fn a_commit_whose_run_is_not_in_the_logs_is_refused() {
    let (mut shelf, epoch) = logs_of(1, 1, |_, _| 1);
    let commit = multiraft::Commit { runs: vec![RunId(1)], ..Default::default() };
    let data = format::encode(&Command::CommitAt(Timestamp(1), commit)).into();
    let record = LogRecord::of(&Entry { index: 1, data, ..Entry::default() }).unwrap().unwrap().0;
    shelf.logs.insert(PartitionId(1), vec![record]);
    let epochs = [epoch];
    let mut reader = Reader::new(shelf, DeletionsInMemory::default(), &epochs, ALL, 1 << 20);
    let mut commit = now(reader.next()).unwrap();
    assert!(matches!(commit.next().now_or_never(), Some(Err(Failure::Run))));
}
