# A bound SELECT INTO and a held cursor minded later settings

**Found by.** An independent test of portals.

**How it showed.** A `SELECT INTO` read by a search path that was set after its Bind. A held cursor's times got 0A000 after any setting had changed,
if the zone's abbreviation also means another zone.

**Cause.** The first is a utility, and so ran wholly under the new path. The second's text was read back by the general list of abbreviations.

**Fix.** The query is bound under the path of its Bind. A held time is also tried without its abbreviation, in the zone that wrote it.

**Test.** `portals_and_notices_are_as_in_postgresql`.

**Cost.** None.
