# A client on a private address got its rows in the clear

**How it showed.** With no option, a driver that did not ask for TLS was served without it, from any private address.

**Fix.** `--plain-sql` is `machine` by default. [The decision](../safe-defaults.md) has the options and the cost.

**Test.** `sql_from_another_machine_needs_tls_unless_the_operator_allows_otherwise`.
