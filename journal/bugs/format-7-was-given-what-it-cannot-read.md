# Format 7 was given what it cannot read

**Found by.** A trial of new syntax on a cluster with nodes of 021c5893.

**How it showed.** Before `fleet upgrade`, a view with `#=` or a polymorphic default, or a function with `$0`, failed at an old leader, and the views stopped `pg_dump`.

**Cause.** That release was taken to read all that a later one stores, and these three were mended after it.

**Fix.** They get 0A000 until format 8 is in force, and three newer forms until format 9.

**Test.** `the_same_holds_from_formats_7_and_8`, in the simulator.

**Cost.** None.
