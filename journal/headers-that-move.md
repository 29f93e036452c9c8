# Headers that move

**Problem.** An order mostly begins with a header, which says nothing of where its lines will be. Such a transaction stayed where it began, and did the rest from afar: 76% of `postings` crossed, with five requests for rows each.
It had once been begun again at the right partition, but that [ran an answered INSERT a second time](bugs/answered-insert-is-run-again.md).

**Options.**

| option | verdict |
| --- | --- |
| put the header where the lines are, at the commit | every statement is still run from afar, and the anchor still prepares. Only the count of crossings would fall |
| record each call of the transaction, and repeat those | every future kind of call would have to remember to be recorded |
| **hand over its rows and its locks** | built. The locks are a full record of its reads, which giving way relies on already |

**The decision of 0.3.0.** While a transaction has only read copies and inserted rows that go where they are made, each reply carries those rows, a digest of what is under each lock, and the proofs that its keys are new.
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
On shipped builds and a quiet machine, in three runs each, the medians fell from 3,927 to 2,848 tps with 128 clients, from 4,830 to 3,785 with 384, and from 5,851 to 2,721 with 1,000.

## One handover
That was too much to leave, so it was built a third time ([the rules](../crates/transactions/coordinator/src/route/adoption/mod.rs)).

| option | verdict |
| --- | --- |
| the first stays the only owner, and only its later statements run elsewhere | not built. The header stays at the first partition, so the commit still prepares at two, and each line's foreign key asks there. A transaction's id also names its anchor |
| end the first, and let the second compare digests | not built. It saves a round trip, but a rival that comes in between costs an abort that PostgreSQL would not have |
| leave the first one's locks to the second, as a part of it | not built. The same round trip then comes at the commit, under the locks on busy rows |
| **the second locks, one request ends the first, and only then does the second work** | built |

The second transaction is an ordinary one, with locks and proofs of its own. The first is needed only to show that nothing has changed under them.
To take it off its leader's shelf is the one decision: either the request does that, or its next step does. So a gateway that has lost a reply may always try the first.

| the earlier bug | why it is gone |
| --- | --- |
| a header was lost, missed by the stream, or stored twice after its first transaction had lost its locks | the request is always made, and its leader is confirmed. A registered key is also looked for on disk |
| rows that had been undone were committed | the rows are the write buffer's, and any rollback ties the transaction to its anchor |
| a deadlock was never found | the second waits for no lock until the first has ended |
| a planned move aborted the transaction | the step names the second as open already, so nothing takes it for one that may be begun again |

[A model](../crates/transactions/coordinator/src/route/adoption/model.rs) tries every order of one adoption, a change of the table, a rival for the key, a change of layout, a move, and faults. It fails without any one of eight rules.
It has the protocol, and not the proofs of new keys, which the simulator's tests try with serial, random and chosen ones.

| quick builds, as above | tps with 128 clients | with 384 | cross | processor time for each, ms |
| --- | --- | --- | --- | --- |
| one handover | 1,939, 1,795 | 2,096, 1,998 | 3 to 6% | 3.7 to 4.2 |
| 595e66c2, between those two runs | 1,752 | 1,865 | 8% | 4.1 to 4.3 |

**Cost.** One round trip before the order's second statement, and another unless the second partition's node has a replica of the first. Neither is under a lock on a busy row. That request is not among `rookery_partition_requests_total`.
A pipeline is cut once, after its header. It needs format 16, and until that is in force the cutter expects headers to move that do not.

**Wrong guess.** That rows and locks are all that the second needs. An independent test found that its first query was [predicted](avoiding-aborts.md) as if nothing had come before, and so taken for that of a kind which only reads.
It took no update lock, and 16 of 24 orders that met on one account got 40001. Now the history goes along too, and none of 48 did.

**Narrower than before.** Only the rows of a transaction's first `INSERT` move, or a pipeline of inserts would be cut after each. Rows that follow a header as their parent do not. [The manual](../docs/splitting.md#headers) has the rest.
