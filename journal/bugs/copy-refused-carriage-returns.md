# COPY refused lines that end in a carriage return

**How it showed.** A spreadsheet's "Macintosh" CSV was refused, and a file with mixed ends was taken. PostgreSQL does the opposite.

**Cause.** Only a line feed was looked for, and a carriage return before it was dropped.

**Fix.** The first line's end holds for all. Errors come in PostgreSQL's order: the encoding, extra fields, then each field in turn. 136 variants of a CSV and a TSV made 272 loads, whole and split, with PostgreSQL's rows or SQLSTATE in each.

**Test.** `lines_end_in_any_one_way`.
