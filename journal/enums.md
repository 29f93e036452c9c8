# Enums: a value carries its rank and its label

**Problem.** An enum is ordered as it was declared and shown by its label, and both can change. The `value`
and `function` crates know no catalog, and nor does a filter that is sent to another partition.

**Options.** Weighed on paper; only the last was built.
- *The label alone,* as text with a check. `ORDER BY`, `min` and every index would be in the wrong order.
- *A number alone,* as PostgreSQL has it, with labels looked up on the way out. `regclass` works so here, and
  shows the cost: every road to text (rows, arrays, JSON, COPY, error details) needs the catalog, and two of
  them still show numbers. For `regclass` that is a curiosity. For an order's status it is a wrong answer.
- **Chosen:** *both.* Keys hold the rank, and cells the rank and the label. Only the four roads *in* need the
  catalog: literals, parameters, COPY and casts from text.

It costs the label's bytes in each row, and `RENAME VALUE` rewrites the tables that hold the type. `ADD VALUE`,
which is what migrations do, changes no row: ranks are spaced, and a new label takes one from the gap.

**Names.** A type is a small `Copy` value, so an enum's is its oid, and prints as `pg_enum."16390"`. That is
also a name that the binder accepts. So defaults, checks and views keep their types in that form and survive
a rename, and one function puts real names into whatever goes to a client.

**What failed.** Pinning those names in a view's text also used the positions of the names in an index's
predicate, which had been bound along the way, and overwrote `WHERE`. `enums.slt` has the case.
