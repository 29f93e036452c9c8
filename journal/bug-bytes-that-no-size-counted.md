# Idempotency keys and staged writes were bounded by nothing

**How it showed.** A database of 1 MB committed hundreds of megabytes as idempotency keys. One open transaction of a database of 10 MB kept any amount
on three disks, by writing the same rows again and again.

**Cause.** Keys were written as the partition's own records, which are not charged. Staged writes were held only to the transaction's net growth,
though each statement's run stays until the end.

**Fix.** Keys count toward the size and `used_bytes`. A partition's open transactions may together stage four times the tenant's size, and at least 64
MiB. [shares.md](../docs/shares.md#all-that-is-written-for-a-tenant) lists all that is written for a tenant.

**Test.** `idempotency_keys_count_toward_the_size_also_once_restored`, `open_transactions_stage_only_so_much_between_them`.

**Cost.** A database that uses keys needs room for a day of them. A partition's sizes have an entry for its keys; those that an earlier build wrote
are not counted. A transaction that rewrites a full database more than four times gets 53100. Setting a key reads it twice; not measured.
