# A name in an old parameter's default was not found

**Found by.** An independent test of stored definitions.

**How it showed.** A function that 021c5893 had stored with `regclass DEFAULT 'audit'` was refused when its dump was restored.

**Cause.** That release kept the name as it was written, and a parameter's default was bound with no search path.

**Fix.** Such a name is looked for in `public`, and so is dumped with its schema. A function whose default has a bare name from another schema must be created again.

**Test.** `a_name_that_an_earlier_release_left_in_a_default_is_found_and_dumped`.

**Cost.** None known.
