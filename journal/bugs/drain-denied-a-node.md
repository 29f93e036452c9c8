# `fleet drain` said that there was no such node, of one that ran

**Found by.** An independent check of the promises, once. That run was not traced, and the simulator shows the same answer.

**How it showed.** A node was back after `fleet forget` had struck it off, and a drain of it got 404.

**Cause.** It had yet to be listed again. And its cell was chosen by mirrors, so one that was behind sent the order to the wrong directory.

**Fix.** A directory answers "try again" for a node that is linked and not listed. A node is denied only once every cell's directory has denied it.

**Test.** `a_drain_denies_no_node_that_is_back_and_has_yet_to_be_listed`.

**Cost.** A name that is wrong is put to every cell.
