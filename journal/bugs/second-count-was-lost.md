# A customer's shrinking was not counted again if its node crashed

**How it showed.** By reading. A commit raced a shrinking, and the node that took the call died once the new size was recorded, or never heard that it was. The customer then held more than its quota counted.

**Cause.** [The second count](commit-raced-a-shrinking.md) was a task in that node's memory.

**Fix.** The commit that records a customer's smaller size also records the former one, until somebody has counted ([since removed](../resize-is-one-write.md)). The steward counts too, and gives the former size back if the database has outgrown the new one.
A further resize by the customer keeps the record, and the database changes no cell meanwhile.

**Test.** `a_shrinking_is_counted_again_though_the_node_that_took_the_call_crashes`.

**Cost.** One more commit for each shrinking by a customer, and often one more count. The directory has one more index. Not measured.

**Attacked.** An independent review only read this fix and its test, and found nothing.
