# `latest` lacked the last commits if a leader failed just then

**Found by.** An independent test of the operator's tools.

**How it showed.** `db rewind --to latest` succeeded without the last 100 rows.

**Cause.** If the leaders could not say how far their logs went, whatever was archived so far was taken for all.

**Fix.** They are asked again for 10 s. After that a rewind is refused, unless disks are lost or old. A restore takes what is archived, since it is
what one does when a database is down for good.

**Test.** `the_latest_moment_has_every_commit_though_a_leader_fails_while_it_is_planned`.

**Cost.** A restore of a database that is down begins up to 10 s later.
