//! Sharing a tenant's sessions out over the nodes that lead it. See `journal/spreading-a-name.md`.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// A node may have so many sessions more than the emptiest, and this part of its share besides.
const TOLERANCE: u32 = 2;
const TOLERANCE_DIVISOR: u32 = 8;

/// A node that a name leads to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    pub address: IpAddr,
    /// Those of the tenant that came by its name. Only a split tenant's are counted.
    pub sessions: u32,
}

/// The one with the fewest sessions. Each name server counts only its own answers, so equals are
/// chosen between by `random`, or all servers would begin with the same.
pub fn emptiest(endpoints: &mut [Endpoint], random: u64) -> Option<&mut Endpoint> {
    let fewest = endpoints.iter().map(|it| it.sessions).min()?;
    let equals = endpoints.iter().filter(|it| it.sessions == fewest).count();
    endpoints.iter_mut().filter(|it| it.sessions == fewest).nth(random as usize % equals)
}

/// How many sessions the node at `address` should give up before it looks again. That is half of
/// what it has too many, since a resolver's cache may send them all to one other node.
pub fn surplus(endpoints: &[Endpoint], address: IpAddr) -> u32 {
    let Some(own) = endpoints.iter().find(|it| it.address == address) else { return 0 };
    let sessions = || endpoints.iter().map(|it| it.sessions);
    let share = sessions().sum::<u32>() / endpoints.len() as u32;
    let is_uneven = sessions().any(|it| it + TOLERANCE + share / TOLERANCE_DIVISOR < own.sessions);
    if is_uneven { own.sessions.saturating_sub(share).div_ceil(2) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_with_clearly_more_than_its_share_gives_sessions_up() {
        let surplus_of_first = |sessions: &[u32]| {
            let endpoint = |(at, &sessions)| Endpoint { address: [10, 0, 0, at].into(), sessions };
            surplus(&Vec::from_iter((0..).zip(sessions).map(endpoint)), [10, 0, 0, 0].into())
        };
        assert_eq!(surplus_of_first(&[64, 0, 0, 0]), 24);
        assert_eq!(surplus_of_first(&[7, 7, 7, 7, 7, 2]), 1);
        for even_enough in [&[64][..], &[2, 0, 0, 0], &[19, 15, 15, 15], &[0, 9, 9], &[]] {
            assert_eq!(surplus_of_first(even_enough), 0, "{even_enough:?}");
        }
    }
}
