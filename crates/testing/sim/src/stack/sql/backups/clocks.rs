//! The moments of a split database whose leaders' clocks differ, through faults and in idleness.

use super::super::voters_of;
use super::moments::{SECOND_MICROS, written};
use super::*;
use crate::stack::Stack;

const ROWS: usize = 24;

impl Bank {
    /// Returns the machines that hold each partition.
    async fn open_for_turns(&self, partitions: usize) -> Vec<Vec<usize>> {
        self.fleet.world.make_punctual();
        self.open_lightly(partitions).await;
        self.run("CREATE TABLE turn (id int PRIMARY KEY, n int)").await;
        self.run(&format!("INSERT INTO turn SELECT generate_series(1, {ROWS}), 0")).await;
        let mut holders = Vec::new();
        for partition in self.fleet.stack.partitions(0) {
            let voters = self.fleet.insist("find voters", || voters_of(&self.fleet, partition));
            holders.push(voters.await.iter().map(|&it| Fleet::machine_named_in(it)).collect());
        }
        holders
    }

    async fn lead_from(&self, place: usize, machine: usize) {
        let (partition, to) = (self.fleet.stack.partitions(0)[place], self.fleet.id(machine));
        let order = || self.stack.reshape(&self.fleet, partition, vec![to], None);
        self.fleet.insist("move", order).await;
    }

    /// Sessions take turns at updating these rows. Returns when each was answered.
    async fn take_turns(&self, ids: &[usize], turns: usize) -> Vec<i64> {
        let mut times = Vec::new();
        for (n, id) in (1..=turns).zip(ids.iter().cycle()) {
            let update = format!("UPDATE turn SET n = {n} WHERE id = {id}");
            self.fleet
                .insist("update", async || self.session(0).run_script(&update).await.ok())
                .await;
            times.push(self.time());
            self.fleet.outside.sleep(2 * PROBE_PAUSE).await;
        }
        times
    }

    /// The last turn that the moment has. It must have all before that.
    async fn last_turn_at(&self, moment: &str, ids: &[usize]) -> Result<usize, String> {
        Ok(self.last_turn_in(self.restore_at(moment).await?, ids).await)
    }

    async fn last_turn_in(&self, copy: usize, ids: &[usize]) -> usize {
        let query = format!("SELECT min(n), max(n) FROM turn WHERE id = ANY (ARRAY{ids:?})");
        let row = self.read(copy, &query).await.remove(0);
        let [first, last] = [0, 1].map(|it| row[it].parse::<usize>().unwrap());
        assert_eq!(first, last.saturating_sub(ids.len() - 1), "up to turn {last}");
        last
    }

    /// The first machine leads the home, and the second the other partition.
    async fn open_on_two_leaders(&self) {
        self.open_for_turns(2).await;
        for place in 0..2 {
            self.lead_from(place, place).await;
        }
        self.archive().await;
    }
}

/// The two moments that a refusal for want of a clean cut offers.
pub(super) fn neighbours_in(refusal: &str) -> [i64; 2] {
    assert!(refusal.contains("no clean cut"), "{refusal}");
    let offered = refusal.split_once("such as ").unwrap().1;
    let offered: [&str; 2] = offered.split_once(" or ").unwrap().into();
    offered.map(|it| it.parse::<jiff::Timestamp>().expect(refusal).as_microsecond())
}

/// What has committed a second before a moment is in it, and nothing from a second after.
fn assert_is_timely(last_turn: usize, moment: i64, times: &[i64]) {
    let [least, most] =
        [-1, 1].map(|it| times.partition_point(|&at| at < moment + it * SECOND_MICROS));
    assert!(
        (least..=most + 1).contains(&last_turn),
        "{last_turn} is not within {least} and {most}"
    );
}

#[test]
fn clean_cuts_outlast_a_restart_while_the_place_is_away() {
    let story = async |bank: Arc<Bank>| {
        let ids = Vec::from_iter(1..=ROWS);
        bank.open_on_two_leaders().await;
        *bank.stack.listing.files.closed_place.lock() = Some("/vault/");
        bank.fleet.set_clock_error(1, SECOND_MICROS);
        let times = bank.take_turns(&ids, 250).await;
        bank.crash(bank.fleet.machines().collect());
        bank.fleet.set_clock_error(1, 0);
        bank.wait(10).await;
        *bank.stack.listing.files.closed_place.lock() = None;
        bank.wait(10).await;
        for &time in times[50..200].iter().step_by(30) {
            assert_is_timely(bank.last_turn_at(&written(time), &ids).await.unwrap(), time, &times);
        }
        // The last commits may have no cut after them.
        for tenths in (0..20).step_by(2) {
            let time = times[249] + tenths * SECOND_MICROS / 10;
            bank.last_turn_at(&written(time), &ids).await.unwrap();
        }
    };
    play(0, story, |_, _| {});
}

#[test]
fn while_a_partition_is_down_a_busy_moment_is_refused_with_the_clean_cuts_on_both_sides() {
    let story = async |bank: Arc<Bank>, skew_micros: i64| {
        let holders = bank.open_for_turns(3).await;
        // Most of one partition, but not of the others, nor of the directory.
        let choose = |(down, spared): (usize, usize)| {
            let doomed =
                Vec::from_iter((0..3).filter(|&it| it != spared).map(|it| holders[down][it]));
            let left = |all: &[usize]| {
                Vec::from_iter(all.iter().copied().filter(|it| !doomed.contains(it)))
            };
            let [home, other, directory] =
                [&holders[0][..], &holders[3 - down], &[0, 1, 2]].map(left);
            let is_fit = [&home, &other, &directory].iter().all(|it| it.len() > 1);
            is_fit.then(|| (down, doomed, home[0], other[usize::from(other[0] == home[0])]))
        };
        let choices = (1..3).flat_map(|down| (0..3).map(move |spared| (down, spared)));
        let (down, doomed, home, other) = { choices }.find_map(choose).unwrap();
        bank.lead_from(0, home).await;
        bank.lead_from(3 - down, other).await;
        let (mut ids, down) = (Vec::new(), bank.fleet.stack.partitions(0)[down]);
        for id in 1..=ROWS {
            let revision = || bank.fleet.leader_of(down).unwrap().1.state().revision;
            let before = revision();
            bank.run(&format!(
                "UPDATE turn SET n = 1 WHERE id = {id}; UPDATE turn SET n = 0 WHERE id = {id}"
            ))
            .await;
            bank.wait(1).await;
            ids.extend((revision() == before).then_some(id));
        }
        bank.archive().await;
        doomed.iter().for_each(|&it| bank.fleet.crash(it));
        bank.wait(10).await;
        bank.fleet.set_clock_error(other, skew_micros);
        let times = bank.take_turns(&ids, 250).await;
        doomed.iter().for_each(|&it| bank.fleet.start(it));
        bank.wait(20).await;
        for &time in times[75..].iter().step_by(60) {
            let refusal = bank.restore_at(&written(time)).await.unwrap_err();
            for (neighbour, turns) in neighbours_in(&refusal).into_iter().zip([0, 250]) {
                assert_eq!(bank.last_turn_at(&written(neighbour), &ids).await, Ok(turns));
            }
            if skew_micros == 0 {
                let copy = bank.restore_ordered(&written(time), true).await.unwrap();
                assert_is_timely(bank.last_turn_in(copy, &ids).await, time, &times);
            }
        }
        for moment in [bank.quiet_moment().await, "latest".into()] {
            assert_eq!(bank.last_turn_at(&moment, &ids).await, Ok(250));
        }
    };
    for (seed, skew_micros) in
        [(0, 0), (0, 80_000), (9, 80_000), (0, SECOND_MICROS), (0, -SECOND_MICROS)]
    {
        play_on(9, seed, |bank| story(bank, skew_micros), |_, _| {});
    }
}

#[test]
fn a_slow_clock_that_is_put_right_in_a_crash_leaves_no_later_moment_in_doubt() {
    let story = async |bank: Arc<Bank>| {
        let ids = Vec::from_iter(1..=ROWS);
        bank.open_on_two_leaders().await;
        bank.fleet.set_clock_error(1, -600 * SECOND_MICROS);
        let upset = async {
            bank.wait(3).await;
            bank.crash(vec![1]);
            bank.fleet.set_clock_error(1, 0);
            bank.wait(12).await;
            bank.time()
        };
        let (times, healed) = join(bank.take_turns(&ids, 800), upset).await;
        assert!(healed < times[799]);
        bank.wait(5).await;
        assert_is_timely(bank.last_turn_at(&written(healed), &ids).await.unwrap(), healed, &times);
    };
    play(0, story, |_, _| {});
}

/// The bursts fall at each twentieth of the time between two uploads.
#[test]
fn the_moment_after_a_burst_is_in_order_though_only_one_node_has_archived_that() {
    let story = async |bank: Arc<Bank>| {
        bank.open_on_two_leaders().await;
        bank.fleet.set_clock_error(1, SECOND_MICROS);
        let (start, mut moments) = (bank.time(), Vec::new());
        for burst in 1..=20 {
            let mut sessions = Vec::from_iter((0..8).map(|_| bank.session(0)));
            for session in &mut sessions {
                session.run_script("SELECT").await.unwrap();
            }
            let pause = start + burst * 41 * SECOND_MICROS / 10 - bank.time();
            bank.fleet.outside.sleep(Duration::from_micros(pause as u64)).await;
            for (n, session) in (burst * 8 - 7..).zip(&mut sessions) {
                session.run_script(&format!("INSERT INTO turn VALUES (-{n}, {n})")).await.unwrap();
            }
            moments.push(written(bank.time() + SECOND_MICROS / 10));
        }
        bank.wait(5).await;
        for moment in moments {
            let holes = "SELECT coalesce(max(n), 0) - count(*) FROM turn WHERE n > 0";
            let copy = bank.restore_at(&moment).await.unwrap();
            assert_eq!(bank.read(copy, holes).await, [["0"]], "{moment}");
        }
    };
    play(0, story, |_, _| {});
}

/// A clean cut advances the leaders' clocks, which is no commit that needs another.
#[test]
fn an_idle_database_takes_no_clean_cuts_though_its_leaders_clocks_differ() {
    let story = async |bank: Arc<Bank>| {
        bank.open_for_turns(3).await;
        for (place, skew_micros) in [0, 40_000, -40_000].into_iter().enumerate() {
            bank.lead_from(place, place).await;
            bank.fleet.set_clock_error(place, skew_micros);
        }
        bank.archive().await;
        bank.take_turns(&Vec::from_iter(1..=ROWS), 50).await;
        bank.wait(30).await;
        let before = bank.files();
        bank.wait(30).await;
        let mut new = bank.files();
        new.retain(|it| it.contains("/incoming/") && !before.contains(it));
        assert_eq!(new, [""; 0]);
    };
    play(0, story, |_, _| {});
}

/// The leaders crash before any has asked for a cut.
#[test]
fn the_first_commits_after_a_rest_are_in_order_though_all_leaders_crash() {
    let story = async |bank: Arc<Bank>, skew_micros: i64| {
        bank.open_on_two_leaders().await;
        bank.fleet.set_clock_error(1, skew_micros);
        let mut sessions = Vec::from_iter((0..12).map(|_| bank.session(0)));
        for session in &mut sessions {
            session.run_script("SELECT").await.unwrap();
        }
        bank.wait(7).await;
        let began = bank.time();
        for (n, session) in (1..).zip(&mut sessions) {
            session.run_script(&format!("INSERT INTO turn VALUES (-{n}, {n})")).await.unwrap();
        }
        bank.crash(bank.fleet.machines().collect());
        bank.wait(20).await;
        let state = async |moment| {
            let query = "SELECT count(*), coalesce(max(n), 0) FROM turn WHERE n > 0";
            let [count, last] =
                &bank.read(bank.restore_at(&written(moment)).await?, query).await[0][..]
            else {
                unreachable!()
            };
            assert_eq!(count, last, "at {moment}");
            Ok::<usize, String>(count.parse().unwrap())
        };
        assert_eq!(state(began - 2 * SECOND_MICROS).await, Ok(0));
        for halves in 0..8 {
            if let Err(refusal) = state(began + halves * SECOND_MICROS / 2).await {
                assert_ne!(skew_micros, 0, "{refusal}");
                let [before, after] = neighbours_in(&refusal);
                assert!(state(before).await.unwrap() < state(after).await.unwrap());
            }
        }
        assert_eq!(state(began + 10 * SECOND_MICROS).await, Ok(12));
    };
    for seconds in [0, 3, -3] {
        play(0, |bank| story(bank, seconds * SECOND_MICROS), |_, _| {});
    }
}

/// Backups fall among the commits, and a rest lies between two runs of them.
#[test]
fn without_a_fault_each_moment_is_right_to_a_second_however_one_leaders_clock_jumps() {
    let story = async |bank: Arc<Bank>, machine: usize, seconds: i64| {
        let ids = Vec::from_iter(1..=ROWS);
        bank.open_on_two_leaders().await;
        let upset = async {
            for error in [seconds, 0, -seconds] {
                bank.fleet.set_clock_error(machine, error * SECOND_MICROS);
                bank.wait(2).await;
                bank.back_up_anew().await;
            }
        };
        let times = join(bank.take_turns(&ids, 400), upset).await.0;
        bank.wait(20).await;
        let rest = bank.quiet_moment().await;
        bank.run("UPDATE turn SET n = 0 WHERE id = 1").await;
        bank.wait(5).await;
        for &time in times[5..].iter().step_by(30) {
            assert_is_timely(bank.last_turn_at(&written(time), &ids).await.unwrap(), time, &times);
        }
        assert_eq!(bank.last_turn_at(&rest, &ids).await, Ok(400));
    };
    for (machine, seconds) in [(0, 3600), (1, 3600), (0, -5), (1, -5)] {
        play(0, |bank| story(bank, machine, seconds), |_, _| {});
    }
}

/// Long transactions overlap, so the last fence is forced, and stays up while they commit one by one.
#[test]
fn no_moment_is_refused_while_a_split_waits_behind_its_fence() {
    let story = async |bank: Arc<Bank>| {
        bank.open_on_two_leaders().await;
        let is_moving = AtomicBool::new(true);
        let linger = async |id: usize| {
            bank.wait(id as u64).await;
            while is_moving.load(Relaxed) {
                let mut session = bank.session(0);
                _ = session
                    .run_script(&format!("BEGIN; UPDATE turn SET n = n + 1 WHERE id = {id}"))
                    .await;
                bank.wait(4).await;
                _ = session.run_script("COMMIT").await;
            }
        };
        let split = async {
            bank.wait(5).await;
            bank.split(3).await;
            bank.settle(0).await;
            is_moving.store(false, Relaxed);
            bank.time()
        };
        let ended = join(split, join_all([1, 3].map(linger))).await.0;
        for halves in 0..10 {
            bank.restore_at(&written(ended - halves * SECOND_MICROS / 2)).await.unwrap();
        }
    };
    play(0, story, |_, _| {});
}

/// A slow clock gives such a commit a timestamp from the start of the rest.
#[test]
fn a_moment_in_a_rest_lacks_the_commit_that_ends_it_though_a_clock_is_slow() {
    let story = async |bank: Arc<Bank>, machine: usize| {
        bank.open_on_two_leaders().await;
        bank.fleet.set_clock_error(machine, -3600 * SECOND_MICROS);
        let mut rests = Vec::new();
        for id in 1..=6 {
            bank.wait(5).await;
            rests.push(written(bank.time() - 2 * SECOND_MICROS));
            bank.run(&format!("UPDATE turn SET n = 1 WHERE id = {id}")).await;
        }
        for (commits, rest) in rests.iter().enumerate() {
            let copy = bank.restore_at(rest).await.unwrap();
            assert_eq!(bank.read(copy, "SELECT sum(n) FROM turn").await, [[commits.to_string()]]);
        }
    };
    (0..2).for_each(|machine| play(0, |bank| story(bank, machine), |_, _| {}));
}
