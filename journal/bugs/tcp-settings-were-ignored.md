# The settings for silent clients were ignored

**Found by.** An independent test of drivers.

**How it showed.** A session set `tcp_user_timeout` or `tcp_keepalives_idle`, and kept its locks long after that when its client fell silent. Any text
was taken for a time.

**Cause.** They were among the settings that are only accepted.

**Fix.** They are set on the socket whenever they change, and are read and shown as in PostgreSQL.

**Test.** The two tests of `silent_clients.rs`.

**Cost.** None.
