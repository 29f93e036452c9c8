//! What a command prints: the same facts for people and for scripts.

use std::fmt::Display;
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rookery_control::api::Propagated;
use serde::Serialize;

const SPINNER_TICK: Duration = Duration::from_millis(100);

pub struct Output {
    json: serde_json::Value,
    text: String,
    /// For people, beside a `text` that scripts take whole.
    pub warning: Option<String>,
}

impl Output {
    pub fn new(facts: &impl Serialize, text: impl Into<String>) -> Output {
        let json = serde_json::to_value(facts).expect("our own types are valid JSON");
        Output { json, text: text.into(), warning: None }
    }

    /// For a change that each cell copies from the root.
    pub fn propagated(change: &Propagated<impl Serialize>, text: impl Into<String>) -> Output {
        let pending = pending_cells(change).map_or(String::new(), |it| format!("\n{it}"));
        Output::new(change, text.into() + &pending)
    }

    pub fn render(&self, as_json: bool) -> String {
        if as_json { format!("{}\n", self.json) } else { format!("{}\n", self.text) }
    }
}

pub fn pending_cells<T>(change: &Propagated<T>) -> Option<String> {
    let cells = Vec::from_iter(change.cells_not_told.iter().map(|cell| format!("cell {cell}")));
    (!cells.is_empty()).then(|| {
        format!(
            "This has yet to reach {}. It follows when the cells meet, unless the root's cell is \
             forgotten; see `rookery fleet status`",
            cells.join(" and ")
        )
    })
}

pub fn table<const COLUMNS: usize>(
    headings: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = [headings.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

pub fn list(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

/// A [`spinner`] that knows how far it has come.
pub fn progress_bar(message: String) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg} {wide_bar} {percent}%");
    spinner(message).with_style(style.expect("the template is valid"))
}

/// Drawn only on a terminal, and cleared when it is dropped.
pub fn spinner(message: String) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    spinner.set_message(message);
    spinner.enable_steady_tick(SPINNER_TICK);
    spinner
}
