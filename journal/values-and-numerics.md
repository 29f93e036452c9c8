# Values, and a numeric of our own

**Problem.** Every cell that a statement touches becomes a `Value`, and order processing is mostly
money, so both have to be cheap, and must still give PostgreSQL's answers to the last digit.

**A value does not know its type.** The integer widths share one variant, and so do the floats, the
strings and the two timestamps. The plan knows the type, so widening casts vanish and one key
encoding serves all integers. The price is that writing a value needs its type too. A value is 32
bytes; an `i128` is held as two halves so that its alignment does not make that larger.

**Numeric** is a coefficient and a scale, in an `i128` where that fits and a `num-bigint` where not.
`bigdecimal` was not tried: every rule of scale and rounding has to be PostgreSQL's anyway, which
leaves only its integer. One run of two million operations on 12345.67 and 0.0825, on a busy machine:

| | ours | bare `BigInt` |
| --- | --- | --- |
| add, aligning the scales | 14 ns | 36 ns |
| multiply | 14 ns | 15 ns |
| divide | 64 ns | not measured |

So the inline path wins on sums and, against my guess, hardly at all on products.

**Checked against PostgreSQL 15** with 745 chosen expressions and 69,956 random ones (arithmetic,
casts, floats, intervals, zoned timestamps), comparing text, binary form, SQLSTATE and message. All
agree now; the chosen ones and a sample of the rest are in `crates/base/value/tests/answers`. The first
run had 210 differences, from five causes:
- I guessed that the standard library's shortest float digits were PostgreSQL's. It breaks ties
  upward (26865.313) where PostgreSQL goes to even (26865.312), so we use `ryu`.
- Infinite numerics have a scale of 32 on the wire.
- An interval may not have both fractional seconds and milliseconds.
- ISO intervals have a positional form, `P0001-02-03`.
- The least 64-bit number of microseconds overflowed before its sign was applied.

**Short input can stand for a huge value** (`1e131071`, or nested records, whose quotes double at each
level). PostgreSQL would lose one backend; we would lose every tenant's. So arrays read from
clients, the numbers in a jsonb, and the depth of JSON and of records each have a named limit.
