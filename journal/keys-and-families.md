# Store keys, and where a family's rows are

**Problem.** A family must be able to move without its partition being scanned, but a tenant starts
unsplit, when nobody knows what its families are.

**Options.**

1. Put the family at the front of every key. A lookup by id alone then needs an index to find the
   family first, on unsplit tenants too, and a new cut rewrites every key.
2. Key rows by partition, index and the index's own columns. A family is then a key prefix in each
   index that leads with its columns, which is what schemas with a tenant or warehouse column have.

**Decision.** The second. A replica, an index and such a family are each one range of the store.

A layout places **each index by itself**, and no answer depends on two placements agreeing. That one
choice removed most of the special cases that the design listed: a unique index without the family's
columns is simply hashed, an update that changes a family deletes and inserts index entries like any
other, and a table that is created after the cut is hashed until the next one. An index whose key does
not say where it lives *floats*: its rows are put beside their family, and found by asking.

**What it costs.** A miss in a floating index locks the key at every partition, so an insert into one
touches them all. [surrogate-ids.md](surrogate-ids.md) is about how that is avoided, and about the one
placement that does depend on another.
