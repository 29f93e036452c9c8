# A large commit was cut short in the backlog

**Found by.** An independent test.

**How it showed.** A slot that was behind stopped with XX001 at a transaction of a few megabytes, at every attempt.

**Cause.** The rest of an entry was read by one scan without a limit. Such a scan is divided by the files' sizes, and may stop early. Trims and merges read the same way.

**Fix.** It reads until the range is used up. The one other caller already did.

**Test.** `an_entry_of_the_backlog_that_takes_several_reads_is_sent_whole`.

**Cost.** None.
