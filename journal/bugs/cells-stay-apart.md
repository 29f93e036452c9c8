# Cells never found each other again once every node had a new address

**How it showed.** Two cells were stopped, and started on their own disks at new addresses, all named in `--join`. The second never served again.

**Cause.** A node of a later cell ignored its seeds, and dialled only the addresses that it remembered.

**Fix.** A node dials its seeds as it starts, in any cell (`open_book` in `node/src/network/discovery.rs`).

**Test.** `cells_find_each_other_by_their_seeds_when_every_node_has_a_new_address`.

**Cost.** Each start dials each seed until it has answered once; not measured.

**Attacked.** An independent review moved either cell, both, and one node of each, on real processes. At first only a node that had moved dialled its seeds. So if the first cell alone moved, it
[shunned](../cluster-identity.md) the second, which ignored the new addresses in its `--join`. 371472b had served then. That is fixed (`a_cell_that_has_stayed_finds_the_first_at_the_new_addresses_in_its_seeds`).
A later cell that moves as a whole must still name its own nodes in `--join`, as docs/operating.md says.

A second review only read that. A link to a seed of another cell is not dialled again once it ends, so the fleet does not stay linked to its seeds.
