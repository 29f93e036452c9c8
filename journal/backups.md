# Backups: a tenant's own rows, from one snapshot, with the vault as the only record

**Problem.** Nine thousand tenants, most idle, and some larger than a node and in the midst of a split. A backup must be one
instant, hold nobody up, and come back on a cluster that has never heard of it.

## What to copy
Weighed on paper; only the last was built.
- *The store's files.* Fast, and incremental for free. But all tenants share them, and partitions are on different nodes.
- *SQL text,* as `pg_dump` makes it, which already works and stays the way out to PostgreSQL. A restore would build every index and
  check every constraint again, and would start as one partition, which the largest tenants do not fit in.
- **Chosen:** *the keys and rows of each partition,* read by a transaction that gives way before it has read anything. Long readers
  already had a snapshot across partitions that outlasts moves and splits, so there is no new protocol to get wrong.

A backup in mid-split keeps the layout with both its schemes. The restored tenant gets as many partitions, and finishes the move as if
its leader had crashed. I first meant to route each row to its place while loading, which for floating rows means a lookup for each.

## Knowing that a tenant is idle
- *The autopilot's census* knows who did anything, but a lost reading is only a gap there, and here would be a lost backup.
- *The log's last index* grows with every election, so waking a tenant to back it up would make it look changed. So does the hourly
  mark of `expiry`, which a backup that is long enough sets off by itself.
- **Chosen:** a *revision* in each partition's state, which only the tenant's own rows advance, read from the replicas' disks.
  All of them must agree, and must have applied their whole logs: an acknowledged commit may be in two logs and in no store.

## Who remembers
A table of backups in the directory would be quicker to list, and would be wrong as soon as somebody cleaned the bucket: an idle tenant
would then never be copied again. So the schedule asks the vault, which costs a few requests a tenant and period. Only what an operator has
asked for is in the directory, as one field of the tenant's record.

## Backups that were given up
An interrupted backup's folder is removed once a later one is finished. Its writer may only have been paused, and then adds a manifest to
a folder that lacks its first chunks. Whatever is done about that must hold if either side stops for a day between any two requests, and
if a bucket takes a request late or twice. Weighed on paper; only the last was built.
- *The writer checks* that it still leads, or that its chunks are there. It can be paused between the check and the manifest.
- *The remover waits* until the folder is old. That trusts a clock (R1).
- *A rename, or a conditional write of the manifest.* A bucket has no rename, and not every vendor has conditions. The remover's
  placeholder would also have to stay for ever.
- *A file that the writer puts first and the remover takes first,* without which the folder is no backup. A repeated request brings it back,
  and older backups lack it.
- *Hiding any damaged backup that has a sound successor.* That hides real damage too.
- **Chosen:** *a tombstone beside the folder,* written before anything is removed. Its name is a range of ids, so writing it twice does nothing, and one
  replaces all those below the oldest backup that is kept. It is consulted only once a backup has proved damaged, so in a bucket that forbids
  removing, old backups stay listed. It costs two requests for each backup, and changes no format.

## What it costs
One run, on a shared machine and with our own crates built at the lowest optimisation: three nodes of 1 GB with their data and the vault on tmpfs, 574 MB
in three partitions, and 500 transfers a second across them. Nothing failed, and the restored balances added up. Compressed, the backup took 83 MB.

| | took | transfers' p50, p99, slowest | the nodes' resident memory, at most |
| --- | --- | --- | --- |
| before | | 4.3, 23, 38 ms | 119, 125, 124 MiB |
| backup | 21.6 s | 3.6, 17, 33 ms | 206, 185, 185 MiB |
| restore, to the same nodes | 18.3 s | 4.5, 23, 44 ms | 211, 296, 282 MiB |

The memory includes the store's cache and write buffers. Only the first node held the backup's chunks.
In the simulator, a crash after each of the 1,771 steps of a backup and its restore, and 500 seeds of load and chance, with 274 backups in mid-move, found nothing.

## What was nearly wrong
- **Unique ids begin with a Raft term,** and are the keys of tables without a primary key and the names of sequences. A new partition's
  terms begin again, so a restored tenant's inserts would have overwritten its rows. Found by reading, before any code. It now skips the old terms.
- **The first sweep of crashes never caught a split under way.** It passed, and its own count of backups in mid-move was zero: the simulated
  vault was slower than the split. A quick vault cured that, and left little time for a crash inside a backup. It is now slow again, and holds
  the backup up until the move has begun; a crash is aimed between a chunk and the manifest. Every seed asserts both.
- **The test of idleness could not fail** by trusting the stores alone, as `make regressions` showed: in its one crash, some store kept the
  change. It now has eight.
- **Removing a folder as if it were a file** is harmless on Amazon's S3 and an error on the server that `make s3` uses. It also showed that a
  failure to remove old backups was reported as a failure of the new one.
