# A start read a manifest of up to a gigabyte into memory

**Found by.** An independent test.

**How it showed.** A small node took more than its `--memory` at a start, after a long run with large databases.

**Cause.** RocksDB begins a new manifest only at 1 GiB, unless it is told otherwise. The look for a torn record read the whole file.

**Fix.** A new one is begun at 4 MiB, or at six times its first size. The look reads one block at a time, so the manifest that an earlier build has left does no harm.

**Test.** `a_manifest_is_begun_anew_before_it_grows_long`.

**Cost.** None that was measured.
