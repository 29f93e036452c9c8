# Nothing said that a fleet had no backups

**How it showed.** A new fleet takes none, and neither `fleet status` nor a metric showed that.

**Fix.** An alert in both, until some are scheduled. [The decision](../safe-defaults.md) has the options and the cost.

**Test.** `a_fleet_says_so_while_no_backups_are_scheduled`.
