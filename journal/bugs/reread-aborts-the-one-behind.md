# A writer that read its row back aborted the transaction behind it

**How it showed.** One transaction had written a row. Another waited to read it, and then wrote it. If the first read the row back meanwhile, and their kinds were not yet familiar, the second got 40001.

**Cause.** The second had taken an update lock before it waited, and the first's query waited for that. Of the two waits in this cycle, the read's counted as the cheaper to end. So it overtook the writer, and could then not write the row.

**Fix.** Each wait says whether ending it is likely to cost an abort later. That is so of a read that has taken an update lock. It is not so of a wait for an update lock that is a guess, or whose holder is itself
still waiting to read those keys. Such waits are ended first. Only the choice among waits that may all be ended has changed, so no answer depends on it.

**Test.** `a_writer_may_read_its_row_back_while_another_waits_to_read_and_write_it`, and on real processes `a_writer_that_reads_its_row_back_does_not_abort_the_one_behind_it`.

**Cost.** The waits that partitions send each other have one more field. Nothing stored has changed. Speed was not measured.

## Two aborts that stay
Both schedules were run on PostgreSQL 15. At `REPEATABLE READ` and `SERIALIZABLE` it gives 40001 for each, and commits both transactions only at its default level, where the row is written on the strength of a stale read.
- [A read behind an idle writer](../../tests/known-issues/isolation/wait_behind_an_idle_writer_ends_in_an_abort.py), and then a write of that row. The read must be answered in a bounded time, and the writer may idle for longer.
  It is then answered with the old value, so it comes before the writer, and its own write comes after. One of the two must fail.
- [A read, a pause and a write](../../tests/known-issues/isolation/new_kind_of_transaction_is_aborted_after_a_long_pause.py), while another writes the row. Either that one waits out the pause, or the first must fail.
  A reader holds up a writer only for a bounded time, and a pause can outlast any bound. A longer one would spare some, and have every person at a prompt hold up the application.

They remain known issues, since [the promises](../../docs/promises.md) say that applications which read a row and then write it are not aborted for that.

**Attacked.** An independent review read the order, which every partition computes alike from the same waits. It ran eight clients for 30 s each on a whole database and on two split ones, moving amounts between eight rows in random order, reading them back, and summing them in transactions not declared read-only.
Of some 4,800 transactions four writers got 40001, no reader did, none took over a second, and every sum was right.
