# A unique key that changed rows during a split was never deleted

**Found by.** An independent test.

**How it showed.** Customers registered again under a new id while their database was split by a layout that kept their messages beside their e-mail address. Deleted afterwards, they were still found by it, and it could never be used again.

**Cause.** A move keeps each key of an index that others follow where it first sent it. The router took every entry of a table whose key says where its rows are to lie beside its row, and sent the delete there without looking.

**Fix.** One function says which entries are sure to lie beside their rows, and those of a followed index are not. The move also keeps keys in place in an index with large rows. There it begins again rather than leave one elsewhere.

**Test.** `a_key_that_changes_rows_during_a_split_goes_with_its_last_row`.

**Cost.** Such an entry is looked for before it is deleted. Entries that were left behind stay until `REINDEX`.
