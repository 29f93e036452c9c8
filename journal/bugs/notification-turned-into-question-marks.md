# A notification's payload turned into question marks

**Found by.** An independent test of drivers.

**How it showed.** A listener with `client_encoding` LATIN1 heard `?` for `€`.

**Cause.** Notifications were converted like the text of errors, which must never fail.

**Fix.** The session ends with 22P05, as on PostgreSQL 15.18.

**Test.** `a_payload_that_the_listeners_encoding_lacks_ends_its_session`.

**Cost.** None.
