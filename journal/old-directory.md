# A directory on old disks follows the archive

**Problem.** Six known losses had one cause. A tenant's log was held against the archive, but the directory was not: whatever it served counted as the last word.
Each sign of old disks had its own patch: notes of 16 retired passwords, a rule for tokens by the feed and the time, a search for unknown states at a URL. Each left cases.
A purged database came back, an undone rewind was served, suspensions and later passwords were lost, and the running cluster kept every revoked token.

**Options.**

| | why not |
| --- | --- |
| More patches: ends for good in the list, notes of suspensions | Each needs a bound of its own, and the running cluster stays wrong. |
| The directory takes no order until it has compared | A place that is away would stop the control plane after each election. |
| Compare each record's version with the list's cursor | Terms repeat on old disks, a removal's version is trimmed, and a tenant's record changes with every move of its leader. |
| Always take the stricter of the two | It cannot tell a token that was issued since from one that was revoked, nor lift a suspension. |
| **A serial shows who is behind, and undo rows show what has been changed since** | chosen |

**The rule** is in `control/src/directory/behind.rs`. A directory commits a serial before it gathers a list. One that finds a higher serial in the archive is on old disks, and that list has all that the disks had.
It then becomes what `fleet restore` would make of the lists, by a three-way merge whose base is the undo rows. A tenant that would not be restored is stopped, never erased.
The notes of retired passwords and the rule for tokens are gone. A tenant that is stopped for a successor is listed as that one, which also ended `fleet restore`'s refusal of it.

**Two more things were needed.** A root on old disks counts its terms again, so the other cells took its news for older than their copies. Its edition now only grows.
And without a schedule nothing held a log until it had been compared. Now any place does.

**Cost.** One small commit at the directory for each list and each election, one read of the list for each election, and an undo row for each record that changes in a term's first two seconds.
Without a schedule, one listing for each partition that a node uses in a run. None of it was measured.

**What still rests on clocks.** An undo row of an earlier term counts as since the disks came back if it is later than the list. That matters only while the place has been away across elections.

## Lists of release 0.2.0
Two entries said "until `fleet upgrade`", because a list had its serial, its ends and what it carries only from format 12. But 0.2.0 passes over whatever follows the fields that it knows, in a list and among the directory's rows.
So the new build writes all of it at once. That bends the rule that nothing new is written before the upgrade, and keeps its purpose.

What remained was a list that 0.2.0 itself wrote last. It has no serial, and we argued that nothing in it can tell old disks from a list that is merely stale: its name is a cursor, a cursor begins with a term,
and old disks reach the same terms again. **That argument was wrong.** It holds for the directory as it is when it looks, and not as it was when this release began to lead it. A cursor is the version of a committed change,
so one beyond all that the disks then had is of another history. Each leader of a fleet that has not been upgraded notes that version before its first change, and keeps its predecessor's unless 0.2.0 has made a change since (BEHIND-5).
Such a list has no word on the suspensions of databases that it lacks, so following it lifts none. The cost is one commit and one reading of the feed for each election, until `fleet upgrade`.

If 0.2.0 itself leads the old disks first, it serves what they have and replaces the list, as it always did. That has happened before this release runs.
