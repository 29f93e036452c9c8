//! Showing that what was built is what the sources have, at a second cut.
//!
//! COMPARE-1. Each index's rows are counted and their hashes summed, at all its sources and at all its targets. So
//!            it rests neither on how rows were placed and sent, nor on the log. A small move looks for its rows anew.
//! COMPARE-2. Where it can be, a source is read at another replica than the one that it was copied from.
//! COMPARE-3. The replay goes on meanwhile, and no fence is up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rookery_kv::{self as kv, IndexId};
use rookery_layout::PartitionId;
use rookery_runtime::panic::Mutex;
use rookery_transaction::Timestamp;

use super::builder::{Attempt, Failure, Sink};
use super::copy::{STREAMS_AT_ONCE, moved_shelves};
use super::exchange::Exchange;
use super::leader_asks::BuilderAsk;
use super::replay::read_through;
use super::replicas::{Pinned, Readers, Shelf, Sum};
use super::spool::Round;

/// What had been built at the cut.
enum Built {
    Shadows(Vec<Pinned>),
    Exchange(Exchange),
}

impl Attempt<'_> {
    /// Says whether it could be done. A replica that fails meanwhile only makes it be done again.
    pub async fn compare(&self) -> Result<bool, Failure> {
        let (coordinator, at) = (self.coordinator, self.build.at);
        let mut spools = self.spools.lock().await;
        let sources = self.build.pin_sources(coordinator, &self.copied_from).await?;
        let ends = sources.iter().map(|it| (it.partition(), it.contents.applied)).collect();
        read_through(&mut spools, &ends).await?;
        let round = Round::take(&coordinator.env, &mut spools, Timestamp(u64::MAX));
        drop(spools);
        self.replay(round).await?;
        let built = match self.sink {
            Sink::Exchange(exchange) => Built::Exchange(exchange.lock().clone()),
            Sink::Shadows(_) => {
                let targets = &self.placer.transition.to.partitions;
                let readers = &Readers::new(coordinator.me(), targets.len());
                let pin = |&it| async move {
                    let entry = coordinator.ask_patiently(it, BuilderAsk::Pin(at)).await?;
                    Pinned::take(coordinator, at, entry, None, readers).await
                };
                let pins = targets.iter().map(pin);
                match try_join_all(Vec::from_iter(pins)).await {
                    Err(kv::Error::SnapshotTooOld) => return Ok(false),
                    targets => Built::Shadows(targets?),
                }
            }
        };
        let has_ended = AtomicBool::new(false);
        let comparing = async {
            let difference = self.find_difference(&sources, built).await;
            has_ended.store(true, Relaxed);
            match difference {
                Ok(None) => Ok(true),
                Ok(Some(index)) => Err(Failure::Differs(index)),
                Err(Failure::Interrupted(kv::Error::SnapshotTooOld)) => Ok(false),
                Err(failure) => Err(failure),
            }
        };
        let replaying = async {
            while !has_ended.load(Relaxed) {
                coordinator.env.sleep(super::builder::ROUND_PAUSE).await;
                self.replay_round().await?; // COMPARE-3
            }
            Ok(())
        };
        Ok(try_join(comparing, replaying).await?.0)
    }

    async fn find_difference(
        &self,
        sources: &[Pinned],
        built: Built,
    ) -> Result<Option<IndexId>, Failure> {
        match built {
            Built::Shadows(targets) => Ok(self.compare_sums(sources, &targets).await?),
            Built::Exchange(replayed) => {
                let found = Arc::<Mutex<Exchange>>::default();
                self.copy(sources, &Sink::Exchange(found.clone()), &AtomicU64::new(0)).await?;
                Ok(replayed.first_difference(&found.lock()))
            }
        }
    }

    async fn compare_sums(
        &self,
        sources: &[Pinned],
        targets: &[Pinned],
    ) -> kv::Result<Option<IndexId>> {
        let transition = &self.placer.transition;
        let (mut rows, mut shadows) = (Vec::new(), Vec::new());
        for source in sources {
            rows.extend(moved_shelves(transition, source).map(|shelf| (source, shelf)));
        }
        for target in targets {
            let own = target.contents.shelves.iter().filter(|it| matches!(it, Shelf::Shadow(_)));
            shadows.extend(own.map(|&shelf| (target, shelf)));
        }
        let (had, has) =
            try_join(sum_each(rows, sources.len()), sum_each(shadows, targets.len())).await?;
        let total = |sums: &Sums, index| {
            let mut total = Sum::default();
            sums.get(&index).into_iter().flat_map(BTreeMap::values).for_each(|&it| total += it);
            total
        };
        let is_alike = |index: IndexId| {
            let at =
                |it| has.get(&index).and_then(|sums| sums.get(&it)).copied().unwrap_or_default();
            let is_counted = |it: &Pinned| {
                let counted = it.contents.sizes.get(&index.shadow()).copied().unwrap_or_default();
                index.is_overflow() || counted == at(it.partition()).size
            };
            let (expected, row_index) = (total(&had, index), index.without_overflow());
            targets.iter().all(is_counted)
                && match transition.is_copied(row_index)[1] {
                    true => transition.targets(row_index).iter().all(|&it| at(it) == expected),
                    false => total(&has, index) == expected,
                }
        };
        let indexes = BTreeSet::from_iter(had.keys().chain(has.keys()).copied());
        Ok(indexes.into_iter().find(|&it| !is_alike(it)))
    }
}

type Sums = BTreeMap<IndexId, BTreeMap<PartitionId, Sum>>;

async fn sum_each(mut shelves: Vec<(&Pinned, Shelf)>, partitions: usize) -> kv::Result<Sums> {
    shelves.sort_by_key(|&(it, shelf)| {
        let index = if let Shelf::Shadow(index) = shelf { index.shadow() } else { shelf.index() };
        std::cmp::Reverse(it.contents.sizes.get(&index).map(|size| size.bytes))
    });
    let sum = |(it, shelf): (&'_ Pinned, Shelf)| (it.partition(), shelf.index());
    let names = Vec::from_iter(shelves.iter().copied().map(sum));
    let sums =
        Vec::from_iter(shelves.iter().enumerate().map(|(number, (it, shelf))| async move {
            it.sum(*shelf).await.map(|sum| (number, sum))
        }));
    let sums: Vec<_> =
        stream::iter(sums).buffer_unordered(STREAMS_AT_ONCE * partitions).try_collect().await?;
    let mut all = Sums::new();
    for (number, sum) in sums {
        all.entry(names[number].1).or_default().insert(names[number].0, sum);
    }
    Ok(all)
}
