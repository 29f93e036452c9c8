//! What `rookery db explain` prints for people.

use anyhow::Result;
use rookery_control::api::{Aborts, Crossing, DatabaseDetail, Explained, Rival, TableNote, Waits};
use serde_json::json;
use ureq::http::StatusCode;

use super::sessions::one_line;
use crate::client::Client;
use crate::output::{Output, or_dash, table};

/// Where rows lie is the operator's business, so a customer is shown only its aborts and waits.
pub fn show(client: &Client, name: &str) -> Result<Output> {
    match client.get(&["databases", name, "explanation"]) {
        Err(error) if error.has_status(StatusCode::FORBIDDEN) => {
            let aborts: Vec<Aborts> = client.get(&["databases", name, "aborts"])?;
            // Aborts are also wanted while a partition is down.
            let detail = client.get::<DatabaseDetail>(&["databases", name]);
            let waits = detail.map(|it| it.waits).unwrap_or_default();
            let parts = Vec::from_iter(
                tabulate_waits(&waits).into_iter().chain([describe_aborts(&aborts)]),
            );
            Ok(Output::new(
                &json!({ "name": name, "aborts": aborts, "waits": waits }),
                parts.join("\n\n"),
            ))
        }
        explained => Ok(describe(&explained?)),
    }
}

pub fn tabulate_waits(waits: &[Waits]) -> Option<String> {
    let row = |it: &Waits| {
        [
            it.count.to_string(),
            it.kind.replace('_', " "),
            format!("{:.1} s", it.micros as f64 / 1e6),
        ]
    };
    let rows = Vec::from_iter(waits.iter().filter(|it| it.count > 0).map(row));
    (!rows.is_empty()).then(|| table(["WAITS", "FOR", "IN ALL"], rows))
}

fn describe_aborts(aborts: &[Aborts]) -> String {
    const LEFT_OUT: &str = "Some nodes did not answer, and their clients' retries are left out.";
    match aborts {
        [] => "No client has lately been told to retry a transaction.".into(),
        [last] if last.cause == Aborts::NOT_HEARD => LEFT_OUT.into(),
        [heard @ .., last] if last.cause == Aborts::NOT_HEARD => {
            format!("{}\n\n{LEFT_OUT}", tabulate_aborts(heard))
        }
        all => tabulate_aborts(all),
    }
}

fn tabulate_aborts(aborts: &[Aborts]) -> String {
    let text = |statement: &Option<String>| or_dash(statement.as_deref().map(one_line));
    let row = |it: &Aborts| {
        [
            it.count.to_string(),
            it.cause.replace('_', " "),
            text(&it.statement),
            text(&it.other_statement),
        ]
    };
    table(["ABORTS", "CAUSE", "AT THIS STATEMENT", "AGAINST THIS ONE"], aborts.iter().map(row))
}

fn describe(explained: &Explained) -> Output {
    let Explained { summary, tables, rivals, crossings, .. } = explained;
    let note =
        |it: &TableNote| [it.name.clone(), it.placement.clone(), or_dash(it.reason.as_ref())];
    let mut parts =
        vec![summary.clone(), table(["TABLE", "PLACED", "WHY"], tables.iter().map(note))];
    if explained.partitions > 1 {
        parts.push(format!(
            "Across partitions: {} predicted, and {} of the {} transactions since the cut.",
            or_dash(explained.predicted.map(|it| percent(it.cross_partition_share))),
            or_dash(explained.measured_cross_partition_share.map(percent)),
            explained.measured_transactions
        ));
    }
    if !crossings.is_empty() {
        let crossing = |it: &Crossing| [percent(it.share), it.statement.clone()];
        parts.push(table(["CROSS", "FIRST AT THIS STATEMENT"], crossings.iter().map(crossing)));
    }
    if !rivals.is_empty() {
        let rival = |Rival { name, figures }: &Rival| {
            let busiest = format!("{:.2} x the mean", figures.busiest_load);
            [name.clone(), percent(figures.cross_partition_share), busiest]
        };
        parts.push(table(["TRIED", "WOULD CROSS", "BUSIEST PARTITION"], rivals.iter().map(rival)));
    }
    parts.extend(tabulate_waits(&explained.waits));
    parts.push(describe_aborts(&explained.aborts));
    Output::new(explained, parts.join("\n\n"))
}

fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}
