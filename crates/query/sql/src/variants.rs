//! The plans of one statement, for parameters that leave different numbers of rows.
//!
//! A statement is first planned with no value known. If no choice in that plan was in doubt, as in
//! most, it serves every run, until a range proves long. Otherwise each run answers the planner's
//! questions from the statistics, and uses the plan that was made for answers of about that size.
//!
//! Conditions on parameters alone come before that. There is a plan for each way that they come out, which has variants of its own.

use std::sync::Arc;

use parking_lot::RwLock;
use rookery_value::{Result, Value};
use smallvec::SmallVec;

use crate::execute::Frame;
use crate::expr::Expr;
use crate::plan::{Doubts, Evidence, Question, Subject};
use crate::{Context, Prepared};

const VARIANTS_MAX: usize = 16;
const DIVES_MAX: usize = 4;
/// An answer may leave a condition of which more can be asked.
const TRUTH_ROUNDS_MAX: usize = 3;
/// Numbers of rows below this are all alike, and others if they lie between two powers of four.
const FEW_ROWS: u64 = 4;

/// The size of each table that is in doubt, and then of each answer. Or else each truth.
type Sizes = SmallVec<[u8; 16]>;

/// The oldest is first.
#[derive(Default)]
pub(crate) struct Variants(RwLock<Vec<(Sizes, Arc<Prepared>)>>);

impl Variants {
    fn get(&self, sizes: &Sizes) -> Option<Arc<Prepared>> {
        self.0.read().iter().find(|it| it.0 == *sizes).map(|it| it.1.clone())
    }
}

fn size_class(rows: f64) -> u8 {
    (rows as u64).max(FEW_ROWS).ilog(4) as u8
}

impl Context<'_> {
    /// The plan for these values, if it is another than `general`. Both rely on the same entries of the catalog.
    pub(crate) async fn variant(
        &mut self,
        general: &Prepared,
        parameters: &[Value],
    ) -> Result<Option<Arc<Prepared>>> {
        let mut special: Option<Arc<Prepared>> = None;
        for _ in 0..TRUTH_ROUNDS_MAX {
            let plan = special.as_deref().unwrap_or(general);
            if plan.doubts().truths.is_empty() {
                break;
            }
            let Some(next) = self.variant_by_truths(plan, parameters) else { return Ok(special) };
            if !next.doubts().may_matter(next.feedback()) {
                return Ok(Some(next));
            }
            special = Some(next);
        }
        let by_sizes = self.variant_by_sizes(special.as_deref().unwrap_or(general), parameters);
        Ok(by_sizes.await?.or(special))
    }

    fn variant_by_truths(
        &mut self,
        general: &Prepared,
        parameters: &[Value],
    ) -> Option<Arc<Prepared>> {
        let Doubts { truths: tests, assumed, .. } = general.doubts();
        // An error is left for the run to meet.
        let holds =
            |test: &Expr| Some(test.eval_given(self, parameters).ok()?.as_bool() == Some(true));
        let truths: SmallVec<[_; 16]> = tests.iter().map(holds).collect();
        let sizes = truths.iter().map(|truth| truth.map_or(u8::MAX, u8::from)).collect();
        general.variants.get(&sizes).or_else(|| {
            let truths = assumed.iter().cloned().chain(tests.iter().cloned().zip(truths)).collect();
            let plan = self.plan_again(general, Evidence { truths, ..Evidence::default() })?;
            Some(self.add_variant(general, sizes, plan))
        })
    }

    async fn variant_by_sizes(
        &mut self,
        general: &Prepared,
        parameters: &[Value],
    ) -> Result<Option<Arc<Prepared>>> {
        let doubts = general.doubts();
        // A statement that goes to every partition can afford to sample them all.
        let may_travel = doubts.reads_everything || general.is_explain();
        if let Some(spread) = self.kv.spread().filter(|_| general.is_explain()) {
            spread.recount().await;
        }
        let (mut tables, mut sizes) = (SmallVec::<[_; 4]>::new(), Sizes::new());
        for table in doubts.tables.union(&doubts.presumed).map(|&oid| general.table(oid)) {
            let statistics = self.statistics(table, may_travel).await;
            let rows = if statistics.is_empty() { 0 } else { self.kv.size(table.rows).rows };
            sizes.push(size_class(rows as f64) + u8::from(rows > 0));
            tables.push((table.oid, rows as f64, statistics));
        }
        if tables.iter().all(|(_, _, statistics)| statistics.is_empty()) {
            return Ok(None);
        }
        let mut answers = SmallVec::<[_; 8]>::new();
        for Question { subject, operands } in &doubts.questions {
            // An error is left for the run to meet.
            let values = operands.iter().map(|it| it.eval_given(self, parameters).ok());
            let values: SmallVec<[Value; 2]> = values.collect::<Option<_>>().unwrap_or_default();
            let answer = match *subject {
                Subject::Limit if values.is_empty() => None,
                Subject::Limit => {
                    let counts = values.iter().map(|it| it.as_int().unwrap_or(0).max(0) as f64);
                    Some((if values[0].is_null() { f64::MAX } else { counts.sum() }, 1.0))
                }
                Subject::Share(table, column, test) => {
                    tables.iter().find(|it| it.0 == table).and_then(|(_, rows, statistics)| {
                        Some((test.share(statistics.column(column)?, &values), *rows))
                    })
                }
            };
            sizes.push(answer.map_or(0, |(answer, rows)| size_class(answer * rows)));
            answers.push(answer.map(|(answer, _)| answer));
        }

        let known = general.variants.get(&sizes);
        let overruns = match known.as_ref().map(|known| known.feedback().revision()) {
            Some(None) => return Ok(known),
            revision => revision.flatten().unwrap_or_default(),
        };
        let answers = doubts.questions.iter().zip(answers);
        let answers = answers.filter_map(|(it, answer)| Some((it.clone(), answer?))).collect();
        let evidence =
            Evidence { truths: doubts.assumed.clone(), answers, overruns, ..Evidence::default() };
        let plan = Box::pin(self.plan_with_dives(general, evidence, parameters)).await?;
        Ok(plan.map(|plan| self.add_variant(general, sizes, plan)))
    }

    /// A join is planned once more if a range proves far shorter than the first plan took it to be.
    async fn plan_with_dives(
        &mut self,
        general: &Prepared,
        mut evidence: Evidence,
        parameters: &[Value],
    ) -> Result<Option<Prepared>> {
        let Some(plan) = self.plan_again(general, evidence.clone()) else { return Ok(None) };
        let Doubts { dives, tables, .. } = plan.doubts();
        if tables.len() < 2 || dives.is_empty() {
            return Ok(Some(plan));
        }
        let mut frame = Frame::new(&plan.bound.shape, parameters.to_vec());
        for dive in dives.iter().take(DIVES_MAX) {
            evidence.counts.extend(dive.count(self, &mut frame).await?.map(|it| (dive.path, it)));
        }
        Ok(if evidence.counts.is_empty() { Some(plan) } else { self.plan_again(general, evidence) })
    }

    fn add_variant(&self, general: &Prepared, sizes: Sizes, plan: Prepared) -> Arc<Prepared> {
        let plan = Arc::new(plan);
        let is_more = {
            let mut variants = general.variants.0.write();
            let before = variants.len();
            variants.retain(|it| it.0 != sizes);
            if variants.len() == VARIANTS_MAX {
                variants.remove(0);
            }
            variants.push((sizes, plan.clone()));
            variants.len() > before
        };
        if is_more {
            self.generation().count_variant(&plan);
        }
        plan
    }
}
