# A node whose clock was reset to 1970 could make no link

**Found by.** An independent test of the record of clients' requests, under wrong clocks.

**How it showed.** Its old links stayed up, so it went on leading. A peer that restarted could never reach it, and writes to a split database failed there.

**Cause.** The certificates that are derived from the cluster's secret are valid from 1975, and were checked by the wall clock.

**Fix.** They are checked at one fixed moment. The certificates are the same, so earlier builds still link.

**Test.** `neither_end_of_a_link_checks_its_certificate_by_the_machines_clock`.

**Cost.** None.
