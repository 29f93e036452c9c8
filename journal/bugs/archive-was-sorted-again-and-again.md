# A bucket that refused removals was sorted again and again

**Found by.** A reading of the journal and the known issues.

**How it showed.** Every two minutes, all that had ever been uploaded was written once more.

**Cause.** Sorted files stayed in `incoming`, and each sorting took all that it found there.

**Fix.** A node sorts no more until it can remove a file that it has sorted.

**Test.** `a_place_that_refuses_removals_is_sorted_no_further_until_it_allows_them`.

**Cost.** Such a bucket gets one more copy at each restart of a node.
