# A new database was unknown to the one node that was left of it

**Found by.** The simulator, on 4 of 401 seeds of `a_salvaged_directory_erases_no_tenant_that_it_missed_and_draws_no_id_twice`.

**How it showed.** A database was confirmed, and all machines lost power. Two of its nodes, which also had the directory's record, were forgotten. The third had a replica, but nothing listed it, and it was set aside.

**Cause.** A creation waited for only two of its three nodes' mirrors.

**Fix.** It waits for each that answers.

**Test.** `each_node_of_a_new_database_knows_it_by_the_time_that_it_is_confirmed`.

**Cost.** A creation takes as long as the slowest of its three nodes, and up to 3 s longer if one has just fallen silent.
