# Between two series that format 1 had written, a wrong clock chose the latest

**How it showed.** 371472b backed a database up while its clocks were a day ahead, and then a later database of the same name. A restore of the folder gave the first one's rows.

**Cause.** [The earlier fix](latest-backup-by-clock-or-name.md) orders the names that it writes, and took older names at their word.

**Fix.** If the latest by name is of format 1, the tenants' ids decide, which each directory of that format counted up. Series of different clusters or cells have no order but
the clocks', so the restore is refused, and names both.

**Test.** `no_clock_decides_between_the_backups_that_format_1_took_of_two_databases`, on backups that 371472b took.

**Cost.** In such a folder the operator must name the backup. Lists are still in the order of the names.

**Attacked.** An independent review read the fix, and restored the folder of a cluster that was upgraded from 371472b. It found nothing.
