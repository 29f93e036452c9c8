//! What tenants notice of ordinary failures at one rate: a rolling upgrade and restart, a kill, and a zone's loss and return.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::judge::Verdict;
use super::site::{Cluster, Site, Trial};
use super::summary::Finding;
use super::{COPIES, Run, Side, rookery};

/// A rolling restart begins with the next node this often, or as soon as the last is up.
const TURN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Nothing,
    RollingUpgrade,
    RollingRestart,
    Kill,
    NodeReturn,
    ZoneLoss,
    ZoneReturn,
}

#[derive(Serialize)]
pub struct Episode {
    event: Event,
    /// From the event's start until a trial's length after its end.
    verdict: Verdict,
    /// The end of the last second in which over 1% of the transactions were late.
    late_until_second: usize,
    /// The transactions that failed after their BEGIN was answered.
    interrupted: usize,
}

impl Run<'_> {
    pub(super) async fn failures(&mut self) -> Result<Finding> {
        let (tps, nodes) = (self.options.rate, usize::from(self.options.nodes_min));
        let mut site = Site::open(self.rig, Side::Rookery, nodes, &self.tenants).await?;
        let mut episodes = Vec::new();
        for &event in super::or_all(&self.options.event) {
            if event == Event::RollingUpgrade && self.rig.shape.upgrade_from.is_none() {
                continue;
            }
            let trial = self.options.trial(tps, episodes.len() as u32, episodes.is_empty());
            let episode = self.undergo(&mut site, event, trial).await?;
            eprintln!(
                "  {episode}\n      late in each second: {:?}",
                episode.verdict.late_by_second
            );
            self.summary.void.extend(episode.verdict.void(&[], 0.0));
            episodes.push(episode);
        }
        cluster_of(&mut site).decisions().iter().for_each(|decisions| eprintln!("{decisions}"));
        self.summary.wrong.extend(site.audit().await?);
        Ok(Finding::Failures { tps, nodes, episodes })
    }

    async fn undergo(&self, site: &mut Site<'_>, event: Event, trial: Trial) -> Result<Episode> {
        let (rig, nodes) = (self.rig, usize::from(self.options.nodes_min));
        let is_rolling = matches!(event, Event::RollingUpgrade | Event::RollingRestart);
        let seconds = trial.seconds + u16::from(is_rolling) * nodes as u16 * TURN.as_secs() as u16;
        let interrupted_before = site.interrupted();
        let running = site.start(Trial { seconds, ..trial }).await?;
        sleep_until(running.clock.start).await;
        let cluster = cluster_of(site);
        match event {
            Event::Nothing => {}
            Event::RollingUpgrade | Event::RollingRestart => {
                cluster.program = rig.shape.rookery.path()?.canonicalize()?;
                for node in 0..nodes {
                    sleep_until(running.clock.start + TURN * node as u32).await;
                    cluster.stop(node)?;
                    cluster.restart_dead(rig)?;
                }
                if event == Event::RollingUpgrade {
                    cluster.operate("fleet upgrade")?;
                }
            }
            Event::Kill => cluster.kill(1),
            Event::ZoneLoss => (0..nodes).step_by(COPIES).for_each(|node| cluster.kill(node)),
            Event::NodeReturn | Event::ZoneReturn => cluster.restart_dead(rig)?,
        }
        ensure!(Instant::now() < running.clock.end, "the traffic ended first; give more --seconds");
        let judged = 0..seconds;
        let verdict = running.judge(&[judged]).await?.remove(0);
        let is_over = |&late: &usize| late * 100 * usize::from(seconds) > verdict.all.due;
        let late_until_second =
            verdict.late_by_second.iter().rposition(is_over).map_or(0, |it| it + 1);
        let interrupted = site.interrupted() - interrupted_before;
        Ok(Episode { event, verdict, late_until_second, interrupted })
    }
}

fn cluster_of<'a>(site: &'a mut Site<'_>) -> &'a mut rookery::Cluster {
    let Cluster::Rookery(cluster) = &mut site.cluster else { unreachable!() };
    cluster
}

impl fmt::Display for Episode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Episode { event, verdict, late_until_second, interrupted } = self;
        let name = clap::ValueEnum::to_possible_value(event).expect("none is hidden");
        let outcome = if verdict.passes() { "passes" } else { "FAILS" };
        write!(f, "{} {outcome}: late until second {late_until_second}; ", name.get_name())?;
        write!(f, "{interrupted} that had begun failed; {verdict}")
    }
}
