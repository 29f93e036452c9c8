//! One ordered scan out of the scans of several partitions.
//!
//! A scan without locks does not keep rows from moving, and could miss one at both ends: at its
//! destination before it arrives, and at its source after it has left. So where rows move, each
//! partition is read in two rounds. What had left by the first has arrived by the second.

use std::collections::VecDeque;

use rookery_kv::{self as kv, Direction, KeyRange, Pair, Scan};
use rookery_layout::PartitionId;

use crate::route::offers::Offers;
use crate::route::router::{Router, WHEREABOUTS_MAX};
use crate::two_phase::branches::Branches;

const MERGES_MAX: usize = 4;
/// When one partition of a scan without a limit runs dry, so are those asked that have fewer rows left than this.
const LOW_ROWS: usize = 2048;
const LOW_BYTES: usize = 512 << 10;

/// Rows that were read ahead of a scan. It is only a cache: the scan itself says where it is.
#[derive(Clone)]
pub(crate) struct Merge {
    /// The scan as it was last handed back.
    expected: Scan,
    /// What each partition sifts its rows with.
    fragment: Option<Vec<u8>>,
    /// One for each partition and round.
    sources: Vec<Source>,
    rounds: usize,
}

#[derive(Clone)]
struct Source {
    partition: PartitionId,
    rows: VecDeque<Pair>,
    rest: KeyRange,
}

impl Merge {
    pub fn new(
        scan: &Scan,
        fragment: Option<&[u8]>,
        owners: &[PartitionId],
        rounds: usize,
    ) -> Merge {
        let source =
            |&partition| Source { partition, rows: VecDeque::new(), rest: scan.range.clone() };
        Merge {
            expected: scan.clone(),
            fragment: fragment.map(<[u8]>::to_vec),
            sources: owners.repeat(rounds).iter().map(source).collect(),
            rounds,
        }
    }

    pub fn continues(&self, scan: &Scan, fragment: Option<&[u8]>) -> bool {
        let Scan { index, range, direction, access, sees, .. } = &self.expected;
        // Every key must be read in every round, and in their order, so rounds keep nothing.
        self.rounds == 1
            && (index, range, direction, access, sees)
                == (&scan.index, &scan.range, &scan.direction, &scan.access, &scan.sees)
            && self.fragment.as_deref() == fragment
    }

    pub fn scan(&self) -> &Scan {
        &self.expected
    }

    /// Takes what a partition has answered to the scan's first step.
    pub fn supply(&mut self, partition: PartitionId, rows: Vec<Pair>, rest: KeyRange) {
        let source = self.sources.iter_mut().find(|source| source.partition == partition);
        *source.expect("it was asked") = Source { partition, rows: rows.into(), rest };
    }

    pub fn bytes(&self) -> usize {
        self.sources.iter().map(Source::bytes).sum()
    }

    /// The next rows, each with the partition that has it.
    pub async fn next(
        &mut self,
        branches: &mut Branches,
        scan: &mut Scan,
        offers: &mut Offers,
    ) -> kv::Result<Vec<(PartitionId, Pair)>> {
        self.refill(branches, scan, offers).await?;
        let mut rows: Vec<(PartitionId, Pair)> = Vec::new();
        // Until a source runs dry that may have more: its next key could be anything.
        while rows.len() < scan.limit.unwrap_or(usize::MAX).max(1)
            && self.sources.iter().all(|it| !it.rows.is_empty() || it.rest.is_empty())
        {
            let heads = self.sources.iter_mut().filter(|source| !source.rows.is_empty());
            let by_key =
                |one: &&mut Source, other: &&mut Source| one.rows[0].0.cmp(&other.rows[0].0);
            let source = match scan.direction {
                Direction::Forward => heads.min_by(by_key),
                Direction::Backward => heads.max_by(by_key),
            };
            let Some(source) = source else { break };
            rows.extend(source.rows.pop_front().map(|row| (source.partition, row)));
        }
        // The scan moves past its last key, so whoever else has that gives it now.
        for source in &mut self.sources {
            let twin =
                source.rows.pop_front_if(|it| rows.last().is_some_and(|last| last.1.0 == it.0));
            rows.extend(twin.map(|row| (source.partition, row)));
        }
        // Without locks, a row on its way between two partitions may be seen at both.
        if scan.access == kv::Access::UNLOCKED {
            rows.dedup_by(|next, last| next.1.0 == last.1.0);
        }
        match rows
            .last()
            .filter(|_| self.sources.iter().any(|it| !it.rows.is_empty() || !it.rest.is_empty()))
        {
            Some((_, (last, _))) => drop(scan.range.take_through(last, scan.direction)),
            None => scan.range = KeyRange::EMPTY,
        }
        self.expected = scan.clone();
        Ok(rows)
    }

    async fn refill(
        &mut self,
        branches: &mut Branches,
        scan: &Scan,
        offers: &mut Offers,
    ) -> kv::Result<()> {
        let owners = self.sources.len() / self.rounds;
        let is_dry = |it: &Source| it.rows.is_empty() && !it.rest.is_empty();
        let is_long = scan.limit.is_none() && self.rounds == 1 && self.sources.iter().any(is_dry);
        let is_low = |it: &Source| {
            is_long && !it.rest.is_empty() && it.rows.len() < LOW_ROWS && it.bytes() < LOW_BYTES
        };
        let dry = self.sources.iter_mut().filter(|it| is_dry(it) || is_low(it));
        let mut dry: Vec<&mut Source> = dry.collect();
        // Write locks are taken in one order everywhere, or two such scans would deadlock.
        let at_once = if scan.access.writes().is_empty() { owners } else { 1 };
        for sources in dry.chunks_mut(at_once) {
            let op = |it: &&mut Source| {
                let scan = Scan { range: it.rest.clone(), ..scan.clone() };
                (it.partition, offers.op(scan, self.fragment.as_deref()))
            };
            let answers = branches.call_each(sources.iter().map(op).collect()).await?;
            for (source, answer) in sources.iter_mut().zip(answers) {
                let (rows, rest) = offers.accept(source.partition, answer);
                source.rows.extend(rows);
                source.rest = rest;
            }
        }
        Ok(())
    }
}

impl Source {
    fn bytes(&self) -> usize {
        self.rows.iter().map(|(key, row)| size_of::<Pair>() + key.len() + row.len()).sum()
    }
}

impl Router {
    /// The next rows of a scan. It keeps the merge for the step after.
    pub async fn go_on(
        &mut self,
        branches: &mut Branches,
        mut merge: Merge,
        scan: &mut Scan,
    ) -> kv::Result<Vec<Pair>> {
        let Scan { index, access, sees, .. } = *scan;
        let rows = merge.next(branches, scan, &mut self.claims.offers).await?;
        if !self.claims.offers.held.is_empty() {
            Box::pin(self.note_offers(branches)).await;
        }
        if !scan.range.is_empty() {
            self.merges.truncate(MERGES_MAX - 1);
            self.merges.insert(0, merge);
        }
        if self.may_remember(index, access, sees)
            && rows.len() <= WHEREABOUTS_MAX
            && rows.first().is_some_and(|it| self.layout.owners_of_key(index, &it.1.0).len() > 1)
        {
            rows.iter().for_each(|(partition, (key, _))| self.remember(index, key, *partition));
        }
        if (access, sees) == (kv::Access::UNLOCKED, kv::Sees::EarlierStatements) {
            for (partition, (key, row)) in &rows {
                self.claims.scanned.insert(*partition);
                self.note_seen(index, (key, row), *partition);
            }
        }
        Ok(rows.into_iter().map(|(_, row)| row).collect())
    }
}
