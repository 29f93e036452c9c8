# Asking one partition about a floating key

**Problem.** A floating row's key says nothing of where it is. So a first lookup asked all partitions, and a key that the client chose was locked at all of them.
`rookery-bench cuts documents` (UUIDs and a queue) on eight partitions made 157 requests between partitions for a commit, and half of its transactions crossed where 2% had to.
Figures are of `quick` builds on a busy machine, so trust the counts. Options without figures were reasoned about, and not built.

## Where a key is, and whether it is new
1. *A durable hashed index.* It scales best. But every insert becomes a commit at two partitions, a serial one too, and moves, backups and sizes must all know of it.
2. *Ids that name their partition.* Blocks lose the order. Skipping values keeps it, and uses up an `int` eight times as fast. Neither helps older rows, or a UUID.
3. *Lock at the anchor, and probe the others without joining them.* It is sound, as Dekker's algorithm is. It still asks all, and two rivals lock in opposite orders.
4. **A table of fingerprints in the leaders' memory** (`coordinator/src/route/key_map`). Nothing is logged. It is rebuilt by a scan, once going without has cost as much.

The first draft had the registrar confirm that it leads, which is a second round trip. That went when each anchor came to mark the slow claims that pass it.
Locking at the anchor before registering was dropped too: it would turn a wait between two inserts of one key into a deadlock.

The price: a `gen_random_uuid()` key now needs one survey for each leader, as a serial one does, so the first such insert needs all partitions.
A billion rows reserve 7.5 GB over all leaders. The largest table tried had a million keys, in a unit test.

## Maps beyond memory
**Problem.** Two billion keys would reserve 15 GB. Maps had a sixteenth of a node, so such a table got none, and asked all partitions for good. One map could also take the whole sixteenth from its neighbours.

| option | |
| --- | --- |
| a durable hashed index | As above: every insert commits at two partitions |
| keep only the keys that are in use | Right for hints. A proof needs all of them |
| rows in the store, outside the log | Thirty bytes a key, compacted again and again, and something must erase them after a crash |
| one hash table on disk | A build is two billion random writes |
| **sorted runs in temporary files** (`key_map/spill.rs`) | Six bytes a key, written in order. A run is eight times the next, and a lookup reads 8 KiB of each |

What still grows in memory is each block's first key and checksum, a byte for eleven keys, and that is reserved with the rest. A map takes at most half of what is left.

We first meant to keep claims in memory, so that an anchor need not read. But every insert is a claim while a map is being built, which takes longest for just these tables. So the anchor reads once it has the lock (KEYS-6).
Two of three simulated nodes keep 96 keys in memory. **No map of more than 50,000 keys was spilled,** and the cost of the reads was not measured.

## Sequences
An anchor has one request out, and those who come meanwhile share the next. Drawing when a transaction begins would hide the wait, and break the order.

## SKIP LOCKED
Claiming the first free rows at every partition and giving some back would need one round. But others would skip rows that nobody takes, and could find an empty queue.
So only the rows that are sure to be wanted are claimed, and a refusal brings the list of all that are held.
That left 8.7 requests a commit, where one was expected: the search is validated twice around each later statement, at all partitions and in doubling batches.
It now reads only what it has passed, at once. More was gained by having the cutter keep a queue [whole](cutting-ordinary-schemas.md).

## Requests for a commit, at eight partitions
| workload | kind | before | after |
| --- | --- | --- | --- |
| `orm` | sequence | 0.49 | 0.27 |
| | finding a row | 0.34 | 0.28 |
| | rows and confirmations | 0.46 | 0.12 |
| `documents` | finding a row | 82 | 0.31 |
| | proving a key new | among the next | 0.45 |
| | rows and confirmations | 73 | 9.3, and 2.1 with the queue whole |

Finding gains little in `orm`, since the gateways' notes already hold its few rows. What is left there is new rows: one request to locate, one for neighbours, and the registrars' news.

## Left to do
- A key that is absent is still locked everywhere, so an ORM that checks before it inserts gains nothing.
- A search through a secondary index fetches each held row by itself.
- Any change of layout ends the proofs, however few rows it moved.
