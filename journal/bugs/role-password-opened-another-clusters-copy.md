# A role's password opened a copy in another cluster

**Found by.** An independent test.

**How it showed.** It did if that cluster gave the copy the id that the original had in its own. Besides, a role saw the states and times of others' sessions in `pg_stat_activity`.

**Cause.** A password was bound to the owner's name, which is unique only in one cluster.

**Fix.** From format 15 it is bound to the login's random nonce too, which lasts as long as the URL. One that was set earlier stays bound to the name until it is set again. Those columns are null, as in PostgreSQL.

**Test.** `a_roles_password_opens_no_copy_in_another_cluster_though_its_owner_has_the_same_name`, `a_role_sees_no_state_or_time_of_anothers_session`.

**Cost.** None.
