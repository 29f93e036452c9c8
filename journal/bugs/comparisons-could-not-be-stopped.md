# Comparisons under ICU and in a JSON path could not be stopped

**Found by.** An independent test of limits.

**How it showed.** They computed for many minutes, past `statement_timeout` and past the purge of their database.

**Cause.** ICU4X has no checkpoint, and takes quadratic time over a run of combining marks and over a locale's variants. A JSON path counted the same few steps for any pair of strings.

**Fix.** A text may have 16,384 marks in a row, or runs that cost as much together, and a locale 1 KiB. A path pays for the length of each scalar that it reads, at a checkpoint. A search of an array has one for each item.

**Test.** `what_would_keep_icu_for_minutes_is_refused`, `a_json_path_pays_for_the_strings_that_it_compares`.

**Cost.** Such texts get 54000. A text of over 16 KiB is read once more.
