# A setting that was first made in a block whose error was caught was forgotten

**Found by.** An independent test of applications.

**How it showed.** `current_setting` then gave 42704, where PostgreSQL gives an empty text.

**Cause.** The settings went back to a copy from before the name was known.

**Fix.** Such a name is kept, with no value.

**Test.** `tests/sql/late_errors.slt`.

**Cost.** None.
