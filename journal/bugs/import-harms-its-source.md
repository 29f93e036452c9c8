# An import stopped writes at its source

**Found by.** An independent test of the operator's tools.

**How it showed.** PostgreSQL 18 refused UPDATE in tables with a generated column and no key, and so did any version once a second import was
cancelled. `--cancel` queued all clients behind a long reader. Forced row security failed late, and left the slot.

**Cause.** Generated columns were not published. Only one import noted an identity that both needed. The last step had no `lock_timeout`. Row security
was enabled before the copy.

**Fix.** From 18 on they are published. Imports share their notes of identities, and none is taken away while another import needs it. Each table is
altered by itself, with a short wait that is repeated. Row security comes last, a role that it binds is a listed fault, and every failure says what it
has left.

**Test.** `calling_an_import_off_stops_no_statement_at_the_source`, `forced_row_security_is_carried_over_by_a_role_that_sees_all_rows`, and
`each_change_reaches_the_row_that_it_was_made_to` with `REFERENCE_BIN` naming PostgreSQL 18.

**Cost.** None known.
