# Lifting literals into parameters

**Problem.** `pgbench -M simple` and psycopg2 write their values into the text, so no two statements
are alike and a cache keyed by text never hits. PostgreSQL's parser, with its tree crossing to Rust
as protobuf, then runs for every statement, once at the gateway and once at the leader, and the plan
cache misses as well.

**Measured** with `cargo run --release -p rookery-syntax --example parse_cost` (100,000 texts each,
one thread, on a machine that was busy with builds; one run):

| pgbench's statement | parsed as written | lifted | the same text again |
| --- | --- | --- | --- |
| `SELECT abalance ... WHERE aid = 7` | 7,806 ns | 333 ns | 31 ns |
| `UPDATE pgbench_accounts ...` | 8,858 ns | 414 ns | 34 ns |
| `INSERT INTO pgbench_history ...` | 10,785 ns | 704 ns | 34 ns |

That is 15 to 23 times less, before counting the binding and planning that are saved too.

**Who decides what may be lifted.** The first plan was a lexer with rules of its own: not after
`ORDER BY`, not after `interval`, not inside a type's parentheses. It was dropped unbuilt, since a
list of exceptions is wrong for any syntax that its author forgot, and the mistake is a changed
answer (`ORDER BY $1` sorts by a constant). Instead the lexer only finds literals. The first text of
each shape is parsed for real, a walk over its tree marks the constants that stand in places known
to be safe, and the marks are cached. Forgetting some syntax now costs a cache miss. The tree also
settles whether a minus is a sign, because PostgreSQL places a folded constant at its minus.

The price is a second parse of each new shape, and a second lookup for each statement.

**Left in the text on purpose:** select lists, `LIMIT`, `LIKE` patterns, strings passed to functions,
and statements with more than 1,024 literals.
