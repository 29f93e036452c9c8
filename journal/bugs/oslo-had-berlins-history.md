# Oslo had Berlin's history

**Found by.** The list of known differences.

**How it showed.** Noon UTC on 1 July 1960 was 13:00 in Oslo, and not 14:00.

**Cause.** The library's database merges zones that have agreed since 1970.

**Fix.** The same version of the data comes from `tzdb_data`, which keeps them apart. An index that computes with a zone other than UTC is compared with its table again once format 9 is in force.

**Test.** `tests/sql/corner_values.slt`, and the test on `tests/backups/historic`.

**Cost.** Until `fleet upgrade`, such an index [is not read](zone-index-was-read-before-the-upgrade.md).
