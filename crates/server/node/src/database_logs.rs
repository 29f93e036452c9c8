//! The logs of the databases whose sessions this node has taken: lines of JSON, in files of bounded size.
//!
//! Each database has files of its own for each kind of event, so that no flood pushes out another database's
//! events, and no stranger's failed logins push out a change of the schema. Events wait in memory for a second.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};
use rookery_auth::hex;
use rookery_control::LoginKey;
use rookery_control::api::{DatabaseEvent, DatabaseLogQuery, EventKind};

use rookery_layout::{TenantId, TenantNonce};

use crate::rotated_files::RotatedFiles;

const WRITE_DELAY: Duration = Duration::from_secs(1);
/// Of one database and kind. Further ones are only counted.
const WAITING_MAX: usize = 2000;
const TOO_MANY: &str = "further events of this second, which were too many to keep";
const LOGINS_BYTES_MAX: u64 = 128 << 10;
const DDL_BYTES_MAX: u64 = 1 << 20;
const LIFETIME: Duration = Duration::from_secs(90 * 24 * 3600);
/// For all databases. Beyond it the largest files go.
const TOTAL_BYTES_MAX: u64 = 512 << 20;
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

pub struct DatabaseLogs {
    waiting: Mutex<BTreeMap<(LoginKey, EventKind), Vec<DatabaseEvent>>>,
    arrival: Condvar,
    /// All that have files or waiting events, and those whose files have expired in this run.
    logins: Mutex<BTreeSet<LoginKey>>,
    /// Locked while any file is written or read, with when they were last swept.
    folder: Mutex<(PathBuf, Instant)>,
}

fn files_of(folder: &Path, (tenant, nonce): LoginKey, kind: EventKind) -> RotatedFiles {
    let bytes_max = if kind == EventKind::Ddl { DDL_BYTES_MAX } else { LOGINS_BYTES_MAX };
    RotatedFiles::new(folder, &format!("{tenant}-{}.{kind}", hex(&nonce.0)), bytes_max)
}

fn login_of(file: &str) -> Option<LoginKey> {
    let (tenant, nonce) = file.strip_prefix('t')?.split_once('.')?.0.split_once('-')?;
    let nonce = TenantNonce(u64::from_str_radix(nonce, 16).ok()?.to_be_bytes());
    Some((TenantId(tenant.parse().ok()?), nonce))
}

impl DatabaseLogs {
    pub fn new(folder: PathBuf) -> DatabaseLogs {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        let logins =
            Mutex::new(files.filter_map(|it| login_of(it.file_name().to_str()?)).collect());
        let folder = Mutex::new((folder, Instant::now()));
        DatabaseLogs { waiting: Mutex::default(), arrival: Condvar::new(), logins, folder }
    }

    pub fn logins(&self) -> BTreeSet<LoginKey> {
        self.logins.lock().clone()
    }

    /// It never waits for the disk.
    pub fn add(&self, login: LoginKey, event: &DatabaseEvent) {
        let mut waiting = self.waiting.lock();
        let events = waiting.entry((login, event.kind)).or_insert_with(|| {
            self.logins.lock().insert(login);
            Vec::new()
        });
        let is_alike = |it: &DatabaseEvent| {
            it.kind != EventKind::Ddl
                && (&it.address, &it.user, &it.details)
                    == (&event.address, &event.user, &event.details)
        };
        match events.iter().position(is_alike) {
            Some(place) => events[place].count += 1,
            None if events.len() < WAITING_MAX => events.push(event.clone()),
            None if events.len() > WAITING_MAX => events[WAITING_MAX].count += 1,
            None => {
                let (user, address, details) = (String::new(), String::new(), TOO_MANY.into());
                events.push(DatabaseEvent { user, address, details, ..*event });
            }
        }
        self.arrival.notify_one();
    }

    pub fn keep_writing(&self) -> ! {
        loop {
            self.arrival.wait_while(&mut self.waiting.lock(), |it| it.is_empty());
            std::thread::sleep(WRITE_DELAY);
            self.write();
        }
    }

    pub fn write(&self) {
        let (folder, swept_at) = &mut *self.folder.lock();
        let waiting = std::mem::take(&mut *self.waiting.lock());
        for ((login, kind), events) in waiting {
            let line = |it| serde_json::to_string(it).expect("it is plain data") + "\n";
            let lines = String::from_iter(events.iter().map(line));
            if let Err(error) = files_of(folder, login, kind).append(&lines, false) {
                tracing::error!(tenant = %login.0, "cannot add to a database's log: {error}");
            }
        }
        if swept_at.elapsed() >= SWEEP_INTERVAL {
            sweep(folder, SystemTime::now() - LIFETIME, TOTAL_BYTES_MAX);
            *swept_at = Instant::now();
        }
    }

    pub fn latest(&self, login: LoginKey, query: &DatabaseLogQuery) -> Vec<DatabaseEvent> {
        self.write();
        let mut events = Vec::new();
        for kind in
            EventKind::ALL.into_iter().filter(|&it| query.kind.is_none_or(|kind| kind == it))
        {
            let text = files_of(&self.folder.lock().0, login, kind).read();
            events.extend(
                text.lines().filter_map(|it| serde_json::from_str::<DatabaseEvent>(it).ok()),
            );
        }
        query.select(&mut events);
        events
    }

    pub fn erase(&self, login: LoginKey) {
        let folder = self.folder.lock();
        let removals = EventKind::ALL.map(|kind| files_of(&folder.0, login, kind).remove());
        let mut waiting = self.waiting.lock();
        waiting.retain(|it, _| it.0 != login);
        match removals.into_iter().find_map(Result::err) {
            Some(error) => {
                tracing::error!(tenant = %login.0, "cannot erase a database's log: {error}")
            }
            None => _ = self.logins.lock().remove(&login),
        }
    }
}

/// Removes the files that were last written before `expiry`, and then the largest until the rest fit.
fn sweep(folder: &Path, expiry: SystemTime, mut room_bytes: u64) {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(files.filter_map(|it| Some((it.path(), it.metadata().ok()?))));
    files.sort_by_key(|it| it.1.len());
    for (path, file) in files {
        let is_fresh = file.modified().is_ok_and(|it| it >= expiry);
        match room_bytes.checked_sub(file.len()).filter(|_| is_fresh) {
            Some(rest) => room_bytes = rest,
            None => _ = fs::remove_file(path),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: LoginKey = (TenantId(1), TenantNonce([1; 8]));
    const EVE: LoginKey = (TenantId(2), TenantNonce([2; 8]));

    fn event(kind: EventKind, user: impl ToString) -> DatabaseEvent {
        let (user, address, details) = (user.to_string(), "::1".into(), String::new());
        DatabaseEvent { unix_micros: 0, kind, user, address, details, count: 1 }
    }

    #[test]
    fn a_flood_is_counted_and_pushes_out_nothing_of_another_kind_or_database() {
        let folder = tempfile::tempdir().unwrap();
        let logs = DatabaseLogs::new(folder.path().into());
        let latest = |login, kind| {
            logs.latest(login, &DatabaseLogQuery { kind: Some(kind), ..Default::default() })
        };
        logs.add(EVE, &event(EventKind::Ddl, "eve"));
        (0..3).for_each(|_| logs.add(ANN, &event(EventKind::FailedLogin, "ann")));
        for _ in 0..10 {
            (0..WAITING_MAX + 7).for_each(|it| logs.add(EVE, &event(EventKind::FailedLogin, it)));
            logs.write();
        }
        let last = latest(EVE, EventKind::FailedLogin).pop().unwrap();
        assert_eq!((&*last.details, last.count), (TOO_MANY, 7));
        let files = fs::read_dir(folder.path()).unwrap();
        let bytes: u64 = files.map(|it| it.unwrap().metadata().unwrap().len()).sum();
        assert!(bytes < 5 * LOGINS_BYTES_MAX, "{bytes}");

        sweep(folder.path(), SystemTime::UNIX_EPOCH, LOGINS_BYTES_MAX);
        assert_eq!(latest(EVE, EventKind::FailedLogin), []);
        assert_eq!(latest(EVE, EventKind::Ddl), [event(EventKind::Ddl, "eve")]);
        assert_eq!(latest(ANN, EventKind::FailedLogin)[0].count, 3);
    }
}
