# Updates of different columns took a row past its limit, and a split then retried for ever

**How it showed.** Three open transactions each set a column of one row to 90 MiB, and all committed. A split could not send the row, and tried again for ever without a word.

**Cause.** Each update was checked against the row as it had read it, and updates of different columns do not wait for each other. The bulk copy tried again after any error.

**Fix.** An update that makes a row larger, and leaves it with over 256 KiB, takes a lock on the row's size and checks the other columns as they are then (OVERFLOW-4). A move that meets a row which an earlier build let grow
past the size of a message is called off, with the reason.

**Test.** `updates_of_different_columns_do_not_take_a_row_past_its_limit`.

**Cost.** Such updates of one row wait for each other, as all do in PostgreSQL; not measured. Those that see a small row take no such lock, so the limit can still be passed by 256 KiB for each other column that is being written.

**Attacked.** An independent review only read the fix, and found nothing beyond its stated cost.
