# The audit condemned tables whose functions follow a setting

**Found by.** An independent test of the audit. No release had it.

**How it showed.** A function that was declared `IMMUTABLE` followed the database's time zone, search path or text search configuration. After `fleet upgrade` its sound index became stale and its check `NOT VALID`, and writes could get 55000.

**Cause.** The audit had none of the database's settings. It confirmed a difference under two other sets, whose zones were two hours apart on the clock, and which had the same path and configuration.

**Fix.** It takes on the stored settings. A difference must be the same under every stored list, every offset from UTC and each schema first on the path, and no function may have asked for a setting by its name.
The comparison of generated columns goes by the same rule.

**Test.** `audits::a_table_whose_functions_follow_a_setting_is_not_condemned`.

**Cost.** Some hundred more computations of one row, for each batch and formula that differs.
