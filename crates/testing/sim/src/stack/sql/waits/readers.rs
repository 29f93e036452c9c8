//! Readers whose first attempt fails, at a snapshot or at a question.

use futures::FutureExt;
use futures::future::join_all;

use super::*;
use crate::world::Wires;

/// Commits that are later than the snapshot's timestamp always come before its seal, so it has to close the gates.
/// No round trip fits into their first closure.
#[test]
fn gates_stay_closed_for_as_long_as_a_snapshot_takes() {
    const ROUND_TRIP_MS: u64 = 600;
    play(async |it| {
        let ([here, there], (near, [far, _])) = (it.split().await, it.part_the_leaders().await);
        let (reader, writer) = (it.log_in(near).await, it.log_in(near).await);
        let others = join_all(there.iter().map(|_| it.log_in(far))).await;
        let read = format!("SELECT v FROM t WHERE id = {}", here[0]);
        let update = |id| format!("UPDATE t SET v = v + 1 WHERE id = {id}");
        reader.batch_execute(&format!("BEGIN; {read}")).await.unwrap();
        it.fleet.wires.set_round_trip(Some(Duration::from_millis(ROUND_TRIP_MS)));
        let overtaking = async {
            it.rest(5 * ROUND_TRIP_MS).await;
            assert_eq!(it.within(60, &writer, &update(here[0])).await, "ok");
        };
        let overtaking = overtaking.shared();
        let committing = (0..there.len()).map(async |number| {
            it.rest(ROUND_TRIP_MS * number as u64 / there.len() as u64).await;
            while overtaking.peek().is_none() {
                others[number].batch_execute(&update(there[number])).await.unwrap();
            }
        });
        join!(overtaking.clone(), join_all(committing));
        assert_eq!(text(&reader, &read).await, "0");
    });
}

/// With so many readers, a leader is always being confirmed for one of them.
#[test]
fn a_question_that_a_handover_cuts_short_is_put_to_the_heir() {
    play_on(SqlStack::new(1, MACHINES), async |it| {
        let (owner, holders) = (it.log_in(0).await, it.holders(it.home()).await);
        let id = text(&owner, "SELECT pg_current_xact_id()").await;
        let readers = join_all((0..12).map(|number| it.log_in(number % MACHINES))).await;
        for question in
            ["SELECT last_value FROM numbers", &format!("SELECT pg_xact_status('{id}')")]
        {
            for reader in &readers {
                reader.batch_execute("BEGIN READ ONLY; TABLE t").await.unwrap();
            }
            let moving = async {
                for heir in holders.repeat(2) {
                    it.lead(it.home(), heir).await;
                }
            };
            let moving = moving.shared();
            let asking = readers.iter().map(async |reader| {
                while moving.peek().is_none() {
                    assert_eq!(it.within(10, reader, question).await, "ok", "{question}");
                }
                reader.batch_execute("COMMIT").await.unwrap();
            });
            join!(moving.clone(), join_all(asking));
        }
    });
}

/// The reader has given way, and its own node leads again when it is cut off.
#[test]
fn a_question_whose_leader_is_deposed_is_put_to_the_next() {
    play(async |it| {
        let holders = it.holders(it.home()).await;
        let (own, other) = (holders[0], holders[1]);
        it.lead(it.home(), own).await;
        let reader = it.log_in(own).await;
        let id = text(&reader, "SELECT pg_current_xact_id()").await;
        let isolate = |change: fn(&Wires, usize, usize)| {
            for machine in it.fleet.machines().filter(|&machine| machine != own) {
                change(&it.fleet.wires, own, machine);
                change(&it.fleet.wires, machine, own);
            }
        };
        for question in
            ["SELECT last_value FROM numbers", &format!("SELECT pg_xact_status('{id}')")]
        {
            it.lead(it.home(), own).await;
            reader.batch_execute("BEGIN READ ONLY; TABLE t").await.unwrap();
            it.lead(it.home(), other).await;
            it.lead(it.home(), own).await;
            isolate(Wires::cut);
            let mending = async {
                it.rest(1000).await;
                isolate(Wires::mend);
            };
            let (answer, ()) = join!(it.within(30, &reader, question), mending);
            assert_eq!(answer, "ok", "{question}");
            reader.batch_execute("COMMIT").await.unwrap();
        }
    });
}
