//! Faults of the network between nodes. Clients reach every node throughout.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::relay::{CUT, Weather};
use super::{CALM_MILLIS, Nemesis, OUTAGE_MILLIS};
use crate::local::Node;

/// For each read. A busy connection then lasts from a fraction of a second to some seconds.
const RESET_CHANCES: Range<f64> = 0.0005..0.005;

impl Nemesis<'_> {
    /// `spared` are nodes through which every tenant must go on.
    pub(super) async fn cut(&mut self, sides: [&[Node]; 2], spared: &[Node]) -> Result<()> {
        self.rig().network.set(sides[1], sides[0], CUT);
        self.cut_one_way(sides, spared).await
    }

    pub(super) async fn cut_one_way(&mut self, sides: [&[Node]; 2], spared: &[Node]) -> Result<()> {
        self.rig().network.set(sides[0], sides[1], CUT);
        let served = self.outage(spared).await;
        self.rig().heal();
        served
    }

    /// Both ends still reach a majority, so each must go on serving what the other leads.
    pub(super) async fn cut_one_link(&mut self, one: &[Node], other: &[Node]) -> Result<()> {
        self.rig().isolate(&one[0], other);
        let served = tokio::try_join!(self.serve_all(&one[0]), self.serve_all(&other[0]));
        self.wait(CALM_MILLIS).await;
        self.rig().heal();
        served.map(drop)
    }

    /// Every direction of every link takes its own chance, several times over.
    pub(super) async fn cut_at_random(&mut self, nodes: &[Node]) {
        for _ in 0..3 {
            for (from, to) in nodes.chunks(1).flat_map(|it| nodes.chunks(1).map(move |to| (it, to)))
            {
                let is_cut = self.dice.random_ratio(1, 5);
                self.rig().network.set(from, to, Weather { is_cut, ..CUT });
            }
            self.wait(CALM_MILLIS).await;
        }
        self.rig().heal();
    }

    pub(super) async fn reset_connections(&mut self, nodes: &[Node]) -> Result<()> {
        let reset = self.dice.random_range(RESET_CHANCES);
        self.rig().network.set(nodes, nodes, Weather { reset, ..Weather::default() });
        self.wait(CALM_MILLIS).await;
        let served = self.outage(nodes).await;
        self.rig().heal();
        served
    }

    pub(super) async fn lose_and_delay(&mut self, nodes: &[Node]) {
        for (from, to) in nodes.chunks(1).flat_map(|it| nodes.chunks(1).map(move |to| (it, to))) {
            let mut maybe = |most: f64| most * self.dice.random_range(-1.0..1.0_f64).max(0.0);
            let (delay, loss, reset) =
                (Duration::from_secs_f64(maybe(0.1)), maybe(0.1), maybe(0.01));
            self.rig().network.set(from, to, Weather { is_cut: false, delay, loss, reset });
        }
        self.wait(CALM_MILLIS).await;
        self.wait(OUTAGE_MILLIS).await;
        self.rig().heal();
    }
}
