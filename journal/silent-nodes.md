# A client at a node that has fallen silent

**Problem.** By name, a client is connected to its database's leader. When that froze for 12 s the database failed over in one, and psycopg waited out all twelve.

psycopg 3 against a local cluster, whose packets were then dropped for 16 s. Seconds until the client had an error, in one run:

| in the URL | awaiting an answer | sends afterwards | no fault: a pipeline of 30 MB waits 12 s for a lock |
| --- | --- | --- | --- |
| nothing | never | never | succeeds |
| `keepalives_idle=2&keepalives_interval=1` | 11.3 | never | succeeds |
| and `tcp_user_timeout=5000` | 5.1 | 5.7 | **fails after 5.3** |

`tcp_user_timeout` was the first choice. But Linux also counts the time for which the peer's window is closed, and a gateway stops reading while a statement waits. No wait for a lock has a bound, so no value is safe.

**Decision.** Keepalives and `connect_timeout`, at five idle seconds so that 10,000 idle connections cost 2,000 packets a second. The count of probes has different names in libpq and tokio-postgres, and each refuses the other's, so it stays at nine.
Only URLs that already had an option get them: some libraries pass each as a keyword argument, and scripts append their own `?`.

Nothing on the wire shows a stopped process, since its kernel answers. [A second process](addresses-that-are-kept.md#standing-still) now resets its sockets, and the URLs for pools do have `tcp_user_timeout`.
