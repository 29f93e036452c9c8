# An empty disk beside a snapshot lost a commit

**How it showed.** Nodes 0 and 1 committed a row. Node 0 came back on a snapshot of its volume, and node 1 without its volume. Nodes 0 and 2 served without the
row. In the same way, a snapshot and a long-absent node revived members that the partition had left.

**Cause.** A replaced disk was passed over unless something showed another to be old, and a snapshot shows nothing.

**Fix.** It is passed over only if every other member is proved current (P10, and rules 1 to 4 of [going-on-by-proof.md](../going-on-by-proof.md)).

**Test.** `model_of_an_empty_disk_beside_a_snapshot`; the stories `empty_disk_beside_a_snapshot` and `empty_disk_after_a_power_cut`;
`an_empty_disk_after_a_power_cut_waits_until_it_is_forgotten_and_then_has_every_commit`.

**Cost.** A power cut that takes one disk needs `fleet forget`. Killed processes need none. Each write to the log carries a stamp; not measured.

**Attacked.** An independent review reran the case, saw the model fail without the fix, and ran kills in mid-start beside empty disks under load. Nothing was lost, and no kill needed a command.
