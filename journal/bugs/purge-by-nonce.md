# Purging one database erased another's last copies

**Found by.** An independent test of the operator's tools.

**How it showed.** A lost cell's machines came back and set their replicas aside. Those files were removed when a namesake, or the database's state from before a rewind, was purged.

**Cause.** A purge was recorded by the tenant's nonce. A rewind hands that on, and a creation with the same idempotency key gets it again.

**Fix.** Only the records of partitions count, and a file belongs to the home in its layout. The nonces that earlier builds recorded are ignored.

**Test.** `a_purge_removes_no_file_of_another_database_with_the_same_nonce`.

**Cost.** A replica of a partition that a purged database had left may be set aside before it is removed.
