# Short statements multiplied a large value past the node's memory

**Found by.** An independent test of limits.

**How it showed.** One value in a hundred columns, the text of an `hstore`, control characters in JSON, repeated subscripts of a JSON path and the format or the arguments of `RAISE` each took a node of 1 GiB to 1.3 GiB or far more.

**Cause.** Each made many times its input between two checkpoints.

**Fix.** Those loops have checkpoints. Cells, keys and quoted text count a large piece before they write it (`checkpoint_before`). One `RAISE` reports at most 120 MiB.

**Test.** `nothing_large_repetitive_or_deep_overflows_overshoots_or_cannot_be_stopped` tries every function, operator, cast and encoding. `make siege` has the statements, as `multiplying.*`.

**Cost.** Not measured. A checkpoint takes about a nanosecond.
