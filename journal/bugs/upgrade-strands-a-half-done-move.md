# An upgrade shut out the only build that could finish a move

**How it showed.** A build from before shadows was stopped in mid-merge. This build marked the disks as format 2, and refused the database with the advice
to let the earlier build finish. That could no longer start. And any cluster of so early a build waited after its upgrade for `fleet forget`.

**Cause.** A disk was marked before anything in it had been read. And those builds wrote no file `inodes`, whose lack was taken for the sign of a copy.

**Fix.** Before it marks a disk of format 1, a node reads each replica's layout from the store and the log, prepared ones too. If one is half moved it does
not start, and says why. If the disk has no file `inodes`, its files are taken for its own (`prepare_upgrade` in `node/src/disk/data_dir.rs`).

**Test.** `a_move_that_an_earlier_build_left_half_done_is_found_on_the_disk_flushed_or_not`,
`only_in_the_first_format_are_files_without_a_note_of_their_inodes_no_copies`.

**Cost.** The first start opens the log and the store twice. Each node judges its own disk, so in a larger fleet one that holds none of that database is
marked all the same: splits should still end before the upgrade. A copy of a disk that never had the file is not known for one.

**Attacked.** An independent review reran the script. It also killed one node of e1f23b6 in mid-merge, let the others finish, and upgraded all three. That node refuses to start, and its advice comes too late, as the others
have been marked. With its disk emptied and a `fleet forget`, every row was there. So all nodes should be `up` before an upgrade. The refusal now gives that way out too.
Another upgraded 371472b and f7406d8 to format 4, seven times in all, after SIGTERM or `kill -9`, while five databases with rows of up to 2 MB were being written and split or merged, and two were being restored.
Every acknowledged row was there, the moves and restores ended, the earlier builds' backups restored, and those builds then refused the disks and changed nothing on them.
