# `db split --wait` reported a split that was called off as done

**How it showed.** A replica moved during the split, which was then cancelled. The command exited 0 with "now has 2 partitions".

**Cause.** It took any growth of `moves_done` for its own split's.

**Fix.** It asks the directory how the split ended, and checks the number of partitions.

**Test.** `a_split_that_is_called_off_is_not_reported_as_done`.

**Cost.** One more call at the end.

**Attacked.** An independent review reran the script. On real processes it also cancelled a merge, and a split that another order followed at once. Each `--wait` said that the order was cancelled.
