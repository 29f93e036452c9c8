# Functions saw too much or too little of their statement's writes

**Found by.** An independent test of functions and triggers.

**How it showed.** A VOLATILE function beneath a STABLE one gave one invoice number three times. A STABLE one in a trigger's `WHEN` saw the new row,
so the trigger was skipped.

**Cause.** What a function sees was inherited from its caller, and a trigger was not given its statement's images.

**Fix.** Each goes by its own volatility. A statement that writes keeps images if it, or a trigger of its target, calls a STABLE function.

**Test.** `tests/sql/trigger_order.slt`.

**Cost.** Such a statement inserts row by row, and sends no work to other partitions.

**Attacked.** An independent test found that a cascade's triggers had come to see through the outer statement's images, and so found the deleted
parent. They no longer do.
