# A descending index defeated the cut

**How it showed.** With `purchase (customer DESC, id DESC)` nearly every transaction crossed partitions, and with the ascending index none.

**Cause.** An index was placed by its parent only if it had the parent's direction. Otherwise it floated, and each search asked every partition.

**Fix.** A family is the same in either direction, so the direction now counts only where the parent itself floats, and is looked up by the bytes of the child's key.
There the index is placed by its own family's columns, if it has them.

**Test.** `an_index_on_a_foreign_key_is_searched_at_one_partition_in_either_direction`.

**Left.** A descending index under a floating parent, without the family's columns, still floats. To mend that changes what a stored placement means.
