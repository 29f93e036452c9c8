# A node that was cut off kept other cells' clients waiting, and blamed the others

**How it showed.** Sessions of another cell's database waited 13 s there for their 40001. And those of its own cell were told to run `fleet forget` for healthy nodes.

**Cause.** Nodes of other cells have no standing link, so they counted as neither reached nor missed. And the advice did not look whether this node was the one in the minority.

**Fix.** While a node is in a minority, it probes the nodes of the other cells' databases that it has used, and counts them as its own. A login to one that it is cut off from is refused in half a second.
It cannot tell a cut from the loss of most others, in which the advice is needed. So the advice now begins by saying that, and to forget no node that still runs.

**Test.** `a_node_that_is_cut_off_keeps_no_client_of_another_cell_waiting` and `a_node_that_is_cut_off_says_so_before_it_speaks_of_forgetting_the_others`.

**Cost.** Up to 256 probes, four times a second, while a node is in a minority.

**Attacked.** An independent review only read the probes and the advice, and found nothing.
