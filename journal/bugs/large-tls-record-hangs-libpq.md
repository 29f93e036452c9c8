# Over TLS, psycopg waited for ever for answers of certain lengths

**How it showed.** The promise check hung in reading two restored backups, at the same `SELECT` every time, and not with `sslmode=disable`. `SELECT repeat('x', 389) FROM generate_series(1, 81)` did it too. 371472b has it.

**Cause.** The SQL port sent TLS records of up to 16 KiB. libpq's asynchronous calls read 8 KiB and then poll the socket, while the rest of the record lies in OpenSSL's buffer. PostgreSQL never sends a larger record.

**Fix.** Records of the SQL port have at most 8 KiB (`auth/src/certificate.rs`).

**Test.** `no_record_of_the_sql_port_is_larger_than_libpq_reads_at_once`.

**Cost.** 22 more bytes for each 16 KiB of a large answer. Speed was not measured.

**Attacked.** An independent review reran the case, and read some 1,500 answers of other lengths with psycopg, 40 of them by COPY. None hung.
