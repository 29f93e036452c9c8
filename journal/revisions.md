# What a change locks, it writes

## The problem
A change of the schema locks more entries than it alters: ancestors, the other ends of foreign keys, default subtables, published tables. It wrote only those that it altered.
Three paths do without a lock for a while, and then compare the entry: a reader that gave way, a lone query's view, and a change that was planned before it waited.
Each took "the same entry" for "nobody has held it". Independent tests showed [lost rows](bugs/copy-lacked-a-subtable.md), [a double booking](bugs/reader-missed-a-change-of-a-subtable.md) and [orphans](bugs/subtable-was-emptied-under-a-new-key.md).

## The options
They were weighed by reading. Only the last was built.

| | |
| --- | --- |
| A statement locks every subtable that it reads | A lock for each of a thousand subtables, in every query. It would mend nothing about foreign keys |
| Those paths compare the schema's version | Any temporary table of any session would abort them |
| A revision as an extension of the entry | It needs format 15, so the bugs would stay until `fleet upgrade` |
| A revision in a second cell | Locks name cells, and the others stand for the modes of `LOCK TABLE`. Earlier builds would not compare it |
| **A revision at the end of the one cell** | `postcard` passes over what follows a record. So earlier builds read the row, and their readers notice the change too |

## The choice
The last four bytes of an entry's row are its revision, and a change raises it for all that it holds. A row of an earlier build has none, so its last bytes stand in.
Nothing need be parsed or told apart, since a revision is only ever compared. Altered entries get one too, or a comment that came and went would bring the former bytes back.

A change compares the revisions of the tables that it alters or reads, and not of those that it only holds. Otherwise changes of two subtables would overtake each other.
One that passes beside writers compares them once it has its claims, when it can still start over. At first it did so after the pass too, and [short changes beside it threw every pass away](bugs/pass-was-overtaken-by-a-revision.md).
There it now asks only whether it would have to hold more entries in the present catalog, as it must for a new foreign key to rows that it takes away.

The steps that open and close a log raise none. A log matters only to writers, who lock before they plan.

## What remains
While some nodes run 0.3.0, a change that one of those makes raises no revision.
