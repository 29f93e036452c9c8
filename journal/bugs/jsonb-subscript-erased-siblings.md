# Setting a nested part of a jsonb erased its siblings

**Found by.** An independent test of functions.

**How it showed.** `SET lines[17]['count'] = '2'` left nothing but `count` under the key `"17"`. So did a position that was given as text, and the
same in a variable.

**Cause.** The outer parts were fetched with `->`, which finds no key by an integer and no item by a text, so they were made anew. Each outer
subscript was also computed twice.

**Fix.** They are fetched as a subscript fetches them, and each subscript is computed once.

**Test.** `tests/sql/json_subscripts.slt`.

**Cost.** None.
