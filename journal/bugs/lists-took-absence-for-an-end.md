# `fleet restore` lacked databases that old disks never had, and revived one that had changed cells

**Found by.** Independent tests of two earlier fixes.

**How it showed.** In three ways, each with success reported. Once nodes had started on old disks, a restore lacked the databases that were made since their snapshots.
If old disks were rewound and an election followed at once, it gave the state from before the rewind. If a cell went down just after a database had left it, that came back though it was dropped since.

**Cause.** A list was a copy of the directory, so a database that the directory lacked counted as dropped. Which of two lists was meant was guessed from terms, and from whether a leader had seen a change.

**Fix.** [Each list goes on from the one before](../lists-of-databases.md), and only a record of its end takes a database off.

**Tests.** Those in `sim/src/stack/sql/backups/lists.rs`.

**Cost.** A new leader of a directory reads its cell's list once. A cell that goes down just after a database has left it still revives that until `fleet upgrade`, since earlier lists cannot name an end.
