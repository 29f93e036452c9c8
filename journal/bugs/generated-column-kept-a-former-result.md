# A generated column kept a former result in silence

**Found by.** A review of the known issues.

**How it showed.** A column that 0.1.0 had computed from a polymorphic default held 100, where its expression now gives 119. Nothing said so.

**Cause.** Nothing computed stored columns again.

**Fix.** Older tables' generated columns are compared in the background. Statements are warned of those that differ, with the `UPDATE` to run. [No value is changed](../rolling-from-the-last-release.md#generated-columns).

**Test.** `a_generated_column_that_differs_is_named_until_it_is_updated`, on a backup of 021c5893.
