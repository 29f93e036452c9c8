# A window's order was taken for that of another collation

**How it showed.** With `x` under an ICU collation, `SELECT x, row_number() OVER (ORDER BY x) FROM t ORDER BY x COLLATE "C"` came in the order of ICU.

**Cause.** The sort beneath a window is by sort keys, but the window told the planner that its rows were in the order of its plain expressions. A plain text stands for the order of bytes, so the last sort was left out.

**Fix.** A window remembers the keys that it was really sorted by.

**Test.** The end of `collations.slt`. It was found by reading: `make compare` wrote no collation and no policy, so no number of seeds would have shown it. Half of its seeds now have one or both.
They showed that a subquery's `COLLATE` stayed explicit outside it, and so met another with 42P21. That is mended too.
