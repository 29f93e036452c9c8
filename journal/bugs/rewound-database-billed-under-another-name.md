# A rewound database was billed as `NAME.rewinding`

**Found by.** An independent test of the operator's tools.

**How it showed.** The bill showed the database as dropped, and its later use under a name that did not exist. Its own page showed no use for the month.

**Cause.** A ledger took its name once, when the restore was created.

**Fix.** It takes the name at each booking. A database's usage also lists its former states in that cell, and the console adds them up.

**Test.** `a_rewound_database_is_billed_under_its_name_beside_its_former_state`.

**Cost.** None.
