# A portal's functions went by the search path of its Bind

**Found by.** An independent test of the fix for bound portals.

**How it showed.** If the path was set between Bind and Execute, a trigger stored its row in the former schema's table. 021c5893 did not.

**Cause.** The gateway ran the whole step under the former path.

**Fix.** The leader uses that path until the statement is planned, and the present one from then on.

**Test.** `portals_and_notices_are_as_in_postgresql`.

**Cost.** None.
