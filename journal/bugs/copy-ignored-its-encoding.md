# COPY ignored its ENCODING

**Found by.** An independent test of drivers.

**How it showed.** With a client in WIN1252, `COPY ... (ENCODING 'UTF8')` stored garbled text, and wrote a file that was not UTF-8.

**Cause.** The option was checked, and not kept.

**Fix.** The data is converted by it.

**Test.** `roles::a_client_in_another_encoding_is_answered_as_by_postgres`.

**Cost.** None.
