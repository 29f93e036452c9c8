# What earlier releases had left wrong in a table stayed, in silence

**Found by.** An independent test.

**How it showed.** After an upgrade, an index that reaches a corrected function missed rows and let a key in twice, and rows broke a valid check. So would all that the bugs of 0.3.0 in subtables, passes and headers have left.

**Cause.** Only indexes from before format 9, and foreign keys from before format 10, were ever compared with their rows.

**Fix.** Every table from before format 15 is [audited](../auditing-tables.md) once.

**Test.** `audits::the_flaws_of_an_earlier_releases_tables_are_mended_or_reported`.

**Cost.** One reading of each table in the background, and one short lock.
