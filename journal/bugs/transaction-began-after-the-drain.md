# A transaction could begin after the drain had ended

**How it showed.** By reading. It has not been seen on real processes.

**Cause.** A drain keeps new transactions out at the door, and those of other partitions just before they join. Neither looks under the leader's mutex. One whose task was held up after that look could open
when the drain had found nothing left, be answered while the leader was being confirmed, and be lost at its next statement.

**Fix.** To begin and to join wait, under the mutex, while a handover is about to happen. If it does, nothing has been done, and the gateway or the anchor goes to the heir.

**Test.** `no_transaction_begins_or_joins_between_the_end_of_a_drain_and_its_handover`.

**Cost.** Such a transaction waits as long as those at the door. Not measured.

**Attacked.** An independent review read it: the wait ends when the leader is deposed or the last drain is given up, and a join is sent again only before any of its ops has run. [Its runs](reader-lost-with-a-later-leadership.md) had no hang, but nothing in them aimed at this moment.
