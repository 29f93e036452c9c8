//! The search of SKIP LOCKED across partitions, in one round however many rows are held.
//!
//! Each partition *offers* as many free rows as are wanted in all. It sends the held ones before those too, and
//! says who holds them. With an index's entries come their rows. Nothing is locked: `claims` does that, for
//! the first of them all.

use rookery_kv::{self as kv, Access, IndexId, KeyRange, Pair, Scan, Transaction, cells};
use rookery_layout::PartitionId;
use rookery_transaction::{GlobalTxnId, LocalTransaction};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Coordinator;
use crate::route::prefetch::ANSWER_BYTES_MAX;
use crate::route::router::Key;
use crate::two_phase::op::{Answer, Op, pairs};

/// So that one who loses a race for its first rows has others at hand.
const OFFERED_MIN: usize = 8;
/// Further rows are fetched one by one.
const KEPT_BYTES_MAX: usize = 8 << 20;
const KEPT_OVERHEAD_BYTES: usize = 96;

/// Rows that others have claimed, each with those of its holders that have not prepared.
pub(crate) type Held = Vec<(ByteBuf, Vec<GlobalTxnId>)>;

/// See [`kv::Spread::expect_claims`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub table: IndexId,
    pub access: Option<Access>,
    /// Only in the first round, which goes to all owners of the range.
    pub begins_watch: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    #[serde(with = "pairs")]
    entries: Vec<Pair>,
    rest: KeyRange,
    /// Of the table, if the entries are not its rows themselves.
    #[serde(with = "pairs")]
    rows: Vec<Pair>,
    held: Held,
}

/// One statement's.
#[derive(Default)]
pub(crate) struct Offers {
    pub wanted: Option<(IndexId, Wanted)>,
    rows: FxHashMap<(IndexId, Key), (PartitionId, Vec<u8>)>,
    bytes: usize,
    /// Their holders have yet to be asked after.
    pub held: Held,
    /// The partitions have watched since their first offers.
    pub is_watched: bool,
}

impl Offers {
    /// The next step of `scan` at one partition.
    pub fn op(&self, scan: Scan, fragment: Option<&[u8]>) -> Op {
        let is_search = (scan.access, scan.sees) == (Access::UNLOCKED, kv::Sees::EarlierStatements);
        match (self.wanted, fragment.map(ByteBuf::from)) {
            (Some((index, wanted)), fragment) if is_search && index == scan.index => {
                Op::Offer(wanted, scan, fragment)
            }
            (_, Some(fragment)) => Op::Evaluate(scan, fragment),
            (_, None) => Op::Scan(scan),
        }
    }

    /// Takes the answer to [`Offers::op`].
    pub fn accept(&mut self, from: PartitionId, answer: Answer) -> (Vec<Pair>, KeyRange) {
        let (mut offer, table) = match (answer, &mut self.wanted) {
            (Answer::Offer(offer), Some((_, wanted))) => {
                wanted.begins_watch = false;
                (*offer, wanted.table)
            }
            (answer, _) => return answer.into_rows(),
        };
        for (key, row) in offer.rows {
            if self.bytes < KEPT_BYTES_MAX {
                self.bytes += KEPT_OVERHEAD_BYTES + key.len() + row.len();
                self.rows.insert((table, key.into()), (from, row));
            }
        }
        // One that is anchored there has just been seen by its anchor.
        offer.held.iter_mut().for_each(|it| it.1.retain(|holder| holder.anchor != from));
        self.held.extend(offer.held);
        (offer.entries, offer.rest)
    }

    /// Only once, since whoever looks again wants to see a change.
    pub fn take_row(&mut self, index: IndexId, key: &[u8]) -> Option<(PartitionId, Vec<u8>)> {
        self.rows.remove(&(index, key.into()))
    }

    pub fn forget_rows(&mut self) {
        (self.rows, self.bytes) = Default::default();
    }
}

impl Wanted {
    pub async fn answer(
        self,
        at: &mut LocalTransaction,
        mut scan: Scan,
        fragment: Option<ByteBuf>,
        coordinator: &Coordinator,
    ) -> kv::Result<Answer> {
        if self.begins_watch {
            at.watch(scan.index, &scan.range);
        }
        let (mut entries, mut rows, mut held) = (Vec::new(), Vec::new(), Held::new());
        scan.limit = scan.limit.map(|it| it.max(OFFERED_MIN));
        let (wanted, mut bytes) = (scan.limit.unwrap_or(1), 0);
        while entries.len() < wanted + held.len()
            && !scan.range.is_empty()
            && bytes < ANSWER_BYTES_MAX
        {
            let batch = match &fragment {
                Some(fragment) => coordinator.evaluator()?(at, &mut scan, fragment).await?,
                None => at.scan(&mut scan).await?,
            };
            let is_table = scan.index == self.table;
            let keys =
                batch.iter().map(|(key, entry)| if is_table { key } else { cells::first(entry) });
            if let Some(access) = self.access {
                held.extend(at.claimants_of(self.table, keys.clone(), access)?);
            }
            for (key, (_, entry)) in keys.zip(&batch) {
                bytes += key.len() + entry.len();
                if !is_table
                    && bytes < ANSWER_BYTES_MAX
                    && let Some(row) = at.get(self.table, key, scan.access, scan.sees).await?
                {
                    bytes += row.len();
                    rows.push((key.to_vec(), row));
                }
            }
            entries.extend(batch);
            scan.limit = scan.limit.map(|it| it.max(held.len()));
        }
        Ok(Answer::Offer(Box::new(Offer { entries, rest: scan.range, rows, held })))
    }
}
