# SKIP LOCKED skipped rows that nobody had claimed

**How it showed.** A cursor `FOR UPDATE` that read the catalog claimed all its rows at the next DDL. And 256 locks on ranges became one span, with the rows between.

**Fix.** A cursor keeps the catalog that it began with, which costs one pointer, and one that locks rows is never read ahead. One owner's ranges are kept in sorted blocks of 64, so 8,192 are searched
in about the comparisons that 256 took. Beyond that, memory must stay bounded, so there is still a span. It keeps digests of what was claimed, and any other row under it is an error.

**Not chosen.** Refusing every row under a span would fail a worker beside a large batch that really has claimed them all. Cutting the row out of the span would give the right answer, but a bulk load
takes no lock for a key under its span, so safety would rest on a list that is not whole.

**Test.** `skip_locked_never_skips_the_rows_between_many_locks_in_silence`, `a_span_knows_which_of_its_rows_were_claimed` and `a_cursor_on_the_catalog_claims_only_what_it_fetches_after_ddl`.
