# A write that waited for a change of type stored another value

**Found by.** An independent test.

**How it showed.** `'01234'` was stored as `'1234'` when its column changed from `int` to `text` meanwhile, and a time lost its zone.

**Cause.** Literals and untyped parameters were read by a plan whose tables were not locked yet. The plan was then made again with those types fixed, and so with a cast.

**Fix.** It is made again with only the declared types. If another then differs, the values are read again, under the locks.
A statement that is prepared with untyped parameters waits for its tables too, as in PostgreSQL, since it keeps the types that it infers.

**Test.** `held_entries::a_write_that_waited_for_a_change_of_type_is_read_by_the_new_type`.

**Cost.** None.
