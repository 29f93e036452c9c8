# Nine corners gave neither PostgreSQL's outcome nor 0A000

**Found by.** An independent test.

| how it showed | cause | fix |
| --- | --- | --- |
| `'literal' LIKE` a `citext` heeded case in a view, an index or a check | stored text kept its former meaning, and new text was taken for that | it ignores case everywhere, and [what is stored](../corrected-results.md) is checked |
| one's own `min(bytea)` was not called | the built-in one, which PostgreSQL 15 lacks, came first | one's own prevails |
| a temporary table hid no system table | `pg_catalog` was searched first | the temporary schema is, unless the path names it |
| `SET DateStyle = 'default'` ignored the database's | it took the built-in style | it takes the session's first |
| `EXECUTE` took `true` for an integer | its arguments went as casts | they must pass as assignments |
| an HNSW index on a cast admitted other dimensions | an index without entries computed nothing | its formulas are computed for each row, also when it is made |
| `ON CONFLICT ... WHERE state = $1` got 42P02 | the clause was bound as an index's predicate | the arbiters are chosen at each run |
| `ARRAY[ARRAY[]]::int[]` and a subscript of an `hstore` got wrong errors | neither was foreseen | both work |
| `CREATE FUNCTION json_exists` got 42601 | the grammar is that of a later PostgreSQL | a text that fails is parsed again with those words as names |

**Test.** `corner_answers.slt`, `rookery/vector.slt` and `the_default_style_of_dates_is_the_one_that_the_session_began_with`.

**Cost.** A write computes the formulas of BRIN, GiST and HNSW indexes. The arguments of `EXECUTE` are bound twice.
