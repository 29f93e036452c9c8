# Triggers saw the rows of writes to other tables of their tree

**Found by.** An independent test.

**How it showed.** A cascade into a partitioned table fired its subtables' triggers for a statement too, so a total counted rows twice. A transition table lacked an attached table's rows, or had those of another write in the same `WITH`.

**Cause.** A cascade was one statement for each subtable, and a row went to every relative that had an operation under way.

**Fix.** Both go by the one table that the write names, which for a cascade is the table that its key was declared on (TRIGGER-3).

**Test.** `tests/sql/partitioned_triggers.slt`.

**Cost.** None.
