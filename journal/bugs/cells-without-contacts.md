# Two cells stayed apart once both had lost all their contacts

**How it showed.** By reading, and then in the simulator. While two cells were apart, every contact of both was replaced by a node at another address. Neither could call the other again.

**Cause.** A cell reaches another only through the contacts on record, or their addresses. [A link to a seed](cells-stay-apart.md) helped only if that node was such a contact.

**Fix.** A directory's leader that cannot report to the root asks the other cells, and the nodes of other cells in its `--join`, for later fleet-wide records. Those name the root's present contacts (`seek_root` in `control/src/directory/root_sync.rs`).
If no seed runs either, the cell knows no address at all, and an operator restarts its nodes with one.

**Test.** `two_cells_find_each_other_by_a_seed_after_all_their_contacts_were_replaced_elsewhere`.

**Cost.** While the root is silent, each cell's leader dials its seeds every few seconds. Not measured.

**Attacked.** An independent review only read this fix, and found nothing. A seed's records are copied only if they are later than the cell's own.
