//! Replicas that wait for files. Nobody copies any here, so they wait until a test has seen enough.

use std::sync::Arc;

use rookery_storage::{Owner, Reach};

use super::*;
use crate::recovery::set_aside::set_aside;
use crate::{CopiedFiles, RowWriter, SetAsideSurvey, Space, View, load_tag};

const OWNER: Owner = Owner(PARTITION.0);

impl Trio {
    fn large() -> Trio {
        let trio = Trio { held: None, ..Trio::with_held_log() };
        for (_, _, store) in &trio.nodes {
            store.allow_own_files();
            store.set_large_from(1);
        }
        trio
    }

    /// Lets time pass for these nodes, and cuts the others off.
    fn run(&mut self, nodes: &[usize], ticks: usize) {
        let linked = Vec::from_iter(nodes.iter().map(|&it| NODES[it]));
        self.deaf = NODES.into_iter().filter(|it| !linked.contains(it)).collect();
        for _ in 0..ticks {
            self.now = self.now + TICK;
            nodes.iter().for_each(|&it| self.tell(it, Event::Tick { linked: linked.clone() }));
        }
    }

    /// Only the first two nodes have its files.
    fn load(&mut self) {
        let (term, tag) = (self.term, load_tag(self.term, 0));
        for (_, _, store) in &self.nodes[..2] {
            let bundle = store.new_bundle(OWNER).unwrap();
            let mut writer = RowWriter::new(PARTITION, &*bundle).unwrap();
            writer.put(IndexId::FIRST_USER, b"restored", b"row").unwrap();
            let rows = bundle.stage(OWNER, &[writer.finish().unwrap()]).unwrap();
            store.keep(rows, tag).and_then(|()| store.flush()).unwrap();
        }
        let command = format::encode(&Command::Load { tag, commit: Commit::default() }).into();
        self.tell(LEADER, Event::Propose { partition: PARTITION, term, command });
    }

    fn restart(&mut self, node: usize) {
        let (host, log, store) = &mut self.nodes[node];
        let (survey, seed) = (StartupScan::take(log, store).unwrap(), self.now.0.as_nanos() as u64);
        *host = Host::new(NODES[node], DiskOrigin::Proved, survey, seed, self.now);
    }

    fn serves(&self, node: usize) -> bool {
        matches!(&self.nodes[node].0.slots[&PARTITION], Slot::Loaded(it) if it.is_serving())
    }

    fn copy_files(&mut self, sender: usize, taker: usize) {
        let export = self.nodes[sender].2.export(OWNER).unwrap().unwrap();
        let files = CopiedFiles::open(PARTITION, &*export.bundle, &export.files).unwrap().unwrap();
        self.tell(taker, Event::Files { partition: PARTITION, files: files.into() });
    }
}

/// FILES-4. It is away for the entry, or starts again after it. Nobody uses the partition.
#[test]
fn a_node_has_not_caught_up_while_it_lacks_the_files_of_an_entry() {
    for is_away in [true, false] {
        let mut trio = Trio::large();
        trio.run(if is_away { &[0, 1] } else { &[0, 1, 2] }, 5);
        trio.load();
        trio.run(if is_away { &[0, 1] } else { &[0, 1, 2] }, 30);
        assert!(is_away || !trio.nodes[2].0.status().caught_up);
        trio.restart(2);
        for _ in 0..50 {
            trio.run(&[0, 1, 2], 1);
            assert!(!trio.nodes[2].0.status().caught_up);
        }
        assert!(trio.nodes[2].0.files_wanted(PARTITION).is_some());
        trio.copy_files(0, 2);
        assert!(trio.nodes[2].0.status().caught_up);
    }
}

/// YIELD-1, YIELD-2. With the longer log it alone can be elected.
#[test]
fn a_replica_that_lacks_its_files_leaves_the_lead_to_one_that_has_them() {
    for has_longer_log in [false, true] {
        let mut trio = Trio::large();
        trio.load();
        trio.run(&[0, 1, 2], 30);
        if has_longer_log {
            trio.deaf = vec![NODES[1]];
            trio.propose(b"");
        }
        trio.run(&[1, 2], 1);
        trio.tell(2, Event::Want { partition: PARTITION });
        trio.run(&[1, 2], 5);
        assert!(trio.serves(1));
    }
}

/// YIELD-1, YIELD-2.
#[test]
fn an_accused_replica_leads_only_while_no_other_can() {
    let mut trio = Trio::large();
    trio.run(&[0, 1, 2], 5);
    trio.tell(LEADER, Event::Accused { partition: PARTITION, nodes: vec![NODES[LEADER]] });
    assert!(trio.serves(2));
    trio.run(&[0, 1], 5);
    trio.tell(0, Event::Want { partition: PARTITION });
    trio.run(&[0, 1], 5);
    assert!(trio.serves(1));

    trio.tell(2, Event::Retire);
    trio.run(&[0, 1, 2], 10);
    for _ in 0..30 {
        trio.run(&[0, 2], 1);
        trio.tell(0, Event::Want { partition: PARTITION });
    }
    assert!(trio.serves(0));
}

/// FILES-1. The new leader has no majority without the taker, so it commits nothing in its own term.
#[test]
fn a_leader_that_is_replaying_its_log_offers_what_its_files_will_meet() {
    let mut trio = Trio::large();
    let write = |trio: &mut Trio| {
        (0..6).for_each(|_| trio.propose(&rookery_kv::cells::single(&[0; 600 << 10])));
        trio.run(&[0, 1], 150);
    };
    trio.run(&[0, 1], 1);
    write(&mut trio);
    trio.applications = Some(VecDeque::new());
    write(&mut trio);
    trio.run(&[1, 2], 10);
    trio.tell(1, Event::Want { partition: PARTITION });
    for _ in 0..20 {
        trio.run(&[1, 2], 1);
        if let Some(job) = trio.applications.as_mut().unwrap().pop_front() {
            let (_, log, store) = &trio.nodes[1];
            trio.tell(1, Event::Done(job.run(log, store).unwrap()));
        }
    }
    let applied = View::at_rest(PARTITION, &trio.nodes[1].2).unwrap().unwrap().state.applied;
    assert!(trio.nodes[2].0.files_wanted(PARTITION).unwrap().offered.is_met_by(applied));
}

#[test]
fn a_replica_is_set_aside_with_the_files_that_its_log_has_yet_to_load() {
    let mut trio = Trio::large();
    trio.load();
    let (host, log, store) = &trio.nodes[LEADER];
    let store = Arc::new(store.after_power_loss(0));
    set_aside(PARTITION, host.slots[&PARTITION].record(), log, &*store).unwrap();
    let (name, _) = store.list_set_aside().unwrap().pop_first().unwrap();
    store.discard_kept(OWNER, u64::MAX).unwrap();
    let opened =
        SetAsideSurvey::take(&*store, &name, &[]).unwrap().open(store.clone(), &name, 1).unwrap();
    let row = opened.view.get(Space::Committed(IndexId::FIRST_USER), b"restored", Reach::Disk);
    assert_eq!(row, Ok(Some(b"row".to_vec())));
    for batches in 0..=store.unflushed_batches() {
        let crashed = store.after_power_loss(batches);
        StartupScan::take(log, &crashed).unwrap();
        assert_eq!(crashed.kept_tag(Owner(opened.view.partition.0)), None, "after {batches}");
    }
}
