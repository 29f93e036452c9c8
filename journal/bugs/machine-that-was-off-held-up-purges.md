# A machine that was off held up every purge, and kept rows

**Found by.** An independent test.

**How it showed.** `db drop --purge` said "purged", and the rows stayed on the running nodes for as long as a former member of the directory was off. Machines that were off also had the rows of their former replicas.

**Cause.** A node was shown as `may-stop` as soon as it was empty. The directory had not yet noted that it has no replica of that, and the rows of a replica that leaves are only deleted.

**Fix.** A node may stop only once the directory has released it: it is a bystander, and has rewritten its files (REMNANT-3).

**Test.** `a_node_may_stop_only_with_no_rows_in_its_files_and_then_holds_up_no_purge`.

**Cost.** A node that is emptied stays `emptying` until its files are rewritten. It needs format 15.
