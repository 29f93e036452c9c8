//! EXPLAIN: the plan as text or JSON, and with ANALYZE the rows that each step gave when it was run.
//! Beneath it come the partitions that it might read, or with ANALYZE those that it touched.

use rookery_syntax::ast::{ExplainStmt, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type, Value};

use crate::bind::{Binder, Bound};
use crate::error::KvResult;
use crate::execute::{Frame, describe};
use crate::expr::Expr;
use crate::plan::{Output, Query};
use crate::write::{self, Write};
use crate::{Context, tree};

pub struct Explain {
    subject: Subject,
    pub analyze: bool,
    costs: bool,
    verbose: bool,
    summary: bool,
    is_json: bool,
    /// Only JSON has each step's time.
    timing: bool,
}

enum Subject {
    Query(Query),
    Write(Write),
}

impl Explain {
    pub fn bind(binder: &mut Binder<'_>, statement: &ExplainStmt) -> Result<Explain> {
        let (mut analyze, mut costs, mut summary) = (false, true, None);
        let (mut verbose, mut is_json, mut timing) = (false, false, true);
        for option in tree::each!(DefElem in statement.options) {
            match option.defname.as_str() {
                "analyze" => analyze = tree::option_flag(option)?,
                "costs" => costs = tree::option_flag(option)?,
                "summary" => summary = Some(tree::option_flag(option)?),
                "verbose" => verbose = tree::option_flag(option)?,
                "timing" => timing = tree::option_flag(option)?,
                // These ask for more detail, and there is none to give.
                "buffers" | "settings" | "wal" => {
                    tree::option_flag(option)?;
                }
                "format" => match tree::option_text(option).unwrap_or_default().as_str() {
                    format @ ("text" | "json") => is_json = format == "json",
                    format => {
                        return Err(Error::unsupported(format!("EXPLAIN in format {format}")));
                    }
                },
                name => {
                    let message = format!("unrecognized EXPLAIN option \"{name}\"");
                    return Err(Error::new(SqlState::SYNTAX_ERROR, message));
                }
            }
        }
        let subject = match tree::given(tree::inner(&statement.query))? {
            NodeEnum::SelectStmt(select) if crate::ddl::destination(select).is_none() => {
                Subject::Query(binder.query(select, &[])?)
            }
            tree @ (NodeEnum::InsertStmt(_)
            | NodeEnum::UpdateStmt(_)
            | NodeEnum::DeleteStmt(_)
            | NodeEnum::MergeStmt(_)) => Subject::Write(write::bind(binder, tree)?),
            _ => return Err(Error::unsupported("EXPLAIN of this kind of statement")),
        };
        Ok(Explain {
            subject,
            analyze,
            costs,
            verbose,
            summary: summary.unwrap_or(analyze),
            is_json,
            timing: timing && is_json,
        })
    }

    pub fn output(&self) -> Output {
        let ty = if self.is_json { Type::Json } else { Type::Text };
        Output { name: "QUERY PLAN".to_owned(), expr: Expr::null(ty), origin: None }
    }

    pub fn write(&self) -> Option<&Write> {
        if let Subject::Write(write) = &self.subject { Some(write) } else { None }
    }

    pub async fn run(
        &self,
        context: &mut Context<'_>,
        bound: &Bound,
        mut frame: Frame,
    ) -> Result<Vec<Vec<Value>>> {
        let start = context.functions().wall_clock();
        if self.analyze {
            frame.start_counting(self.timing);
            bound.shape.begin(context, &mut frame).await?;
            self.run_subject(context, &mut frame).await?;
            context.settle().await?;
        }
        let description = match &self.subject {
            Subject::Query(query) => {
                describe(None, Some(&query.plan), &query.outputs, self.costs, (context, &frame))
            }
            Subject::Write(write) => {
                let (table, plan) = write.source();
                let (initial, rest) = write.command().split_at(1);
                let title = format!("{initial}{} on {}", rest.to_lowercase(), table.name);
                describe(Some(&title), plan, write.outputs(), self.costs, (context, &frame))
            }
        };
        let mut notes = Vec::new();
        if self.verbose && bound.doubts.may_matter(&bound.feedback) {
            let names = bound.doubts.tables.iter().map(|&oid| &*context.catalog().table(oid).name);
            notes.push(("Depends on samples of", Vec::from_iter(names).join(", ")));
        }
        let count = context.kv.spread().map_or(1, |spread| spread.partition_count());
        if !self.analyze && self.costs && count > 1 {
            let read = description.partitions(context, &mut frame).await?;
            notes.push(("Partitions read", format!("at most {}", listing(&read, count))));
        }
        let mut millis = None;
        if self.analyze && self.summary {
            let touched = match context.kv.spread() {
                Some(spread) => listing(&spread.partitions_touched().await.sql()?, count),
                None => "1 of 1".to_owned(),
            };
            notes.push(("Partitions touched", touched));
            let micros = context.functions().wall_clock().0.saturating_sub(start.0).max(0);
            millis = Some(micros as f64 / 1000.0);
        }
        if self.is_json {
            let notes = notes.into_iter().map(|(name, text)| (name, text.into()));
            let notes = notes.chain(millis.map(|it| ("Execution Time", it.into())));
            return Ok(vec![vec![description.json(self.verbose, notes.collect()).into()]]);
        }
        notes.extend(millis.map(|it| ("Execution Time", format!("{it:.3} ms"))));
        let notes = notes.into_iter().map(|(name, text)| format!("{name}: {text}"));
        Ok(description.lines().chain(notes).map(|line| vec![line.into()]).collect())
    }

    async fn run_subject(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        match &self.subject {
            Subject::Write(write) => write.run(context, frame, &mut Vec::new()).await.map(drop),
            Subject::Query(query) => {
                let mut cursor = query.plan.open();
                while cursor.next(context, frame).await? {
                    query.row(context, frame, &mut Vec::new()).await?;
                }
                Ok(())
            }
        }
    }
}

/// Such as `2 of 4 (17, 19)`.
fn listing(partitions: &[u64], count: usize) -> String {
    let numbers: Vec<_> = partitions.iter().map(u64::to_string).collect();
    format!("{} of {count} ({})", numbers.len(), numbers.join(", ")).replace(" ()", "")
}
