# What an auditor asks for

**Problem.** A database could not be limited to its customer's addresses, no log had logins or DDL, and `grep` found rows in a backup.

## Allowed addresses
| where the list is kept | |
| --- | --- |
| In the tenant's own rows | A login would need the leader before its password, and a rewind would bring an old list back. |
| In a fleet-wide record of the tenant's id, as a suspension is | A rewind and `fleet restore` make a new id. Each would have to copy the list, and a crash before that would serve the database to everybody. |
| **In a fleet-wide record of the login** | Chosen. All states of a database share that, so nothing is copied. |

The price is at a purge, which must not take the list from another state. It asks every cell whether some tenant still has the login, and leaves the record if one is silent.

## The log
DDL in the tenant's own rows would be complete and replicated. But a rewind would erase the evidence, and a failed login must cost no commit. So each gateway keeps what it saw, as PostgreSQL's `log_statement` does, with the same blind spot for functions.
The fleet's audit log could not hold it: any stranger would push out everybody's events. Each database and kind has its own files. A login only adds to a list in memory, which one thread writes out a second later.

## Encrypted backups
- **A key derived from the cluster's secret** would encrypt by default. It would also lose every backup with the cluster that they are there to outlive, and at each replacement of the secret. So the host gives a key.
- **One seal for a whole file** does not do, since restores read ranges of the archive's files. Segments are 4 KiB, for 0.4% more bytes.
- **`age`** has that construction ready, but its reader seeks in a blocking stream, where we have ranges of a bucket. The cipher and the derivation are `ring`'s, and only the framing is ours.
- **A segment that fails its tag reads as zeros.** An error would look like a place that is away, and the archive would stop at that file for good. With zeros, the existing checksums name the damage and keep the rest.
  A missing key must be the opposite, or a node without it would put good files aside as damaged. The header's checksum tells the two apart.

Neither the cost of encryption nor that of the log was measured.
