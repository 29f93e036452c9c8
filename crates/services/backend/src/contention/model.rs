//! What a tenant's transactions have shown of themselves, and what follows for the next. It is plain data.
//!
//! A statement is known by its *context*: its own outline, and the set of those before it in its
//! transaction. So a page that only shows the stock is told from a checkout that reads it in the same
//! words, while a loop looks the same after any number of rounds.
//!
//! An index is a *hazard* if transactions upgrade several of its rows in no fixed order, and those that
//! run at the same time often want the same ones. Update locks alone would deadlock there. That is
//! assumed until it is disproved, since the first deadlock is already a failed checkout.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rookery_kv::{IndexId, Upgrade};
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};

use super::accesses::Lock;
use super::collisions::{Arguments, Collisions, Verdict};
use super::locality::Locality;

pub(super) const CONTEXTS_MAX: usize = 4096;
const UPGRADES_MAX: usize = 1024;
const UPGRADES_PER_CONTEXT_MAX: usize = 16;
/// What a context leads to is expected for this many more runs each time. They add up, because clients
/// that move in step give long runs of one kind.
const RUNS_PER_SIGHTING: u16 = 64;
const EXPECTED_RUNS_MAX: u16 = 4096;
/// Patience grows with the evidence, so that a person at a prompt is hardly waited for.
const PATIENCE_PER_WRITE: Duration = Duration::from_millis(100);
const WRITES_COUNTED_MAX: u8 = 20;
pub(super) const FAMILIAR_RUNS_MIN: u8 = WRITES_COUNTED_MAX;

/// The second run waits for other new kinds on its tables, so that they are compared before a crowd follows.
const KNOWN_RUNS_MIN: u8 = 2;

/// Clients that start together reach each new kind of transaction together, and it may begin just as
/// a harmless one did. So at first all take update locks on what they read, until each has had about
/// eight turns. Only those that have often been seen to write are excused, since their kind is known.
const WARM_UP_TURNS: u16 = 256;
const WARM_UP_CLIENTS_MAX: u32 = 32;

/// If fewer pairs of concurrent transactions than one in this many share a row, then fewer than about
/// one in ten thousand share two, in opposite orders.
const PAIRS_PER_SHARED_MIN: u16 = 50;
/// The counts are halved at these.
const PAIRS_MAX: u16 = 2048;
const PAIRS_SHARING_MAX: u16 = 512;
/// Short of that, a crowd of them would still wait in ever longer chains. So no more gather their rows
/// at once than gives one in this many a row to share, unless that is more than `SLOTS_MAX`.
const RUNS_PER_SHARED_MIN: u16 = 3;
const SLOTS_MAX: u16 = 300;
/// This many transactions in a row, each in ascending order, are taken to have sorted their rows.
/// Baskets of two rows do that by chance once in four billion.
const SORTED_RUNS_MIN: u8 = 32;
/// Small baskets are checked out first, so an upgrade of one row at a time is not believed at once.
const SINGLE_RUNS_MIN: u8 = 64;
/// A transaction is compared with this many. More are kept while they are concurrent with the latest.
const COMPARED_MAX: usize = 32;
const RECENT_MAX: usize = 512;
const RECENT_LOCKS_MAX: usize = 2048;
/// See [`Pattern::near_misses`].
const NEAR_MISSES_MIN: u16 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Context(pub u64);

/// One transaction that has ended.
pub(super) struct Observation {
    pub began: Moment,
    pub ended: Moment,
    /// Each with whether it wrote or locked rows.
    pub statements: Vec<(Context, bool)>,
    /// Of each statement.
    pub arguments: Vec<Arguments>,
    /// In the order in which they were read.
    pub upgrades: Vec<UpgradedRead>,
    /// By index.
    pub locks: Vec<Lock>,
    /// See [`Locality::divisions`].
    pub divisions: u16,
}

/// A read that a later statement wrote.
pub(super) struct UpgradedRead {
    pub statement: usize,
    pub upgrade: Upgrade,
    /// A hash of the index and the keys.
    pub keys: u64,
    /// It is beyond the earlier ones in its index.
    pub ascends: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Prediction {
    pub is_new: bool,
    pub is_familiar: bool,
    pub patience: Duration,
    pub upgrades: [Option<Upgrade>; 8],
    /// One of those has been seen in this very context.
    pub has_own_upgrade: bool,
    /// Too little is known to say with whom the transaction could deadlock.
    pub is_unsure: bool,
    /// See [`WARM_UP_TURNS`].
    pub is_warming_up: bool,
    /// The indexes of those upgrades that are hazards.
    pub hazards: Vec<IndexId>,
    /// One of them has been seen in this very context, and is not only suspected.
    pub has_own_hazard: bool,
    /// Some transactions take their locks in one of those in more than one statement.
    pub is_spread: bool,
    pub has_hazard_ahead: bool,
    /// How many may run at once, for its own upgrades and for those ahead.
    pub slots: Option<u16>,
    pub slots_ahead: Option<u16>,
    pub collisions: Verdict,
}

/// What is stored.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Knowledge {
    patterns: BTreeMap<Context, Pattern>,
    /// Every one that has been seen.
    conflicts: BTreeMap<Upgrade, Conflicts>,
    warmed_up: u16,
}

#[derive(Default)]
pub(super) struct Model {
    pub knowledge: Knowledge,
    /// From format 5 it is stored too.
    pub collisions: Collisions,
    pub locality: Locality,
    /// Only those that wrote, in the order in which they began.
    recent: VecDeque<Observation>,
    /// Contexts have been forgotten for want of room, so a new one is no surprise.
    has_overflowed: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Pattern {
    /// Halved whenever room is made.
    runs: u8,
    writes: u8,
    /// For how many more runs its transaction is expected to write.
    expects_write: u16,
    upgrades: Expected,
    /// Those of later statements.
    upgrades_ahead: Expected,
    /// Above `NEAR_MISSES_MIN` if a serial lock is kept for them. Format 4 has no more of [`Collisions`].
    near_misses: u16,
}

/// Each with the number of runs for which it is still expected.
#[derive(Default, Serialize, Deserialize)]
struct Expected(Vec<(Upgrade, u16)>);

#[derive(Default, Serialize, Deserialize)]
struct Conflicts {
    runs: u8,
    /// Of transactions that ran at the same time, and both upgraded in the index.
    pairs: u16,
    pairs_sharing: u16,
    /// `None` until a transaction has upgraded more than once in it.
    sorted_runs: Option<u8>,
    /// For how many more such transactions they are expected to do so in several statements.
    expects_spread: u8,
}

/// What is worth storing, and what is worth watching more closely for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum News {
    None,
    /// Transactions run at once, and too few of them have been compared.
    Concurrency,
    Change,
    /// Those who wait for a serial lock may now need less of it.
    Verdict,
    Context,
}

impl Pattern {
    fn is_familiar(&self) -> bool {
        self.runs >= FAMILIAR_RUNS_MIN
    }

    /// Nothing is added up, since `other` may be what this leader has stored itself.
    fn absorb(&mut self, other: Pattern) {
        if !self.is_familiar() {
            self.runs = self.runs.max(other.runs);
            self.writes = self.writes.max(other.writes);
            self.expects_write = self.expects_write.max(other.expects_write);
            self.near_misses = self.near_misses.max(other.near_misses);
            self.upgrades.absorb(other.upgrades);
            self.upgrades_ahead.absorb(other.upgrades_ahead);
        }
    }
}

impl Expected {
    fn absorb(&mut self, other: Expected) {
        for (upgrade, runs) in other.0 {
            if let Some(own) = self.0.iter_mut().find(|it| it.0 == upgrade) {
                own.1 = own.1.max(runs);
            } else if self.0.len() < UPGRADES_PER_CONTEXT_MAX {
                self.0.push((upgrade, runs));
            }
        }
    }

    fn iter(&self) -> impl Iterator<Item = Upgrade> + Clone {
        self.0.iter().map(|it| it.0)
    }

    /// Returns whether one was added.
    fn observe(&mut self, seen: &BTreeSet<Upgrade>) -> bool {
        let before = self.0.len();
        for &upgrade in seen {
            if self.0.len() < UPGRADES_PER_CONTEXT_MAX && !self.iter().any(|it| it == upgrade) {
                self.0.push((upgrade, 0));
            }
        }
        let is_news = self.0.len() > before;
        self.0.retain_mut(|(upgrade, runs)| {
            *runs = expected_runs(*runs, seen.contains(upgrade));
            *runs > 0
        });
        is_news
    }
}

/// For how many more runs something is expected, after one in which it has happened or not.
fn expected_runs(before: u16, has_happened: bool) -> u16 {
    if has_happened {
        EXPECTED_RUNS_MAX.min(before + RUNS_PER_SIGHTING)
    } else {
        before.saturating_sub(1)
    }
}

impl Conflicts {
    /// A sign of a hazard that only one of the two has seen is kept.
    fn absorb(&mut self, other: Conflicts) {
        if self.runs < other.runs.min(SINGLE_RUNS_MIN) {
            let sorted_runs = self.sorted_runs.into_iter().chain(other.sorted_runs).min();
            let expects_spread = self.expects_spread.max(other.expects_spread);
            *self = Conflicts { sorted_runs, expects_spread, ..other };
        }
    }

    fn is_hazard(&self) -> bool {
        self.sorted_runs.map_or(self.runs < SINGLE_RUNS_MIN, |runs| runs < SORTED_RUNS_MIN)
            && (self.pairs_sharing + 1) * PAIRS_PER_SHARED_MIN > self.pairs
    }

    fn slots(&self) -> Option<u16> {
        let slots = self.pairs / (self.pairs_sharing + 1) / RUNS_PER_SHARED_MIN;
        let is_unordered = self.sorted_runs.is_some_and(|it| it < SORTED_RUNS_MIN);
        (is_unordered && !self.is_hazard() && slots <= SLOTS_MAX).then_some(slots)
    }

    fn is_spread(&self) -> bool {
        self.sorted_runs.is_none() || self.expects_spread > 0
    }

    fn count_pair(&mut self, shares: bool, weight: u16) {
        if self.pairs >= PAIRS_MAX || self.pairs_sharing >= PAIRS_SHARING_MAX {
            (self.pairs, self.pairs_sharing) = (self.pairs / 2, self.pairs_sharing / 2);
        }
        (self.pairs, self.pairs_sharing) =
            (self.pairs + weight, self.pairs_sharing + u16::from(shares));
    }
}

impl Observation {
    pub fn writes(&self) -> bool {
        self.statements.iter().any(|it| it.1)
    }

    /// How many of the tenant's pairs the two stand for.
    pub fn pairs_with(&self, other: &Observation) -> u16 {
        self.divisions.min(other.divisions)
    }

    /// Of those that began nearest to it. Those that ended nearest would be the ones that it waited for.
    fn concurrent<'r>(
        &self,
        recent: &'r VecDeque<Observation>,
    ) -> impl Iterator<Item = &'r Observation> {
        let place = recent.partition_point(|it| it.began <= self.began);
        let end = recent.len().min(COMPARED_MAX.max(place + COMPARED_MAX / 2));
        recent.range(end.saturating_sub(COMPARED_MAX)..end).filter(|it| it.ended > self.began)
    }

    fn reads_for(&self, upgrade: Upgrade) -> impl Iterator<Item = &UpgradedRead> + Clone {
        self.upgrades.iter().filter(move |it| it.upgrade == upgrade)
    }
}

impl Knowledge {
    /// A tenant that neither upgrades nor ever has two transactions at once has nothing to lose.
    pub fn is_worth_storing(&self) -> bool {
        !self.conflicts.is_empty() || self.warmed_up > 0
    }

    /// Takes up what another leader has learned, where this one has seen too little itself.
    fn absorb(&mut self, other: Knowledge) {
        fn fill<K: Ord, V>(
            own: &mut BTreeMap<K, V>,
            other: BTreeMap<K, V>,
            count_max: usize,
            absorb: fn(&mut V, V),
        ) {
            for (key, value) in other {
                if let Some(known) = own.get_mut(&key) {
                    absorb(known, value);
                } else if own.len() < count_max {
                    own.insert(key, value);
                }
            }
        }
        fill(&mut self.patterns, other.patterns, CONTEXTS_MAX, Pattern::absorb);
        fill(&mut self.conflicts, other.conflicts, UPGRADES_MAX, Conflicts::absorb);
        self.warmed_up = self.warmed_up.max(other.warmed_up);
    }
}

impl Model {
    /// Takes up what was stored.
    pub fn absorb(&mut self, knowledge: Knowledge, collisions: Option<Collisions>) {
        match collisions {
            Some(collisions) => self.collisions.absorb(collisions),
            None => {
                let colliding =
                    knowledge.patterns.iter().filter(|it| it.1.near_misses > NEAR_MISSES_MIN);
                colliding.for_each(|(&context, _)| self.collisions.assume_near_miss(context));
            }
        }
        self.knowledge.absorb(knowledge);
        self.collisions.retain(|it| self.knowledge.patterns.contains_key(it));
    }

    /// A context that is not yet familiar may not have shown all that it leads to. So it is expected to
    /// upgrade in those of its `indexes` in which any other has, and to have hazards ahead.
    pub fn predict(&self, context: Context, indexes: impl Iterator<Item = IndexId>) -> Prediction {
        let Knowledge { patterns, conflicts, .. } = &self.knowledge;
        let is_hazard = |upgrade| conflicts.get(&upgrade).is_some_and(Conflicts::is_hazard);
        let slots = |expected: &Expected| {
            expected.iter().filter_map(|it| conflicts.get(&it)?.slots()).min()
        };
        let (pattern, blank) = (patterns.get(&context), Pattern::default());
        let (is_new, pattern) = (pattern.is_none(), pattern.unwrap_or(&blank));
        let is_familiar = pattern.is_familiar();
        let writes = if pattern.expects_write > 0 { pattern.writes } else { 0 };
        let collisions = self.collisions.verdict(context);
        let mut prediction = Prediction {
            is_new,
            is_familiar,
            patience: PATIENCE_PER_WRITE * writes.into(),
            is_unsure: pattern.runs < KNOWN_RUNS_MIN && !self.has_overflowed
                || !is_familiar && collisions.is_suspected,
            is_warming_up: self.is_warming_up() && pattern.writes < WRITES_COUNTED_MAX,
            has_own_upgrade: pattern.upgrades.iter().next().is_some(),
            has_own_hazard: pattern.upgrades.iter().any(is_hazard),
            has_hazard_ahead: !is_familiar || pattern.upgrades_ahead.iter().any(is_hazard),
            slots: slots(&pattern.upgrades),
            slots_ahead: slots(&pattern.upgrades_ahead),
            collisions,
            ..Prediction::default()
        };
        let both = |index| [false, true].map(|inserts| Upgrade { index, inserts });
        let suspected = indexes.take_while(|_| !is_familiar).flat_map(both);
        let suspected = suspected.filter(|it| {
            conflicts.contains_key(it) && !pattern.upgrades.iter().any(|own| own == *it)
        });
        for (slot, upgrade) in
            prediction.upgrades.iter_mut().zip(pattern.upgrades.iter().chain(suspected))
        {
            *slot = Some(upgrade);
        }
        for upgrade in prediction.upgrades.into_iter().flatten().filter(|&it| is_hazard(it)) {
            prediction.hazards.push(upgrade.index);
            prediction.is_spread |= conflicts[&upgrade].is_spread();
        }
        prediction
    }

    pub fn is_familiar(&self, context: Context) -> bool {
        self.knowledge.patterns.get(&context).is_some_and(Pattern::is_familiar)
    }

    pub fn is_warming_up(&self) -> bool {
        self.knowledge.warmed_up < WARM_UP_TURNS
    }

    /// For a transaction that has ended, and was one of `open`.
    pub fn count_turn(&mut self, open: u32) -> News {
        if open < 2 || !self.is_warming_up() {
            return News::None;
        }
        self.knowledge.warmed_up += (WARM_UP_CLIENTS_MAX / open).max(1) as u16;
        News::Change
    }

    pub fn learn(&mut self, observation: Observation) -> News {
        let mut news = self.learn_patterns(&observation).max(self.learn_conflicts(&observation));
        // While new kinds of transaction keep coming, the next may be the one that collides.
        if news == News::Context && self.is_warming_up() && !self.has_overflowed {
            self.knowledge.warmed_up = self.knowledge.warmed_up.min(WARM_UP_TURNS / 2);
        }
        news = news.max(self.learn_near_misses(&observation));
        if observation.writes() {
            let began = observation.began;
            self.recent.insert(self.recent.partition_point(|it| it.began <= began), observation);
            let mut locks = self.recent.iter().map(|it| it.locks.len()).sum::<usize>();
            while let Some(first) = self.recent.front()
                && (locks > RECENT_LOCKS_MAX
                    || self.recent.len()
                        > if first.ended > began { RECENT_MAX } else { COMPARED_MAX })
            {
                locks -= first.locks.len();
                self.recent.pop_front();
            }
        }
        news
    }

    fn learn_near_misses(&mut self, ours: &Observation) -> News {
        let concurrent = Vec::from_iter(ours.concurrent(&self.recent));
        let has_query = ours.statements.iter().any(|it| !it.1);
        let may_collide = has_query && ours.writes() && !concurrent.is_empty();
        let mut news = self.collisions.learn(ours, &concurrent);
        if has_query && ours.writes() && !ours.statements.iter().all(|it| self.is_familiar(it.0)) {
            let others = self.recent.iter().rev().take(COMPARED_MAX);
            others.chain([ours]).for_each(|theirs| self.collisions.suspect(ours, theirs));
        }
        for &(context, _) in &ours.statements {
            let verdict = self.collisions.verdict(context);
            if !verdict.is_proven && may_collide {
                news = news.max(News::Concurrency);
            }
            let near_misses =
                2 * NEAR_MISSES_MIN * u16::from(self.collisions.has_near_misses(context));
            self.knowledge.patterns.entry(context).and_modify(|it| it.near_misses = near_misses);
        }
        news
    }

    fn learn_patterns(&mut self, Observation { statements, upgrades, .. }: &Observation) -> News {
        let mut seen = BTreeMap::<Context, (bool, BTreeSet<_>, BTreeSet<_>)>::new();
        let last_write = statements.iter().rposition(|it| it.1);
        for (at, &(context, _)) in statements.iter().enumerate() {
            let (writes, own, ahead) = seen.entry(context).or_default();
            *writes |= Some(at) <= last_write;
            own.extend(upgrades.iter().filter(|it| it.statement == at).map(|it| it.upgrade));
            ahead.extend(upgrades.iter().filter(|it| it.statement > at).map(|it| it.upgrade));
        }
        let (patterns, mut news) = (&mut self.knowledge.patterns, News::None);
        while patterns.len() + seen.len() > CONTEXTS_MAX {
            self.has_overflowed = true;
            patterns.retain(|_, pattern| {
                pattern.runs /= 2;
                pattern.runs > 0
            });
            self.collisions.retain(|it| patterns.contains_key(it));
        }
        for (context, (writes, own, ahead)) in seen {
            let pattern = patterns.entry(context).or_insert_with(|| {
                news = News::Context;
                Pattern::default()
            });
            let is_more_patient = writes && pattern.writes < WRITES_COUNTED_MAX;
            pattern.runs = pattern.runs.saturating_add(1);
            pattern.writes += u8::from(is_more_patient);
            pattern.expects_write = expected_runs(pattern.expects_write, writes);
            if pattern.upgrades.observe(&own) | pattern.upgrades_ahead.observe(&ahead)
                || is_more_patient
            {
                news = news.max(News::Change);
            }
            if [KNOWN_RUNS_MIN, FAMILIAR_RUNS_MIN].contains(&pattern.runs)
                || is_more_patient && pattern.writes == WRITES_COUNTED_MAX
            {
                news = news.max(News::Verdict);
            }
        }
        news
    }

    fn learn_conflicts(&mut self, observation: &Observation) -> News {
        let mut news = News::None;
        for upgrade in BTreeSet::from_iter(observation.upgrades.iter().map(|it| it.upgrade)) {
            let all = &mut self.knowledge.conflicts;
            // Ids are never used again, so the least is the likeliest to be of a table that is gone.
            if all.len() >= UPGRADES_MAX && !all.contains_key(&upgrade) {
                all.pop_first();
            }
            let (conflicts, mut own) =
                (all.entry(upgrade).or_default(), observation.reads_for(upgrade));
            let (was_hazard, keys) =
                (conflicts.is_hazard(), BTreeSet::from_iter(own.clone().map(|it| it.keys)));
            conflicts.runs = conflicts.runs.saturating_add(1);
            if keys.len() > 1 {
                let statements = BTreeSet::from_iter(own.clone().map(|it| it.statement));
                if statements.len() > 1 && conflicts.expects_spread == 0 {
                    news = news.max(News::Change);
                }
                conflicts.expects_spread = if statements.len() > 1 {
                    u8::MAX
                } else {
                    conflicts.expects_spread.saturating_sub(1)
                };
                let runs = conflicts.sorted_runs.unwrap_or(0).saturating_add(1);
                conflicts.sorted_runs = Some(if own.all(|it| it.ascends) { runs } else { 0 });
            }
            for other in observation.concurrent(&self.recent) {
                let mut theirs = other.reads_for(upgrade).peekable();
                if theirs.peek().is_some() {
                    let shares = theirs.any(|it| keys.contains(&it.keys));
                    conflicts.count_pair(shares, observation.pairs_with(other));
                }
            }
            if conflicts.is_hazard() != was_hazard {
                news = News::Verdict;
            }
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ: Context = Context(1);
    const STOCK: Upgrade = Upgrade { index: IndexId::FIRST_USER, inserts: false };

    /// A transaction that overlaps all others, and later writes these rows that it reads.
    fn run(model: &mut Model, rows: &[u64]) {
        let ascends = rows.is_sorted();
        let read = |&keys| UpgradedRead { statement: 0, upgrade: STOCK, keys, ascends };
        model.learn(Observation {
            began: Moment::default(),
            ended: Moment::default() + Duration::from_secs(1),
            statements: vec![(READ, false), (Context(2), !rows.is_empty())],
            arguments: vec![Arguments::default(); 2],
            upgrades: rows.iter().map(read).collect(),
            locks: Vec::new(),
            divisions: 1,
        });
    }

    fn predict(model: &Model) -> Prediction {
        model.predict(READ, std::iter::empty())
    }

    #[test]
    fn an_upgrade_is_soon_forgotten_if_it_was_rare_but_outlasts_a_wave_of_pages_that_only_read() {
        for (checkouts, is_expected) in [(1, false), (8, true)] {
            let mut model = Model::default();
            (0..checkouts).for_each(|_| run(&mut model, &[1]));
            (0..200).for_each(|_| run(&mut model, &[]));
            let Prediction { upgrades, patience, .. } = predict(&model);
            assert_eq!([upgrades[0].is_some(), !patience.is_zero()], [is_expected; 2]);
        }
    }

    #[test]
    fn a_leader_that_has_run_a_statement_once_takes_up_what_another_knows_of_it() {
        let (mut novice, mut expert) = (Model::default(), Model::default());
        run(&mut novice, &[1]);
        (1..100).for_each(|number| run(&mut expert, &[number, 0]));
        let known = predict(&expert);
        novice.absorb(expert.knowledge, Some(expert.collisions));
        assert_eq!(predict(&novice), known);
    }

    #[test]
    fn baskets_that_ascend_by_chance_are_not_taken_for_sorted() {
        let mut model = Model::default();
        (0..24).for_each(|_| run(&mut model, &[0, 1]));
        assert!(!predict(&model).hazards.is_empty());
    }

    #[test]
    fn an_index_is_no_hazard_if_its_rows_are_sorted_or_seldom_shared() {
        let is_hazard = |rows: fn(u64) -> [u64; 2]| {
            let mut model = Model::default();
            (1..100).for_each(|number| run(&mut model, &rows(number)));
            !predict(&model).hazards.is_empty()
        };
        assert!(is_hazard(|number| [number, 0]));
        assert!(!is_hazard(|number| [0, number]));
        assert!(!is_hazard(|number| [1000 + number, number]));
    }
}
