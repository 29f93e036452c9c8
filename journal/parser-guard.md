# Keeping deep and wide statements away from the stack

**Problem.** `1+1+1...` makes a tree as deep as the text is long. The C parser, the protobuf decoder,
`clone`, `drop` and the binder all recurse over it, and one overflow ends every tenant's process.
prost's own limit of 100 messages is safe, but refuses about 50 additions.

**Options.**
1. *Predict the depth from tokens.* `AND` is flat except after `BETWEEN`, `CASE` is a bracket except
   as a label, and `UNION` chains across commas. An estimate tight enough to protect the binder and
   loose enough for 5,000 `OR` terms would have been a second grammar. Not built.
2. *Measure the decoded tree.* Too late: decoding is itself the recursion.
3. *Measure the encoded tree* in a loop, without its schema, and keep a loose bound on tokens for the
   C parser alone. Chosen: the depth is a fact, whatever syntax produced it.

**A wrong guess.** We expected the C library to overflow while writing its tree, as reported against
earlier versions. Version 18.1 checks its stack there. The bound on tokens stays, because the grammar
calls `exprLocation` when it reports some errors, and because the tokens bound memory.

`pg_query::parse` offers no place for the check between encoding and decoding, and drops the position
of errors, so `grammar.rs` calls the C function directly. `tests/limits.rs` drives twenty kinds of
nesting to 200,000 levels on three quarters of a task's stack.
