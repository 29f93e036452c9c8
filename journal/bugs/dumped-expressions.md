# A dump gave back expressions that failed, or meant something else

**How it showed.** `nextval` within `trim` or `CASE` was dumped by the sequence's oid. `AT TIME ZONE` lacked its parentheses, so its table was not restored. IN over rows became
ANY of records, to which NULL is a value. A column of `regclass` could not be loaded again.

**Cause.** Each form had its own spelling, or was shown as it is stored, and nothing checked the result. COPY FROM read `regclass` only as a number.

**Fix.** What was spelled is bound again and compared with the stored expression (`expr/equivalence.rs`). If they differ, the whole is shown as it was written, in parentheses.
Either way, oids are replaced by names afterwards, wherever the binder found them. COPY FROM looks names up, and `pg_depend` lists the relations
that a default or a check names, so that they are restored first.

**Test.** `dumps::what_a_dump_restates_means_what_it_did`.

**Cost.** `pg_get_expr` parses and binds each expression twice more. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, some 100 forms of expression as generated columns, indexes, defaults and
views, before and after a dump, and `ON CONFLICT` on seven restored indexes. No dump failed or changed an answer.
