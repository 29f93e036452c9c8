# One seam for a carried transaction

**Problem.** A transaction that is [carried](carrying-transactions.md) makes each call at its own leader until that hands over, and at a stand-in afterwards.
Every operation found that out by itself: it caught `LeaderMoved`, built a message, and took the answer apart. 23 files named the error, and several bugs were an
operation that had forgotten to. A commit had the same trouble. Its order was spread over three crates, each of which trusted no other, so a split transaction passed the gate
three times and flushed twice. And retries were steered by comparing strings.

## The test came first
One test already moved the leaders before each statement of `tests/sql`. It would have passed if nothing had been carried. It also left out `tests/sql/rookery` and every
statement with the word "copy", wrapped each lone statement in a block, so that `CONCURRENTLY` and the like only failed, and compared sorted rows and SQLSTATEs.

It now runs every script as written and in blocks, whole and split, and compares tags, notices, messages and the order of rows too. It asserts that each leader is on another machine
after each move, and that the successor has a stand-in. It found two bugs, both an operation that had forgotten the stand-in:
[an advisory lock](bugs/session-lock-outlasted-its-answer.md) and [a sample](bugs/carried-transaction-had-no-sample.md).

It runs in the simulator, where a move costs no waiting, and compares a run with moves to one without. The scripts' own answers would not do for the runs in blocks.

## The venue
| option | |
| --- | --- |
| a trait with two implementations | a boxed future for each lock, on the main job's path |
| an enum that the transaction keeps, and switches once | wrong. A leader hands over while a call waits for a lock, and a reader of one view stays behind while its id moves. The choice belongs to a call |
| an enum that each call gets | chosen |

`Venue` is `Here`, with what the call yielded under the leader's mutex, or `StandIn`, with a proxy. Nothing else yields a proxy, and only the proxy builds a call that has an answer. So an operation
that asks for its venue must handle both. The local path takes the same mutex as before, once.

Requests to a *partition* are another matter: a sequence, a decision or a serial lock is asked of whoever leads. They use `unless_moved`, in the same file.
Besides it, `LeaderMoved` is named only where the errors are declared, and where each gets its SQLSTATE.

**Not closed.** `Leader::lock()?` still compiles in a transaction's method, since Rookery's own work, which is never carried, uses the same type. The test is what catches that.

## The ready commit
`TenantTransaction::ready_to_commit` certifies, passes the gate and takes the timestamp. Proposing, preparing and forwarding each consume the `ReadyCommit` that it gives.
The order of [the commit across partitions](one-round-commit.md) is as it was.

**A wrong guess** was that certifying could simply move there. It is a wait for locks. It must heed the statement's timeouts and the loss of its gateway, it can end in a deadlock that the gateway retries,
and the serial lock may be passed on only after it. But the gate must come after the gateway's consent, or a snapshot would wait for a round trip. So the backend's last statement still certifies,
and `ready_to_commit` does so only for a caller that has not.

A commit at one partition has no timestamp until it is proposed, under the mutex, so that the log is in their order. A participant and a stand-in take the anchor's word.

## Kinds of error
`ErrorKind` replaces ten comparisons of routines and messages. A field on the wire would have needed a new format, and both ways until that was in force. Every kind that crosses nodes already had
a routine of its own, so one table says which, and no message has changed. Two texts are still read, since nothing else is sent: why a login was withdrawn, and that a cutter's leader did not answer.

## What it costs
Quick builds of 2b663087 and 656c7a20 ran in turn on a fresh machine of 32 cores. The latter also has the log of stalls and all other changes up to then.

    rookery-bench race --dir /dev/shm/race --sides rookery --workloads select-only,tpcb-like,tpcc --runs 1 --seconds 12 --trial-seconds 0

| workload | tps before | after | CPU for a commit, µs, before | after |
| --- | --- | --- | --- | --- |
| select-only | 18,201, 18,132, 18,226 | 18,380, 18,796 | 160, 166, 170 | 157, 153 |
| tpcb-like | 4,887, 4,733, 4,452 | 4,875, 4,962 | 1,210, 1,260, 1,367 | 1,216, 1,183 |
| TPC-C | 580, 612, 595 | 610, 603 | 7,203, 6,548, 6,921 | 6,558, 6,895 |

No cost shows. The host was contended during the third pair, and the later build's run passed its limit of 300 s with no output, so a hang is not ruled out. Split databases were not measured.
