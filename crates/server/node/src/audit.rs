//! A node's audit log: lines of JSON, in files of bounded size.
//!
//! Each kind of call has files of its own, so that no flood by a stranger or a customer can push an
//! operator's deeds out. A change's line is flushed, and also goes to the ordinary log, for whoever ships
//! that elsewhere. Other lines survive the process, and perhaps not a loss of power.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;
use rookery_control::api::{AuditEntry, AuditQuery};

use crate::rotated_files::RotatedFiles;

/// A kind's file that has grown to this replaces its one older file.
const FILE_BYTES_MAX: u64 = 4 << 20;
const OPERATORS: &str = "operators";
const CUSTOMERS: &str = "customers";
/// Copies of the changes that other nodes took.
const OPERATORS_ELSEWHERE: &str = "operators-elsewhere";
const CUSTOMERS_ELSEWHERE: &str = "customers-elsewhere";
const STRANGERS: &str = "strangers";
const REFUSALS: &str = "refusals";
const READS: &str = "reads";

pub struct Audit {
    /// Locked while any file in it is written or read.
    directory: Mutex<PathBuf>,
}

impl Audit {
    pub fn new(directory: PathBuf) -> Audit {
        Audit { directory: Mutex::new(directory) }
    }

    pub fn add(&self, entry: &AuditEntry) {
        let AuditEntry { token, customer, address, method, path, details, status, .. } = entry;
        let kind = match (token, customer) {
            (None, _) => STRANGERS,
            _ if entry.is_read() && *status != Some(403) => READS,
            _ if !entry.is_change() => REFUSALS,
            (_, None) => OPERATORS,
            (_, Some(_)) => CUSTOMERS,
        };
        if [OPERATORS, CUSTOMERS, REFUSALS].contains(&kind) && status.is_some() {
            tracing::info!(token, customer, address, details, status, "{method} {path}");
        }
        if let Err(error) = self.append(kind, entry) {
            tracing::error!(token, address, "cannot add {method} {path} to the audit log: {error}");
        }
    }

    pub fn add_copy(&self, entry: &AuditEntry) -> io::Result<()> {
        self.append(
            if entry.customer.is_none() { OPERATORS_ELSEWHERE } else { CUSTOMERS_ELSEWHERE },
            entry,
        )
    }

    fn append(&self, kind: &str, entry: &AuditEntry) -> io::Result<()> {
        let directory = self.directory.lock();
        let line = serde_json::to_string(entry)? + "\n";
        let file = RotatedFiles::new(&directory, kind, FILE_BYTES_MAX).append(&line, true)?;
        drop(directory);
        if [STRANGERS, REFUSALS, READS].contains(&kind) { Ok(()) } else { file.sync_data() }
    }

    pub fn latest(&self, query: &AuditQuery) -> Vec<AuditEntry> {
        // Refusals come first, since the beginning of one may be among the changes.
        let kinds =
            [REFUSALS, OPERATORS, CUSTOMERS, OPERATORS_ELSEWHERE, CUSTOMERS_ELSEWHERE, STRANGERS]
                .into_iter()
                .chain(query.reads.then_some(READS));
        let mut entries = BTreeMap::new();
        for kind in kinds {
            let text = RotatedFiles::new(&self.directory.lock(), kind, FILE_BYTES_MAX).read();
            let lines =
                text.lines().filter(|it| it.contains(query.matching.as_deref().unwrap_or("")));
            // A change has a line for its beginning, and as a rule a later one for its end.
            let lines = lines.rev().take(query.entries_max() * 2);
            for entry in lines.filter_map(|line| serde_json::from_str::<AuditEntry>(line).ok()) {
                let call = (
                    entry.unix_micros,
                    entry.token.clone(),
                    entry.path.clone(),
                    entry.details.clone(),
                );
                entries.entry(call).or_insert(entry);
            }
        }
        let excess = entries.len().saturating_sub(query.entries_max());
        entries.into_values().skip(excess).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn unfinished() -> AuditEntry {
        AuditEntry {
            unix_micros: 0,
            node: "0".into(),
            address: "::1".into(),
            token: Some("1".into()),
            customer: None,
            method: "DELETE".into(),
            path: "/v1/databases/shop".into(),
            details: String::new(),
            status: None,
        }
    }

    /// `/dev/null` takes any write, and refuses a flush.
    #[test]
    fn a_change_is_flushed_and_a_read_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let audit = Audit::new(directory.path().into());
        let is_flushed = |kind| {
            std::os::unix::fs::symlink("/dev/null", directory.path().join(format!("{kind}.jsonl")))
                .unwrap();
            audit.append(kind, &unfinished()).is_err()
        };
        assert_eq!([OPERATORS, CUSTOMERS, READS].map(is_flushed), [true, true, false]);
    }

    #[test]
    fn a_flood_fills_no_disk_and_hides_no_change() {
        flood(None, "DELETE", 401);
        for (method, status) in [("GET", 403), ("HEAD", 404), ("OPTIONS", 405), ("DELETE", 403)] {
            flood(Some("read-only"), method, status);
        }
    }

    fn flood(token: Option<&str>, method: &str, status: u16) {
        let directory = tempfile::tempdir().unwrap();
        let (audit, unfinished) = (Audit::new(directory.path().into()), unfinished());
        audit.add(&unfinished);
        for unix_micros in 1..3000 {
            let (path, status) = ("/".repeat(8000), Some(status));
            let (token, method) = (token.map(String::from), method.into());
            audit.add(&AuditEntry {
                unix_micros,
                token,
                method,
                path,
                status,
                ..unfinished.clone()
            });
        }
        let files = fs::read_dir(directory.path()).unwrap();
        let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(bytes < FILE_BYTES_MAX * 2 + 20_000, "{bytes}");
        let query = AuditQuery { matching: Some("shop".into()), reads: false, limit: None };
        assert_eq!(audit.latest(&query), [unfinished]);
    }
}
