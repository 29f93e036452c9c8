# A COMMIT passed a size that shrank while it waited

**Found by.** A reading of the journal and the known issues.

**How it showed.** A customer could hold more than its quota, by shrinking a database while a deferred trigger or check held its COMMIT up.

**Cause.** A slow step leaves the commit to the next, which brings the present size. The step of a COMMIT was exempt.

**Fix.** It is put off too, once, from format 8 on, when every gateway commits until it is told that it has.

**Test.** `a_commit_whose_deferred_work_outlasts_a_resize_is_held_to_the_new_size`.

**Cost.** One more round trip for a COMMIT of over a second.
