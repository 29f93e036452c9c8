# A prepared label meant another value

**Found by.** An independent test of the planner.

**How it showed.** After `RENAME VALUE` had given a label's name to another value, a prepared `DELETE` took that one's rows. After a plain rename it got 22P02.

**Cause.** A session keeps only the text of a statement, and the leader binds that again.

**Fix.** From format 9 the session also keeps the values of such literals. The leader spells them by today's labels before it looks for a plan, and again if the run has waited for a rename.

**Test.** `tests/sql/prepared_labels.slt`.

**Cost.** Those values travel with each run, which also takes a digest of its relations. The first fix lacked that, and an independent test showed that it respelled the label of another schema's enum.
