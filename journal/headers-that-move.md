# Headers that move

**Problem.** An order mostly begins with a header, which says nothing of where its lines will be. Such a transaction stayed where it began, and did the rest from afar: 76% of `postings` crossed, with five requests for rows each.
It had once been begun again at the right partition, but that [ran an answered INSERT a second time](bugs/answered-insert-is-run-again.md).

**Options.**

| option | verdict |
| --- | --- |
| put the header where the lines are, at the commit | every statement is still run from afar, and the anchor still prepares. Only the count of crossings would fall |
| record each call of the transaction, and repeat those | every future kind of call would have to remember to be recorded |
| **hand over its rows and its locks** | built. The locks are a full record of its reads, which giving way relies on already |

**Decision.** While a transaction has only read copies and inserted rows that go where they are made, each reply carries those rows, a digest of what is under each lock, and the proofs that its keys are new (`coordinator/src/route/made_rows.rs`).
If the next statement's rows are elsewhere, a second transaction adopts all that there, and the first is rolled back. If it cannot, the first goes on. It costs no round trip, but for one if a key is a random UUID: a client may have passed that on, so the first must be seen to hold its lock still.

The first transaction is now a writer, so the second could wait for it, directly or through others. The old shortcut gave such waits a timeout, which handlers caught. Now the second aborts the first before it comes to that partition, and after 25 ms in any case.

**Wrong guess.** That the catalog's version is the same at all partitions. It was in every run on real nodes, by chance, and never in the simulator, where no header moved. Digests of the locked definitions are enough.

**Left.** A header stays if a savepoint comes before it, if it is updated before another row is used, if it has a second unique key, or if its statement draws twice.

## Taken out
Independent tests found [six bugs](bugs/moved-header-had-two-owners.md) in this. It was the second design of the shortcut to lose rows, so it was taken out and not patched.
The header had two owners for a while, and each new feature had to know that.

**Cost.** In four partitions, transactions of a header, an update and an entry cross in 75% of cases, where under 1% did. These are two alternate runs of `postings` with 40 firms, on a starved machine, so the rates are rough.

| | cross | requests for each commit | commits a second |
| --- | --- | --- | --- |
| with it | 14%, 14% | 2.7, 2.7 | 67, 60 |
| without | 65%, 64% | 9.0, 9.8 | 44, 49 |

If it is built again, let it be one handover. The second transaction takes its locks. One request then checks that the first still has its own, and ends it.
The rows come from the write buffer. That needs no digest and no timer, and costs one round trip.

## What it costs on eight nodes
`postings`, as `scripts/scale-out` runs it split: eight nodes pinned to one core each, a round trip of 1 ms, and stretches of 8 s. These are quick builds, two runs each in turn, with other work on the machine's other cores.

| | tps with 128 clients | with 384 | cross | requests for each commit | processor time for each, ms |
| --- | --- | --- | --- | --- | --- |
| with it (595e66c2) | 1,659, 1,907 | 1,659, 2,140 | 4 to 6% | 1.0 to 1.4 | 3.6 to 4.6 |
| without (56dbfc4f) | 1,096, 1,190 | 599, 546 | 75 to 77% | 9.7 to 11.5 | 6.5 to 8.4 |

So such orders lose over a third of their rate, and two thirds or more in a crowd. With 384 clients, eight nodes do about as much as the tenant did whole (350 to 710 tps).
