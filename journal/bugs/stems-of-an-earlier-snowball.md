# Some French, Finnish and Russian words had other stems than in PostgreSQL

**Found by.** An independent test.

**How it showed.** `aiguë` did not match `aigu`. A comparison of all languages then showed Russian words with `ё`, and Finnish ones with digits or foreign letters.

**Cause.** The library has an earlier Snowball.

**Fix.** Those words are stemmed by Rookery's own code. [Indexes, checks and generated columns](../corrected-results.md) are checked.

**Test.** `corner_answers.slt`, and `results_that_have_been_corrected_are_trusted_in_no_index_column_or_check`.

**Cost.** An older index in those languages serves no query until its table has been read. A `tsvector` that a trigger stored keeps the former stems.
