# A setting was forgotten, and a stale statement was never prepared again

**How it showed.** After `SET LOCAL shop.clerk` had ended, a default that read it failed with 42704. After `ALTER COLUMN TYPE`, postgres.js failed the same `INSERT` for good.

**Cause.** A rollback went back to a copy of the settings from before the name was known. BindComplete was taken back only for a change of the result's type, and two errors named no routine.

**Fix.** A new name goes into every copy, and into a savepoint's when that is restored. BindComplete is taken back for any failure to plan, or to read an argument.

**Test.** `tests/protocol/lifetimes`, and the end of `tests/protocol/literals`.
