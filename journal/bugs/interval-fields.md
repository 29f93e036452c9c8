# A column's interval fields were ignored in reading text

**How it showed.** `'30'` in a column of `interval day` was stored as zero, by INSERT, UPDATE, a default or COPY. A dump turned `INTERVAL '30' DAY` into zero.

**Cause.** Only a written cast read the literal with the fields. Elsewhere it was read as seconds, and then cut to days.

**Fix.** `Binder::convert_with` reads it with the fields wherever PostgreSQL does: assignments, defaults, the items of a cast array, and the spelling of any of them. So do COPY and
`json_to_record`. A parameter is read without them, as in PostgreSQL, so a statement in which a lifted literal would be an interval runs as it was written.

**Test.** `tests/sql/interval_fields.slt`, and `dumps::what_a_dump_restates_means_what_it_did` for COPY and dumps.

**Cost.** A simple query with such a literal is planned for each distinct text. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, VALUES, SELECT, UNION, UPDATE, MERGE, prepared parameters, arrays, JSON
records, USING, defaults and a dump. No difference.
