# Functions and triggers

A function's statements run inside another statement, which until then was alone in its transaction.

## What the outer statement sees
A statement must not see what its own functions and triggers write, and each of their statements must see all that came before it.

| option | cost |
| --- | --- |
| A stack of layers of writes in `kv::Transaction` | every read of every transaction, at every partition, and a new message between them |
| **Before-images, as cursors already have** | nothing, until a function writes beneath a statement that is still reading |

So an inner statement is an ordinary one, and the outer becomes a cursor for a while (`routine/nesting.rs`). A function that is not volatile
begins no statement, so it sees what its caller does, and nothing beneath it may write.

## Two ways to lose an update
- An `UPDATE` locks only the columns that it reads or sets. A trigger may set any, so a table with row triggers has all of them locked (TRIGGER-1).
- A statement writes a row from the copy that it read. If a function has changed that row meanwhile, the copy is stale. That is an error, 27000, as in PostgreSQL.

## A parser of our own
`pg_query` can parse PL/pgSQL, but gives JSON that leaves out the variable of a `RETURN`, which block declares what, aliases and the modifiers of types.
It has no catalog, so it takes every unknown type for a record, and refuses one in another schema. `syntax/plpgsql` is a recursive descent over the tokens,
and hands each piece of SQL to PostgreSQL's parser. So what is missing is refused when the function is created.

## Names
A body is text, and its names are looked up when it runs. A default, a check, an index, a view and a trigger's condition keep the oid of each function that they call, so they follow a rename.

## Ends
A loop pauses as any long computation does, so it can be cancelled and takes only its database's share. Depth and steps are limited too, and no handler catches the end of the steps.
A handler cannot catch 40001 either: the transaction's locks are gone by then.

## TPC-C as five functions
`WAREHOUSES=4 scripts/shops tpcc --shoppers 32 --checkouts 32000 --kinds postgres,whole`, on the shipped build of 1de146b7. Each side has three copies on the same 8 cores, a round trip of 1 ms and a flush of 2 ms.
Each run loads new data, and they took turns.

| tps | first | second | third |
| --- | --- | --- | --- |
| PostgreSQL 15 | 762 | 917 | 852 |
| Rookery | 937 | 1,636 | 876 |

No transaction failed, and the twelve consistency conditions held after each run. So it is at least level, but the spread says more of the machine, whose load was 60 to 100, than of either.
With four warehouses, which is all that the disk had room for, both sides probably wait for rows and not for CPU. The inputs are uniform, and a split tenant was not run.
The first run also broke the harness's limit of 10 s on a statement, which then still counted the load and the check. The check took 8 to 18 s, against PostgreSQL's 2.
