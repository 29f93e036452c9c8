# A renamed publication skipped changes in silence

**Found by.** An independent test.

**How it showed.** A subscriber that went on under the new name lacked all that it had not received before the rename.

**Cause.** A change was recorded with its publications' names, and was passed over if none was the consumer's.

**Fix.** From format 15 it has their ids too, and each round asks which ids the consumer's names have now (STREAM-7). Before that, a rename is refused while there is a slot.
A change from an earlier release gives 42704 if a publication that it names has gone, and may have had more for this consumer.

**Test.** `a_renamed_publication_gives_what_was_recorded_under_its_former_name`.

**Cost.** About three bytes for each publication of each table in a transaction. PostgreSQL 15 gives an error here, and Rookery the changes.
