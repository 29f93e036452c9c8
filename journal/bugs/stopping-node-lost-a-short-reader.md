# A node that was told to stop lost short readers whose clients were at other nodes

**How it showed.** A transaction read, paused for 0.7 s, and read again. Meanwhile its leader's node got SIGTERM. It got 40001, though a writer as long committed.

**Cause.** A drain has a reader give way after 40 ms and then does not wait for it, since it goes on at that node without a leader. But the process ended 0.2 s after its handovers, and waited only for its own gateway's sessions.

**Fix.** After its handovers, a node that stops waits for up to 1 s, as long as it waits for writers, until no reader is left at any of its former leaders. That includes leaders that it had handed over before it was told to stop.

**Test.** `a_node_that_is_told_to_stop_waits_for_short_readers_at_other_nodes_but_not_for_long_ones`, in simulated time, whole and split. On real processes a pause of 0.7 s could outlast the limit on a busy machine.

**Cost.** A node with a long reader, such as a backup, takes 1 s longer to stop, or 2 s with host names, where it hands over twice. No handover waits for that. A reader that lasts longer still gets 40001. Not measured.

**Attacked.** An independent review reran the script three times, and sent ten more SIGTERMs to a leader on real processes: with and without host names and a long reader, whole and split. No short reader was lost, and a node took at most 1.7 s to stop,
or 5.2 s with host names. The test that replaced the script is as strict: it has the same statements and pause, and ends the process the moment that it has retired. `a_node_that_is_told_to_stop_lets_transactions_finish` covers the signal itself.
