# A database that lost two disks in the midst of a move never served again

**How it showed.** Two of a partition's three old nodes were lost while a voter was being swapped, or while the database was changing cells. After `fleet forget` of both it stayed down, and went on asking for those commands.

**Cause.** Only the one voter that was left could be salvaged, and a swap leaves two without a majority. And a tenant with a passage was left out, though the passage needed a leader to end.

**Fix.** Any member may be salvaged once the voters that are not forgotten make no majority. Of several, the one with the later log goes on, even if it is the one that was joining (SALVAGE-2). During a passage,
every node of both cells must say that it knows no later members, and the survivor reports to the directory of the new cell.

**Test.** The stories `a_partition_goes_on_from_one_of_the_two_replicas_that_are_left_in_the_midst_of_a_move`, `the_replica_that_was_joining_goes_on_if_it_has_commits_that_the_last_voter_lacks` and
`a_tenant_that_loses_two_disks_while_it_changes_cells_goes_on_once_they_are_forgotten`.

**Cost.** Two requests have changed. The replica that does not go on is set aside like any that misses a leap, so an alert fires though it holds nothing more. If it alone knew the latest members,
the other waits until it has heard of them, up to a minute.

**Attacked.** An independent review read the rules for each pair of survivors, reran both scripts, and on real processes lost both followers in mid-swap six times, with twelve calls of `fleet forget` at once.
One replica went on each time. But the simulator showed that [both can](both-survivors-were-salvaged.md) if the first is slow, and a joining member with half a snapshot [kept the last replica from going on](missed-move-forbade-a-salvage.md).
Both are fixed. In two passages on real processes, a joining member in the other cell had the better log, and went on with the commit that the last voter lacked.
