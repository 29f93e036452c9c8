# The errors of a failover or a move that are not 40001, and why

A request that meets a failover or a move is delayed, or refused with an error that can be retried. 40001 says more than "try again": it says that
nothing was applied, and that the session is as it was. Where that would be false, another error is the right answer.

**40003, after 30 s with no leader.** The gateway sent a commit and lost the reply. In one run the entry reached two disks before both nodes
died, and in another it reached none. The gateway sees the same in both, so until a majority is back, any definite answer is wrong in one of them. It
can only wait, or say that it does not know, and waits are bounded. A query used to get this too, needlessly, and [no longer does](bugs/no-leader-kept-statements-waiting.md).

**A lone statement that got 40003 cannot be asked about.** Its client holds no name for it: one that the server drew would have to reach the client before
the commit, which is a second round trip, and the gateway that knows the ticket may die too. The name has to come from the client, and can, in the same one message:
`BEGIN; SET LOCAL rookery.idempotency_key = '...'; UPDATE ...; COMMIT`. That is safe to send again whatever became of it. PostgreSQL has the same gap, and no such key.

**57P01 for a session whose advisory locks were lost.** The locks are in their leader's memory. When it is lost, another session may take them, and
the holder must then do nothing more under them. After 40001 it would retry on the same connection, believing that it still holds the lock, so two migrations could run at once. Only the
end of the connection tells a driver that a session's state is gone, as in PostgreSQL's own failover. Logging the locks would not save them from a
gateway that is cut off, whose locks must be freed in its absence. A planned move could in principle carry them along, and does not: the
autopilot leaves such a leader alone instead, and only an operator's order or a fault takes it away ([what-a-session-owns.md](what-a-session-owns.md)).

**57P01 for a session that came by the name.** Its node is cut off or slow, and the name now leads elsewhere. 40001 would keep a pool retrying on a connection that cannot
serve, and the protocol has no other way to ask for a new one. It comes only between transactions, so nothing is in doubt. After an ordinary move a connection
is retired only in a way that its pool absorbs, and `--retire off` stops that ([retiring-connections.md](retiring-connections.md)).

**53000 for an old reader** is no effect of a move, but a limit on the disk that one tenant's snapshots may take from its neighbours. Each needs the rows as they were, so some bound must
end one ([old-snapshots.md](old-snapshots.md)). It is not 40001, since a blind retry of a reader that takes hours would meet the same limit again.
