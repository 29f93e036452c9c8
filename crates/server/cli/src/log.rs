//! A node's log: one line of JSON for each event, or text for a person at a terminal.
//!
//! It holds ids, names of nodes and databases, and counts. It never holds a secret, a statement,
//! a key or a value, at any level. Our own events are written that way. What others write is kept
//! out here: libraries say nothing but their warnings, and a panic only where it happened.

use std::io::{self, IsTerminal};
use std::panic::{self, PanicHookInfo};

use clap::ValueEnum;
use tracing::Level;
use tracing_subscriber::filter::{EnvFilter, FilterExt, filter_fn};
use tracing_subscriber::prelude::*;

/// Overridden by `ROOKERY_LOG`, which is written like `RUST_LOG`.
/// The log engine warns of "corruption" at the end of its last file after every restart.
const FILTER: &str = "warn,rookery=info,raft_engine=error";
/// Set to anything, it logs a panic's whole message, and not only its place. That helps to find a
/// bug, and has no figure. It is off because a message can quote a tenant's rows. Turn it on only
/// for data of your own. See journal/whom-to-trust.md.
const PANIC_TEXT_VARIABLE: &str = "ROOKERY_LOG_PANIC_TEXT";

#[derive(Clone, Copy, ValueEnum)]
pub enum Format {
    Json,
    Text,
}

pub fn start(format: Option<Format>) {
    let is_terminal = io::stderr().is_terminal();
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr);
    let lines = match format.unwrap_or(if is_terminal { Format::Text } else { Format::Json }) {
        Format::Json => lines.json().flatten_event(true).boxed(),
        Format::Text => lines.with_ansi(is_terminal).boxed(),
    };
    let wanted = EnvFilter::try_from_env("ROOKERY_LOG").unwrap_or(EnvFilter::new(FILTER));
    let safe = filter_fn(|it| it.target().starts_with("rookery") || *it.level() <= Level::WARN);
    tracing_subscriber::registry().with(lines.with_filter(wanted.and(safe))).init();
    panic::set_hook(Box::new(report_panic));
}

fn report_panic(panic: &PanicHookInfo) {
    let at = panic.location().map(ToString::to_string);
    let is_wanted = std::env::var_os(PANIC_TEXT_VARIABLE).is_some();
    // A message that was put together while running may quote what it was working on.
    let text = panic.payload_as_str().filter(|_| is_wanted || panic.payload().is::<&str>());
    tracing::error!(at, text, "a thread panicked");
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// It runs itself again, since a process has only one log.
    #[test]
    fn neither_a_panic_nor_a_library_can_quote_a_tenant() {
        if let Ok(row) = std::env::var("PLANTED_ROW") {
            start(None);
            tracing::debug!(target: "some_library", row);
            tracing::debug!("ours");
            _ = panic::catch_unwind(|| panic!("cannot decode {row}"));
            return;
        }
        let mut again = Command::new(std::env::current_exe().unwrap());
        again.args(["neither_a_panic", "--nocapture"]).env_remove(PANIC_TEXT_VARIABLE);
        let output = again.env("PLANTED_ROW", "canary").env("ROOKERY_LOG", "trace").output();
        let log = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(log.contains(r#""message":"ours""#), "{log}");
        assert!(
            log.contains(r#""message":"a thread panicked","at":"crates/server/cli/src/log.rs"#),
            "{log}"
        );
        assert!(!log.contains("canary"), "{log}");
    }
}
