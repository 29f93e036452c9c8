//! One link, from its handshake to its end.
//!
//! One task reads and writes. Senders only queue, and the task sends all that
//! has gathered in one write, so the busier a link is, the fewer system calls a frame costs.
//!
//! Each end tells the other its [`Stance`] whenever that changes. So both agree on whether they are
//! near, and a far link is closed only once neither needs it.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::{FutureExt, OptionFuture, pending, poll_fn};
use rookery_budget::Budget;
use rookery_runtime::panic::Mutex;
use rookery_runtime::{
    CallError, Caller, CellId, FAR_IDLE_MAX, Link, MESSAGE_BYTES_MAX, Network, NodeId, NodeInfo,
    ServiceId, format,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};

use super::TcpNetwork;
use super::failure_detector::{FailureDetector, Outlook, TICK, Traffic, Verdict};
use super::frame::{CallId, Flow, Inbox, Kind, Outbox, TURN_BYTES_MAX};
use super::replay::{ACKNOWLEDGED_BYTES_MIN, ReplayBuffer};
use super::resumption::{LinkToken, Resumption};
use super::secure::Stream;
use crate::threads::express::LANE;

/// This bounds the requests that wait to be sent, and the tasks and the replies that they can cause.
const OPEN_CALLS_MAX: usize = 1 << 16;
/// Two heartbeats may pass between two of the peer's.
const UNANSWERED_MESSAGES_MAX: u32 = 2;
/// Timers are rounded up to a millisecond, so huge calls get 250 MB/s at most.
const HUGE_CALL_PAUSE: Duration = Duration::from_micros(100);

type Outcome = Result<Bytes, CallError>;

pub struct Peer {
    id: NodeId,
    info: NodeInfo,
    pub link: Link,
    state: Mutex<State>,
    queued: Notify,
    was_given_up: AtomicBool,
    is_resumable: bool,
    pub resumption: Resumption,
    /// How many bytes the peer is known to have had.
    acknowledged: AtomicU64,
    heard: AtomicBool,
    spoke: AtomicBool,
    terms: Mutex<Terms>,
    is_near: AtomicBool,
}

/// What one end makes of the link.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Stance {
    cell: Option<CellId>,
    keeps: bool,
    needs: bool,
}

struct Terms {
    /// As last told.
    ours: Option<Stance>,
    theirs: Stance,
    /// The cell, or lack of one, whose other nodes the peer has been told of.
    gossiped: Option<Option<CellId>>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    open_calls: FxHashMap<CallId, oneshot::Sender<Outcome>>,
    calls_made: u64,
    /// Since a call or a message was last sent.
    idle: Duration,
    /// Sent since the peer was last heard.
    unanswered_messages: u32,
    failure_detector: FailureDetector,
}

/// How far a link has come, whichever connection carries it.
#[derive(Default)]
pub struct Progress {
    has_begun: bool,
    sent: ReplayBuffer,
    received: Received,
}

#[derive(Default)]
struct Received {
    inbox: Inbox,
    input: BytesMut,
    /// The body of a [`Kind::Cluster`], until this node has joined that.
    cluster: Option<Bytes>,
    bytes: u64,
    acknowledged: u64,
}

impl Progress {
    pub fn received_bytes(&self) -> u64 {
        self.received.bytes
    }

    /// Returns what must be sent on a new connection before any new frame.
    async fn begin(&mut self, stream: &mut Stream, mut preface: Vec<u8>) -> io::Result<Vec<u8>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            return Ok(preface);
        }
        preface.extend(self.received.bytes.to_be_bytes());
        stream.write_all(&preface).await?;
        stream.flush().await?;
        self.sent.after(stream.read_u64().await?)
    }
}

impl Peer {
    pub fn new(info: NodeInfo, token: Option<LinkToken>) -> Peer {
        let (is_resumable, resumption) = (token.is_some(), Resumption::new(token));
        let (link, state, queued, was_given_up, acknowledged, heard, spoke, is_near) =
            Default::default();
        let theirs = Stance { cell: info.cell, keeps: false, needs: true };
        let terms = Mutex::new(Terms { ours: None, theirs, gossiped: None });
        Peer {
            id: info.id,
            info,
            link,
            state,
            queued,
            was_given_up,
            is_resumable,
            resumption,
            acknowledged,
            heard,
            spoke,
            terms,
            is_near,
        }
    }

    pub fn info(&self) -> NodeInfo {
        NodeInfo { cell: self.terms.lock().theirs.cell, ..self.info.clone() }
    }

    pub fn is_near(&self) -> bool {
        self.is_near.load(Ordering::Relaxed)
    }

    /// Acts on any change in either end's stance.
    pub fn review(&self, network: &Arc<TcpNetwork>) {
        let mut terms = self.terms.lock();
        let (cell, keeps, theirs) = (network.cell(), network.far.keeps(self.id), terms.theirs);
        let is_near = keeps || theirs.keeps || CellId::are_near(cell, theirs.cell);
        self.is_near.store(is_near, Ordering::Relaxed);
        let ours = Stance { cell, keeps, needs: is_near || self.is_in_use() };
        if terms.ours.replace(ours) != Some(ours) {
            self.tell(Kind::Stance, format::encode(&ours).into());
        }
        if !ours.needs && !theirs.needs {
            self.link.sever();
        }
        let is_new_mate = cell == theirs.cell && terms.gossiped.replace(cell) != Some(cell);
        drop(terms);
        if is_new_mate {
            // Of two newcomers, the one that was entered later hears of the other.
            let peers = Vec::from_iter(network.peers.read().values().map(|it| it.info()));
            let mates = peers.into_iter().filter(|it| it.cell == cell).map(|it| it.address);
            self.tell(Kind::Addresses, format::encode(&Vec::from_iter(mates)).into());
            network.learn(vec![self.info.address.clone()]);
        }
    }

    fn is_in_use(&self) -> bool {
        let state = self.state.lock();
        state.idle < FAR_IDLE_MAX || !state.open_calls.is_empty() || self.link.holders() > 1
    }

    pub fn is_locked(&self) -> bool {
        self.state.try_lock().is_none()
    }

    #[cfg(test)]
    pub fn while_locked(&self, work: impl FnOnce()) {
        let _state = self.state.lock();
        work();
    }

    #[cfg(test)]
    pub fn has_unanswered_messages(&self) -> bool {
        self.state.lock().unanswered_messages > 0
    }

    pub fn send(&self, service: ServiceId, message: Bytes) {
        let mut state = self.state.lock();
        if state.outbox.has_room_for_message(&message) {
            state.unanswered_messages = state.unanswered_messages.saturating_add(1);
            self.push(&mut state, Kind::Message(service), message);
        }
    }

    /// The receiver is closed if the link breaks before the reply.
    ///
    /// A sound link takes every call that fits a frame, however much is queued. The peer may hold
    /// locks that only this call, or the link's end, would free.
    pub fn call(
        &self,
        service: ServiceId,
        request: Bytes,
    ) -> Result<oneshot::Receiver<Outcome>, CallError> {
        let (sender, receiver) = oneshot::channel();
        let budget = Budget::current();
        let flow = Flow(budget.as_ref().map(Budget::tenant_id));
        let mut state = self.state.lock();
        let id = CallId(state.calls_made);
        let kind = Kind::Request(service, id, flow);
        // To wait instead could be a deadlock, with every open call waiting for those locks.
        if state.open_calls.len() == OPEN_CALLS_MAX {
            self.link.sever();
        }
        if self.link.is_broken() || request.len() > MESSAGE_BYTES_MAX {
            return Err(CallError::NotSent);
        }
        state.calls_made += 1;
        state.open_calls.insert(id, sender);
        self.push_for(&mut state, kind, request, flow, budget);
        Ok(receiver)
    }

    /// See [`Network::withdraw_calls`].
    pub fn withdraw_calls(&self) -> bool {
        let Some(budget) = Budget::current() else { return false };
        let withdrawn = self.state.lock().outbox.withdraw(&budget);
        withdrawn.iter().for_each(|&id| self.finish(id, Err(CallError::NotSent)));
        !withdrawn.is_empty()
    }

    /// Queues a frame that must not be refused.
    pub fn tell(&self, kind: Kind, body: Bytes) {
        self.push(&mut self.state.lock(), kind, body);
    }

    fn push(&self, state: &mut State, kind: Kind, body: Bytes) {
        self.push_for(state, kind, body, Flow(None), None);
    }

    fn push_for(
        &self,
        state: &mut State,
        kind: Kind,
        body: Bytes,
        flow: Flow,
        budget: Option<Budget>,
    ) {
        let was_idle = state.outbox.is_empty();
        state.outbox.push(kind, body, flow, budget);
        if !matches!(kind, Kind::Ping | Kind::Pong | Kind::Stance | Kind::Received(_)) {
            state.idle = Duration::ZERO;
        }
        if was_idle {
            self.queued.notify_one();
        }
    }

    pub fn is_worth_resuming(&self) -> bool {
        self.is_resumable && !self.link.is_broken() && (self.is_near() || self.is_in_use())
    }

    pub fn is_faltering(&self) -> bool {
        !self.heard.load(Ordering::Relaxed) && self.state.lock().failure_detector.is_faltering()
    }

    pub fn was_given_up(&self) -> bool {
        self.was_given_up.load(Ordering::Relaxed)
    }

    /// Carries frames until the connection or the link breaks, and says why it did.
    pub async fn run(
        self: &Arc<Self>,
        network: &Arc<TcpNetwork>,
        mut stream: Stream,
        preface: Vec<u8>,
        progress: &mut Progress,
    ) -> io::Error {
        let traffic = async {
            let unsent = progress.begin(&mut stream, preface).await?;
            let (reader, writer) = tokio::io::split(stream);
            // The reader soon fails too, but first takes in the peer's last words, which may warn of its crash.
            let writing = self.write(writer, unsent, &mut progress.sent).then(|_| pending());
            tokio::select! {
                biased;
                never = writing => never,
                outcome = self.read(network, reader, &mut progress.received) => outcome,
            }
        };
        let Err(error) = tokio::select! {
            biased;
            () = self.link.broken() => Err(io::Error::other(
                if self.was_given_up() { "the peer fell silent" } else { "it was severed" }
            )),
            outcome = traffic => outcome,
        };
        error
    }

    /// Severing comes first, so that no call is opened after the others have been ended.
    pub fn close(&self) {
        self.link.sever();
        let state = std::mem::take(&mut *self.state.lock());
        drop(state);
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        unsent: Vec<u8>,
        sent: &mut ReplayBuffer,
    ) -> io::Result<Infallible> {
        writer.write_all(&unsent).await?;
        drop(unsent);
        // That is flushed with the first turn, whose signal the last connection may have taken.
        self.queued.notify_one();
        let (mut output, mut pause) = (Vec::new(), None);
        loop {
            // Whatever else is ready to run goes first, and may add to this write.
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(pause.as_mut()) => {
                    pause = None;
                    self.state.lock().outbox.resume();
                }
                () = self.queued.notified() => {}
            }
            {
                let outbox = &mut self.state.lock().outbox;
                outbox.take_turn(&mut output);
                if !outbox.is_empty() {
                    self.queued.notify_one();
                }
                if outbox.is_paused() && pause.is_none() {
                    pause = Some(Box::pin(tokio::time::sleep(HUGE_CALL_PAUSE)));
                }
            }
            if self.is_resumable {
                sent.push(&output, self.acknowledged.load(Ordering::Relaxed));
            }
            writer.write_all(&output).await?;
            writer.flush().await?;
            output.clear();
            self.spoke.store(true, Ordering::Relaxed);
        }
    }

    async fn read(
        self: &Arc<Self>,
        network: &Arc<TcpNetwork>,
        mut reader: impl AsyncRead + Unpin,
        received: &mut Received,
    ) -> io::Result<Infallible> {
        loop {
            self.digest(network, received).await.inspect_err(|_| self.link.sever())?;
            received.input.reserve(TURN_BYTES_MAX);
            match reader.read_buf(&mut received.input).await? {
                0 => return Err(io::Error::other("the peer closed it")),
                bytes => received.bytes += bytes as u64,
            }
            self.heard.store(true, Ordering::Relaxed);
            if self.is_resumable && received.bytes - received.acknowledged >= ACKNOWLEDGED_BYTES_MIN
            {
                received.acknowledged = received.bytes;
                self.tell(Kind::Received(received.bytes), Bytes::new());
            }
        }
    }

    async fn digest(
        self: &Arc<Self>,
        network: &Arc<TcpNetwork>,
        Received { inbox, input, cluster, .. }: &mut Received,
    ) -> io::Result<()> {
        loop {
            if let Some(body) = cluster {
                Box::pin(self.hear_cluster(network, body)).await?;
                *cluster = None;
            }
            match inbox.next(input)? {
                Some((Kind::Cluster, body)) => *cluster = Some(body),
                Some((kind, body)) => self.deliver(network, kind, body),
                None => return Ok(()),
            }
        }
    }

    /// Nothing more is read until this node has joined it (A2), which is no silence of the peer's.
    async fn hear_cluster(&self, network: &Arc<TcpNetwork>, body: &[u8]) -> io::Result<()> {
        let mut meeting =
            pin!(network.meet_cluster(format::decode(body).map_err(io::Error::other)?));
        loop {
            match tokio::time::timeout(TICK, &mut meeting).await {
                Ok(outcome) => return outcome,
                Err(_) => self.heard.store(true, Ordering::Relaxed),
            }
        }
    }

    /// Returns whether it has given the link up.
    pub fn tick(&self, network: &Arc<TcpNetwork>, outlook: Outlook) -> bool {
        let (heard, spoke) =
            (self.heard.swap(false, Ordering::Relaxed), self.spoke.swap(false, Ordering::Relaxed));
        let mut state = self.state.lock();
        if heard {
            state.unanswered_messages = 0;
        }
        let is_awaited = !state.open_calls.is_empty()
            || state.unanswered_messages > UNANSWERED_MESSAGES_MAX
            || self.link.holders() > 1;
        let verdict = state.failure_detector.tick(Traffic { heard, spoke, is_awaited }, outlook);
        match verdict {
            Verdict::Wait => {}
            Verdict::Ping => self.push(&mut state, Kind::Ping, Bytes::new()),
            Verdict::Speak => self.push(&mut state, Kind::Pong, Bytes::new()),
            Verdict::GiveUp => {
                self.was_given_up.store(true, Ordering::Relaxed);
                self.link.sever();
            }
        }
        if self.is_resumable && state.failure_detector.has_just_faltered(outlook) {
            self.resumption.faltered.notify_waiters();
        }
        if !self.is_near() {
            state.idle += TICK;
            drop(state);
            self.review(network);
        }
        verdict == Verdict::GiveUp
    }

    fn deliver(self: &Arc<Self>, network: &Arc<TcpNetwork>, kind: Kind, body: Bytes) {
        match kind {
            Kind::Message(service) => {
                if let Some(service) = network.service(service) {
                    service.receive(self.id, body);
                }
            }
            Kind::Request(service, id, flow) => self.answer(network, service, id, flow, body),
            Kind::Reply(id) => self.finish(id, Ok(body)),
            Kind::Unserved(id) => self.finish(id, Err(CallError::NotSent)),
            Kind::Unanswerable(id) => self.finish(id, Err(CallError::Lost)),
            Kind::Addresses => network.hear_of(format::decode(&body).unwrap_or_default()),
            Kind::Cluster => unreachable!("the reader waits for it"),
            Kind::Ping => self.tell(Kind::Pong, body),
            Kind::Pong | Kind::Withdrawn => {}
            Kind::Received(bytes) => self.acknowledged.store(bytes, Ordering::Relaxed),
            Kind::Alert => network.is_alerted.store(true, Ordering::Relaxed),
            Kind::Stance => {
                let Ok(theirs) = format::decode(&body) else { return self.link.sever() };
                self.terms.lock().theirs = theirs;
                self.review(network);
            }
        }
    }

    fn answer(
        self: &Arc<Self>,
        network: &TcpNetwork,
        service: ServiceId,
        id: CallId,
        flow: Flow,
        request: Bytes,
    ) {
        // Whoever looks a database's name up waits for one of these.
        let is_express = service == ServiceId::Cell;
        let Some(service) = network.service(service) else {
            return self.tell(Kind::Unserved(id), Bytes::new());
        };
        let peer = self.clone();
        let answer = async move {
            let caller = Caller { node: peer.id, link: peer.link.clone() };
            match service.answer(caller, request).await {
                reply if reply.len() <= MESSAGE_BYTES_MAX => {
                    peer.push_for(&mut peer.state.lock(), Kind::Reply(id), reply, flow, None)
                }
                _ => peer.tell(Kind::Unanswerable(id), Bytes::new()),
            }
        };
        let mut answer = answer.boxed();
        if is_express {
            let mut pass = LANE.pass();
            let answer = poll_fn(move |context| pass.poll(context, |it| answer.poll_unpin(it)));
            LANE.admit(|| network.env.spawn(answer));
        } else {
            network.env.spawn_boxed(answer);
        }
    }

    fn finish(&self, id: CallId, outcome: Outcome) {
        let caller = self.state.lock().open_calls.remove(&id);
        if let Some(caller) = caller {
            drop(caller.send(outcome));
        }
    }
}
