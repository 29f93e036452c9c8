# A renamed role lost its session, and kept its schema

**Found by.** Review of the fixes for roles.

**How it showed.** After a function with `SET role`, the statement went on as whichever role had taken the name. `"$user"` kept a renamed role's former name, and in a bound portal it followed a later `SET ROLE`.

**Cause.** The function put back only the role's name. The path was made from names in the settings, as they were at the run.

**Fix.** The whole identity is put back. `"$user"` is the role's name in the catalog, and a portal keeps that of its Bind.

**Test.** Two tests in `end_to_end/changed_roles.rs`.

**Cost.** None.
