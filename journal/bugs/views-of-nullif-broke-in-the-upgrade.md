# Views of `NULLIF(date, timestamp)` from 0.2.0 broke in the upgrade

**Found by.** An independent test.

**How it showed.** A materialized one could not be refreshed, a view on one could not be read, and `pg_dump` failed.

**Cause.** Stored text is bound anew, and got the corrected type, though its columns were made for the former one.

**Fix.** A text that does not bind, or does not give its view's types, is bound again with the former meaning. A dump writes the casts out.

**Test.** `views_that_were_made_for_a_wider_nullif_keep_it_and_a_parameter_is_no_system_column`.

**Cost.** Such a view is bound up to three times. Policies and functions' bodies have the corrected meaning only.
