# Partitions were retired by the number of an order

**How it showed.** A directory that was salvaged had missed a split. The next merge was reported as done at once, and two minutes later partitions that held rows were erased.
The same followed an upgrade in the midst of an earlier build's merge.

**Cause.** The home said `done` to any order with its layout's number. The salvaged directory used a number twice, and the earlier build gave the layout its number when a move began.

**Fix.** The home says `done` only if its layout has the very scheme that is asked for and is not half moved. If it knows the number for another scheme, or a later one, it says so, and the directory
numbers the order anew. After a salvage the directory's numbers take longer steps, so that no move goes on from the shadows of another. And before a retired partition
is erased, the home is asked once more. One that its layout uses stays, as do all while the home does not answer.

**Test.** `an_order_whose_number_the_home_has_seen_before_still_moves_the_rows`, `a_move_that_an_earlier_build_left_half_done_is_not_recorded_as_done` and
`a_retired_partition_is_not_erased_while_the_homes_layout_has_it`.

**Cost.** A database is woken once, two minutes after a merge. `Progress` has one more field.

**Attacked.** An independent review read the fix, and salvaged the directory at eight moments of a split, with another split and two retirements afterwards (`a_split_outlives_the_salvage_of_the_directory_at_any_stage`). No row was lost.
