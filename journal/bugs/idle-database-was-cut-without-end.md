# An idle split database went on writing to its archive

**Found by.** An independent test of [clean cuts](moment-lacked-an-earlier-commit.md).

**How it showed.** With clocks 10 ms apart it wrote 75 files in 50 idle seconds, and its idle moments were refused after `fleet restore`.

**Cause.** A cut advances the partitions' clocks, which looked like a commit, and called for the next cut.

**Fix.** A survey covers its own cut's timestamp.

**Test.** None in the project yet. The run that showed it, on real processes, now writes no file.

**Cost.** None.
