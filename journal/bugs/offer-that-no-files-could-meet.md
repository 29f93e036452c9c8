# A new leader offered a snapshot that no files could meet

**Found by.** An independent test.

**How it showed.** A large database with one intact, one lagging and one empty disk never served again.

**Cause.** The leader made its offer while it replayed its log. Its files were then at a later entry of an earlier term, which FILES-1 refuses, and it could commit nothing in its own term without the taker.

**Fix.** A leader offers nothing until it has applied all that is committed, or an entry of its own term.

**Test.** `a_leader_that_is_replaying_its_log_offers_what_its_files_will_meet`.

**Cost.** Such a snapshot begins after the replay.
