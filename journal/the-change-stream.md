# The change stream

A slot must give whole rows, old rows and whole transactions, in one serial order, across splits and moves.
The log has only the columns that an update sets, each partition's log is in an order of its own, and a log is cut short whenever a replica can spare it.

## What was built
While there is a slot, **the writer forms the rows,** where it has them locked, and adds a message for each change to its own commit, at its anchor.
So a transaction's messages are in one place, in the order of its statements, and commit with it. The applier keeps them as rows under the entry's index: the *backlog*.
That makes it as durable as any row, copies it with a replica, and charges it to the tenant, all with no code of its own.
A consumer's gateway gives the backlogs to [the reader of commits](reading-commits-in-order.md) as if they were logs.
The rules are STREAM-1 to 6 in `backend/src/stream/mod.rs`.

A position is a count of bytes. Each partition counts what it commits, apart from the backlog, and **a round sends nothing unless what it read adds up to those counts.**
A lost piece of backlog is therefore an error, and never a gap.

Each transaction describes the tables that it changes, once. That costs about 100 bytes for a table, and spares a history of the catalog.

## What was not
- **Holding Raft's logs for the slot.** A replica that is rebuilt or moved has no log before its snapshot, so the next leader may have a gap.
- **Reading the archive.** It is minutes behind, and a fleet need not have one.
- **Forming rows when entries are applied.** A log is not in the timestamps' order, and writers of different columns of a row do not exclude each other. The row at that point may be one that no serial order has.
- **An outbox, as an ordinary index.** Splits and backups would copy it, its keys need the commit's timestamp, and trimming it would be a transaction across partitions.
- **Timestamps as positions.** Debezium needs a position for each change, and every tool shows lag in bytes.
- **Refusing writes when the backlog is full.** A forgotten slot would stop the shop. PostgreSQL's `max_slot_wal_keep_size` decides the same way.

The price is that an update of a published table locks its whole row, and that the row is logged twice.

## Figures
`scripts/change-stream` with PostgreSQL 18 and Debezium 3.2, in the `quick` profile, with files in memory. Three nodes shared six cores, and the consumers and the load four.
The load was 2,000 orders a second, of four rows, and one in ten had two customers. One run each, of ten seconds a phase, on a machine that was otherwise busy: the tails are noisy.

| p99 in ms | steady | split | split, steady | move | killed leader | restart | new column | merge |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no slot | 18 | 34 | 19 | 30 | 135 | 20 | 34 | 154 |
| three slots | 28 | 53 | 20 | 41 | 66 | 40 | 16 | 42 |

The orders that the kill broke off are not counted. Each copy had all 540,833 rows, and never half an order.
At rest a commit reached the subscriber in under 0.2 s, and Debezium in 0.5 s, which is how often it polls. After the kill Debezium was 18 s behind: it waits ten before it connects again.
A run with PostgreSQL 15 gave equal copies too. The host took 8% of its cores, nothing was pinned, and two phases reached only 1,500 orders a second.
With every row hashed by itself, and all programs on eight cores, the split database took only 1,400 to 1,700 orders a second. That was not compared with no slot.
The shipped build of format 14 was run once at 300 orders a second, on a saturated machine. All three copies were equal and whole, and at rest at most 0.5 s behind. Its p99 was over 50 ms in two phases of nine: 75 ms once split, and 91 ms in the merge.

## How it is checked
`sim/src/stack/sql/stream` runs two consumers under every fault, through splits and merges. Its tables have `REPLICA IDENTITY FULL`, so a change that is skipped,
repeated or out of order has an old row that the copy lacks. Readers write down what they saw, which must be what the copy has at that point.
Its four planted bugs are found by seed 0 or 1. In three of them the count of bytes stops the stream before anything wrong is sent.
