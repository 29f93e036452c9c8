# The warning of a crash went unread, and background work ignored it

**Found by.** Review of the fix for crashes.

**How it showed.** If a gateway stood still while the leader crashed, it sent the statement to the next leader in about one try of ten. The background
work was found by reading.

**Cause.** A link ended at its first failed write, with the peer's last messages unread. And each new leader started the filling or verifying of an
index again, which runs a tenant's expressions.

**Fix.** A link's connection ends only when reading it fails. For ten minutes after a warning, a node starts no such work.

A node that the kernel kills, or that crashes inside a link's lock, cannot warn. To the others that is a power cut, after which a statement is sent
again once, with 16 MiB and half a second.

**Test.** `a_peers_last_message_is_read_though_a_write_to_it_fails_first`,
`an_old_gin_index_is_not_filled_until_a_node_that_crashed_has_had_time_to_return`.

**Cost.** After a crash, an index from an earlier format stays unused for ten minutes longer.
