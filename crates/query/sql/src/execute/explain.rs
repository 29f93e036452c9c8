//! A plan as lines of text or as JSON, for EXPLAIN.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use rookery_kv::{Access, Direction, KeyRange, Stretch};
use rookery_value::Result;
use serde_json::Value as Json;

use super::{Frame, range};
use crate::Context;
use crate::expr::{Expr, Op, Slot, SlotSet};
use crate::plan::{Arrangement, Output, Pairing, Plan, Query, Scan, Span, Step};

/// If `frame` has counted a run, each step also shows the rows that it gave in all, and a scan with a filter those that it read.
pub fn describe(
    title: Option<&str>,
    plan: Option<&Plan>,
    outputs: &[Output],
    costs: bool,
    (context, frame): (&mut Context<'_>, &Frame),
) -> Description {
    let mut printer = Printer { nodes: Vec::new(), scans: Vec::new(), costs, context, frame };
    if let Some(title) = title {
        let (operation, table) = title.split_once(" on ").unwrap_or_default();
        let fields =
            [("Node Type", "ModifyTable"), ("Operation", operation), ("Relation Name", table)];
        printer.node(0, title, fields.map(|it| (it.0, it.1.into())).into());
    }
    plan.into_iter().for_each(|plan| printer.plan(plan, usize::from(title.is_some()), "Outer"));
    outputs.iter().for_each(|output| printer.subqueries(&output.expr, 1));
    // A tool finds a column of the result by its name.
    let mut names = BTreeSet::new();
    let name = |(at, output): (usize, &Output)| match names.insert(output.name.clone()) {
        true => (output.name.clone(), output.expr.as_slot()),
        false => (format!("{} #{}", output.name, at + 1), output.expr.as_slot()),
    };
    let outputs = outputs.iter().enumerate().map(name).collect();
    Description { nodes: printer.nodes, scans: printer.scans, outputs }
}

pub struct Description {
    /// Each before those beneath it.
    nodes: Vec<Node>,
    scans: Vec<Arc<Scan>>,
    outputs: Vec<(String, Option<Slot>)>,
}

type Fields = Vec<(&'static str, Json)>;

struct Node {
    depth: usize,
    text: String,
    /// Under PostgreSQL's names, where it has the like.
    fields: Fields,
    /// Those that it reads from a table.
    slots: SlotSet,
}

fn write_fields(fields: &Fields, indent: usize, out: &mut String) {
    for (at, (name, value)) in fields.iter().enumerate() {
        _ = write!(out, "{}\n{:indent$}\"{name}\": {value}", if at > 0 { "," } else { "" }, "");
    }
}

impl Description {
    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.nodes.iter().map(|Node { depth, text, .. }| match depth {
            0 => text.clone(),
            _ => format!("{:indent$}->  {text}", "", indent = depth * 6 - 4),
        })
    }

    pub fn json(&self, verbose: bool, notes: Fields) -> String {
        let mut out = "[\n  {\n    \"Plan\": ".to_owned();
        self.write_tree(&self.nodes, verbose, &mut out);
        out.extend(notes.first().map(|_| ','));
        write_fields(&notes, 4, &mut out);
        out + "\n  }\n]"
    }

    /// A step's *output* is the columns of the result that come from it. sqlx learns from that which an outer join can make null.
    fn write_tree(&self, nodes: &[Node], verbose: bool, out: &mut String) {
        let (top, beneath) = nodes.split_first().expect("a plan has a step");
        let (mut fields, indent) = (top.fields.clone(), 6 + 4 * top.depth);
        let is_own = |slot| nodes.iter().any(|it| it.slots.contains(&slot));
        let outputs = self.outputs.iter().filter(|it| top.depth == 0 || it.1.is_some_and(is_own));
        fields.extend(verbose.then(|| ("Output", outputs.map(|it| &*it.0).collect())));
        out.push('{');
        write_fields(&fields, indent, out);
        for (at, tree) in beneath.chunk_by(|_, next| next.depth > top.depth + 1).enumerate() {
            _ = match at {
                0 => write!(out, ",\n{:indent$}\"Plans\": [\n{:indent$}  ", "", ""),
                _ => write!(out, ",\n{:indent$}  ", ""),
            };
            self.write_tree(tree, verbose, out);
        }
        if !beneath.is_empty() {
            _ = write!(out, "\n{:indent$}]", "");
        }
        _ = write!(out, "\n{:1$}}}", "", indent - 2);
    }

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
    nodes: Vec<Node>,
    scans: Vec<Arc<Scan>>,
    costs: bool,
    frame: &'a Frame,
}

impl Printer<'_, '_> {
    fn node(&mut self, depth: usize, text: &str, fields: Fields) {
        self.nodes.push(Node { depth, text: text.to_owned(), fields, slots: SlotSet::new() });
    }

    fn plan(&mut self, plan: &Plan, depth: usize, role: &str) {
        if let Step::ReadAhead(over) = &plan.step {
            return self.plan(&over.input, depth, role);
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
        let (mut fields, step) = (kind(&plan.step, &title), std::ptr::from_ref(plan).addr());
        fields.extend((depth > 0).then(|| ("Parent Relationship", role.into())));
        if self.costs {
            fields.push(("Plan Rows", (plan.rows.round() as u64).into()));
            let _ = write!(title, "  (rows={:.0})", plan.rows);
        }
        if let Some(counts) = &self.frame.counts {
            if let Step::Scan(scan) = &plan.step
                && !scan.filter.is_empty()
            {
                let rows = counts.get(&Arc::as_ptr(scan).addr()).unwrap_or(&0);
                let _ = write!(title, " (rows read={rows})");
                fields.push(("Rows Read", (*rows).into()));
            }
            let rows = counts.get(&step).unwrap_or(&0);
            let _ = write!(title, " (actual rows={rows})");
            // Both are sums over all the times that it ran.
            fields.extend([("Actual Rows", (*rows).into()), ("Actual Loops", 1.into())]);
            let micros = self.frame.times.as_ref().and_then(|it| it.get(&step));
            fields.extend(
                micros.map(|&it| ("Actual Total Time", (it.max(0) as f64 / 1000.0).into())),
            );
        }
        self.node(depth, &title, fields);
        if let (Step::Scan(scan), Some(node)) = (&plan.step, self.nodes.last_mut()) {
            node.slots = scan.row.slots();
            self.scans.push(scan.clone());
        }
        for (at, input) in inputs.iter().enumerate() {
            let role = match plan.step {
                Step::Append(_) | Step::Subtables(_) => "Member",
                _ if at == 0 => "Outer",
                _ => "Inner",
            };
            self.plan(input, depth + 1, role);
        }
        exprs.iter().for_each(|expr| self.subqueries(expr, depth + 1));
    }

    fn subqueries(&mut self, expr: &Expr, depth: usize) {
        match expr.as_apply() {
            Some((Op::Subquery(subquery), _)) => {
                let role = if subquery.free.is_empty() { "InitPlan" } else { "SubPlan" };
                self.node(
                    depth,
                    role,
                    ["Node Type", "Parent Relationship"].map(|it| (it, role.into())).into(),
                );
                self.plan(&subquery.plan, depth + 1, "Outer");
            }
            Some((_, operands)) if !expr.is_pure() => {
                operands.iter().for_each(|operand| self.subqueries(operand, depth));
            }
            _ => {}
        }
    }
}

/// What a step is, and what it works on.
fn kind(step: &Step, title: &str) -> Fields {
    let plain = [" using ", " on ", " Backward"]
        .iter()
        .fold(title, |it, end| it.split(end).next().unwrap_or(it));
    let mut fields = vec![("Node Type", plain)];
    match step {
        Step::Scan(scan) => {
            let table = &scan.row.table;
            fields.extend([("Relation Name", &*table.name), ("Alias", &*table.name)]);
            fields.extend(scan.path.index.map(|at| ("Index Name", &*table.indexes[at].name)));
        }
        Step::Join(_) => {
            let pairing = title.split(' ').nth(2).unwrap_or("Inner");
            fields = vec![("Node Type", "Nested Loop"), ("Join Type", pairing)];
        }
        Step::FullJoin(_) => fields = vec![("Node Type", "Hash Join"), ("Join Type", "Full")],
        _ => {}
    }
    fields.extend((plain != title).then_some(("Description", title)));
    fields.into_iter().map(|(name, value)| (name, value.into())).collect()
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
