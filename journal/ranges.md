# Ranges and exclusion

**Problem.** A booking must not overlap another of its room. PostgreSQL enforces that with GiST, and our store has only ordered keys.

**A range is bytes that sort as ranges do,** as an `inet` is, so keys, cells and hashing needed nothing new. That needs bounds of a fixed width, which leaves out `numrange`.

**An ordered index is enough.** The ranges of one room are disjoint, so a new one can overlap some other only if it overlaps a neighbour. That is two reads of one entry.
A deferred constraint may pass through states that are not disjoint. But if the final one has an overlap, two neighbours have one, and at least one of those is new, and so is checked.
Two ranges in one constraint have no such order, and are refused.

**Partitioned tables were not built.** Keeping all rows in the parent would be cheap, but applications give each partition keys and indexes of its own.
