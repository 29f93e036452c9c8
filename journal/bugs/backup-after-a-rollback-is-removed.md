# After the disks were put back, each new backup was removed as soon as it was taken

**How it showed.** A database's ids had gone back behind those of its backups, as they do when a cluster is started on older snapshots. `db backup`
succeeded and named an old backup, the new one was gone, and a restore gave the old rows.

**Cause.** Within a series the ids give the order, and a backup had the id of its export. That is only as late as the home's term.

**Fix.** A backup's id is put beyond that of the latest one that was there before its export began (`id_after` in `backup/src/take.rs`).

**Test.** `a_backup_taken_after_the_disks_were_put_back_is_the_latest_and_stays`.

**Cost.** None in requests or formats. A database that is restored from such a backup skips a few more terms.

**Attacked.** An independent review put all three disks of a real cluster back to the same snapshots twice, with `--keep 2`, and split the database in between. Each of nine backups was the latest and restored to the present rows,
as did backups of the restored databases.
