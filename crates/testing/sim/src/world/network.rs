//! The simulator's [`Network`], which does all the harm that the contract allows.
//!
//! One-way messages are lost, repeated and delayed by the [`Weather`], and may reach a later run of
//! the node that they were sent to. Calls go over connections. Each end of a connection learns by
//! itself that it has broken, so a request can be carried out after its caller was told `Lost`.
//! Near nodes connect by themselves, and far ones when one calls the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_runtime::{
    CallError, Caller, CellId, Env, FAR_IDLE_MAX, Link, MESSAGE_BYTES_MAX, Moment, Network, NodeId,
    NodeInfo, Service, ServiceId, SharedNetwork,
};

use super::{Process, World};

const LATENCY: Range<Duration> = Duration::from_micros(50)..Duration::from_millis(2);
const LONG_DELAY: Range<Duration> = Duration::from_millis(2)..Duration::from_secs(8);
/// How long one end of a connection takes to notice that the other has closed it.
const NOTICE_DELAY: Range<Duration> = Duration::from_micros(50)..Duration::from_millis(1200);
/// Every node is told to join the machines below this index.
pub const SEEDS: usize = 12;
const NO_CELL: u16 = u16::MAX;
const ROUTING_BYTES: usize = 9;
const SILENCE_MAX: Duration = Duration::from_millis(1200);
const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);

/// The odds against each mishap, for each message. Zero means never.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: u32,
    pub repeat: u32,
    pub long_delay: u32,
}

/// All that lies between the machines, which are known by their index.
pub struct Wires {
    world: Arc<World>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    garbling_odds: u32,
    weather: Weather,
    /// Between any two machines, for figures of latency. Without it, every delay is drawn at random.
    round_trip: Option<Duration>,
    /// Nothing gets from the first machine to the second.
    cuts: BTreeSet<(usize, usize)>,
    /// Added to all that a machine sends to others.
    lags: BTreeMap<usize, Duration>,
    /// The latest process on each machine, alive or not.
    ports: BTreeMap<usize, Arc<Port>>,
    /// Also those of earlier processes.
    all_ports: Vec<std::sync::Weak<Port>>,
    machines: BTreeMap<NodeId, usize>,
    /// The machines that each cell's nodes have heard of, whatever disk they have now.
    cells: BTreeMap<CellId, BTreeSet<usize>>,
    /// Where machines take new addresses with new disks: the only one that is named among the seeds.
    seed_among_new_addresses: Option<usize>,
}

/// One process's view of the wires.
struct Port {
    wires: Arc<Wires>,
    machine: usize,
    info: NodeInfo,
    process: Arc<Process>,
    services: Mutex<BTreeMap<ServiceId, Arc<dyn Service>>>,
    connections: Mutex<BTreeMap<NodeId, End>>,
    cell: AtomicU16,
    introduced: Mutex<BTreeMap<NodeId, Option<CellId>>>,
    kept: Mutex<BTreeSet<NodeId>>,
}

/// One end of a connection.
#[derive(Clone)]
struct End {
    peer: Arc<Port>,
    near: Link,
    far: Link,
    heard: Moment,
    used: Moment,
}

impl Wires {
    /// `outside` is a process that is never paused or killed.
    pub fn new(outside: &Arc<Process>) -> Arc<Wires> {
        let wires = Arc::new(Wires { world: outside.world.clone(), state: Mutex::default() });
        let kept = wires.clone();
        outside.run(async move {
            loop {
                kept.world.sleep(UPKEEP_INTERVAL).await;
                kept.ports().iter().for_each(Port::keep_connections);
            }
        });
        wires
    }

    /// Ports hold each other, the wires and their nodes, so none is freed until this is called.
    pub fn end(&self) {
        let state = std::mem::take(&mut *self.state.lock());
        for port in state.all_ports.iter().filter_map(std::sync::Weak::upgrade) {
            let services = std::mem::take(&mut *port.services.lock());
            let connections = std::mem::take(&mut *port.connections.lock());
            drop((services, connections));
        }
    }

    pub fn plug_in(
        self: &Arc<Self>,
        machine: usize,
        info: NodeInfo,
        process: Arc<Process>,
    ) -> SharedNetwork {
        let (services, connections, introduced, kept) = Default::default();
        let (wires, cell) = (self.clone(), NO_CELL.into());
        let port = Arc::new(Port {
            wires,
            machine,
            info,
            process,
            services,
            connections,
            cell,
            introduced,
            kept,
        });
        self.state.lock().machines.insert(port.info.id, machine);
        self.state.lock().ports.insert(machine, port.clone());
        self.state.lock().all_ports.push(Arc::downgrade(&port));
        let (near, far, heard) = (Link::default(), Link::default(), port.process.now());
        port.connections
            .lock()
            .insert(port.info.id, End { peer: port.clone(), near, far, heard, used: heard });
        Arc::new(Handle(port))
    }

    /// Lets go of all that a dead process served. Its peers are not told.
    pub fn unplug(&self, machine: usize) {
        let Some(port) = self.state.lock().ports.remove(&machine) else { return };
        let services = std::mem::take(&mut *port.services.lock());
        drop(services);
        port.connections.lock().clear();
    }

    /// How many other nodes the machine has a connection to, near or far.
    pub fn links(&self, machine: usize) -> usize {
        let count = |port: Arc<Port>| {
            port.connections.lock().values().filter(|end| !end.near.is_broken()).count() - 1
        };
        self.port_on(machine).map_or(0, count)
    }

    pub fn cells(&self) -> BTreeMap<CellId, BTreeSet<usize>> {
        self.state.lock().cells.clone()
    }

    pub fn set_weather(&self, weather: Weather) {
        self.state.lock().weather = weather;
    }

    pub fn set_round_trip(&self, round_trip: Option<Duration>) {
        self.state.lock().round_trip = round_trip;
    }

    pub fn set_lag(&self, machine: usize, lag: Duration) {
        self.state.lock().lags.insert(machine, lag);
    }

    #[cfg(test)]
    pub fn give_new_addresses(&self, seed: usize) {
        self.state.lock().seed_among_new_addresses = Some(seed);
    }

    /// Puts another service in front of one that `machine` runs.
    #[cfg(test)]
    pub fn wrap_service(
        &self,
        machine: usize,
        id: ServiceId,
        wrap: impl FnOnce(Arc<dyn Service>) -> Arc<dyn Service>,
    ) {
        let port = self.port_on(machine).expect("it runs");
        let wrapped = wrap(port.service(id).expect("it serves that"));
        port.services.lock().insert(id, wrapped);
    }

    pub fn set_garbling(&self, odds: u32) {
        self.state.lock().garbling_odds = odds;
    }

    /// Now and then makes `bytes` unreadable, as a peer with a bug or a newer format would. A peer
    /// that lies in good form is beyond what consensus can survive, so none does.
    fn garble(&self, bytes: Bytes, is_remote: bool) -> Bytes {
        let dice = &self.world.dice;
        if !(is_remote && dice.one_in(self.state.lock().garbling_odds)) {
            return bytes;
        }
        tracing::info!("a message is garbled");
        // The address of a routed request, or the verdict on it, is at its end.
        let (payload, end) = bytes.split_at(bytes.len().saturating_sub(ROUTING_BYTES));
        let mut noise = vec![0; 1 + dice.below(200)];
        dice.fill(&mut noise);
        noise[0] |= 0x80;
        match dice.below(4) {
            0 => Bytes::new(),
            1 => [&noise[..], end].concat().into(),
            2 => [&payload[..payload.len().min(1)], &[0xff; 20], end].concat().into(),
            _ => [&noise[..], &[0xff]].concat().into(),
        }
    }

    pub fn cut(&self, from: usize, to: usize) {
        self.state.lock().cuts.insert((from, to));
    }

    pub fn mend(&self, from: usize, to: usize) {
        self.state.lock().cuts.remove(&(from, to));
    }

    /// Breaks the connection between two machines, as a reset would. They soon connect again.
    pub fn reset(&self, one: usize, other: usize) {
        for port in [one, other].into_iter().filter_map(|machine| self.port_on(machine)) {
            for end in port.connections.lock().values() {
                let pair = (port.machine, end.peer.machine);
                if one != other && (pair == (one, other) || pair == (other, one)) {
                    port.sever_soon(&end.near);
                }
            }
        }
    }

    fn ports(&self) -> Vec<Arc<Port>> {
        self.state.lock().ports.values().cloned().collect()
    }

    fn port_of(&self, node: NodeId) -> Option<Arc<Port>> {
        let state = self.state.lock();
        state.ports.get(state.machines.get(&node)?).filter(|port| port.info.id == node).cloned()
    }

    fn port_on(&self, machine: usize) -> Option<Arc<Port>> {
        self.state.lock().ports.get(&machine).cloned()
    }

    fn is_open(&self, from: usize, to: usize) -> bool {
        !self.state.lock().cuts.contains(&(from, to))
    }

    fn latency(&self, from: usize) -> Duration {
        let (dice, state) = (&self.world.dice, self.state.lock());
        let latency = match state.round_trip {
            _ if dice.one_in(state.weather.long_delay) => dice.spread(LONG_DELAY),
            Some(round_trip) => round_trip / 2,
            None => dice.spread(LATENCY),
        };
        latency + state.lags.get(&from).copied().unwrap_or_default()
    }

    /// Carries one frame of a connection, which outlasts a short cut as TCP does.
    async fn carry(&self, from: usize, to: usize) {
        if from != to {
            self.world.sleep(self.latency(from)).await;
            while !self.is_open(from, to) {
                self.world.sleep(UPKEEP_INTERVAL).await;
            }
        }
    }
}

impl Port {
    fn cell(&self) -> Option<CellId> {
        Some(self.cell.load(Relaxed)).filter(|&cell| cell != NO_CELL).map(CellId)
    }

    fn is_near(&self, other: &Port) -> bool {
        CellId::are_near(self.cell(), other.cell())
            || self.kept.lock().contains(&other.info.id)
            || other.kept.lock().contains(&self.info.id)
    }

    /// The nodes that it dials unasked, and has no connection to.
    fn missing(&self) -> Vec<Arc<Port>> {
        let (state, connections) = (self.wires.state.lock(), self.connections.lock());
        let known = self
            .cell()
            .map_or(Vec::from_iter(0..SEEDS), |cell| state.cells[&cell].iter().copied().collect());
        let kept = self.kept.lock();
        let machines = known.iter().chain(kept.iter().filter_map(|node| state.machines.get(node)));
        let is_missing = |peer: &&Arc<Port>| {
            connections.get(&peer.info.id).is_none_or(|end| end.near.is_broken())
        };
        machines
            .filter_map(|machine| state.ports.get(machine))
            .filter(is_missing)
            .cloned()
            .collect()
    }

    fn count(&self, message: &Bytes, is_remote: bool) {
        let effort = &mut *self.process.effort.lock();
        effort.messages += u64::from(is_remote);
        effort.bytes += if is_remote { message.len() as u64 } else { 0 };
    }

    fn can_reach(&self, peer: &Port) -> bool {
        self.is_heard_by(peer) && peer.is_heard_by(self)
    }

    /// Connects to a node that was introduced, if it answers.
    async fn reach(self: &Arc<Self>, node: NodeId) -> Option<End> {
        self.introduced.lock().get(&node)?;
        self.wires.world.sleep(self.wires.latency(self.machine)).await;
        let peer = self.wires.port_of(node).filter(|peer| self.can_reach(peer))?;
        if !self.is_connected_to(node) {
            self.connect(&peer);
        }
        self.end_toward(node)
    }

    fn is_heard_by(&self, other: &Port) -> bool {
        let running = self.process.is_alive() && !self.process.is_paused();
        running && self.wires.is_open(self.machine, other.machine)
    }

    fn end_toward(&self, node: NodeId) -> Option<End> {
        let mut connections = self.connections.lock();
        let end = connections.get_mut(&node).filter(|end| !end.near.is_broken())?;
        end.used = self.process.now();
        Some(end.clone())
    }

    fn is_connected_to(&self, node: NodeId) -> bool {
        self.connections.lock().get(&node).is_some_and(|end| !end.near.is_broken())
    }

    fn connect(self: &Arc<Self>, peer: &Arc<Port>) {
        let (mine, theirs, heard) = (Link::default(), Link::default(), peer.process.now());
        let end =
            End { peer: self.clone(), near: theirs.clone(), far: mine.clone(), heard, used: heard };
        if let Some(replaced) = peer.connections.lock().insert(self.info.id, end) {
            peer.sever_soon(&replaced.near);
        }
        let now = self.process.now();
        let end = End { peer: peer.clone(), near: mine, far: theirs, heard: now, used: now };
        self.connections.lock().insert(peer.info.id, end);
    }

    fn sever_soon(&self, link: &Link) {
        let world = &self.wires.world;
        let (link, delay) = (link.clone(), world.sleep(world.dice.spread(NOTICE_DELAY)));
        self.process.run(async move {
            delay.await;
            link.sever();
        });
    }

    /// Gives up on silent peers, and dials those that can be reached.
    fn keep_connections(self: &Arc<Self>) {
        if self.process.is_paused() {
            return;
        }
        let now = self.process.now();
        for end in self.connections.lock().values_mut() {
            if Arc::ptr_eq(&end.peer, self) || (end.peer.is_heard_by(self) && !end.far.is_broken())
            {
                end.heard = now;
            } else if now - end.heard > SILENCE_MAX {
                end.near.sever();
            }
        }
        self.close_idle(now);
        for peer in self.missing() {
            if self.is_near(&peer) && self.can_reach(&peer) && !self.wires.world.dice.one_in(2) {
                self.connect(&peer);
            }
        }
    }

    fn close_idle(&self, now: Moment) {
        let is_idle = |end: &End, now: Moment| {
            // Each link is in both ends.
            now - end.used >= FAR_IDLE_MAX && end.near.holders().max(end.far.holders()) <= 2
        };
        self.connections.lock().retain(|_, end| {
            if self.is_near(&end.peer) || !is_idle(end, now) {
                return true;
            }
            let theirs = end.peer.connections.lock();
            if theirs.get(&self.info.id).is_some_and(|it| !is_idle(it, end.peer.process.now())) {
                return true;
            }
            end.near.sever();
            end.far.sever();
            false
        });
    }

    fn service(&self, id: ServiceId) -> Option<Arc<dyn Service>> {
        self.services.lock().get(&id).cloned()
    }

    /// Hands `message` over after `delay`, to whichever process then has the identity `to`.
    fn post(&self, to: NodeId, service: ServiceId, message: Bytes, delay: Duration) {
        let (wires, from, origin) = (self.wires.clone(), self.info.id, self.machine);
        self.wires.world.after(delay, move || {
            let port = wires.port_of(to).filter(|port| wires.is_open(origin, port.machine));
            let Some(port) = port else { return };
            let receive = move |port: &Port| {
                port.service(service).inspect(|service| service.receive(from, message));
            };
            match port.process.is_paused() {
                true => port.process.clone().spawn_boxed(Box::pin(async move { receive(&port) })),
                false => receive(&port),
            }
        });
    }
}

struct Handle(Arc<Port>);

impl Network for Handle {
    fn me(&self) -> NodeId {
        self.0.info.id
    }

    fn linked(&self) -> Vec<NodeInfo> {
        let connections = self.0.connections.lock();
        let whole = connections.values().filter(|end| !end.near.is_broken());
        let near = whole.map(|end| &end.peer).filter(|peer| self.0.is_near(peer));
        near.map(|peer| NodeInfo { cell: peer.cell(), ..peer.info.clone() }).collect()
    }

    fn cell(&self) -> Option<CellId> {
        self.0.cell()
    }

    fn settle(&self, cell: CellId, _: &[NodeInfo]) {
        let cells = &mut self.0.wires.state.lock().cells;
        // A machine whose cell was given up is dealt another.
        cells.retain(|_, machines| !machines.remove(&self.0.machine) || !machines.is_empty());
        cells.entry(cell).or_default().insert(self.0.machine);
        self.0.cell.store(cell.0, Relaxed);
    }

    fn introduce(&self, node: &NodeInfo) {
        if node.id != self.me() && (node.cell.is_none() || node.cell != self.cell()) {
            self.0.introduced.lock().insert(node.id, node.cell);
        }
    }

    fn successor_of<'a>(&'a self, node: &'a NodeInfo) -> BoxFuture<'a, Option<NodeInfo>> {
        Box::pin(async move {
            let wires = &self.0.wires;
            wires.world.sleep(wires.latency(self.0.machine)).await;
            let machine = *wires.state.lock().machines.get(&node.id)?;
            let is_at_same_address = wires.state.lock().seed_among_new_addresses.is_none();
            let peer =
                wires.port_on(machine).filter(|it| is_at_same_address && it.info.id != node.id)?;
            self.0.can_reach(&peer).then(|| NodeInfo { cell: peer.cell(), ..peer.info.clone() })
        })
    }

    fn far_seeds(&self) -> BoxFuture<'_, Vec<NodeInfo>> {
        Box::pin(async move {
            let seed = self.0.wires.state.lock().seed_among_new_addresses;
            let peer = seed.and_then(|machine| self.0.wires.port_on(machine));
            let peer = peer.filter(|it| !self.0.is_near(it) && self.0.can_reach(it));
            Vec::from_iter(peer.map(|it| NodeInfo { cell: it.cell(), ..it.info.clone() }))
        })
    }

    fn is_foreign(&self, node: NodeId) -> bool {
        let cell = self.0.introduced.lock().get(&node).copied().flatten();
        cell.is_some() && cell != self.cell()
    }

    fn keep(&self, nodes: &[NodeInfo]) {
        *self.0.kept.lock() = nodes.iter().map(|node| node.id).collect();
    }

    fn send(&self, to: NodeId, service: ServiceId, message: Bytes) {
        assert!(message.len() <= MESSAGE_BYTES_MAX);
        let Handle(port) = self;
        let (dice, weather) = (&port.wires.world.dice, port.wires.state.lock().weather);
        port.count(&message, to != self.me());
        let is_far = || port.wires.port_of(to).is_some_and(|peer| !port.is_near(&peer));
        let has_no_way = !port.is_connected_to(to) && is_far();
        if !port.process.is_alive() || has_no_way || dice.one_in(weather.loss) {
            return;
        }
        if dice.one_in(weather.repeat) {
            port.post(to, service, message.clone(), dice.spread(LONG_DELAY));
        }
        port.post(
            to,
            service,
            port.wires.garble(message, to != self.me()),
            port.wires.latency(port.machine),
        );
    }

    fn call(
        &self,
        to: NodeId,
        id: ServiceId,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move {
            assert!(request.len() <= MESSAGE_BYTES_MAX);
            let End { peer, near, far, .. } = match self.0.end_toward(to) {
                Some(end) => end,
                None => self.0.reach(to).await.ok_or(CallError::NotSent)?,
            };
            self.0.count(&request, to != self.me());
            let (caller, origin) = (Caller { node: self.me(), link: far.clone() }, self.0.machine);
            let reply = peer.process.clone().run(async move {
                peer.wires.carry(origin, peer.machine).await;
                if far.is_broken() {
                    return None;
                }
                let reply = match peer.service(id) {
                    Some(service) => {
                        let garble = |bytes| peer.wires.garble(bytes, origin != peer.machine);
                        let reply = service.answer(caller, garble(request)).await;
                        peer.count(&reply, origin != peer.machine);
                        Ok(garble(reply))
                    }
                    None => Err(CallError::NotSent),
                };
                peer.wires.carry(peer.machine, origin).await;
                (!far.is_broken()).then_some(reply)
            });
            tokio::select! {
                biased;
                () = near.broken() => Err(CallError::Lost),
                Ok(Some(reply)) = reply => reply,
            }
        })
    }

    fn sever(&self, node: NodeId) {
        self.0.end_toward(node).filter(|_| node != self.me()).inspect(|end| end.near.sever());
    }

    fn serve(&self, id: ServiceId, service: Arc<dyn Service>) {
        self.0.services.lock().insert(id, service);
    }
}
