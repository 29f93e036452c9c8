//! Trying plans and ways of dealing, and choosing among them on trace that they have not seen.

use rookery_layout::{FamilyMap, Scheme};

use crate::deal::{Dealer, Method, hashing};
use crate::evidence::{Evidence, Transaction};
use crate::explanation::{self, Explanation, Rival};
use crate::graph::Graph;
use crate::judge::{Figures, Judge};
use crate::kin::Kin;
use crate::plan::{Floating, Plan, busiest_first, numbered};
use crate::schema::Site;
use crate::{Cut, Request};

/// A shorter trace could not tell a good cut from a lucky one.
const TRANSACTIONS_MIN: usize = 100;
/// One part in this many of the trace, the last, is held back.
const HELD_BACK: usize = 4;
/// Only the busiest tables are tried as roots, or tried as copies.
const TABLES_TRIED: usize = 24;
const FINALISTS: usize = 3;
const TOUCHES_SCREENED: usize = 15_000;
const TOUCHES_JUDGED: usize = 250_000;
/// What is more elaborate must cost less than this share of what is simpler.
const WORTH_ELABORATING: f64 = 0.98;
/// And to be worth moving rows for, less than this share of the present layout.
const WORTH_MOVING: f64 = 0.95;

struct Search<'a> {
    request: &'a Request,
    partitions: usize,
    evidence: &'a Evidence<'a>,
    present: Judge<'a>,
    earlier: &'a [Transaction<'a>],
    later: &'a [Transaction<'a>],
    judged: Vec<&'a Transaction<'a>>,
}

#[derive(Clone)]
struct Candidate {
    plan: Plan,
    method: Method,
    /// The first transaction that it learnt from.
    since: usize,
    maps: Vec<FamilyMap>,
    figures: Figures,
}

pub(crate) fn review(request: &Request) -> Cut {
    let evidence = Evidence::new(&request.schema, &request.traces);
    let (judge, all) = (Judge::new(&evidence, request.present.clone()), &evidence.transactions);
    let latest = &all[all.len() - all.len() / HELD_BACK..];
    let judged: Vec<_> = Evidence::thinned(latest, TOUCHES_JUDGED).collect();
    let explanation = Explanation {
        tables: explanation::tables(&evidence, judge.scheme(), None),
        crossings: explanation::crossings(&judge, &judged),
        ..Explanation::default()
    };
    Cut { scheme: judge.scheme().clone(), explanation }
}

pub(crate) fn run(request: &Request, partitions: usize) -> Cut {
    assert!((2..=Scheme::PARTITIONS_MAX).contains(&partitions));
    let evidence = Evidence::new(&request.schema, &request.traces);
    let count = evidence.transactions.len();
    if count < TRANSACTIONS_MIN {
        return guess(request, partitions, count);
    }
    let (earlier, later) = evidence.transactions.split_at(count - count / HELD_BACK);
    let present = Judge::new(&evidence, request.present.clone());
    let judged = Evidence::thinned(later, TOUCHES_JUDGED).collect();
    let search =
        Search { request, partitions, evidence: &evidence, present, earlier, later, judged };
    let contests = search.finalists().into_iter().map(|plan| search.contest(&plan));
    let best = |it: &Vec<Candidate>| simplest_best(it.iter(), |it| it.figures).clone();
    let contest = simplest_best(contests, |contest| best(contest).figures);
    search.conclude(search.polish(best(&contest)), &contest)
}

/// Without a trace: leading key columns, joined by foreign keys, and hashed.
fn guess(request: &Request, partitions: usize, transactions: usize) -> Cut {
    let evidence = Evidence::new(&request.schema, &[]);
    let plan = Plan::grow(&evidence, &Kin::new(&evidence, &[]), None, Floating::Avoided);
    let lack = format!(
        "Only {transactions} recent transactions were traced, and a cut needs {TRANSACTIONS_MIN}."
    );
    let present = Judge::new(&evidence, request.present.clone()).scheme().clone();
    // What was learnt before, or declared, is better than a guess.
    let keeps = present.partitions.len() == partitions && !present.placements.is_empty();
    let (scheme, plan, outcome) = if keeps {
        (present, None, "The layout was left as it was.")
    } else {
        let maps = vec![hashing(partitions); plan.maps];
        let scheme = plan.scheme(&request.schema, maps, partitions);
        (scheme, Some(&plan), "Rows go by a hash of leading key columns and foreign keys.")
    };
    let explanation = Explanation {
        summary: format!("{lack} {outcome} Split again once the application has run."),
        tables: explanation::tables(&evidence, &scheme, plan),
        ..Explanation::default()
    };
    Cut { scheme, explanation }
}

impl<'a> Search<'a> {
    fn judge(&self, plan: &Plan, maps: Vec<FamilyMap>) -> Judge<'a> {
        Judge::new(self.evidence, plan.scheme(&self.request.schema, maps, self.partitions))
    }

    /// The plans that do best with their families hashed. Groups that only the graph can find do
    /// badly at that, so the plans that go by primary keys are finalists whatever their showing.
    fn finalists(&self) -> Vec<Plan> {
        let (evidence, kin) = (self.evidence, Kin::new(self.evidence, self.earlier));
        let screened: Vec<_> = Evidence::thinned(self.earlier, TOUCHES_SCREENED).collect();
        let busiest = busiest_first(evidence).into_iter().take(TABLES_TRIED);
        let mut plans: Vec<(f64, Plan)> = Vec::new();
        let mut finalists = Vec::new();
        for table in busiest.filter(|&table| evidence.usage[table].touches > 0) {
            let of = &evidence.schema.tables[table];
            let roots = (0..of.columns.len()).map(|column| Site { table, column });
            for root in roots.filter(|&root| evidence.is_stable(root)) {
                for floating in [Floating::Avoided, Floating::Allowed] {
                    let plan = Plan::grow(evidence, &kin, Some(root), floating);
                    let leads = of.rows().position(root.column) == Some(0);
                    if finalists.is_empty() && leads && evidence.usage[table].writers > 0 {
                        finalists.push(plan.clone());
                    }
                    if !plans.iter().any(|known| known.1.seats_alike(&plan)) {
                        let maps = vec![hashing(self.partitions); plan.maps];
                        plans.push((self.judge(&plan, maps).figures(&screened).cost(), plan));
                    }
                }
            }
        }
        plans.sort_by(|a, b| a.0.total_cmp(&b.0));
        let by_keys = Plan::grow(evidence, &kin, None, Floating::Avoided);
        for plan in plans.into_iter().take(FINALISTS).map(|it| it.1).chain([by_keys]) {
            if !finalists.iter().any(|known| known.seats_alike(&plan)) {
                finalists.push(plan);
            }
        }
        finalists
    }

    fn deal(&self, plan: &Plan, graph: &Graph, method: Method) -> Option<Vec<FamilyMap>> {
        let (evidence, present, partitions) = (self.evidence, &self.present, self.partitions);
        let allowed = method != Method::Metis || self.request.with_metis;
        let dealer = Dealer { evidence, present, graph, maps: plan.maps, partitions };
        allowed.then(|| dealer.deal(method))?
    }

    fn candidates(&self, plan: &Plan, since: usize, methods: &[Method]) -> Vec<Candidate> {
        let graph = Graph::new(self.evidence, plan, &self.earlier[since..]);
        let candidate = |&method| {
            let maps = self.deal(plan, &graph, method)?;
            let figures = self.judge(plan, maps.clone()).figures(&self.judged);
            Some(Candidate { plan: plan.clone(), method, since, maps, figures })
        };
        methods.iter().filter_map(candidate).collect()
    }

    fn contest(&self, plan: &Plan) -> Vec<Candidate> {
        self.candidates(plan, 0, &[Method::Hash, Method::Load, Method::Ranges, Method::Metis])
    }

    /// Tries forgetting the older trace, in case the workload has drifted, and then small changes.
    fn polish(&self, best: Candidate) -> Candidate {
        let since = self.earlier.len() - self.later.len();
        let recent = self.candidates(&best.plan, since, &[Method::Load, Method::Metis]);
        let mut best = simplest_best([best].into_iter().chain(recent), |it| it.figures);
        let consider = |best: &mut Candidate, plan: Option<Plan>| {
            let Some(plan) = plan else { return };
            let figures = self.judge(&plan, best.maps.clone()).figures(&self.judged);
            if figures.cost() < WORTH_ELABORATING * best.figures.cost() {
                (best.plan, best.figures) = (plan, figures);
            }
        };
        let busiest = busiest_first(self.evidence).into_iter().take(TABLES_TRIED);
        for table in busiest.filter(|&table| self.evidence.usage[table].touches > 0) {
            let copied = best.plan.with_copy(self.evidence, table);
            consider(&mut best, copied);
            for index in &self.request.schema.tables[table].indexes[1..] {
                let global = best.plan.with_global(index);
                consider(&mut best, global);
            }
        }
        best
    }

    fn conclude(&self, best: Candidate, contest: &[Candidate]) -> Cut {
        let partitions = self.partitions;
        let naive = Judge::new(self.evidence, Scheme::hashed(numbered(partitions)));
        let (by_rows, staying) = (naive.figures(&self.judged), self.present.figures(&self.judged));
        let rival = |name: &str, figures| Rival { name: name.to_owned(), figures };
        let mut rivals = vec![rival("a hash of each row's key", by_rows)];
        rivals.extend(contest.iter().map(|it| rival(explanation::method(it.method), it.figures)));
        let may_stay = self.present.scheme().partitions.len() == partitions;
        rivals.extend(may_stay.then(|| rival("the layout as it was", staying)));

        let tested = self.judge(&best.plan, best.maps.clone());
        let least = best.figures.cost().min(by_rows.cost());
        let (judge, plan, choice) = if may_stay && least > WORTH_MOVING * staying.cost() {
            (&self.present, None, "the layout as it was, since no other is worth moving rows for")
        } else if by_rows.cost() < WORTH_ELABORATING * best.figures.cost() {
            (&naive, None, "a hash of each row's key, since no grouping does better")
        } else {
            (&tested, Some(&best.plan), explanation::method(best.method))
        };
        // Now that the method has passed its test, it may as well learn from the test too.
        let relearnt = plan.and_then(|plan| {
            let graph = Graph::new(self.evidence, plan, &self.evidence.transactions[best.since..]);
            let judge = self.judge(plan, self.deal(plan, &graph, best.method)?);
            (judge.figures(&self.judged).cost() <= best.figures.cost()).then_some(judge)
        });
        let scheme = relearnt.as_ref().unwrap_or(judge).scheme().clone();
        let figures = judge.figures(&self.judged);
        let pays = figures.cost() < WORTH_MOVING * partitions as f64;
        let (all, later) = (self.evidence.transactions.len(), self.later.len());
        let explanation = Explanation {
            summary: format!(
                "Cut from {all} traced transactions, and judged on the last {later}, which were \
                 held back. Chosen: {choice}.{}",
                if pays { "" } else { " No cut pays: one partition would likely commit more." }
            ),
            predicted: Some(figures),
            pays,
            tables: explanation::tables(self.evidence, &scheme, plan),
            rivals,
            crossings: explanation::crossings(judge, &self.judged),
        };
        Cut { scheme, explanation }
    }
}

/// The first of `candidates`, unless a later one is clearly cheaper.
fn simplest_best<T>(candidates: impl Iterator<Item = T>, figures: impl Fn(&T) -> Figures) -> T {
    let better = |best, next| {
        if figures(&next).cost() < WORTH_ELABORATING * figures(&best).cost() { next } else { best }
    };
    candidates.reduce(better).expect("hashing by keys is always a candidate")
}
