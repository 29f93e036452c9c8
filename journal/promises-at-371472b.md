# What Rookery promises, as of 371472b

This fixed list gives the numbers that [the runs of the checks](promise-checks.md) cite. [docs/promises.md](../docs/promises.md) is the current one, and has all of these that still stand.

Sources: **B** the brief, which is the customer's statement of what the product must do. **D** the customer's standing demand (P6 to P9).
**I** the customer's specification of the commands. Those three are not in this repository. **R** README.md. **A** ARCHITECTURE.md's rules.
Other names are files in `docs/`, all as they were at 371472b. The last column has the findings (in `code`) or faults (in *italics*) of an independent
black-box check, which runs every node as its own process and is kept apart from this repository; "no" means not covered
by this check. **[T1]** to **[T9]** mark a promise of B or D that a documented limit takes back: see [the end](#limits-that-take-back-a-promise).

## The brief and the demand
| # | promise | source | check |
| --- | --- | --- | --- |
| P1 | An acknowledged commit survives any minority of node crashes, the coordinator's too **[T1, T2]** | B | `lost-write`, `partial-commit`, `cold-rows-damaged`, under every fault, read before and after a last *killall* |
| P2 | A tenant's transactions are strictly serializable, across partitions and in migration. No reader sees part of one **[T3, T6]** | B, I, R | `G0`, `G1a`, `G1b`, `G1c`, `G-single`, `G2` (also `-realtime`), `fractured-read`, `bank-total`, `write-skew`, `phantom`, `shop-law` |
| P3 | A read that starts after an acknowledgment sees that write **[T6]** | B, I | `stale-read`, `causal-reverse`, through every address |
| P4 | In migration or failover a request is delayed, or refused with a retryable error; never dropped in silence or applied twice **[T7]** | B, R | `unretryable-error`, `unanswered`, `duplicate`, `applied-twice`, `tally`, `bank-ledger` |
| P5 | One tenant's overload never loses or reorders another's commits | B, R | all of the above, beside a flooding tenant |
| P6 | Killing, pausing, cutting off or restarting a node may cost time, never a right answer **[T8]** | D | all of the above under *kill*, *term*, *pause*, *pause-in-turn*, *killall*, *restart-while-away* and every *cut* |
| P7 | A node with an old or empty disk catches up before it votes or answers **[T1, T2, T8]** | D, R, A6 | *wipe*, *restore*, *killall-wipe*, *killall-restore*, *stale-forget*, with clients on that node's own address; `false-refusal`: a login or a call is told that its database does not exist |
| P8 | Data that was confirmed as saved, or cannot be replaced, is never lost **[T1 to T4]** | D | as P1, and `backup-` findings. Not the audit log or usage |
| P9 | Other data may be recomputed: carry on without it instead of waiting **[T5]** | D | `no-recovery`, `stall`, `unavailable`: no command is run after *wipe*, *killall-wipe* or *lose-zone* |
| P10 | A size and a rate buy one address; the service places, splits and moves the data, and nobody tunes it | B, R | every run; `--autopilot`. Not whether its choices are good |
| P11 | Migration is live: it loses or repeats no write, and stalls no tenant for minutes **[T9]** | B | P1 to P4 and `stall` (45 s) under *split-hash*, *split-workload*, *merge*, *split-cancel*, *move*, *move-cell*, *drain*. Not at 400 GB |
| P12 | Cuts follow the workload and packing follows measured load, so that few transactions cross and p99 holds; 9,000 tenants on 80 nodes | B, packing | no |

## Durability and repair
| # | promise | source | check |
| --- | --- | --- | --- |
| P13 | Acknowledged means fsynced on a majority of every partition written; any number of nodes may crash or lose power | I, R, A2 | *killall*, *power-loss*, *power-loss-all* (simulated) |
| P14 | A commit survives the loss for good of any one node or zone, also in mid-move | R, promises | *wipe*, *forget*, *lose-zone*, while rows and replicas move |
| P15 | Replicas lie in different zones; no change of members makes a partition less safe; a dead zone is rebuilt elsewhere only after `fleet forget` | I, A13, deploying | `zones-crowded`, *kill-zone*, *lose-zone*. Only as `db show` tells it |
| P16 | A commit across partitions is whole, whenever its coordinator dies | promises | `partial-commit`, `fractured-read`, `tally` |
| P17 | One empty disk needs no command, even if all restarted; the audit log says so | I, operating | *killall-wipe*, `no-recovery`. Not the audit log |
| P18 | A forgotten or replaced disk that turns up does no harm, catches up and counts again | operating | *forget*, *former-disk* |
| P19 | An old disk that remembers a `fleet forget` still waits for a node that has come back | promises | *stale-forget* |
| P20 | With two empty disks a partition waits until both are forgotten, and goes on from the third | I, operating | *wipe-two-forget* |
| P21 | A salvaged directory erases no database that it missed, and uses no id twice | promises | no |
| P22 | A late order is undone, and a replica that missed its removal is erased | promises | no |
| P23 | Damaged bytes are noticed and rebuilt; a full, failing or slow disk costs time and no answer | promises | *full-disk*, *slow-flush*. Not damage or failing flushes |
| P24 | A large row stays whole; a large COPY commits whole or leaves nothing, and is not reported complete before | promises | `torn-row`, `partial-load`, `lost-write` |
| P25 | A split or merge goes on after any crash; one that is cancelled or lacks room leaves the old layout serving and nothing behind | promises, operating | `move-never-ends`, *split-cancel*. Not room or leftovers |
| P26 | A row has one owner: a move neither hides nor repeats it, in tables that are emptied too | A5 | `lost-write`, `duplicate`, `bad-rows`, `skipped-free-row` |

## Transactions and SQL
| # | promise | source | check |
| --- | --- | --- | --- |
| P27 | P2 holds at whichever level is asked for, with no phantoms, and for what a transaction read even if it then fails or rolls back | I, R, A3 | random levels; failed transactions are readers in the graph; `phantom`, `bank-total-uncommitted` |
| P28 | No answer depends on a clock, or comes from a leader that has been replaced | R, A1 | *pause*, *pause-in-turn*, every *cut*, *clock-jumps* |
| P29 | Unique, foreign-key and check constraints hold | promises | `unique-broken`, `false-23505`, `shop-law` |
| P30 | A pipeline, or a query of several statements, is serializable, commits whole, and is answered as if sent one by one | promises | list-append in both protocols; `pipeline-answers` |
| P31 | What a savepoint undid never shows; a lost transaction cannot go on or commit from a savepoint | promises, sessions | `undone-write-shown`, `lost-write`, `shop-law` |
| P32 | FOR UPDATE and SKIP LOCKED give a row to one taker, and skip none for being moved | promises | `job-twice`, `job-lost`, `skipped-free-row` |
| P33 | A sequence is right as of the statement and repeats no value (it may skip) | promises, backups | `serial-repeated`, `serial-fell` |
| P34 | An advisory lock has one holder; nothing commits under one that is gone | promises, compatibility | `lock-shared` |
| P35 | A change of schema is a transaction like any other; a name stays as it was found or missed | promises | `schema-wrong`, and P2 on tables that are being changed. Not missed names |
| P36 | CREATE INDEX CONCURRENTLY gives a right index and holds no writer up for long; changes of different tables do not wait for each other | promises | `bad-rows`, `schema-wrong`, `stall`. Not short waits |
| P37 | A transaction that only reads is never aborted by a conflict, a split or a move, at any age | promises, compatibility | `reader-aborted`, while no node is faulted |
| P38 | Applications that read a row and then write it are not aborted for that; an idle transaction holds up reads for a bounded time; waits for the learned locks never fail | promises, contention | no |
| P39 | Answers, types and SQLSTATEs are PostgreSQL 15's, however a tenant is split, but for the listed differences; the listed clients and pg_dump work | I, compatibility | only this check's statements |
| P40 | What is not supported is 0A000, and never ignored | R, compatibility | no |
| P41 | No statement, message or request panics, hangs or exhausts a node; any statement can be cancelled; a garbled message loses nothing | A10, A14, promises | `node-died`, `node-panicked`, for this load only |

## Outcomes
| # | promise | source | check |
| --- | --- | --- | --- |
| P42 | Success means committed once. 40001, and any error not in P43, means not applied, now or later | I, A4 | `G1a`, `duplicate`, `lost-write` |
| P43 | Only 40003, class 08 or 57P, or a lost connection leave an outcome unknown, and only once a commit was sent | I | `G1a`, `unretryable-error` |
| P44 | 40P01 comes only where PostgreSQL too would deadlock; conflicts, failover, moves and overload each have a message | I, contention | no |
| P45 | A transaction id is never given twice; `pg_xact_status` is true, final, and soon settled | I | `xid-reused`, `status-wrong`, `status-unresolved` |
| P46 | That answer is kept for an hour, then NULL; an idempotency key is kept for 24 hours | I | only for the length of a run |
| P47 | At most one transaction commits with an idempotency key, and RK001 proves that one did | I | `applied-twice`, `false-RK001` |
| P48 | A request waits a bounded time: 10 s without a leader, 30 s for a commit, 1 s at a node that is cut off | I, sessions | `unanswered` (90 s); `slow-refusal` (5 s at a node that is cut off) |

## Service
| # | promise | source | check |
| --- | --- | --- | --- |
| P49 | A partition serves while a majority of its replicas are up and caught up, also with one link or one zone cut **[T5]** | I, promises | `unavailable`: no commit in 16 s of such a fault |
| P50 | Commits resume within 2 s of a node's loss, at p99; a short cut fails nothing; no move holds a tenant up for over 100 ms | promises | no |
| P51 | After a fault heals every node catches up, every tenant commits, every move ends and no lock is left | promises | `no-recovery`, `move-never-ends`, `lock-left` |
| P52 | Once a node is `up`, the next may safely go | I | the next fault waits for nothing else |
| P53 | Wherever it waits for a person, the error, `fleet status` and an alert say for what; `fleet forget` needs no directory | I, operating | only that `forget` works |
| P54 | The shared address and the API outlive any one process; each node's address serves every tenant | I | all are used; `no-recovery` writes through each at the end |
| P55 | With the control plane, the root or another cell down, existing tenants go on, and logins work | A12, cells | only as faults fall |
| P56 | A session survives the loss of any node but its own, with its settings, prepared statements and temporary tables, unless it holds advisory locks | sessions | `session-lost`, `session-state-lost` |
| P57 | A node that is told to stop lets short transactions finish, and serves until resolvers have forgotten it | promises | *term*, for safety only |
| P58 | A database's name never changes and leads to its leader; a node that is cut off answers SERVFAIL, ends sessions that came by the name, and refuses new ones | I, A15, sessions | `name-wrong`, `cut-off-node-answers` |
| P59 | A connection is retired only between transactions, if it came by the name and has no state, in a way that its pool absorbs | connections | `session-lost`, and P1 to P4 on such connections. Not pgx's or tokio-postgres's way |
| P60 | `/healthz` depends on no other node; `/readyz` fails on one that is cut off | operating | `cut-off-node-answers` |
| P61 | Any node serves any database and answers any call, and lists cover all cells. A tenant that changes cells keeps every promise and its sessions; no two cells have one tenant or name | cells | *move-cell*, `false-refusal`, `session-lost` |
| P62 | Cells find each other again, and go on repairing and packing without the root | promises, cells | no |
| P63 | A drained node can be switched off; `local add` brings nodes in; an order that is unsafe or does not fit is refused | I, deploying | *drain*, `move-never-ends`. Not `local add` |

## Backups and upgrades
| # | promise | source | check |
| --- | --- | --- | --- |
| P64 | A backup is one instant, also in mid-move, and has every commit acknowledged before it was asked for | backups | a restored copy is a reader in the graph, and must keep every law: `backup-` findings |
| P65 | A listed backup restores, however busy the fleet; a backup or restore is finished whatever crashes, and is not served before | backups | `restore-failed`, `backup-` findings |
| P66 | A restore has the tables, indexes, views, sequences, idempotency keys, size, rate and partitions | backups | `backup-` findings, for tables, indexes, sequences and keys |
| P67 | A damaged, unfinished or newer backup is refused; another cluster can restore one; only those beyond `--keep` are removed; the schedule is kept | backups | no |
| P68 | Old and new builds work together; a format comes into force only once all read it; a later one is refused, and every earlier one is read | formats | no: there is one format. *term* restarts nodes as an upgrade does |

## Tenants, security and operating
| # | promise | source | check |
| --- | --- | --- | --- |
| P69 | A password opens one database, and SQL reaches no other's rows, locks, sessions or catalog | I, security | `cross-tenant`, `garbage`. Rows only |
| P70 | A customer's token reaches only its own; a read-only one changes nothing; the API needs a token; quotas hold | security, operating | no |
| P71 | Links are private and authenticated; strangers cannot get in, keep a tenant out or take a node's time | security | no |
| P72 | A retired password, revoked token or replaced secret opens nothing, also on an old disk; each is replaced without a restart **[T8]** | security | no |
| P73 | A suspended database has no sessions and takes no login, also at a node that restarts or was cut off **[T8]** | operating | *suspend*, `suspended-but-open` |
| P74 | No log, file or argument holds a credential or a row; the audit log has every call and outlives `kill -9` **[T4]** | security | no |
| P75 | DNS input harms nobody, and no answer shows which databases exist | promises | no |
| P76 | A tenant within its rate never waits to begin; beyond its share it waits, and then gets a retryable error that says why | shares | no |
| P77 | Memory, connections and old snapshots end at a tenant's share; past its size it gets 53100, and can still read and delete | shares | no |
| P78 | The counters of `db show` only grow, and count what they say | I | `counter-fell` |
| P79 | Usage is never counted twice and never falls; a minority of wrong clocks changes no bill **[T4]** | operating | no |
| P80 | The autopilot relieves full and slow nodes, keeps an operator's order, takes no advisory lock away, and does not churn | packing | no |
| P81 | A command that fails exits non-zero with one line and changes nothing; all take `--json`; a database is created once; `init` founds once | I, promises | no |
| P82 | `local up`, `start` and `status` return as described; `--disk` keeps real flushes; `make demo` and `make test` work on a fresh Debian | I | only the `local` commands |
| P83 | An idle tenant costs no thread, timer, heartbeat or file; a statement at its anchor costs one round trip and one log entry | A8, A11 | no |
| P84 | The commands and fields of I exist. At 371472b `db undrop`, `db import`, `db restore --at` and `db split --force` do not | I | those that this check uses |

## Limits that take back a promise
| | the limit | takes back |
| --- | --- | --- |
| T1 | R, I, operating: an empty disk beside a snapshot of another's volume (or an `rsync` over it) "may lose commits", with no command and no warning | P1 (two of 80 nodes are a minority), P7, P8 |
| T2 | I, operating: with three replicas, two lost disks lose commits. `fleet forget`, the only way on, loses those that only the forgotten node had | P1, P7, P8 |
| T3 | operating: after such a loss a split database may show "half of a transaction". A salvaged directory no longer lists some databases, and operating.md says both that their replicas are kept and that they are erased | P2, P8 |
| T4 | security, operating: the audit log is not flushed and is lost with its disk; up to half a minute of usage, or more, goes uncounted | P8: neither can be recomputed |
| T5 | R, I: a node that restarts while another is away stops their partitions until a person acts, though a majority is up with all its data. A dead zone is not rebuilt without one. cells: lists, and customers' creates and resizes, fail while any one cell is down; bugs/early.md: two cells may stay apart for good | P9, P10. P6 allows the wait |
| T6 | compatibility: sizes and row counts in the catalog, and "relation does not exist", are not serializable (promises.md says that a missed name is) | P2, P3 |
| T7 | compatibility, shares, connections: a move or failover ends a session that holds an advisory lock, or came by the name, with 57P01; a commit may end in 40003; a reader may get 53000. None is retryable as it stands, and a lone statement's unknown outcome can never be settled | P4 |
| T8 | security, operating: a node that is cut off, or whose peers are as far behind, accepts a retired password, lets a revoked token read, and ignores a suspension. sessions: `pg_stat_activity` and `pg_locks` leave out a silent node "without a warning" | P6, P7 |
| T9 | bugs/early.md: on a starved machine a split kept statements waiting for over 90 s. operating: a transaction of over five seconds is aborted by a split | P11 |
