# One line for each function

**Problem.** Applications expect several hundred of PostgreSQL's operators and functions, with its
result types, and drivers depend on its choice among overloads (`$1 + 1`, `varchar = 'x'`). The list
will keep growing, so an addition has to be one entry in one place.

**Options.** None but the chosen one was built, so there are no timings.
- An enum of functions, matched in the binder and again in the executor: two places for each, and
  the typing rules get approximated case by case.
- PostgreSQL's `pg_proc.dat`, bound to bodies by name: exact, but it lists 3,000 functions, mostly of
  types we lack, and puts a signature far from its body.
- **Chosen:** a signature in text beside a plain function pointer, and the manual's resolution steps
  written once. The price is that a typo is found when the registry is built, not by the compiler;
  every test builds it.

Integers of all widths share one representation, so mixed-width comparisons are entries of their own
with no cast, and an index on the narrower side stays usable. A comparison is data, not a pointer: the
planner can read it, and it is exactly the order of values. An aggregate's partial state is an ordinary
value, so that it can later be spilled, or merged across partitions, with no format of its own.

**How it was checked.**
- 785 calls whose answers (type, and text or SQLSTATE) were recorded from PostgreSQL 15. On the first
  run 11 differed. Five were ours (three SQLSTATEs for a NULL key in JSON, one in `date_trunc`, and
  `to_char(0.5, '.99')`). Two were the test's, which fed aggregates no row. Four calls were rewritten:
  two meant the `bit` type, which we lack; one was folded by PostgreSQL's parser; and `cbrt(27)` is
  3.0000000000000004 there and 3 here, a difference between maths libraries that remains.
- The 714 entries without polymorphic types were compared once with `pg_proc` and `pg_operator`. 710
  are there, all with our result type; the other four are variadic, and listed otherwise. Five differ in
  a flag: `age(timestamptz, timestamptz)` is stable here, since it reads the zone; `convert_from` and
  `convert_to` are immutable and `pg_is_in_recovery` stable, since their inputs never vary here; and
  `format(text)` is marked strict, which is how it behaves.
- Every entry is called with up to 1,500 combinations of extreme values. Run once with overflow checks
  on, that found no panic, but two slow refusals: a numeric power computed thousands of digits before
  it overflowed (4 s for its sweep), and `array_fill` built 64 MiB before it gave up (up to 3.8 s).
  Both now refuse first.

**Regular expressions.** A call cannot be cancelled midway and tenants share threads, so a backtracking
engine was ruled out, and with it back references and lookaround (0A000). `regex-automata` prefers the
first alternative where PostgreSQL prefers the longest match: `substring('abcd' from 'a|ab|abc')` would
be `a`. A second, anchored pass finds the longest. Groups inside that match still go by Perl's
priorities, which can differ from PostgreSQL's when alternatives overlap or greedy and lazy quantifiers
mix. LIKE and `jsonb @>` are quadratic at worst, so they count their steps and stop with 54000.
