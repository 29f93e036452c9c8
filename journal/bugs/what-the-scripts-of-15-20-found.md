# Three answers that the regression scripts of PostgreSQL 15.20 found

**How it showed.** `make regress`, with the scripts and the server of 15.20, had eight statements with another outcome. `to_char(2147483647, '9V9')` gave ` ##` where PostgreSQL
gives 22003. `ORDER BY r USING *<` failed with 42809, as if the client had made a mistake. And `ALTER COLUMN a SET (pg_attver = '0/1')`, which a dump may have, was refused.

**Cause.** An integer was shifted as a `numeric`, which does not overflow. Only `<` and `>` were known to order. And the option is newer than 15.18, which was the reference until now.

**Fix.** The factor and the product must fit the integer's type. `*<`, `*>`, `~<~` and `~>~` are refused with 0A000. The option is accepted and ignored, as in PostgreSQL.
The statements after it then showed that a column's option was accepted with any namespace, which is now 22023, and that `attoptions` stays empty. That is not mended: it is one more of the
clauses that are accepted and forgotten, and is listed with them in `tests/regress/known.txt`.

**Test.** `tests/sql/rookery/minor_versions.slt`, the end of `refusals.slt` beside it, and `schema_checks.slt`.

**Cost.** `to_char` of an integer reads its template twice; not measured. Such an overflow is now an error, where it gave `#` or the exact product. PostgreSQL 15.18 gives a wrapped number.

The scripts and the server must be of one minor version. Those of 15.20 crash a server of 15.18, and show its own wrong answers as differences.

**Attacked.** An independent review compared about 45 other statements with 15.18, as it had no 15.20: `V` with each type of number and at its bounds, `USING` in aggregates, windows and unions, and columns' options.
Beside the intended differences, three statements that PostgreSQL refuses are accepted, harmlessly: `USING OPERATOR(public.>)`, an option that is set twice, and `RESET` with a value.
