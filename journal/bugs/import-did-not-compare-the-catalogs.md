# An import did not compare the catalogs

**Found by.** A review of [three rounds of such bugs](import-missed-what-a-dump-leaves-unsaid.md).

**How it showed.** A unique index that is not valid, and yet refuses twins, was left out in silence. So was whatever else neither a dump nor a rule knew of.

**Cause.** Each known difference had a check of its own, and an unknown one passed.

**Fix.** Both sides give the whole rows of their catalogs, in the trial and in the transaction of the switch (IMPORT-10). `catalogs.sql` names what is harmless, and all else is a fault.
Expressions count only by being there, since servers spell them differently. Settings, the encoding and the locale keep their own rules.
An independent test found a view of an array of `varchar(n)` or of a domain refused, since its type is described more loosely here. So the types of a view's columns are not compared.

**Test.** `a_difference_of_the_catalogs_is_refused_by_name_at_the_start_and_at_the_switch`. To find needless faults, what each script of `tests/sql` leaves in PostgreSQL 15 and 18 was imported, and some in 12.

**Cost.** Both catalogs are read once more while nobody can write. For 1,000 tables that took 1.5 s at the source and 4.5 s here, in one run of a quick build on a busy machine.
