# WITH RECURSIVE took a node of 1 GiB to 1.6 GiB

**How it showed.** One statement of 800 kB, whose parse tree just fitted the tenant's share.

**Cause.** To find the names in a tree, it is turned into JSON, by a library that has no checkpoint. Views, checks, defaults and renames do the same, and call the deparser, whose memory is C's.

**Fix.** Both first measure the tree, with checkpoints, and reserve what the copy will take (`room_for_a_copy` in `sql/src/ddl/formula.rs`). If it does not fit, the statement gets 53200.

**Test.** `a_tree_that_fits_is_not_copied_where_its_copy_would_not`.

**Cost.** One more pass over the tree in those statements. Not measured.

**Attacked.** An independent review only read this fix.
