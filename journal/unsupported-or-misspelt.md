# Telling what we lack from what is misspelt

**The problem.** A client that gets 42883 or 42704 looks for its own mistake. One that gets 0A000 knows that the server
lacks something. PostgreSQL's regression scripts showed that we gave the first for much that PostgreSQL has: `jsonb @?`
alone 110 times, and `width_bucket` over an array, `nummultirange` and `max_stack_depth`.

**What we had** was a hand-written list of about 50 names and prefixes. It was wrong both ways. It knew no operators, no
settings, and no missing overload of a function that we do have. And `pg_*` made every slip of the finger "unsupported".

**Options.**
- *Every name, without signatures.* It cannot tell `length(1)`, which PostgreSQL refuses too, from `array_fill` with
  three arguments. Not built.
- *PostgreSQL's signatures as overloads without a body,* taking part in every choice. This alone would also be exact where
  PostgreSQL finds a call ambiguous because of a type that we lack: `trunc('1.5')` is 42725 there, and 1 here. But every
  call would pay for it, to turn some working statements into errors. Not built.
- *PostgreSQL's signatures, asked only after our own choice has failed.* Chosen. A call that succeeds pays nothing, and the
  lists say nothing of what we have, so adding a function never touches them.

The lists are the answers of three queries, in `crates/query/function/src/absent`, and a test asks them again of a real server.
Grouping names by their parameters keeps all functions and operators in 535 lines.

**What the lists were also good for.** Calling every listed signature with a few values of each type on both servers
(21,273 calls) found what the regression scripts had not: `pg_typeof('x')` said `text`, and `oidvector` could not be compared
with a literal. Random templates for `to_char` and `to_timestamp` showed that the scripts' examples were instances of
rules: PostgreSQL counts the blanks that it has skipped and lets them stand for literal text, and its text of a number
ends where the digits run out.

**IntervalStyle was not only output.** It makes casts between intervals and text depend on the session, so they can no
longer be folded into a plan or stand in an index. And under `sql_standard`, `'-1 2:00'` is *read* differently. Such a
literal is now read when the statement runs, and respelled without ambiguity before it is stored in a default or a view.
