# A cluster took its own files for a stranger's

**Found by.** An independent test of the signatures. No release had it.

**How it showed.** With one bit of a voucher flipped, `latest` of a dropped database lacked its commits in silence. And a manifest that a bucket refused throughout `fleet upgrade` was then listed as damaged. A file that was being sorted throughout lost its moments.

**Cause.** A damaged voucher counted as an empty one. A file was signed, or not, before its writing began, which can outlast the vouching.

**Fix.** Each folder has two vouchers, and if neither is sound its unsigned files count as damaged. Whoever finds that the key has come during a write writes again.

**Test.** `a_voucher_that_is_lost_or_damaged_hides_no_commit`, `a_file_that_is_under_way_throughout_the_upgrade_is_believed`, `a_file_that_is_being_sorted_throughout_the_upgrade_keeps_its_moments`.

**Cost.** A second write for each folder after the upgrade.
