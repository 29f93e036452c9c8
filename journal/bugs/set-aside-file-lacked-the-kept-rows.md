# The file of a replica that was set aside lacked a restore's rows, and a split's

**Found by.** An independent test, and a reading of the code.

**How it showed.** The files of a large database that was restored shortly before a crash could not be restored: "some of its log is missing". By reading, replaying a split's file from one put its rows under the original partition's keys.

**Cause.** Only the routed rows were written, and not those that were kept for the log's `Load` entry. A split's file was renamed only for the other generation, and not for another id.

**Fix.** The kept rows and their tag are written too, as rows under keys that no replica has, so the file needs no new format. A file that is replayed under a scratch id is always rewritten (FILL-7).

**Test.** `a_replica_is_set_aside_with_the_files_that_its_log_has_yet_to_load`, `a_file_that_is_replayed_under_another_id_leaves_the_original_replica_alone`.

**Cost.** None. The files that 0.3.0 wrote without those rows stay useless.
