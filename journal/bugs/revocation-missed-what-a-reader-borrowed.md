# A revocation missed what a reader had borrowed

**Found by.** Review of the fixes for roles.

**How it showed.** A transaction that had only read went on reading through a view or a definer function whose owner had lost the privilege, and under a policy whose function had been replaced. Yet a policy for another role aborted it.

**Cause.** Only the role's own privileges were compared with the present catalog, and all of a table's policies as text.

**Fix.** The comparison follows views and definer functions to their owners, takes only the policies that bind that reader, and compares all that those may call.

**Test.** `a_reader_on_an_older_snapshot_loses_what_its_views_functions_and_policies_do`.

**Cost.** A reader that may call a definer function gets 40001 once that function's owner loses anything.
