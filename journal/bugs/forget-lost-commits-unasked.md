# `fleet forget` gave commits up, and said so afterwards

**How it showed.** Two holders of a partition were away, and were forgotten. Only the second answer named the database, when its commits were gone.

**Fix.** The command asks the nodes first, and changes nothing without `--accept-loss`. [The decision](../safe-defaults.md) has the options and the cost.

**Test.** `a_forget_that_may_lose_commits_names_the_databases_and_changes_nothing`.
