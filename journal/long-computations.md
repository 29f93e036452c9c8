# Stopping a statement that computes

**The problem.** A statement let others run, and could be cancelled, once every 2,048 rows. But a row
has no bounded cost. `select count(md5(repeat(a, 30000000))) from t` would hold a thread for minutes
between two such points, and a regular expression had no bound at all. When `rookery-bench fuzz` hit one
quadratic call (`jsonb ?| text[]`), it was worse than expected: on a node with two threads, one stuck
thread stopped everything, a neighbour's commits and the API included, for over a minute.

**Options.**
1. *Read the clock* between rows. It catches every cost, but reading it for each row of each step is
   dear, reading it every few rows leaves the hole open, and it cannot stop a single row. Whether a
   statement succeeds would also depend on the machine's load.
2. *Make every function asynchronous.* Exact, but each call would cost a future, and the regular
   expression engine and the number library are not ours to change.
3. *Count steps*, about one for each byte that an operator reads or makes, and for each comparison of
   a search.

The third was chosen; the others were reasoned about and not built. A statement pauses at the first
expression after 2^20 steps. One expression that would pass 2^30 fails with 54000. Values under 256
bytes are not counted, so ordinary statements pay one test of a length for each operand.

**Regular expressions** run in linear time, but finding *all* matches does not: `a|a.*b` reads to the
end of the text for each `a`. The engine does not say how far it read. Charging for the whole rest at
each match would refuse splitting a 50 KB text at its spaces. So in a long text a second, lazy automaton
goes ahead one byte at a time, and is charged for each, times the number of places in the pattern. That is
the engine's worst case, so a wide pattern on a long text is refused that PostgreSQL might have finished.

**A call still cannot be interrupted,** and may take a few seconds. Calls on more than 256 KiB, and long
searches, therefore first hand the thread's other tasks to another thread (tokio's `block_in_place`). That
lifts the limit that the number of threads set on their memory, so together they may work on 256 MiB,
and one more gets 40001. (Since replaced: see [budgets.md](budgets.md).)

**Messages between nodes** are fuzzed in the simulator, and only into what cannot be read: a peer
that lies in good form is beyond Raft. I expected nothing from it, and 10 of the first 21 seeds hung. A
request or reply that could not be read counted as lost, but only a broken link makes the other end
drop its transaction, so the locks stayed for ever. Whoever cannot read a message now breaks the link.
