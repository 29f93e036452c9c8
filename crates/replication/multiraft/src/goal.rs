//! The one place that decides how a partition's members change (R13). It is all pure functions.
//!
//! ZONE-1. Voters change one at a time, and only so that what they survived before they survive
//!         after. A swap needs a majority both with the one node and with the other, so while it
//!         lasts it survives whatever both of those sets survive.
//! ZONE-2. Each change is judged against the voters as they are. So it does not matter who set the
//!         goal, how often it changes, or whether one leader finishes what another began.
//! ZONE-3. A change is made only if changes that keep ZONE-1 lead on from it to the goal. A goal
//!         that cannot be reached so is refused before anything is copied.
//! ZONE-4. A voter leaves by an entry that a majority of those who stay must hold, and with it they
//!         hold every earlier commit. So data is spread as votes are.
//! ZONE-5. Only a voter that an operator has forgotten may be replaced in any zone.

use rookery_runtime::NodeId;

use crate::{MemberChange, Members, Refusal, Swap, Zones};

/// The voters that a partition should come to have.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Goal {
    pub voters: Vec<NodeId>,
    /// Of these voters and of the present ones.
    pub zones: Zones,
}

/// What a leader knows of the members and of the goal's voters.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Progress {
    pub leader: NodeId,
    /// The leader too, as in the next.
    pub alive: Vec<NodeId>,
    /// The members that are alive, and hold nearly all of the log and the latest list of members.
    pub caught_up: Vec<NodeId>,
    /// The learner that this leader added, unless that has restarted since.
    pub vouched_for: Option<NodeId>,
}

/// One change of voters: a swap if it has both nodes.
#[derive(Clone, Copy)]
struct Step {
    leaving: Option<NodeId>,
    joining: Option<NodeId>,
}

impl Step {
    fn taken_by(self, voters: &[NodeId]) -> Vec<NodeId> {
        let staying = voters.iter().copied().filter(|&node| Some(node) != self.leaving);
        staying.chain(self.joining).collect()
    }
}

impl Goal {
    pub fn is_reached_by(&self, members: &Members) -> bool {
        members.swap.is_none()
            && members.learners.is_empty()
            && self.steps(&members.voters).is_empty()
    }

    /// Refuses a goal that `voters` cannot reach without becoming less safe on the way.
    pub fn check(&self, voters: &[NodeId]) -> Result<(), Refusal> {
        let mut verdict = Ok(());
        for step in self.steps(voters) {
            match self.check_step(voters, step) {
                Ok(()) => return Ok(()),
                refusal => verdict = verdict.and(refusal),
            }
        }
        verdict
    }

    /// What the leader is to propose, once no other change is pending. `None` if it is to wait, or
    /// the goal is reached.
    pub fn next_change(
        &self,
        members: &Members,
        progress: &Progress,
    ) -> Result<Option<MemberChange>, Refusal> {
        let voters = &members.voters[..];
        // A leader is removed by its heir: Raft would have it go on leading from outside.
        let is_removable = |&extra: &NodeId| {
            let able = voters.iter().filter(|&&it| it != extra && progress.caught_up.contains(&it));
            extra != progress.leader && able.count() > (voters.len() - 1) / 2
        };
        // It was judged when it began, and Raft cannot call it off.
        if let Some(swap) = members.swap {
            return Ok(is_removable(&swap.leaving).then_some(MemberChange::EndSwap));
        }
        self.check(voters)?;
        let mut steps = self.steps(voters);
        // The leader goes last, so that it hands over once. The dead go first.
        steps.sort_by_cached_key(|step| {
            let is_alive = step.leaving.is_some_and(|node| progress.alive.contains(&node));
            let largest_loss = self.zones.largest_loss(&step.taken_by(voters));
            (step.leaving == Some(progress.leader), is_alive, largest_loss)
        });
        let first_safe = |is_wanted: &dyn Fn(&Step) -> bool| {
            steps.iter().copied().find(|it| is_wanted(it) && self.check_step(voters, *it).is_ok())
        };
        let Some(&joining) = members.learners.first() else {
            let step = first_safe(&|it| it.joining.is_none_or(|it| progress.alive.contains(&it)));
            return Ok(step.and_then(|step| match step.joining {
                Some(joining) => Some(MemberChange::Invite(joining)),
                None => step.leaving.filter(is_removable).map(MemberChange::Remove),
            }));
        };
        // A learner that nobody vouches for might wait for ever to recall, so it starts over.
        let is_vouched_for = progress.vouched_for == Some(joining);
        Ok(match first_safe(&|it| is_vouched_for && it.joining == Some(joining)) {
            None => Some(MemberChange::Remove(joining)),
            Some(_) if !progress.caught_up.contains(&joining) => None,
            Some(Step { leaving: None, .. }) => Some(MemberChange::Promote(joining)),
            Some(Step { leaving: Some(leaving), .. }) => {
                Some(MemberChange::BeginSwap(Swap { leaving, joining }))
            }
        })
    }

    /// Every step that would bring `voters` nearer. None removes a voter while another is missing,
    /// so there are never fewer copies than the goal asks for.
    fn steps(&self, voters: &[NodeId]) -> Vec<Step> {
        let choices = |among: &[NodeId], but: &[NodeId]| {
            let nodes = among.iter().copied().filter(|node| !but.contains(node));
            let choices = Vec::from_iter(nodes.map(Some));
            if choices.is_empty() { vec![None] } else { choices }
        };
        let (leavers, joiners) = (choices(voters, &self.voters), choices(&self.voters, voters));
        let with = |&joining| leavers.iter().map(move |&leaving| Step { leaving, joining });
        joiners.iter().flat_map(with).filter(|it| it.leaving.or(it.joining).is_some()).collect()
    }

    fn check_step(&self, voters: &[NodeId], step: Step) -> Result<(), Refusal> {
        let after = step.taken_by(voters);
        self.zones.check_change(voters, &after)?;
        self.check(&after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's tens are its zone. Those below ten have none.
    fn goal(voters: &[u64], forgotten: &[u64]) -> Goal {
        let of = (1..50).map(|id| (NodeId(id), (id >= 10).then(|| (id / 10).to_string())));
        let zones = Zones { of: of.collect(), forgotten: ids(forgotten).into_iter().collect() };
        Goal { voters: ids(voters), zones }
    }

    fn ids(ids: &[u64]) -> Vec<NodeId> {
        ids.iter().copied().map(NodeId).collect()
    }

    /// The swaps, as pairs of the node that leaves and the node that joins, under leaders that stay.
    fn swaps(from: &[u64], goal: &Goal) -> Result<Vec<[u64; 2]>, Refusal> {
        let (mut members, mut swaps) =
            (Members { voters: ids(from), ..Members::default() }, vec![]);
        while !goal.is_reached_by(&members) {
            let progress = Progress {
                leader: NodeId(99),
                alive: goal.zones.of.keys().copied().collect(),
                caught_up: members.all().collect(),
                vouched_for: members.learners.first().copied(),
            };
            let change = goal.next_change(&members, &progress)?.expect("nothing is waited for");
            if let MemberChange::BeginSwap(swap) = change {
                swaps.push([swap.leaving.0, swap.joining.0]);
            }
            members.apply(change);
        }
        Ok(swaps)
    }

    #[test]
    fn each_replica_is_replaced_within_its_zone_whatever_the_order_of_the_goal() {
        let swaps = swaps(&[10, 20, 30], &goal(&[31, 11, 21], &[]));
        assert_eq!(swaps, Ok(vec![[30, 31], [10, 11], [20, 21]]));
    }

    #[test]
    fn a_goal_that_is_less_safe_is_refused_before_anything_is_copied() {
        let refusal = |from: &[u64], to: &[u64]| goal(to, &[]).check(&ids(from)).err();
        assert_eq!(refusal(&[10, 20, 30], &[11, 21, 22]), Some(Refusal::CrowdedZone));
        assert_eq!(refusal(&[10, 20, 30], &[10, 20, 30, 31]), Some(Refusal::CrowdedZone));
        assert_eq!(refusal(&[10, 11, 20], &[10, 11, 12]), Some(Refusal::OneZone));
        assert_eq!(refusal(&[1, 2, 3], &[1, 2]), Some(Refusal::TooFewVoters));
        assert_eq!(refusal(&[10, 20, 30], &[10, 20, 40]), None);
        assert_eq!(refusal(&[10, 11, 20], &[10, 21, 20]), None);
        assert_eq!(refusal(&[10], &[10, 11, 12]), None);
    }

    #[test]
    fn a_move_between_two_zones_and_two_others_never_spreads_over_three() {
        let swaps = swaps(&[10, 11, 20], &goal(&[30, 31, 40], &[]));
        assert_eq!(swaps, Ok(vec![[20, 30], [10, 31], [11, 40]]));
    }

    #[test]
    fn only_a_forgotten_voter_is_rebuilt_in_an_occupied_zone() {
        assert_eq!(swaps(&[10, 20, 30], &goal(&[10, 20, 11], &[])), Err(Refusal::CrowdedZone));
        assert_eq!(swaps(&[10, 20, 30], &goal(&[10, 20, 11], &[30])), Ok(vec![[30, 11]]));
        assert_eq!(swaps(&[10, 20, 30], &goal(&[10, 11, 30], &[30])), Err(Refusal::CrowdedZone));
    }

    #[test]
    fn a_voter_whose_zone_is_unknown_may_leave_but_nobody_joins_beside_it() {
        let unknown = Err(Refusal::UnknownZone(NodeId(77)));
        assert_eq!(swaps(&[10, 20, 77], &goal(&[30, 20, 77], &[])), unknown);
        assert_eq!(swaps(&[10, 20, 77], &goal(&[10, 20, 11], &[])), Err(Refusal::CrowdedZone));
        assert_eq!(swaps(&[10, 20, 77], &goal(&[10, 20, 30], &[])), Ok(vec![[77, 30]]));
    }

    #[test]
    fn first_voters_lie_in_as_many_zones_as_they_can() {
        let check = |voters: &[u64], among: &[u64]| {
            let mut zones = goal(&[], &[]).zones;
            zones.of.retain(|node, _| among.contains(&node.0));
            zones.check_first_voters(&ids(voters))
        };
        assert_eq!(check(&[10, 11, 20], &[10, 11, 20, 21]), Ok(()));
        assert_eq!(check(&[10, 11, 20], &[10, 11, 20, 30]), Err(Refusal::CrowdedZone));
        assert_eq!(check(&[10, 11, 12], &[10, 11, 12, 20]), Err(Refusal::OneZone));
        assert_eq!(check(&[1, 2, 3], &[1, 2, 3, 10]), Ok(()));
    }
}
