//! What a statement knows of its connection. The connection is at a gateway and the statement at
//! a leader that may change, so all of this travels with each request.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_kv::{self as kv, Spilled, Wait};
use rookery_runtime::format::Format;
use rookery_value::{Notice, Result, Settings};
use serde::{Deserialize, Serialize};

use crate::activity::Sessions;
use crate::catalog::Oid;
use crate::{AdvisoryLock, DdlContinuation};

pub trait Session:
    rookery_function::Context + Sessions + crate::stream::Slots + Send + Sync
{
    /// Schema names, unquoted.
    fn search_path(&self) -> &Arc<[String]>;

    /// The same for another role than the session's. `None` is the database's owner.
    fn search_path_of(&self, role: Option<&str>) -> Arc<[String]>;

    /// The one at the Bind of the statement that now begins, if it has been set since.
    fn bound_search_path(&self) -> Option<Arc<[String]>>;

    /// Until this is called, that stands in for [`Session::search_path`].
    fn end_planning(&mut self);

    /// `None` if the database's owner has logged in, and has set no role.
    fn identity(&self) -> Option<crate::Identity<'_>>;

    /// Tells it what its current role is called now.
    fn rename_role(&mut self, name: &str);

    /// All the settings that make its identity.
    fn save_identity(&self) -> Vec<(&'static str, Option<String>)>;

    /// Sets those again, as SET LOCAL would, but to the very roles that they were.
    fn restore_identity(&mut self, saved: &[(&'static str, Option<String>)]) -> Result<()>;

    /// What a SET without LOCAL has last made of a setting in this step, if there was one. `None` within is a RESET.
    fn lasting_change(&self, name: &str) -> Option<Option<String>>;

    /// The name and the value of each, as SHOW ALL gives them.
    fn all_settings(&self) -> Vec<DescribedSetting>;

    /// The names of the application's own that it has.
    fn custom_settings(&self) -> Vec<String>;

    /// What the literals of the statement that now begins are read by. Those of a prepared one keep their
    /// meaning for as long as its plan has the same [`basis`](crate::Prepared::basis).
    fn literal_settings(&mut self, basis: u64) -> Result<Settings>;

    /// Whether the statement that now begins is a prepared one with [labels](crate::Context::labels_of).
    fn keeps_labels(&self) -> bool;

    fn is_read_only(&self) -> bool;

    /// Call it before any effect that a client could notice. A row of a cursor that is made before its FETCH may have none.
    fn refuse_if_reading_ahead(&self) -> Result<()>;

    /// The one value that `SET name TO a, b` means.
    fn joined_value(&self, name: &str, values: &[String]) -> Result<String>;

    /// As SHOW would give it, if the setting can have it.
    fn shown_value(&self, name: &str, value: &str) -> Result<String>;

    /// Both of those.
    fn setting_value(&self, name: &str, values: &[String]) -> Result<String> {
        self.shown_value(name, &self.joined_value(name, values)?)
    }

    /// Earlier releases took, and stored, values out of range for the settings that change nothing. Those are passed over.
    fn is_out_of_range(&self, name: &str, value: &str) -> bool {
        self.shown_value(name, value)
            .is_err_and(|it| it.state == rookery_value::SqlState::INVALID_PARAMETER_VALUE)
            && name != "timezone"
    }

    /// For undoing what `set_config` does from here on, within this statement.
    fn save_settings(&self) -> Box<dyn Any + Send>;

    fn restore_settings(&mut self, saved: Box<dyn Any + Send>);

    fn lock_timeout(&self) -> Option<Duration> {
        None
    }

    /// The one in force in the cluster. Nothing that needs a later one may be stored.
    fn format(&self) -> Format;

    /// What a role's password is bound to, so that it opens no copy of the database.
    fn password_realm(&self) -> String;

    /// Whether the statement stands between BEGIN and COMMIT, or among others in one query.
    fn in_block(&self) -> bool;

    fn notify(&mut self, notice: Notice);

    /// To be kept for the next request.
    fn drawn(&mut self) -> &mut Drawn;

    /// Has the statement go on, in another transaction, once this one has committed.
    fn leave(&mut self, sequel: DdlContinuation);

    /// Takes a step in a transaction of its own, which has committed if this succeeds. `failures` counts the attempts at it.
    fn run_apart(&self, step: DdlContinuation, failures: u32) -> BoxFuture<'static, Result<()>>;

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Starts a job on another thread.
    fn offload(&self, job: Box<dyn FnOnce() + Send>);

    /// Puts a block on disk, within the tenant's limit.
    fn spill(&self, bytes: Vec<u8>) -> BoxFuture<'static, kv::Result<Arc<dyn Spilled>>>;

    /// Takes an advisory lock that outlasts the transaction. False only under [`Wait::No`].
    fn lock(&mut self, lock: AdvisoryLock, wait: Wait) -> BoxFuture<'_, Result<bool>>;

    /// Undoes one `lock`, and says whether there was one.
    fn unlock(&mut self, lock: AdvisoryLock) -> Result<bool>;

    fn unlock_all(&mut self) -> Result<()>;

    /// Call it before doing what no rollback undoes, and what must not be done twice.
    fn bar_repetition(&mut self) -> Result<()>;

    /// Whether the session has the lock. If so, it keeps it at least until the transaction ends.
    fn prolong(&mut self, lock: AdvisoryLock) -> Result<bool>;
}

/// What `currval` and `lastval` remember.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drawn {
    pub(crate) values: BTreeMap<Oid, i64>,
    pub(crate) last: Option<Oid>,
}

/// A row of `pg_settings`.
pub struct DescribedSetting {
    pub name: &'static str,
    /// These two are bare numbers, if there is a unit.
    pub value: String,
    pub default: String,
    pub unit: Option<&'static str>,
    /// `vartype`.
    pub kind: &'static str,
    pub choices: Vec<&'static str>,
    pub is_fixed: bool,
}
