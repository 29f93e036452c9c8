# Builds that all said "format 1" misread each other

**How it showed.** One of three nodes was given a newer build, as the guide says. Its link was accepted, every envelope was dropped as damaged, and it
never came up. With all three put back, the older build started, and answered NULL for a value of 1 MB that the newer had written.

**Cause.** Types that are sent and stored had changed, and format 1 had been pinned again 32 times. Nothing stood in the way of that but a comment.

**Fix.** This is format 2, and it is also `Format::BASE`, the oldest that the build can run in. So a node requires it from its start: it marks its data directory before
it runs on the log or the store, it refuses links to earlier builds and they refuse it, and its backups say 2. It reads the disks and backups of format 1.
`tests/formats/seals` has the checksums of every pinned file. `make test` fails if a format is unsealed or differs from its seal, and `make formats` refuses a sealed one.
`rookery init` puts the newest format in force.

**Test.** `a_build_of_the_first_format_is_refused_and_can_tell_why`, `a_directory_that_is_busy_foreign_or_newer_is_refused_and_left_alone`,
`the_disks_and_the_backup_of_every_format_give_the_answers_that_they_did` and `every_format_is_sealed_and_is_as_it_was_then`.

**Cost.** The upgrade from format 1 stops the whole fleet, and a node that has started on this build cannot be put back. Even renaming a type that is stored or sent now takes a format.

**Attacked.** An independent review upgraded clusters of the last build of format 1, one cell after SIGTERM and two after SIGKILL, with whole and split databases, large
values and backups. Checksums of all rows were the same, also after restoring old and new backups. The earlier build then refused every disk and a new backup, and
changed no file. The patch that `make upgrade` then used no longer applied after a later change, and is mended.
