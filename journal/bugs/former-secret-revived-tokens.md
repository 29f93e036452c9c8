# Disks from before a new secret revived what was revoked

**Found by.** An independent test.

**How it showed.** A machine came back on a snapshot, with the secret of that time. A token and a password that had been revoked since worked again.

**Cause.** It could not verify the archive's list, and took that for having none. By reading, any file with a higher version in its name hid the list in the same way, and a planted `0.forgotten` had old disks stop all their databases.

**Fix.** A list is signed by the former secrets too, and a directory also believes the secret that it last signed by (SIGN-4). It reads the latest list that it can believe (SIGN-5), and always its own cell's.

**Test.** `old_disks_revive_no_token_whichever_secret_they_come_back_with`, `a_secret_that_has_been_replaced_signs_no_list_that_is_followed`, `a_planted_file_hides_no_list_from_old_disks`.

**Cost.** 32 bytes a list for each former secret, up to 32 of them.
