//! An operator of several cells, who also checks that they never disagree about a tenant.

use std::sync::Arc;

use futures::future::{join, join_all};
use rookery_control::api::{ChangeCell, CreateDatabase, Database};
use rookery_control::{Control, Error, Scope};
use rookery_runtime::CellId;
use tracing::info;

use super::{SqlStack, name};
use crate::fleet::Fleet;

/// A name that is created, moved and dropped over and over, and never holds rows.
pub const CONTESTED: &str = "contested";

impl SqlStack {
    /// Makes a call on some node of the tenant's cell, as the API's relay would.
    pub(super) async fn about<T, F>(
        &self,
        fleet: &Fleet,
        name: String,
        call: impl FnOnce(Arc<Control>, String) -> F,
    ) -> Option<Result<T, Error>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + 'static,
    {
        if fleet.cells().len() == 1 {
            return self.control(fleet, |it| call(it, name)).await;
        }
        let sought = name.clone();
        let cell =
            self.control(fleet, |it| async move { it.cell_of_tenant(&sought).await }).await?;
        let cell = match cell {
            Ok(Some(cell)) => cell,
            Ok(None) => return Some(Err(Error::NotFound(name))),
            Err(error) => return Some(Err(error)),
        };
        let answer = self.control_in(fleet, cell, |it| call(it, name)).await?;
        // It may have left since.
        Some(answer).filter(|answer| !matches!(answer, Err(Error::NotFound(_))))
    }

    async fn control_in<T, F>(
        &self,
        fleet: &Fleet,
        cell: CellId,
        call: impl FnOnce(Arc<Control>) -> F,
    ) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        let machine = fleet.dice().pick(&fleet.machines_in(cell));
        let control = self.listing.nodes.lock()[&machine].control.clone();
        (control.cell() == Some(cell)).then_some(())?;
        fleet.on(machine, |_| call(control)).await
    }

    pub(super) async fn send_somewhere(&self, fleet: &Fleet, name: String) -> Option<()> {
        let order = ChangeCell { cell: fleet.dice().pick(&fleet.cells()).0 };
        let send =
            |it: Arc<Control>, name: String| async move { it.change_cell(&name, order).await };
        self.about(fleet, name, send).await?.ok().map(drop)
    }

    async fn try_to_create(&self, fleet: &Fleet, name: String) -> Option<()> {
        // Its size tells it from its namesakes.
        let size_bytes = 1 + fleet.dice().below(1 << 30) as u64;
        let order = CreateDatabase { name, size_bytes, tps: 1, customer: None };
        let create = |it: Arc<Control>| async move {
            it.create_database(&Scope::Operator, order, None).await
        };
        self.control(fleet, create).await?.ok().map(drop)
    }

    pub(super) async fn usurp(&self, fleet: &Fleet, tenant: usize) {
        let created = self.try_to_create(fleet, name(tenant)).await;
        assert!(created.is_none(), "the name of tenant {tenant} was given out again");
    }

    pub(super) async fn contest(&self, fleet: &Fleet) {
        for _ in 0..=fleet.dice().below(4) {
            let create = || self.try_to_create(fleet, CONTESTED.into());
            match fleet.dice().below(4) {
                0 => drop(self.send_somewhere(fleet, CONTESTED.into()).await),
                1 => drop(join(self.drop_named(fleet, CONTESTED.into()), create()).await),
                2 => drop(
                    join(
                        self.send_somewhere(fleet, CONTESTED.into()),
                        self.drop_named(fleet, CONTESTED.into()),
                    )
                    .await,
                ),
                _ => drop(join_all([create(), create()]).await),
            }
            self.catch_rivals(fleet, CONTESTED).await;
        }
    }

    pub(super) async fn drop_named(&self, fleet: &Fleet, name: String) -> Option<()> {
        let dropped = self.about(fleet, name, |it, name| async move {
            it.purge_database(&Scope::Operator, &name).await
        });
        matches!(dropped.await?, Ok(_) | Err(Error::NotFound(_))).then_some(())
    }

    /// What the cell's directory says now, if it can be asked. An order to stay changes nothing.
    async fn tenure(&self, fleet: &Fleet, cell: CellId, name: &str) -> Option<Option<Database>> {
        let (name, stay) = (name.to_owned(), ChangeCell { cell: cell.0 });
        match self
            .control_in(fleet, cell, |it| async move { it.change_cell(&name, stay).await })
            .await?
        {
            Err(Error::Unavailable(_)) => None,
            answer => Some(answer.ok()),
        }
    }

    /// A tenant that leaves and returns has done more moves. So if a cell has the same one, with as
    /// many moves, before and after another cell has had its name, both had it at once.
    pub(super) async fn catch_rivals(&self, fleet: &Fleet, name: &str) -> Option<()> {
        let mark = |it: Database| (it.size_bytes, it.moves_done);
        for cell in fleet.cells() {
            let Some(Some(before)) = self.tenure(fleet, cell, name).await else { continue };
            let others = fleet.cells().into_iter().filter(|&other| other != cell);
            let rivals = join_all(others.map(|other| self.tenure(fleet, other, name))).await;
            let after = self.tenure(fleet, cell, name).await??;
            let has_rival = rivals.into_iter().any(|rival| rival.flatten().is_some());
            assert!(
                !has_rival || mark(before) != mark(after),
                "two cells are responsible for {name}"
            );
            info!("one cell alone is seen to be responsible");
        }
        Some(())
    }

    /// Succeeds once exactly one cell has the tenant, and all its replicas.
    pub(super) async fn is_at_home(&self, fleet: &Fleet, tenant: usize) -> Option<()> {
        self.catch_rivals(fleet, CONTESTED).await;
        self.usurp(fleet, tenant).await;
        let mut homes = Vec::new();
        for cell in fleet.cells() {
            homes.extend(self.tenure(fleet, cell, &name(tenant)).await?.map(|_| cell));
        }
        let ([cell], partitions) = (&homes[..], self.settled(fleet, tenant).await?) else {
            return None;
        };
        let machines = Vec::from_iter(fleet.machines_in(*cell).iter().map(usize::to_string));
        let mut replicas = partitions.iter().flat_map(|partition| &partition.replicas);
        replicas.all(|node| machines.contains(&node.to_string())).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use rookery_control::api::Consent;
    use std::time::Duration;

    use rookery_control::directory_of;
    use rookery_layout::PartitionId;
    use rookery_runtime::NodeId;
    use rookery_runtime::format::Format;

    use super::super::{SqlSession, voters_of};
    use super::*;
    use crate::fleet::PROGRESS_MAX;
    use crate::run;
    use crate::stack::{Cut, Operator, Session, Stack};
    use crate::world::{Process, Wires, World};

    /// Leaves the new cell a node short, so that the passage cannot end, and says which.
    async fn strand(fleet: &Fleet, stack: &SqlStack) -> usize {
        let home = stack.control(fleet, |it| async move { it.cell_of_tenant(&name(0)).await });
        let order = ChangeCell { cell: 1 - home.await.unwrap().unwrap().unwrap().0 };
        let send =
            |it: Arc<Control>, name: String| async move { it.change_cell(&name, order).await };
        stack.about(fleet, name(0), send).await.unwrap().unwrap();
        let absent = fleet.machines_in(CellId(order.cell))[0];
        fleet.crash(absent);
        absent
    }

    /// The old cell's record is frozen, and would go on accepting the password.
    async fn retire_during_a_passage(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let add = |it: Arc<Control>, name: String| async move {
            it.add_password(&Scope::Operator, &name).await
        };
        stack.about(&fleet, name(0), add).await.unwrap().unwrap();
        let absent = strand(&fleet, &stack).await;
        let retire = || async {
            let retire = |it: Arc<Control>, name: String| async move {
                it.retire_passwords(&Scope::Operator, &name).await
            };
            let answer = stack.about(&fleet, name(0), retire).await;
            answer.filter(|answer| !matches!(answer, Err(Error::Moved(_) | Error::Unavailable(_))))
        };
        let answer = fleet.insist("hear from the new cell", retire).await;
        assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");

        fleet.start(absent);
        fleet.insist("retire the password", || async { retire().await?.ok() }).await;
    }

    /// The old cell's record is frozen, and names replicas that have left already.
    async fn look_during_a_passage(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let absent = strand(&fleet, &stack).await;
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let ask = || stack.control(&fleet, |it| async move { it.fleet_status().await });
        let status = fleet.insist("ask for the status", ask).await;
        let awaited = status.nodes.iter().filter_map(|node| node.waiting_for.as_ref());
        assert_eq!(Vec::from_iter(awaited), ["its process, which does not answer"]);
        fleet.start(absent);
    }

    fn isolate(fleet: &Fleet, machine: usize, change: fn(&Wires, usize, usize)) {
        for other in fleet.machines().filter(|&other| other != machine) {
            change(&fleet.wires, machine, other);
            change(&fleet.wires, other, machine);
        }
    }

    /// Has the replicas of these machines move to others of their cell.
    async fn empty(
        fleet: &Fleet,
        stack: &SqlStack,
        machines: &[usize],
        partitions: &[PartitionId],
    ) {
        for &machine in machines {
            fleet.insist("drain", || stack.set_draining(fleet, machine, true)).await;
        }
        for &partition in partitions {
            let is_elsewhere =
                |voters: &Vec<NodeId>| machines.iter().all(|&it| !voters.contains(&fleet.id(it)));
            fleet
                .insist("move", async || voters_of(fleet, partition).await.filter(is_elsewhere))
                .await;
        }
    }

    /// A node is cut off while its replica is removed, and the two others that held one are lost.
    async fn outlive_peers(fleet: Arc<Fleet>, stack: SqlStack, leaves: bool, is_dropped: bool) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let home = fleet.stack.partitions(0)[0];
        let voters = fleet.insist("find the voters", || fleet.stack.voters(&fleet, home)).await;
        let holders = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
        let cell = fleet.node(holders[0]).unwrap().cluster.network().cell().unwrap();
        fleet.outside.sleep(Duration::from_secs(5)).await;
        isolate(&fleet, holders[0], Wires::cut);
        empty(&fleet, &stack, &holders, &[home, directory_of(cell)]).await;
        if leaves {
            let send = |it: Arc<Control>, name: String| async move {
                it.change_cell(&name, ChangeCell { cell: 1 - cell.0 }).await
            };
            fleet.insist("leave", async || stack.about(&fleet, name(0), send).await?.ok()).await;
            fleet.outside.sleep(Duration::from_secs(10)).await;
        }
        if is_dropped {
            fleet.insist("drop", || stack.drop_named(&fleet, name(0))).await;
        }
        holders[1..].iter().for_each(|&machine| fleet.crash(machine));
        assert!(fleet.hosted(holders[0]).await.unwrap().contains(&home));
        isolate(&fleet, holders[0], Wires::mend);
        let erased = async || fleet.hosted(holders[0]).await.filter(|it| !it.contains(&home));
        fleet.insist("erase the stray replica", erased).await;
        if is_dropped {
            let cluster = fleet.node(holders[0]).unwrap().cluster;
            let files = fleet.on(holders[0], |_| async move { cluster.set_aside_files().await });
            let files = files.await.unwrap().unwrap();
            assert!(files.iter().all(|it| it.owner() != Some(home)), "it was only set aside");
        }
    }

    /// The same, with a replica of the cell's own directory, which no record lists.
    async fn outlive_peers_in_the_directory(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let directory = directory_of(CellId(1));
        let voters = fleet.insist("find the voters", || voters_of(&fleet, directory)).await;
        let holders = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
        fleet.outside.sleep(Duration::from_secs(5)).await;
        isolate(&fleet, holders[0], Wires::cut);
        empty(&fleet, &stack, &holders, &[directory]).await;
        holders[1..].iter().for_each(|&machine| fleet.crash(machine));
        assert!(fleet.hosted(holders[0]).await.unwrap().contains(&directory));
        isolate(&fleet, holders[0], Wires::mend);
        let erased = async || fleet.hosted(holders[0]).await.filter(|it| !it.contains(&directory));
        fleet.insist("erase the stray replica", erased).await;
    }

    async fn send_to(fleet: &Fleet, stack: &SqlStack, CellId(cell): CellId) {
        let send = |it: Arc<Control>, name: String| async move {
            it.change_cell(&name, ChangeCell { cell }).await
        };
        fleet.insist("leave", async || stack.about(fleet, name(0), send).await?.ok()).await;
        fleet.insist("arrive", || stack.is_at_home(fleet, 0)).await;
    }

    /// The tenant's partition, its voters, their cell, and the other cell.
    async fn find_tenant(fleet: &Fleet) -> (PartitionId, Vec<NodeId>, [CellId; 2]) {
        let home = fleet.stack.partitions(0)[0];
        let voters = fleet.insist("find the voters", || fleet.stack.voters(fleet, home)).await;
        let node = fleet.node(Fleet::machine_named_in(voters[0])).unwrap();
        let cell = node.cluster.network().cell().unwrap();
        (home, voters, [cell, CellId(1 - cell.0)])
    }

    async fn replace_disks(fleet: &Fleet, stack: &SqlStack, cell: CellId) {
        for machine in fleet.machines_in(cell) {
            fleet.wipe(machine);
            fleet.start(machine);
            await_all_up(fleet, stack).await;
            fleet.outside.sleep(Duration::from_secs(5)).await;
        }
    }

    /// A cell's nodes go back to disks from before a tenant's stay, one at a time. Their mates' tombstones
    /// list them, beside nodes of the other cell that have all been replaced since.
    async fn recall_from_lost_disks(fleet: Arc<Fleet>, stack: SqlStack, which: usize, drops: bool) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (_, _, [cell, other]) = find_tenant(&fleet).await;
        let machine = fleet.machines_in(other)[which];
        let disk = fleet.back_up(machine);
        send_to(&fleet, &stack, other).await;
        send_to(&fleet, &stack, cell).await;
        if drops {
            fleet.insist("drop", || stack.drop_named(&fleet, name(0))).await;
        }
        replace_disks(&fleet, &stack, cell).await;
        fleet.restore(machine, &disk);
        fleet.start(machine);
        fleet.outside.sleep(Duration::from_secs(3)).await;
        await_all_up(&fleet, &stack).await;
    }

    async fn await_voters(fleet: &Fleet, partition: PartitionId, wanted: &[NodeId]) {
        let are_wanted = |voters: &Vec<NodeId>| {
            voters.len() == wanted.len() && wanted.iter().all(|it| voters.contains(it))
        };
        let reached = async || voters_of(fleet, partition).await.filter(are_wanted);
        fleet.insist("reach those voters", reached).await;
    }

    /// Returns once the order of a steward that had been replaced has been obeyed.
    async fn order_late(fleet: &Fleet, partition: PartitionId, from: NodeId, voters: &[NodeId]) {
        // The links of a passage last for a moment after it, and are made to last here.
        let is_obeyed = async || {
            let networks =
                fleet.machines().map(|it| fleet.node(it).unwrap().cluster.network().clone());
            let all = Vec::from_iter(networks.clone().flat_map(|network| network.linked()));
            networks.for_each(|network| network.keep(&all));
            fleet.order_late(Fleet::machine_named_in(from), partition, voters.to_vec()).await;
            voters_of(fleet, partition).await.filter(|it| it.iter().all(|it| voters.contains(it)))
        };
        fleet.insist("obey the order", is_obeyed).await;
        fleet.machines().for_each(|it| fleet.node(it).unwrap().cluster.network().keep(&[]));
    }

    /// A late order leaves one voter in the old cell. Its disk is replaced while the other two are down.
    async fn lose_a_voter_in_another_cell(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (home, former, [_, other]) = find_tenant(&fleet).await;
        send_to(&fleet, &stack, other).await;
        let (_, recorded, _) = find_tenant(&fleet).await;
        let zone = |node| fleet.stack.zone(Fleet::machine_named_in(node));
        let stranger = former.into_iter().find(|&it| zone(it) == zone(recorded[2])).unwrap();
        order_late(&fleet, home, recorded[0], &[recorded[0], recorded[1], stranger]).await;
        // Until the links of the passage have ended, but not until it is moved back.
        fleet.outside.sleep(Duration::from_secs(6)).await;

        let machines = recorded[..2].iter().copied().map(Fleet::machine_named_in);
        machines.clone().for_each(|machine| fleet.crash(machine));
        fleet.wipe(Fleet::machine_named_in(stranger));
        fleet.start(Fleet::machine_named_in(stranger));
        fleet.outside.sleep(Duration::from_secs(20)).await;
        machines.for_each(|machine| fleet.start(machine));
        await_voters(&fleet, home, &recorded).await;
        await_all_up(&fleet, &stack).await;
    }

    /// The same, but the two come back first, and are told where the third is while it is still down.
    async fn lose_a_voter_that_was_located(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (home, former, [_, other]) = find_tenant(&fleet).await;
        send_to(&fleet, &stack, other).await;
        let (_, recorded, _) = find_tenant(&fleet).await;
        let zone = |node| fleet.stack.zone(Fleet::machine_named_in(node));
        let stranger = former.into_iter().find(|&it| zone(it) == zone(recorded[2])).unwrap();
        order_late(&fleet, home, recorded[0], &[recorded[0], recorded[1], stranger]).await;
        fleet.outside.sleep(Duration::from_secs(6)).await;

        let machines = recorded[..2].iter().copied().map(Fleet::machine_named_in);
        machines.clone().for_each(|machine| fleet.crash(machine));
        fleet.wipe(Fleet::machine_named_in(stranger));
        machines.for_each(|machine| fleet.start(machine));
        fleet.outside.sleep(Duration::from_secs(20)).await;
        fleet.start(Fleet::machine_named_in(stranger));
        await_voters(&fleet, home, &recorded).await;
        await_all_up(&fleet, &stack).await;
    }

    /// Two of the tenant's three nodes are lost for good, and it is sent to the other cell all the same.
    async fn lose_two_disks_in_a_passage(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (_, held, [_, other]) = find_tenant(&fleet).await;
        let lost = Vec::from_iter(held[..2].iter().copied().map(Fleet::machine_named_in));
        let run = async |script| fleet.insist(script, || stack.run_script(&fleet, 0, script)).await;
        run("CREATE TABLE kept (a int)").await;
        fleet.outside.sleep(Duration::from_secs(6)).await;

        let order = ChangeCell { cell: other.0 };
        let send =
            |it: Arc<Control>, name: String| async move { it.change_cell(&name, order).await };
        stack.about(&fleet, name(0), send).await.unwrap().unwrap();
        lost.iter().for_each(|&machine| fleet.crash(machine));
        fleet.outside.sleep(Duration::from_secs(6)).await;
        for &machine in &lost {
            fleet.redundancy.set_forgotten(fleet.id(machine), true);
            let forget = |it: Arc<Control>| async move {
                it.forget(&machine.to_string(), Consent::GIVEN).await
            };
            fleet.insist("forget", async || stack.control(&fleet, forget).await?.ok()).await;
        }
        run("SELECT * FROM kept").await;
        fleet.insist("arrive", || stack.is_at_home(&fleet, 0)).await;
        assert_eq!(find_tenant(&fleet).await.2[0], other);
    }

    /// A steward that has been replaced sends the partition back to where it once was.
    async fn obey_a_late_order(fleet: Arc<Fleet>, stack: SqlStack, changes_cells: bool) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (home, former, [_, other]) = find_tenant(&fleet).await;
        let machines = Vec::from_iter(former.iter().copied().map(Fleet::machine_named_in));
        match changes_cells {
            true => send_to(&fleet, &stack, other).await,
            false => empty(&fleet, &stack, &machines[..1], &[home]).await,
        }
        let (_, recorded, _) = find_tenant(&fleet).await;
        order_late(&fleet, home, recorded[0], &former).await;
        await_voters(&fleet, home, &recorded).await;
        await_all_up(&fleet, &stack).await;
    }

    /// Some nodes' links to the machine have yet to time out when they are told to forget it.
    async fn forget_just_after_a_crash(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (leader, _) = fleet.leader_of(PartitionId::ROOT).unwrap();
        let [lost, asked] = [1, 2].map(|offset| (leader + offset) % fleet.machines().len());
        fleet.redundancy.set_forgotten(fleet.id(lost), true);
        fleet.node(lost).unwrap().process.set_paused(true);
        fleet.node(asked).unwrap().cluster.network().sever(fleet.id(lost));
        let control = stack.listing.nodes.lock()[&asked].control.clone();
        let forget = fleet.on(asked, |_| async move {
            control.forget(&lost.to_string(), Consent::WITHHELD).await
        });
        forget.await.unwrap().unwrap();
        // Only now do those links end. Each node must still take it for forgotten, and so not miss it.
        fleet.outside.sleep(Duration::from_secs(2)).await;
        fleet.crash(lost);
        for machine in fleet.machines().filter(|&it| it != lost) {
            let control = stack.listing.nodes.lock()[&machine].control.clone();
            let files = fleet.on(machine, |_| async move { control.list_set_aside().await });
            assert_eq!(files.await.unwrap().unwrap().not_heard, [""; 0], "at {machine}");
        }
        let is_struck_off = async || {
            let status = stack.control(&fleet, |it| async move { it.fleet_status().await }).await?;
            (status.nodes.len() < fleet.machines().len()).then_some(())
        };
        fleet.insist("strike the node off", is_struck_off).await;
    }

    /// Small replicas are rebuilt sooner than a replaced disk is noticed.
    async fn rebuild_a_disk_at_once(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        for machine in fleet.machines() {
            let former = fleet.wipe(machine);
            fleet.start(machine);
            await_all_up(&fleet, &stack).await;
            fleet.outside.sleep(Duration::from_secs(2)).await;
            let is_barred =
                fleet.on(machine, |it| async move { it.cluster.is_barred(former).await });
            assert_eq!(is_barred.await, Some(true));
        }
    }

    async fn await_way_to_root(fleet: &Fleet, stack: &SqlStack) {
        let ask = |it: Arc<Control>| async move { it.fleet_status().await };
        let is_reached = async || {
            let status = stack.control_in(fleet, CellId(1), ask).await?;
            status.nodes.iter().any(|node| node.cell == Some(0) && node.answers).then_some(())
        };
        fleet.insist("reach the root's cell", is_reached).await;
    }

    /// Returns as soon as it is founded, which may be before any node of the first has registered.
    async fn found_a_second_cell(fleet: &Arc<Fleet>) {
        run::start(fleet).await;
        let is_founded = || fleet.wires.cells().get(&CellId(1)).is_some_and(|it| it.len() == 3);
        let second_cell = async {
            while !is_founded() {
                fleet.outside.sleep(Duration::from_millis(1)).await;
            }
        };
        futures::future::select(Box::pin(second_cell), fleet.stack.found(fleet)).await;
    }

    /// The root would in time remind a cell that knew too few, so it stays down.
    async fn list_the_first_contacts(fleet: Arc<Fleet>, stack: SqlStack) {
        found_a_second_cell(&fleet).await;
        fleet.machines_in(CellId::FIRST).into_iter().for_each(|machine| fleet.crash(machine));
        let ask = |it: Arc<Control>| async move { it.fleet_status().await };
        let status = fleet.insist("ask", || stack.control_in(&fleet, CellId(1), ask)).await;
        assert_eq!(status.nodes.iter().filter(|node| node.cell == Some(0)).count(), 3);
    }

    async fn lose_the_founder(fleet: Arc<Fleet>, stack: SqlStack) {
        found_a_second_cell(&fleet).await;
        let founder = fleet.leader_of(PartitionId::ROOT).unwrap().0;
        fleet.machines().for_each(|machine| fleet.crash(machine));
        fleet.machines().filter(|&it| it != founder).for_each(|machine| fleet.start(machine));
        await_way_to_root(&fleet, &stack).await;
    }

    /// While the second cell is cut off, each machine of the first gets a new disk.
    async fn replace_every_contact(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        fleet.outside.sleep(Duration::from_secs(5)).await;
        let [first, second] = [0, 1].map(|cell| fleet.machines_in(CellId(cell)));
        let pairs = || first.iter().flat_map(|&one| second.iter().map(move |&other| (one, other)));
        pairs().for_each(|(one, other)| fleet.wires.cut(other, one));
        for &machine in &first {
            let lost = fleet.wipe(machine);
            fleet.start(machine);
            let is_rebuilt = |voters: &Vec<NodeId>| voters.len() == 3 && !voters.contains(&lost);
            let rebuilt = async || voters_of(&fleet, PartitionId::ROOT).await.filter(is_rebuilt);
            fleet.insist("rebuild the root", rebuilt).await;
            fleet.outside.sleep(Duration::from_secs(5)).await;
        }
        pairs().for_each(|(one, other)| fleet.wires.mend(other, one));
        await_way_to_root(&fleet, &stack).await;
    }

    /// The same happens in both cells, while neither hears of the other.
    async fn replace_the_contacts_of_both(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        fleet.outside.sleep(Duration::from_secs(5)).await;
        let [first, second] = [0, 1].map(|cell| fleet.machines_in(CellId(cell)));
        let pairs = || first.iter().flat_map(|&one| second.iter().map(move |&other| (one, other)));
        pairs().for_each(|(one, other)| fleet.wires.cut(other, one));
        for (cell, machines) in [(0, &first), (1, &second)] {
            for &machine in machines {
                let (lost, directory) = (fleet.wipe(machine), directory_of(CellId(cell)));
                fleet.start(machine);
                let is_rebuilt =
                    |voters: &Vec<NodeId>| voters.len() == 3 && !voters.contains(&lost);
                let rebuilt = async || voters_of(&fleet, directory).await.filter(is_rebuilt);
                fleet.insist("rebuild the directory", rebuilt).await;
                fleet.outside.sleep(Duration::from_secs(5)).await;
            }
        }
        pairs().for_each(|(one, other)| fleet.wires.mend(other, one));
        await_way_to_root(&fleet, &stack).await;
        await_all_up(&fleet, &stack).await;
    }

    /// A passage that cannot end has left two of the old cell's machines, and not the third.
    async fn lose_a_disk_during_a_passage(fleet: Arc<Fleet>, stack: SqlStack, holds: bool) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let (home, former, _) = find_tenant(&fleet).await;
        strand(&fleet, &stack).await;
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let voters = fleet.insist("find the voters", || voters_of(&fleet, home)).await;
        let lost = former.into_iter().find(|it| voters.contains(it) == holds).unwrap();
        let machine = Fleet::machine_named_in(lost);
        fleet.wipe(machine);
        fleet.start(machine);
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let control = stack.listing.nodes.lock()[&machine].control.clone();
        let status = fleet.on(machine, |_| async move { control.node_status().await }).await;
        let awaited = holds.then_some("the replicas of its former disk to be rebuilt");
        assert_eq!(status.unwrap().waiting_for.as_deref(), awaited);
    }

    async fn await_all_up(fleet: &Fleet, stack: &SqlStack) {
        fleet.insist("have every node up", || stack.check_all_up(fleet)).await;
    }

    /// Has the fleet forget a machine that is down, once every link to it has been given up.
    async fn forget(fleet: &Fleet, stack: &SqlStack, machine: usize) {
        fleet.outside.sleep(Duration::from_secs(2)).await;
        fleet.redundancy.set_forgotten(fleet.id(machine), true);
        let forget = || {
            stack.control(fleet, |it| async move {
                it.forget(&machine.to_string(), Consent::WITHHELD).await
            })
        };
        let is_told = async || forget().await?.ok().filter(|it| it.not_told.is_empty());
        fleet.insist("forget a node", is_told).await;
    }

    /// Starts a machine with an empty disk, and returns as soon as it has been given a cell.
    async fn join_anew(fleet: &Fleet, machine: usize) -> CellId {
        fleet.wipe(machine);
        fleet.start(machine);
        let given = async {
            loop {
                match fleet.node(machine).unwrap().cluster.network().cell() {
                    Some(cell) => return cell,
                    None => fleet.outside.sleep(Duration::from_millis(1)).await,
                }
            }
        };
        fleet.outside.timeout(PROGRESS_MAX, given).await.expect("it is given a cell")
    }

    /// A founder may be dealt another cell just as it pledges itself to the first. A machine that is
    /// dealt one and then gets its old disk back leaves the root with the same wrong row, without a race.
    async fn ignore_the_cell_that_was_dealt(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let first = fleet.machines_in(CellId::FIRST);
        let (machine, disk) = (first[0], fleet.back_up(first[0]));
        fleet.crash(machine);
        forget(&fleet, &stack, machine).await;
        fleet.outside.sleep(Duration::from_secs(20)).await;
        assert_eq!(join_anew(&fleet, machine).await, CellId(1), "that is the emptier");
        fleet.restore(machine, &disk);
        fleet.start(machine);
        await_all_up(&fleet, &stack).await;

        // Its own cell would know it by name, and only the other asks the root.
        first[1..].iter().for_each(|&mate| fleet.wires.cut(machine, mate));
        assert_eq!(join_anew(&fleet, machine).await, CellId::FIRST);
    }

    async fn holders(fleet: &Fleet, partition: PartitionId) -> usize {
        let hosted = join_all(fleet.machines().map(|machine| fleet.hosted(machine))).await;
        hosted.iter().flatten().filter(|it| it.contains(&partition)).count()
    }

    /// The time of a retired partition runs out while it has replicas in both cells (C4).
    async fn outstay_a_retirement(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let split = async |slots| {
            stack.order_split(0, Cut::by_row(slots));
            fleet.insist("split", || stack.pursue_split(&fleet, 0)).await;
            stack.partitions(0)
        };
        let retired = split(vec![0, 1]).await[1];
        split(vec![0]).await;
        let absent = strand(&fleet, &stack).await;
        fleet.outside.sleep(Duration::from_secs(150)).await;
        assert_eq!(holders(&fleet, retired).await, 3, "it is kept until the move has ended");

        fleet.start(absent);
        let is_erased = async || (holders(&fleet, retired).await == 0).then_some(());
        fleet.insist("erase the retired partition", is_erased).await;
    }

    /// The tenant's first nodes are forgotten and return, unseen by the cell that it then moves to.
    /// One of them shares a commit with a node there, which goes back to a disk from before the move.
    async fn remember_another_cells_forget(fleet: Arc<Fleet>, stack: SqlStack) {
        run::start(&fleet).await;
        fleet.stack.found(&fleet).await;
        let home = stack.partitions(0)[0];
        let former = fleet.insist("find the voters", || stack.voters(&fleet, home)).await;
        for machine in former.iter().copied().map(Fleet::machine_named_in) {
            fleet.crash(machine);
            forget(&fleet, &stack, machine).await;
            fleet.start(machine);
            await_all_up(&fleet, &stack).await;
        }
        let disks = Vec::from_iter(fleet.machines().map(|machine| fleet.back_up(machine)));
        let absent = strand(&fleet, &stack).await;
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let mut voters = fleet.insist("find the voters", || voters_of(&fleet, home)).await;
        voters.sort_by_key(|voter| former.contains(voter));
        let machines = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
        let [restored, behind, returned] = machines[..] else { panic!("it has three voters") };

        let session = |machine| {
            let mut session = SqlSession::new(&fleet, &stack.listing, 0);
            session.enter_by(machine);
            session
        };
        isolate(&fleet, behind, Wires::cut);
        let insert = "INSERT INTO families VALUES (4) ON CONFLICT DO NOTHING";
        fleet.insist("commit", async || session(restored).run_script(insert).await.ok()).await;
        fleet.crash(returned);
        fleet.restore(restored, &disks[restored]);
        fleet.start(restored);
        fleet.start(absent);
        isolate(&fleet, behind, Wires::mend);
        fleet.outside.sleep(Duration::from_secs(20)).await;
        let count = async || session(behind).count("families").await;
        assert_eq!(count().await, None, "only the node that is down has the last commit");
        fleet.start(returned);
        assert_eq!(fleet.insist("count", count).await, 5);
    }

    fn play<F: Future<Output = ()> + 'static>(story: fn(Arc<Fleet>, SqlStack) -> F) {
        play_in(0, 3, story);
    }

    /// On two cells of this size.
    fn play_in<F>(seed: u64, cell_nodes: usize, story: impl FnOnce(Arc<Fleet>, SqlStack) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        play_on(seed, 2 * cell_nodes, SqlStack::new(1, cell_nodes), story);
    }

    fn play_on<F>(
        seed: u64,
        machines: usize,
        stack: SqlStack,
        story: impl FnOnce(Arc<Fleet>, SqlStack) -> F,
    ) where
        F: Future<Output = ()> + 'static,
    {
        let world = World::new(seed);
        let outside = Process::new(&world, String::new());
        let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
        world.block_on(&outside, story(fleet.clone(), stack));
        run::end(&fleet);
    }

    #[test]
    fn a_tenant_that_loses_two_disks_while_it_changes_cells_goes_on_once_they_are_forgotten() {
        (0..4).for_each(|seed| play_in(seed, 6, lose_two_disks_in_a_passage));
    }

    #[test]
    fn a_password_is_retired_only_once_a_passage_has_ended() {
        play(retire_during_a_passage);
    }

    #[test]
    fn a_node_is_up_while_a_tenant_leaves_its_cell() {
        play(look_during_a_passage);
    }

    #[test]
    fn a_replica_that_missed_its_removal_is_erased_wherever_its_partition_has_gone() {
        for leaves in [false, true] {
            play_in(0, 6, |fleet, stack| outlive_peers(fleet, stack, leaves, false));
        }
    }

    #[test]
    fn a_replica_that_missed_its_removal_is_erased_once_another_cell_has_dropped_it() {
        for format in [Format::BASE, Format::NEWEST] {
            let stack = SqlStack::new(1, 6).in_format(format, 12);
            play_on(0, 12, stack, |fleet, stack| outlive_peers(fleet, stack, true, true));
        }
    }

    #[test]
    fn a_replica_of_a_directory_that_missed_its_removal_is_erased() {
        play_in(0, 6, outlive_peers_in_the_directory);
    }

    #[test]
    fn a_node_without_a_replica_stops_waiting_for_lost_disks_of_another_cell() {
        for (which, drops) in (0..3).flat_map(|which| [(which, false), (which, true)]) {
            play_in(0, 3, |fleet, stack| recall_from_lost_disks(fleet, stack, which, drops));
        }
    }

    #[test]
    fn a_partition_that_a_late_order_has_moved_is_moved_back() {
        play_on(0, 4, SqlStack::new(1, 4), |fleet, stack| obey_a_late_order(fleet, stack, false));
    }

    #[test]
    fn a_partition_that_a_late_order_has_moved_to_another_cell_is_moved_back() {
        play_in(0, 3, |fleet, stack| obey_a_late_order(fleet, stack, true));
    }

    #[test]
    fn a_replica_stops_waiting_for_a_disk_that_another_cell_has_replaced() {
        (0..3).for_each(|seed| play_in(seed, 3, lose_a_voter_in_another_cell));
    }

    #[test]
    fn a_replica_stops_waiting_for_a_disk_that_is_replaced_after_it_was_located() {
        (0..3).for_each(|seed| play_in(seed, 3, lose_a_voter_that_was_located));
    }

    #[test]
    fn a_node_that_is_forgotten_just_after_it_fell_silent_leaves_the_roster() {
        (0..4).for_each(|seed| play_on(seed, 4, SqlStack::new(1, 4), forget_just_after_a_crash));
    }

    #[test]
    fn a_replaced_disk_is_barred_however_soon_its_replicas_are_rebuilt() {
        (0..4).for_each(|seed| play_on(seed, 5, SqlStack::new(1, 5), rebuild_a_disk_at_once));
    }

    #[test]
    fn a_founder_that_has_asked_for_a_cell_still_counts_toward_the_first() {
        for seed in 0..24 {
            play_on(seed, 12, SqlStack::new(0, 6), |fleet, _| async move {
                run::start(&fleet).await;
                fleet.stack.found(&fleet).await;
                assert_eq!(fleet.machines_in(CellId::FIRST).len(), 6);
            });
        }
    }

    #[test]
    fn a_new_cell_knows_every_voter_of_the_root_from_its_start() {
        (0..8).for_each(|seed| play_in(seed, 3, list_the_first_contacts));
    }

    #[test]
    fn a_new_cell_reaches_the_root_without_the_node_that_founded_it() {
        (0..8).for_each(|seed| play_in(seed, 3, lose_the_founder));
    }

    #[test]
    fn a_cell_finds_the_root_again_after_all_its_contacts_there_were_replaced() {
        play(replace_every_contact);
    }

    #[test]
    fn two_cells_find_each_other_again_after_the_disks_of_all_their_contacts_were_replaced() {
        play(replace_the_contacts_of_both);
    }

    #[test]
    fn two_cells_find_each_other_by_a_seed_after_all_their_contacts_were_replaced_elsewhere() {
        play(|fleet, stack| {
            fleet.wires.give_new_addresses(0);
            replace_the_contacts_of_both(fleet, stack)
        });
    }

    #[test]
    fn a_node_with_a_new_disk_waits_for_repairs_and_not_for_the_rest_of_a_move() {
        for holds in [false, true] {
            play_in(0, 3, |fleet, stack| lose_a_disk_during_a_passage(fleet, stack, holds));
        }
    }

    #[test]
    fn a_machine_of_the_first_cell_that_was_once_dealt_another_comes_back_to_the_first() {
        play_on(0, 8, SqlStack::new(1, 5), ignore_the_cell_that_was_dealt);
    }

    #[test]
    fn a_retired_partition_is_erased_only_once_its_tenant_has_changed_cells() {
        play(outstay_a_retirement);
    }

    #[test]
    fn an_old_disk_waits_for_a_node_of_another_cell_that_was_forgotten_and_came_back() {
        play(remember_another_cells_forget);
    }
}
