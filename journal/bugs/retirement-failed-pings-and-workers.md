# Retirement failed pgx's pings, and closed workers' connections after a split

**Found by.** An independent test of clients, and the benchmark of a split.

**How it showed.** After a planned move, `Pool.Ping` returned 57P01. After a split, workers that each kept a connection of tokio-postgres lost it.

**Cause.** Any empty query was taken for a pool's own check, and any two connections of tokio-postgres for a pool.

**Fix.** pgx is retired only by its status, and is known by its ping too. The guess about tokio-postgres is no longer made to even out a split
database's sessions.

It is still made at a node that leads nothing of the database. Nothing on the wire tells such workers from deadpool, and without the guess those
databases could not be packed.

**Test.** `no_ping_of_pgx_fails_or_is_told_of_a_transaction_after_a_move`, `workers_that_each_keep_a_connection_keep_it_through_a_split`. The benchmark of a split counts closed
connections as errors again.

**Cost.** A pool of tokio-postgres that makes no checks spreads after a split only as it renews its connections, unless the database says `always`.
