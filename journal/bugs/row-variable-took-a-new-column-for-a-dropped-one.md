# A row variable took a new column for the dropped one whose name it had

**Found by.** An independent test.

**How it showed.** After `DROP b` and `ADD b`, `INSERT ... VALUES (r.*)` stored the former value.

**Cause.** A row value has its fields' names and types, and not their ids.

**Fix.** While a call runs, each name that a field is given is noted, and taken from the rows that its variables hold. Such a row then gets 0A000, as one with a renamed field does.

**Test.** `rookery/refused_differences.slt`.

**Attacked.** An independent test got 0A000 for a fresh row from the function that had added the column. A variable now heeds the names before it is assigned. A change that an exception block undoes still gives 0A000.

**Cost.** A comparison of two numbers for each step of PL/pgSQL. From reading, it misses another session's change between a procedure's transactions, and rows that an open cursor holds.
