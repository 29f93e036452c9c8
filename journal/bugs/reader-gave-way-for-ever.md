# A reader of a busy split tenant gave way for ever, and kept its locks after it had ended

**How it showed.** With flushes of 250 ms and six writers, an UPDATE waited for a reader that had long disconnected, until the writers paused.

**Cause.** A snapshot needs every gate to empty while it is closed, and a gate reopened after 200 ms, so with slower commits every attempt was void.
The attempts run on a task that owns the transaction's locks, and nothing told that task when the transaction ended.

**Fix.** Each attempt may keep the gates closed for four times as long as the last one took, up to 10 s. The task stops when the transaction
is dropped, and a partition stops waiting for its gate once it has heard of that. Whether a snapshot counts is decided as before.

**Test.** `a_reader_gives_way_however_long_a_commit_takes`, `a_reader_that_ends_while_it_gives_way_takes_its_locks_along`.

**Cost.** Where commits take over 200 ms, a reader that gives way now pauses the tenant's commits until those under way have ended, where it
used to pause them for 200 ms again and again. `CloseGate` carries the limit, which is a change of protocol. Not measured.

**Attacked.** An independent review read the closures against wounds and shared pauses, reran the script, and had readers sum balances across three partitions beside transfers and two commits of
700,000 rows. Every sum was right, and an unrelated writer paused for at most 0.7 s, against 0.6 s before. By reading, a commit that waits at a closed gate heeds no timeout, which can now last 10 s where commits are that slow.
