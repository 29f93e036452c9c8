# An index went on depending on the time zone after an upgrade

**How it showed.** 371472b let `timestamp` become `timestamptz` under a unique index on `at::date`. Later builds filled that index again, in the zone of whichever session wrote first, and then used it.

**Cause.** Nothing asked whether a stale index was still immutable.

**Fix.** An index of an earlier format that computes with a `timestamptz` is [stale](stale-indexes.md), and one that is not immutable is refused with 42P17 when it is to be built again.

**Test.** `stale_indexes::an_index_that_came_to_depend_on_the_time_zone_is_not_built_again`.

**Cost.** Writes to such a table fail until the index is dropped. A sound index that computes with a `timestamptz` is built once more after the upgrade. Not measured.

**Attacked.** An independent review read the fix, and upgraded and restored three sound indexes over a `timestamptz` from 371472b and from a753656. Their table took writes, and the unique one still refused a duplicate. It tried no other unsound index.
