//! When a silent link is given up, and when a quiet one must speak.
//!
//! Most of a failover is the wait for this, and a false alarm aborts transactions. So a link that
//! has been steady is given up soon, and one that has lately faltered, as under load, is given longer.
//! So are all of a node's links when it has lost one, since the elections that follow are such a load.
//!
//! Silence is counted in ticks that this node lived through, not read off a clock, so a node that
//! was itself paused does not blame its peers.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(100);
/// So a sound peer is never silent for longer than this many.
const QUIET_TICKS_MAX: u32 = 2;
const FALTERING_TICKS_MIN: u32 = 4;
const SILENT_TICKS_MAX: u32 = 7;
const SILENT_TICKS_MAX_WHEN_WARY: u32 = 10;
const WARY_TICKS: u32 = 100;

#[derive(Default)]
pub struct Vigil {
    silent_ticks: u32,
    quiet_ticks: u32,
    wary_ticks_left: u32,
    links_lost: Option<u64>,
}

impl Vigil {
    /// Takes in whether the peer was heard in the last tick, and how many links the node has ever lost.
    pub fn gives_up(&mut self, heard: bool, links_lost: u64) -> bool {
        self.wary_ticks_left = self.wary_ticks_left.saturating_sub(1);
        if heard {
            let has_lost_one =
                self.links_lost.replace(links_lost).is_some_and(|it| it < links_lost);
            if has_lost_one || self.silent_ticks >= FALTERING_TICKS_MIN {
                self.wary_ticks_left = WARY_TICKS;
            }
        }
        self.silent_ticks = if heard { 0 } else { self.silent_ticks + 1 };
        let is_wary = self.wary_ticks_left > 0;
        self.silent_ticks >= if is_wary { SILENT_TICKS_MAX_WHEN_WARY } else { SILENT_TICKS_MAX }
    }

    /// Takes in whether this end wrote anything in the last tick.
    pub fn must_ping(&mut self, spoke: bool) -> bool {
        self.quiet_ticks = if spoke { 0 } else { self.quiet_ticks + 1 };
        self.quiet_ticks >= QUIET_TICKS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many silent ticks end a link whose peer was last heard after each of these silences.
    fn patience(silences: impl IntoIterator<Item = u32>) -> u32 {
        let mut vigil = Vigil::default();
        for silence in silences {
            assert!(!(0..=silence).any(|tick| vigil.gives_up(tick == silence, 0)));
        }
        (1..).find(|_| vigil.gives_up(false, 0)).unwrap()
    }

    #[test]
    fn a_link_that_has_faltered_is_given_longer_for_a_while() {
        assert_eq!(patience([2, 3, 2]), 7);
        assert_eq!(patience([2, 5, 9, 2]), 10);
        assert_eq!(patience([5].into_iter().chain([0; 100])), 7);
    }

    #[test]
    fn the_loss_of_one_link_makes_a_node_wary_only_of_those_that_it_then_hears() {
        let patience = |is_heard_after| {
            let mut vigil = Vigil::default();
            vigil.gives_up(true, 0);
            vigil.gives_up(is_heard_after, 1);
            (1..).find(|_| vigil.gives_up(false, 1)).unwrap()
        };
        assert_eq!([patience(true), 1 + patience(false)], [10, 7]);
    }
}
