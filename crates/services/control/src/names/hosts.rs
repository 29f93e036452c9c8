//! The hosts of a driver's URL. See `journal/addresses-that-are-kept.md`.
//!
//! Clients and resolvers keep an answer for longer than it says. But a driver that is given several hosts looks
//! one up only when those before it have failed, so no cache has that one. They are `LABEL-1` to `LABEL-4`.

use std::sync::Arc;

use rookery_layout::PartitionId;

use super::{Label, Names};
use crate::Connections;

/// What a host is for, by its place in the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Host {
    /// It leads where the label does. So many `more` do too, and a node may pass its client on to them.
    Early { more: u64 },
    /// It leads there too, and its client is served wherever it arrives.
    Firm,
    /// The same, for the label by itself.
    Plain,
    /// It leads to another node, for a client that has looked all of them up at once.
    Spare,
}

const SUFFIXES: [(&str, Host); 4] = [
    ("-1", Host::Early { more: 2 }),
    ("-2", Host::Early { more: 1 }),
    ("-3", Host::Firm),
    ("-4", Host::Spare),
];

impl Host {
    /// Takes the first part of a host name apart.
    pub fn split(text: &[u8]) -> (&[u8], Host) {
        let split =
            |&(suffix, host): &(&str, Host)| Some((text.strip_suffix(suffix.as_bytes())?, host));
        SUFFIXES.iter().find_map(split).unwrap_or((text, Host::Plain))
    }

    pub fn split_name(name: &str) -> (&[u8], Host) {
        Host::split(name.split('.').next().unwrap_or_default().as_bytes())
    }

    /// Which of a split tenant's leaders it may name. Each of the first three has its own, or caches could hold the same for all.
    pub fn share_of<T>(self, leaders: &mut [T]) -> &mut [T] {
        let third = match self {
            Host::Early { more } => more as usize,
            Host::Firm => 0,
            Host::Plain | Host::Spare => return leaders,
        };
        let first = leaders.len() * third / 3;
        let end = (leaders.len() * (third + 1) / 3).max(first + 1).min(leaders.len());
        &mut leaders[first..end]
    }

    /// Those of a driver that tries its next host after SQLSTATE 57P03, or of one that does not.
    pub fn suffixes(can_be_passed_on: bool) -> Vec<&'static str> {
        let usable =
            SUFFIXES.iter().filter(|it| can_be_passed_on || !matches!(it.1, Host::Early { .. }));
        let first = (!can_be_passed_on).then_some("");
        first.into_iter().chain(usable.map(|it| it.0)).collect()
    }
}

/// What becomes of a client that is logging in.
pub enum Reception {
    /// It is refused, because its next host leads to a better node.
    PassedOn,
    /// It counts among a split tenant's sessions while this is kept, since a pool opens many at once.
    Taken(Option<Arrival>),
}

pub struct Arrival(Arc<Connections>, PartitionId);

impl Drop for Arrival {
    fn drop(&mut self) {
        self.0.count_departure(self.1);
    }
}

impl Names {
    /// `server_name` is the host that the client has named in its TLS handshake.
    pub async fn receive(&self, database: &str, server_name: &str) -> Reception {
        let (label, Host::Early { more }) = Host::split_name(server_name) else {
            return Reception::Taken(None);
        };
        // A stranger must learn nothing of where a database is led.
        let record =
            self.agent.mirror.labelled(Label::read(label)).filter(|it| *it.name == *database);
        match record {
            _ if self.is_withdrawn() => Reception::PassedOn,
            Some(_) if !self.leads_here(database) => Reception::PassedOn,
            Some(record) if record.is_split() => {
                let arrival = Arrival(self.agent.connections.clone(), record.home().id);
                arrival.0.count_arrival(arrival.1);
                // A cache has sent a whole pool here, and each further host is to take as many.
                let is_spared = self.agent.cluster.env().random_u64().is_multiple_of(more + 1);
                match !is_spared && self.surplus(database).await > 0 {
                    true => Reception::PassedOn,
                    false => Reception::Taken(Some(arrival)),
                }
            }
            _ => Reception::Taken(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_three_hosts_share_out_all_the_leaders_of_a_split_tenant() {
        let shares = |count: u8| {
            let host = |text: &str| Host::split(text.as_bytes()).1;
            ["a-3", "a-2", "a-1"]
                .map(|it| host(it).share_of(&mut Vec::from_iter(0..count)).to_vec())
        };
        assert_eq!(shares(7), [vec![0, 1], vec![2, 3], vec![4, 5, 6]]);
        assert_eq!(shares(2), [[0], [0], [1]]);
        assert_eq!(shares(0), [[]; 3].map(Vec::<u8>::from));
    }
}
