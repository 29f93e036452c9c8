# A returning disk erased the last copy of a commit

**How it showed.** After a partition had gone on without it, a sound disk came back, was told that it had been replaced, and erased its replica.

**Cause.** A removal, a snapshot and a contradiction were all taken to mean that the others had everything.

**Fix.** A replica that meets a log from after a leap is first copied to `replicas-set-aside` in the data directory, and the alert `RookeryReplicaSetAside`
fires.

**Test.** `model_of_a_forgotten_disk_that_returns_with_other_members`, `an_empty_disk_beside_a_snapshot_waits_and_the_disk_that_was_given_up_is_set_aside`.

**Cost.** Room for the file, until a person deletes it; a node that has none stops. A replica that has missed 512 elections is set aside needlessly.

**Attacked.** An independent review brought a forgotten disk back after a leap on real processes, and its replicas were set aside. By reading, one whose partition has since been dropped is not, and a node with no room for the file stops. Both are open.
