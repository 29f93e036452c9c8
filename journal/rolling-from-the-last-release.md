# Rolling only from the last release

**The problem.** 0.2.0 could run in any of formats 4 to 11. About 160 branches in 110 files asked which was in force, so commits, handovers and moves each had an old twin that only an upgrade ran.
Four known losses or wrong answers existed only in that state, since their fixes needed a later format.

| option | |
| --- | --- |
| keep every twin | each change to the commit path is made and tested for eight formats |
| read only recent formats | backups are kept for good, so no |
| roll from the last release, and read all formats | **chosen.** An older fleet upgrades twice, or stops once |

`fleet upgrade` never migrated anything. It raised one number, and all else followed from that lazily: archives, verification, restarted splits. So an older fleet needs only to begin in format 11.

## The trap
A first start marked the disk with `BASE`. With that at 11, an operator who rolled a fleet of format 7 would have lost node after node, with no way back. A node cannot see whether its peers are stopped or only cut off, so the operator says so.

- The disk is not touched without `--all-stopped`.
- With it, the disk is marked with the *newest* format. Marked with 11, it would let 0.2.0 start, which would go by the 7 in the fleet's settings, on rows that were written in 11.
- An empty disk has nothing to refuse. It could have joined a fleet of 0.2.0 in format 7, whose nodes all *read* 11. So a link now needs a peer that *requires* 11. The price is that an empty disk on 0.2.0 cannot join through upgraded nodes alone.
- A `fleet upgrade` that broke off may have marked disks with 11 while 11 is not in force. The link rule makes that the state that every upgrade passed through: all require it, and some have yet to take it up.
  From format 4 or 5, such old nodes still send retired requests, which fail until they are upgraded too. That was reasoned, and not tried.

**A wrong guess.** A disk that has joined no cluster may start without the option, and the existing test for that seemed to fit. The pinned disks of format 1 have neither file that it looks for, and were marked without being asked.

## Retired variants
`postcard` numbers variants, so an unused one must stay. `Work(Retired)` holds a type without values: it cannot be built or decoded, and needs no arm in a `match`.
Listing the whole enum as no longer needed would have ended the check of its other variants, so the pin of shapes learned this form.

## Indexes in doubt
0.2.0 read a plain index from before format 8 while it awaited verification, and held each entry against its row. That cannot show a missing entry. It also let writes trust a unique one that "nothing spoke against", and the pinned backup `spoiled` has one that admits a twin.

| option | |
| --- | --- |
| verify every database at the upgrade | wakes all idle tenants, and leaves a window all the same. Restores need it too |
| refuse writes until it is verified | an error that a program does not retry |
| scan the table for each new key | quadratic |
| do not read it, and have the first write build a unique one | **chosen.** It is what stale indexes do already, and it deleted the check of entries and the guess |

Queries on such a table scan until the verification ends, and its first write waits for a build. That falls only on tables that no release since 0.1.0 has used.

An index that calls a tenant's function may reach any time zone, and format 8 vouched for such indexes with the zones' former histories. Verifying them again seemed to need a new format. It does not: they now need format 9's mark, which 0.2.0 reads and never gave them.

**A wrong guess** was that doubting all of those costs only time. A function such as `at::date` is often declared `IMMUTABLE`, and the first writer then filled a sound unique index in its own zone.
So format 8's mark is trusted unless some function of the database may name a zone, or has a polymorphic default, whose meaning changed too. The functions' text is searched when the catalog is loaded, and dynamic SQL counts as naming one.
Following calls from the index would spare more, but a quoted body's names are looked up only when it runs. A function that follows the session's zone is its author's false promise, as in PostgreSQL.

## Generated columns
Changing stored values was ruled out: an invoice may rest on them, and PostgreSQL keeps them too when a function changes. A background check has no client, and a tenant sees no log. So its finding is kept in the catalog (format 12), and shown as a warning.
Checking again at every statement would scan the table for ever. So an `UPDATE` that names the column clears the finding in its own transaction, and the check runs once more after that.

## The audit of `make upgrade`
Two runs failed in the checker's last audit, and nowhere else. That audit had since learned to look up every row by every index, and gives a statement 15 s. The script went on splitting and merging 40,000 rows without pause meanwhile.
On four busy cores, that statement took 0.7 s whole, 6 s in three partitions, and up to 27 s during moves, all on 0.2.0. On a less optimised build of this release it took up to 39 s. Its answer was always right.
The cause was that its subqueries stand in a `WHERE`, one of them after an `OR` and under a `max`. Only those of outputs, joins and a plain `EXISTS` were announced, so each row asked the partitions by itself.
Now a condition's lookups are announced too, for the rows that reach them. To know which do, the operands before them are computed twice. Announcing all would have locked rows that the statement never reads.
The checker asks that faults end with the load, so the moves now do. Its limits and checks are as they were, and its clients of functions, triggers and policies now run too.
