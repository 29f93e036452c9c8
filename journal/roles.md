# Roles within a database

**Problem.** Applications want a login with fewer rights than the one that migrates, and row security. Most tenants want neither, and must not pay for them.

**Roles are rows of the tenant's own catalog,** and not of the directory. They are then backed up, split and rolled back with it, and no statement about a role
can name another tenant. The price is that a role's login must ask the leader for its verifier. An unknown name gets a made-up one, so it fails as a wrong password does.
A password is bound to its database's owner, so a restored copy is not open to everyone who could log in to the original.

**Privileges are checked when a statement is bound.** Plans are kept by role, and an object's privileges lie beside it and lock it, so the check that a plan's
tables are unchanged also covers them. A denial is kept in the plan and raised when it runs, as PostgreSQL's is. The owner's plans have no check in them.

**DDL is authorized by what it changed.** The catalog before and after are compared, and the role must own each entry that differs. A check in each statement
would be forgotten by the next one that is added.

**A policy is a filter beneath a barrier,** which lets only conditions that cannot fail or call a function pass below it. Comparisons can, so indexes still serve.

**The owner has every privilege,** unlike PostgreSQL's. There is no superuser to call once it has locked itself out.
