# Locking the rows that a scan finds

## The problem
An UPDATE, a DELETE or a SELECT FOR UPDATE must lock the range that it searches, against phantoms,
and the rows that it picks. PostgreSQL's applications expect two such statements to take turns if
they want the same rows, and not to meet at all if they do not. They have no retry loop.

## The options
1. Read-lock the range, and upgrade each row. Two that want the head of one queue deadlock.
2. Write-lock the range for all that the statement writes. Updates of different rows block each other.
3. Lock the range for the columns that pick rows, in write mode where the statement also writes
   them; then lock each picked row in full and read it again. Chosen, with 2 wherever the scan finds
   exactly its rows, as a lookup by key does, since the second read then buys nothing.

The first two were rejected by these arguments, not by measurement. The rules are in `plan/scan.rs`.

SKIP LOCKED must never wait, and any lock on the range can. So it looks with `Access::UNLOCKED`,
tries each row's lock, and skips a row that has changed meanwhile. Its search is validated before the commit:
see [skip-locked-phantoms.md](bugs/skip-locked-phantoms.md).

## What it measures
Eight clients ran 25 transactions each of twelve patterns, with and without a secondary index:
taking a queue's head by FOR UPDATE, by a subquery and by SKIP LOCKED, deleting one range, and
updating the same and different rows by scan. None of the 4,800 failed, and every count was right.
200 takes of a queue's head needed 0.7 to 1.1 s when waiting, and 0.3 to 0.4 s with SKIP LOCKED.

## What it costs
A DELETE or a FOR UPDATE that has no index to use write-locks the existence of the whole table, so
it holds up that table's readers until it commits. NOWAIT fails if any row in the range that it
searches is locked, even one that it would not have picked.
