//! How long an import goes on trying.

use std::time::{Duration, Instant};

/// So long it may get no further before the command gives up.
const OUTAGE_MAX: Duration = Duration::from_secs(120);

/// What an attempt has got past, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Nothing,
    Begun,
    Prepared,
    Copied,
    CaughtUp,
    Switched,
}

pub struct Patience {
    furthest: Stage,
    stuck_since: Instant,
}

impl Patience {
    pub fn new(now: Instant) -> Patience {
        Patience { furthest: Stage::Nothing, stuck_since: now }
    }

    /// Notes a failed attempt, and says whether to make another. One that lasted has met no outage.
    pub fn allows_another(&mut self, reached: Stage, began: Instant, now: Instant) -> bool {
        if reached > self.furthest || now - began > OUTAGE_MAX / 2 {
            (self.furthest, self.stuck_since) = (self.furthest.max(reached), now);
        }
        now - self.stuck_since <= OUTAGE_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_attempts_go_on_only_while_they_get_further() {
        let start = Instant::now();
        let mut patience = Patience::new(start);
        let mut fails_at = |seconds, reached| {
            let now = start + Duration::from_secs(seconds);
            patience.allows_another(reached, now, now)
        };
        assert!(fails_at(100, Stage::Prepared));
        assert!(fails_at(200, Stage::Copied));
        assert!(fails_at(250, Stage::Begun));
        assert!(fails_at(300, Stage::Copied));
        assert!(!fails_at(321, Stage::Copied));
    }
}
