# Cells never found each other again once every node had a new address

**How it showed.** Two cells were stopped, and started on their own disks at new addresses, all named in `--join`. The second never served again.

**Cause.** A node of a later cell ignored its seeds, and dialled only the addresses that it remembered.

**Fix.** It came with [the rule for copies](cluster-identity.md): a node whose address has changed dials its seeds in any cell (`has_moved` in
`node/src/network/discovery.rs`).

**Test.** `cells_find_each_other_by_their_seeds_when_every_node_has_a_new_address`.

**Cost.** In that run such a node keeps dialling its seeds; not measured.
