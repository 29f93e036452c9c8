# Triggers fired in another order than PostgreSQL's around cascades

**Found by.** An independent test of functions and triggers.

**How it showed.** A trigger named `"ArchiveItems"` found the children gone. A statement's AFTER trigger came behind those of its cascades. Cascades
ran in the order of their tables. `pg_trigger_depth()` took a cascade for a direct write, and a trigger then left an orphan.

**Cause.** PostgreSQL enforces foreign keys by triggers, which have names, an order and a depth. Here they had none of those.

**Fix.** A row's triggers are queued before or behind its keys as their names sort. A statement's end is queued like a row's trigger. Cascades go by
their constraints' age, and count towards the depth.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** None.
