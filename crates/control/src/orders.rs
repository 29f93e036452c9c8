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
//!     still there, sends it again. This alone reads a clock, and only to refuse.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_runtime::{CellId, Moment, NodeInfo, format};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::agent::Agent;
use crate::calls::CHANGE_PATIENCE;
use crate::cells::Errand;
use crate::directory::Request;
use crate::upkeep::PATIENCE;
use crate::{Control, Error, Result};

/// A node that has not looked at its calls for this long has stood still. Its links last no longer.
pub const STALL_MIN: Duration = Duration::from_secs(1);
/// How long it then takes to read what has been waiting in its sockets.
pub const BACKLOG_TIME: Duration = Duration::from_secs(1);

tokio::task_local! {
    static CURRENT: Call;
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

/// The calls that are open at this node. There are no more than its API has connections.
pub struct Calls(Mutex<State>);

struct State {
    open: BTreeMap<u64, Standing>,
    looked_at: Moment,
    backlog_read_at: Moment,
}

#[derive(Default)]
struct Standing {
    caller: Caller,
    was_confirmed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Caller {
    /// A task of this process, which cannot leave without closing the call.
    #[default]
    Inside,
    Outside,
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

    pub fn confirm(&self, number: u64, now: Moment) -> bool {
        let mut state = self.0.lock();
        state.look(now);
        let awaited = state.open.get_mut(&number).filter(|it| it.caller != Caller::MayHaveLeft);
        awaited.map(|standing| standing.was_confirmed = true).is_some()
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.0.lock().open.keys().copied().collect()
    }

    fn open(self: &Arc<Self>, call: Call, mut caller: Caller, now: Moment) -> OpenCall {
        let mut state = self.0.lock();
        state.look(now);
        if caller == Caller::Outside && now < state.backlog_read_at {
            caller = Caller::MayHaveLeft;
        }
        state.open.insert(call.number, Standing { caller, was_confirmed: false });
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
        let outside = self.open.values_mut().filter(|it| it.caller == Caller::Outside);
        outside.for_each(|standing| standing.caller = Caller::MayHaveLeft);
    }
}

impl OpenCall {
    /// Whether ORDER-4 has made certain that it changes nothing, so that any call may be sent again.
    pub fn is_void(&self) -> bool {
        let standing = &self.calls.0.lock().open[&self.call.number];
        standing.caller == Caller::MayHaveLeft && !standing.was_confirmed
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.calls.0.lock().open.remove(&self.call.number);
    }
}

impl Agent {
    /// For a call that has come over a connection.
    pub fn take_call(&self) -> OpenCall {
        self.open_call(Caller::Outside)
    }

    fn open_call(&self, caller: Caller) -> OpenCall {
        let env = self.cluster.env();
        self.calls.open(Call { node: self.me(), number: env.random_u64() }, caller, env.now())
    }

    /// ORDER-1. Keep the result for as long as the answer is awaited.
    pub fn issue(&self, request: &Request) -> Issued {
        let (call, own) = Call::current().map(|call| (call, None)).unwrap_or_else(|| {
            let own = self.open_call(Caller::Inside);
            (own.call.clone(), Some(own))
        });
        let order = Box::new(Order { id: self.cluster.env().random_u64(), call });
        Issued { request: Request::Order { order, request: format::encode(request) }, _call: own }
    }

    /// Succeeds only if the call was still open at some moment after this was asked.
    pub async fn confirm(&self, Call { node, number }: &Call) -> Result<()> {
        let is_open: bool = self.send_errand(node, &Errand::Confirm(*number), PATIENCE).await?;
        is_open.then_some(()).ok_or_else(|| {
            Error::Abandoned(format!(
                "the call was held up at node {} for so long that its caller may have gone on; \
                 try again",
                node.name
            ))
        })
    }
}

impl Control {
    /// Gives an order to this cell's directory.
    pub(crate) async fn order<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let cell = self.cell().unwrap_or(CellId::FIRST);
        self.agent.ask_directory(cell, request, CHANGE_PATIENCE).await
    }

    /// For a change that no directory commits, just before it is made.
    pub(crate) async fn confirm_call(&self) -> Result<()> {
        match Call::current() {
            Some(call) => self.agent.confirm(&call).await,
            None => Ok(()),
        }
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
        let (inside, outside) = (open(1, Caller::Inside, 0), open(2, Caller::Outside, 0));
        assert!(calls.confirm(2, at(500)));

        let unread = open(3, Caller::Outside, 5000);
        assert_eq!([1, 2, 3].map(|it| calls.confirm(it, at(5000))), [true, false, false]);
        assert_eq!([&inside, &outside, &unread].map(OpenCall::is_void), [false, false, true]);

        calls.look(at(5500));
        let later = open(4, Caller::Outside, 6000);
        assert_eq!([3, 4].map(|it| calls.confirm(it, at(6000))), [false, true]);
        drop(later);
        assert!(!calls.confirm(4, at(6000)));
    }
}
