# `--size 10` made a database of ten bytes

**Cause.** A bare number was taken for bytes, and there was no least size.

**Fix.** One parser reads every size of the command, and refuses a bare number below a million; larger ones come from scripts that mean bytes. The API refuses a size or a quota below 64 kB,
and a period above 366 days. Durations already needed a unit.

**Test.** `sizes_are_decimal_or_binary_and_above_zero_and_small_ones_need_a_unit`, `a_size_that_was_meant_in_another_unit_is_refused`.
