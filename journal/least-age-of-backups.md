# A backup stays while it is young

**Problem.** `--keep` only counted. Seven backups on demand, within two seconds, removed the only one from before a `DROP TABLE`, and a clone of running machines removed its original's.

**Decision.** A backup goes only when `--keep` later ones are there and it is older than `--keep` times `--every`, which is as far back as the schedule alone would reach.

- **`--every never`** counts a day for a period. Zero would leave unguarded just those who back up on demand, and no limit would let nothing be removed.
- **A changed schedule** applies to all. Noting in each backup how long it stays would survive a slip of the hand, but an operator whose place is full could then free nothing.
- **Clocks.** Backups were stamped by the home's leader and would have been judged by the directory's, so either could have aged them by years. Both now use the cell's time. If most
  clocks are ahead, the count still holds, as before.
- **Tombstones** covered all ids below a removed backup. One from the future may now stay below it, so a tombstone is wide only if nothing older stays.
- **A limit for customers,** of `--keep` and 20 more, since young backups could otherwise fill the place. It counts what the place has, so it needs no record. It does not tell scheduled
  backups from others, which would need a new manifest. Orders that overlap can pass it by the one or two that are under way.

**Cost.** Removing reads the manifest of every young backup, where it read `--keep` of them. Not measured.
