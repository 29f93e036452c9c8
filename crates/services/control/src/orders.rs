//! Keeping an order that its caller has given up from taking effect later.
//!
//! An *order* is a request to a directory that changes something for a caller of the API. Copies of
//! it may wait at a paused node for any time, while the caller is told to try again, and goes on.
//!
//! ORDER-1. Every order has an id, and names its [`Call`], which is open at the node that took it from
//!     the caller until that node answers. The name stays the same however the call is relayed.
//! ORDER-2. A directory commits an order only if that node confirms that the call is open, and asks
//!     while it holds the order's locks (`directory/authority.rs`). So whatever the caller orders
//!     after its answer comes later in the order of changes.
//! ORDER-3. The commit records the id, so a second copy changes nothing even while the call is open.
//! ORDER-4. A caller may leave without a trace, as one behind a proxy does. So a node that has stood
//!     still or been cut off confirms no call that may have waited meanwhile, and the caller, if it is
//!     still there, sends it again.
//! ORDER-5. However short the wait, a call is refused if one that reached its own node's socket later has
//!     changed the same subject, since that may be its caller's next (`directory/precedence.rs`).
//! ORDER-6. A call that is held up before it reaches any node looks new. So its caller may name the id of
//!     the database that it means, and it then acts on no other of that name.
//!
//! ORDER-4 and ORDER-5 read steady clocks, and only to refuse.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_layout::TenantId;
use rookery_runtime::{CellId, Moment, NodeInfo, format};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::calls::CHANGE_PATIENCE;
use crate::cells::CellRequest;
use crate::directory::Request;
use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;
use crate::record::TenantRecord;
use crate::{Control, Error, Result};

/// A node that has not looked at its calls for this long has stood still. Its links last no longer.
pub const STALL_MIN: Duration = Duration::from_secs(1);
/// How long it then takes to read what has been waiting in its sockets.
pub const BACKLOG_TIME: Duration = Duration::from_secs(1);
const CONFIRMATIONS_MAX: usize = 3;

tokio::task_local! {
    static CURRENT: Call;
    /// ORDER-6.
    pub static MEANT: String;
}

/// ORDER-6. `id` is that of the database which has the name now.
pub fn check_meant(name: &str, id: Option<TenantId>) -> Result<()> {
    if MEANT.try_with(|meant| id.is_none_or(|id| *meant != id.to_string())).unwrap_or(false) {
        return Err(Error::Mismatch(format!(
            "database {name:?} is not the one that was meant, which may have been dropped"
        )));
    }
    Ok(())
}

/// One call of the API, at the node that took it from the caller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub node: NodeInfo,
    pub number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Order {
    pub id: u64,
    pub call: Call,
}

/// When a request reached this node's socket, at the latest. It is among the request's extensions.
#[derive(Clone, Copy)]
pub struct Arrival(pub Moment);

/// What a node says of a call that is about to take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmation {
    /// With the time since it arrived, if it came over a connection.
    Open(Option<Duration>),
    /// It arrived longer ago than the asker allows.
    TooOld,
    Abandoned,
}

/// The calls that are open at this node. There are no more than its API has connections.
pub struct Calls(Mutex<State>);

struct State {
    open: BTreeMap<u64, Standing>,
    looked_at: Moment,
    backlog_read_at: Moment,
}

struct Standing {
    caller: Caller,
    was_confirmed: bool,
    is_overtaken: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Caller {
    /// A task of this process, which cannot leave without closing the call.
    Inside,
    /// With the time of its arrival.
    Outside(Moment),
    /// ORDER-4.
    MayHaveLeft,
}

/// Keeps a call open until it is dropped.
pub struct OpenCall {
    calls: Arc<Calls>,
    pub call: Call,
}

/// An order as it is sent.
pub struct Issued {
    pub request: Request,
    /// For an order that no call of the HTTP API has given.
    _call: Option<OpenCall>,
}

impl Call {
    /// The one that this task works for.
    pub fn current() -> Option<Call> {
        CURRENT.try_with(Call::clone).ok()
    }

    /// Makes every order that `work` gives one of this call.
    pub async fn scope<T>(self, work: impl Future<Output = T>) -> T {
        CURRENT.scope(self, work).await
    }
}

impl Calls {
    pub fn new(now: Moment) -> Arc<Calls> {
        let state = State { open: BTreeMap::new(), looked_at: now, backlog_read_at: now };
        Arc::new(Calls(Mutex::new(state)))
    }

    /// To be called several times within [`STALL_MIN`].
    pub fn look(&self, now: Moment) {
        self.0.lock().look(now);
    }

    /// For a node that was cut off, and is back.
    pub fn doubt_open_calls(&self) {
        self.0.lock().doubt_open_calls();
    }

    pub fn confirm(&self, number: u64, age_max: Option<Duration>, now: Moment) -> Confirmation {
        let mut state = self.0.lock();
        state.look(now);
        let Some(standing) = state.open.get_mut(&number) else { return Confirmation::Abandoned };
        let age = match standing.caller {
            Caller::Inside => None,
            Caller::Outside(arrived_at) => Some(now - arrived_at),
            Caller::MayHaveLeft => return Confirmation::Abandoned,
        };
        standing.is_overtaken = age.zip(age_max).is_some_and(|(age, age_max)| age > age_max);
        standing.was_confirmed |= !standing.is_overtaken;
        if standing.is_overtaken { Confirmation::TooOld } else { Confirmation::Open(age) }
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.0.lock().open.keys().copied().collect()
    }

    fn open(self: &Arc<Self>, call: Call, mut caller: Caller, now: Moment) -> OpenCall {
        let mut state = self.0.lock();
        state.look(now);
        if caller != Caller::Inside && now < state.backlog_read_at {
            caller = Caller::MayHaveLeft;
        }
        state
            .open
            .insert(call.number, Standing { caller, was_confirmed: false, is_overtaken: false });
        OpenCall { calls: self.clone(), call }
    }
}

impl State {
    fn look(&mut self, now: Moment) {
        if now >= self.looked_at + STALL_MIN {
            self.backlog_read_at = now + BACKLOG_TIME;
            self.doubt_open_calls();
        }
        self.looked_at = now.max(self.looked_at);
    }

    fn doubt_open_calls(&mut self) {
        let outside = self.open.values_mut().filter(|it| it.caller != Caller::Inside);
        outside.for_each(|standing| standing.caller = Caller::MayHaveLeft);
    }
}

impl OpenCall {
    /// Whether ORDER-4 or ORDER-5 has kept it from taking effect, so that any call may be sent again.
    pub fn is_void(&self) -> bool {
        let standing = &self.calls.0.lock().open[&self.call.number];
        standing.is_overtaken || standing.caller == Caller::MayHaveLeft && !standing.was_confirmed
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.calls.0.lock().open.remove(&self.call.number);
    }
}

impl Agent {
    /// For a call that has come over a connection.
    pub fn take_call(&self, arrival: Option<Arrival>) -> OpenCall {
        self.open_call(Caller::Outside(arrival.map_or(self.cluster.env().now(), |it| it.0)))
    }

    fn open_call(&self, caller: Caller) -> OpenCall {
        let env = self.cluster.env();
        self.calls.open(Call { node: self.me(), number: env.random_u64() }, caller, env.now())
    }

    /// The one that this task works for, or else a new one, which is open while the result is kept.
    pub fn current_call(&self) -> (Call, Option<OpenCall>) {
        Call::current().map(|call| (call, None)).unwrap_or_else(|| {
            let own = self.open_call(Caller::Inside);
            (own.call.clone(), Some(own))
        })
    }

    /// ORDER-1. Keep the result for as long as the answer is awaited.
    pub fn issue(&self, request: &Request) -> Issued {
        let (call, own) = self.current_call();
        let order = Box::new(Order { id: self.cluster.env().random_u64(), call });
        Issued { request: Request::Order { order, request: format::encode(request) }, _call: own }
    }

    /// Succeeds only if the call was still open at some moment after this was asked. `age_max` is
    /// read anew for each attempt, since a question that is slow to arrive makes a call seem older.
    pub async fn confirm(
        &self,
        Call { node, number }: &Call,
        age_max: impl Fn() -> Option<Duration>,
    ) -> Result<Option<Duration>> {
        for _ in 0..CONFIRMATIONS_MAX {
            match self
                .send_errand(node, &CellRequest::Confirm(*number, age_max()), PATIENCE)
                .await?
            {
                Confirmation::Open(age) => return Ok(age),
                Confirmation::TooOld => {}
                Confirmation::Abandoned => break,
            }
        }
        Err(Error::Abandoned(format!(
            "the call was held up at node {} for so long that its caller may have gone on; try again",
            node.name
        )))
    }
}

impl Control {
    /// Gives an order to this cell's directory.
    pub(crate) async fn order<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let cell = self.cell().unwrap_or(CellId::FIRST);
        self.agent.ask_directory(cell, request, CHANGE_PATIENCE).await
    }

    /// For a change to a database that is recorded elsewhere than under its name, before it is made.
    pub(crate) async fn vouch_for(&self, record: &TenantRecord) -> Result<()> {
        self.order(&Request::Vouch { name: record.name.to_string(), id: record.id }).await
    }
}

#[cfg(test)]
mod tests {
    use rookery_runtime::NodeId;

    use super::*;

    #[test]
    fn a_node_that_has_stood_still_confirms_no_call_that_may_have_waited_meanwhile() {
        let at = |millis| Moment(Duration::from_millis(millis));
        let calls = Calls::new(at(0));
        let open = |number, caller, millis| {
            let (name, address) = Default::default();
            let node = NodeInfo { id: NodeId(1), name, zone: None, address, cell: None };
            calls.open(Call { node, number }, caller, at(millis))
        };
        let confirm =
            |number, millis| calls.confirm(number, None, at(millis)) != Confirmation::Abandoned;
        let (inside, outside) = (open(1, Caller::Inside, 0), open(2, Caller::Outside(at(0)), 0));
        assert!(confirm(2, 500));

        let unread = open(3, Caller::Outside(at(5000)), 5000);
        assert_eq!([1, 2, 3].map(|it| confirm(it, 5000)), [true, false, false]);
        assert_eq!([&inside, &outside, &unread].map(OpenCall::is_void), [false, false, true]);

        calls.look(at(5500));
        let later = open(4, Caller::Outside(at(6000)), 6000);
        assert_eq!([3, 4].map(|it| confirm(it, 6000)), [false, true]);
        drop(later);
        assert!(!confirm(4, 6000));
    }
}
