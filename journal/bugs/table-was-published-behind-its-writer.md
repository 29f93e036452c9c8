# `SET SCHEMA` published a table behind the writer of a subtable

**Found by.** An independent test.

**How it showed.** A partitioned table was moved to a published schema while a transaction had written one of its subtables. The subscriber got half of that transaction.

**Cause.** The tables whose writers would record otherwise were locked only if the publications had changed. But that also goes by the schemas of a table's ancestors.

**Fix.** They are computed for any change of a partitioned table, while there is a slot.

**Test.** `held_entries::a_table_is_not_published_behind_the_writer_of_a_subtable`.

**Cost.** With a slot, such a change goes through all tables once more, in memory.
