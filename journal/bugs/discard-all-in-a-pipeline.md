# An error later in a pipeline brought back what DISCARD ALL had reset

**How it showed.** `DISCARD ALL` and then a statement that failed, before one Sync, left the session with its old settings. And `DISCARD
ALL` after an UPDATE was accepted, where PostgreSQL refuses it.

**Cause.** Only its dropping of temporary tables was committed at once. The gateway did not know whether its transaction had run a
statement.

**Fix.** It commits all that it does. The leader tells whether a statement has run, and if so the answer is 25001. After `SET` or `VACUUM`
it is still accepted.

**Test.** The end of the story `tests/protocol/pipelines`.

**Cost.** One more field in a step's reply.

**Attacked.** An independent review compared twenty pipelines with PostgreSQL, whole and split. No `DISCARD ALL` committed a write before it, or was undone by an error after it. It is still accepted after `SET` or `SHOW`,
and so is `VACUUM` after a write, where PostgreSQL gives 25001.
