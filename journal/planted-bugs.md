# Twenty bugs, planted to show that the simulator can fail

**Problem.** A sweep that finds nothing says little, unless it would have found something.

**How.** `make mutants` copies the source, makes the one-line changes in `crates/testing/sim/planted-bugs`, each
behind a switch, and builds that once under another name. With no switch on, the stories and a short
sweep must pass. Then each bug is switched on alone, and looked for by random seeds from zero and by the
stories. Nothing of this is in the shipped source. A patch and a build for each bug was the first plan,
and would have taken twenty builds. A change that no longer fits its line stops the run and says which.

**Results,** with 25 s of seeds on four threads of a busy machine for each. The seeds' numbers change
whenever the code does.

| bug | first seed that found it | a story that found it |
| --- | --- | --- |
| acknowledging before the fsync | kv 2, `LostWrite` | none |
| reading without confirming leadership | kv 43, `Cycle` | `a_sequence_is_not_drawn_from_at_a_leader_that_may_have_been_replaced` |
| believing a witness of a later term | **none** of 114 | `only_a_voter_that_has_seen_no_later_term_is_a_witness` |
| no range locks | kv 2, `Cycle` | `writer_meets_a_copy` |
| read locks freed early | kv 2, `Cycle` | `reader_gives_way` |
| a move's fence does not wait | split 2, a stranded row | `writer_meets_a_copy` |
| a move skips its last catch-up | split 7, a miscounted index | `a_move_of_rows` |
| H1, voting from an old disk | kv 79, `LostWrite` | `old_disk_meets_laggard` |
| H2, a doomed reader reads on | **none** of 290 | `doomed_reader` |
| H3, an abort reported in doubt | split 19, `AppliedAfterAll` | `commit_in_doubt` |
| commits pass a closed gate | **none** of 273 | `a_snapshot_is_void_if_a_gate_gave_way_or_its_leader_may_have_been_replaced` |
| H4, a new leader's gate is empty | **none** of 171 | `a_new_leader_starts_with_unfinished_commits_inside_its_gate` |
| a new leader drops a prepare's locks | split 19, `AppliedAfterAll` | `a_commit_across_three_partitions` |
| H5, a borrowed row is shown too soon | kv 27, `Cycle` | `borrowed_row` |
| H6, whole rows are logged | split 0, an assertion of the product's | `two_columns_of_one_row` |
| H7, a miss locks nothing | split 9, `Phantom` | `row_dodges_a_lookup` |
| H8, a write leaves a copy out | split 1, a patch without its row | `copies_commit_together` |
| H8, a used id is taken for fresh | sql 5, a miscounted index | none |
| H9, `aborted` is said too soon | kv 3, `WrongStatus` | `outcomes_survive_moves` |
| a lost reply is taken for an abort | sql 10, `DoubledWrite` | `a_commit_through_a_gateway` |

All twenty were found. Four were found only by stories, so for those a clean sweep of that size is no evidence.

With [fewer packets](fewer-packets.md) and [pipelines](fewer-trips.md) came five more:

| bug | first seed that found it | a test that found it |
| --- | --- | --- |
| a late follower is counted as if it had answered | kv 28, `Cycle` | `only_a_voter_that_has_seen_no_later_term_is_a_witness` |
| an entry confirms its leader when it is proposed | kv 138, `Cycle` | `a_sequence_is_not_drawn_from_at_a_leader_that_may_have_been_replaced` |
| a leader applies what is not yet committed | kv 3, `LostWrite` | `a_leader_and_one_follower_are_no_majority_until_both_have_written` |
| a pipeline is answered unconfirmed | **none** of 51 | `no_result_of_a_pipeline_is_shown_unless_its_leader_is_confirmed` |
| a pipeline that was cut short commits | **none** of 46 | `a_pipeline_that_takes_two_steps_is_still_one_transaction` |

With the [new way of moving rows](rebuilding-beside.md), its last catch-up was planted again, and two more:

| bug | first seed that found it | a story that found it |
| --- | --- | --- |
| a move skips its last catch-up | split 0, `LostWrite` | `a_move_of_rows_that_change_meanwhile` |
| a parent in a shadow does not gather its entries | sql 1, `DivergentReads` | not tried |
| a batch of a bulk copy counts twice | **none** of 193 | `a_target_takes_each_row_of_a_bulk_copy_once_and_only_in_its_round`, written for it |

**What planting them found in the simulator.**
- *Acknowledging before the fsync survived 600 seeds.* A leader applies only what it has flushed itself,
  and a follower that restarts owes the longest log that it hears of, so one durable copy was enough. The
  bug shows only if the power fails while followers lag, and the leader's disk is lost as well. That is
  now a fault, and the third seed finds it.
- *The story for H7 could not fail.* It passed with its bug on, when it ran through SQL, whose planner is
  free to scan three rows instead of looking one up. It now runs below SQL, and fails as it should.
- *Readers that idle through a failover, and readers in a stampede,* were added for H2 and the gates.
  They were not enough for a few hundred seeds to find those.

## All 75, on a busy machine
There was no time for every story under every bug. So each bug got 25 s of seeds, and those that survived got stories, the likely ones first, until one failed.
Seeds found 36 in that time, and stories 36 more. Two of cells survived 159 stories each, and fell to seeds 9 and 18. That left `gone_row_is_not_marked`, for which a story was then written.

Three of those 36 fell to new stories in `shadows.rs`. A dropped batch of children had gone unseen, since a floating row is right wherever it is, so its story counts the rows at the target.
The first story of a row that returns under its mark passed with the bug on: an update leaves a parent where it is, and only an insert brings it back.

The script also built its copy twice, since a binary without an example has other features than the tests.

## Couriers, and the worst bugs of 021c5893
The depots' workload passed with fixes of key maps taken out. So `checker/src/couriers.rs` adds clients that seldom meet, use a new key each time, and idle across moves.
With no bug on, seeds 0 to 59 pass in the simulator.

| bug | edit in `tests/mended-bugs` | of 8 seeds, found by |
| --- | --- | --- |
| COMMIT is acknowledged and rolled back | `put_off_commit_is_taken_for_done` | 8 |
| an answered INSERT is run again | none, since the mechanism is gone | not tried |
| a write's error misses its EXCEPTION block | `block_awaits_no_writes` | 8 |
| a carried transaction loses a read's lock | `carried_read_is_not_forwarded` | 8 |
| a carried transaction doubles a key | `carried_refill_is_not_forwarded` | 2 |
| the same | `successor_hears_of_no_key` | **none**, and 1 of 7 on an earlier build |
| a key map denies an entry | `any_lookup_accepts_a_proof` | **none**, untraced |
| a purge leaves a log that will not open | `failed_write_is_outlived`, `unsealed_tail_is_trusted` | not tried |

With one long `RAISE DEBUG` in place of 50 notices, seven seeds missed the first. `make chaos` has no couriers yet, and has not been shown to find any of these.

## 51 of the 75, by seeds alone
Each got 45 s on one thread of a busy machine, which is 5 to 26 seeds for those that survived. No story was run, so this does not say that `make mutants` misses them.
- **33 found, with the seed:** `ack_before_fsync` 0, `applied_before_committed` 0, `unconfirmed_reads` 3, `no_range_locks` 0, `read_locks_freed_early` 1,
  `fence_does_not_wait` 0, `proposal_confirms` 14, `no_last_catch_up` 0, `late_follower_confirms` 35, `vote_from_an_old_disk` 3, `abort_in_doubt` 7, `whole_rows_logged`
  0, `miss_locks_nothing` 0, `prepared_without_locks` 22, `aborted_too_soon` 2, `copy_left_out` 0, `loan_is_not_repaid` 53, `departed_partitions_disowned` 0,
  `two_cells_responsible` 0, `stale_id_taken_for_fresh` 3, `deed_not_handed_on` 0, `offer_taken_twice` 0, `name_not_claimed` 3, `departure_taken_for_a_drop` 1,
  `swap_across_zones` 10, `no_hazards` 0, `pointer_is_not_read` 3, `snapshot_loses_a_receipt` 0, `written_key_is_not_noted` 0, `index_is_not_copied` 0,
  `clocks_are_not_heard` 0, `read_partition_keeps_its_clock` 0, `prepare_keeps_the_clock` 0.
- **18 not found:** `witness_of_a_later_term`, `batch_counts_twice`, `parent_gathers_nothing`, `doomed_reader_reads_on`, `gate_stops_nobody`, `new_gate_is_empty`,
  `lost_reply_is_an_abort`, `unconfirmed_pipeline`, `half_a_pipeline_commits`, `far_members_not_sought`, `reconnaissance_takes_no_locks`, `overtaken_writer_commits`,
  `split_writer_does_not_certify`, `no_update_locks`, `new_transactions_run_at_once`, `one_row_is_believed_at_once`, `near_misses_teach_nothing`,
  `predictions_are_not_stored`.
- **24 not tried, or stopped midway:** `idle_holder_keeps_soft_locks`, `survey_ignores_the_layout`, `reader_gives_way_twice`, `unlogged_timestamps_are_lost`,
  `capture_begins_late`, `capture_keeps_the_clock`, `later_commit_is_not_held`, `seal_does_not_wait`, `delete_misses_the_overlay`, `patch_misses_the_overlay`,
  `fold_deletes_nothing`, `source_decides_twice`, `marked_key_is_sifted_out`, `gone_row_is_not_marked`, `new_parent_gathers_nothing`, `children_are_not_looked_at`,
  `carried_without_locks`, `stand_in_keeps_its_view`, `paged_mark_is_taken_back_by_a_delete`, `put_uncovers_a_paged_mark`, `pages_outlast_their_shadow`,
  `lookahead_answers_beyond_its_stretch`, `held_batch_is_dropped`, `overtaken_batch_passes_for_delivered`.
