# An unreadable sector was never repaired

**How it showed.** One sector of a leader's store gave EIO. Every query that needed it failed with 58030, while the node stayed `up` and kept the lead.

**Cause.** Only a failed checksum or a missing file counted as damage. The scrubber logged any other error, and ended its pass.

**Fix.** EIO from a read of the store or the log is damage too. From a write or a flush it still only stops the node.

**Test.** `a_node_with_an_unreadable_sector_is_rebuilt`.

**Cost.** A read error that would have passed now costs a rebuild. The statement that is first to meet the sector still gets 58030.

**Attacked.** An independent review only read it, and found nothing.
