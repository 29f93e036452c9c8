# A purge reported success while its rows stayed in a set-aside directory

**How it showed.** A forgotten node started over for damage. A purge exited with 0, and the rows could be read in `set-aside-1`.

**Fix.** It exits non-zero, and names the directory. [The decision](../safe-defaults.md) has the options and the cost.

**Test.** `a_purge_reaches_the_files_of_a_damaged_node_unless_they_may_have_a_last_copy`.
