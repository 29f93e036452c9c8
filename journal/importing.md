# An import runs in the command

A customer could move in only by stopping for a dump and a restore. The choices were made on paper.

**In the nodes, or in the command?** A job in the nodes goes on with nobody there. But the directory would store the source's password, and a node would connect wherever a customer
says, which needs a guard on addresses that holds against names which change. In the command, neither exists. The price is that it has to keep running, and that rows pass through its machine.
Its state is in the two databases, so any machine can take over.

**The replication protocol, or SQL?** The driver has no replication mode, and so no snapshot that is exported with the slot. Instead each table has its own snapshot, and a change is skipped
if that had its transaction. That also lets the copy go on table by table. Each peek decodes the log again from the slot's restart point, which was not measured.

**When to compare.** Ten million rows cannot be compared in a stop of ten seconds. So they are compared while the source is in use: the new database takes exactly the commits of one snapshot,
in a transaction that it rolls back. After the switch they are compared again, from a snapshot, while clients already write.

**Foreign keys and triggers come last.** The source's changes hold their cascades and effects already. `NOT VALID` makes a key cost nothing in the stop.

One run of `scripts/import-under-load`, a quick build on a busy machine: scale 100 under 500 tps, with the importer killed twice and the leader once. It had copied, compared and caught up
after 103 s. Clients could write again 1.2 s after `--finish` began, and both sides were equal.

Wrong guess: that `pg_dump --schema-only` has all but the tables' rows. It leaves materialized views empty.

## Keeping the source read-only
`default_transaction_read_only` is only a default, and [lib/pq overrides it](bugs/import-left-its-source-writable.md) in every transaction. The choices were made on paper.

| way | why not |
| --- | --- |
| revoke `CONNECT`, or the privileges to write | the application is often the owner, and the import needs the owner's login to go on after a failure. A superuser ignores both |
| `ALLOW_CONNECTIONS false` | it binds all, and stops every kind of write. But it cannot be set from within the database, nobody can read there or compare, and the import cannot come back |
| `CHECK (false) NOT VALID` | it stops no `DELETE` |
| a trigger on each table, **chosen** | it binds every role, and with `ENABLE ALWAYS` a session that poses as a replica. It stays behind |

The triggers read the database's setting. So the way back that 0.3.0 documented, which resets only that, still reopens the source. Revoking `CREATE`, or the use of sequences, would have broken it.

What is left needs rights that an owner lacks. Only a superuser can refuse DDL or large objects, and whoever can alter a table can also drop its trigger. `nextval` fires nothing.
The last comparison covers the schema and the sequences, but ends with the command.

## Settings that only a file has
PostgreSQL lists a setting such as `app.vat` nowhere: not in `pg_settings`, `SHOW ALL` or `EXPLAIN (SETTINGS)`. It can be read by its name, and found in `pg_file_settings`, which an owner may not read.
`pg_stat_statements` has the application's queries without their literals, so without that name. Refusing every import by such a role would refuse the one that the manual asks for. So the import says that it could not look, and [the bug stays open](../docs/known-issues.md).
