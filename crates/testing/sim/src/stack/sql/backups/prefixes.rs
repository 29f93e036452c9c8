//! Moments at random among splits, crashes and wrong clocks, each held against what clients saw.

use std::collections::BTreeSet;
use std::ops::Range;

use parking_lot::Mutex;

use super::clocks::neighbours_in;
use super::moments::{SECOND_MICROS, written};
use super::*;

/// How far clocks are ahead: as far as is promised to do no harm, and in the seeds in which they jump.
const SKEW_MICROS: i64 = 100_000;
const JUMP_MICROS: i64 = 20 * SECOND_MICROS;
const SESSIONS_IN_TURN: usize = 7;

/// Who made it, and when that began. The sessions that take turns count as teller 0.
type Commit = (usize, i64);

/// What the clients saw, and what was done to the fleet, by a clock that is right.
#[derive(Default)]
struct History {
    is_over: AtomicBool,
    /// With the time of each one's acknowledgement.
    commits: Mutex<Vec<(Commit, i64)>>,
    /// From a crash until every partition has answered again.
    outages: Mutex<Vec<Range<i64>>>,
}

/// Where a restored state lies in real time.
#[derive(Debug)]
struct Place {
    /// The latest beginning of a commit that it has.
    last_begun: i64,
    /// The earliest acknowledgement of one that it lacks.
    first_lacked: i64,
    partitions: usize,
}

impl Bank {
    /// Each commit notes how far another teller had come, which it only reads, mostly at another partition.
    async fn serve_noting(&self, teller: usize, history: &History) {
        let dice = self.fleet.dice();
        while !history.is_over.load(Relaxed) {
            let (began, other) = (self.time(), TELLERS + 1 + dice.below(ACCOUNTS - TELLERS));
            let transfer = format!(
                "UPDATE account SET balance = balance - 1 WHERE id = {teller};
                 UPDATE account SET balance = balance + 1 WHERE id = {other};
                 INSERT INTO entry (teller, began, seen)
                     SELECT {teller}, {began}, balance FROM account WHERE id = 1 + {teller} % {TELLERS}"
            );
            let is_done = self.session(0).run_script(&transfer).await.is_ok();
            history.commits.lock().extend(is_done.then(|| ((teller, began), self.time())));
            self.fleet.outside.sleep(PROBE_PAUSE * (1 + dice.below(30) as u32)).await;
        }
    }

    /// One after another, and each at one partition. No lock and no session orders these, so only a clean cut can.
    async fn insert_in_turn(&self, history: &History) {
        let mut sessions = Vec::from_iter((0..SESSIONS_IN_TURN).map(|_| self.session(0)));
        for turn in (0..SESSIONS_IN_TURN).cycle().take_while(|_| !history.is_over.load(Relaxed)) {
            let began = self.time();
            match sessions[turn].run_script(&format!("INSERT INTO turn VALUES ({began})")).await {
                Ok(_) => history.commits.lock().push(((0, began), self.time())),
                Err(_) => sessions[turn] = self.session(0),
            }
            self.fleet.outside.sleep(PROBE_PAUSE).await;
        }
    }

    /// It must be a prefix of the serial order, and of the order in real time.
    async fn place_of(&self, copy: usize, history: &History) -> Place {
        self.audit(copy, 0, 0).await;
        let ahead = format!(
            "SELECT e.id FROM entry e JOIN account a ON a.id = 1 + teller % {TELLERS} WHERE seen < balance"
        );
        assert_eq!(self.read(copy, &ahead).await, [[""; 0]; 0]);
        let all = "SELECT teller, began FROM entry UNION ALL SELECT 0, began FROM turn";
        let commit = |row: &Vec<String>| (row[0].parse().unwrap(), row[1].parse().unwrap());
        let kept = BTreeSet::<Commit>::from_iter(self.read(copy, all).await.iter().map(commit));
        let partitions = self.settle(copy).await;
        let commits = history.commits.lock();
        let lacked = commits.iter().filter(|it| !kept.contains(&it.0)).map(|it| it.1);
        let place = Place {
            last_begun: kept.iter().map(|it| it.1).max().unwrap_or(0),
            first_lacked: lacked.min().unwrap_or(i64::MAX),
            partitions,
        };
        assert!(place.last_begun < place.first_lacked, "it is out of order: {place:?}");
        place
    }

    /// No clock is behind, and none is ahead by more than `jump`, or by [`SKEW_MICROS`] if that is zero.
    /// It fails for a refusal that it cannot put down to a fault.
    async fn check_moment(&self, moment: i64, jump: i64, history: &History) -> Result<(), String> {
        let restore = async |moment| {
            let place = self.place_of(self.restore_at(&written(moment)).await?, history).await;
            let promised = moment - SECOND_MICROS - 2 * jump..moment + SECOND_MICROS;
            let is_timely = place.first_lacked > promised.start && place.last_begun < promised.end;
            assert!(is_timely, "{place:?} is not within {promised:?}");
            Ok::<_, String>(place)
        };
        let Err(refusal) = restore(moment).await else { return Ok(()) };
        let [earlier, later] = neighbours_in(&refusal);
        let half = SECOND_MICROS / 2;
        assert!(earlier < moment - half && moment + half < later, "{moment}: {refusal}");
        // The cell's time may have been ahead of all that it is now.
        self.fleet.outside.sleep(Duration::from_micros((later - self.time()).max(0) as u64)).await;
        let (before, after) = (restore(earlier).await.unwrap(), restore(later).await.unwrap());
        assert!(before.partitions > 1, "a whole database was refused: {refusal}");

        // A moment that the cell's time has jumped over lies between two cuts that follow each other.
        let are_adjacent = after.last_begun - before.first_lacked < SECOND_MICROS;
        if are_adjacent && later - earlier < jump + SECOND_MICROS {
            return Ok(());
        }
        // Otherwise all that lies between the two was committed within a second of one outage, and the moment is in that.
        let outages = history.outages.lock().clone();
        let explains = |it: &Range<i64>| {
            it.start - SECOND_MICROS < before.first_lacked
                && after.last_begun < it.end + SECOND_MICROS
                && (it.start - half..it.end + half + jump).contains(&moment)
        };
        match outages.iter().any(explains) {
            true => Ok(()),
            false => Err(format!("{moment}: {before:?}, {after:?}, {outages:?}: {refusal}")),
        }
    }
}

#[test]
fn crash_points_by_chance_leave_every_moment_a_prefix_of_the_serial_order() {
    let story = async |bank: Arc<Bank>, jump: i64| {
        let (dice, history) = (bank.fleet.dice(), &History::default());
        bank.open(1 + dice.below(3)).await;
        bank.run("UPDATE account SET note = ''; ALTER TABLE entry ADD seen int, ADD began bigint")
            .await;
        bank.run("CREATE TABLE turn (began bigint PRIMARY KEY)").await;
        let skew = |most: i64| {
            let error = || dice.below(most as usize) as i64;
            bank.fleet.machines().for_each(|it| bank.fleet.set_clock_error(it, error()))
        };
        skew(SKEW_MICROS);
        bank.archive().await;
        let first = bank.listed().await.remove(0).address;
        let start = bank.time() + SECOND_MICROS;
        let upset = async {
            for round in 0..3 {
                bank.split(1 + dice.below(4)).await;
                bank.wait(dice.below(3) as u64).await;
                let (leader, began) = (vec![bank.home_leader().map_or(0, |it| it.0)], bank.time());
                bank.crash(if round == 1 { bank.fleet.machines().collect() } else { leader });
                skew(jump.max(SKEW_MICROS));
                let outage = async {
                    bank.read(0, "SELECT count(*) FROM account").await;
                    history.outages.lock().push(began..bank.time());
                };
                join(outage, bank.wait(5)).await;
                bank.settle(0).await;
            }
            history.is_over.store(true, Relaxed);
        };
        let tellers = join_all((1..=TELLERS).map(|teller| bank.serve_noting(teller, history)));
        join3(upset, tellers, bank.insert_in_turn(history)).await;
        let (span, outages) = (start..bank.time(), history.outages.lock().clone());
        bank.crashes_left.store(3, Relaxed);
        let draw = |within: &Range<i64>| {
            start.max(within.start + dice.below((within.end - within.start) as usize) as i64)
        };
        // If the cell's time has gone back, a neighbour's time has come twice, and a later backup serves the second.
        // That state says nothing of the refusal, which is therefore judged below.
        let mut unjudged = Vec::new();
        for within in outages.iter().chain([&span; 2]) {
            let moment = draw(within);
            if let Err(unexplained) = bank.check_moment(moment, jump, history).await {
                assert!(jump > 0, "{unexplained}");
                unjudged.push(moment);
            }
        }
        // A backup has followed each split. Without those, restores cross all the handovers.
        bank.lose_backups_but(&first).await;
        for within in vec![&span; if is_thorough() { 20 } else { 5 }].into_iter().chain(&outages) {
            bank.check_moment(draw(within), jump, history).await.unwrap();
        }
        for moment in unjudged {
            bank.check_moment(moment, jump, history).await.unwrap();
        }
    };
    let seeds = if is_thorough() { Vec::from_iter(0..100) } else { vec![0, 1, 2, 3, 12, 72] };
    run::try_each(&seeds, |&seed| {
        println!("seed {seed}");
        play(
            seed,
            |bank| story(bank, (seed % 2) as i64 * JUMP_MICROS),
            |bank, machine| {
                if bank.crashes_left.load(Relaxed) > 0 && bank.fleet.dice().one_in(6000) {
                    bank.crashes_left.fetch_sub(1, Relaxed);
                    bank.crash(vec![machine]);
                }
            },
        );
    });
}
