# A split put a database over its size, though no row was added

**How it showed.** A cut copied a table of 13 MB to four partitions of a database of 40 MB, and every `INSERT` then failed with 53100.

**Cause.** The size that is enforced, the one that `db show` reports and the one that is billed all added up the partitions, copies included.

**Fix.** A copied index counts once: at the anchor where the size is enforced (`Site::used_bytes`), and at the home for reports and bills (`Leader::counted_bytes`). What plans room on disks still counts every copy, as do a partition's own
`bytes`, a backup's manifest, and the console's overview, which takes its figure from the packer's profiles.

**Test.** `a_table_that_is_copied_to_every_partition_counts_once_against_the_size`.

**Cost.** Copies are no longer billed. Two messages have a new field.

**Attacked.** An independent review took a table from copied to hashed to copied again. The size stayed the same and the ceiling held each time, while the earlier build reported three and four times the size and refused
the test's second insert. Bills were only read.
