# A second cluster with another key stopped the first one's archive

**Found by.** An independent test.

**How it showed.** `fleet backups --to` succeeded in the second. The first then archived nothing, and when it was lost it lacked every commit since.

**Cause.** Each claim wrote the place's one marker anew, under its own key. Every round of the archive decrypted that, only to see that it was there.

**Fix.** The marker is written only if it is missing, and is only looked for. Nodes prove that they share a place in a folder of their own.
A drill had the same fault: `fleet restore` sorted the original's files, and wrote them under the drill's key. It now leaves files that are under another.

**Test.** `clusters_with_different_keys_share_a_place_and_a_name`.

**Cost.** A bucket that forbids removing keeps one small file for each `--to`. A node that was started without its key is no longer stopped by the marker, but only by the next encrypted file that it needs.
