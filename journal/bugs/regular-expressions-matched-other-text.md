# Regular expressions matched other text than PostgreSQL's, and divided it otherwise

**How it showed.** `regexp_replace('a1b2c3', '.*?(\d).*', '\1')` gave `1` and not `1b2c3`. `^(Mr|Mrs)\s*(.*)$` took `Mrs Smith` apart as `Mr` and `s Smith`.

**Cause.** The engine takes the first alternative that fits. In PostgreSQL the whole pattern, and then each part from left to right, takes the longest or the shortest text that it can.

**Fix.** The engine still finds where a match starts, and the end of a longest one. A shortest match and all groups are found by `function/src/library/string/submatch.rs`, which has PostgreSQL's rules. It is charged
step by step and can be stopped. 6,000 random patterns, each on twelve texts, gave PostgreSQL's matches and groups.

**Test.** `tests/sql/patterns.slt`.

**Cost.** Groups are found by simulating an automaton, twice for each part of the pattern, which is slower than the engine was. Not measured. `~` and patterns with no group are as they were.

**Attacked.** An independent review compared some 5,000 random patterns, with flags, in nine functions, with PostgreSQL 15. The one difference in an answer was older: a
last group under `{0}` was [left out](group-repeated-no-times.md) of the result. Some quantifiers that PostgreSQL refuses, as in `^?`, are accepted. On texts of megabytes, finding groups took 2 to 14
times as long as before, and two patterns that took milliseconds now ran into a timeout of 5 s, as they did on PostgreSQL. An index that 371472b filled kept the old
values, and is now [built again](stale-indexes.md).
