# A reader that gave way twice forgot what it had read

**How it showed.** During a split, a transaction read a balance, another added to it and committed, and the first then overwrote it and committed too.

**Cause.** A fence listed the running transactions once, and had each give way. Evicting one could close a cycle, which evicted the next. The fence then evicted that one again. It had no locks by then, so its record
of reads was replaced by an empty one, and nothing was checked when it wrote. A drain had the test that the fence lacked.

**Fix.** Both now call `Leader::ask_to_give_way`, which leaves alone whoever reads a view already. The rules of the whole path are written down as GIVE-WAY-1 to 4 in `transaction/src/transaction.rs`, and it is asserted that
nobody gives way twice, that no writer is evicted, that no write goes without its lock, and that only a tethered reader takes a snapshot.

Reading the path found one more gap. A transaction of a split tenant is opened first and tethered a moment later. If its thread was held up in between, a fence or a drain could have it give way alone. It would then have
read an old view at that partition and the present at the others. It now fails with 40001 before it has read anything.

**Test.** `a_reader_that_a_fence_finds_to_have_given_way_still_knows_what_it_has_read` and `a_transaction_that_has_given_way_alone_does_not_become_a_part_of_a_larger_one`. About one in five of the simulator's moves now has
readers and a writer that contend at its fence, and `reader_gives_way_twice` is a planted bug, with its assertion taken out too.

**Cost.** None that is known; not measured.

**Attacked.** An independent review read each new assertion against wounds, cancels, savepoints and a failed relock, and found no way for a client to reach one. Transfers that read before they write, with cancelled statements
under savepoints, ran through over a hundred splits and dozens of moves of leaders, and the sum held. With the fix taken out, the simulator finds a cycle at seed 104 of `split`, which passes with the fix.

The first script for this bug holds a split up with a writer that is six seconds old, which may get 40001, and does not catch that. With that caught, it passes.
