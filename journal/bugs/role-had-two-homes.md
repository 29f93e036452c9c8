# A role ran its own code with another's privileges

**Found by.** An independent test of roles.

**How it showed.** In a `SECURITY DEFINER` function, or a trigger that a cascade fired, `"$user"` was still the caller, whose tables and functions
were then used as the owner. `SET ROLE` within such a function did nothing inside it, and took effect outside. A materialized view's function left a
deferred trigger or a setting to whoever refreshed it.

**Cause.** The role that a function had taken was known only to the checks of privileges. The search path and `SET` knew only the session's.

**Fix.** One value holds the assumed role, its search path, and whether the operation is restricted. Every change of a setting within a statement
passes it (ROLE-4 and ROLE-5).

**Test.** `tests/sql/assumed_roles.slt` holds each way to assume a role against each thing that asks for it.

**Cost.** A function that set a role where PostgreSQL refuses that now gets 42501.
