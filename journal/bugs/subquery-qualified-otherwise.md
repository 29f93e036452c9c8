# A subquery was not recognized as a key if its columns were qualified otherwise

**How it showed.** `SELECT DISTINCT (SELECT a.id) FROM a ORDER BY (SELECT id)` got 42P10, and the like with GROUP BY 0A000.

**Cause.** Subqueries were compared as they were written.

**Fix.** While such a subquery is bound, each reference notes the column that it means, and that takes the place of its qualifier in the comparison (`tree::resolved_outline`).

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** The tree of a subquery under DISTINCT or GROUP BY is written out twice. Not measured.

**Attacked.** An independent review ran forty queries against PostgreSQL 15, most with subqueries that differ only in a qualifier: over outer and lateral joins, `USING`, equal constants, `ROLLUP`, output names in `ORDER BY`, whole rows, `WITH` and windows. None was matched falsely. The query that left `refusals.slt` gets PostgreSQL's answer.
