# A backup that was renamed within its series was removed

**How it showed.** By reading, and then in the simulator. A backup whose name was given another id or time was removed by `--keep`, though a renamed backup is promised to stay.

**Cause.** Beyond those that it keeps, the remover went by the name alone. And nothing in a backup said which time its name had.

**Fix.** A backup has an empty file with the name that it was given. The remover opens each backup first, and passes over one whose note, id or tenant is not its name's.

**Test.** `a_backup_that_was_renamed_within_its_series_is_not_removed`.

**Cost.** One more request for a backup, and two or three for each that is removed; not measured. A backup of format 2 has no note, so a change of only its time goes unnoticed.

**Attacked.** An independent review looked for sound backups that pass for renamed: those of 371472b and a753656, and of a database that was split, merged and moved between cells. `--keep` removed them all in turn.
