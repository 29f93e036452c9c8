# SQL/JSON gave other answers than PostgreSQL 18

**Found by.** An independent test.

**How it showed.** `JSON_EXISTS` was false if a later item had an error, `.datetime()` lost its offset, `RETURNING interval day` ignored its fields, and `ABSENT ON NULL` kept a null of `jsonb`. An unread column of `JSON_TABLE` raised no error, and a `DEFAULT` failed where it was not needed.

**Cause.** The syntax came down to functions that found all items, made text of them, and took the defaults as arguments.

**Fix.** A lax path stops at its first item, also for `jsonb_path_exists`. An item is converted by its kind, under the result's modifier. The set function tests the columns that can fail, and a computed default stands under a `CASE`. What PostgreSQL refuses is refused only in new text, so stored views still bind. [Stored results](../corrected-results.md) are checked.

**Test.** `rookery/newer_sql.slt` and `corner_answers.slt`. About 1,850 generated and written calls were compared with 18.

**Cost.** A computed default has its path followed again, and so has a column with `ERROR ON ERROR`. PostgreSQL's `DEFAULT true` that returns the text `false` is not copied.
