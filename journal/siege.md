# The siege

**Problem.** An outside check harmed a node with 20 of 63 attacks, and said that others would be tried. `make fuzz` sends one excessive
statement at a time, allows a node 3 GiB, and does not time the neighbour, so it had found none of them.

**What was built.** `rookery-bench siege` starts three nodes of 2 cores and 1 GiB, with one leader for a neighbour at 100 tps and an offender
on a plan of 10. The attacks are data (`bench/src/siege/attacks.txt`), and so is the grammar of the generator, which takes its functions from
`pg_proc`, so that a new one is tried without anyone remembering to. A generated statement stays in the short form that attacks are
written in, and one that does harm can be pasted into a file for `--attacks`.

Choices that a reader might have made otherwise:

- *Harm includes a figure.* An attack lasts 5 s, so one stall of about 100 ms breaks the p99. That is stricter than a long window,
  and it shows onsets and endings, which a long one hides. Each trial first measures the neighbour alone for 2 s.
- *40001 passes only if it says that the database is overloaded,* which the interface promises. Attacks on locks name what else they allow.
- *Offenders and strangers have the neighbour's address.* In the second and third runs below they had their own.
- *The autopilot is off,* or it would lead the two apart.

**Measured**, one run each, several at once on a shared machine with a load of 25 to 95, and with the data in memory. The first has fully
optimised binaries. In the others `sql` and `function` were optimised less. Each trial is counted under its worst harm:

| | e1f23b6 | with budgets and [large rows in pieces](large-rows.md) | with the last two cures below |
| --- | --- | --- | --- |
| trials | 189 | 194 | 193 |
| a node passed 3 GiB | 17 | 0 | 0 |
| a node passed its memory by a tenth | 27 | 0 | 0 |
| the neighbour had errors, or `/healthz` failed | 13 | 0 | 0 |
| the offender had no clear answer, or honest work failed | 12 | 0 | 0 |
| only the neighbour's p99 passed 50 ms | 44 | 44 | 31 |
| of all these, it passed 1 s | 39 | 1 | 0 |

A few attacks were added or mended between the runs. In the second, ten trials in a row had a quiet p99 of 23 to 178 ms.

**What it found, beyond the issue's list.** [Large rows](large-rows.md). Half a row sent before an error, and the cost of freeing locks
([bugs/early.md](bugs/early.md)). Clients evicted from the lobby without a word. Eight tenants, each running up no debt, who together stopped a node for 5 s with
small changes of their schemas. And two things that showed only once the report said *when* the slowest payment was due:

- *At 0.0 s.* A node learned that it had a crowd at its watch's next round, up to 50 ms after the offender's first statements. It now
  knows when the second tenant's share is made.
- *At 5.0 s.* The offender's sessions were cancelled together, and each freed its sort on a worker, outside any budget. Large transactions
  are now freed one at a time, where the watchdog sees them.

**A wrong guess.** Bulk writes stalled the neighbour after 3.2 s three times running, which looked like a timer. None was found, and the
stall did not stay there.

**What still did harm** was latency alone. The third run left out `snapshots`, which had passed in the one before. Its quiet p99 was 11 ms at the
median. How much of what follows is the machine is not known, since the list differs from run to run. The p99, in ms:
`cpu.endless_series_of_many_tenants` 174, `memory.sorts_of_many_tenants` 148, `mix.4` 136, `mix.2` 109, `parsing.long_identifier` 90,
`session.cursors_before_a_write` 89, `cpu.endless_series` 85, `writing.log_bytes` 78, `strangers.silence` 76, `copy.large_messages` 76,
`session.portals` 73, `mix.0` 72, `connections.idle` 69, `session.writes_under_savepoints` 68, `catalog.versions` 68,
`protocol.small_unfinished_messages` 67, `session.portals_of_arrays` 67, `cpu.regular_expression_of_many_tenants` 66,
`connections.idle_of_many_tenants` 64, `session.small_prepared_statements` 63, `protocol.large_parameters` 62, `mix.6` 62, `cpu.json_containment` 62,
`writing.tombstones` 60, `cpu.just_under_a_turn` 58, `cpu.arrays` 56, `mix.8` 56, `planning.constants` 56, `planning.joins` 51, `locks.advisory_queue`
51, `cpu.recursion` 50. Attacks by many tenants at once recur, and so do floods of connections, `writing.tombstones`, `copy.large_messages` and
`catalog.versions`.

## Which of those were real, and what bound them
About a third of those tried failed again on reserved cores. Profiles of the moments when the neighbour waited showed five kinds.

| kind | what bound it | cure |
| --- | --- | --- |
| many tenants begin at once | 64 statements each got 4 ms, in order of arrival, before any counted as long | heavy tasks are *deferred* behind ordinary ones, and kept from one worker (`node/src/threads/scheduler.rs`) |
| many threads overrun | 96 tenants' regular expressions stalled a node for 1.5 s, and cost it its leaderships | they take turns, and the rest sleep at a checkpoint (`node/src/threads/watchdog.rs`) |
| many locks end | each key was removed under the leader's mutex | they stop counting at once, and are swept later (`transaction/src/locks/stale.rs`) |
| huge messages | a read went on for tens of milliseconds, and starting a new worker waited for memory being handed back | reads yield every 256 KiB, and spare threads stand by |
| logins from the neighbour's address | one line for all suspects, and a refusal for rate counted as a failure | the lobby has a group for each database (`auth/src/preauth.rs`) |

**Tried, and worse.** Neither was kept in the history.
- *Huge pages for blocks over 8 MiB,* so that freeing one is quick. The p99 under huge messages went from about 50 ms to 410 to 650,
  probably because each fault first had memory compacted.
- *Linux's idle class for overrunning threads,* in place of pausing them. The 1.5 s above was with it. A thread that is preempted
  inside the allocator or the kernel keeps its lock until all its peers have run.

**A wrong guess,** that all of the delay was the node's. With two cores, the load generator's own offenders hold up its neighbour: four attacks
with huge messages gave 57 to 64 ms, and 27 to 45 when it could also use the idle third node's cores.

**Measured** on an idle machine, four sieges side by side, optimised, with the data in memory, once each:

| | with part of the cures, and two cores for the generator | with all, and four |
| --- | --- | --- |
| trials | 204 | 206 |
| the p99 passed 50 ms | 8 | 6 |
| the worst p99, ms | 550 | 94 |
| other harm | the neighbour's logins evicted once; a statement hung twice, by a bug in a cure | none |
| the median p99, quiet and attacked, ms | 6.9, 11.5 | 7.1, 11.0 |

**Six still fail,** on latency alone: `parsing.long_identifier` 94 ms, `mix.8` 91, `connections.storm_of_many_tenants` 59,
`session.cursors_before_a_write` 57, `mix.1` 55 and `memory.error_message` 50.4. The first has a demoted thread in the parser on one core and a
reader on the other. The cursors fail when their sessions end, so something is still freed or unwound outside a turn. The largest node had 1,082 MiB.

**Split offenders** (`--partitions 4`). Of 61 trials before the cures, on a busy machine, five passed 50 ms, by up to 113, and nothing else was
wrong. Of 14 afterwards, those five among them, only the cursors did, with 54.

**The generator** found that `to_char` of a time could not be cancelled on a template of 50 MB. Every function was then timed against
`statement_timeout` on 3 MB arguments, and none took over 0.2 s. With the cures it then ran for an hour on the busy machine
(`--generate 3600`, `sql` and `function` optimised less): 255 rounds, no harm, a p99 of 49 ms at worst, and 912 MiB.

**The honest value of 100 MB** is stored and read back in 13 s on an idle machine. It took 99 s on a strained node, where a plan of
10 tps writes 1 MiB a second.
