# One round trip for a statement, and no session at the leader

**Problem.** R11 allows a statement one round trip from the gateway. A driver's single query is five
messages (Parse, Bind, Describe, Execute, Sync), of which three need the leader if taken one by
one: Parse needs the catalog, Execute the rows, and Sync the commit. BEGIN and SAVEPOINT would be
two more.

**Decision.** The gateway looks at the frames that have already arrived.
- An unnamed Parse that is followed by its Bind and Execute is answered at once, in the output
  buffer. If the leader then rejects the text, the buffer is cut back to before ParseComplete, so
  the client sees the error where PostgreSQL puts it. A named Parse costs a trip, once.
- Describe is answered from what Parse learned, or rides on the Execute behind it.
- An Execute with a Sync behind it commits too, and so does the last statement of a simple query.
- BEGIN, savepoints and closed portals ride on the next step. Any run of SAVEPOINT, RELEASE and
  ROLLBACK TO reduces to three numbers (`Backlog`), so that cannot grow.

The leader keeps nothing of a session. Each step carries the statement's text and the settings that
were set, as one short string that the leader reads in place.

**Not built, so not measured:** statement ids and a copy of the session at the leader. They would
save hashing the text, but every failover and move would have to rebuild them, and a leader would
hold memory for idle connections (R8).

**A wrong guess.** `pgwire` was to decode every message. Its strings are decoded lossily, which
would store U+FFFD where PostgreSQL answers 22021, so query texts are checked before it sees them.
Rows are framed by hand, since its `DataRow` wants a buffer for each row.

**Differences that follow.** An argument that is not valid for its type is reported after
BindComplete, not instead of it. A commit that fails at Sync is reported instead of the
statement's CommandComplete, not after it.

**Measured** with `pgbench -S` at scale 1, 64 clients, no TLS, against one node with one worker
thread, for 4 s each, once, on a machine busy with builds. Server CPU for each statement:

| mode | user | system |
| --- | --- | --- |
| simple | 8.8 us | 8.8 us |
| extended | 10.9 us | 9.4 us |
| prepared | 9.4 us | 8.6 us |

`strace -c` shows one `recvfrom` and one `writev` for each. The largest single item in user space
is `memmove`, at 6.8% of all samples. The likely cause is that each nested `async fn` copies a
future of 2 to 6 KB as it starts. Flattening those layers is the next thing to try here.
