# A customer could copy its suspended database, and some flags were not audited

**Found by.** A reading of the journal and the known issues.

**How it showed.** `db restore --from` a suspended database gave its customer a copy that served. The audit log did not show `partial`, `read_only`,
`force`, `adopted` or `retire`.

**Cause.** Only a rewind looked at the suspension. The list of audited fields had not grown with the API.

**Fix.** A customer's restore is refused as a rewind is. The list has the rest.

**Test.** `a_customer_reaches_only_the_backups_of_databases_that_it_has`, `no_spelling_of_a_change_hides_it_from_the_audit_log`.

**Cost.** None.
