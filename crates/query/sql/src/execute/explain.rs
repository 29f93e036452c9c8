//! A plan as lines of text, for EXPLAIN.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use rookery_kv::{Access, Direction, KeyRange, Stretch};
use rookery_value::Result;

use super::{Frame, range};
use crate::Context;
use crate::expr::{Expr, Op};
use crate::plan::{Arrangement, Output, Pairing, Plan, Query, Scan, Span, Step};

/// If `frame` has counted a run, each step also shows the rows that it gave in all, and a scan with a filter those that it read.
pub fn describe(
    title: Option<&str>,
    plan: Option<&Plan>,
    outputs: &[Output],
    costs: bool,
    (context, frame): (&mut Context<'_>, &Frame),
) -> Description {
    let lines = title.into_iter().map(str::to_owned).collect();
    let mut printer = Printer { lines, scans: Vec::new(), costs, context, frame };
    plan.into_iter().for_each(|plan| printer.plan(plan, usize::from(title.is_some())));
    outputs.iter().for_each(|output| printer.subqueries(&output.expr, 1));
    Description { lines: printer.lines, scans: printer.scans }
}

pub struct Description {
    pub lines: Vec<String>,
    scans: Vec<Arc<Scan>>,
}

impl Description {
    /// The partitions that its scans might read, judged by the keys that are known beforehand.
    pub async fn partitions(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Vec<u64>> {
        let mut partitions = BTreeSet::new();
        for scan in &self.scans {
            let is_known = |key: &Expr| key.is_pure() && key.slots().is_empty();
            let stretches = match scan.path.spans.iter().flat_map(Span::exprs).all(is_known) {
                true if !scan.path.skips() => range::stretches(scan, context, frame).await?,
                _ => [Stretch::Range(KeyRange::ALL)].into(),
            };
            let Some(spread) = context.kv.spread() else { break };
            partitions
                .extend(stretches.iter().flat_map(|it| spread.partitions_for(scan.index(), it)));
            if scan.reads_entries() && scan.access != Access::EXISTS {
                let (rows, any) = (scan.row.table.rows, Stretch::Range(KeyRange::ALL));
                partitions.extend(spread.partitions_for(rows, &any));
            }
        }
        Ok(partitions.into_iter().collect())
    }
}

struct Printer<'a, 'c> {
    context: &'a mut Context<'c>,
    lines: Vec<String>,
    scans: Vec<Arc<Scan>>,
    costs: bool,
    frame: &'a Frame,
}

impl Printer<'_, '_> {
    fn line(&mut self, depth: usize, text: &str) {
        self.lines.push(match depth {
            0 => text.to_owned(),
            _ => format!("{:indent$}->  {text}", "", indent = depth * 6 - 4),
        });
    }

    fn plan(&mut self, plan: &Plan, depth: usize) {
        if let Step::ReadAhead(over) = &plan.step {
            return self.plan(&over.input, depth);
        }
        let (mut title, mut inputs, exprs) = parts(&plan.step);
        if let Step::Subtables(subtables) = &plan.step {
            let values = subtables.sieve.values.iter().map(|it| {
                match it.is_pure() && it.slots().is_empty() {
                    true => it.eval(self.context, self.frame),
                    false => Err(rookery_value::Error::internal("it is known only later")),
                }
            });
            inputs = subtables.needed(values).iter().flat_map(|&at| &subtables.arms[at]).collect();
            if let Arrangement::Backward = subtables.arrangement {
                inputs.reverse();
            }
            let _ = write!(
                title,
                " on {} ({} of {} subtables)",
                subtables.table.name,
                inputs.len(),
                subtables.arms.len()
            );
        }
        if let Step::Scan(scan) = &plan.step {
            self.scans.push(scan.clone());
        }
        if self.costs {
            let _ = write!(title, "  (rows={:.0})", plan.rows);
        }
        if let Some(counts) = &self.frame.counts {
            if let Step::Scan(scan) = &plan.step
                && !scan.filter.is_empty()
            {
                let rows = counts.get(&Arc::as_ptr(scan).addr()).unwrap_or(&0);
                let _ = write!(title, " (rows read={rows})");
            }
            let rows = counts.get(&std::ptr::from_ref(plan).addr()).unwrap_or(&0);
            let _ = write!(title, " (actual rows={rows})");
        }
        self.line(depth, &title);
        inputs.iter().for_each(|input| self.plan(input, depth + 1));
        exprs.iter().for_each(|expr| self.subqueries(expr, depth + 1));
    }

    fn subqueries(&mut self, expr: &Expr, depth: usize) {
        match expr.as_apply() {
            Some((Op::Subquery(subquery), _)) => {
                self.line(depth, if subquery.free.is_empty() { "InitPlan" } else { "SubPlan" });
                self.plan(&subquery.plan, depth + 1);
            }
            Some((_, operands)) if !expr.is_pure() => {
                operands.iter().for_each(|operand| self.subqueries(operand, depth));
            }
            _ => {}
        }
    }
}

/// A step's title, its inputs, and the expressions of it that often hold subqueries.
fn parts(step: &Step) -> (String, Vec<&Plan>, Vec<&Expr>) {
    fn plans<'a>(queries: impl IntoIterator<Item = &'a Query>) -> Vec<&'a Plan> {
        queries.into_iter().map(|query| &query.plan).collect()
    }
    let (title, inputs) = match step {
        Step::Scan(scan) => {
            let keys = scan.path.spans.iter().flat_map(Span::exprs);
            return (scan_title(scan), Vec::new(), keys.chain(&scan.filter).collect());
        }
        Step::Filter(over) => {
            return ("Filter".into(), vec![&over.input], over.task.iter().collect());
        }
        Step::Compute(over) => {
            let exprs = over.task.iter().map(|(_, expr)| expr).collect();
            return ("Compute".into(), vec![&over.input], exprs);
        }
        Step::Computed(computed) => {
            return (format!("Computed Scan on {}", computed.rows.name()), Vec::new(), Vec::new());
        }
        // Only its first reader shows the query, or a chain of them would be shown exponentially.
        Step::Replay(replay) => {
            let shared = replay.shared.iter().filter(|_| replay.is_first);
            let inputs = plans(shared.map(|shared| &shared.query));
            return (format!("CTE Scan on {}", replay.name), inputs, Vec::new());
        }
        Step::Values(values) if values.slots.is_empty() => ("Result", Vec::new()),
        Step::Values(_) => ("Values Scan", Vec::new()),
        Step::Subtables(plan) => match plan.arrangement {
            Arrangement::Merged { .. } => ("Merge Append", plan.plans().collect()),
            _ => ("Append", plan.plans().collect()),
        },
        Step::Recursion(plan) => ("Recursive Union", plans([&plan.initial, &plan.step])),
        Step::Append(plan) if !plan.order.is_empty() => ("Merge Append", plans(&plan.arms)),
        Step::Append(plan) => ("Append", plans(&plan.arms)),
        Step::Combine(plan) if plan.intersect => ("Intersect", plans([&plan.left, &plan.right])),
        Step::Combine(plan) => ("Except", plans([&plan.left, &plan.right])),
        Step::Join(join) => {
            let title = match join.pairing {
                Pairing::Inner => "Nested Loop",
                Pairing::Left(_) => "Nested Loop Left Join",
                Pairing::Semi => "Nested Loop Semi Join",
                Pairing::Anti => "Nested Loop Anti Join",
            };
            (title, vec![&join.left, &join.right])
        }
        Step::ReadAhead(over) => return parts(&over.input.step),
        Step::FullJoin(join) => ("Hash Full Join", vec![&join.left, &join.right.input]),
        Step::Hashed(hashed) if hashed.keys.is_empty() => ("Materialize", vec![&hashed.input]),
        Step::Hashed(hashed) => ("Hash Lookup", vec![&hashed.input]),
        Step::Expand(over) => ("ProjectSet", vec![&over.input]),
        Step::Group(over) if over.task.grouping.keys.is_empty() => ("Aggregate", vec![&over.input]),
        Step::Group(over) if !over.task.presorted.is_empty() => {
            ("GroupAggregate", vec![&over.input])
        }
        Step::Sort(over) if !over.task.presorted.is_empty() => {
            ("Incremental Sort", vec![&over.input])
        }
        Step::Group(over) => ("HashAggregate", vec![&over.input]),
        Step::Window(over) => ("WindowAgg", vec![&over.input]),
        Step::Sort(over) => ("Sort", vec![&over.input]),
        Step::Distinct(over) => ("Unique", vec![&over.input]),
        Step::Limit(over) => ("Limit", vec![&over.input]),
        Step::Lock(over) => ("LockRows", vec![&over.input]),
    };
    (title.to_owned(), inputs, Vec::new())
}

/// Such as `Index Scan using orders_pkey on orders (2 equal, range) with filter`.
fn scan_title(scan: &Scan) -> String {
    let table = &scan.row.table;
    let filter = if scan.filter.is_empty() { "" } else { " with filter" };
    let Some(position) = scan.path.index else {
        let kind = if scan.path.spans[0].equal.is_empty() { "Seq" } else { "Tid" };
        return format!("{kind} Scan on {}{filter}", table.name);
    };
    let backward = if scan.path.direction == Direction::Backward { " Backward" } else { "" };
    let span = |span: &Span| {
        let skip = if span.skips() { "skip, " } else { "" };
        let equal = span.equal.len() - usize::from(span.skips());
        format!("{skip}{equal} equal{}", if span.has_range() { ", range" } else { "" })
    };
    let spans = match &scan.path.spans[..] {
        [] => "terms".to_owned(),
        [only] => span(only),
        several => format!("{} spans", several.len()),
    };
    let index = &table.indexes[position].name;
    let only = if scan.covered.is_empty() { "" } else { " Only" };
    format!("Index{only} Scan{backward} using {index} on {} ({spans}){filter}", table.name)
}
