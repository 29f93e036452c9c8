# A fix changed the bytes of a cast that nodes send each other

**Found by.** The test of format 7's shapes.

**How it showed.** It failed before any release had the change. Nodes of two builds would have misread each other.

**Cause.** [A fix of the binder](binder-took-unlike-values-for-one.md) added a field to `Op::CastNames`.

**Fix.** That field is not sent.

**Test.** `shapes::the_shapes_of_every_format_that_can_be_in_force_have_only_grown`.

**Cost.** None.
