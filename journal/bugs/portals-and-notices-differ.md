# Portals and notices differed from PostgreSQL's in silence

**Found by.** An independent test of drivers.

**How it showed.** A bound portal wrote another schema's table after SET search_path. Held rows came in a former DateStyle or encoding, and a
pipeline's text was read in a former one. A cursor saw what an argument of EXECUTE wrote, and lost count of an Execute's rows. A spent DELETE ended as
a SELECT. Notices past 1,000 vanished, and large ones looked like a failover. A slow reader was ended as idle.

**Cause.** Each is state that the gateway keeps in place of a server process, and had kept too little of.

**Fix.** A portal is planned under the path of its Bind, and keeps its count and tag. Held rows are written again if the settings have changed.
Cursors are finished before arguments that may write. The leader drops hidden notices and bounds the rest by bytes, with a warning. The idle timers
run only after ReadyForQuery.

**Test.** `portals_and_notices_are_as_in_postgresql`, `a_client_is_not_idle_before_its_sync_and_hears_of_notices_that_are_left_out`.

**Cost.** A portal whose Execute did not come with its Bind joins no pipeline, and the functions of its first step see the path of that Bind.
