# A bound TRUNCATE emptied another schema's table

**Found by.** An independent test of [the fix for portals](portals-and-notices-differ.md).

**How it showed.** After Bind, `SET search_path` and Execute, a TRUNCATE, DO, COPY or CREATE TABLE used the former path.

**Cause.** That fix kept the path for every portal. PostgreSQL plans only queries and writes at Bind.

**Fix.** A utility statement takes the present path.

**Test.** The conversations in `end_to_end/portals.rs`.

**Cost.** None.
