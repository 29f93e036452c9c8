//! What decides a database's answers besides its schema and its rows: its settings and its privileges.
//!
//! IMPORT-8. They are read again once the source is read-only, and commit with the switch. One that cannot be
//!           brought stops the import, unless no answer depends on it or the command names it.

use anyhow::{Result, ensure};
use postgres::Client;

use super::connection::is_transient;
use super::schema::attempt;

pub struct Rule {
    /// By which `--without` names it.
    pub key: String,
    pub title: String,
    /// The statement that brings it, or why there is none.
    pub sql: Result<String, String>,
    /// The import says that it is left out, and goes on.
    pub is_dispensable: bool,
}

impl Rule {
    pub fn new(key: &str, title: String, sql: Result<String, String>) -> Rule {
        Rule { key: key.into(), title, sql, is_dispensable: false }
    }
}

/// What could not be brought, a line for each.
#[derive(Default)]
pub struct Omissions {
    pub faults: Vec<String>,
    pub notes: Vec<String>,
}

impl Omissions {
    pub fn forbid_faults(&self) -> Result<()> {
        ensure!(self.faults.is_empty(), "this would not be imported: {}", self.faults.join("; "));
        Ok(())
    }
}

/// In a transaction.
pub fn bring(rules: &[Rule], without: &[String], target: &mut Client) -> Result<Omissions> {
    let mut omissions = Omissions::default();
    for Rule { key, title, sql, is_dispensable } in rules {
        let reason = match sql {
            Ok(sql) => {
                let Some(error) = attempt(sql, target)? else { continue };
                let reason = error.as_db_error().map_or("", |it| it.message()).to_owned();
                let error = error.into();
                if is_transient(&error) {
                    return Err(error);
                }
                reason
            }
            Err(reason) => reason.clone(),
        };
        if *is_dispensable || without.iter().any(|it| it.eq_ignore_ascii_case(key)) {
            omissions.notes.push(format!("{title} is left out: {reason}"));
        } else {
            omissions.faults.push(format!("{title}: {reason} (or give --without {key})"));
        }
    }
    Ok(omissions)
}
