# Idempotency keys and staged writes were bounded by nothing

**How it showed.** A database of 1 MB committed hundreds of megabytes as idempotency keys. One open transaction of a database of 10 MB kept any amount
on three disks, by writing the same rows again and again.

**Cause.** Keys were written as the partition's own records, which are not charged. Staged writes were held only to the transaction's net growth,
though each statement's run stays until the end.

**Fix.** Keys count toward the size and `used_bytes`. A partition's open transactions may together stage four times the tenant's size, and at least 64
MiB. [shares.md](../../docs/shares.md#all-that-is-written-for-a-tenant) lists all that is written for a tenant.

**Test.** `idempotency_keys_count_toward_the_size_also_once_restored`, `open_transactions_stage_only_so_much_between_them`.

**Cost.** A database that uses keys needs room for a day of them. A partition's sizes have an entry for its keys; those that an earlier build wrote
are not counted. A transaction that rewrites a full database more than four times gets 53100. Setting a key reads it twice; not measured.

**Attacked.** An independent review reran both scripts, and tried keys under savepoints and beside staged writes, whole and split. It found two faults, both fixed
(`a_full_database_takes_an_idempotency_key_only_with_a_delete`). A full database refused the key itself, so an application that always sets one could not delete to make room. The key of a transaction that has not grown
is now judged at the commit. And a split database held its keys only against what its home stored, so that one of 200 kB came to 273 kB. They now count with the rest of the transaction, which near the size costs a count of the partitions.

A second review set keys in a full database in twelve ways, whole and split: alone, twice, around savepoints, and before and after deletes. None made it grow, and every delete went through, also at a size of 1 kB.
