# A stream whose role lost `REPLICATION` got an error, where its session should have ended

**Found by.** The project's own test, by chance.

**How it showed.** After `ALTER ROLE ... NOREPLICATION`, a streaming session got 42501 and was ready for another command. It should get 57P01 and be closed. No change reached it.

**Cause.** The right went between the leader's check of the login and the stream's own check of the role, which only fails the command.

**Fix.** The login is checked again after each request of a running stream (`backend/src/rights.rs`), as it was after those that carry changes.

**Test.** `every_kind_of_session_ends_with_every_kind_of_right_in_any_cell_and_frees_its_locks`, which meets that moment only now and then.

**Cost.** One more lookup in memory for each such request.
