# `fleet drain` took silence for emptiness

**How it showed.** The drained node's cell did not answer for four seconds, and the command said that the node "holds nothing, and can be switched off".

**Cause.** The status of a silent cell listed only its contacts, each with the count in the asking node's own mirror, which is zero. The command took a zero or a missing line for the end.

**Fix.** The status says which cells were not heard, and of each node whether it `is_empty`: by its own word, or by that of its directory, whose own replicas count too. The command and `nodes_in_use` go by those.

**Test.** `a_drain_does_not_end_because_its_cell_falls_silent` and `no_node_of_a_cell_that_does_not_answer_is_said_to_be_empty`.

**Cost.** Two more fields in `GET /v1/fleet`.

**Attacked.** An independent review only read how a node is judged to be empty, and found nothing.
