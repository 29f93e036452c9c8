# After a move, a session's advisory lock was still held when its client heard that it was free

**Found by.** Running `tests/sql` as written, with a move of the leader before each statement.

**How it showed.** One session ran `DISCARD ALL`. Another's `pg_try_advisory_lock` then gave false for the key that the first had held.

**Cause.** Each such lock is held by a transaction of its own, which a move carries. A client hears of the end of its own transaction only once the stand-in has ended (FORWARD-4).
Nothing waited for the stand-ins of these holders.

**Fix.** Whatever lets a holder go waits for that: `DISCARD ALL`, a step that unlocks, and the end or the savepoint of a transaction that had asked for the same key.

**Tests.** `a_sessions_locks_are_free_once_their_client_has_heard_so`, `no_move_changes_an_answer_of_a_whole_tenant`.
