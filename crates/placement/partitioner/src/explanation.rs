//! A cut in plain words. It names tables, columns and statements, and never a key.

use std::collections::BTreeMap;

use rookery_layout::{FamilyMap, KeyColumn, Placement, Rule, Scheme};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::deal::Method;
use crate::evidence::{Evidence, Transaction};
use crate::judge::{CostModel, Figures};
use crate::plan::{Plan, Reason, Seat, busiest_first};
use crate::schema::{Schema, Table};

const TABLES_MAX: usize = 500;
const CROSSINGS_MAX: usize = 5;
const CROSSING_SHARE_MIN: f64 = 0.0005;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    pub summary: String,
    /// On trace that the cut had not seen. `None` if there was too little.
    pub predicted: Option<Figures>,
    /// Whether its partitions are expected to commit enough more than one to be worth their nodes.
    pub pays: bool,
    /// The busiest first.
    pub tables: Vec<TableNote>,
    pub rivals: Vec<Rival>,
    pub crossings: Vec<Crossing>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct TableNote {
    pub name: String,
    pub placement: String,
    /// `None` if the cutter did not choose it.
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Rival {
    pub name: String,
    pub figures: Figures,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Crossing {
    pub statement: String,
    /// Of all transactions, those that first need a second partition with this statement.
    pub share: f64,
}

pub(crate) fn method(method: Method) -> &'static str {
    match method {
        Method::Hash => "a hash of each family",
        Method::Load => "families dealt out by their load",
        Method::Ranges => "ranges of families",
        Method::Mend => "the layout as it was, mended",
        Method::Metis => "a cut of the graph of families",
    }
}

/// Reasons are given where the scheme agrees with `plan`.
pub(crate) fn tables(
    evidence: &Evidence<'_>,
    scheme: &Scheme,
    plan: Option<&Plan>,
) -> Vec<TableNote> {
    let note = |at: usize| {
        let table = &evidence.schema.tables[at];
        TableNote {
            name: table.name.clone(),
            placement: placement(evidence.schema, scheme, table),
            reason: plan
                .filter(|it| it.seats_as(evidence.schema, at, scheme))
                .map(|it| reason(evidence, it, at)),
        }
    };
    busiest_first(evidence).into_iter().take(TABLES_MAX).map(note).collect()
}

fn placement(schema: &Schema, scheme: &Scheme, table: &Table) -> String {
    let listed = |columns: &[KeyColumn]| {
        let known = table.columns.iter().filter(|it| columns.iter().any(|c| c.column == it.id));
        known.map(|column| &column.name[..]).collect::<Vec<_>>().join(", ")
    };
    let keyed = |positions: &[usize]| {
        let parts = positions.iter().filter_map(|&at| table.rows().parts.get(at));
        parts.map(|it| table.key_column(it.0, it.1)).collect::<Vec<_>>()
    };
    let with_parent = |parent, columns: &[KeyColumn]| {
        let parent = schema.tables.iter().find(|it| it.rows().id == parent);
        let parent = parent.map_or("a table that is gone", |it| &it.name);
        format!("with its parent in {parent}, through {}", listed(columns))
    };
    match scheme.placement(table.rows().id) {
        _ if scheme.partitions.len() == 1 => "whole, in one partition".into(),
        Placement::Whole(_) => "whole, in one partition".into(),
        Placement::Copied => "copied to every partition".into(),
        Placement::WhereMade => "where it is made".into(),
        Placement::Hashed | Placement::WithRow { .. } => "by a hash of the whole key".into(),
        Placement::ByKey { family, map, .. } => {
            format!("by {} ({})", listed(&keyed(family)), rule(&scheme.maps[*map]))
        }
        Placement::ByColumns { columns, map } => {
            format!("by {} ({})", listed(columns), rule(&scheme.maps[*map]))
        }
        Placement::WithParent { parent, columns } => with_parent(*parent, columns),
        Placement::UnderParent { parent, fields, .. } => {
            with_parent(*parent, &keyed(&Vec::from_iter(0..fields.len())))
        }
    }
}

fn rule(map: &FamilyMap) -> String {
    match (map.table.families(), &map.rule) {
        (0, Rule::Buckets(_) | Rule::KeyBuckets(_)) => "hashed".into(),
        (0, Rule::Ranges(ranges)) => format!("in {} ranges", ranges.len()),
        (listed, Rule::Buckets(_) | Rule::KeyBuckets(_)) => {
            format!("{listed} listed, the rest hashed")
        }
        (listed, Rule::Ranges(_)) => format!("{listed} listed, the rest in ranges"),
    }
}

fn reason(evidence: &Evidence<'_>, plan: &Plan, table: usize) -> String {
    let usage = evidence.usage[table];
    match plan.seats[table].1 {
        Reason::Root if usage.rows == 0 => "not traced, so it goes by its key".into(),
        Reason::Root => "this names a family".into(),
        Reason::Keyless => "it has no key, and nothing ties it to another table".into(),
        Reason::Ownerless => "its rows name no family, and are made beside rows that do".into(),
        Reason::Searched => "it is small, and would be searched at every partition".into(),
        Reason::ReadMostly => format!(
            "it is small, and {} of the {} transactions that used it wrote it",
            usage.writers, usage.users
        ),
        Reason::Follows { table, bond } => {
            let leader = &evidence.schema.tables[table];
            let leader = match &plan.seats[table].0 {
                Seat::By { columns, .. } => {
                    let names: Vec<_> =
                        columns.iter().map(|&it| &leader.columns[it].name[..]).collect();
                    format!("{} (by {})", leader.name, names.join(", "))
                }
                _ => leader.name.clone(),
            };
            match bond.percent.filter(|_| !bond.declared) {
                Some(percent) => format!("{percent}% of its rows match {leader} in a transaction"),
                None => format!("a foreign key ties it to {leader}"),
            }
        }
    }
}

pub(crate) fn crossings(judge: &CostModel<'_>, transactions: &[&Transaction<'_>]) -> Vec<Crossing> {
    let total: f64 = transactions.iter().map(|it| it.weight).sum();
    let mut shares = BTreeMap::<&str, f64>::new();
    for transaction in transactions {
        if let Some(statement) = judge.culprit(transaction) {
            *shares.entry(statement).or_default() += transaction.weight / total;
        }
    }
    let crossing = |(text, share): (&str, f64)| Crossing { statement: text.to_owned(), share };
    let mut crossings: Vec<_> = shares.into_iter().map(crossing).collect();
    crossings.sort_by(|a, b| b.share.total_cmp(&a.share));
    crossings.retain(|it| it.share >= CROSSING_SHARE_MIN);
    crossings.truncate(CROSSINGS_MAX);
    crossings
}
