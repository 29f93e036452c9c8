# An EXCEPTION block swallowed the failure of an earlier write

**Found by.** Independent tests of locks, and of a record of requests.

**How it showed.** In a split database a function committed without rows that it had inserted before the block. An idempotency key that a block had
undone was kept, and one that a deferred trigger set was dropped. An undone `lock_timeout` governed the rest of a pipeline.

**Cause.** Writes for other partitions waited in a queue until the statement ended, so their errors came out of any later read. Undoing settings put
back only some of what `set_config` changes. Keys were claimed before the deferred triggers ran.

**Fix.** The queues are emptied before a block and after each statement in it, a rollback drops what is left, and a savepoint asserts that nothing is queued. What
`set_config` changes is one value. Keys are claimed after deferred triggers too. No handler gets an error that only comes of how Rookery runs a
statement, and RAISE cannot pass for a signal by its message.

**Test.** The five tests of `exceptions.rs`. The first holds each kind of failing write against each place in or around a block, and compares with
PostgreSQL.

**Cost.** One more round trip for a block, and for each statement in it, if rows are written at other partitions.
