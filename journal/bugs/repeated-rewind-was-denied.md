# A rewind was done, and the command said that it was not

**Found by.** An independent test of the operator's tools.

**How it showed.** After one lost answer, `db rewind` said "was not rewound, and is as it was" of a database that had been rewound. A later repeat
would have rewound it again.

**Cause.** Only the unfinished restore knew its order. A repeat that came after the takeover began another.

**Fix.** The rewound database notes the order that made it, and a repeat gets the first answer (REWIND-7). That needs format 10. In any format, no
rewind is recorded of a state that has been replaced.

**Test.** `an_order_to_rewind_that_is_repeated_late_is_answered_as_at_first_and_undoes_nothing`.

**Cost.** None.
