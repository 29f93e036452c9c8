# A crash under one link's lock kept the warning from other gateways

**Found by.** Review of the fix for crashes.

**How it showed.** Only in a unit test. No tenant's code runs under that lock, so no statement is known to crash there.

**Cause.** The warning went to the links in turn, and waited for the one that the crashed thread held.

**Fix.** A link that is locked comes last.

The gateway at its other end cannot be warned, and none can when the kernel kills a node. A statement is then sent again once, with 16 MiB and half a second, and [did no harm there](../open-faults-of-nodes-and-sessions.md).

**Test.** `a_crash_under_one_links_lock_keeps_no_other_from_its_warning`.

**Cost.** None.
