# Small differences from PostgreSQL 15.20

**How they showed, and their causes.**
- `to_char` scaled a `real` in double precision, put `S` after the digits of `V`, and lost a closing sign when a float had fewer decimals than the template. Its `L` ignored `lc_monetary`.
- An index on a call of one's own function was named `expr`.
- `application_name` was kept at any length and with any character.
- An `ALTER TABLE` that changed nothing, as `ALTER COLUMN TYPE` to the same type, passed a pending check or a cursor. Only changed tables were asked.
- A column's date beyond the year 294276 gets 22008 when compared with a timestamp, since it is cast first. A cast that saturates was tried in b00811dc, and undone: it made a timestamp that its own type refuses, which `NULLIF` let out.
- A JSON path's regular expression was checked only when it was used. `pg_opfamily` and `pg_amop` were empty.
- No `OR` went past a barrier, since an arm that fails tells of the arm before it. So a view compared texts without a collation in rows that PostgreSQL never reaches (`make compare`, seed 23).
  Now one passes if nothing in it can fail. So do `CASE`, `COALESCE` and `NULLIF`.
  That was only the first of that seed's queries. Later ones read the view though a condition elsewhere could not hold: `7 NOT IN (p, NULL)`, a row with a constant that `IS NULL`, `EXISTS` or `IN` of a subquery that is known to be empty.
  The planner now sees those, and reads no side of such a join. Which rows reach a failing comparison still depends on the plan, as in PostgreSQL. To test it last of all would show a barrier's hidden rows to the query's functions.

**Test.** `corrected_results.slt`, and the ends of `tables_in_use.slt`, `own_orders.slt` and `rookery/hidden_values.slt`, in `tests/sql`.

**Not followed.** After `ALTER COLUMN TYPE` of a foreign key's column, PostgreSQL drops the checks that were pending at its other end. A transaction that deleted a parent, and then gave the child's column its own type again,
committed an orphan there. Rookery gives 55006.

**Cost.** A comparison of a date with a timestamp is a call more. Not measured.
