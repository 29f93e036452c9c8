# A STABLE function could not call one that writes

**Found by.** An independent test of functions.

**How it showed.** A plain SELECT of a STABLE function got 0A000 if that called a VOLATILE writer, and 25006 for `nextval`. `WHEN OTHERS` caught the
first, and the function answered otherwise.

**Cause.** Such a statement ran on a read-only snapshot, and kept no before-images.

**Fix.** Binding follows the words of the function's body through functions, views and policies (`routine/reach.rs`). If they may lead to an effect,
the statement is run as one that calls a VOLATILE function.

**Test.** `tests/sql/nested_writes.slt`.

**Cost.** Such a statement takes locks, and keeps images of all that is written.
