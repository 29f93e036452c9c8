# Hearsay of a forget revived old members

**How it showed.** Found by reading, beside the case of a replaced disk. A snapshot and a long-absent node shared an old list of members. Any bystander told
them that its third member was forgotten, and they went on from their old rows.

**Cause.** P9 took any two replicas with the same bar for enough, though the barred disk had been their only link to the later lists.

**Fix.** One of the two must have had the word from the operator, or both must be proved current.

**Test.** `model_of_an_old_disk_and_an_absent_node_whose_members_were_left`.

**Cost.** A new record in the log. A forget from before this format may have to be repeated once.

**Attacked.** An independent review reran the case, which held, and upgraded a cluster with a forgotten node, which [did not](upgrade-lost-a-forget.md).
