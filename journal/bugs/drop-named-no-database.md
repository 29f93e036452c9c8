# A drop that a proxy held back reached the next database of its name

**How it showed.** A `DELETE` without `If-Match` arrived after a drop and a creation, and dropped the new database.

**Fix.** A drop or a rewind without that header gets 428. [The decision](../safe-defaults.md) has the options and the cost.

**Test.** `a_drop_or_a_rewind_that_says_not_which_database_it_means_changes_nothing`.
