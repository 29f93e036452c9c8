//! Ending a connection whose tenant is now led elsewhere, so that its pool opens one there (R15).
//!
//! PostgreSQL's protocol has no way to ask a client to connect again, and most pools hand a closed
//! connection to the application, which then sees an error. So each [`Way`] is used only with the
//! clients that absorb it, and other connections stay. See `journal/retiring-connections.md`.
//!
//! RETIRE-1. Only between transactions, and with nothing of the client's half read.
//! RETIRE-2. Never a session that has state which a new one would lack.
//! RETIRE-3. Only a session that came by the name, once caches have forgotten the old answer (`pool`).
//! RETIRE-4. One connection of a pool at a time.
//! RETIRE-5. At a leader of a split tenant, only what it has beyond its share, and ever less often if they come back.
//! RETIRE-6. Or a session that keeps to another node's rows, and is then steered there. A pool has credit for only
//!           a few of those, and gets more as sessions turn out to be at their rows. Such a session stays.
//!
//! RETIRE-7. A node that stops must end them all, so no session may opt out, and each goes in the way that is least
//!           likely to meet a request. Those that have state, or that find no such moment, are ended last of all.
//! RETIRE-8. A node that is to be switched off *evicts* the pools that stay, by the autopilot's leave. Then any session
//!           is ended that has not opted out, and has nothing which a new one could not get again.
//! RETIRE-9. No call fails for a write that has committed. While its `checkout` may be open, a session is ended only
//!           in place of its next write, which does not run, or once it has fallen silent.
//!
//! A node that is cut off from a tenant can do nothing for its sessions, not even a reset, so it keeps only RETIRE-1 and
//! ends all that came by the name.

mod affinity;
mod checkout;
mod habits;
mod pool;

use std::time::Duration;

use rookery_backend::resend::{is_among, words};
use rookery_backend::settings::{RETIRE_CONNECTION, Settings};
use rookery_budget::prefetch::Lines;
use rookery_control::api::RetirePolicy;
use rookery_runtime::{Env, Moment, NodeId};
use rookery_syntax::Class;
use rookery_value::{Error, Result, SqlState};

use self::affinity::Affinity;
pub use self::checkout::Checkout;
use self::habits::{ClientProfile, Driver, is_check};
pub use self::pool::{Membership, Pools};
use crate::session::Session;
use crate::statements::command::is_remote;

/// A request that crosses the closing on the wire fails. After this long one is unlikely to.
const IDLE_MIN: Duration = Duration::from_secs(5);
/// At a node that stops, for a client that goes on with its connection after most answers.
const LEAVING_IDLE_MIN: Duration = Duration::from_millis(500);
/// Half the limit. At a slow node, a transaction that takes longer is worse than an error once.
const SLOW_TRANSACTION: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    /// The query with which a pool checks a connection, before it lends it, gets FATAL 57P01.
    AtCheck,
    /// FATAL 57P01 follows in the same packet as the answer to a COMMIT.
    AfterCommit,
    /// The same, after any transaction. No pool absorbs that, so it is the last resort.
    AfterTransaction,
    /// FATAL 57P01 comes unasked.
    WhenIdle,
}

/// What is kept for a session that came by the name.
pub struct Retirement {
    pool: Membership,
    habits: ClientProfile,
    affinity: Affinity,
    /// The other node that has its rows.
    better_at: Option<NodeId>,
    has_been_at_its_rows: bool,
    /// The settings with which it began its work. A pool would give a new session the same.
    setup: Option<Settings>,
    has_prepared_by_sql: bool,
    /// Since its last ReadyForQuery, if nothing has come after that.
    idle_since: Option<Moment>,
    /// When the client last ended such a silence.
    busy_since: Moment,
}

impl Retirement {
    pub fn new(pool: Membership) -> Box<Retirement> {
        let (habits, setup, has_prepared_by_sql, idle_since, busy_since) = Default::default();
        Box::new(Retirement {
            pool,
            habits,
            affinity: Affinity::default(),
            better_at: None,
            has_been_at_its_rows: false,
            setup,
            has_prepared_by_sql,
            idle_since,
            busy_since,
        })
    }

    pub fn lines(&self) -> [Lines; 3] {
        [Lines::of(self), self.pool.lines(), self.habits.lines()]
    }

    pub fn note_message(&mut self, env: &dyn Env) {
        if let Some(since) = self.idle_since.take() {
            self.busy_since = env.now();
            self.habits.note_silence(self.busy_since - since);
        }
    }

    pub fn note_statement_name(&mut self, name: &str) {
        self.habits.note_statement_name(name);
    }

    /// For a statement that has succeeded, and left the session with these settings.
    pub fn note_statement(
        &mut self,
        class: &Class,
        text: &str,
        as_written: &str,
        settings: &Settings,
    ) {
        self.habits.note_statement(class, as_written);
        if self.habits.driver == Some(Driver::TokioPostgres) {
            self.habits.note_sequence(class, text);
        }
        self.has_prepared_by_sql |= matches!(class, Class::Prepare { .. });
        let only_sets = || {
            text.contains("set_config")
                && !words(text).any(|word| is_among(word, &["from", "into"]))
        };
        let is_work = || match class {
            Class::DeclareCursor { .. } | Class::Execute { .. } | Class::Fetch { .. } => true,
            _ => is_remote(class) && !is_check(class, as_written) && !only_sets(),
        };
        if self.setup.is_none() && is_work() {
            self.setup = Some(settings.clone());
        }
    }

    fn note_rows_at(&mut self, node: NodeId, me: NodeId) {
        self.affinity.note(node);
        self.better_at = self.affinity.node().filter(|&it| it != me);
        if self.is_at_its_rows() && !std::mem::replace(&mut self.has_been_at_its_rows, true) {
            self.pool.note_session_at_its_rows();
        }
    }

    fn is_at_its_rows(&self) -> bool {
        self.affinity.node().is_some() && self.better_at.is_none()
    }

    fn suits(&self, way: Way) -> bool {
        let Retirement { pool, habits, .. } = self;
        // Its blocking twin does not watch its socket, but that one's pool checks.
        let watches_socket = || {
            habits.driver == Some(Driver::TokioPostgres)
                && !habits.is_checked()
                && pool.has_siblings()
        };
        match way {
            Way::AtCheck => habits.is_checked() || pool.has_siblings(),
            Way::AfterCommit => habits.ends_checkout() && watches_socket(),
            Way::WhenIdle => watches_socket(),
            Way::AfterTransaction => {
                let took = self.idle_since.map(|ended| ended - self.busy_since);
                pool.is_urgent() && took > Some(SLOW_TRANSACTION)
            }
        }
    }

    /// RETIRE-7.
    fn suits_leaving(&self, way: Way) -> bool {
        let habits = &self.habits;
        let has_better = habits.is_checked_often();
        match way {
            Way::AfterTransaction => !has_better && habits.is_about_to_pause(),
            Way::AfterCommit => !has_better && habits.ends_checkout(),
            Way::WhenIdle => true,
            Way::AtCheck => self.suits(way),
        }
    }

    /// Whether one of the ways that it absorbs would come up before long.
    fn would_follow(&self) -> bool {
        self.habits.is_checked_often() && self.habits.driver != Some(Driver::Pgx)
            || self.suits(Way::WhenIdle) && self.habits.has_ended_a_checkout()
    }
}

impl Session {
    /// Ends the session in place of this statement, if it is a pool's check and the time has come.
    pub fn retire_at_check(&self, class: &Class, text: &str) -> Result<()> {
        let Some(retirement) = self.misplaced() else { return Ok(()) };
        let is_alone = !self.block.is_shared()
            && !self.remote.is_begun()
            && self.client.ahead().all(|(tag, _)| tag == b'S');
        // At a node that stops, a ping that fails does less harm than a request would.
        let is_check = retirement.habits.is_pools_check(class, text)
            || *class == Class::Empty && retirement.pool.must_leave();
        let is_due = is_check && is_alone;
        if is_due && self.takes_turn(Way::AtCheck) { Err(self.retired()) } else { Ok(()) }
    }

    /// RETIRE-9. Ends the session in place of a write, a BEGIN or one of many queries, if it could not be ended behind the last answer.
    pub fn retire_before_work(&self) -> Result<()> {
        let is_due = self.checkout.goes_on()
            && !self.block.is_explicit()
            && !self.remote.is_begun()
            && !self.remote.may_owe_outcome()
            && self.client.ahead().all(|(tag, _)| tag == b'S');
        if is_due && self.seat.signal.is_closed() {
            return Err(crate::shutting_down());
        }
        if is_due && self.takes_turn(Way::AfterTransaction) { Err(self.retired()) } else { Ok(()) }
    }

    /// Call it with ReadyForQuery in the output. An error ends the session in the same packet.
    pub fn retire_when_ready(&mut self) -> Result<()> {
        let Some(retirement) = &mut self.retirement else { return Ok(()) };
        let has_committed = retirement.habits.take_commit();
        if self.block.is_under_way() {
            return Ok(());
        }
        let now = self.gateway.env.now();
        retirement.idle_since = Some(now);
        if let Some(node) = self.remote.take_node_of_rows() {
            retirement.note_rows_at(node, self.gateway.cluster.network().me());
        }
        self.count_transaction(now);
        let is_retired = self.misplaced().is_some()
            && self.client.is_silent()
            && (has_committed && self.takes_turn(Way::AfterCommit)
                || !self.checkout.may_be_open() && self.takes_turn(Way::AfterTransaction));
        if is_retired { Err(self.retired()) } else { Ok(()) }
    }

    /// Call it while waiting for the client, which has sent nothing.
    pub fn retire_when_idle(&self) -> Result<()> {
        let Some(Retirement { pool, habits, idle_since: Some(since), .. }) =
            self.retirement.as_deref()
        else {
            return Ok(());
        };
        pool.set_refusal(self.refuses_eviction());
        if pool.is_cut_off() && self.retire_policy() != RetirePolicy::Off {
            let message = "terminating connection because this node is cut off from its database";
            return Err(Error::new(SqlState::ADMIN_SHUTDOWN, message).with_hint("Connect again."));
        }
        let idle_min = || match pool.must_leave() && !habits.mostly_pauses() {
            true => LEAVING_IDLE_MIN,
            false => IDLE_MIN,
        };
        let is_idle = pool.is_misplaced() && self.gateway.env.now() - *since >= idle_min();
        let is_retired = is_idle && self.client.is_silent() && self.takes_turn(Way::WhenIdle);
        if is_retired { Err(self.retired()) } else { Ok(()) }
    }

    /// Tells the autopilot where connections are, and whether they would follow a leader.
    fn count_transaction(&self, now: Moment) {
        let Some(retirement) = &self.retirement else { return };
        let would_follow = match self.retire_policy() {
            RetirePolicy::Auto => retirement.would_follow(),
            policy => policy == RetirePolicy::Always,
        };
        retirement.pool.set_refusal(self.refuses_eviction());
        let is_retirable = would_follow && !self.has_state(retirement);
        retirement.pool.count_transaction(!is_retirable && retirement.pool.has_outlived_pool(now));
    }

    fn retire_policy(&self) -> RetirePolicy {
        let own = self.settings.current().explicit(RETIRE_CONNECTION).and_then(RetirePolicy::named);
        own.unwrap_or(self.remote.retire_policy())
    }

    fn misplaced(&self) -> Option<&Retirement> {
        self.retirement.as_deref().filter(|it| it.pool.is_misplaced() || it.better_at.is_some())
    }

    fn takes_turn(&self, way: Way) -> bool {
        let Some(retirement) = self.misplaced() else { return false };
        let is_allowed = match self.retire_policy() {
            _ if retirement.pool.must_leave() => {
                retirement.suits_leaving(way)
                    || way == Way::AfterTransaction && self.checkout.is_returned()
            }
            RetirePolicy::Off => false,
            // Workers that each keep a connection look like a pool, and only balance is at stake here.
            RetirePolicy::Auto if matches!(way, Way::AfterCommit | Way::WhenIdle) => {
                retirement.suits(way) && retirement.pool.is_left_behind()
            }
            RetirePolicy::Auto => retirement.suits(way),
            RetirePolicy::Always => {
                retirement.suits(way)
                    || way == Way::WhenIdle
                    || way == Way::AfterTransaction && !retirement.would_follow()
            }
        };
        let is_evicted = retirement.pool.is_evicted()
            && matches!(way, Way::AfterTransaction | Way::WhenIdle)
            && !self.refuses_eviction();
        let takes = (is_evicted || is_allowed && !self.has_state(retirement))
            && retirement.pool.take_turn(retirement.better_at, retirement.is_at_its_rows());
        if takes {
            self.gateway.connections.count_retirement();
        }
        takes
    }

    fn refuses_eviction(&self) -> bool {
        self.has_work_under_way() || self.retire_policy() == RetirePolicy::Off
    }

    fn has_work_under_way(&self) -> bool {
        self.temporary_schema.is_some() || self.remote.holds_locks() || self.portals.holds_rows()
    }

    fn has_state(&self, retirement: &Retirement) -> bool {
        self.has_work_under_way()
            || self.listening.is_some()
            || retirement.has_prepared_by_sql
            || retirement
                .setup
                .as_ref()
                .is_some_and(|setup| !setup.is_like(self.settings.lasting()))
    }

    fn retired(&self) -> Error {
        if self.retirement.as_ref().is_some_and(|it| it.pool.must_leave()) {
            return crate::shutting_down().with_detail("No transaction was open.");
        }
        let cause = match self.retirement.as_ref().map(|it| &it.pool) {
            Some(pool) if pool.is_crowded() => "its database's other nodes have fewer",
            Some(pool) if pool.is_evicted() => "this node is being switched off",
            _ => "its database is now led by another node",
        };
        Error::new(SqlState::ADMIN_SHUTDOWN, format!("terminating connection because {cause}"))
            .with_detail("No transaction was open.")
            .with_hint(format!("Connect again, or set {RETIRE_CONNECTION} to off."))
    }
}
