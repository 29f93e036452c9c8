//! Real nodes on loopback, each with threads of its own so that it can be paused or killed.

use std::io;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, join_all, select};
use parking_lot::Mutex;
use rookery_auth::{Keyring, PADDING_BYTES, Secret};
use rookery_runtime::ServiceId::{Agent, Backend};
use rookery_runtime::format::{self, Format, Formats};
use rookery_runtime::{
    CallError, Caller, CellId, Env, Link, Moment, Network, NodeId, NodeInfo, Service, UnixMicros,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Notify;
use tokio_util::either::Either;

use super::frame::{Flow, Inbox, Kind, Outbox};
use super::peer::Peer;
use super::{Addresses, TcpNetwork, handshake, secure};
use crate::disk::cluster_identity::ClusterIdentity;
use crate::env::ServerEnv;
use crate::latency::Latency;
use crate::process::CHILDREN;
use crate::sockets::port::Port;

struct Node {
    network: Arc<TcpNetwork>,
    echo: Arc<Echo>,
    env: Arc<Mortal>,
    runtime: Runtime,
}

/// A server's `Env` whose tasks all end with its `life`, as they would with their process.
struct Mortal {
    env: ServerEnv,
    life: Link,
}

impl Env for Mortal {
    fn now(&self) -> Moment {
        self.env.now()
    }

    fn wall_clock(&self) -> UnixMicros {
        self.env.wall_clock()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.env.sleep(duration)
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        let life = self.life.clone();
        let end = async move { life.broken().await };
        self.env.spawn_boxed(select(end.boxed(), task).map(drop).boxed());
    }

    fn offload_boxed(&self, job: Box<dyn FnOnce() + Send>) {
        self.env.offload_boxed(job);
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.env.fill_random(bytes);
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.env.life.sever();
        drop(self.pause());
    }
}

/// Echoes each request, but holds "wait" back until it is released.
#[derive(Default)]
struct Echo {
    release: Notify,
    waiting: Mutex<Option<Link>>,
    finished: Mutex<Vec<Bytes>>,
}

impl Service for Echo {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            if request == "wait" {
                *self.waiting.lock() = Some(caller.link);
                self.release.notified().await;
                self.finished.lock().push(request.clone());
            }
            request
        })
    }

    fn receive(&self, _: NodeId, message: Bytes) {
        self.finished.lock().push(message);
    }
}

impl Node {
    fn start(id: u64, seeds: &[&Node]) -> Node {
        Node::start_at("127.0.0.1:0", id, "secret", seeds)
    }

    fn start_at(address: &str, id: u64, secret: &str, seeds: &[&Node]) -> Node {
        let (env, runtime) = (ServerEnv::start(1).unwrap(), Runtime::new().unwrap());
        let env = Arc::new(Mortal { env, life: Link::default() });
        let _entered = runtime.enter();
        let port = Port::claim("node", address.parse().unwrap()).unwrap();
        let network = TcpNetwork::new(
            env.clone(),
            NodeInfo {
                id: NodeId(id),
                name: id.to_string(),
                zone: None,
                address: port.address().to_string(),
                cell: None,
            },
            Arc::default(),
            ClusterIdentity::default(),
            Keyring::new(vec![Secret::stretch(secret.as_bytes())]),
            seeds.iter().map(|seed| seed.address()).collect(),
            Latency::default(),
        );
        let echo = Arc::new(Echo::default());
        network.serve(Backend, echo.clone());
        network.connect(port.open().unwrap(), Addresses::default());
        Node { network, echo, env, runtime }
    }

    fn address(&self) -> String {
        self.network.info.read().address.clone()
    }

    fn dial(&self, to: &Node) -> io::Result<NodeId> {
        self.in_time(async || self.network.dial(&to.address()).await)
    }

    fn in_time<T>(&self, attempt: impl AsyncFn() -> T) -> T {
        without_a_stall(|| self.runtime.block_on(attempt()))
    }

    fn await_links(&self, ids: &[u64]) {
        eventually(|| self.network.linked().iter().map(|node| &node.id.0).eq(ids));
    }

    fn call(&self, to: u64, request: &'static str) -> Result<Bytes, CallError> {
        block_on(self.network.call(NodeId(to), Backend, request.into()))
    }

    /// Blocks the node's only thread until the result is dropped.
    fn pause(&self) -> mpsc::Sender<()> {
        let (resume, resumed) = mpsc::channel();
        let (pausing, paused) = mpsc::channel();
        self.env.env.spawn_boxed(async move { _ = (pausing.send(()), resumed.recv()) }.boxed());
        paused.recv().unwrap();
        resume
    }
}

#[track_caller]
fn eventually(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(30), "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// The outcome of the first attempt during which this whole process did not stall, whatever that outcome is.
/// A stall makes a handshake time out, which says nothing about the node.
fn without_a_stall<T>(attempt: impl Fn() -> T) -> T {
    const STALL: Duration = Duration::from_millis(400);
    for _ in 0..10 {
        let ((running, ended), mut last) = (mpsc::channel::<()>(), Instant::now());
        let watch = std::thread::spawn(move || {
            loop {
                let has_ended = ended.recv_timeout(STALL / 40) != Err(RecvTimeoutError::Timeout);
                // A new thread needs both fresh memory and a processor.
                std::thread::spawn(|| ()).join().unwrap();
                let has_stalled = std::mem::replace(&mut last, Instant::now()).elapsed() > STALL;
                if has_stalled || has_ended {
                    return has_stalled;
                }
            }
        });
        let outcome = attempt();
        drop(running);
        if !watch.join().unwrap() {
            return outcome;
        }
    }
    panic!("the machine keeps stalling");
}

fn pair() -> (Node, Node) {
    let one = Node::start(1, &[]);
    let two = Node::start(2, &[&one]);
    one.await_links(&[1, 2]);
    two.await_links(&[1, 2]);
    (one, two)
}

#[test]
fn nodes_find_each_other_through_one_seed() {
    let seed = Node::start(3, &[]);
    let others = [1, 2, 4, 5].map(|id| Node::start(id, &[&seed]));
    for node in others.iter().chain([&seed]) {
        node.await_links(&[1, 2, 3, 4, 5]);
        eventually(|| node.network.absent_seeds().is_empty());
        (1..=5).for_each(|to| assert_eq!(node.call(to, "hello").unwrap(), "hello"));
    }
}

#[test]
fn calls_of_all_sizes_get_their_own_replies_and_messages_arrive() {
    let (one, two) = pair();
    let requests: Vec<Bytes> =
        (0..400).map(|n: usize| vec![n as u8; n.pow(3) % 300_007].into()).collect();
    let call = |request: &Bytes| one.network.call(NodeId(2), Backend, request.clone());
    let replies = block_on(join_all(requests.iter().map(call)));
    assert!(replies.into_iter().map(Result::unwrap).eq(requests));

    for sender in [&one, &two] {
        sender.network.send(NodeId(2), Backend, "note".into());
    }
    eventually(|| *two.echo.finished.lock() == ["note", "note"]);
}

/// A caller takes `NotSent` to mean that the link is gone, and with it all that was kept for the caller.
#[test]
fn a_link_that_is_full_still_takes_calls() {
    let (one, two) = pair();
    let (filler, next) = (Bytes::from(vec![0; 70 << 20]), Bytes::from(vec![1; 3 << 20]));
    let paused = one.pause();
    let mut calls = [filler, next.clone(), next].map(|it| one.network.call(NodeId(2), Backend, it));
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    drop(paused);
    // A busy machine may break the link, which is no refusal on a sound one.
    let link = one.network.peer(two.network.me()).map(|peer| peer.link.clone());
    let replies = block_on(join_all(calls));
    assert!(replies.iter().all(Result::is_ok) || link.is_none_or(|link| link.is_broken()));
}

/// To refuse a call on a sound link would leave its caller's locks behind.
#[test]
fn a_link_with_too_many_open_calls_is_severed() {
    let (name, zone, address, cell) = Default::default();
    let peer = super::Peer::new(NodeInfo { id: NodeId(1), name, zone, address, cell }, None);
    let open = Vec::from_iter((0..1 << 16).map(|_| peer.call(Backend, Bytes::new()).unwrap()));
    assert!(!peer.link.is_broken());
    assert!(matches!(peer.call(Backend, Bytes::new()), Err(CallError::NotSent)));
    assert!(peer.link.is_broken());
    peer.close();
    assert!(open.into_iter().all(|call| matches!(call.now_or_never(), Some(Err(_)))));
}

#[test]
fn a_call_that_nobody_could_have_received_is_not_sent() {
    let (one, _two) = pair();
    for (to, service) in [(1, Agent), (2, Agent), (9, Backend)] {
        let outcome = block_on(one.network.call(NodeId(to), service, Bytes::new()));
        assert_eq!(outcome, Err(CallError::NotSent));
    }
}

#[test]
fn an_abandoned_call_runs_to_its_end() {
    let (one, two) = pair();
    for to in [&one, &two] {
        assert!(one.network.call(to.network.me(), Backend, "wait".into()).now_or_never().is_none());
        to.echo.release.notify_one();
        eventually(|| *to.echo.finished.lock() == ["wait"]);
    }
}

/// It may be the warning of a crash.
#[test]
fn a_peers_last_message_is_read_though_a_write_to_it_fails_first() {
    let (one, two) = pair();
    let link = two.network.peer(NodeId(1)).unwrap();
    let paused = two.pause();
    two.network.send(NodeId(1), Backend, vec![0; 1 << 20].into());
    // Each task has a turn after the link's, which that message has woken.
    one.network.send(NodeId(2), Backend, "last words".into());
    for _ in 0..3 {
        drop(one.pause());
    }
    let is_sent = one.network.peer(NodeId(2)).is_some_and(|it| !it.link.is_broken());
    drop(one);
    drop(paused);
    eventually(|| link.link.is_broken());
    assert!(*two.echo.finished.lock() == ["last words"] || !is_sent || link.was_given_up());
}

#[test]
fn a_crash_under_one_links_lock_keeps_no_other_from_its_warning() {
    let (one, _two) = pair();
    let _three = Node::start(3, &[&one]);
    for ids in [[2, 3], [3, 2]] {
        one.await_links(&[1, 2, 3]);
        let [locked, other] = ids.map(|id| one.network.peer(NodeId(id)).unwrap());
        eventually(|| !other.has_unanswered_messages());
        let _paused = one.pause();
        std::thread::scope(|scope| {
            locked.while_locked(|| {
                scope.spawn(|| one.network.broadcast(Backend, &"crashed".into()));
                eventually(|| other.has_unanswered_messages());
            });
        });
    }
}

#[test]
fn a_killed_node_loses_its_calls_and_its_successor_is_found() {
    let _no_children = CHILDREN.read();
    let (one, two) = pair();
    let mut call = two.network.call(NodeId(1), Backend, "wait".into());
    assert!((&mut call).now_or_never().is_none());
    eventually(|| one.echo.waiting.lock().is_some());
    let address = one.address();
    drop(one);
    assert_eq!(block_on(call), Err(CallError::Lost));
    assert_eq!(two.call(1, "hello"), Err(CallError::NotSent));
    assert_eq!(two.network.absent_seeds(), std::slice::from_ref(&address));

    let _successor = Node::start_at(&address, 7, "secret", &[]);
    two.await_links(&[2, 7]);
}

#[test]
fn a_paused_node_loses_its_link_and_gets_a_new_one() {
    let (one, two) = pair();
    assert!(one.network.call(NodeId(2), Backend, "wait".into()).now_or_never().is_none());
    eventually(|| two.echo.waiting.lock().is_some());
    let paused = two.pause();
    assert_eq!(one.call(2, "hello"), Err(CallError::Lost));
    drop(paused);
    eventually(|| two.echo.waiting.lock().as_ref().is_some_and(Link::is_broken));
    eventually(|| one.call(2, "hello").is_ok());
}

#[test]
fn a_node_that_wakes_does_not_keep_resuming_a_link_that_its_peer_has_given_up() {
    let (one, two) = pair();
    let old = one.network.peer(NodeId(2)).unwrap();
    let token = || old.resumption.token().unwrap().0;
    let (first_token, paused) = (token(), one.pause());
    assert_eq!(two.call(1, "hello"), Err(CallError::Lost));
    drop(paused);
    eventually(|| old.link.is_broken());
    let resumptions = token().wrapping_sub(first_token);
    assert!(resumptions < 10, "{resumptions}");
    eventually(|| one.call(2, "hello").is_ok());
}

#[test]
fn a_link_outlasts_idleness_and_a_pause_of_both_its_ends() {
    let (one, two) = pair();
    let link = one.network.peer(NodeId(2)).unwrap().link.clone();
    let paused = [one.pause(), two.pause()];
    std::thread::sleep(Duration::from_secs(2));
    drop(paused);
    std::thread::sleep(Duration::from_secs(2));
    assert!(!link.is_broken());
}

/// Passes only so many bytes each way. TCP sends a packet that was dropped again and again, so nothing
/// behind it arrives either.
async fn relay(mut caller: TcpStream, address: String, out_bytes: u64, back_bytes: u64) {
    let mut called = TcpStream::connect(address).await.unwrap();
    let (mut caller, mut called) = (caller.split(), called.split());
    let (mut out, mut back) = (caller.0.take(out_bytes), called.0.take(back_bytes));
    let out = tokio::io::copy(&mut out, &mut called.1);
    _ = tokio::join!(out, tokio::io::copy(&mut back, &mut caller.1));
    std::future::pending().await
}

/// Each connection is reset after a megabyte, in mid-frame and with more on its way.
#[test]
fn calls_are_answered_once_and_whole_on_a_link_whose_connections_keep_being_reset() {
    let (one, two) = (Node::start(1, &[]), Node::start(2, &[]));
    for node in [&one, &two] {
        let (listener, to) =
            (node.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), node.address());
        node.network.info.write().address = listener.local_addr().unwrap().to_string();
        node.runtime.spawn(async move {
            while let Ok((mut caller, _)) = listener.accept().await {
                let mut called = TcpStream::connect(&to).await.unwrap();
                tokio::spawn(async move {
                    let (mut caller, mut called) = (caller.split(), called.split());
                    let (mut out, mut back) = (caller.0.take(1 << 20), called.0.take(1 << 20));
                    tokio::select! {
                        _ = tokio::io::copy(&mut out, &mut called.1) => {}
                        _ = tokio::io::copy(&mut back, &mut caller.1) => {}
                    }
                });
            }
        });
    }
    one.network.learn(vec![two.address()]);
    let requests = Vec::from_iter(
        (1..=20).map(|n| Bytes::from_iter((0..n * 20_000).map(|at| (at / n) as u8))),
    );
    // A busy machine may take too long to resume. The calls then fail, but never have wrong replies.
    eventually(|| {
        let call = |request: &Bytes| one.network.call(NodeId(2), Backend, request.clone());
        let replies = block_on(join_all(requests.iter().map(call)));
        assert!(replies.iter().zip(&requests).all(|(it, sent)| it.iter().all(|it| it == sent)));
        replies.iter().all(Result::is_ok)
    });
}

#[test]
fn a_link_leaves_its_detour_without_breaking() {
    let ((one, _helper), far) = (pair(), Node::start(3, &[]));
    // Of another cell, so that no other link is made to it.
    far.network.settle(CellId(1), &[]);
    let has_moved_whole = async || {
        one.network.peer(NodeId(3)).inspect(|peer| peer.link.sever());
        let detour = one.network.open_detour(&far.address()).await.ok()?;
        let peer = one.network.peer(one.network.greet(detour, true, None).await.ok()?)?;
        let first = peer.resumption.token();
        eventually(|| peer.link.is_broken() || peer.resumption.token() != first);
        peer.call(Backend, "hello".into()).ok()?.await.ok()?.ok()
    };
    eventually(|| one.runtime.block_on(has_moved_whole()).is_some());
}

#[test]
fn a_tunnel_carries_a_link_on_those_of_a_third_node_and_ends_with_it() {
    let (one, helper, far) = (Node::start(1, &[]), Node::start(2, &[]), Node::start(3, &[]));
    // Of another cell, so that no other link is made to it.
    far.network.settle(CellId(1), &[]);
    one.network.learn(vec![helper.address()]);
    one.await_links(&[1, 2]);
    let request = Bytes::from_iter((0..1u32 << 20).map(|it| (it % 251) as u8));
    let echo = async || {
        helper.network.dial(&far.address()).await.ok()?;
        one.network.peer(NodeId(3)).inspect(|peer| peer.link.sever());
        let tunnel = one.network.open_tunnel(&far.address()).await?;
        let peer = one.network.peer(one.network.greet(tunnel, false, None).await.ok()?)?;
        peer.call(Backend, request.clone()).ok()?.await.ok()?.ok()
    };
    eventually(|| one.runtime.block_on(echo()).inspect(|it| assert!(*it == request)).is_some());

    one.network.peer(NodeId(3)).inspect(|peer| peer.link.sever());
    eventually(|| [&one, &helper, &far].iter().all(|it| it.network.tunnels.0.lock().is_empty()));
}

#[test]
fn a_path_that_drops_jumbo_frames_either_way_is_not_taken_for_open() {
    const JUMBO_BYTES: u64 = 9000;
    let (one, two) = (Node::start(1, &[]), Node::start(2, &[]));
    let opens = async |out_bytes: u64, back_bytes: u64| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relaying = async {
            relay(listener.accept().await.unwrap().0, two.address(), out_bytes, back_bytes).await;
            std::future::pending().await
        };
        let address = listener.local_addr().unwrap().to_string();
        tokio::select! { opened = one.network.open(&address) => opened.is_ok(), never = relaying => never }
    };
    eventually(|| one.runtime.block_on(opens(u64::MAX, u64::MAX)));
    let narrow = [opens(JUMBO_BYTES, u64::MAX), opens(u64::MAX, JUMBO_BYTES)];
    assert_eq!(one.runtime.block_on(join_all(narrow)), [false, false]);
}

#[test]
fn a_link_whose_path_has_narrowed_is_given_up_once_a_detour_is_asked_for_along_it() {
    /// Enough for the handshake and for small frames, but not for a jumbo frame as well.
    const NARROW_BYTES: u64 = 19_000;
    for (out_bytes, back_bytes) in [(NARROW_BYTES, u64::MAX), (u64::MAX, NARROW_BYTES)] {
        let (helper, end) = (Node::start(1, &[]), Node::start(2, &[]));
        let (to_helper, to_end) = (helper.address(), end.address());
        let listener = helper.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let relayed = listener.local_addr().unwrap().to_string();
        helper.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, to_end.clone(), out_bytes, back_bytes));
            }
        });
        // Neither may find another way to the other.
        helper.network.info.write().address = "127.0.0.1:0".into();
        end.network.info.write().address = relayed.clone();
        helper.network.learn(vec![relayed.clone()]);
        let link = OnceLock::new();
        eventually(|| helper.network.peer(NodeId(2)).is_some_and(|peer| link.set(peer).is_ok()));
        let ask = async || {
            let mut stream = end.network.open(&to_helper).await?.stream;
            handshake::send(&mut stream, &[]).await?;
            handshake::send(&mut stream, relayed.as_bytes()).await?;
            handshake::receive(&mut stream).await?;
            stream.read_u8().await
        };
        eventually(|| end.runtime.block_on(ask()).is_ok());
        eventually(|| link.get().unwrap().link.is_broken());
    }
}

/// That is how a probe tries the way back. The node does not know of this link, so no timer ends it.
#[test]
fn a_pong_repeats_its_ping() {
    let Node { network, runtime, .. } = &Node::start(1, &[]);
    runtime.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let ends = [caller, listener.accept().await.unwrap().0];
        let [caller, called] = ends.map(|it| Either::Left(Latency::default().to_node(it)));
        let (caller, called) = tokio::join!(
            secure::connect(caller, network.keyring.current()),
            secure::accept(called, &network.keyring)
        );
        let (mut caller, called) = (caller.unwrap().unwrap().stream, called.unwrap().stream);
        let probe = Bytes::from(vec![0; PADDING_BYTES]);
        let ask = async {
            let (mut outbox, mut output) = (Outbox::default(), Vec::new());
            outbox.push(Kind::Ping, probe.clone(), Flow(None), None);
            outbox.take_turn(&mut output);
            caller.write_all(&output).await.unwrap();
            caller.flush().await.unwrap();
            let (mut inbox, mut input) = (Inbox::default(), BytesMut::new());
            loop {
                assert_ne!(caller.read_buf(&mut input).await.unwrap(), 0);
                if let Some((kind, body)) = inbox.next(&mut input).unwrap() {
                    return (kind, body.len());
                }
            }
        };
        let peer =
            Arc::new(Peer::new(NodeInfo { id: NodeId(2), ..network.info.read().clone() }, None));
        let mut progress = Default::default();
        tokio::select! {
            answer = ask => assert_eq!(answer, (Kind::Pong, PADDING_BYTES)),
            error = peer.run(network, called, Vec::new(), &mut progress) => panic!("{error}"),
        }
    });
}

#[test]
fn a_peer_is_asked_for_a_detour_to_an_address_that_keeps_refusing() {
    let (one, two) = (Node::start(1, &[]), Node::start(2, &[]));
    let asked = one.runtime.block_on(async {
        let refusing = Port::claim("node", "127.0.0.1:0".parse().unwrap()).unwrap();
        let (direct, listener) = (two.address(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        two.network.info.write().address = listener.local_addr().unwrap().to_string();
        one.network.learn(vec![direct, refusing.address().to_string()]);
        let hear_request = async || {
            let connection =
                Either::Left(Latency::default().to_node(listener.accept().await.ok()?.0));
            let mut stream = secure::accept(connection, &two.network.keyring).await.ok()?.stream;
            handshake::receive(&mut stream).await.ok().filter(Vec::is_empty)?;
            String::from_utf8(handshake::receive(&mut stream).await.ok()?).ok()
        };
        let wanted = Some(refusing.address().to_string());
        let listen = async { while hear_request().await != wanted {} };
        tokio::time::timeout(Duration::from_secs(30), listen).await
    });
    assert!(asked.is_ok());
}

#[test]
fn a_node_with_another_secret_is_refused_in_both_directions() {
    let (one, _two) = pair();
    let stranger = Node::start_at("127.0.0.1:0", 3, "guess", &[]);
    for (from, to) in [(&one, &stranger), (&stranger, &one)] {
        let refusal = from.dial(to).unwrap_err();
        assert_eq!(refusal.to_string(), "it does not have this cluster's secret");
    }
    // Trusting the node is not enough: a caller must show a certificate of its own.
    let mut anonymous = (*one.network.keyring.current().link_client()).clone();
    let theirs = stranger.network.keyring.current().link_client();
    anonymous.client_auth_cert_resolver = theirs.client_auth_cert_resolver.clone();
    let heard = stranger.runtime.block_on(async {
        let connection = tokio::net::TcpStream::connect(one.address()).await?;
        let connector = tokio_rustls::TlsConnector::from(Arc::new(anonymous));
        let mut stream =
            connector.connect(one.network.keyring.current().server_name(), connection).await?;
        tokio::io::AsyncReadExt::read_u8(&mut stream).await
    });
    assert!(heard.is_err());
    one.await_links(&[1, 2]);
}

#[test]
fn builds_link_across_formats_until_one_requires_what_the_other_cannot_read() {
    let (old, new) = (Node::start(1, &[]), Node::start(2, &[]));
    let next = Format(Format::NEWEST.0 + 1);
    *new.network.formats.lock() = Formats { required: next, newest: next };
    assert!(old.dial(&new).unwrap_err().to_string().ends_with("upgrade this node"));
    assert!(new.dial(&old).unwrap_err().to_string().ends_with("upgrade it"));
    assert_eq!((old.network.linked().len(), new.network.linked().len()), (1, 1));

    new.network.formats.lock().required = Format::NEWEST;
    old.dial(&new).unwrap();
    new.await_links(&[1, 2]);
}

#[test]
fn a_node_whose_fleet_is_in_an_older_format_is_refused_though_it_reads_this_one() {
    let (old, new) = (Node::start(1, &[]), Node::start(2, &[]));
    *old.network.formats.lock() = Formats { required: Format::TEN, newest: Format::BASE };
    let refusal = new.dial(&old).unwrap_err();
    assert!(refusal.to_string().ends_with("only with all nodes stopped"), "{refusal}");
    new.await_links(&[2]);
}

#[test]
fn a_build_of_the_first_format_is_refused_and_can_tell_why() {
    let (old, new) = (Node::start(1, &[]), Node::start(2, &[]));
    let first = Formats { required: Format::FIRST, newest: Format::FIRST };
    let hello = format::encode(&(first, &*old.network.info.read()));
    let heard = old.in_time(async || {
        let mut stream = old.network.open(&new.address()).await?.stream;
        handshake::send(&mut stream, &hello).await?;
        handshake::receive(&mut stream).await
    });
    let heard = heard.unwrap();
    let (theirs, _): (Formats, NodeInfo) = format::decode(&heard).unwrap();
    assert!(Format::of(&heard) == Ok(Format::FIRST) && theirs.required > first.newest);
    eventually(|| {
        new.network.refusals() == ["node 1: its build cannot read format 11; upgrade it"]
    });
    new.await_links(&[2]);
}

#[test]
fn blank_nodes_join_the_first_cluster_that_they_meet_and_then_no_other() {
    let ((one, two), stranger) = (pair(), Node::start(3, &[]));
    block_on(stranger.network.found_cluster()).unwrap();
    block_on(one.network.found_cluster()).unwrap();
    // The link that they had while they were blank has brought it, ahead of the call.
    assert!(one.call(2, "hello").is_ok() && two.network.is_in_cluster());
    let late = Node::start(4, &[&two]);
    one.await_links(&[1, 2, 4]);
    for node in [&one, &two, &late] {
        for refusal in [node.dial(&stranger), stranger.dial(node)] {
            assert!(refusal.unwrap_err().to_string().contains("belongs to another cluster"));
        }
    }
    stranger.await_links(&[3]);
}

#[test]
fn a_node_that_has_moved_dials_no_former_address_until_it_meets_one() {
    let ((one, two), moved) = (pair(), Node::start(3, &[]));
    let before = Addresses::of_peers(vec![one.address(), "127.0.0.1:1".into()]);
    moved.network.open_book(before.for_run(&moved.address(), false, vec![two.address()]));
    let fellow = Node::start(4, &[&moved]);
    moved.await_links(&[3, 4]);
    // Nor after a restart, on files that still count as copies.
    for _ in 0..2 {
        assert!(moved.dial(&one).is_err() && moved.dial(&two).is_err());
        let kept = block_on(moved.network.changed_addresses());
        moved.network.open_book(kept.for_run(&moved.address(), true, Vec::new()));
        moved.network.hear_of(vec![fellow.address()]);
    }
    one.dial(&moved).unwrap();
    eventually(|| moved.dial(&two).is_ok());
}

#[test]
fn a_link_ends_with_its_secret_and_only_those_with_the_next_come_back() {
    let (one, two) = pair();
    let thief = Node::start(3, &[&one]);
    one.await_links(&[1, 2, 3]);
    let honour = |node: &Node, texts: &[&str]| {
        node.network
            .keyring
            .replace(texts.iter().map(|it| Secret::stretch(it.as_bytes())).collect());
    };
    honour(&one, &["secret", "next"]);
    honour(&two, &["secret", "next"]);
    honour(&one, &["next"]);
    one.await_links(&[1, 2]);
    eventually(|| two.call(1, "hello").is_ok());
    honour(&two, &["next"]);
    thief.await_links(&[3]);
    two.await_links(&[1, 2]);
}

#[test]
fn silent_strangers_do_not_keep_a_node_out() {
    crate::process::raise_open_file_limit();
    let peeked = without_a_stall(|| {
        let one = Node::start(1, &[]);
        let connect = |_| std::net::TcpStream::connect(one.address()).unwrap();
        let silent = Vec::from_iter((0..1100).map(connect));
        let _two = Node::start(2, &[&one]);
        one.await_links(&[1, 2]);
        silent[1099].set_nonblocking(true).unwrap();
        silent[1099].peek(&mut [0])
    });
    // It was let in while they were still there, rather than once they had timed out.
    assert_eq!(peeked.unwrap_err().kind(), io::ErrorKind::WouldBlock);
}

#[test]
fn a_node_that_was_introduced_before_its_cell_was_joined_is_not_foreign() {
    let (one, other) = (Node::start(1, &[]), Node::start(2, &[]));
    other.network.settle(CellId(1), &[]);
    one.network.introduce(&other.network.info.read().clone());
    assert!(one.network.is_foreign(NodeId(2)));
    one.network.settle(CellId(1), &[]);
    assert!(!one.network.is_foreign(NodeId(2)));
}

#[test]
fn a_node_of_another_cell_is_dialled_when_called_and_is_near_only_while_kept() {
    let (one, other) = (Node::start(1, &[]), Node::start(2, &[]));
    let mate = Node::start(3, &[]);
    one.network.settle(CellId(1), &[]);
    other.network.settle(CellId(2), &[]);
    let contact = other.network.info.read().clone();
    mate.network.settle(CellId(2), std::slice::from_ref(&contact));
    other.await_links(&[2, 3]);
    assert_eq!(one.call(2, "hello"), Err(CallError::NotSent));

    one.network.introduce(&contact);
    let call = async || one.network.call(NodeId(2), Backend, "hello".into()).await;
    assert_eq!(one.in_time(call), Ok("hello".into()));
    one.await_links(&[1]);

    one.network.keep(&[contact]);
    other.await_links(&[1, 2, 3]);
    one.await_links(&[1, 2]);
    one.network.keep(&[]);
    other.await_links(&[2, 3]);
}

/// The way to it passes nothing, but for the first connection after each that the helper has taken.
#[test]
fn a_node_of_another_cell_is_reached_by_a_detour_if_the_direct_way_is_silent() {
    let (one, helper, far) = (Node::start(1, &[]), Node::start(2, &[]), Node::start(3, &[]));
    one.network.settle(CellId(1), &[]);
    helper.network.settle(CellId(2), &[]);
    far.network.settle(CellId(3), &[]);
    let is_open = Arc::new(Mutex::new(false));
    for (node, is_helper) in [(&helper, true), (&far, false)] {
        let listener = node.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (to, is_open) = (node.address(), is_open.clone());
        node.network.info.write().address = listener.local_addr().unwrap().to_string();
        node.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let passes = std::mem::replace(&mut *is_open.lock(), is_helper) || is_helper;
                let bytes = if passes { u64::MAX } else { 0 };
                tokio::spawn(relay(caller, to.clone(), bytes, bytes));
            }
        });
        one.network.introduce(&node.network.info.read().clone());
    }
    let call = |to| one.runtime.block_on(one.network.call(NodeId(to), Backend, "hello".into()));
    eventually(|| call(2).is_ok());
    *is_open.lock() = false;
    eventually(|| call(2).is_ok() && call(3).is_ok());
}

#[test]
fn the_node_that_has_taken_the_address_of_another_cells_contact_is_found() {
    let (one, other) = (Node::start(1, &[]), Node::start(3, &[]));
    one.network.settle(CellId(1), &[]);
    other.network.settle(CellId(2), &[]);
    let successor = other.network.info.read().clone();
    let former = NodeInfo { id: NodeId(2), ..successor.clone() };
    let find = |node| one.in_time(async || one.network.successor_of(node).await);
    assert_eq!(find(&successor), None);
    assert_eq!(find(&former).as_ref(), Some(&successor));
}
