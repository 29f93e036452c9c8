//! `rookery db sessions`: who is connected to a database, and what each is doing.

use anyhow::Result;
use rookery_control::api::{DatabaseSession, DatabaseSessions};

use crate::client::Client;
use crate::output::{Output, list, or_dash, table};

/// `--json` has more of it.
const TEXT_CHARACTERS_MAX: usize = 100;

pub fn show(client: &Client, name: &str) -> Result<Output> {
    let found: DatabaseSessions = client.get(&["databases", name, "sessions"])?;
    let seconds = |seconds: f64| format!("{seconds:.1} s");
    let row = |session: &DatabaseSession| {
        [
            session.pid.to_string(),
            or_dash(session.node.as_ref()),
            session.client_address.clone(),
            one_line(&session.application_name),
            session.state.clone(),
            seconds(session.state_seconds),
            or_dash(session.transaction_seconds.map(seconds)),
            or_dash(session.blocked_by.as_deref().map(list)),
            one_line(&session.query),
        ]
    };
    let headings = [
        "PID",
        "NODE",
        "CLIENT",
        "APPLICATION",
        "STATE",
        "FOR",
        "TRANSACTION",
        "BLOCKED BY",
        "QUERY",
    ];
    let mut text = table(headings, found.sessions.iter().map(row));
    if found.suspended {
        text += &format!("\n\n{name} is suspended.");
    }
    if !found.complete {
        text += "\n\nSome nodes did not answer, and their sessions are left out.";
    }
    Ok(Output::new(&found, text))
}

/// A customer wrote it, and must not be able to drive the operator's terminal.
pub fn one_line(text: &str) -> String {
    let words = text.split(|it: char| it.is_whitespace() || it.is_control());
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    words.join(" ").chars().take(TEXT_CHARACTERS_MAX).collect()
}
