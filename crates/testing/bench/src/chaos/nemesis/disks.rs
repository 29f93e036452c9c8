//! Faults of disks: lost, old, without power, full, failing, slow and rotten.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::process::Command;

use super::{CALM_MILLIS, Nemesis, OUTAGE_MILLIS};
use crate::local::Node;

const SECTOR_BYTES: u64 = 512;
const ROOM_BYTES: std::ops::Range<u64> = 0..200_000;
const FLUSH_DELAYS_MILLIS: [u64; 4] = [100, 700, 2_500, 60_000];
const FLIPS_PER_FILE: [usize; 3] = [1, 3, 40];

impl Nemesis<'_> {
    pub(super) async fn empty_disks(&mut self, nodes: &[Node], spared: &[Node]) -> Result<()> {
        self.kill(nodes).await?;
        self.outage(spared).await?;
        nodes.iter().try_for_each(|node| self.replace_disk(node, None))
    }

    pub(super) async fn kill_all_and_empty_disk(&mut self, nodes: &[Node]) -> Result<()> {
        self.crash(nodes, &[]).await?;
        self.replace_disk(&nodes[0], None)
    }

    /// It returns at any stage of its successor's being rebuilt.
    pub(super) async fn former_disk_returns(&mut self, nodes: &[Node]) -> Result<()> {
        let (victim, former) = (&nodes[0], self.copies.path().join("former"));
        self.crash(nodes, &[]).await?;
        self.rig.map(|rig| rig.panel(victim).take_unflushed());
        fs::rename(&victim.data_dir, &former)?;
        for node in nodes {
            self.cluster.start(node.index).await?;
        }
        self.wait(OUTAGE_MILLIS).await;
        self.kill(&[self.cluster.status().await?.nodes.swap_remove(victim.index)]).await?;
        self.replace_disk(victim, Some(&former))
    }

    pub(super) async fn old_disk(&mut self, node: &Node, at_one_instant: bool) -> Result<()> {
        let copy = self.copy_disk(node, at_one_instant).await?;
        self.wait(CALM_MILLIS).await;
        self.kill(std::slice::from_ref(node)).await?;
        self.wait(OUTAGE_MILLIS).await;
        self.replace_disk(node, Some(&copy))
    }

    pub(super) async fn old_disk_meets_laggard(&mut self, nodes: &[Node]) -> Result<()> {
        let (victim, laggard) = (&nodes[0], &nodes[1]);
        let copy = self.copy_disk(victim, true).await?;
        self.kill(&nodes[1..2]).await?;
        self.wait(2_000..3_500).await;
        self.kill(&[&nodes[..1], &nodes[2..]].concat()).await?;
        self.replace_disk(victim, Some(&copy))?;
        self.cluster.start(victim.index).await?;
        self.cluster.start(laggard.index).await?;
        self.wait(2_000..3_500).await;
        Ok(())
    }

    async fn copy_disk(&self, node: &Node, at_one_instant: bool) -> Result<PathBuf> {
        let copy = self.copies.path().join(node.index.to_string());
        if at_one_instant {
            node.signal(Signal::STOP)?;
        }
        // It complains of files that vanish under it, and a careless backup would go on too.
        let copied = Command::new("cp").arg("-a").arg(&node.data_dir).arg(&copy).output().await;
        node.signal(Signal::CONT)?;
        copied.context("run cp")?;
        Ok(copy)
    }

    pub(super) fn replace_disk(&mut self, node: &Node, copy: Option<&Path>) -> Result<()> {
        // The new files may get the inodes of the old.
        self.rig.map(|rig| rig.panel(node).take_unflushed());
        fs::remove_dir_all(&node.data_dir)?;
        Ok(copy.map_or(Ok(()), |copy| fs::rename(copy, &node.data_dir))?)
    }

    /// Flushes are slowed first, so that there is something to lose.
    pub(super) async fn cut_power(&mut self, nodes: &[Node]) -> Result<()> {
        self.delay_flushes(nodes, 30);
        self.wait(100..400).await;
        let proofs = Vec::from_iter(nodes.iter().flat_map(files_in_shared_memory));
        self.kill(nodes).await?;
        self.delay_flushes(nodes, 0);
        for proof in proofs {
            fs::remove_file(proof)?;
            self.logbook.count_effect("a node lost the proof that its disk is current");
        }
        nodes.iter().try_for_each(|node| self.drop_unflushed(node))
    }

    pub(super) async fn lie_and_cut_power(&mut self, nodes: &[Node]) -> Result<()> {
        self.rig().panels(nodes).for_each(|panel| panel.flushes_lie.store(true, SeqCst));
        self.cut_power(nodes).await?;
        self.rig().panels(nodes).for_each(|panel| panel.flushes_lie.store(false, SeqCst));
        Ok(())
    }

    /// Of a file's unflushed bytes it keeps none, the first few, or some sectors and not others.
    fn drop_unflushed(&mut self, node: &Node) -> Result<()> {
        let unflushed = self.rig().panel(node).take_unflushed();
        for path in files_in(&node.data_dir)? {
            let file = File::options().read(true).write(true).open(&path)?;
            let (inode, written) = (file.metadata()?.ino(), written_bytes(&path)?);
            let at_risk = |&&(of, first): &&(u64, u64)| of == inode && first < written;
            let Some(&(_, first)) = unflushed.iter().find(at_risk) else { continue };
            self.logbook.count_effect("a file lost unflushed writes");
            match self.dice.random_range(0..3) {
                0 => file.set_len(first)?,
                1 => file.set_len(self.dice.random_range(first..written))?,
                _ => {
                    let sectors = first / SECTOR_BYTES..written.div_ceil(SECTOR_BYTES);
                    for sector in sectors.filter(|_| self.dice.random()) {
                        let start = first.max(sector * SECTOR_BYTES);
                        let end = written.min((sector + 1) * SECTOR_BYTES);
                        file.write_all_at(&vec![0; (end - start) as usize], start)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// A node may stop, and may refuse to start again until there is room.
    pub(super) async fn fill_disks(&mut self, nodes: &[Node], spared: &[Node]) -> Result<()> {
        for panel in self.rig().panels(nodes) {
            panel.room_bytes.store(self.dice.random_range(ROOM_BYTES), SeqCst);
            panel.is_filling.store(true, SeqCst);
        }
        self.outage(spared).await?;
        for node in self.stopped().await? {
            self.logbook.count_effect("a node stopped for lack of room");
            self.rig().panel(&node).room_bytes.store(self.dice.random_range(0..2_000), SeqCst);
            _ = self.cluster.start(node.index).await;
        }
        self.rig().panels(nodes).for_each(|panel| panel.is_filling.store(false, SeqCst));
        // For a node that has just met its last refusal.
        self.wait(500..600).await;
        Ok(())
    }

    /// Linux forgets the pages that it failed to write, so no later flush saves them.
    pub(super) async fn fail_flushes(&mut self, nodes: &[Node], spared: &[Node]) -> Result<()> {
        self.rig().panels(nodes).for_each(|panel| panel.flushes_fail.store(true, SeqCst));
        self.wait(CALM_MILLIS).await;
        self.outage(spared).await?;
        let stopped = self.stopped().await?;
        stopped.iter().for_each(|_| self.logbook.count_effect("a node stopped at a failed flush"));
        let mut running = self.cluster.status().await?.nodes;
        running.retain(|node| node.has_threads() && nodes.iter().any(|it| it.index == node.index));
        // One of them may be stopping just now.
        while self.cluster.kill(&running).await.is_err() {
            running.retain(Node::has_threads);
        }
        self.rig().panels(nodes).for_each(|panel| panel.flushes_fail.store(false, SeqCst));
        nodes.iter().try_for_each(|node| self.drop_unflushed(node))
    }

    pub(super) async fn slow_disk(&mut self, nodes: &[Node], spared: &[Node]) -> Result<()> {
        let millis = *FLUSH_DELAYS_MILLIS.choose(&mut self.dice).expect("there is a choice");
        self.logbook.note(format_args!("a flush takes {millis} ms"));
        self.delay_flushes(nodes, millis);
        self.wait(CALM_MILLIS).await;
        let served = self.outage(spared).await;
        self.delay_flushes(nodes, 0);
        served
    }

    fn delay_flushes(&self, nodes: &[Node], millis: u64) {
        self.rig().panels(nodes).for_each(|panel| panel.flush_delay_millis.store(millis, SeqCst));
    }

    /// Bits flip in the files of the log or of the store, under a node that runs or is about to.
    /// Those that nobody has noticed in the end flip back, or they would join the next fault.
    pub(super) async fn rot(&mut self, node: &Node, part: &str) -> Result<()> {
        let (is_stopped, before) = (self.dice.random(), identity(node));
        if is_stopped {
            self.kill(std::slice::from_ref(node)).await?;
        }
        let count = *FLIPS_PER_FILE.choose(&mut self.dice).expect("there is a choice");
        let mut flips = Vec::new();
        for path in files_in(&node.data_dir.join(part))? {
            // A file may be deleted at any moment, or be empty.
            flips.extend((0..count).flat_map(|_| Flip::make(&path, self.dice.random())));
        }
        ensure!(!flips.is_empty(), "node {} has nothing in its {part}", node.index);
        if is_stopped {
            self.cluster.start(node.index).await?;
        }
        self.wait(OUTAGE_MILLIS).await;
        self.recover().await?;
        self.kill(&[self.cluster.status().await?.nodes.swap_remove(node.index)]).await?;
        let unnoticed = flips.iter().rev().filter(|flip| flip.undo().is_ok()).count();
        if identity(node) != before {
            self.logbook.count_effect(&format!("a damaged {part} was found, and rebuilt"));
        } else if unnoticed > 0 {
            self.logbook.count_effect(&format!("damage to a {part} was never read"));
        }
        Ok(())
    }
}

/// They outlive its process, but not its machine.
fn files_in_shared_memory(node: &Node) -> BTreeSet<PathBuf> {
    let open = node.pid().ok().and_then(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
    let open = open.into_iter().flatten().flatten().filter_map(|it| fs::read_link(it.path()).ok());
    let directory = format!("/dev/shm/rookery-{}", rustix::process::geteuid().as_raw());
    open.filter(|it| it.parent() == Some(Path::new(&directory))).collect()
}

/// A node that starts over takes a new one. None while it is doing so.
fn identity(node: &Node) -> Option<Vec<u8>> {
    fs::read(node.data_dir.join("identity")).ok()
}

/// One flipped bit.
struct Flip {
    path: PathBuf,
    offset: u64,
    bit: u8,
    /// The bytes from there on, as they were left.
    left: [u8; 16],
}

impl Flip {
    fn make(path: &Path, chance: u64) -> io::Result<Flip> {
        let file = File::options().read(true).write(true).open(path)?;
        let mut flip = Flip { path: path.into(), offset: 0, bit: 1 << (chance % 8), left: [0; 16] };
        flip.offset = chance / 8 % written_bytes(path)?.saturating_sub(16).max(1);
        file.read_exact_at(&mut flip.left, flip.offset)?;
        flip.left[0] ^= flip.bit;
        file.write_all_at(&flip.left[..1], flip.offset).map(|()| flip)
    }

    /// Fails if the file is gone, or has been written anew.
    fn undo(&self) -> io::Result<()> {
        let (file, mut found) = (File::options().read(true).write(true).open(&self.path)?, [0; 16]);
        file.read_exact_at(&mut found, self.offset)?;
        if found != self.left {
            return Err(io::ErrorKind::NotFound.into());
        }
        file.write_all_at(&[found[0] ^ self.bit], self.offset)
    }
}

/// Without the zeros that follow the last write to a file whose space was allocated ahead.
fn written_bytes(path: &Path) -> io::Result<u64> {
    Ok(fs::read(path)?.iter().rposition(|&byte| byte != 0).map_or(0, |last| last as u64 + 1))
}

fn files_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        match entry?.path() {
            path if path.is_dir() => files.extend(files_in(&path)?),
            path => files.push(path),
        }
    }
    Ok(files)
}
