# A cascade took a row that an earlier child's trigger had changed

**Found by.** An independent test of functions and triggers.

**How it showed.** A `BEFORE DELETE` trigger renumbered the siblings of a row, and the cascade then deleted them. PostgreSQL gives 27000. A sibling that got another primary key was missed, and outlived its parent.

**Cause.** A cascade read each child afresh, and [asked only whose it was](cascade-took-a-moved-child.md).

**Fix.** If the table has `BEFORE` triggers, the cascade keeps before-images as any other statement does. It finds its children through those, and refuses one that has been updated since.
One that a trigger has deleted was passed over at first, and [now gets 27000 too](corners-of-subtables-and-keys.md).

**Test.** `tests/sql/cascade_triggers.slt`.

**Cost.** Such a cascade keeps a copy of what it changes, beyond 16 MiB in temporary files.
