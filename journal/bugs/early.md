# Bugs

Each entry says what went wrong, how it was found, its cause, and what now prevents its kind. A
*story* is a script in `crates/testing/sim/stories`, and a *seed* is replayed by `rookery-sim --replay`.
New entries go at the end, before [Still open](#still-open).

`make regressions` takes fixes out again, one at a time, and shows that the test of each then fails. It
covers those in `tests/mended-bugs`, whose tests need no real process.

## Before this list was kept
These are rebuilt from the commits, the tests and the other entries of the journal. Where none of them
says how a bug was found, nor does this.

**A restarted replica owed a log that no longer existed** (8fa39a6). It heard of a peer's longer log,
that peer then went back to an old disk, and nobody could ever lead. A report now lapses when its
reporter restarts (P5 in `multiraft/src/recovery/rejoin.rs`). Story `debt_to_a_lost_log`.

**Groups slept with work undone** (8fa39a6, e21c400), three times, all found by the simulator: a move
whose leader fell asleep, a removed replica that never heard of it, and a founder whose invitations were
lost. Each relied on one message, in a design without heartbeats. They are now repeated, nodes compare
notes every half minute, and a quarter of the simulator's recoveries run without any traffic to hide
such a stall. Story `removed_while_away`.

**A removal was forgotten in a power cut** (e21c400). Raft may forget that an entry is committed, but
the removed voter had gone and was needed for a majority of the old members. A change of members is now
logged at once, and rows are erased only after their tombstone is durable (REPLICA-6). Story
`fourth_voter_is_removed_before_a_power_cut`, since a swap no longer has that moment.

**A new leader waited for a follower that waited for it** (b96c25a). It offered snapshots only once it
served, and could not serve without the follower that needed one. Story `leader_needs_snapshot`.

**Raft was told that a snapshot was applied before the log had it** (043526c). The two are now reported
in order. The simulator's sweeps install snapshots under every fault: `transactions_survive_faults`.

**A replica that was removed and added again never caught up** (60e674a). Its leader counted an answer
from before it was erased, and it ignored heartbeats that credited it with too much. It now says so.
`a_replica_that_was_added_again_tells_a_leader_that_credits_it_with_its_former_log`.

**A lost request for a vote cost a whole term** (561ae9e), and each barren term doubled the pause before
the next. A candidate now repeats its requests. `a_candidate_asks_again_for_the_votes_that_it_has_not_heard_of`.

**A lone partition never took up a new layout** (1164de8). Leaders learn a layout from a prepared
commit, and a commit with one writer was not prepared, so the move never ended. The simulator's `split`
workload demands that every move ends: `split_tenants_survive_faults`.

**A retired partition kept its copies of copied tables** (1164de8). The `split` workload counts the rows
in every partition at the end: `split_tenants_survive_faults`.

**`pg_xact_status` said `in progress` of a commit that had been acknowledged** (1164de8). The client is
told when all have prepared, before any has applied. The answer now waits for a prepared id. The history
checker's `WrongStatus` covers it, and `the_status_of_a_prepared_transaction_waits_for_its_decision`.

**Reads without locks missed an acknowledged commit** (0ab8137), for the same reason: the catalog, SKIP
LOCKED and NOWAIT did not wait for what was prepared (COMMIT-4 in `transaction/src/commit/prepared.rs`).
`what_was_acknowledged_is_seen_without_locks_too`.

**A reader that gave way to a change of schema could still write** (9a94ea9). It had locked only the
existence of the catalog's entries, so checking its reads again noticed nothing.
`a_reader_that_gave_way_to_a_change_of_the_schema_cannot_then_write`.

**A disk that was lost again while it was rebuilt stopped the cluster for good** (a1c5f3a), and **a
replaced disk that came back waited for ever** (27dc550). Both were found by trials on real processes;
see `repair.md`. `a_disk_is_lost_again_at_every_stage_of_being_rebuilt` and
`a_disk_that_was_replaced_comes_back_in_place_of_its_successor`.

**A new tenant was unknown to every survivor** when the directory went down just after creating it
(0511ea7). Found by the first run of the fault tests; see `directory-mirror.md`.
`databases_serve_new_connections_while_the_directory_is_down`.

**The log deleted files that its engine had just replayed** (0270076); see
`telling-damage-from-a-torn-write.md`. `a_file_that_outlived_its_reclaiming_is_kept_while_the_engine_relies_on_it`.

**A portal that had failed passed for a finished one** (ba4faf9). The protocol scripts in
`crates/server/cli/tests/protocol` hold PostgreSQL's answers for it.

## Since

**`ROLLBACK TO` and then `COMMIT` committed the undone writes at other partitions.** Found by the
simulator's `split` workload, in a fifth of its seeds. A rollback waits in each member's queue for the
next request, and a prepare did not carry the queue. The flush before a commit now includes members that
have a rollback queued. Story `rollback_reaches_every_partition`.

**A partition that lost its founder at once was without a leader for ever.** Found by `kv` seed 29. The
third voter had missed its invitation, and a node without a replica asked about one only when a leader
spoke to it, so the second could never get its vote. It now asks a candidate too. Test `founder_is_lost`.
**`ROLLBACK TO SAVEPOINT` and then `COMMIT` kept the undone writes, on a split tenant.** The first run
of `rookery-bench compare` differed from PostgreSQL on 24 of 30 seeds. A rollback is queued for each
partition and leaves with its next request; a commit sent only the queues that held writes, so a
partition prepared what it had never been told to undo. Any statement in between hid it, and no test
had put the two side by side. An undo now counts as a write. `tests/sql/savepoints.slt`, which like
every script now runs on split tenants too.

**A split tenant's catalog showed one partition's share of each table's size.** Found by running the
scripts on split tenants. Other partitions were counted in the background, once a second. A query of
the catalog now counts them first. `tests/sql/rookery/sizes.slt`.
**A node waited for ever to recall a partition that it had dropped.** Found by `rookery-bench chaos`, in
both of two runs, just after 120 s, when the first merged partitions are destroyed; no earlier run was that
long. A peer that had yet to drop its replica listed the node as a member, the node began to recall, and the
other peer's answer, "dropped", was turned away unheard. It was never `up` again. A dropped replica now tells
the peer so instead. `a_dropped_replica_does_not_wait_to_recall_because_a_peer_has_yet_to_drop_its_own`.

**Rot in the store was not repaired.** Found by chaos's `rotten-store`: the node that met a bad block exited
and stayed down. A bad block that a statement met was worse, for that statement failed with 58030 every time
and the node went on leading, and one that nobody read was never found. Any failed checksum now has the node
start over in the same process, and a scrubber reads the whole store; see `rot.md`.
`rot_in_rows_that_nobody_reads_is_found`, and `rotten-store` in `make test`.

**A paused node took its share of new connections** on the shared port, and left them hanging. Each node had
a queue of its own. They now share one; see `one-port-for-all.md`.
`a_paused_node_takes_no_connections_from_the_shared_address`.

**A cut between two nodes stopped every transaction that needed both**, for as long as it lasted. Found by
chaos's `cut-one-link`. Each node kept a majority and went on leading, so nothing failed over, and an anchor at
one could not reach a partition at the other. Such nodes now link by way of a third
(`node/src/network/detour.rs`). `cut-one-link` is in `make test`.

**`db split --layout` called a layout invalid when the tenant had no leader.** Found by reading, while
giving the simulator declared layouts. It now says that the database is unavailable, and the `sql`
workload fails on any layout of its own that is called invalid. `a_layout_is_not_called_invalid_because_its_tenant_has_no_leader`.

**Requests waited for ever at a leader that could not commit.** Found by the `sql` workload, as a
`db show` that never returned. One follower's disk was lost, and the other had restarted and was waiting
to hear from it. That node was alive, so the leader counted a majority and stayed. A leader now steps
down after ten seconds without a majority's answer, and the simulator bounds the length of a run. Test
`a_leader_whose_follower_takes_no_part_does_not_keep_requests_waiting`.
**`db show` could miss a commit across partitions that had just been acknowledged.** Found by
`a_declared_layout_keeps_each_family_in_one_partition` on a busy machine. The client is told once all have
prepared, and the count rises with the decision. A report now waits for the decisions that are under way.
`a_report_counts_a_commit_that_is_prepared_and_about_to_be_decided`.

**A long reader held a handover up for a second, and was then aborted.** Found by reading the
drain, in search of a pause that `rookery-bench moves` showed. The drain waited for every open transaction, and the end of a
leadership ended them all, though one that reads a snapshot needs no leader. See
[handing-over.md](../handing-over.md). Test
`readers_keep_their_view_and_a_slow_writer_its_locks_while_their_replicas_leave`.

**A dropped tenant's files stayed on a quiet node.** Found with `du`, half a minute after a drop that the
tests called clean because they counted replicas. A range deletion frees nothing until something is
compacted. Large deleted ranges are now compacted at once. Test
`a_large_range_that_is_deleted_gives_its_room_back`.

**A split tenant could draw from a sequence at a leader that had been replaced,** and get a value
below one that others had been given, or one from before a `setval`. Found by reading, against R1: a
transaction confirms the partitions that it has joined, and a draw joins none. Random seeds had not
found it. The home now confirms a draw, on the asker's word if that node is a follower. Test
`a_sequence_is_not_drawn_from_at_a_leader_that_may_have_been_replaced`.

**A split and a writer waited for each other for five seconds,** during which the tenant was fenced nine
times. Found by reading, and then seen in the `sql` workload's traces. A move locks the catalog and the
tables that it copies, and its fence waited for transactions that were waiting for those locks. The
ninth fence aborted them. A move [no longer locks them](../rebuilding-beside.md). Story `writer_meets_a_copy`.
**Index entries were left behind by a move**, so three quarters of a well-cut tenant's transactions crossed. No
answer was wrong. Found by the first end-to-end test of a learnt layout, whose small table moved in one batch. A
commit across partitions is acknowledged before it is applied, so the next pass, looking without locks, still saw
the rows at home. The mover now waits for such commits before it asks where a parent is.
`a_layout_is_learnt_and_explained_and_new_rows_join_their_families`.

**The directory never left a node that the autopilot was emptying.** Found by the simulator's story of a packed
fleet, which ended on four nodes. A leader is removed by its heir, whose steward saw four voters and dropped one
before it had read which nodes were spare. It now reads that first. That story is
`a_fleet_is_packed_settles_is_relieved_and_keeps_an_operators_order`. It has since come to pass without this fix too, probably because a swap no longer has four voters.
**`moves_done` fell**, though the counters of `db show` only grow. Found once chaos compared each answer with
the last. A node that could not reach the directory answered from its mirror. It then said null, which is no
number. Now the tenant's home remembers the most that was told, and `db show` fails while a partition has no leader.
`the_count_of_moves_that_is_told_does_not_fall_with_a_mirror_that_is_behind`.

**A move to a replica that lagged kept it from ever catching up.** Found by chaos, in four runs of six, as a
node that was not `up` 90 s after a restart and came up when the load stopped. The leader handed over to an heir
that was merely alive; that failed, cost a term, and had the heir begin its snapshot again, every two seconds.
It showed once snapshots were paced. A leader now hands over only to an heir that keeps up. `a_leader_is_not_deposed_for_an_heir_that_lacks_its_log`.

**Losing a zone while a replica moved within it stopped the partition for good.** Found by reading the code while
writing chaos's `lose-zone`, which had not yet hit the few milliseconds. The group had four voters, two of
them in that zone. One voter now replaces another by joint consensus (`multiraft/src/members.rs`).
`a_zone_is_lost_while_a_replica_moves_within_it` loses it at every step.

**A node waited for ever for a lost disk that had long been replaced.** Found by chaos's `lose-zone`, twice. It
had been invited to a partition whose leader then died, so nobody vouched for it and it had to hear from every
member. It asked only those that had not answered, and so never saw a later list. It now asks the others again
(P6 in `multiraft/src/recovery/rejoin.rs`). `a_node_that_waits_for_a_dead_member_learns_that_it_was_replaced`.
**Half a snapshot outlived its dropped tenant.** The simulator dropped a tenant while a new replica was
being filled, and crashed that node before the erasure was flushed. The survey at the next start erased
only partitions that had a state, and a snapshot's state comes with its last chunk. It now looks for any
key. Test `half_a_snapshot_of_a_dropped_partition_does_not_outlive_a_restart`.

**The pause of a replica's move grew with its size,** to half a second at 2 GB. The heir had the whole log,
but had yet to apply all that was committed while it was being filled. A leader now asks before it drains.
`a_leader_keeps_serving_until_its_heir_has_applied_the_log`.

**A split tenant's long statement could wait for ever for its turn.** Found by `rookery-bench chaos` in `make test`,
before fair shares landed. A call to a partition on the same node runs inside its caller's task. Both took turns, so
the step waited for a permit that had been granted to the call, which only the step could poll. Such a call is now
paced by its step alone. `long_statements_of_a_split_tenant_take_turns_and_all_end`.

**A tenant could grow far past its size.** Found by reading, and by the first test of 53100. Open transactions each
compared themselves with the size that they had first seen. On a split tenant every partition allowed all the room
that was left, going by a census that was empty after three idle seconds. The size is now checked again at commit, and
a split tenant's at the anchor (`coordinator/src/size.rs`).
`past_its_size_a_tenant_cannot_grow_but_reads_and_deletes_whole_or_split`.
**A layout that named a table just created or renamed was refused.** 2 of 200 seeds of `rookery-bench
compare`. A commit across partitions is acknowledged once it is prepared, and the layout was resolved
against the home's catalog before that had applied it. Statements already waited for such commits, and
now this and the cutter do too. The scripts on split tenants lay tables out right after creating them.
`a_layout_is_not_resolved_while_a_change_of_schema_is_prepared`.

**`NOWAIT` and `pg_try_advisory_lock` could be refused a lock whose holder had already been told that it
had ended.** Found by `advisory_locks.slt` on a split tenant. A transaction's other parts are ended by
a notice that nobody waits for. Before a lock is refused, its holder's anchor is now asked.
`a_lock_is_free_as_soon_as_its_holder_is_told_that_it_has_ended`.

**One statement could stop a whole node.** Found by `rookery-bench fuzz`: `jsonb ?| text[]` took quadratic
time. So, by reading, did regular expressions, and any row could cost minutes without a chance to cancel.
See [long-computations.md](../long-computations.md). Each shape is a line of `bench/src/fuzz/excess.txt`.

**A million nested comments kept a thread for hours.** Found by the same list. PostgreSQL's lexer reads
ahead over all operator characters at each `/*`. The guard now counts that cost before parsing.
`comments_that_would_take_the_lexer_hours_are_refused`.

**A request or reply that could not be read left its transaction's locks for ever.** Found by
`rookery-sim --workload garbled`. Whoever cannot read one now breaks the link, which ends the transaction.
`whole_nodes_survive_messages_that_cannot_be_read`.

**Renaming a column was refused while deferred checks were pending.** Found by `rookery-bench compare`.
`tests/sql/concurrent_ddl.slt`.

**Changing a key from 2.0 to 2 set off no foreign key's action.** 1 of 70 seeds of `rookery-bench compare`.
The keys were compared for equality, and PostgreSQL compares their bytes. `tests/sql/foreign_keys.slt`.

**`TABLESPACE` on an index and on `CREATE TABLE AS` was ignored.** Found by trying 110 rare clauses by hand.
`tests/sql/rookery/unsupported.slt`.

**`NOWAIT` failed, and `SKIP LOCKED` skipped rows, that only the mover had locked.** 2 of 45 seeds of
`rookery-bench compare`, on the moving tenant. Both now wait out Rookery's own short transactions, as they
already did a commit that is under way, and get 40001 if that is itself waiting for them.
`locking_without_waiting_is_not_refused_for_a_move`,
Its test went with the old mover (2d7ea62).

**A leader on a very slow disk kept its tenants waiting for minutes.** Found by chaos's `slow-disk`: at 2.5 s a
flush, during a split, statements had no answer in 90 s. A node gave up leading only if one write took 4 s. Now
three slow writes in a row have it hand each partition to a voter whose log is quick, if there is one.
`a_leader_whose_disk_crawls_hands_over`, and `slow-disk` in `make chaos`.

**A node whose store had failed went on saying that it was up**, and stopped only at its next write, when the
disk had room again. Found by chaos's `full-disk` on all nodes. The flush that failed was the mirror's, which
only logged it. Any failed flush now stops the node. `a_flush_that_fails_raises_the_alarm_whoever_asked_for_it`.
**`array_to_json(array_agg(t))` gave the keys `f1`, `f2`** in place of the columns' names, and so did any row
that reached a JSON function through a subquery, a CASE or another row. Found by trying common idioms on both
databases. The names were passed beside a function's own arguments; now a record carries them.
`select_reports.slt`.

**`pg_dump --format=custom` failed**, so nothing could be carried out with `pg_restore`. Only the plain format
had a test. `a_database_moves_in_and_out_again_unchanged`.
**A lost disk was struck off the roster while it was still a voter,** so that `fleet forget` no longer
knew it by its machine's name, and replicas that had restarted waited for it. Found by the `sql`
workload, in one seed of 1,592. The disk had just been promoted when it was lost, and the steward gave
the move another goal, after which no record named it. A record now keeps the nodes that its move has
abandoned until that move ends. Another seed showed the same of a learner of the directory, so learners
now count too, and no move ends before its own are gone. `a_node_that_a_move_is_turned_away_from_still_counts_as_a_holder`,
`a_learner_of_the_directory_whose_disk_is_lost_does_not_stay_a_member`.

**A split copied an index that was being dropped,** and the new partitions kept its entries for good.
Found by the `sql` workload's look inside the partitions, in one seed of 1,465. A move copied the tables
before it locked the catalog, and an unsplit tenant drops an index without locking its rows. The catalog
now comes first. `an_index_that_is_dropped_during_a_split_is_not_copied`.

**A node was not `up` while a partition that it had left was without its leader.** Found by the story
`removed_while_away`, under a new schedule. A late message from that leader made the node ask it about the
partition, and it waited for the answer although it held nothing. It now gives such a question up when the
peer falls silent. `a_node_does_not_wait_for_a_silent_leader_of_a_partition_that_it_does_not_hold`.

**Rows outlived their tenant on a disk whose store was newer than its log.** Found by the `sql` workload,
which ends by dropping every tenant. The survey at startup looked only at partitions that the log knew of.
It now walks the store too. `rows_of_which_an_older_log_knows_nothing_are_erased`.

**Stopping a node that led 8,961 tenants aborted a short transaction elsewhere.** Found by `rookery-bench
outage`. All were handed over at once, and it seems that the heirs were too busy for one drain to end within its
second. Handovers are now spaced out, and the same command, with 9,000, showed no error. 
`a_node_that_is_stopping_does_not_hand_over_all_its_partitions_at_once`.

**`SET a[2147483647] = 1` made an array that could not be read back.** Found by
`every_function_survives_extreme_arguments`. The assignment built its array without the check of bounds that
every other way has. It now uses that check.

**The simulator's audit waited for a partition that the autopilot had merged away** (`sql` seed 200653). The
product was right. The audit now passes over a partition once the tenant no longer lists it, and then gives
every replica its turn again: a review showed that it could otherwise miss replicas that differ.

**`DROP TYPE` could commit beside a new check, default or view that named the enum,** which then failed for good. Found by
reading. A change of schema locks what it rests on, and that list came from columns' types alone. It now comes from all
stored SQL too. `an_enum_is_not_dropped_from_under_an_expression_that_names_it`.

**A deadlock between a session's advisory lock and a row lock lasted for ever.** Found by reading. Such a lock is a transaction
of its own, which never waits, so the cycle had a gap. A session's transactions are now bound together in the graph that finds
deadlocks across partitions. `a_deadlock_between_a_sessions_lock_and_a_row_is_found`.

**The autopilot ended sessions that held advisory locks.** It now waits for them (what-a-session-owns.md).
`the_autopilot_takes_no_advisory_lock_from_a_session`.

**`VACUUM` took any option,** since it has nothing to do with them. They are now checked as PostgreSQL does. `schema.slt`.

**A COPY was aborted by a handover that relieved its node.** Found when a fleet's load failed with 40001. The load
itself had put the node past its ceiling, and a drain waits only a few seconds. The packer now leaves a partition
alone while it stages a transaction, and a handover that it had already ordered waits for the commit.
`relief_waits_for_a_bulk_load_to_commit`.

**A tenant was split in the midst of its first load,** which aborted its COPY, and by a layout cut from nothing but
COPYs. Found on twelve separate machines. The load filled a node for half a minute, and counted as lasting.
Transactions of more than 500 rows now strain only the disk's space, and a load that is over strains nothing. That is not
all of it: a later load was still split near its end, probably while its keys were being checked.
`a_bulk_load_is_no_reason_to_split_while_it_runs_or_after`.
**A stranger could spend a tenant's share, by logging in with a wrong password.** Found by reading. The login was charged before
it was checked. It is now charged after, and failures go to the address. `failed_logins_are_slowed_down_and_lock_nobody_out` shows the
second half, and `a_wrong_password_spends_nothing_of_a_tenants_share` the first.

**A thousand silent sockets kept nodes from linking.** Found by reading. The node port let in 1,024 handshakes at a time, and then
waited. It now evicts the oldest, as the SQL port does. `silent_strangers_do_not_keep_a_node_out`.

**Rows could be read by every user of the machine,** if the operator had made the data directory beforehand. Found by reading. The
store's files had the default mode. A node now sets its umask. `no_credential_is_in_any_file_log_or_argument_and_the_files_are_private`.

**A tenant was billed for its own splits,** and could begin nothing for over a minute. Found by chaos, as a near miss of
its 90 s; see [near-misses.md](../near-misses.md) for this and the next four. Its share counted all the log that its
partitions wrote. It now counts its own transactions'. `a_tenant_is_not_billed_for_the_rows_that_a_split_writes`.

**One large write stopped a small tenant for 40 s,** since it kept its locks while it was held to the tenant's rate. The
log now has a floor, as the processor had. `a_bulk_write_does_not_stop_a_small_tenant_for_long`.

**A repair ran at 2 MB a second,** behind the moves with which it shared its node's least pace. It now goes first, and has a
floor of its own. `a_repair_waits_neither_for_moves_nor_for_a_high_p99`.

**Moving a leader had a replica begin its snapshot again,** ten times in one recovery. A move now waits for the snapshot.
`a_replica_on_an_old_disk_catches_up_though_the_lead_is_moved_to_and_fro`.

**A lost node's partitions all went to one survivor,** whichever noticed first, and not to the heirs that the packer had
kept room on. Found by `rookery-bench outage`, whose victim led 3,003 tenants and whose next led 5,981. A gateway now
gives the intended heir time to notice. `a_lost_leader_is_followed_by_its_heir_though_another_replica_notices_first`.

**A partition that was merged away under a clock that ran ahead was never erased.** Found by reading, while teaching the
simulator's audit to look for such remains. It was kept until two minutes after a time that had yet to come. The first fix
minded only clocks over two minutes ahead, and that audit found the rest. Such a time is now moved back to the present.
`partitions_that_were_merged_away_are_erased_though_the_clocks_were_a_year_ahead`.
**Every new partition of a split went to the same three nodes.** Found on fifteen separate machines, where those three were then
at twice their ceilings and others idle. Partitions were placed by the count of replicas, and among 3,000 tenants the three
that held fewest stayed so. The work of the move then counted as the tenant's for 90 s, so that no node seemed to have room, and the
tenant was split again. See `autopilot/division.rs`, `a_partition_that_will_be_busy_goes_where_there_is_least_strain_whatever_the_counts`
and `after_a_split_each_partition_has_its_share_of_the_past_and_nothing_of_the_move`.
**A tenant that had changed cells could not be split again.** Found by the simulator, at seed 49 of `cells`. Its home ignores
an order whose number is not above the last, and each directory drew those numbers from its own terms. The tenant's record
now counts them. `a_tenant_that_has_changed_cells_can_be_split_again`.

**A cell that was founded during `rookery init` lost touch with the root for good.** Found by the simulator, at seed 0. The first
cell had reported its contacts before any node had registered, and an empty list cannot be asked for a better one. The directory's
voters now always count as contacts, so the list is never empty. `a_new_cell_reaches_the_root_without_the_node_that_founded_it`.

**The autopilot split a tenant for its flood.** Found in a run of the fleet. Load beyond the declared rate counted once it had
lasted. It now counts only where there are no neighbours. `load_beyond_the_declared_rate_is_split_for_only_where_there_are_no_neighbours`.

**A node waited for ever for two disks that had both been replaced.** Found by chaos's `kill-all`, ten seconds after two
other nodes had been rebuilt in turn. The cause is inferred, and a story shows the same: it had missed its own removal from
a partition, and asked only those whom it took for the members. It now asks its other peers too (P7 in
`multiraft/src/recovery/rejoin.rs`). `a_node_that_missed_its_removal_outlives_all_the_members_that_it_knew`.

**A node was not `up` while a replica was being moved to it,** for as long as 55 s. Found by chaos's longest waits, after
faults that had cost the node nothing. A learner owes its leader's log like any replica, but no majority counts on it.
`a_node_is_up_while_a_replica_is_being_moved_to_it`.
**The autopilot cut one tenant again every 15 s, even for a worse prediction,** and so never merged it. Found by chaos. The cutter
compared a new layout only with its own estimate of the present one. A re-cut must now promise better than is measured, and
no longer restarts the wait for a merge. `it_is_cut_again_only_for_better_than_is_measured_and_that_puts_no_merge_off`.

**A founder of the fleet came back in another cell after losing its disk.** Found by the simulator, at seed 674 of `cells`. It had
asked for a cell a moment before `rookery init` chose it, and the root kept its answer, which the node ignored. Registering in the
first cell now corrects the root's row. `a_machine_of_the_first_cell_that_was_once_dealt_another_comes_back_to_the_first`.

**A dropped tenant's rows stayed on one node for good.** Found by the independent check, at seed 900000 of `cells`. On an old copy
of a disk the store was behind the start of the log, so the replica was blanked, but its rows were left for a snapshot to
replace. It had since moved to another cell, and no snapshot came. The survey now erases the rows of whatever it blanks.
`rows_that_are_older_than_the_log_reaches_are_erased`.
**A gigabyte was cut again "since 8.7% of its transactions cross, and 8.7% should",** and then once more. Found on twelve separate
machines, where each move put the tenant over the limit. Both came while the tenant's data was being audited, and little else ran. The
share that crosses also still held the first move's own transactions. A new layout must now clearly beat what is measured, and
that starts afresh after a move. `it_is_cut_again_only_for_better_than_is_measured_and_that_puts_no_merge_off`.

## Four gaps between cells
**Found** by reading the protocol afresh. None was seen in a run.

- `fleet forget` was kept for good in other cells, which never see the node return. If a tenant later came from there, a replica
  on an old disk would not have waited for that node, and a commit could be lost. It is now kept only while the node shares a partition.
- A directory would have disowned another cell's directory, had a founder settled in the wrong cell. It no longer disowns any.
- A password that was retired during a passage still opened the old cell's frozen record. Retiring now waits for the passage.
- A passage to a cell that lacked a zone never ended. It is refused: `a_database_is_not_sent_to_a_cell_that_lacks_one_of_its_zones`.

The first no longer rests on that rule, since a bar is now lifted in every cell that hears of the return ([disks-given-up.md](../disks-given-up.md)):
`an_old_disk_waits_for_a_node_of_another_cell_that_was_forgotten_and_came_back`.
The third is `a_password_is_retired_only_once_a_passage_has_ended`. The second is
`a_directory_disowns_strange_partitions_but_not_another_cells_directory`.

**A retired partition stayed for good in the cell that its tenant had left.** Found by the simulator, at seeds 325 and 531 of `cells`.
The new cell reaped it before its replicas had moved, and the old one never disowns what has left. Nobody repaired it either, so in chaos, after a lost
zone, a node that restarted waited for ever to be called up. Nothing is reaped during a passage now.
`a_retired_partition_is_erased_only_once_its_tenant_has_changed_cells`.

## An old disk remembered a `forget` that no longer held
**Found** from outside, and missed by 200,000 seeds, since the simulator forgot only disks that never came back. **Cause:** a node kept its
forgets on its disk, and believed them when it started. **Now** it believes only its peers: [disks-given-up.md](../disks-given-up.md).
`old_disk_remembers_a_forget`, `an_old_disk_that_remembers_a_forget_waits_for_the_node_that_came_back`.

## A power cut that took one disk needed a person
**Found** from outside. The two that remained waited for the third disk for ever. **Now** they bar it when another answers to its name.
`power_cut_takes_a_disk`, `a_power_cut_that_takes_one_disk_needs_no_command_and_the_disk_may_turn_up`.

## An old disk brought back retired passwords and revoked tokens
**Found** by listing [what a node believes from its disk](../what-a-disk-is-believed-on.md). **Now** a restarted node lets nobody in until it has checked its mirror.
`an_old_disk_brings_back_no_retired_password_and_no_revoked_token`.

## A replaced leader would not vote for a member that it had never heard of
**Found** by the model ([model-checking.md](../model-checking.md)). A leader is paused, the others elect another and swap a replica, and then a
zone is lost. The old leader and the new member are a majority. But a leader answered a pre-vote only by pinging its own members, so nothing
told it that it had been replaced, and the partition stood still until a request to it had gone unanswered for ten seconds. **Now** a candidate whose log
has an entry of a later term is heard at once. `model_of_a_move_that_a_paused_or_restarted_node_misses`.

## A lost answer to a snapshot stopped a partition for five seconds
**Found** by the model. A follower says once that it has installed a snapshot. If a link broke just then, and the leader needed that follower for
its majority, nothing was committed until the transfer was given up as stalled. **Now** the leader asks after a second. `model_of_an_interrupted_snapshot`.

## A cancelled change of anchor
**Found** by reading, and never seen. If a transaction was sent elsewhere twice while changing its anchor, and was cancelled just then,
`ROLLBACK TO` would have carried on without the locks of its first reads. It now counts as lost.
`a_transaction_that_is_cancelled_between_two_anchors_cannot_go_on_from_a_savepoint`.

## IF NOT EXISTS read the catalog without a lock
**Found** by the simulator (`cells`, seed 63500474): `CREATE TABLE IF NOT EXISTS t; TRUNCATE t` met a `DROP TABLE`, and found that `t` both did and
did not exist. PostgreSQL allows that, and we promise not to. **Cause:** locks were worked out from what a statement changed, and it had changed
nothing. **Now** a statement that is let off locks the entry that it found, or the name that it missed:
`what_a_statement_was_let_off_for_stays_true_until_its_transaction_ends`.

## Why about one `cells` seed in 700 failed
There were three causes. None gave a client a wrong answer. The tests are in `sim/src/stack/sql/cells.rs` and `story/inside.rs`.

**A replaced leader said that a move was done** (seed 113600018). We had inferred another cause, and the trace showed this one. A leader that
was replaced while its group slept still had the members of its day. When the tenant came back to that cell, those were just the members
wanted, so it said yes without asking anybody. The directory then named three nodes of which one held a stale replica and two none, and
the real ones stayed behind. That partition was retired, but a live one could have gone the same way. The answer is now confirmed (R1).
`a_leader_that_may_have_been_replaced_does_not_say_that_a_move_is_done`.

**A replica that had missed its removal stayed for good** (700000307). It asked only the members that it knew, and those had been removed before
it, so their lists still had it. Nor did anybody tell it if its partition was dropped in another cell, which is what was inferred for 113300243;
that seed no longer failed, so it could not be traced. A node now asks every cell about a replica that its mirror does not give it
(`control/src/recovery/strays.rs`), and a cell remembers what it has taken from another (C5).
`a_replica_that_missed_its_removal_is_erased_wherever_its_partition_has_gone`, `..._once_another_cell_has_dropped_it`.

**A new cell lost the root for good** (113600159, 313500170, 700000348, 710000944, 710001681). It was founded before the root's nodes had
registered, so its only contact there was the root's leader, whose disk was then lost. A cell learnt of other contacts only by asking that one.
`fleet forget` was merely the first to notice. The directory's voters now always count as contacts, and the root sends its records to a cell that
has stopped reporting. `a_new_cell_reaches_the_root_without_the_node_that_founded_it`,
`a_cell_finds_the_root_again_after_all_its_contacts_there_were_replaced`.

## Profiles counted no rows for ordinary commits
**Found** in `fleet profile`, which showed 0 rows a second beside a busy log. Rows were counted where an entry was encoded for the leader, and commits had come
to encode their own. Followers' cost was too low by that much. `a_plan_empties_nodes_on_paper_only_and_spares_what_an_operator_placed` now waits to see them.

## A newcomer was shown the door
**Found** by `a_tenant_s_memory_and_connections_end_at_its_share_and_leave_room_for_others`, once, on a busy machine. Each connection entered the lobby on
its own task, and an idle worker can run a late task ahead of hundreds that wait at a busy one. The real client then counted as the oldest stranger
(inferred, not traced). One task now ushers them in, in order. `connections_begin_in_order_of_arrival_though_their_tasks_run_in_reverse`.

## Nodes were not `up` while any tenant was leaving their cell
**Found** by chaos on two cells, in three runs of three: with one passage after another, some node was not `up` for 90 s. **Cause:** the old
cell's record is frozen, so a node took the replicas that had already left it for ones that it lacked. **Now** a tenant that is leaving
counts on none of them, as any move does with the replica that it takes away. `a_node_is_up_while_a_tenant_leaves_its_cell`.

## A node panicked while it installed a snapshot
**Found** by the simulator, in three seeds of 200,000. **Cause:** a replica is deaf to Raft while it switches to a snapshot, but a recall
that ended just then raised its term, and Raft then ignored the offer. **Now** the offer is made in the present term, which is right for
anything committed. `a_snapshot_is_installed_though_a_recall_raises_the_term_meanwhile` holds the replica's flush until the term has risen.

## On a small node, one tenant could replace nearly all of the cache
**Found** by reading, while the cache's test got its control back. **Cause:** a partition's reads could fill a tenth of the *memory* a minute, which is the
promised quarter of the cache only where that is 40% of the memory. Small nodes had since been given less. **Now** the limit goes by the cache itself.
`a_tenant_that_reads_more_than_the_cache_holds_leaves_its_neighbours_rows_in_it`. A wrong guess on the way: rows that the test missed had not been evicted. A compaction had
dropped them, and their own tenant had then used up its allowance. So after a compaction, a tenant among others warms up again no faster than that limit.

## A COPY was reported complete, and then failed to commit
**Found** by chaos, in its first run with loads: one of 243 that were acknowledged was not there. **Cause:** in the extended protocol a COPY's completion went
out before the commit, and the commit's error after it. PostgreSQL does the same, but its commits seldom fail, and `tokio-postgres` reads no further than the completion.
(That this load's commit met the failover is inferred.) **Now** a COPY whose data is followed by a Sync commits first, as other statements did.
`a_copy_is_not_reported_complete_before_it_has_committed`.

## A database that had just been restored did not exist
**Found** by `each_cell_backs_its_own_up_and_any_node_restores_them`, once, on a busy machine. **Cause:** among several cells, a mirror that had the tenant answered
for it without catching up, though it had it as still being restored. **Now** only a tenant that is served is taken on a mirror's word.
`a_mirror_that_is_behind_does_not_deny_a_database_that_has_been_restored`.

## A backup that was given up got a manifest
**Found** beside chaos: of 142 backups, two were listed and lacked their first files. **Cause,** since reproduced in the simulator: a leader that was
paused in mid-backup went on after its successor had finished a later one and removed its folder. **Now** a tombstone is written before a folder is
removed, and what is left under one is no backup (K5; [backups.md](../backups.md#backups-that-were-given-up)).
`a_leader_that_is_paused_in_mid_backup_adds_no_damaged_one_to_the_list`. Chaos now takes backups, and restores them.

## Two of three replicas in one zone
**Found** by chaos on two cells, where `kill-zone` stopped a tenant in mid-passage (seeds 879637120 and 3412912853), and then from outside on one cell,
where the autopilot did it to every tenant that it moved. **Cause:** a leader knew no zones, and paired a joining replica with any that was to leave.
**Now** it refuses any change that takes a guarantee away ([zones.md](../zones.md)). `a_fleet_in_three_zones_is_packed_with_no_two_replicas_ever_in_one`.

Two more were found beside it. A drain was accepted though another drain counted on that node, which then never ended
(`a_drain_that_would_keep_another_from_ending_is_refused`). And a machine that came back with an empty disk in another zone was given its replicas there
(`a_zone_is_given_a_second_replica_only_in_place_of_one_that_is_forgotten`).

## A customer without orders had one
**Found** by PostgreSQL's regression scripts: `count(o.*)` over a `LEFT JOIN` counted the missing side. **Cause:** a whole row was built of its
columns, so a missing one was a row of NULLs. **Now** it is NULL when the table's key, or a marker on that side of the join, is. `whole_rows.slt`.
The same scripts found some forty smaller kinds: see [regression-scripts.md](../regression-scripts.md).

## Clocks decided when retired partitions were erased
**Found** by the simulator (`sql`, seed 216402598), where each leader whose clock was behind the last began the two minutes afresh. The same trace
showed the opposite too: after a jump ahead, two were erased within 41 s, while gateways could still be asking them. **Now** the wait is counted in
steps of ten seconds, which are stored and go with the tenant to another cell (`control/src/directory/retirement.rs`).
`no_clock_hastens_or_puts_off_the_erasure_of_partitions_that_were_merged_away`.

## Lookups of names locked too little
**Found** from outside: with `search_path = s, public` a transaction read `public.t`, then the `s.t` that another had created, and committed.
**Cause:** a statement locked the entries that its plan used, and so neither the names that it had missed on the way, nor the schema, nor
anything if it failed or was only described. **Now** every lookup is recorded where it is made: see [locking-names.md](../locking-names.md).
`what_a_statement_looked_up_stays_true_until_its_transaction_ends`.

## An open transaction drew from a replaced leader
**Found** from outside: after a move and a `setval(1000000)`, `nextval` gave 5001. **Cause:** a transaction confirms its leader once, which is
enough for rows and not for what lies outside it. Looking for more of the kind found four others, each with its test in `sequences.rs` or
`story/unlocked.rs`: see [what-a-leader-answers-from-memory.md](../what-a-leader-answers-from-memory.md).

- A transaction's advisory lock was granted by such a leader.
- `SKIP LOCKED` looked at another partition without ever confirming its leader.
- A reader that had given way to `ALTER SEQUENCE` drew from the counter that this had replaced, and so **repeated values**.
- A snapshot, such as a dump's, read a sequence that had since been restarted as unused, beside rows that had used it.

## SKIP LOCKED missed a row that was moving
**Found** by reading. It looks without locks, so it could read the destination before a row arrived and the source after it had left. Where rows
move, it now reads each partition in two rounds (`coordinator/src/route/merge.rs`). A row moves once in a move, since parents go first, so what had
left by the first round has arrived by the second. Locking the mover out instead would have let a queue's workers stop a move for good.
`skip_locked_skips_no_row_for_being_moved`.

## Two answers unlike PostgreSQL's, in transactions
**Found** by PostgreSQL's regression scripts. `READ ONLY` outlasted the release of the savepoint that it was set under (`savepoints.slt`). And
`ON CONFLICT DO UPDATE` noticed only the rows that it had itself written, not those of a `WITH` query (`on_conflict.slt`). It tells those by their
values, as `UPDATE` and `MERGE` do, which leaves [one case open](#still-open).

## Values unlike PostgreSQL's
**Found** by PostgreSQL's regression scripts, and then by random templates on both servers. Each came of a rule that we had guessed from
examples. `to_timestamp` skipped blanks and then let quoted text take a digit as well, so 13:11 was read as 03:11 (`templates.slt`). `MSK` was
always +3, though it was +4 from 2011 to 2014 (`times.slt`). A subscript of `jsonb` was taken for `->`, where it is a step of a path, and the items
of `VARIADIC ARRAY[1, '2']` kept their own types (`functions.slt`). See also [unsupported-or-misspelt.md](../unsupported-or-misspelt.md).

## A node hung on its mirror's lock
**Found** once, in about ten runs of `make regress`, while eight clients created, split and dropped tenants on a busy machine. The node that led the directory stopped for good:
`Mirror::take` waited for the write lock, and 32 threads waited behind it in `Mirror::read`, 26 of them from `Office::fleet`. The API answered 503 for about a minute, until the
other two went on without it. **Cause:** `db show` read the mirror again while it held a read lock, and so queued behind a writer that waited for it.
**Now** reads may be nested (9656af0). Without the fix, chaos froze a node in eight runs of ten.
`a_second_read_does_not_queue_behind_a_writer_that_waits_for_the_first`.

## Half a row was sent before an error
**Found** by the siege's generator, as a statement that could not be cancelled: its client was waiting for the rest of a message. **Cause:** the
refusal of memory for a large value came after the row's header had been written, and the reply kept it. psql said `lost synchronization with
server`. **Now** the row is taken back. `a_row_that_there_is_no_room_to_send_is_not_sent_in_part`.

## Freeing locks stopped the node
**Found** by `make siege SIEGE=locks`: a neighbour's p99 of 1.4 s. **Cause:** each range was taken out of the table by a pass over all ranges, and a
key of 2 KB counted as one of 8 bytes, all under the mutex that the node's driver also takes. **Now** there is one pass, and keys weigh by their
length. Only the siege shows it.

## Found by the check from outside, after the fixes above
- **Machines of an even fleet were left without a cell** (`cells`, one seed in 300, once it had zones). One zone took the first cell's last places, and what remained lay in
  two zones and could found nothing. Those places are now kept for the other zones for four seconds. `an_even_fleet_leaves_no_machine_waiting_though_one_zone_comes_first`.
- **`fleet forget` passed over a database that no mirror remembered,** since mirrors are flushed lazily, and its clients were told only that the directory did not answer. Salvage is now
  tried again whenever the mirror changes, and the error names the nodes. `a_database_that_no_mirror_remembers_is_told_whom_it_waits_for_and_goes_on_without_them`.
- **A clock twenty years ahead erased the present month's usage,** as older than the 36 that were kept. No month is erased any more. `no_clock_erases_a_month`.
- **A removed node waited for a dead member** (`cells`, one seed in 7,000). A late message from the leader had it recall a partition whose list no longer had it.
  `a_late_message_does_not_have_a_removed_node_wait_for_a_dead_member`.
- **A listed backup was refused as damaged** (chaos, seed 75059). The cause is inferred, since the folder was gone: a move copies its tables at the start, so the scheme that it leaves may have entries under a parent that is copied, and the
  manifest's check forbade that. It allows it now, and a manifest that fails the check is never written. `a_backup_is_sound_in_the_midst_of_a_move_that_copies_a_parent`.
- **A partition kept the sizes of dropped, empty indexes** (`sql`, seed 504640270). It had been merged away when they were dropped, and a split took it back. A partition that retires now
  discards its empty indexes. Only that seed shows it.
- **A move between cells never ended** (`cells`, seeds 433560493, 500162714 and 505362098, and by its look chaos, seed 71012). The leader's disk had once been barred, and the learner's node would heed it only
  when all the members in its *tombstone* had confirmed that. One of those was no longer linked. A tombstone now counts as no replica. `a_leader_whose_bar_was_lifted_is_heeded_though_a_tombstone_lists_a_silent_node`.
- **A node recalled a dropped partition for ever** (`cells`, seed 503462440). A peer's restart had opened the recall while the replica was closing, and the answers were turned away.
  `a_recall_that_was_opened_while_a_replica_was_being_dropped_ends`.
- **A replica missed its removal, because the members that it knew had all left before it** (`kv`, seed 503400658). Their tombstones listed it still. It now asks the members that they name.
  `a_replica_asks_the_members_that_a_former_member_names`.
- **All nodes were `up` while a salvaged partition still had two voters,** so stopping one stopped it. The cause is inferred from one failure of
  `two_empty_disks_wait_until_both_are_forgotten_and_then_the_third_is_enough` on a busy machine. A node is now not `up` while a partition could not lose it, if the fleet has three nodes.
- **A client's error did not name the node that was waited for,** in about one run of six. A node that was introduced before this one had joined a cell counted as another cell's for good.
  `a_node_that_was_introduced_before_its_cell_was_joined_is_not_foreign`.

## Five that the repeated check had left open
- **A statement changed a row twice if the first update changed no value.** Whether another `WITH` part had written a row was told by comparing values. So an upsert or a `MERGE` missed
  its 21000, and an `UPDATE` or `DELETE` did not skip the row. All four now ask one set of keys (`sql/src/write/changed.rs`). The end of `on_conflict.slt`.
- **A stored `regproc` changed meaning when a build added functions,** since an oid was a position in their list. The 791 that existed keep their numbers, in a list that is closed, and any
  other's is a hash of its signature. Storing names would have needed a second encoding of the type, and a list that grows would have to be edited with every function.
  `a_function_keeps_its_oid_when_others_are_added`.
- **`lookups_fanned_out` fell by one** (chaos on two cells, seed 76057). The cause was found by reading, and then reproduced in the simulator, though not from that seed. A merge adds the tally of
  the leaving partition to the home's. Until it commits, that partition is still reported, and can count more, since no fence stops a reader of a snapshot. `db show` could show such a count, and the
  merge dropped it. Closing that one gap would have left the next to be found. So the home now keeps the highest value reported of every counter, as it did for `moves_done`, and that goes with it
  through crashes and between cells. `no_counter_falls_when_a_partition_that_still_counts_is_merged_away`.
- **A clock years ahead at the directory's leader billed the hours between,** and later usage went to that future month. Bills now go by the median of the cell's clocks (`control/src/clock.rs`).
  The steady clock alone would lose the calendar in any outage, and taking hours back when a clock returns would let one that is behind erase true ones. If most clocks are wrong alike,
  the hours are still billed, but usage returns to the present month with them. `a_wrong_clock_at_the_directory_s_leader_changes_no_bill`.
- **`db restore` was refused for want of CPU,** once in four runs of `faults_under_load_break_no_promise`. The test was right: docs/backups.md promises that a listed backup restores. A restore was admitted
  like any new database, and once recent load had used up a resource, no rate however low got in. A restore is now granted its backup's rate; only more than that, or space, can be refused.
  `a_backup_restores_at_its_own_rate_on_a_fleet_that_is_too_busy_for_a_new_database`.
- **A replaced steward's order moved a partition, and no record knew of it** (`sql`, seeds 603041143 and 605340261). Drains and repairs then passed it over. Nodes now compare members with
  the record ([reconciling.md](../reconciling.md)). `a_partition_that_a_late_order_has_moved_is_moved_back`, and `..._to_another_cell_is_moved_back`.
- **A node without a replica waited for lost disks of another cell** (`cells`, seeds 600460807 and 601960145). Only replicas were traced, and not recalls, and links to the members that had reported were let go.
  `a_node_without_a_replica_stops_waiting_for_lost_disks_of_another_cell`, `a_node_keeps_in_touch_with_the_members_that_have_reported_while_it_waits_for_another`.
- **A replica owed the log of a node that took itself for a learner,** so nobody could lead (`split`, seed 602221660). `the_holder_of_a_log_that_is_owed_is_told_that_it_is_a_voter`.
- **A replaced disk could leave the roster without ever being barred** (`churn`). `a_replaced_disk_is_barred_however_soon_its_replicas_are_rebuilt`.
- **A stale replica of a cell's directory was not traced.** Its node now asks the directory's leader for the members. `a_replica_of_a_directory_that_missed_its_removal_is_erased`.
- **A `fleet forget` just after a crash could leave the node on the roster.** A link that had yet to time out passed for its return. It is now back only once it has lifted its bar.
  `a_node_that_is_forgotten_just_after_it_fell_silent_leaves_the_roster`.
- **A node with a new disk was not `up` until whole moves had ended,** which took up to 66 s in chaos. Nearly all the long waits followed a lost disk. The node waited for its former disk
  to leave the roster, but a record names the old holders until its move ends, and a large tenant's move is paced. That was seen by sampling a new run; the old ones did not record what was waited for.
  The node now asks such partitions for their members (`control/src/recovery/rebuilding.rs`). `a_node_with_a_new_disk_waits_for_repairs_and_not_for_the_rest_of_a_move`.
- **Two cells that both had the disks of all their contacts replaced stayed apart.** The root now also tries whichever node has a contact's address.
  `two_cells_find_each_other_again_after_the_disks_of_all_their_contacts_were_replaced`.

## A lost leader's heir was passed over
**Found** by `a_lost_leader_is_followed_by_its_heir_though_another_replica_notices_first`, when another change altered its schedule. **Cause:** a caller waited 300 ms for the heir
to notice, which is just the most by which two replicas can differ if their clocks run alike. **Now** it waits 500 ms. Only placement was at stake.
**A tenant was cut again for a chance unevenness.** Found by the simulator's story of a split, once probes had changed its schedule. With 200 transactions
in four partitions, the busiest is often a quarter above the mean, which was enough to move rows. Two standard deviations are now taken off first.
`a_tenant_is_split_cut_again_and_merged_unasked_until_an_operator_steps_in`.
## One 40001 cost an ORM a connection, and ten hung the shop
Found by Vendure on a split tenant. TypeORM answers an error inside a nested transaction with `ROLLBACK TO SAVEPOINT`. That failed once the
transaction was lost, so TypeORM still took itself to be nested, never rolled back, and kept the connection. It now succeeds, as in PostgreSQL, and
every later statement and the commit fail. `a_session_outlives_its_leader` has it.

**A read could wait for ever for its confirmation** (suspected from `cells`, seed 802182523, and then shown by its test). If it was asked for in the same batch of events
as a tick, the tick found no round in flight and let the replica sleep. Nobody sent the round again if its messages were lost.
`a_round_that_is_asked_for_along_with_a_tick_is_sent_again_if_it_is_lost`.

## Three stalls from the check after reconciling
The causes are in [promise-checks.md](../promise-checks.md#the-check-after-reconciling). The fixes change those seeds' schedules, so each has a story instead.

- **A partition waited for ever for a replaced disk of another cell** (`churn` 807501031). A late order had made that node a voter. Its own cell barred it and struck it off, and the other voters, who had
  restarted, were told only that nobody knew it. A cell that is asked where a node is now also says that it was replaced. `a_replica_stops_waiting_for_a_disk_that_another_cell_has_replaced`.
- **An order that was sent twice undid a later one** (`churn` 806200414). The abandoned copy of the end of a drain was overtaken at the directory by the next drain. They now take turns as they
  arrive. `orders_to_drain_take_effect_as_they_arrived`.
- **A round of confirmation was lost for good** (`cells` 802182523). A tick in the same batch of events saw none in flight yet, and was the replica's last.
  `a_round_that_is_asked_for_along_with_a_tick_is_sent_again_if_it_is_lost`.

**A whole tenant whose workload had changed could not be cut for ten minutes.** Found by the simulator's story of a split, under another schedule. A drift is seen in what
crosses the present layout, and in a whole tenant nothing does. So its trace of two workloads was taken as one, for which no cut paid. The cutter now tries
again on the last third. `a_tenant_is_split_cut_again_and_merged_unasked_until_an_operator_steps_in`.

## Three faults of the new move of rows
- **A merge could lose acknowledged rows** (builds from 2d7ea62 until ed8767f; found by reading, and by `split` seed 750486). A shadow was emptied in the same commit that first wrote to it. See MOVE-7.
- **A split never ended after its home failed over** (2 of 2,824 `split` seeds). The deposed leader's move and its successor's deadlocked at partitions that were not yet in the layout, where nobody looks for
  deadlocks. A move now waits 3 s for a lock. `a_move_does_not_deadlock_with_that_of_a_deposed_leader`.
- **A move did not end in a minute under steady writes** (`sql` seed 19, in `whole_nodes_survive_faults`). After each handover that failed it forgot that writers had to be slowed, and spent seconds
  finding that out again. It now remembers.

## Still open
Those that can be reproduced are among the [known issues](../../docs/known-issues.md), with their tests. Bugs that were fixed since 371472b have [a file each](../README.md).

These were seen, and have not been reproduced, so they have no test:
- **The wait for every node to be `up` reached 68 s,** after `old-disk-meets-laggard` (chaos, seed 80031). The cause is not known. A node [now says](wait-to-be-up-was-not-explained.md) which replica it waits for.
- **On a starved machine, a split of a tenant that ran far above its rate kept statements waiting for over 90 s** (chaos on two cells, seeds 879637120 and 3412912853). The cause was never shown.
  With the fixes, and a load of over 100 on 32 cores, the longest wait of those seeds was 14 s.
- **An `UPDATE` of a moving tenant got 40001 twice, and then no answer in 60 s** (`make compare`, seed 3300358, at f7406d8). The nodes ran at a low priority under a load of about 100 on 32 cores. The seed passed when it was run again.
- **Redmine with 32 writers gets a few 40001 in the first visits to a new database.** One run of 300 visits did not end within its time; six of about 100 have since ended.

These have no test yet:
- **A planned handover may still lose a reader in three narrow races,** all found by reading. A task is held up for the whole of a drain:
  between joining a partition and `tether`, within `await_schema`, or between the confirmation of a sequence's state and the end of `reconfirm`.
- **A shrinking that is sent again before the first has been counted is answered without a count,** and may then be taken back. [That was found by reading](shrinking-undid-a-later-resize.md).
