//! What `rookery db explain` prints for people.

use rookery_control::api::{Crossing, Explained, Rival, TableNote};

use crate::output::{Output, or_dash, table};

pub fn describe(explained: &Explained) -> Output {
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
    Output::new(explained, parts.join("\n\n"))
}

fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}
