# A formula called an extension's function that was revoked

**How it showed.** A check, a domain, an index, a generated column, a new column's default and `ALTER TYPE ... USING` called an extension's function for a role without `EXECUTE`, where PostgreSQL gives 42501.

**Cause.** Only a statement's binder asked. A table's formulas are bound once for all roles.

**Fix.** A formula that calls a function with privileges of its own is bound with a guard, which asks for the role that computes it. An index asks only when it gains an entry, so a `DELETE` needs no privilege.
To ask for a whole table had been tried, and refused too much. To ask in every call of a built-in function would tax all statements, and miss the operators of `citext`, which are bound to plain comparisons.

**Test.** `tests/sql/rookery/extension_privileges.slt`.

**Cost.** None where no such function has privileges of its own.
