# `make test` failed beside PostgreSQL 15.20

**How it showed.** On a fresh Debian machine `the_lists_of_what_postgresql_has_built_in_are_true` failed. 15.20 has one function and two settings that 15.18 lacks.

**Cause.** The test compared the lists with the installed server for equality, and minor releases add names.

**Fix.** The lists are now those of 15.20. Beside that release they must be equal. An older one may lack only four names that the test spells out, and a newer one may have more.
The number of names is pinned too, so a name that is made up or taken out fails beside any release.

**Test.** The same one.

**Cost.** None.

**Attacked.** An independent review ran the test beside PostgreSQL 15.18 and 15.20, and it passed with both. Up to 15.20 it is as strict as before, but for the four
names; beside a later server, only the counts would show a missing name.
