# After an upgrade, a publication's name was taken for another's

**Found by.** An independent test of [an earlier fix](renamed-publication-skipped-changes.md).

**How it showed.** With a backlog from 0.3.0, a renamed publication's consumer lacked that backlog in silence if the former name was given again. And a consumer got 42704 for another's publication that had been dropped.

**Cause.** Those changes have only names, and the reader asked only whether some publication has the name now.

**Fix.** A rename or a drop records the former name with its id, as the description of a table that does not exist. Earlier builds pass that over, so it needs no format. A round that meets a change without ids
first reads the rest of the backlog for those (NAME-1). What 0.3.0 renamed left no such record. There the error remains, but only if the consumer's publication has had the change's table
for longer than the name has had its bearer (NAME-2). A rename by 0.3.0 still passes if the table has since left the publication, or if an older publication took the name.

**Test.** `what_an_earlier_format_has_recorded_follows_a_publication_whose_name_is_given_again`, `what_an_earlier_format_has_recorded_for_a_dropped_publication_stops_only_one_that_may_be_its_heir`.

**Cost.** Such a round reads its backlog twice. A rename or a drop adds some bytes to the stream.
