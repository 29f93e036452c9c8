# An old index was trusted before it was verified

**Found by.** A review of the known issues.

**How it showed.** After an upgrade or a restore, a query could miss a row and a unique index could admit a twin: if the index was from before format 8 and lacked an entry, or if it reached a time zone through a function and was from before format 9.

**Cause.** Plain indexes were read while in doubt, some unique ones were presumed sound, and only an index's own words were searched for a zone.

**Fix.** No index in doubt is read or refuses rows, and one that calls a tenant's function needs the later mark if any function may name a zone or has a polymorphic default. See [the options](../rolling-from-the-last-release.md#indexes-in-doubt).

**Test.** `an_old_index_is_neither_read_nor_trusted_with_a_key_until_it_is_verified`, and `an_index_that_reaches_a_zone_through_a_function_is_right_whichever_format_vouched_for_it`. `a_verified_index_stays_trusted_if_no_function_names_a_zone` bounds the doubt.

**Cost.** Scans until the verification ends, and one build at the first write. It was not measured.
