# Every older table is read once

## The problem
0.3.0 could leave doubled keys, missing and surplus entries, orphans, rows that break a check or lie in the wrong subtable, and values in a former shape of their type.
Earlier releases left indexes and checks whose functions have been corrected since. None of it showed, and mending the causes mends no row.

## Which tables
We looked for a proof that would spare most, and found none. The bugs of subtables touch only those, but one may have been detached since.
Those of headers touch only databases that were split by workload, but one may have been merged, backed up and restored since, and no record says so.
So all are read. What can be proved limits the work within a table: every one of those bugs loses an entry, and only an index with a formula can have one too many.
So the rows are read once, with a lookup in each index, and only such indexes are read as well, and unique ones that may have a key at two partitions.

## Trusted until found wrong
The verification for format 8 reads no index until it has been compared, and has the first write build a unique one again. Done to every index, that would make the upgrade an outage.
Here few tables have a flaw. So they serve as before, and a flaw is saved the moment that it is found. The price is that a damaged table answers wrongly until the audit reaches that row.

The first statement on an older table starts it, and it then goes on to the others, smallest first. With each table waiting for its own first use, that use always came too early.

It begins only in format 15. Before that an older node could still do harm behind it, and its progress could not be stored.

## Mend or report
An index becomes stale, and the machinery for that does the rest. A value gets the present shape of its type, since the statement that should have done so was acknowledged.
Which of two rows with one key is meant, or what an orphan's parent was, only the tenant knows. So those get a warning on every statement, as generated columns do.
A `NOT NULL` is kept, or new nulls would come in.

A function that is only said to be immutable may follow the session's settings, and the audit has no session. So it takes on the settings that are stored for the table's owner, and a difference counts only if it is the same under all others that matter.
At first those were two sets, and [sound tables were condemned](bugs/audit-condemned-sound-tables.md). Now they are all that the tenant has stored, every offset from UTC, and each schema first on the path. A function that asks for a setting by name is not judged.

## Not done
- A row that was lost leaves no trace, unless it had children.
- The checks of domains, and checks that are not immutable, are not tested.
- No function tells how far it has come.
