# A drop gave a reader back what it had lost indirectly

**How it showed.** A role's transaction on an older snapshot could use a dropped object again that it had lost by way of a view's or function's owner, an extension's grant, or a policy's function that was made anew.

**Cause.** [The earlier fix](drop-undid-a-revocation.md) kept a history by object, and asked only whether the dropped object itself had been narrowed.

**Fix.** It no longer asks which object. If since the snapshot anything was dropped and anything was narrowed, the reader gets 40001 (ROLE-6). The head keeps one number, and nothing is put back for the comparison.
A revocation of an extension's function counts, and so does a change of any function or view while policies exist. To drop one counts only if a namesake remains, to which a policy could then resolve.
Otherwise each `DROP FUNCTION` would be both halves of the rule.

Until format 12 the number is written 256 times, which a node of format 11 takes to mean that everything was narrowed. To assume a narrowing until then would have failed a role's dump at every drop.

**Test.** `a_reader_on_an_older_snapshot_loses_what_its_views_functions_and_policies_do`, `no_drop_beside_a_revocation_fails_the_owners_reader_nor_does_that_of_a_temporary_table_fail_a_roles`.

**Cost.** A role's dump needs a retry beside a migration that both drops and revokes, such as `DROP OWNED`. The owner's does not, nor that of a member of it.
