# Transfers were aborted once their serial lock was local

**Found by.** An independent test.

**How it showed.** In a database that was split in two, transfers between six accounts got 40001 about once in a thousand. One in seven of them crossed.

**Cause.** A kind that crosses in under a quarter of its runs takes its serial lock only at its anchor. Two that did cross, from different anchors, could deadlock, and nothing was learned from that.

**Fix.** A kind takes the lock at the home again once over one in eight of its crossing runs has waited at the other partition. That shows long before a deadlock does.

**Test.** `those_that_seldom_cross_and_then_meet_others_take_turns_at_the_home`.

**Cost.** Such a kind takes turns across the whole database, until its leader or the layout changes. One whose crossing runs wait less often can still meet, far more seldom.
