# A bulk load kept its neighbours' commits from the archive

**Found by.** An independent test of backups.

**How it showed.** While a node uploaded 300 MB of one database, a lost cluster lacked far more than 10 s of the others.

**Cause.** A round chose what was due once, and sent all of it before it looked at any log again.

**Fix.** A log with more than 1 MiB to upload gets a task and files of its own, and the rounds go on.

**Test.** `a_bulk_load_keeps_no_neighbours_commits_from_the_archive`.

**Cost.** Up to three more files of 16 MiB in a node's memory, and one more request in a round for each such log.
