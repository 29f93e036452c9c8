# A copy of a disk could stay proved after its original had succeeded it

**How it showed.** By reading. A node hangs, and a copy of its directory is started on the same machine and takes over the file of stamps. The original wakes, becomes a new run (RUN-3), and promises more.
The copy is then started again, and the file proves it current, though it lacks those promises. Only its peers' memory stood between that and a lost commit.

**Cause.** The original went on writing its stamps to a file that had been unlinked.

**Fix.** A process that becomes a new run takes the file back, as a new process would, before that run says anything.

**Test.** `a_copy_is_not_proved_once_the_original_whose_file_it_took_has_succeeded_it`.

**Cost.** One system call for each run. A test bed never makes its original a new run, so that one has no proof at its next start, and is taken for old. That is a known issue: [its fix was undone](../going-on-by-proof.md#not-built).

**Attacked.** An independent review reran the script of a frozen node, and 90 s of chaos with `kill-all`, `kill-all-and-empty-disk` and `former-disk-returns`, which needed no command and broke no promise. By reading it found that a node
stopped if it became a new run after the folder of stamps had been removed. It now goes on without proof (`a_new_run_goes_on_without_proof_if_the_folder_of_stamps_has_been_removed`).
A later review read that a new run also removes the stamp's other names, so that this still holds beside a test bed.
