# A view of 021c5893 stopped `pg_dump`

**Found by.** Review of [the fix of polymorphic defaults](polymorphic-default-was-rounded.md).

**How it showed.** With `nz(a anyelement, b anyelement DEFAULT 0)`, a view of `nz(1.5)` ran, but `pg_dump` failed on it.

**Cause.** The call binds only because it is stored. A dump's text is read like a client's.

**Fix.** A definition's text gives such a call its defaults as arguments, cast as they are when it runs.

**Test.** `an_earlier_view_that_leaves_out_a_default_of_another_type_is_dumped_with_it`.

**Cost.** None. A call that names some arguments and leaves out one without a name still cannot be spelled. If that name needs quotes, only PostgreSQL restores the dump.
