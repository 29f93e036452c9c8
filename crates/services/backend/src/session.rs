//! The session as SQL sees it during one step, read in place from the request.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_function::Effort;
use rookery_kv::{self as kv, Spilled, Wait};
use rookery_runtime::format;
use rookery_runtime::{Env, UnixMicros};
use rookery_sql::activity::{Activity, Interruption, Sessions, StatementStatistics};
use rookery_sql::catalog::Oid;
use rookery_sql::{AdvisoryLock, DdlContinuation, Drawn};
use rookery_value::{self as value, Error, Notice, Result, Severity, SqlState, Timestamp};

use crate::advisory::{AdvisoryLocks, Prolonged};
use crate::contention::Surroundings;
use crate::protocol::{Change, Effects, Reading, SessionView};
use crate::settings::{self, IDEMPOTENCY_KEY, PINNED_ROLES, Settings, Summary};
use crate::survey::{Survey, Surveyed, Surveyor};

/// A step's notices leave with its reply. As many again may be warnings, which must not drown among the rest.
const NOTICE_BYTES_MAX: usize = 16 << 20;

static PUBLIC: LazyLock<Arc<[String]>> = LazyLock::new(|| Arc::new(["public".to_owned()]));

pub(crate) struct Session<'a, 'k> {
    advisory_locks: &'a mut AdvisoryLocks<'k>,
    pub env: &'a dyn Env,
    view: &'a SessionView<'a>,
    pub undoable: Undoable,
    /// The view's, once the step has used them.
    drawn: Option<Drawn>,
    statement_start: UnixMicros,
    /// A portal is making rows that its client has not asked for, and may never.
    pub is_reading_ahead: bool,
    /// ON COMMIT may then drop or empty what is temporary, though the transaction has become READ ONLY.
    pub is_committing: bool,
    effort: Effort,
    latest_tick: i64,
    /// Of other notices, and of warnings.
    notice_bytes: [usize; 2],
    /// These three are surveyed when the step first needs them.
    activity: Option<Arc<Activity>>,
    statements: Option<Arc<[StatementStatistics]>>,
    scans: Option<BTreeMap<Oid, u64>>,
    /// Set while a statement begins whose gateway keeps it: its reading, if it has one yet.
    pub prepared: Option<Option<Box<Reading>>>,
    /// Those of such a statement, or of one that is being described.
    pub labels: Option<String>,
    /// See [`Session::begin_planning`].
    bound_search_path: Option<Arc<[String]>>,
    pub is_planning: bool,
    pub effects: Effects,
}

/// All that `set_config` changes, and a caught error puts back, but for the changes that the gateway is to hear of.
#[derive(Clone)]
pub(crate) struct Undoable {
    /// The settings, if they have been changed.
    changed: Option<Settings>,
    /// Of [`Session::settings`].
    pub summary: Summary,
    search_path: Option<Arc<[String]>>,
    /// What `"$user"` is in that, if the role has been renamed since it was set.
    renamed_role: Option<String>,
    pub for_values: value::Settings,
    /// To be claimed before the step ends.
    pub idempotency_key: Option<String>,
}

impl<'a, 'k> Session<'a, 'k> {
    pub fn new(
        env: &'a dyn Env,
        view: &'a SessionView<'a>,
        advisory_locks: &'a mut AdvisoryLocks<'k>,
    ) -> Result<Self> {
        let summary = view.settings.summary();
        let now = Timestamp::from_unix_micros(view.transaction_start.0);
        Ok(Session {
            advisory_locks,
            undoable: Undoable {
                changed: None,
                renamed_role: None,
                summary,
                search_path: search_path(view, view.settings, summary.has_role),
                for_values: view.settings.for_values(now)?,
                idempotency_key: None,
            },
            drawn: None,
            statement_start: view.statement_start,
            is_reading_ahead: false,
            is_committing: false,
            effort: Effort::default(),
            latest_tick: 0,
            notice_bytes: [0; 2],
            activity: None,
            statements: None,
            scans: None,
            prepared: None,
            labels: None,
            bound_search_path: None,
            is_planning: false,
            effects: Effects::default(),
            env,
            view,
        })
    }

    pub fn settings(&self) -> Settings<&str> {
        self.undoable.changed.as_ref().map_or(self.view.settings, Settings::borrowed)
    }

    /// A portal is planned only when it first runs, but its names mean what they did under the `former` settings, at its Bind.
    pub fn begin_planning(&mut self, former: Option<&Settings>) -> Result<()> {
        let former = former.and_then(|it| self.settings().with_path_of(it, self.view.user));
        let path = |it: Settings| search_path(self.view, it.borrowed(), it.summary().has_role);
        self.bound_search_path =
            former.transpose()?.map(|it| path(it).unwrap_or_else(|| PUBLIC.clone()));
        self.is_planning = true;
        Ok(())
    }

    /// After one of the same step, which `took` this long.
    pub fn begin_next_statement(&mut self, took: Duration) {
        self.statement_start.0 += took.as_micros() as i64;
        (self.activity, self.statements, self.scans) = (None, None, None);
        self.effects.rejected = false;
    }

    pub fn coordinator(&self) -> &rookery_coordinator::Coordinator {
        &self.advisory_locks.backend.coordinator
    }

    /// Whether the session has held advisory locks during this step.
    pub fn has_held_locks(&self) -> bool {
        self.advisory_locks.holds_any().is_some()
    }

    /// Whether the statement has raised no notice, and left settings, sequences and locks alone.
    pub fn is_untouched(&self) -> bool {
        self.effects.notices.is_empty()
            && !self.effects.changes_settings()
            && self.drawn.is_none()
            && !self.has_held_locks()
    }

    pub fn prolonged(&mut self) -> &mut Prolonged {
        &mut self.advisory_locks.prolonged
    }

    pub fn surroundings(&self) -> Surroundings {
        let AdvisoryLocks { backend, leader, .. } = *self.advisory_locks;
        let (env, coordinator) = (backend.env.clone(), backend.coordinator.clone());
        Surroundings { env, coordinator, leader: leader.clone() }
    }

    fn survey(&self) -> Survey<'k> {
        let (network, tenant) =
            (&*self.advisory_locks.backend.network, self.advisory_locks.account.tenant);
        Survey { network, tenant, surveyor: Surveyor::Sql }
    }

    /// Warns the client if the answer is not the whole of it.
    fn accept<T>(&mut self, surveyed: Surveyed<T>) -> T {
        if surveyed.is_partial {
            let message = "some nodes did not answer, so any sessions and locks there are left out";
            rookery_sql::Session::notify(self, Notice::warning(SqlState::WARNING, message));
        }
        surveyed.found
    }

    /// Has the gateway keep the literals of its prepared statement as they are read now.
    pub fn note_reading(&mut self, basis: u64) {
        self.effects.note_reading(basis, self.labels.as_deref());
    }

    pub fn follows_command(&self) -> bool {
        self.view.follows_command
    }

    pub fn into_effects(self) -> Effects {
        Effects { drawn: self.drawn, ..self.effects }
    }
}

/// `None` is the default. The temporary schema comes first, unless the setting gives it a place.
fn search_path(
    view: &SessionView<'_>,
    settings: Settings<&str>,
    has_role: bool,
) -> Option<Arc<[String]>> {
    search_path_of(view, settings, has_role.then(|| settings.role_name().unwrap_or(view.user)))
}

fn search_path_of(
    view: &SessionView<'_>,
    settings: Settings<&str>,
    role: Option<&str>,
) -> Option<Arc<[String]>> {
    let set = match role {
        Some(role) => settings.get("search_path").map(|path| schemas(path, view, role)),
        None => settings.explicit("search_path").map(|path| schemas(path, view, view.user)),
    };
    let Some(temporary) = view.temporary_schema else { return set };
    let mut path = set.as_ref().unwrap_or(&PUBLIC).to_vec();
    path.insert(path.iter().position(|name| name == "pg_temp").unwrap_or(0), temporary.to_owned());
    Some(path.into())
}

/// The names in a `search_path`, which are quoted and cut as identifiers are. The temporary schemas of
/// other sessions are left out, since one that is on the path is taken for the session's own.
fn schemas(path: &str, view: &SessionView<'_>, user: &str) -> Arc<[String]> {
    let meant = |name: String| match &*name {
        "$user" => Some(user.to_owned()),
        own if Some(own) == view.temporary_schema => Some("pg_temp".to_owned()),
        other if rookery_sql::catalog::is_temporary(other) => None,
        name => Some(rookery_value::text::as_name(name).to_owned()),
    };
    settings::schema_names(path).filter_map(meant).collect()
}

impl Session<'_, '_> {
    /// If planning has come across one.
    pub fn start_chore(&self, attachment: &Arc<crate::step::Attachment>) {
        if let Some(first) = attachment.cache.take_chore() {
            let AdvisoryLocks { backend, leader, account, .. } = *self.advisory_locks;
            backend.start_chore(leader, account, attachment, first);
        }
    }
}

impl rookery_sql::Session for Session<'_, '_> {
    fn search_path(&self) -> &Arc<[String]> {
        let former = self.bound_search_path.as_ref().filter(|_| self.is_planning);
        former.or(self.undoable.search_path.as_ref()).unwrap_or(&PUBLIC)
    }

    fn end_planning(&mut self) {
        self.is_planning = false;
    }

    fn search_path_of(&self, role: Option<&str>) -> Arc<[String]> {
        search_path_of(self.view, self.settings(), role).unwrap_or_else(|| PUBLIC.clone())
    }

    fn bound_search_path(&self) -> Option<Arc<[String]>> {
        self.bound_search_path.clone()
    }

    fn lasting_change(&self, name: &str) -> Option<Option<String>> {
        self.effects
            .settings
            .iter()
            .find(|it| it.name == name && !it.local)
            .map(|it| it.value.clone())
    }

    fn identity(&self) -> Option<rookery_sql::Identity<'_>> {
        let get = |name| {
            self.undoable
                .changed
                .as_ref()
                .map_or_else(|| self.view.settings.explicit(name), |it| it.explicit(name))
        };
        let oid = |text: &str| rookery_sql::catalog::Oid(text.parse().unwrap_or_default());
        self.undoable.summary.has_role.then(|| {
            let [role, authorization] = PINNED_ROLES.map(|(setting, pin)| {
                let pinned = get(pin).and_then(|it| it.split_once(' ')).map(|it| oid(it.0));
                Some(rookery_sql::SetRole { name: get(setting)?, pinned })
            });
            let (login, role) =
                (get(settings::LOGIN).map(oid), role.filter(|it| it.name != "none"));
            rookery_sql::Identity { login, authorization, role }
        })
    }

    fn rename_role(&mut self, name: &str) {
        if self.undoable.renamed_role.as_deref().or(self.settings().role_name()) != Some(name) {
            self.undoable.search_path = search_path_of(self.view, self.settings(), Some(name));
            self.undoable.renamed_role = Some(name.to_owned());
        }
    }

    fn save_identity(&self) -> Vec<(&'static str, Option<String>)> {
        // To set the authorization resets the role, and to set either drops its pin.
        let names = PINNED_ROLES.into_iter().rev().flat_map(<[&str; 2]>::from);
        names.map(|name| (name, self.settings().explicit(name).map(String::from))).collect()
    }

    fn restore_identity(&mut self, saved: &[(&'static str, Option<String>)]) -> Result<()> {
        for (name, value) in saved {
            if self.settings().explicit(name) == value.as_deref() {
                continue;
            }
            if PINNED_ROLES.iter().any(|it| it.0 == *name) {
                rookery_function::Context::set_setting(self, name, value.as_deref(), true)?;
            } else if let Some(pin) = value {
                self.undoable.changed = Some(self.settings().with(name, Some(pin))?);
                self.effects.pin_role(name, pin.clone());
            }
        }
        Ok(())
    }

    fn all_settings(&self) -> Vec<rookery_sql::DescribedSetting> {
        self.view
            .settings
            .all()
            .into_iter()
            .filter_map(|(name, value)| settings::describe(name, value))
            .collect()
    }

    fn custom_settings(&self) -> Vec<String> {
        let all = self.settings();
        all.pairs().filter(|it| settings::is_custom(it.0)).map(|it| it.0.to_owned()).collect()
    }

    fn literal_settings(&mut self, basis: u64) -> Result<value::Settings> {
        match self.prepared.take() {
            Some(Some(reading)) if reading.basis.is_none_or(|then| then == basis) => {
                let now = Timestamp::from_unix_micros(reading.transaction_start.0);
                return reading.settings.for_values(now);
            }
            Some(_) => self.note_reading(basis),
            None => {}
        }
        Ok(self.undoable.for_values.clone())
    }

    fn joined_value(&self, name: &str, values: &[String]) -> Result<String> {
        settings::join(name, values)
    }

    fn shown_value(&self, name: &str, value: &str) -> Result<String> {
        Ok(settings::check(name, Some(value))?.unwrap_or_else(|| value.into()))
    }

    fn save_settings(&self) -> Box<dyn Any + Send> {
        Box::new((self.undoable.clone(), self.effects.settings.clone()))
    }

    fn restore_settings(&mut self, saved: Box<dyn Any + Send>) {
        let (undoable, changes) = *saved.downcast().expect("`save_settings` made it");
        self.undoable = undoable;
        // A setting of the application's own exists from its first mention on.
        for Change { name, .. } in std::mem::replace(&mut self.effects.settings, changes) {
            if settings::is_custom(&name) && self.settings().get(&name).is_none() {
                // It fitted when it had a value.
                _ = rookery_function::Context::set_setting(self, &name, None, false);
            }
        }
    }

    fn lock_timeout(&self) -> Option<Duration> {
        self.undoable.summary.lock_timeout
    }

    fn keeps_labels(&self) -> bool {
        self.labels.is_some()
    }

    fn is_read_only(&self) -> bool {
        self.undoable.summary.is_read_only && !self.is_committing
    }

    fn refuse_if_reading_ahead(&self) -> Result<()> {
        if self.is_reading_ahead {
            return Err(Error::unsupported("a side effect of a cursor's row that is read before its FETCH")
                .with_hint("Declare the cursor without SCROLL or WITH HOLD, or fetch its rows before the transaction writes.")
                .with_kind(rookery_value::ErrorKind::Uncatchable));
        }
        Ok(())
    }

    fn format(&self) -> rookery_runtime::format::Format {
        self.advisory_locks.backend.coordinator.format()
    }

    fn password_realm(&self) -> String {
        match self.format() >= format::Format::FIFTEEN {
            true => crate::logins::realm(self.view.user, self.advisory_locks.account),
            false => self.view.user.to_owned(),
        }
    }

    fn in_block(&self) -> bool {
        self.view.in_block
    }

    fn notify(&mut self, notice: Notice) {
        let is_wanted = self.settings().wants(notice.severity);
        let bytes = &mut self.notice_bytes[usize::from(notice.severity == Severity::Warning)];
        if !is_wanted || *bytes > NOTICE_BYTES_MAX {
            return;
        }
        *bytes += size_of::<Notice>() + format::encode(&notice).len();
        self.effects.notices.push(if *bytes <= NOTICE_BYTES_MAX {
            notice
        } else {
            let message = "the statement has raised too many messages, and the rest are left out";
            Notice::warning(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        });
    }

    fn drawn(&mut self) -> &mut Drawn {
        self.drawn.get_or_insert_with(|| self.view.drawn.clone())
    }

    fn leave(&mut self, sequel: DdlContinuation) {
        self.effects.sequel = Some(Box::new(sequel));
    }

    fn offload(&self, job: Box<dyn FnOnce() + Send>) {
        self.env.offload_boxed(job);
    }

    fn spill(&self, bytes: Vec<u8>) -> BoxFuture<'static, kv::Result<Arc<dyn Spilled>>> {
        Box::pin(self.advisory_locks.leader.spill(self.advisory_locks.account, bytes))
    }

    fn run_apart(&self, step: DdlContinuation, failures: u32) -> BoxFuture<'static, Result<()>> {
        let AdvisoryLocks { backend, leader, account, .. } = &*self.advisory_locks;
        backend.run_apart(leader, *account, step, failures, self.advisory_locks.own_transaction())
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.env.sleep(duration)
    }

    fn lock(&mut self, lock: AdvisoryLock, wait: Wait) -> BoxFuture<'_, Result<bool>> {
        let limit = self.undoable.summary.lock_timeout;
        Box::pin(async move {
            self.refuse_if_reading_ahead()?;
            self.advisory_locks.lock(lock, wait, limit).await
        })
    }

    fn unlock(&mut self, lock: AdvisoryLock) -> Result<bool> {
        self.refuse_if_reading_ahead()?;
        Ok(self.advisory_locks.unlock(lock))
    }

    fn unlock_all(&mut self) -> Result<()> {
        self.refuse_if_reading_ahead()?;
        self.advisory_locks.unlock_all();
        Ok(())
    }

    fn bar_repetition(&mut self) -> Result<()> {
        self.refuse_if_reading_ahead()?;
        self.advisory_locks.repetition.bar()
    }

    fn prolong(&mut self, lock: AdvisoryLock) -> Result<bool> {
        self.advisory_locks.prolong(lock)
    }
}

impl Sessions for Session<'_, '_> {
    fn activity(&mut self) -> BoxFuture<'_, Result<Arc<Activity>>> {
        Box::pin(async {
            if let Some(activity) = &self.activity {
                return Ok(activity.clone());
            }
            let partitions = self.advisory_locks.leader.layout().partitions().to_vec();
            let (activity, _) = self.accept(self.survey().activity(partitions).await?);
            Ok(self.activity.insert(Arc::new(activity)).clone())
        })
    }

    fn statements(&mut self) -> BoxFuture<'_, Result<Arc<[StatementStatistics]>>> {
        Box::pin(async {
            if let Some(statements) = &self.statements {
                return Ok(statements.clone());
            }
            let statements = self.accept(self.survey().statements().await?);
            Ok(self.statements.insert(statements.into()).clone())
        })
    }

    fn count_scan(&mut self, relation: Oid) {
        self.advisory_locks.backend.scans.count(self.advisory_locks.account.tenant, relation);
    }

    fn scans(&mut self, relation: Oid) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            if self.scans.is_none() {
                self.scans = Some(self.accept(self.survey().scans().await?));
            }
            Ok(self.scans.iter().filter_map(|all| all.get(&relation)).sum())
        })
    }

    fn reset_statements(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { self.survey().reset_statements().await.map(|it| self.accept(it)) })
    }

    fn interrupt(&mut self, pid: i32, how: Interruption) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async move { self.survey().interrupt(pid, how).await.map(|it| self.accept(it)) })
    }
}

impl Session<'_, '_> {
    pub fn stream_route(&self) -> crate::stream::Route {
        let AdvisoryLocks { backend, leader, account, .. } = *self.advisory_locks;
        backend.route_from(leader, account)
    }
}

impl rookery_function::Context for Session<'_, '_> {
    fn settings(&self) -> &value::Settings {
        &self.undoable.for_values
    }

    fn effort(&mut self) -> &mut Effort {
        &mut self.effort
    }

    fn statement_start(&self) -> Timestamp {
        Timestamp::from_unix_micros(self.statement_start.0)
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp::from_unix_micros(self.env.wall_clock().0)
    }

    fn latest_tick(&mut self) -> Option<&mut i64> {
        Some(&mut self.latest_tick)
    }

    fn fill_random(&mut self, bytes: &mut [u8]) {
        self.env.fill_random(bytes);
    }

    fn database(&self) -> &str {
        self.view.database
    }

    fn user(&self) -> &str {
        self.view.user
    }

    fn backend_pid(&self) -> i32 {
        self.view.pid
    }

    fn setting(&self, name: &str) -> Option<String> {
        self.settings().get(name).map(String::from)
    }

    fn set_setting(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<String> {
        if settings::is_transaction_mode(name) {
            let message = format!("{name} must be set before any query");
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        if name == IDEMPOTENCY_KEY {
            let key = settings::check_idempotency_key(value, local)?;
            if self
                .undoable
                .idempotency_key
                .replace(key.to_owned())
                .is_some_and(|other| other != key)
            {
                return Err(Error::unsupported("setting two idempotency keys in one statement"));
            }
        }
        let before = self.settings();
        let value = before.admit(name, value)?;
        let initial = || match name {
            "session_authorization" if before.explicit(settings::LOGIN).is_some() => {
                before.explicit(name)
            }
            "session_authorization" => Some(self.view.user),
            _ => before.initial(name),
        };
        let mut changed = before.with(name, value.as_deref().or_else(initial))?;
        if let ("session_authorization", None, Some(role)) = (name, &value, before.initial("role"))
        {
            changed = changed.with("role", Some(role))?;
        }
        let shown = changed.get(name).unwrap_or_default().to_owned();
        self.undoable.for_values = changed.for_values(self.undoable.for_values.now)?;
        if matches!(name, "search_path" | "role" | "session_authorization") {
            self.undoable.search_path =
                search_path(self.view, changed.borrowed(), changed.summary().has_role);
            self.undoable.renamed_role = None;
        }
        // A new default is for later transactions.
        self.undoable.summary =
            Summary { is_read_only: self.undoable.summary.is_read_only, ..changed.summary() };
        self.undoable.changed = Some(changed);
        // Only the last change of each kind counts, which bounds them as the settings are bounded.
        self.effects.settings.retain(|change| change.name != name || change.local != local);
        self.effects.settings.push(Change { name: name.to_owned(), value, local });
        Ok(shown)
    }
}
