//! Everyday operations on grown tables, on PostgreSQL and on a whole and a split tenant in turn.
//!
//! Each schema's file has paragraphs that begin with a name. The first loads about `{rows}` rows, and each
//! other is an operation: statements, or after `!` a program and its arguments. `{key}` differs from run to run.
//! Rows are compared in their order if the operation has an ORDER BY, which must therefore leave no ties.

use std::fmt;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::Rng;
use serde::Serialize;
use serde_json::json;

use crate::local::LocalCluster;
use crate::process::printed;
use crate::wire::{Answer, Protocol, Row, Wire};

const SCHEMAS: [&str; 2] = [include_str!("shop.sql"), include_str!("helpdesk.sql")];
const PARTITIONS: u32 = 4;
const KEY_MAX: u32 = 500;
const RUNS_MIN: usize = 3;
const RUNS_MAX: usize = 101;
/// An operation is run again until it has taken this long on all sides together.
const TIME_EACH: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// A PostgreSQL 15 server with the C locale, without a database's name. Databases that an earlier run has loaded are used again.
    #[arg(long, value_name = "URL")]
    postgres: String,
    /// The rows of each schema.
    #[arg(long, value_delimiter = ',', default_value = "20000,2000000", value_parser = clap::value_parser!(u32).range(20_000..))]
    rows: Vec<u32>,
    /// Only the operations whose names have one of these.
    #[arg(long, value_delimiter = ',', default_value = "")]
    only: Vec<String>,
    /// Leave the split tenant out.
    #[arg(long)]
    whole: bool,
    /// Use the simple protocol, under which the gateway lifts literals into parameters.
    #[arg(long)]
    simple: bool,
    /// Run the operations as a role that a policy binds on every table.
    #[arg(long)]
    policy: bool,
}

#[derive(Default, Serialize)]
pub struct Report {
    sizes: Vec<(u32, Vec<Timing>)>,
    wrong: Vec<String>,
}

/// On PostgreSQL, whole, and split.
#[derive(Serialize)]
struct Timing {
    name: &'static str,
    median_millis: Vec<f64>,
    worst_millis: Vec<f64>,
}

struct Side {
    url: String,
    wire: Wire,
    protocol: Protocol,
}

/// Names and texts.
pub(crate) fn paragraphs(
    schema: &'static str,
) -> impl Iterator<Item = (&'static str, &'static str)> {
    schema.split("\n\n").filter_map(|it| it.trim().strip_prefix("-- ")?.split_once('\n'))
}

pub async fn run(options: Options) -> Result<Report> {
    let (api, mut report) = (options.cluster.status().await?.api(), Report::default());
    for &rows in &options.rows {
        let (whole, split) = (format!("queries_{rows}"), format!("queries_{rows}_split"));
        let mut server = Side::open(format!("{}/postgres", options.postgres), &options)?;
        server.wire.ask(&format!("CREATE DATABASE {whole}"), Protocol::Simple)?;
        let mut urls = vec![format!("{}/{whole}", options.postgres)];
        for name in [&whole].into_iter().chain((!options.whole).then_some(&split)) {
            urls.push(api.obtain_url(name, 20 << 30, 50_000)?);
        }
        let mut sides =
            urls.into_iter().map(|url| Side::open(url, &options)).collect::<Result<Vec<_>>>()?;
        for (position, side) in sides.iter_mut().enumerate() {
            if side.load(rows)? && position == 2 {
                api.split(&split, &json!({"partitions": PARTITIONS, "by": {"layout": layout()}}))?;
            }
        }
        sides.iter_mut().try_for_each(|side| side.police(&options))?;
        let operations = SCHEMAS.into_iter().flat_map(|schema| paragraphs(schema).skip(1));
        for (name, text) in operations.filter(|it| options.only.iter().any(|w| it.0.contains(w))) {
            // Those are for the tables' owner.
            if options.policy && ["CREATE INDEX", "ALTER TABLE"].iter().any(|it| text.contains(it))
            {
                continue;
            }
            let text = text.replace("{rows}", &rows.to_string());
            if report.sizes.last().is_none_or(|it| it.0 != rows) {
                report.sizes.push((rows, Vec::new()));
            }
            match time(name, &text, &mut sides) {
                Ok(timing) => report.sizes.last_mut().expect("it was just added").1.push(timing),
                Err(error) => {
                    report.wrong.push(format!("{name}, at {rows} rows: {error:#}"));
                    let reopened = sides.into_iter().map(|it| Side::open(it.url, &options));
                    sides = reopened.collect::<Result<_>>()?;
                    sides.iter_mut().try_for_each(|side| side.police(&options))?;
                }
            }
        }
    }
    Ok(report)
}

fn layout() -> serde_json::Value {
    let by = |column: &str, map: &str| json!({"by": {"columns": [column], "map": map}});
    json!({"maps": {"customers": {}, "accounts": {}}, "tables": {
        "category": "copied", "country": "copied", "product": "copied", "customer": by("id", "customers"),
        "orders": {"with_parent": "customer"}, "line": {"with_parent": "orders"}, "payment": {"with_parent": "orders"},
        "account": by("id", "accounts"), "agent": by("account_id", "accounts"), "ticket": by("account_id", "accounts"),
        "message": by("account_id", "accounts"), "ticket_label": by("account_id", "accounts"),
    }})
}

/// The first run warms the caches, and is not counted.
fn time(name: &'static str, text: &str, sides: &mut [Side]) -> Result<Timing> {
    let (mut millis, began) = (vec![Vec::new(); sides.len()], Instant::now());
    for run in (0..=RUNS_MAX).take_while(|&run| run <= RUNS_MIN || began.elapsed() < TIME_EACH) {
        let text = text.replace("{key}", &rand::rng().random_range(1..=KEY_MAX).to_string());
        let mut expected = None;
        for (side, millis) in sides.iter_mut().zip(&mut millis) {
            let started = Instant::now();
            let mut rows = side.perform(&text)?;
            millis.extend((run > 0).then(|| started.elapsed().as_secs_f64() * 1000.0));
            if !text.contains("ORDER BY") {
                rows.sort();
            }
            let expected = expected.get_or_insert_with(|| rows.clone());
            if let Some(at) = (0..=rows.len()).find(|&at| rows.get(at) != expected.get(at)) {
                bail!("{:?} in place of {:?}", rows.get(at), expected.get(at));
            }
        }
    }
    millis.iter_mut().for_each(|runs| runs.sort_by(f64::total_cmp));
    let median_millis = millis.iter().map(|runs| runs[runs.len() / 2]).collect();
    let worst_millis = millis.iter().map(|runs| runs[runs.len() - 1]).collect();
    Ok(Timing { name, median_millis, worst_millis })
}

impl Side {
    fn open(url: String, options: &Options) -> Result<Side> {
        let wire = Wire::connect_with(&url.parse()?, &[("TimeZone", "UTC")])?;
        wire.set_patience(None)?;
        let protocol = if options.simple { Protocol::Simple } else { Protocol::Extended };
        Ok(Side { url, wire, protocol })
    }

    /// The policy lets every row through, and only a run can tell that.
    fn police(&mut self, options: &Options) -> Result<()> {
        if !options.policy {
            return Ok(());
        }
        // It may be there already.
        self.perform("CREATE ROLE clerk").ok();
        let tables =
            "SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND NOT rowsecurity";
        let mut rows = self.perform(tables)?;
        rows.pop();
        for table in rows.into_iter().flatten().flatten() {
            self.perform(&format!(
                "ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON {table} USING (current_setting('app.open')::bool)"
            ))?;
        }
        self.perform(
            "GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerk; SET app.open = true; SET ROLE clerk",
        )
        .map(drop)
    }

    /// Says whether there was anything to do.
    fn load(&mut self, rows: u32) -> Result<bool> {
        if self.perform("TABLE loaded").is_ok() {
            return Ok(false);
        }
        for (_, text) in SCHEMAS.into_iter().flat_map(|schema| paragraphs(schema).take(1)) {
            self.perform(&text.replace("{rows}", &rows.to_string()))?;
        }
        self.perform("VACUUM ANALYZE; CREATE TABLE loaded ()").map(|_| true)
    }

    /// Every statement's rows and tag, or the lines of data that a program prints.
    fn perform(&mut self, text: &str) -> Result<Vec<Row>> {
        if let Some((program, words)) = text.strip_prefix("! ").and_then(|it| it.split_once('|')) {
            let url = format!("{}?sslmode=disable", self.url);
            let output = printed(Command::new(program).args(words.split('|')).arg(url))?;
            let output = String::from_utf8(output)?;
            let data = output.lines().filter(|line| line.contains(['\t', '|']));
            return Ok(data.map(|line| vec![Some(line.to_owned())]).collect());
        }
        let mut all = Vec::new();
        for sql in text.split(';') {
            match self.wire.ask(sql, self.protocol).with_context(|| sql.to_owned())? {
                Answer::Done { tag, rows, .. } => {
                    all.extend(rows.into_iter().chain([vec![Some(tag)]]))
                }
                Answer::Failed { state, message } => bail!("{sql}: {state}: {message}"),
            }
        }
        Ok(all)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (rows, timings) in &self.sizes {
            let title = format!("median ms at {rows} rows");
            writeln!(
                f,
                "{title:<44}PostgreSQL     whole     split  whole/PostgreSQL  split/whole"
            )?;
            let mut ratios = [Vec::new(), Vec::new()];
            for Timing { name, median_millis, .. } in timings {
                let times = String::from_iter(median_millis.iter().map(|it| format!("{it:>10.2}")));
                write!(f, "{name:<44}{times:<30}")?;
                for (pair, ratios) in median_millis.windows(2).zip(&mut ratios) {
                    ratios.push(pair[1] / pair[0]);
                    write!(f, "{:>15.1}", pair[1] / pair[0])?;
                }
                writeln!(f)?;
            }
            let sides = ["whole over PostgreSQL", "split over whole"].iter().zip(ratios);
            for (title, ratios) in sides.filter(|it| !it.1.is_empty()) {
                let (count, worst) = (ratios.len(), ratios.iter().copied().fold(0.0, f64::max));
                let mean = (ratios.iter().map(|it| it.ln()).sum::<f64>() / count as f64).exp();
                let over = ratios.iter().filter(|&&it| it > 5.0).count();
                writeln!(
                    f,
                    "{title}: geometric mean {mean:.2}, worst {worst:.1}, {over} of {count} over 5"
                )?;
            }
        }
        Ok(())
    }
}

impl crate::report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
