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
use rookery_transaction::SoftWait;
use serde::{Deserialize, Serialize};

const CONTEXTS_MAX: usize = 4096;
const UPGRADES_MAX: usize = 1024;
const UPGRADES_PER_CONTEXT_MAX: usize = 16;
/// What a context has led to once is expected until it has not this many times in a row.
const MEMORY_RUNS: u8 = 64;
/// Patience grows with the evidence, so that a person at a prompt is hardly waited for.
const PATIENCE_PER_WRITE: Duration = Duration::from_millis(100);
const WRITES_COUNTED_MAX: u8 = 20;

/// Clients that start together reach each new kind of transaction together, and it may begin just as
/// a harmless one did. So at first all run one at a time, until each has had about eight turns.
const WARM_UP_WAITS: u16 = 256;
const WARM_UP_CLIENTS_MAX: u16 = 32;

/// If fewer pairs of concurrent transactions than one in this many share a row, then fewer than about
/// one in ten thousand share two, in opposite orders.
const PAIRS_PER_SHARED_MIN: u16 = 50;
const PAIRS_MAX: u16 = 512;
/// This many transactions in a row, each in ascending order, are taken to have sorted their rows.
const SORTED_RUNS_MIN: u8 = 16;
const RECENT_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Context(pub u64);

/// One transaction that has ended.
pub(super) struct Observation {
    pub began: Moment,
    pub ended: Moment,
    /// Each with whether it wrote or locked rows.
    pub statements: Vec<(Context, bool)>,
    /// In the order in which they were read.
    pub upgrades: Vec<UpgradedRead>,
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
    /// `None` for a context that is new.
    pub patience: Option<Duration>,
    pub upgrades: [Option<Upgrade>; 8],
    /// Nothing can be said of the transaction yet.
    pub is_unsure: bool,
    /// The indexes of those upgrades that are hazards.
    pub hazards: Vec<IndexId>,
    /// Some transactions take their locks in one of those in more than one statement.
    pub is_spread: bool,
    pub has_hazard_ahead: bool,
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
    /// Only those with upgrades.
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
    expects_write: u8,
    upgrades: Expected,
    /// Those of later statements.
    upgrades_ahead: Expected,
}

/// Each with the number of runs for which it is still expected.
#[derive(Default, Serialize, Deserialize)]
struct Expected(Vec<(Upgrade, u8)>);

#[derive(Default, Serialize, Deserialize)]
struct Conflicts {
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
    Change,
    Context,
}

impl Expected {
    fn iter(&self) -> impl Iterator<Item = Upgrade> + Clone {
        self.0.iter().map(|it| it.0)
    }

    /// Returns whether one was added.
    fn observe(&mut self, seen: &BTreeSet<Upgrade>) -> bool {
        let is_news = seen.iter().any(|&upgrade| !self.iter().any(|it| it == upgrade));
        self.0.retain_mut(|(upgrade, runs)| {
            *runs = runs.saturating_sub(1);
            *runs > 0 && !seen.contains(upgrade)
        });
        self.0.splice(..0, seen.iter().map(|&upgrade| (upgrade, MEMORY_RUNS)));
        self.0.truncate(UPGRADES_PER_CONTEXT_MAX);
        is_news && seen.len() <= UPGRADES_PER_CONTEXT_MAX
    }
}

impl Conflicts {
    fn is_hazard(&self) -> bool {
        self.sorted_runs.is_some_and(|runs| runs < SORTED_RUNS_MIN)
            && (self.pairs_sharing + 1) * PAIRS_PER_SHARED_MIN > self.pairs
    }

    fn count_pair(&mut self, shares: bool) {
        if self.pairs >= PAIRS_MAX {
            (self.pairs, self.pairs_sharing) = (self.pairs / 2, self.pairs_sharing / 2);
        }
        (self.pairs, self.pairs_sharing) = (self.pairs + 1, self.pairs_sharing + u16::from(shares));
    }
}

impl Observation {
    pub fn writes(&self) -> bool {
        self.statements.iter().any(|it| it.1)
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

    /// Takes up what another leader has learned, where this one has seen nothing itself.
    pub fn absorb(&mut self, other: Knowledge) {
        fn fill<K: Ord, V>(own: &mut BTreeMap<K, V>, other: BTreeMap<K, V>, count_max: usize) {
            for (key, value) in other {
                if own.len() < count_max {
                    own.entry(key).or_insert(value);
                }
            }
        }
        fill(&mut self.patterns, other.patterns, CONTEXTS_MAX);
        fill(&mut self.conflicts, other.conflicts, UPGRADES_MAX);
        self.warmed_up = self.warmed_up.max(other.warmed_up);
    }
}

impl Model {
    /// A new context is expected to upgrade in those of its `indexes` in which any other has.
    pub fn predict(&self, context: Context, indexes: impl Iterator<Item = IndexId>) -> Prediction {
        let Knowledge { patterns, conflicts, .. } = &self.knowledge;
        let is_hazard = |upgrade| conflicts.get(&upgrade).is_some_and(Conflicts::is_hazard);
        let mut prediction =
            Prediction { is_unsure: self.is_warming_up(), ..Prediction::default() };
        let slots = prediction.upgrades.iter_mut();
        if let Some(pattern) = patterns.get(&context) {
            slots.zip(pattern.upgrades.iter()).for_each(|(slot, upgrade)| *slot = Some(upgrade));
            let writes = if pattern.expects_write > 0 { pattern.writes } else { 0 };
            prediction.patience = Some(PATIENCE_PER_WRITE * writes.into());
            prediction.has_hazard_ahead = pattern.upgrades_ahead.iter().any(is_hazard);
        } else {
            let both = |index| [false, true].map(|inserts| Upgrade { index, inserts });
            let upgraded = indexes.flat_map(both).filter(|upgrade| conflicts.contains_key(upgrade));
            slots.zip(upgraded).for_each(|(slot, upgrade)| *slot = Some(upgrade));
            prediction.is_unsure |= !self.has_overflowed;
            prediction.has_hazard_ahead = true;
        }
        for upgrade in prediction.upgrades.into_iter().flatten().filter(|&it| is_hazard(it)) {
            prediction.hazards.push(upgrade.index);
            prediction.is_spread |= conflicts[&upgrade].expects_spread > 0;
        }
        prediction
    }

    pub fn is_warming_up(&self) -> bool {
        self.knowledge.warmed_up < WARM_UP_WAITS
    }

    /// A holder that had to be outlasted was no application at work, and is not worth waiting for again.
    pub fn count_wait(&mut self, wait: SoftWait) {
        let clients = match wait {
            SoftWait::None => return,
            SoftWait::Queued(behind) => (behind + 2).min(WARM_UP_CLIENTS_MAX.into()) as u16,
            SoftWait::Outlasted | SoftWait::Skipped => 1,
        };
        self.knowledge.warmed_up =
            self.knowledge.warmed_up.saturating_add(WARM_UP_CLIENTS_MAX / clients);
    }

    pub fn learn(&mut self, observation: Observation) -> News {
        let news = self.learn_patterns(&observation).max(self.learn_conflicts(&observation));
        // While new kinds of transaction keep coming, the next may be the one that collides.
        if news == News::Context && self.is_warming_up() && !self.has_overflowed {
            self.knowledge.warmed_up = self.knowledge.warmed_up.min(WARM_UP_WAITS / 2);
        }
        if !observation.upgrades.is_empty() {
            self.recent.truncate(RECENT_MAX - 1);
            self.recent.push_front(Observation { statements: Vec::new(), ..observation });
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
        }
        for (context, (writes, own, ahead)) in seen {
            let pattern = patterns.entry(context).or_insert_with(|| {
                news = News::Context;
                Pattern::default()
            });
            let is_more_patient = writes && pattern.writes < WRITES_COUNTED_MAX;
            pattern.runs = pattern.runs.saturating_add(1);
            pattern.writes += u8::from(is_more_patient);
            pattern.expects_write =
                if writes { MEMORY_RUNS } else { pattern.expects_write.saturating_sub(1) };
            if pattern.upgrades.observe(&own) | pattern.upgrades_ahead.observe(&ahead)
                || is_more_patient
            {
                news = news.max(News::Change);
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
            if keys.len() > 1 {
                let statements = BTreeSet::from_iter(own.clone().map(|it| it.statement));
                if statements.len() > 1 && conflicts.expects_spread == 0 {
                    news = News::Change;
                }
                conflicts.expects_spread = if statements.len() > 1 {
                    u8::MAX
                } else {
                    conflicts.expects_spread.saturating_sub(1)
                };
                let runs = conflicts.sorted_runs.unwrap_or(0).saturating_add(1);
                conflicts.sorted_runs = Some(if own.all(|it| it.ascends) { runs } else { 0 });
            }
            for other in self.recent.iter().filter(|other| other.ended > observation.began) {
                let mut theirs = other.reads_for(upgrade).peekable();
                if theirs.peek().is_some() {
                    conflicts.count_pair(theirs.any(|it| keys.contains(&it.keys)));
                }
            }
            if conflicts.is_hazard() != was_hazard {
                news = News::Change;
            }
        }
        news
    }
}
