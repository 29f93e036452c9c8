# A JSON aggregate's result was copied with no checkpoint

**Found by.** The test of every function, once it measured every stretch between checkpoints.

**How it showed.** `json_agg` and its three kin took 18 to 36 times their argument in one stretch, beyond twice what any checkpoint had allowed.

**Cause.** The joined text was copied again to add its brackets, into a block that then doubled. The test had stopped each call only once, early, and never came that far.

**Fix.** The copy is exact, and its room is asked for first.

**Test.** `nothing_large_repetitive_or_deep_overflows_overshoots_or_cannot_be_stopped` follows each call for up to 64 MiB and 300 ms. No stretch may take over 3 s of processor time, or
twelve times the largest argument and 2 MiB. `a_stretch_is_found_though_it_begins_after_many_checkpoints` checks the measurement.

**Cost.** None.
