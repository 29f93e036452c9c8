# Mended bugs

Worst kind first. Each file says how its bug showed, its cause, its fix, its test, its cost, and how the fix was attacked. Those that are still open are the [known issues](../../docs/known-issues.md),
and so is any narrower case that a fix has left. [early.md](early.md) has the bugs up to 371472b, and [what-the-fixes-cost.md](../what-the-fixes-cost.md) the price of the later fixes.
[One table](what-021c5893-admitted.md) says what became of each fault that 021c5893 admitted.

## Lost rows, commits, databases or backups
- [A drill after the upgrade destroyed its original's moments](drill-moved-vouched-files.md)
- [A cluster took its own files for a stranger's](vouchers-disowned-own-files.md)
- [An import left its source writable](import-left-its-source-writable.md)
- [A lost cluster had its successor's moments after a second loss](returned-cluster-had-moments-after-a-second-loss.md)
- [A copy had its original's moments](copy-had-its-originals-moments.md)
- [`latest` lacked the last commits of a database that was rewound and dropped](latest-after-a-rewind-and-a-drop-lacked-a-commit.md)
- [After an upgrade, a publication's name was taken for another's](upgrade-confused-the-names-of-publications.md)
- [A comparison ended at its first difference](comparison-ended-at-its-first-difference.md)
- [A stale position passed for one that had just been told](stale-position-passed-for-one-just-told.md)
- [A replica that was known to differ was copied, and could lead](accused-replica-was-copied.md)
- [A large commit was cut short in the backlog](backlog-entry-was-cut-short.md)
- [A backup left out an index that outlived a temporary function](backup-left-out-what-outlived-a-temporary-function.md)
- [A cascade moved a row past a change of its new subtable](cascade-passed-a-change-of-a-subtable.md)
- [A copy of a partitioned table lacked a subtable's rows](copy-lacked-a-subtable.md)
- [postgres_fdw overwrote another row](ctid-stood-for-a-key.md)
- [A drop without `CASCADE` took the columns of partitioned tables](drop-took-a-partitioned-tables-column.md)
- [A false status made psycopg commit what it rolled back](false-status.md)
- [A flush missed a tree that was made while it waited](flush-missed-a-new-tree.md)
- [A flush was called done while it was still running](flush-returned-early.md)
- [An import of files synced the manifest before its folder](import-synced-its-folder-late.md)
- [A type was changed under a new table that had it within another](inner-type-changed-under-a-new-table.md)
- [`latest` of a dropped database was from before its rewind](latest-of-a-dropped-database-was-before-its-rewind.md)
- [A passing I/O error had a sound backup removed](listing-left-files-out.md)
- [A header that moved lost rows, and stored wrong ones](moved-header-had-two-owners.md)
- [A subscriber skipped commits after a rewind](new-slot-took-a-position-from-before-a-rewind.md)
- [Another cluster's backup passed for a database's own](other-clusters-backup-passed-for-the-own.md)
- [A pass over a large table went by the former catalog](pass-saw-the-former-catalog.md)
- [A procedure's ROLLBACK was a commit](procedures-rollback-was-a-commit.md)
- [Removing a former key stopped backups and the archive](removed-key-stopped-backups.md)
- [A renamed publication skipped changes in silence](renamed-publication-skipped-changes.md)
- [A rewound database served with nothing to restore it from](rewound-database-served-without-a-backup.md)
- [A row in a variable outlived its type, and its bits were stored as another's](row-outlived-its-type.md)
- [A second cluster with another key stopped the first one's archive](second-key-stopped-the-archive.md)
- [The file of a replica that was set aside lacked a restore's rows, and a split's](set-aside-file-lacked-the-kept-rows.md)
- [A subscriber skipped new commits after the database had lost others](slot-reused-positions.md)
- [An aggregate's step became strict, and its first input was stored as its state](strict-step-took-another-type.md)
- [A subtable's row was cast to its table's type by position](subtable-row-was-cast-by-position.md)
- [A subtable was truncated, dropped or detached under a new foreign key](subtable-was-emptied-under-a-new-key.md)
- [`SET SCHEMA` published a table behind the writer of a subtable](table-was-published-behind-its-writer.md)
- [An update of a partitioned table deleted the children of its row](update-through-the-root-deleted-children.md)
- [A write ran after the guard had reset its connection](write-ran-after-its-reset.md)
- [A write that waited for a change of type stored another value](write-was-read-by-the-former-type.md)
- [A backup of old disks passed for the latest](backup-of-old-disks-passed-for-the-latest.md)
- [`fleet restore` lacked databases that old disks never had, and revived one that had changed cells](lists-took-absence-for-an-end.md)
- [Machines that all restarted on snapshots were not held against the archive](new-branch-had-no-witness.md)
- [A database that was restored from a former branch was stopped](restored-database-was-taken-for-old-disks.md)
- [Old disks passed where the archive had no later commit of their own tenant](old-disks-passed-for-want-of-a-witness.md)
- [`fleet forget` gave commits up, and said so afterwards](forget-lost-commits-unasked.md)
- [A node of the last release forgot without consent](earlier-release-forgot-unasked.md)
- [A drop that a proxy held back reached the next database of its name](drop-named-no-database.md)
- [An old disk was proved by its repair](old-disk-was-proved-by-its-repair.md)
- [A split lost the rows of a run that only the next leader had adopted](run-adopted-by-some-replicas.md)
- [After a split, an insert took a key that was in use](fresh-keys-at-a-handover.md)
- [A reader that gave way twice forgot what it had read](reader-gave-way-twice.md)
- [A reader that gave way missed that a unique key had passed to another row](unique-key-passed-to-another-row.md)
- [ORDER BY with FOR UPDATE gave the last row that was scanned](locked-sort.md)
- [A WITH query that was mentioned twice ran twice](with-twice.md)
- [A column's interval fields were ignored in reading text](interval-fields.md)
- [After DROP COLUMN, a view with column aliases read and wrote the next column](view-aliases.md)
- [SET ... = DEFAULT through a view took the table's default](view-default-in-update.md)
- [ALTER COLUMN TYPE changed what indexes, checks and defaults meant](retyped-formulas.md)
- [A cast to bpchar was stored as one to char(1)](stored-text-differs-from-its-tree.md)
- [A dump gave back expressions that failed, or meant something else](dumped-expressions.md)
- [A pipeline that failed had committed its first part](pipeline-commits-in-part.md)
- [An order that its caller had given up took effect later](abandoned-orders.md)
- [A call that was held up for a moment dropped the next database of its name](late-call-overtakes.md)
- [A wrong clock let a late call drop the next database of its name](wrong-clock-lets-a-late-call-in.md)
- [`--keep` removed the backup that was being restored](keep-removes-a-backup-in-use.md)
- [A split that was called off could lose its partitions before its home had decided](abandonment-was-only-prepared.md)
- [Another cluster with the same secret erased databases](cluster-has-no-identity.md)
- [A copy of a cluster dialled the original](copy-joins-its-original.md)
- [A node that woke beside its copy voted twice](succeeded-run-was-heeded.md)
- [A copy of a disk could stay proved after its original had succeeded it](succeeded-copy-kept-its-proof.md)
- [Hearsay of a forget revived old members](hearsay-of-a-forget.md)
- [A forgotten disk returned with other members, and later commits were lost](forgotten-disk-returns-with-other-members.md)
- [An empty disk beside a snapshot lost a commit](empty-disk-beside-a-snapshot.md)
- [Two old disks served without a commit, and replicas then differed for good](two-old-disks.md)
- [Two old disks lost a commit in silence, though there was a trace](trace-of-an-old-disk-was-not-used.md)
- [A returning disk erased the last copy of a commit](last-copy-was-erased.md)
- [A returning replica was erased, and not set aside, if its partition had been merged away](dropped-replica-was-not-set-aside.md)
- [Two replicas that were left in the midst of a move could both go on alone](both-survivors-were-salvaged.md)
- [One bad bit on each node emptied the cluster](rot-empties-the-cluster.md)
- [Partitions were retired by the number of an order](partitions-retired-by-number.md)
- [A salvaged directory never listed the databases that it had missed](salvaged-directory-misses-changes.md)
- [A salvaged cell served an old copy of a database that had left it](salvage-takes-back-a-database.md)
- [A salvage brought back a database that a silent cell had, or had dropped](salvage-passes-a-silent-cell.md)
- [A node that returned kept what the directory had lost, or had it erased](mirror-outlives-a-loss.md)
- [Builds that all said "format 1" misread each other](format-pinned-again.md)
- [An upgrade shut out the only build that could finish a move](upgrade-strands-a-half-done-move.md)
- [After commits were given up, a changed database passed for unchanged](backup-after-lost-commits.md)
- [After the disks were put back, each new backup was removed as soon as it was taken](backup-after-a-rollback-is-removed.md)
- [A test bed on copied disks removed its original's backups](copy-removes-its-originals-backups.md)
- [One slow request discarded a backup, and large ones could not be listed](one-slow-request-discards-a-backup.md)
- [A backup that was renamed within its series was removed](renamed-backup-was-removed.md)
- [A node that was far behind was called up](laggard-was-called-up.md)
- [`fleet drain` took silence for emptiness](drain-ends-on-silence.md)
- [A node on an empty disk denied other cells' databases](empty-node-takes-itself-for-the-fleet.md)
- [A new leader of the directory let a late call in if its clock differed a little](new-leader-compared-wall-clocks.md)
- [A forgotten replica of a dropped partition was erased on the word of another forgotten node](drop-was-believed-of-a-forgotten-node.md)
- [A test bed on snapshots of disks of format 1 or 2 removed its original's backups](copy-of-early-disks-shared-backups.md)
- [An offer that was held up gave a database two cells](late-offer-gave-two-cells.md)
- [A database was taken back with a list of partitions that was out of date](taken-back-with-old-partitions.md)
- [A cell that had come back still counted as forgotten](returned-cell-stayed-forgotten.md)
- [An enum that a restore had to keep was lost by the next one, with its columns](enum-that-a-restore-kept-was-lost-by-the-next.md)
- [A cell that was lost before it had offered a database made that offer when it returned](lost-cell-made-its-offer-late.md)
- [Two lost cells that returned at once gave a database two names](two-cells-returned-at-once.md)
- [A replica that went on alone was erased on the word of the nodes that it had left](survivor-obeyed-a-forgotten-drop.md)
- [COMMIT was acknowledged, and the transaction rolled back](commit-is-acknowledged-and-rolled-back.md)
- [An INSERT that had been answered was run again, with another result](answered-insert-is-run-again.md)
- [An EXCEPTION block swallowed the failure of an earlier write](exception-block-catches-hidden-work.md)
- [A carried transaction doubled unique keys, and lost an update](stand-in-was-not-asked.md)
- [A key map proved keys absent that it never hears of](key-map-denied-what-it-never-heard-of.md)
- [A node outlived a failed write of its log, and could not open the log again](failed-write-of-the-log-was-outlived.md)
- [After a power cut, a torn copy of an entry replaced the sound original](torn-copy-replaced-a-sound-entry.md)
- [An import purged the database that it had sent clients to](import-purges-the-live-database.md)
- [An import sent clients to rows that it had not compared](import-sends-clients-to-rows-not-compared.md)
- [An import changed the wrong row, doubled backslashes and forgot the locale](import-changes-meanings.md)
- [An import went by what it had once known of its source](import-trusts-what-it-knew-of-its-source.md)
- [Nodes that were cut off went on committing to a state that had been rewound](rewind-without-a-fence.md)
- [Backups on demand pushed out the only one from before a mistake](old-backup-pushed-out-by-a-burst.md)
- [Purging one database erased another's last copies](purge-by-nonce.md)
- [An open dialog of the console dropped a later database of the same name](dialog-reached-a-later-database.md)
- [A function saw a table empty while it computed its new rows](rewrite-showed-an-empty-table.md)
- [A cascade deleted a child that had moved to another parent](cascade-took-a-moved-child.md)
- [CASCADE dropped columns where PostgreSQL drops a check or a field](cascade-took-whole-types.md)
- [Setting a nested part of a jsonb erased its siblings](jsonb-subscript-erased-siblings.md)
- [A restore of the latest moment gave an older state, and reported success](latest-stopped-short-in-silence.md)
- [A backup that went on after a failover, just as a split ended, restored a part of its rows](resumed-backup-met-a-split.md)
- [A gap in the archive stayed for a day, with no alert](gap-that-nobody-mended.md)
- [A bulk load kept its neighbours' commits from the archive](bulk-load-held-up-the-archive.md)
- [A binary COPY dropped what followed its trailer](binary-copy-dropped-rows.md)
- [A deferred exclusion constraint let an overlap commit](exclusion-hidden-by-a-row-that-went.md)
- [Dumps were out of order, or meant something else](dumps-lacked-dependencies-and-names.md)
- [A bound body mistook the table that it wrote](bound-body-mistook-its-target.md)
- [A bound TRUNCATE emptied another schema's table](bound-utility-kept-its-path.md)
- [ON COMMIT DELETE ROWS left orphans](on-commit-left-orphans.md)
- [A backup that had lost its manifest was passed over](backup-without-manifest-was-passed-over.md)
- [A bad bit was found only by the restore that it stopped](bad-bit-was-found-too-late.md)
- [A database that was dropped by mistake was purged to make room](dropped-database-was-purged-for-room.md)
- [A WITH query that failed was read as empty](guard-swallowed-an-error.md)
- [An old label in a composite value spoiled a dump](old-label-in-a-composite-value.md)
- [A prepared label meant another value](prepared-label-meant-another-value.md)
- [A node that restarted with proof lost a commit, or served without one](restart-by-proof-lost-commits.md)
- [A cluster was restored from a place that it had left](restore-took-a-place-that-was-left.md)
- [A salvaged directory lacked an order to change cells](salvage-lost-an-order-to-change-cells.md)
- [After an undrop, a namesake stayed the latest under that name](undrop-left-a-namesake-the-latest.md)
- [A polymorphic default was rounded](polymorphic-default-was-rounded.md)
- [A forgotten majority took the survivor's term, and its log won](forgotten-majority-took-the-survivors-term.md)
- [`latest` lacked the last commits if a leader failed just then](latest-was-stale-in-a-failover.md)
- [A new database was unknown to the one node that was left of it](new-database-was-unknown-to-its-last-node.md)
- [A purge at forgotten nodes erased a database's only replicas](purge-at-forgotten-nodes-erased-the-only-replicas.md)
- [`fleet restore` lacked a commit whose uploader had died](unresolved-commit-was-taken-for-restorable.md)
- [After old disks, `fleet restore` took the list of the history that was left](old-disks-froze-the-archived-list.md)
- [`fleet restore` left out a database that had just changed cells](fleet-restore-omitted-a-database-that-changed-cells.md)
- [`fleet restore` brought back the databases of a cell that was given up](fleet-restore-brought-back-a-forgotten-cells-databases.md)
- [A cascade took a row that an earlier child's trigger had changed](cascade-took-an-updated-child.md)
- [A unique index on a zone's local time admitted a twin until `fleet upgrade`](zone-index-admitted-a-twin-until-the-upgrade.md)
- [A damaged node deleted its newest files before it halted](cut-of-a-manifest-deleted-files.md)

## Another's rows, and credentials that had ended
- [Disks from before a new secret revived what was revoked](former-secret-revived-tokens.md)
- [A password from 0.3.0 opened a copy in another cluster](earlier-password-opened-a-copy.md)
- [A stranger's file in the archive stopped a database](foreign-file-stopped-a-database.md)
- [A stranger's list replaced a running fleet's tokens](foreign-list-replaced-the-tokens.md)
- [The guard kept the log's files, and purged rows in them](guard-kept-the-logs-files.md)
- [A machine that was off held up every purge, and kept rows](machine-that-was-off-held-up-purges.md)
- [Only a statement had its login checked](only-steps-had-their-login-checked.md)
- [A purge left rows in files that no tree had, and keys in the manifest](purge-left-files-that-no-tree-had.md)
- [A purge said nothing of what it had left](purge-said-nothing-of-what-was-left.md)
- [A role's open transaction outlasted a REVOKE](reader-outlasted-a-revocation.md)
- [`fleet restore` from a former branch revived what had been revoked](restore-of-the-past-revived-what-had-ended.md)
- [A role's password opened a copy in another cluster](role-password-opened-another-clusters-copy.md)
- [Roles got more than PostgreSQL gives them](roles-got-more-than-in-postgresql.md)
- [Old disks put revoked tokens and passwords back in the archive's list](old-disks-listed-ended-credentials.md)
- [A secret that could be guessed was taken](guessable-secret-was-taken.md)
- [A client on a private address got its rows in the clear](private-client-went-without-tls.md)
- [A new database opened on another customer's rows](partition-id-drawn-twice.md)
- [A wrong clock or a renamed folder decided which backup was the latest](latest-backup-by-clock-or-name.md)
- [One session could read and change another's temporary tables](temporary-tables-of-other-sessions.md)
- [A retired password went on reading and writing](retired-password-keeps-working.md)
- [A node that could not know of a retirement gave out rows for the password](cut-off-node-accepts-a-retired-password.md)
- [Some nodes served a database that was suspended](suspension-is-missed.md)
- [A node that could not know of a revocation let the token read names and figures](revoked-token-read-at-a-cut-off-node.md)
- [A token that a former root had revoked worked again](former-root-lost-a-revocation.md)
- [A former root obeyed a token that its heir had revoked, and acknowledged changes that were undone](former-root-obeyed-a-revoked-token.md)
- [A revoked token dropped a database where a former root had a witness that knew no better](revoked-token-dropped-a-database.md)
- [An upsert's WHERE read rows that row security hides](upsert-read-hidden-rows.md)
- [A policy judged an update after the row was written](policy-judged-a-written-row.md)
- [A read-only token could empty the audit log, and a caller could hide its change](audit-log-flooded-or-dodged.md)
- [Undoing a rewind revived a retired password, and ended a suspension](former-state-kept-old-logins.md)
- [A second `fleet restore` revived tokens, and an interrupted one lifted suspensions](repeated-fleet-restore.md)
- [An open transaction went on reading after REVOKE or DROP ROLE](open-transaction-outlasts-a-revocation.md)
- [A role ran its own code with another's privileges](role-had-two-homes.md)
- [A session became the role that took its role's name, or was listed as the owner's](session-becomes-another-role.md)
- [A materialized view's function could leave a temporary type to whoever refreshed it](restricted-operation-left-a-temporary-type.md)
- [An UPDATE of a view could read its table's key](view-showed-its-tables-key.md)
- [DROP OWNED lifted a policy of another's table](drop-owned-lifted-a-policy.md)
- [DROP OWNED revoked another's grant](drop-owned-revoked-anothers-grant.md)
- [Any role could reset the statistics of statements](any-role-reset-the-statistics.md)
- [A purge in the middle of a rewind left a copy of the rows](purge-in-mid-rewind.md)
- [A crash just after a purge left its rows in the files](crash-after-a-purge-kept-its-rows.md)
- [A session was retired though it had changed its role](session-with-a-changed-role-is-retired.md)
- [Some answers still hid the loss of an advisory lock](answers-without-a-leader-hid-a-lost-lock.md)
- [A COMMIT passed a size that shrank while it waited](commit-passed-a-smaller-size.md)
- [DROP OWNED did not act as REVOKE does](drop-owned-did-not-revoke.md)
- [A reader outlasted a revocation once its leader had moved](moved-reader-outlasted-a-revocation.md)
- [Purged rows stayed in the files of nodes that held no replica](purged-rows-stayed-in-files.md)
- [A renamed role lost its session, and kept its schema](renamed-role-lost-its-session.md)
- [A token that a former root had revoked stayed valid for good](revocation-died-with-its-cell.md)
- [A revocation missed what a reader had borrowed](revocation-missed-what-a-reader-borrowed.md)
- [REVOKE missed the functions of an extension](revoke-missed-an-extensions-functions.md)
- [A rewind brought old passwords back, and forgot commits](rewind-revived-passwords.md)
- [A customer could copy its suspended database, and some flags were not audited](suspended-database-could-be-copied.md)
- [A temporary type stood in for a function](temporary-type-stood-in-for-a-function.md)
- [Purged rows stayed in the files that a damaged node had set aside](purged-rows-stayed-in-a-damaged-nodes-files.md)
- [REVOKE missed the operators of an extension](revoke-missed-an-extensions-operators.md)
- [A reader's revoked privileges were checked too late](revoked-reader-was-checked-too-late.md)
- [A revoked token read at nodes that reached nobody who knew](revoked-token-read-where-nobody-knew.md)
- [A rewind from lost or old disks brought former passwords back](rewind-from-old-disks-revived-passwords.md)
- [`fleet restore` brought back a revoked token](fleet-restore-revived-a-revoked-token.md)
- [A rewind kept the passwords of copied disks, and revived others before an upgrade](rewind-kept-passwords-of-copied-disks.md)
- [To drop a table gave it back to a reader that had lost it](drop-undid-a-revocation.md)
- [A drop gave a reader back what it had lost indirectly](drop-hid-an-indirect-loss.md)
- [A formula called an extension's function that was revoked](formula-called-a-revoked-function.md)

## Nodes that ended, or passed their memory or disk
- [A bad bit in a filter stopped every node, or every rebuild](filters-were-never-verified.md)
- [A start read a manifest of up to a gigabyte into memory](manifest-grew-past-the-memory.md)
- [A rollback of a load of text keys stopped the node](stretched-span-kept-its-weight.md)
- [A statement that ended one node could end the next](warning-of-a-panic-needed-a-worker.md)
- [A panic outside a statement's guard ended the node, and then the next leader](panics-outside-the-guard.md)
- [A step that ended its leader with a panic was sent to the next](fatal-panic-is-sent-on.md)
- [A backup kept what depended on temporary objects](dangling-references-in-backups.md)
- [A statement of 548 bytes took all of a node's memory in the parser](parser-copies-an-assigned-source.md)
- [Savepoints took memory and time that nothing could stop](savepoints-without-bound.md)
- [One tenant filled the disks, and the nodes ended again and again](one-tenant-fills-the-disks.md)
- [A recovery of the directory ended the nodes of a later cell](charter-is-removed.md)
- [A node with no room for a replica that it had to set aside stopped at every start](no-room-to-set-aside.md)
- [A restore that did not fit was accepted, and ended the nodes](restore-that-does-not-fit.md)
- [Many restores at once overran a small disk](restores-overran-a-small-disk.md)
- [Many restores at once used up the reserve, and a neighbour's writes were refused](restores-used-up-the-reserve.md)
- [A rebuild filled the disk with what it had set aside](rebuild-fills-the-disk.md)
- [Large deletes filled a disk that was nearly full, or hung and held up the drop](deletes-fill-the-disk.md)
- [Deletes beside an old reader filled a disk, and a refused delete kept smaller ones out](deletes-beside-a-reader-fill-the-disk.md)
- [Idempotency keys and staged writes were bounded by nothing](bytes-that-no-size-counted.md)
- [A customer stored any amount by declaring sizes below what it held](customer-stores-past-its-quota.md)
- [A dropped database that had just been resized was taken for a young one, and purged early](grown-database-was-purged-early.md)
- [A small dropped database was purged for room that it could not make](small-database-was-purged-for-room.md)
- [A write that reached the bucket after its restore kept the backup for good](late-hold-kept-a-backup.md)
- [A commit that raced a customer's shrinking got in](commit-raced-a-shrinking.md)
- [One slow disk took its own node, and a sound leader, past their memory](slow-disk-took-two-nodes-past-their-memory.md)
- [A split of large rows took a node past its memory](move-of-large-rows-took-all-memory.md)
- [Backups and restores of large rows took nodes past their memory](backups-of-large-rows.md)
- [Small inserts into many tables took a node past its memory, for good](bound-checks-were-kept-without-limit.md)
- [WITH RECURSIVE took a node of 1 GiB to 1.6 GiB](copies-of-a-parse-tree-were-not-charged.md)
- [An unreadable sector was never repaired](unreadable-sector.md)
- [A move held a very large row in memory several times over](move-held-whole-rows.md)
- [A customer's shrinking was not counted again if its node crashed](second-count-was-lost.md)
- [The count after a shrinking missed a commit that was still in the log](count-missed-a-commit-in-flight.md)
- [An assignment nested a row without limit, and ended nodes](assignment-nested-a-row-without-limit.md)
- [A deep value in a deep call overflowed the stack](deep-value-in-a-deep-call.md)
- [A statement that crashed its leader was sent to the next](crash-is-sent-on.md)
- [A flipped bit in the store's manifest made a node spin at its start](bad-bit-in-the-manifest-hung-a-node.md)
- [A flipped bit in the log ended all purging on its node](rot-in-the-log-ended-purging.md)
- [Short statements multiplied a large value past the node's memory](large-values-were-multiplied-between-checkpoints.md)
- [Listeners multiplied a large NOTIFY, and were lost in a planned move](listeners-multiply-a-notify.md)
- [A busy database could not be restored after a split or a merge](busy-database-was-not-restored-after-a-split.md)
- [A key that was put anew could have a timestamp before its delete](key-was-put-anew-before-its-delete.md)
- [A restore held the whole log in memory](restore-held-all-unsorted-files.md)
- [A returning node filled its disk, and stopped all writes](returning-node-filled-its-disk.md)
- [A carried transaction could leave bytes on the disks for good](carried-transaction-left-bytes-behind.md)
- [A temporary object under a key stopped backups and restores](temporary-object-under-a-key-stopped-backups.md)
- [The cache did not shrink for anything](cache-did-not-shrink.md)
- [After a compaction had run out of room, TRUNCATE freed nothing](failed-compaction-barred-the-next.md)
- [Many small replicas filled the disk of a node that returned](small-replicas-filled-a-returning-node.md)
- [Copies that no budget counted took a node past its memory](uncounted-copies-passed-the-memory.md)
- [The warning of a crash went unread, and background work ignored it](warning-of-a-crash-went-unread.md)
- [A JSON aggregate's result was copied with no checkpoint](json-aggregate-was-copied-between-checkpoints.md)
- [Forty databases that notified at once took a node past its memory](least-shares-passed-the-memory.md)
- [A crash under one link's lock kept the warning from other gateways](locked-link-held-up-a-crashs-warning.md)
- [One full disk of three stopped all writes](one-full-disk-stopped-all-writes.md)
- [A manifest that a power cut had torn was taken for damage](torn-manifest-was-taken-for-damage.md)
- [A node on a small disk was never rebuilt](small-disk-was-never-rebuilt.md)
- [A full disk refused writes again each time that its replica was erased](erased-replica-refused-writes-in-a-loop.md)
- [A failed write of the log ended in a panic](failed-write-of-the-log-panicked.md)

## Wrong answers
- [An import did not compare the catalogs](import-did-not-compare-the-catalogs.md)
- [SQL/JSON gave other answers than PostgreSQL 18](sql-json-differed-from-18.md)
- [Some French, Finnish and Russian words had other stems than in PostgreSQL](stems-of-an-earlier-snowball.md)
- [An aggregate of one's own was computed again at each mention](own-aggregate-computed-at-each-mention.md)
- [A row variable took a new column for the dropped one whose name it had](row-variable-took-a-new-column-for-a-dropped-one.md)
- [A parameter named `tableoid` was taken for the system column after the upgrade](parameter-taken-for-tableoid.md)
- [Ten corners gave neither PostgreSQL's outcome nor 0A000](small-differences-in-sql.md)
- [A large transaction held advisory locks that it never took](advisory-locks-were-spanned.md)
- [`= off` switched an option on](bare-word-switched-an-option-on.md)
- [Newer built-in names took a tenant's calls](built-in-names-took-a-tenants-calls.md)
- [Triggers saw the rows of writes to other tables of their tree](cascade-was-a-statement-for-each-subtable.md)
- [Smaller differences in subtables, keys and publications](corners-of-subtables-and-keys.md)
- [What earlier releases had left wrong in a table stayed, in silence](earlier-flaws-stayed-in-silence.md)
- [A pipeline that changed its encoding stored other letters](encoding-changed-in-a-pipeline.md)
- [An import missed what a dump leaves unsaid](import-missed-what-a-dump-leaves-unsaid.md)
- [An index on a constant kept the rows that were deleted while it was built](index-on-a-constant-kept-deleted-rows.md)
- [`LOCK TABLE` on a view stopped no writer](lock-of-a-view-locked-no-table.md)
- [A locking cursor skipped the call of a function](locking-cursor-skipped-a-call.md)
- [Loops and nested blocks that end their transaction differed from PostgreSQL's](loops-and-blocks-that-commit.md)
- [A `regclass` was sent as its writer would see it](names-were-recorded-by-the-writers-settings.md)
- [A reader did not notice that a subtable had got new storage](reader-missed-a-change-of-a-subtable.md)
- [`SKIP LOCKED` allowed write skew, and showed half of a commit](skip-locked-skipped-its-validation.md)
- [A unique key that changed rows during a split was never deleted](split-stranded-a-unique-key.md)
- [A split database's stream was ordered by its leaders' clocks](split-stream-went-by-the-clocks.md)
- [A parameter without a type picked another function than in PostgreSQL](untyped-parameter-picked-another-function.md)
- [A new index lacked the rows that changed partitions while it was built](pass-missed-a-row-that-changed-partitions.md)
- [The console showed zeros for what it did not know, and other small untruths](console-showed-what-it-did-not-know.md)
- [The catalog answered constants where tools filter and join](catalog-answered-constants.md)
- [An index whose concurrent build had failed refused writes](failed-index-refused-writes.md)
- [Names in stored literals were looked up again](stored-names-were-looked-up-again.md)
- [Dates with quotes or brackets were refused](punctuation-in-dates.md)
- [SKIP LOCKED gave rows that had changed since it picked them](skip-locked-stale-rows.md)
- [SKIP LOCKED had phantoms](skip-locked-phantoms.md)
- [A worker's own lock hid a phantom from SKIP LOCKED](skip-locked-own-writes.md)
- [SKIP LOCKED skipped rows that nobody had claimed](skip-locked-unclaimed-rows.md)
- [SKIP LOCKED skipped rows that were locked and not picked](skip-locked-unpicked-rows.md)
- [A commit that had been answered still counted as a claim](answered-commit-counted-as-a-claim.md)
- [A transaction lost track of a lock that it had taken over from its session](prolonged-advisory-lock.md)
- [A session was told of an advisory lock that the leader had taken back](advisory-lock-after-a-resolved-commit.md)
- [Modes of LOCK TABLE that conflict were both granted](lock-table-modes.md)
- [The gateway sent `setval` again, and a sequence gave the same values twice](setval-applied-twice.md)
- [Clocks that jumped expired idempotency keys within minutes](clocks-expired-keys-early.md)
- [A transaction that had written said that it had no id](written-transaction-without-id.md)
- [Two errors said that nothing was applied, when something was or might have been](errors-denied-what-was-applied.md)
- [A query could fail after its COMMIT, and leave a block without its transaction](failure-after-a-commit.md)
- [A portal that failed to open silenced the answers before it, a COMMIT's among them](portal-silences-a-commit.md)
- [Portals saw later writes, and writes suffered for portals](portals-and-later-writes.md)
- [After a FETCH had failed, the next one skipped rows](failed-fetch-skips-rows.md)
- [After a write, a cursor gave the `currval` of another row](currval-of-a-later-row.md)
- [A COPY that was stopped as it began got two ReadyForQuery](copy-ready-twice.md)
- [FETCH and SHOW ignored the row limit of an Execute message](fetch-ignores-the-row-limit.md)
- [An error later in a pipeline brought back what DISCARD ALL had reset](discard-all-in-a-pipeline.md)
- [An index disagreed with its table after an upgrade](stale-indexes.md)
- [An index went on depending on the time zone after an upgrade](index-depends-on-the-time-zone.md)
- [A restore straight after a recovery gave an older backup](restore-outran-the-branch.md)
- [Between two series that format 1 had written, a wrong clock chose the latest](clocks-ordered-backups-of-format-1.md)
- [A temporary enum in a primary key survived a backup](temporary-enum-in-a-key.md)
- [A command failed, and had taken effect](failed-command-takes-effect.md)
- [`db split --wait` reported a split that was called off as done](cancelled-split-reported-as-done.md)
- [`fleet drain` said that a drain was undone, which nobody had undone](drain-taken-for-undone.md)
- [pg_stat_activity and pg_locks left out a silent node without a warning](surveys-left-out-nodes-in-silence.md)
- [Deleted rows stayed on the bill](deleted-rows-stay-on-the-bill.md)
- [A split put a database over its size, though no row was added](copies-counted-against-the-size.md)
- [A change could be missing from the audit log](audit-log-was-not-flushed.md)
- [pg_dump failed on views, or gave back other ones](dumped-views.md)
- [A dump lost `COLLATE "default"` on a column of type `name`](default-collation-of-a-name.md)
- [COLLATE "C" was ignored](collate-c.md)
- [`lower` of a `name` changed letters beyond ASCII](collation-of-name.md)
- [Regular expressions matched other text than PostgreSQL's, and divided it otherwise](regular-expressions-matched-other-text.md)
- [SIMILAR TO took the `]` of a named class for the end of its list](similar-to-ended-a-list-early.md)
- [A last group that is repeated no times was not counted](group-repeated-no-times.md)
- [Items of IN that read columns were given a common type](in-list-column.md)
- [A whole row IN a subquery was missed](row-in.md)
- [A constant key of a grouping set was blanked wherever it was written](grouping-set-constant.md)
- [schema.table.column found a nearer view or subquery of that name](qualified-column.md)
- [The database in a name of three parts was ignored](other-database.md)
- [A whole row in a view lacked newer columns](view-row.md)
- [t.* was spread among the arguments of a window function](window-star.md)
- [A volatile subquery in FROM ran once for all outer rows](volatile-from.md)
- [A volatile field of a row was computed twice](volatile-row-field.md)
- [Two volatile calls that were written alike became one](volatile-twins.md)
- [A volatile WITH query was reused for outer rows with equal values](volatile-with.md)
- [The text of a float depended on the split](float-text.md)
- [A long name in a string was not found](long-names-in-strings.md)
- [ON CONFLICT DO NOTHING met a deferrable key at another point than PostgreSQL](deferrable-arbiter.md)
- [An index could be dropped while a default named it](named-index-could-be-dropped.md)
- [A relation could be dropped while a default or a check named it](named-relation-could-be-dropped.md)
- [With pg_temp first in search_path, a new table was permanent](pg-temp-in-search-path.md)
- [VACUUM was accepted after a write in a pipeline](vacuum-in-a-pipeline.md)
- [Settings, ON COMMIT and Bind answered otherwise than PostgreSQL](small-differences-in-sessions.md)
- [A restore could pass over the latest backup, if that was replaced just then](latest-backup-was-replaced-in-mid-search.md)
- [Locks that `ROLLBACK TO` had undone still counted as claims](undone-locks-stayed.md)
- [A cursor claimed rows that it had not fetched, or was refused after a write](cursor-read-ahead.md)
- [`NOWAIT` took a commit that was stuck for a holder](stuck-commit-counted-as-a-claim.md)
- [`db explain` denied aborts that a silent node had counted](explain-left-out-a-silent-node.md)
- [A read-only transaction could take an idempotency key only if its database was split](idempotency-key-in-a-read-only-transaction.md)
- [VACUUM was accepted after SET in a pipeline](vacuum-after-set-in-a-pipeline.md)
- [Three answers that the regression scripts of PostgreSQL 15.20 found](what-the-scripts-of-15-20-found.md)
- [An undone span stopped guarding what was read, if `LOCK TABLE` came after it](undone-span-lost-its-reads.md)
- [A cursor that was read ahead under a savepoint gave rows that it no longer claimed](read-ahead-claims-were-undone.md)
- [A span of locks outlasted a rollback to a savepoint](span-outlasted-a-rollback.md)
- [A cursor was read ahead of a bulk write](cursor-read-ahead-of-a-bulk-write.md)
- [`db show` listed a node whose drain had ended](show-lagged-a-removal.md)
- [A few faulty statements were accepted, and the catalog misnamed some collations](options-and-collations-unlike-postgresql.md)
- [A moment was restored as another moment's state](backup-served-too-early-a-moment.md)
- [The binder took unlike values for one, or refused sound ones](binder-took-unlike-values-for-one.md)
- [A body named a constraint by its text](body-named-a-constraint-by-text.md)
- [A write that a trigger cancelled hid the next write of its row](cancelled-write-hid-the-next.md)
- [What a carried transaction did only at its former leader](carried-transaction-behaved-otherwise.md)
- [After a move, a session's advisory lock was still held when its client heard that it was free](session-lock-outlasted-its-answer.md)
- [A setting that was first made in a block whose error was caught was forgotten](caught-setting-was-forgotten.md)
- [A condition that tells equal keys apart cut groups and windows](condition-cut-groups.md)
- [COPY ignored its ENCODING](copy-ignored-its-encoding.md)
- [A cursor with SKIP LOCKED saw half of a transaction](cursor-that-skipped-saw-half.md)
- [Indexes that an earlier release had left wrong went on giving wrong rows](earlier-releases-left-wrong-indexes.md)
- [A loop over no rows kept its variable's last row](empty-loop-kept-the-last-row.md)
- [An index on an expression kept a deleted row's entry, or lost another row's](expression-index-kept-a-deleted-row.md)
- [A check's function changed under an open transaction](function-of-a-check-was-not-locked.md)
- [Functions saw too much or too little of their statement's writes](functions-saw-too-much-or-too-little.md)
- [`to_json` gave an `hstore` as a string](hstore-was-a-string-in-json.md)
- [A move changed what SKIP LOCKED skipped, and what a rollback freed](locks-were-carried-without-their-history.md)
- [A name in an old parameter's default was not found](name-in-an-old-default-was-not-found.md)
- [What an earlier release stored changed its meaning, or stopped a dump](old-definitions-changed-their-meaning.md)
- [ON COMMIT ran as the client's own statements](on-commit-ran-as-the-client.md)
- [A ping succeeded after the session's advisory lock was lost](ping-outlives-an-advisory-lock.md)
- [Portals and notices differed from PostgreSQL's in silence](portals-and-notices-differ.md)
- [A record's field was not rounded](record-field-was-not-rounded.md)
- [A restored call took a later overload](restored-call-took-a-later-overload.md)
- [A change of type gave a check another meaning](retyped-column-changed-a-check.md)
- [Small differences in PL/pgSQL](small-differences-in-plpgsql.md)
- [A split gave away the advisory lock of an open transaction](split-freed-a-transactions-advisory-lock.md)
- [Stored SQL changed its meaning](stored-sql-changed-its-meaning.md)
- [A subquery that chooses among ties was run twice, and rows were lost](subquery-chose-twice.md)
- [Triggers fired in another order than PostgreSQL's around cascades](triggers-fired-out-of-order.md)
- [After a former state was brought back, restores took the wrong state](undrop-mixed-up-states.md)
- [A body in RETURN or BEGIN ATOMIC was kept as it was written](unquoted-body-was-kept-as-text.md)
- [UPDATE OF fired for another column, and missed a generated one](update-of-fired-for-another-column.md)
- [An upgrade changed the function of an index](upgrade-changed-the-function-of-an-index.md)
- [WITH queries that write ran in another order than PostgreSQL's](with-queries-wrote-in-another-order.md)
- [A portal's functions went by the search path of its Bind](bound-portal-ran-functions-by-the-old-path.md)
- [Clauses were forgotten, and contradictions accepted](clauses-were-forgotten.md)
- [Giving every cursor images broke three other things](cursors-images-broke-other-things.md)
- [EXECUTE saw what its argument wrote](execute-saw-its-argument.md)
- [Format 7 was given what it cannot read](format-7-was-given-what-it-cannot-read.md)
- [An import dropped its source's settings and revocations in silence](import-dropped-settings-and-privileges.md)
- [An import computed otherwise than its source](import-computed-otherwise-than-its-source.md)
- [A moment of a split database held a later commit without an earlier one](moment-lacked-an-earlier-commit.md)
- [A statement wrote a row that its own function had written](nested-write-was-told-by-values.md)
- [A notification's payload turned into question marks](notification-turned-into-question-marks.md)
- [The alert about an old disk did not outlast a crash](old-disk-alert-lived-in-memory.md)
- [Orphans that an earlier release left were never found](old-orphans-were-not-found.md)
- [Some expressions were computed less often than in PostgreSQL](order-of-evaluation.md)
- [Oslo had Berlin's history](oslo-had-berlins-history.md)
- [A table was altered while its deferred checks were pending](passed-checks-were-not-pending.md)
- [A bound SELECT INTO and a held cursor minded later settings](portals-and-later-settings.md)
- [A split aborted the holder of an advisory lock, and a move then freed the lock](split-and-a-transactions-advisory-locks.md)
- [A STABLE function could not call one that writes](stable-function-could-not-write.md)
- [A WITH query that nothing reads ran before those that are read](unread-with-query-ran-first.md)
- [Values lost their domain](values-lost-their-domain.md)
- [Values were ordered and shown otherwise than in PostgreSQL](values-were-ordered-and-shown-otherwise.md)
- [A cascade deleted a row that its own statement had just written](cascade-took-a-row-of-its-own-statement.md)
- [The catalog lacked operators, and forgot an unlogged sequence](catalog-lacked-operators.md)
- [make compare differed on some seeds](comparison-differed-on-some-seeds.md)
- [Nothing said that a database might show half of a transaction](half-of-a-transaction-was-not-told.md)
- [A held cursor wrote when it was declared](held-cursor-wrote-when-declared.md)
- [An import refused some materialized views, and filled others wrongly](import-filled-views-otherwise.md)
- [Old orphans were missed in a table without an index](orphans-were-missed-without-an-index.md)
- [`REFRESH` stored garbage after an upgrade](refresh-stored-garbage.md)
- [A rewind was done, and the command said that it was not](repeated-rewind-was-denied.md)
- [Settings were accepted out of range](settings-were-accepted-out-of-range.md)
- [An index on a corrected time zone missed rows until `fleet upgrade`](zone-index-was-read-before-the-upgrade.md)
- [A statement drew a lower value than that of a row which it had read](spare-values-outlasted-a-read.md)
- [A moment just before a split was restored four seconds too old](moment-before-a-split-was-seconds-old.md)
- [A moment lacked an earlier commit while a partition was down, or after a restart](moment-was-reordered-in-a-fault.md)
- [An import filled a materialized view before one that its function reads](import-filled-a-view-too-early.md)
- [A statement with SKIP LOCKED that failed showed half of a transaction](failed-search-was-not-validated.md)
- [A deferred trigger wrote in a read-only transaction](deferred-trigger-wrote-in-a-read-only-transaction.md)
- [Small differences from PostgreSQL 15.20](small-differences-from-15-20.md)
- [`initcap`, `ILIKE`, `ts_headline`, some orders and the locale C differed in silence](../corrected-results.md)
- [`greatest` and `least` did not pick the first of equal texts](greatest-did-not-pick-the-first-of-equals.md)
- [A materialized view could be refreshed under an open cursor](refresh-passed-an-open-cursor.md)
- [The moment just after a burst lacked an earlier commit](moment-after-a-burst-was-reordered.md)
- [A moment with no clean cut was ordered by the clocks](missing-cut-counted-as-clocks-in-step.md)

## Waits that did not end, or ended too late
- [A change of a large table never ended once its leader had moved](change-waited-at-a-former-leader.md)
- [Dropping the last slot held up all DDL](end-of-the-capture-held-up-ddl.md)
- [`SKIP LOCKED` took minutes behind 65,536 held rows](held-rows-were-forgotten-early.md)
- [A migration waited for its own lock](migration-waited-for-its-own-lock.md)
- [A node was `up`, and was elected, without the rows of a restore](node-was-up-without-its-rows.md)
- [A new leader offered a snapshot that no files could meet](offer-that-no-files-could-meet.md)
- [A replica that had replayed a split could never be copied, nor catch up](twin-files-could-not-be-exported.md)
- [A deadlock through a change of a large table lasted for ever](deadlock-through-a-transaction-apart.md)
- [A former root listed a lost cell again, which then never left](former-root-listed-a-lost-cell-again.md)
- [A salvage forgot a drop](salvage-forgot-a-drop.md)
- [A split never ended under steady writes, or while a table was reloaded](split-never-ended.md)
- [A split fell ever further behind steady inserts, and slowed nobody](rounds-grew-under-inserts.md)
- [A handover stopped a database for as long as it took to carry a family](handover-carried-a-family.md)
- [Updates of different columns took a row past its limit, and a split then retried for ever](row-grew-past-its-limit.md)
- [Snapshots of many busy databases never finished, and a long one began again and again](snapshots-never-finished.md)
- [Locks outlived their session when the call that would free them did not arrive](locks-outlive-a-refused-call.md)
- [A reader of a busy split tenant gave way for ever, and kept its locks after it had ended](reader-gave-way-for-ever.md)
- [The queue for the serial lock had no bound](serial-queue-without-bound.md)
- [NOWAIT, SKIP LOCKED and plain writes queued for the serial lock](writes-queued-for-the-serial-lock.md)
- [An idle writer hung an application whose pool was full](idle-writer-hangs-a-full-pool.md)
- [A commit at a healthy partition hung for as long as another was down](commit-waited-for-a-stuck-lane.md)
- [With no leader, a query got 40003 after 30 s, and CREATE INDEX CONCURRENTLY waited for ever](no-leader-kept-statements-waiting.md)
- [Some waits of a statement heeded neither its timeout nor a request to stop](waits-that-heeded-no-timeout.md)
- [NOWAIT waited for a range](nowait-waited.md)
- [Over TLS, psycopg waited for ever for answers of certain lengths](large-tls-record-hangs-libpq.md)
- [A database that lost two disks in the midst of a move never served again](salvage-left-out-moves.md)
- [The last replica never went on if it had missed the beginning of a move](missed-move-forbade-a-salvage.md)
- [Cells never found each other again once every node had a new address](cells-stay-apart.md)
- [A cell that was lost for good stopped lists, bills and new databases everywhere](lost-cell-stops-the-fleet.md)
- [The machines of a lost cell came back empty, and were never used again](machines-join-a-lost-cell.md)
- [A partition waited for a disk that another cell had replaced](stranger-is-located-once.md)
- [A node could wait for ever for a dead peer's list of partitions](succeeded-peer-never-expired.md)
- [A node that was paused during a forget barred the forgotten node when it woke](late-forget-bars-a-node-that-is-back.md)
- [After an upgrade, partitions waited for a node that had been forgotten](upgrade-lost-a-forget.md)
- [Restarts beside a forgotten voter used up the terms](restarts-used-up-the-terms.md)
- [A node that was not `up` did not say which replica it waited for](wait-to-be-up-was-not-explained.md)
- [A node that was cut off kept other cells' clients waiting, and blamed the others](cut-off-node-and-its-clients.md)
- [A bulk copy went on for as long as rows were inserted ahead of it, and slowed nobody](bulk-copy-chased-new-rows.md)
- [The last replica never went on if it had missed a whole move](missed-whole-move-forbade-a-salvage.md)
- [Once the first cell was lost, no database could be created anywhere](lost-root-had-no-successor.md)
- [A passage to or from a lost cell never ended](passage-to-a-lost-cell.md)
- [Two cells stayed apart once both had lost all their contacts](cells-without-contacts.md)
- [A firewall that rejected two nodes' connections stopped their databases](refused-link-had-no-detour.md)
- [A path that dropped only large packets stopped databases](path-that-drops-large-packets.md)
- [A write waited for ever for keys that an idle writer had only searched](idle-writer-holds-what-it-searched.md)
- [A statement waited anew for each soft lock, and behind transactions that had nothing to do with it](soft-waits-add-up.md)
- [Waits for the serial lock and for update locks ignored `lock_timeout`](soft-waits-ignored-lock-timeout.md)
- [A commit at a closed gate could not be stopped, and a throttled writer ignored `lock_timeout`](closed-gate-heeded-no-timeout.md)
- [A write that had not begun to commit waited 30 s for its outcome](lone-write-heeded-no-timeout.md)
- [A large statement waited behind all of another database's, and past its timeout](large-statement-waited-for-a-neighbours.md)
- [A replica that no record listed kept its node from being `up` for good](unlisted-replica-kept-a-node-down.md)
- [`CREATE INDEX CONCURRENTLY` ignored `lock_timeout`](concurrent-index-ignored-lock-timeout.md)
- [A resize waited without limit for a commit that was stuck](resize-waited-for-a-stuck-commit.md)
- [`--size 10` made a database of ten bytes](size-without-a-unit.md)
- [A shrinking that was taken back undid a later resize](shrinking-undid-a-later-resize.md)
- [Comparisons under ICU and in a JSON path could not be stopped](comparisons-could-not-be-stopped.md)
- [Thousands of settings kept a gateway computing](many-settings-cannot-be-stopped.md)
- [A move during two loads froze the node](merging-mingled-locks-froze-the-node.md)
- [A full place held up restores, pruning and the move to another place](full-place-held-everything-up.md)
- [An import stopped writes at its source](import-harms-its-source.md)
- [An import could not restore a replica identity, or gave one that stopped updates](import-left-identities-behind.md)
- [After the upgrade, no write to a table with a unique expression succeeded](upgrade-stopped-writes.md)
- [A healthy split database was stopped as if it were on old disks](witness-stopped-a-healthy-database.md)
- [The autopilot's cut waited up to an hour for advisory locks](autopilots-cut-waited-for-advisory-locks.md)
- [A node that could make no new connection got no detour](detour-needed-a-new-connection.md)
- [An UPDATE by key waited for ever for a row that it would not pick](keyed-update-waited-for-a-row-that-it-left.md)
- [A late order made a lost disk a member again](late-order-invited-a-lost-disk.md)
- [A carried transaction that was lost kept its locks at other partitions](lost-carried-transaction-kept-its-locks.md)
- [A wait in a queue that moved had no bound](queue-had-no-bound.md)
- [A repair waited ten seconds for a disk that was lost](repair-waited-for-a-lost-disk.md)
- [A node whose clock was reset to 1970 could make no link](reset-clock-shut-a-node-out.md)
- [While a cell was down, made-up names crowded out real ones](silent-cell-let-a-flood-crowd-names-out.md)
- [A split failed, or did not end, while leaders kept moving](split-among-moving-leaders.md)
- [A split slowed each writer by up to 20 s](split-slowed-writers-by-twenty-seconds.md)
- [A carried transaction's advisory lock outlasted the answer to its end](advisory-lock-outlasted-its-answer.md)
- [A statement in a crowd could wait 30 s twice](crowd-waited-twice.md)
- [A function's `lock_timeout` was ignored](lock-timeout-of-a-function-was-ignored.md)
- [A deadlock through a session's advisory lock was missed after several moves](deadlock-was-missed-after-many-moves.md)
- [A node of another cell was never dialled by a detour](far-node-was-never-dialled-by-a-detour.md)
- [A node that woke from a pause dialled its peers hundreds of times](woken-node-redialled-in-a-storm.md)
- [An idle database kept taking clean cuts](clean-cuts-never-ended.md)

## Needless or untrue errors, and other promises
- [Views of `NULLIF(date, timestamp)` from 0.2.0 broke in the upgrade](views-of-nullif-broke-in-the-upgrade.md)
- [A transaction that was carried through a move skipped values of a sequence](carried-transaction-skipped-values-of-a-sequence.md)
- [The audit condemned tables whose functions follow a setting](audit-condemned-sound-tables.md)
- [A consumer that read in batches freed no backlog](batch-consumer-freed-no-backlog.md)
- [A check against `now()` could not be added to a busy table](check-against-the-time-failed-on-new-rows.md)
- [Transfers were aborted once their serial lock was local](local-serial-lock-let-crossers-meet.md)
- [A database's log lacked DDL that had committed](log-lacked-committed-ddl.md)
- [A lone statement with `SKIP LOCKED` starved beside producers](lone-search-starved-beside-producers.md)
- [A migration that first searched its table never committed](migration-lost-to-every-insert.md)
- [Short changes that only held a large table threw its pass away](pass-was-overtaken-by-a-revision.md)
- [Retirement failed a call whose write had committed](retirement-failed-a-committed-write.md)
- [40001, and a lost portal, after a procedure's commits](retry-after-a-procedures-commit.md)
- [A role's right password failed during a suspension](right-password-failed-in-a-suspension.md)
- [A worker of `SKIP LOCKED` kept rows that it was not given](worker-kept-rows-past-a-reserved-one.md)
- [A worker of `SKIP LOCKED` was aborted for no conflict](worker-lost-its-watch.md)
- [Nothing said that a fleet had no backups](nothing-said-that-backups-were-off.md)
- [A purge reported success while its rows stayed in a set-aside directory](purge-hid-what-it-left.md)
- [The alert that replicas differ was lost in a crash](alert-of-a-difference-was-lost-in-a-crash.md)
- [Names of other cells' tenants led to decoys](names-of-other-cells.md)
- [Moving a leader of a split database aborted short readers](drain-aborted-readers.md)
- [A handover aborted transactions of a tenth of a second](fence-aborts-short-transactions.md)
- [A split aborted transactions that only read](fence-aborted-slow-readers.md)
- [A reader that was slow to give way was aborted by a split or a move](slow-readers-were-aborted-in-the-end.md)
- [A long reader was lost when its node led again](reader-lost-its-former-leader.md)
- [A reader that looked at a sequence after a move got 40001](reader-of-a-sequence-after-a-move.md)
- [A long statement whose leader died got 57014, though nobody had cancelled it](resent-statement-was-cancelled.md)
- [A long wait for a lock ended in 40001 just as its holder committed](long-lock-wait-blamed-a-failover.md)
- [40P01 came where PostgreSQL has no deadlock, and came back for ever under a savepoint](deadlocks-that-postgresql-lacks.md)
- [A COMMIT at a node that was stopping got FATAL in place of ReadyForQuery](commit-at-a-stopping-node.md)
- [An application's own `SELECT 1` was taken for its pool's check](probe-taken-for-a-check.md)
- [The bounds on waits for idle writers aborted transactions that had no need to fail](bounded-waits-aborted-too-much.md)
- [A writer that had been overtaken could not commit, though the reader had ended](overtaken-writer-did-not-certify.md)
- [In a new database, transactions that read, thought and wrote got 40001](first-transactions-had-no-patience.md)
- [One partition of a tenant never heard what the others had learned](partition-that-had-learned-nothing.md)
- [Two scans of a split table each got some of the update locks](update-locks-of-a-scan-across-partitions.md)
- [A read-only transaction was refused an advisory lock](advisory-lock-in-a-read-only-transaction.md)
- [A restore failed for good when its directory lost its mount for a moment](restore-fails-while-its-place-is-away.md)
- [A restore whose order had no answer kept its backup for ever](unanswered-restore-left-its-hold.md)
- [A key could not be dropped while a child had deferred checks](cascade-with-pending-checks.md)
- [Two columns of one constraint could not be retyped together](retyping-two-columns.md)
- [A subquery that was written twice was not one key](group-by-subquery.md)
- [A subquery was not recognized as a key if its columns were qualified otherwise](subquery-qualified-otherwise.md)
- [pg_dump stopped at a view that used a whole row within an aliased join](whole-row-within-a-join.md)
- [`percentile_cont` of intervals was said not to exist](percentile-of-intervals-was-missing.md)
- [A column could not be called `system_user`](system-user-was-reserved.md)
- [A foreign key from a timestamp to a date was said to be impossible](foreign-key-between-dates.md)
- [A node that lost 40% of its processor to another task was not found slow](robbed-node-was-not-slow.md)
- [A flood was spread over more nodes once its neighbour had slowed down](slowed-neighbour-was-overlooked.md)
- [A database was split for a working set that made nobody late](working-set-was-split-for-unfelt.md)
- [A new fleet put all its first tenants in the second cell](first-cell-thought-itself-full.md)
- [A prepared DELETE removed another row after SET TIME ZONE](prepared-literal-was-read-again.md)
- [A setting was forgotten, and a stale statement was never prepared again](settings-and-stale-statements.md)
- [COPY refused lines that end in a carriage return](copy-refused-carriage-returns.md)
- [SKIP LOCKED skipped rows that nobody had claimed](skip-locked-skipped-unclaimed-rows.md)
- [The first cell took a node too many](founder-is-dealt-another-cell.md)
- [`make test` failed beside PostgreSQL 15.20](list-of-built-ins-held-for-one-release.md)
- [The last of a new database's first crowd were aborted](first-crowd-gives-up-together.md)
- [A writer that read its row back aborted the transaction behind it](reread-aborts-the-one-behind.md)
- [A bulk copy of wide rows slowed writers that could not keep it from ending](bulk-copy-of-wide-rows-stalled.md)
- [A handover lost a reader if the followers were slow for a tenth of a second](handover-outran-its-confirmation.md)
- [A reader was lost when a later leadership of its node ended](reader-lost-with-a-later-leadership.md)
- [A move that was given another goal handed over without a drain](move-with-another-goal-lost-readers.md)
- [A leader that was replaced before its followers handed over without a drain](leader-that-went-first-lost-readers.md)
- [A reader that was expected to write failed at its former leader](look-ahead-needed-the-leader.md)
- [A transaction could begin after the drain had ended](transaction-began-after-the-drain.md)
- [A reader was lost if a leader handed over while it was asked about a sequence](reader-lost-while-asking-about-a-sequence.md)
- [A node that was told to stop lost short readers whose clients were at other nodes](stopping-node-lost-a-short-reader.md)
- [The `ROLLBACK` that would have freed a transaction's memory was refused for lack of it](rollback-refused-for-memory.md)
- [`db move --wait` said that a node was lost when it had been drained](move-said-that-a-drained-node-was-lost.md)
- [A node said that a database had been dropped, though its cell was back](returned-database-stayed-dropped.md)
- [A write that was sent again got 40003, though it had never begun to commit](resent-write-met-a-second-dead-node.md)
- [A descending index defeated the cut](descending-index-defeated-the-cut.md)
- [A table that every transaction wrote was copied everywhere](trace-dropped-a-write-after-many-reads.md)
- [A job queue stalled a split database](job-queue-stalled-a-split-database.md)
- [A statement waited for update locks anew at each partition](update-locks-were-awaited-anew.md)
- [An altered sequence kept its counter](altered-sequence-keeps-its-counter.md)
- [A dump compared `citext` as `text`](dump-compared-citext-as-text.md)
- [The last commits before a rewind or a drop could not be restored at once](last-commits-before-a-rewind.md)
- [Volatile calls were made too seldom, and a notification too often](volatile-calls-and-lost-replies.md)
- [The parts of a load were each granted all of a disk's room](parts-of-a-load-shared-a-disk.md)
- [A former leader ran against its own transferee](rival-of-its-own-transferee.md)
- [Idle tenants kept dead log on the disk](dead-log-beside-idle-tenants.md)
- [A window's order was taken for that of another collation](window-order-ignored-collate.md)
- [An aggregate over the index of an exclusion constraint panicked](aggregate-over-an-exclusion-index.md)
- [A holder that waited in another queue cost checkouts](holder-that-waited-elsewhere.md)
- [A new node served as in an old format](new-node-served-in-an-old-format.md)
- [The test of the cache's share missed a compaction](cache-test-missed-a-compaction.md)
- [Collations and domains were dropped, and volatile functions ran early](collations-and-domains-were-dropped.md)
- [The catalog listed the functions of extensions that were not installed](functions-of-absent-extensions.md)
- [A block that was bad on every replica was reported as a failover](bad-block-was-called-a-failover.md)
- [Statements failed that PostgreSQL runs](errors-that-postgresql-does-not-give.md)
- [A rewound database that had changed cells did not exist for the nodes of its first cell](former-state-hid-a-moved-database.md)
- [Moments that were all there were refused](healthy-archive-was-refused.md)
- [A moment was refused for some seconds after a merge](moment-refused-just-after-a-merge.md)
- [SQL that only the new release read was stored before the upgrade](new-sql-was-stored-before-the-upgrade.md)
- [An old GIN index made a row undeletable](old-gin-index-made-a-row-undeletable.md)
- [A planned stop became a failover while an advisory lock was held](request-outran-a-drain.md)
- [A rewound database was billed as `NAME.rewinding`](rewound-database-billed-under-another-name.md)
- [A MERGE that read no column was held to the policies for SELECT](merge-heeded-select-policies.md)
- [A condition on outer rows failed a join that matched nothing](guard-failed-a-join.md)
- [A fix changed the bytes of a cast that nodes send each other](cast-changed-its-shape.md)
- [A foreign key was checked in its parent's former storage](parent-was-sought-in-former-storage.md)
- [A bucket that refused removals was sorted again and again](archive-was-sorted-again-and-again.md)
- [A cancelled write destroyed an older cursor](cancelled-write-destroyed-a-cursor.md)
- [A second move aborted a carried read if another table had just changed](carried-read-minded-unrelated-ddl.md)
- [A carried transaction that reloaded a table asked its stand-in about each row](carried-reload-asked-for-each-row.md)
- [A carried transaction planned without statistics](carried-transaction-had-no-sample.md)
- [A change of cells lost open transactions and listeners](change-of-cells-lost-open-transactions.md)
- [The archive's check woke tenants as soon as the place for backups was back](check-woke-tenants-as-the-archive-returned.md)
- [A compaction emptied a tenant's share of the cache](compaction-emptied-a-share-of-the-cache.md)
- [`fleet drain` said that there was no such node, of one that ran](drain-denied-a-node.md)
- [Dropping a key during an import stopped updates at the source](dropped-key-stopped-updates-at-the-source.md)
- [Evicted followers unseated the leader of an open transaction](evicted-followers-unseated-their-leader.md)
- [A listener was cut off when its idle leader left memory](eviction-cut-a-listener-off.md)
- [A forced backup was taken twice](forced-backup-was-taken-twice.md)
- [Transactions that begin with a header were predicted not to cross partitions](header-was-predicted-not-to-cross.md)
- [An import never ended under a timeout of its source](import-obeyed-a-timeout-of-its-source.md)
- [An import gave up while it advanced](import-gave-up-while-it-advanced.md)
- [Baskets that ascended by chance passed for sorted](chance-passed-for-sorting.md)
- [A restore seemed to fail because its first backup was interrupted](interrupted-backup-was-called-failed.md)
- [Moments around a branch, a rewind or a lost cluster were refused](moments-of-former-lives-were-refused.md)
- [A listener that kept up was cut off, and notifications queued without a bound](prompt-listener-was-cut-off.md)
- [Retirement failed pgx's pings, and closed workers' connections after a split](retirement-failed-pings-and-workers.md)
- [A snapshot could not be imported after a move, a split or a merge](snapshot-was-not-imported-after-a-move.md)
- [A split aborted short transactions if several were always open](split-aborted-short-transactions.md)
- [A graceful stop gave open transactions four seconds, and not seven](stop-gave-less-than-seven-seconds.md)
- [A survey doubted ids that another partition had found fresh](survey-doubted-fresh-keys.md)
- [The settings for silent clients were ignored](tcp-settings-were-ignored.md)
- [statement_timeout rolled back a COMMIT with slow deferred triggers](timeout-limited-a-commit.md)
- [A wait at another partition cost a transaction its update lock](wait-at-another-partition-cost-a-lock.md)
- [`make crash-points` did not end, and ran out of memory](crash-points-ran-out-of-memory.md)
- [Differences of definitions that remain](differences-that-remain.md)
- [The first transaction of a kind can abort one of a kind that seemed harmless](first-of-a-kind-met-a-harmless-kind.md)
- [Stalls in drains, splits and moves that are still open](hangs-in-drains-and-splits.md)
- [An idle split database went on writing to its archive](idle-database-was-cut-without-end.md)
- [After `fleet restore`, a moment beyond an idle database's last commit was refused](idle-moments-of-a-lost-cluster-were-refused.md)
- [An index whose function calls `txid_current()` got 0A000](index-could-not-wait-for-an-id.md)
- [A loop of drops filled a small disk](loop-of-drops-filled-a-small-disk.md)
- [A transaction's modes were fixed at another time than in PostgreSQL](modes-were-fixed-at-another-time.md)
- [Moments between a new branch and its first backup were refused](moments-after-a-new-branch-were-refused.md)
- [A connection that only pinged was never retired](pings-alone-were-never-retired.md)
- [After a move, a snapshot was not imported through another cell](snapshot-was-not-imported-through-another-cell.md)
- [A split aborted short transactions that each wrote thousands of rows](split-aborted-heavy-writers.md)
- [Moments were refused if two branches began before the next backup](moments-of-several-branches-were-refused.md)
- [A view of 021c5893 stopped `pg_dump`](old-view-stopped-a-dump.md)
- [A subquery's constant did not keep its rows from being compared](constant-column-did-not-spare-a-comparison.md)
- [A comparison with no collation was made for rows that the query leaves out](conflict-of-collations-was-tested-too-early.md)
- [Rare spellings of intervals and text search vectors were refused](rare-spellings-were-refused.md)
- [A listener that was cut off lost its connection before it heard why](listener-was-reset-before-it-heard-why.md)
- [A drawn key crossed partitions once its key map was lost](lost-key-map-cost-a-crossing.md)
- [An old index was trusted before it was verified](old-index-was-trusted.md)
- [A generated column kept a former result in silence](generated-column-kept-a-former-result.md)
- [A reset at the leader gave the built-in default](reset-at-the-leader-gave-the-default.md)
- [A formula's function took another order of jsonb](function-took-another-order-of-jsonb.md)
- [A flush that met a dropped tree stopped the node](flush-met-a-dropped-tree.md)
- [A stream whose role lost `REPLICATION` got an error, where its session should have ended](stream-got-an-error-where-it-should-end.md)
