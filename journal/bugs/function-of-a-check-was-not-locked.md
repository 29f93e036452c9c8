# A check's function changed under an open transaction

**Found by.** An independent test of locks.

**How it showed.** A transaction committed a row that only the old function accepted, after reading what the transaction that replaced it had written.

**Cause.** The functions of checks, indexes and generated columns run without taking locks.

**Fix.** A change of a function or a type locks each table and domain whose formulas may come to it, through any depth of calls (`computing_with`).

**Test.** `tests/sql/rookery/definitions.slt`.

**Cost.** Replacing such a function waits for the transactions that use those tables, readers too.
