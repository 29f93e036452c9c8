# One session could read and change another's temporary tables

**How it showed.** `SELECT * FROM pg_temp_NODE_BOOT_SESSION.t` gave the other session's rows. With that schema on its `search_path`, a session took it for its own.

**Cause.** A temporary schema is an ordinary one with a special name, and nothing asked whose it was.

**Fix.** Queries, writes, sequences and DDL refuse another session's temporary relation with 0A000, and nothing can be created in its schema. Such a schema is left out of
the search path. It can still be dropped, since a node that crashes leaves it behind.

**Test.** `temporary::a_session_cannot_use_the_temporary_relations_of_another`.

**Cost.** None.

**Attacked.** An independent review only read this fix and its test.
