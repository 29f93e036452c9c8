# What a table's formulas mean, and who builds an index again

## Formulas
**Problem.** Every check, index and generated column kept the results of earlier releases, even a new one, since nothing said which were new. So a new column stored what PostgreSQL would not.

| option | |
| --- | --- |
| Give all the present meaning at `fleet upgrade`, and verify each index | A statement from before the upgrade still writes former keys. The same was tried for time zones, and took three fixes. |
| A mark in the formula's text | Some twenty places read that text, and renaming and retyping rewrite it. |
| **A mark on the table; without it, only what both meanings agree on** | chosen |

A table is marked when a new formula would differ and none that it has would, which binding each both ways shows. So nearly no table has the mark. No former result is stored any more, and the binder has two meanings where it had three.
A check stores nothing, and has the present meaning. `NULLIF` of two kinds of moment joined the family: an earlier index keeps its keys' type.

**Cost.** An application with such an index or column from 0.2.0 gets 0A000 for the rows that differ until it makes that again. A refusing formula counts as fickle, so deleting such a row searches the index.

## The locale C
A database of that locale that already has `citext`, trigrams or text search still folds all of Unicode. No release can give it PostgreSQL's answers, and `tests/backups/ascii` shows why in two rows.

- Its vector has `école`, which came from `École`. It would be the same had it come from `école`, and PostgreSQL's answer to a search for `École` differs between the two. The source need not be stored, so no migration can choose.
- Its pupil `école` refers to the school `École`. Under PostgreSQL's rule that row breaks its foreign key, so a migration would have to change or drop it.

What is left is to refuse or to go on. 0.2.0's manual states this folding, so a refusal would stop programs that follow it, and gain their users nothing. So they go on, no other database can begin, and it is listed as a limit.

## An index in doubt
The first write built it again in its own session's settings, which a falsely immutable function may read. The database's default settings would be wrong for the many clients that set their zone when they connect.
So the entries decide: a write builds it only if each row keeps its key, or gets one that is the same in two other sessions, whose zones are 26 hours apart. Otherwise it gets 55000. That costs one more scan, for indexes that call a function.
It cannot find a function that reads an application's setting which the writer lacks too.

**A foreign key believed such an index,** when it was validated, searched for orphans or reached by a cascade. That had been a lead, and a backup with a planted entry showed it. The lookup of a parent now checks the row that an entry
points to, and reads the table if there is none. Only the check after a parent's own removal does not read the table, since a miss there is the stricter answer.
