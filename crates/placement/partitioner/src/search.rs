//! Trying plans and ways of dealing, and choosing among them on trace that they have not seen.

use rookery_layout::{FamilyMap, Placement, Scheme};

use crate::deal::{Assigner, Method, hashings};
use crate::evidence::{Evidence, Transaction};
use crate::explanation::{self, Explanation, Rival};
use crate::graph::Graph;
use crate::judge::{CostModel, Figures};
use crate::kin::{Belief, ColumnClasses};
use crate::plan::{Floating, PLAIN_MAP, Plan, busiest_first, numbered};
use crate::schema::Site;
use crate::{Cut, GraphSummary, Request, RowKey, sketch};

/// A shorter trace could not tell a good cut from a lucky one.
const TRANSACTIONS_MIN: usize = 100;
/// One part in this many of the trace, the last, is held back, up to as much as it takes to judge.
const HELD_BACK: usize = 4;
const HELD_BACK_MAX: usize = 20_000;
/// If no cut of a whole tenant pays, it is tried again on the last of so many parts of the trace.
const LATEST_PART: usize = 3;
/// Only the busiest tables are tried as roots, or tried as copies.
const TABLES_TRIED: usize = 24;
const FAMILY_COLUMNS_MAX: usize = 4;
const FINALISTS: usize = 3;
const TOUCHES_SCREENED: usize = 15_000;
const TOUCHES_JUDGED: usize = 250_000;
/// What is more elaborate must cost less than this share of what is simpler.
const WORTH_ELABORATING: f64 = 0.99;
/// Columns that may be equal by chance are relied on only if this many fewer transactions then cross.
const WORTH_BELIEVING: f64 = 0.05;
/// Moving every row counts as much as this share more work, for good.
const MOVING_COST: f64 = 0.04;
/// The present layout is left unless another beats it by this share, and by more than chance would.
const GAIN_MIN: f64 = 0.01;
/// Where so few transactions cross, no graph is worth cutting.
const FEW_CROSS: f64 = 0.002;
/// A cut pays if it commits this many times as much as fewer partitions, and costs no more than this.
const SPEEDUP_MIN: f64 = 1.3;
const COST_MAX: f64 = 2.5;
/// In transactions within one partition: what one costs more if its gateway forwards it, and what it costs its
/// two followers, whose nodes lead parts too once a tenant is split. Both are fitted to short transactions
/// (`journal/what-binds-a-split.md`). A tenant of long ones loses less, so they need only leave a small gain.
const SHORT_SPEEDUP_MIN: f64 = 1.1;
const FORWARDING_COST: f64 = 0.9;
const FOLLOWING_COST: f64 = 0.4;
/// A drift changes the share that crosses by this much, and by this many times what chance would.
const DRIFT_MIN: f64 = 0.03;
const DRIFT_DEVIATIONS_MIN: f64 = 6.0;

struct Search<'a> {
    request: &'a Request,
    partitions: usize,
    evidence: &'a Evidence<'a>,
    present: CostModel<'a>,
    /// The first transaction since the workload last changed, and the first that is held back.
    drift: usize,
    held_back: usize,
    former_drift: usize,
    judged: Vec<&'a Transaction<'a>>,
}

#[derive(Clone)]
struct Candidate {
    plan: Plan,
    method: Method,
    /// The first transaction that it learnt from.
    since: usize,
    /// It learnt from the summary of earlier traces too.
    remembers: bool,
    maps: Vec<FamilyMap>,
    figures: Figures,
    /// With the moving of rows.
    cost: f64,
}

struct Found {
    finalists: Vec<Plan>,
    /// The ways of dealing out the best plan.
    contest: Vec<Candidate>,
    best: Candidate,
}

pub(crate) fn review(request: &Request, evidence: &Evidence<'_>) -> Result<Cut, Vec<RowKey>> {
    let (judge, all) = (CostModel::new(evidence, request.present.clone()), &evidence.transactions);
    let latest = &all[all.len() - (all.len() / HELD_BACK).min(HELD_BACK_MAX)..];
    if request.may_want
        && request.present.partitions.len() > 1
        && let Some(parents) =
            ColumnClasses::new(evidence, latest, Belief::Credulous).unseen_parents(evidence)
    {
        return Err(parents);
    }
    let judged: Vec<_> = Evidence::thinned(latest, TOUCHES_JUDGED).collect();
    let explanation = Explanation {
        tables: explanation::tables(evidence, judge.scheme(), None),
        crossings: explanation::crossings(&judge, &judged),
        ..Explanation::default()
    };
    let sketch = Some(sketch::draw(evidence, &judge, &judged));
    Ok(Cut { scheme: judge.scheme().clone(), is_new: false, explanation, sketch, summary: None })
}

pub(crate) fn run<'a>(
    request: &'a Request,
    evidence: &'a Evidence<'a>,
    partitions: usize,
) -> Result<Cut, Vec<RowKey>> {
    assert!((2..=Scheme::PARTITIONS_MAX).contains(&partitions));
    let count = evidence.transactions.len();
    if count < TRANSACTIONS_MIN {
        return Ok(guess(request, partitions, count));
    }
    let present = CostModel::new(evidence, request.present.clone());
    let crosses: Vec<_> = evidence.transactions.iter().map(|it| present.crosses(it)).collect();
    let (mut former_drift, mut drift) = (0, 0);
    while let Some(later) = clearest_drift(&crosses[drift..]) {
        (former_drift, drift) = (drift, drift + later);
    }
    let cut = cut_since(request, evidence, partitions, [former_drift, drift])?;
    // Nothing crosses in a whole tenant, so a change of its workload shows only as a cut that fails.
    let latest = count / LATEST_PART;
    if cut.explanation.pays
        || request.present.partitions.len() > 1
        || latest < HELD_BACK * TRANSACTIONS_MIN
    {
        return Ok(cut);
    }
    let again = cut_since(request, evidence, partitions, [count - latest; 2])?;
    Ok(if again.explanation.pays { again } else { cut })
}

/// Goes by the trace from `drift` on. The workload had last changed before that at `former_drift`.
fn cut_since<'a>(
    request: &'a Request,
    evidence: &'a Evidence<'a>,
    partitions: usize,
    [former_drift, drift]: [usize; 2],
) -> Result<Cut, Vec<RowKey>> {
    let (count, present) =
        (evidence.transactions.len(), CostModel::new(evidence, request.present.clone()));
    let held_back = count - ((count - drift) / HELD_BACK).min(HELD_BACK_MAX);
    let judged = Evidence::thinned(&evidence.transactions[held_back..], TOUCHES_JUDGED).collect();
    let search =
        Search { request, partitions, evidence, present, drift, held_back, former_drift, judged };
    // Which columns are kin is too coarse to be overfitted, and ids that kept step may just have ceased to.
    let kin = |belief| ColumnClasses::new(evidence, &evidence.transactions[drift..], belief);
    let sceptical = kin(Belief::Sceptical);
    let mut found = search.explore(&sceptical)?;
    let crossing = found.best.figures.cross_partition_share;
    if sceptical.has_doubted && crossing >= WORTH_BELIEVING {
        let other = search.explore(&kin(Belief::Credulous))?;
        if other.best.cost < found.best.cost
            && other.best.figures.cross_partition_share + WORTH_BELIEVING <= crossing
        {
            found = other;
        }
    }
    let summary = Some(search.summarise(&found.finalists));
    Ok(Cut { summary, ..search.conclude(found.best, &found.contest) })
}

/// Where the share that would cross under the present scheme most clearly changes, if it does.
fn clearest_drift(crosses: &[bool]) -> Option<usize> {
    let mut crossed = vec![0.0];
    for &one in crosses {
        crossed.push(crossed[crossed.len() - 1] + f64::from(one));
    }
    let (count, all) = (crosses.len(), crossed[crosses.len()]);
    let variance = all / count as f64 * (1.0 - all / count as f64);
    let clarity = |at: usize| {
        let (before, after) = (at as f64, (count - at) as f64);
        let step = (crossed[at] / before - (all - crossed[at]) / after).abs();
        let deviations = step / (variance * (1.0 / before + 1.0 / after)).sqrt();
        (step >= DRIFT_MIN && deviations >= DRIFT_DEVIATIONS_MIN).then_some((deviations, at))
    };
    let drifts = (TRANSACTIONS_MIN..count - TRANSACTIONS_MIN).filter_map(clarity);
    drifts.max_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
}

/// Without a trace: leading key columns, joined by foreign keys, and hashed.
fn guess(request: &Request, partitions: usize, transactions: usize) -> Cut {
    let evidence = Evidence::new(&request.schema, &[], &[]);
    let plan = Plan::grow(
        &evidence,
        &ColumnClasses::new(&evidence, &[], Belief::Sceptical),
        None,
        Floating::Avoided,
    );
    let lack = format!(
        "Only {transactions} recent transactions were traced, and a cut needs {TRANSACTIONS_MIN}."
    );
    let present = CostModel::new(&evidence, request.present.clone()).scheme().clone();
    // What was learnt before, or declared, is better than a guess.
    let keeps = present.partitions.len() == partitions
        && present.placements.keys().any(|&it| it != rookery_kv::IndexId::ADVISORY_LOCKS);
    let (scheme, plan, outcome) = if keeps {
        (present, None, "The layout was left as it was.")
    } else {
        let maps = vec![present.next_even_map(partitions); plan.maps];
        let scheme = plan.scheme(&request.schema, maps, partitions);
        (scheme, Some(&plan), "Rows go by a hash of leading key columns and foreign keys.")
    };
    let explanation = Explanation {
        summary: format!("{lack} {outcome} Split again once the application has run."),
        tables: explanation::tables(&evidence, &scheme, plan),
        ..Explanation::default()
    };
    Cut { scheme, is_new: !keeps, explanation, sketch: None, summary: None }
}

impl<'a> Search<'a> {
    fn judge(&self, plan: &Plan, maps: Vec<FamilyMap>) -> CostModel<'a> {
        CostModel::new(self.evidence, plan.scheme(&self.request.schema, maps, self.partitions))
    }

    fn explore(&self, kin: &ColumnClasses) -> Result<Found, Vec<RowKey>> {
        if self.request.may_want
            && let Some(parents) = kin.unseen_parents(self.evidence)
        {
            return Err(parents);
        }
        let finalists = self.finalists(kin);
        let contests = finalists.iter().map(|plan| self.contest(plan));
        let best = |it: &Vec<Candidate>| simplest_best(it.iter(), |it| it.cost).clone();
        let contest = simplest_best(contests, |contest| best(contest).cost);
        let best = self.polish(self.relearn(best(&contest)), kin);
        Ok(Found { finalists, contest, best })
    }

    /// The plans that do best with their families hashed. Groups that only the graph can find do
    /// badly at that, so the plans that go by primary keys are finalists whatever their showing.
    fn finalists(&self, kin: &ColumnClasses) -> Vec<Plan> {
        let evidence = self.evidence;
        let earlier = &evidence.transactions[self.drift..self.held_back];
        let screened: Vec<_> = Evidence::thinned(earlier, TOUCHES_SCREENED).collect();
        let (mut plans, mut by_keys) = (Vec::<(f64, Plan)>::new(), Vec::new());
        // Rows that are made in passing have no neighbours to find, so the busiest of the others is tried too.
        let is_written = |&table: &usize| evidence.usage[table].writers > 0;
        let is_reused =
            |&table: &usize| evidence.usage[table].inserts * 2 < evidence.usage[table].writers;
        let written = [self.busiest().find(is_written), self.busiest().find(is_reused)];
        let mut roots: Vec<_> = self.busiest().flat_map(|table| self.roots(kin, table)).collect();
        // Of roots that seat all alike, one that starts a key makes the best explanation.
        roots.sort_by_key(|root| !root.2);
        for (table, columns, starts_key) in roots {
            for floating in [Floating::Avoided, Floating::Allowed, Floating::Free] {
                let plan = Plan::grow(evidence, kin, Some((table, &columns)), floating);
                by_keys
                    .extend((written.contains(&Some(table)) && starts_key).then(|| plan.clone()));
                if !plans.iter().any(|known| known.1.seats_alike(&plan)) {
                    let maps = hashings(self.present.scheme(), plan.maps, self.partitions);
                    plans.push((self.judge(&plan, maps).figures(&screened).cost(), plan));
                }
            }
        }
        plans.sort_by(|a, b| a.0.total_cmp(&b.0));
        by_keys.push(Plan::grow(evidence, kin, None, Floating::Avoided));
        let mut finalists: Vec<Plan> = Vec::new();
        for plan in plans.into_iter().take(FINALISTS).map(|it| it.1).chain(by_keys) {
            if !finalists.iter().any(|known| known.seats_alike(&plan)) {
                finalists.push(plan);
            }
        }
        finalists
    }

    fn busiest(&self) -> impl Iterator<Item = usize> {
        let busiest = busiest_first(self.evidence).into_iter().take(TABLES_TRIED);
        busiest.filter(|&table| self.evidence.usage[table].rows > 0)
    }

    /// The columns that could name a family, and whether the table's key starts with them.
    fn roots(&self, kin: &ColumnClasses, table: usize) -> Vec<(usize, Vec<usize>, bool)> {
        let of = &self.evidence.schema.tables[table];
        let key: Vec<_> = of.rows().parts.iter().map(|it| it.0).take(FAMILY_COLUMNS_MAX).collect();
        let starts = (1..=key.len()).map(|parts| (table, key[..parts].to_vec(), true));
        let is_other = |&column: &usize| {
            let site = Site { table, column };
            key.first() != Some(&column)
                && self.evidence.is_stable(site)
                && kin.may_name_families(site)
        };
        starts
            .chain((0..of.columns.len()).filter(is_other).map(|it| (table, vec![it], false)))
            .collect()
    }

    fn deal(&self, plan: &Plan, graph: &Graph, method: Method) -> Option<Vec<FamilyMap>> {
        let (present, partitions) = (&self.present, self.partitions);
        let allowed = method != Method::Metis || self.request.with_metis;
        let dealer = Assigner { present, graph, maps: self.present_maps(plan), partitions };
        allowed.then(|| dealer.deal(method))?
    }

    /// For each of the plan's maps, the present one that a table is placed by in the same way.
    fn present_maps(&self, plan: &Plan) -> Vec<Option<&FamilyMap>> {
        let (schema, present) = (&self.request.schema, self.present.scheme());
        let mut maps = vec![None; plan.maps];
        for (at, table) in schema.tables.iter().enumerate().filter(|_| self.may_stay()) {
            if let Placement::ByKey { map, .. } | Placement::ByColumns { map, .. } =
                present.placement(table.rows().id)
                && let Some(own) = plan.map_of(at).filter(|&it| it != PLAIN_MAP)
                && plan.seats_as(schema, at, present)
            {
                maps[own].get_or_insert(&present.maps[*map]);
            }
        }
        maps
    }

    fn may_stay(&self) -> bool {
        self.present.scheme().partitions.len() == self.partitions
    }

    fn appraise(&self, judge: &CostModel<'_>) -> (Figures, f64) {
        let figures = judge.figures(&self.judged);
        let moved =
            if self.may_stay() { judge.moved_share(&self.present, &self.judged) } else { 0.0 };
        (figures, figures.cost() * (1.0 + MOVING_COST * moved))
    }

    /// The summary of earlier traces, unless it has some of what is held back.
    fn earlier(&self) -> Option<&GraphSummary> {
        let (summary, first) = (&self.request.summary, &self.evidence.transactions[self.held_back]);
        (!summary.edges.is_empty() && summary.until_ms <= first.at_ms).then_some(summary)
    }

    /// What is held back is left for next time, when it may be held back again.
    fn summarise(&self, plans: &[Plan]) -> GraphSummary {
        let (former, all) = (&self.request.summary, &self.evidence.transactions[..self.held_back]);
        let new = &all[all.partition_point(|it| it.at_ms <= former.until_ms)..];
        let mut summing = former.aged_until(all[all.len() - 1].at_ms);
        for plan in plans {
            Graph::new(self.evidence, plan, new, None).add_to(&mut summing, self.evidence, plan);
        }
        summing.finish()
    }

    fn candidates(
        &self,
        plan: &Plan,
        (since, remembers): (usize, bool),
        methods: &[Method],
    ) -> Vec<Candidate> {
        let transactions = &self.evidence.transactions[since..self.held_back];
        let (graph, mut candidates) = (
            Graph::new(self.evidence, plan, transactions, self.earlier().filter(|_| remembers)),
            Vec::new(),
        );
        for &method in methods {
            let is_needless = |it: &Candidate| it.figures.cross_partition_share < FEW_CROSS;
            if method == Method::Metis && candidates.iter().any(is_needless) {
                continue;
            }
            let Some(maps) = self.deal(plan, &graph, method) else { continue };
            let (figures, cost) = self.appraise(&self.judge(plan, maps.clone()));
            candidates.push(Candidate {
                plan: plan.clone(),
                method,
                since,
                remembers,
                maps,
                figures,
                cost,
            });
        }
        candidates
    }

    fn contest(&self, plan: &Plan) -> Vec<Candidate> {
        use Method::*;
        let mut all =
            self.candidates(plan, (self.drift, false), &[Hash, Load, Ranges, Mend, Metis]);
        if self.earlier().is_some()
            && all.iter().all(|it| it.figures.cross_partition_share >= FEW_CROSS)
        {
            all.extend(self.candidates(plan, (self.drift, true), &[Mend, Metis]));
        }
        all
    }

    /// Tries more of the trace and less, since what looks like a drift may be none, and the reverse.
    fn relearn(&self, best: Candidate) -> Candidate {
        let latest = [3, 9].map(|part| self.held_back - (self.held_back - self.drift) / part);
        let starts = [self.former_drift].into_iter().chain(latest).filter(|&it| it != self.drift);
        let methods = [Method::Load, Method::Mend, Method::Metis];
        let others: Vec<_> =
            starts.flat_map(|it| self.candidates(&best.plan, (it, false), &methods)).collect();
        simplest_best([best].into_iter().chain(others), |it| it.cost)
    }

    fn polish(&self, mut best: Candidate, kin: &ColumnClasses) -> Candidate {
        let consider = |best: &mut Candidate, plan: Plan| {
            let (figures, cost) = self.appraise(&self.judge(&plan, best.maps.clone()));
            if cost < WORTH_ELABORATING * best.cost {
                (best.plan, best.figures, best.cost) = (plan, figures, cost);
            }
        };
        for table in self.busiest() {
            if let Some(copied) = best.plan.with_copy(self.evidence, table) {
                consider(&mut best, copied);
            }
            let by_columns = best.plan.with_columns(self.evidence, kin, table);
            let beside = best.plan.with_parents(self.evidence, kin, table);
            for reseated in by_columns.into_iter().chain(beside) {
                consider(&mut best, reseated);
            }
            for index in &self.request.schema.tables[table].indexes[1..] {
                for relodged in best.plan.with_lodgings(kin, table, index) {
                    consider(&mut best, relodged);
                }
            }
        }
        for table in self.busiest() {
            if let Some(other) =
                self.with_whole(&best, table).filter(|it| it.cost < WORTH_ELABORATING * best.cost)
            {
                best = other;
            }
        }
        best
    }

    /// A table that is all at the home loads it, so families leave there.
    fn with_whole(&self, former: &Candidate, table: usize) -> Option<Candidate> {
        let plan = former.plan.with_whole(self.evidence, table)?;
        let judge = self.judge(&plan, former.maps.clone());
        let figures = judge.figures(&self.judged);
        if (Figures { busiest_load: 1.0, ..figures }).cost() >= former.cost {
            return None;
        }
        let transactions = &self.evidence.transactions[former.since..self.held_back];
        let graph = &Graph::new(
            self.evidence,
            &plan,
            transactions,
            self.earlier().filter(|_| former.remembers),
        )
        .with_home_load(judge.home_surplus(&self.judged));
        let (present, partitions, maps) =
            (&self.present, self.partitions, former.maps.iter().map(Some).collect());
        let maps = Assigner { present, graph, maps, partitions }.deal(Method::Mend)?;
        let (figures, cost) = self.appraise(&self.judge(&plan, maps.clone()));
        Some(Candidate { plan, maps, figures, cost, ..*former })
    }

    fn conclude(&self, best: Candidate, contest: &[Candidate]) -> Cut {
        let partitions = self.partitions;
        let naive = CostModel::new(self.evidence, Scheme::hashed(numbered(partitions)));
        let (by_rows, naive_cost) = self.appraise(&naive);
        let (staying, may_stay) = (self.present.figures(&self.judged), self.may_stay());
        let rival = |name: &str, figures| Rival { name: name.to_owned(), figures };
        let mut rivals = vec![rival("a hash of each row's key", by_rows)];
        rivals.extend(contest.iter().map(|it| {
            let source = if it.remembers { ", with earlier traces" } else { "" };
            rival(&format!("{}{source}", explanation::method(it.method)), it.figures)
        }));
        rivals.extend(may_stay.then(|| rival("the layout as it was", staying)));

        let tested = self.judge(&best.plan, best.maps.clone());
        let chance = (partitions as f64 / self.judged.len().max(1) as f64).sqrt();
        let least = best.cost.min(naive_cost) * (1.0 + GAIN_MIN + chance);
        let is_new = !may_stay || least < staying.cost();
        let (judge, plan, choice) = if !is_new {
            (&self.present, None, "the layout as it was, since no other is worth moving rows for")
        } else if naive_cost < WORTH_ELABORATING * best.cost {
            (&naive, None, "a hash of each row's key, since no grouping does better")
        } else {
            (&tested, Some(&best.plan), explanation::method(best.method))
        };
        // Now that the method has passed its test, it may as well learn from the test too.
        let relearnt = plan.and_then(|plan| {
            let graph = Graph::new(
                self.evidence,
                plan,
                &self.evidence.transactions[best.since..],
                self.earlier().filter(|_| best.remembers),
            );
            let judge = self.judge(plan, self.deal(plan, &graph, best.method)?);
            (self.appraise(&judge).1 <= best.cost).then_some(judge)
        });
        let scheme = relearnt.as_ref().unwrap_or(judge).scheme().clone();
        let figures = judge.figures(&self.judged);
        let fewer = self.present.scheme().partitions.len();
        let to_beat =
            if fewer < partitions { (staying.cost() / fewer as f64).min(1.0) } else { 1.0 };
        let speedup = to_beat * partitions as f64 / figures.cost();
        let former_work = if to_beat < 1.0 { work_of_a_node(staying.cost(), fewer) } else { 1.0 };
        let short_speedup = former_work / work_of_a_node(figures.cost(), partitions);
        let pays =
            figures.cost() < COST_MAX && speedup > SPEEDUP_MIN && short_speedup > SHORT_SPEEDUP_MIN;
        let former = if to_beat < 1.0 { "the former layout" } else { "one partition" };
        let (all, later) = (
            self.evidence.transactions.len() - best.since,
            self.evidence.transactions.len() - self.held_back,
        );
        let explanation = Explanation {
            summary: format!(
                "Cut from {all} traced transactions, and judged on the last {later}, which were \
                 held back. Chosen: {choice}.{}",
                if pays {
                    format!(
                        " It should carry {short_speedup:.1} times the load of {former} if its \
                         transactions are short, and {speedup:.1} times if they compute much."
                    )
                } else {
                    " No cut pays: too many transactions cross, or load is too uneven.".to_owned()
                }
            ),
            predicted: Some(figures),
            pays,
            tables: explanation::tables(self.evidence, &scheme, Some(&best.plan)),
            rivals,
            crossings: explanation::crossings(judge, &self.judged),
        };
        Cut { scheme, is_new, explanation, sketch: None, summary: None }
    }
}

/// What the busiest node does for each of the tenant's transactions, if clients are spread over the leaders.
fn work_of_a_node(cost: f64, partitions: usize) -> f64 {
    let forwarded_share = 1.0 - 1.0 / partitions as f64;
    (cost + FORWARDING_COST * forwarded_share + FOLLOWING_COST) / partitions as f64
}

/// The first of `candidates`, unless a later one is clearly cheaper.
fn simplest_best<T>(candidates: impl Iterator<Item = T>, cost: impl Fn(&T) -> f64) -> T {
    let better = |best, next| {
        if cost(&next) < WORTH_ELABORATING * cost(&best) { next } else { best }
    };
    candidates.reduce(better).expect("hashing by keys is always a candidate")
}
