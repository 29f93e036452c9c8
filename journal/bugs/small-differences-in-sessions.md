# Settings, ON COMMIT and Bind answered otherwise than PostgreSQL

**How it showed.** SHOW in a pipeline missed the `set_config` before it, and a statement missed its own change of `search_path`. ON COMMIT
DELETE ROWS failed for a foreign key between two such tables, and ON COMMIT DROP in a transaction that had become read-only. After ADD
COLUMN, postgres.js failed its prepared `SELECT *` for good.

**Cause.** Describe was answered before the queue was run, and the path was worked out once for a step. ON COMMIT ran table by table, as the
client would. A change of a result's columns was told after BindComplete, where that driver takes it for an error of a running statement.

**Fix.** The queue is run before SHOW is described, and `set_config` renews the path. ON COMMIT drops in one statement and deletes in
another, whatever the transaction's mode is by then. A BindComplete that has not left yet is taken back for that error.

**Test.** The stories `tests/protocol/sessions` and `tests/protocol/portals`.

**Cost.** None known.

**Attacked.** An independent review compared 16 more cases with PostgreSQL 15, whole and split: `search_path` under savepoints, SHOW around
errors, ON COMMIT with each action of a foreign key, a changed result in mid-pipeline. No row differed. A named portal whose columns have
changed still gets its error after BindComplete, if other messages have followed its Bind.
