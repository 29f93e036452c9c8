# An import computed otherwise than its source

**Found by.** Independent tests of imports.

**How it showed.** From `LOCALE 'C'`, `lower('É')` changed, and a generated column with it stopped the import, as did a `tsvector` from PostgreSQL 18.
Materialized views were filled in UTC, even those that were not populated. A function that named no schema failed the import late, and a line of a
body could be cut out.

**Cause.** The locale C was taken for C.UTF-8. All statements ran under the settings that make both sides write values alike. The dump was split into
lines with no regard to quotes.

**Fix.** A database can have the locale C, from format 9 on. Rows, indexes and views are made under the source's search path, and views under its
other settings too. A generated `tsvector` is not compared, and the command says so. PostgreSQL's scanner finds the quotes.

**Test.** `letters_have_the_case_that_they_had_at_the_source`, `a_materialized_view_that_is_not_populated_stays_so`,
`functions_and_views_are_run_with_the_search_path_and_the_zone_of_the_source`, `no_quoted_text_is_taken_for_a_line_of_the_dump`.

**Cost.** An import from the locale C needs `fleet upgrade`. In such a database `ILIKE` and regular expressions use no trigram index.
