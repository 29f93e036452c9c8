# `db explain` denied aborts that a silent node had counted

**How it showed.** A client got 40001, its node was frozen, and `db explain` said that no client had lately been told to retry.

**Cause.** Each node counts for its own clients. A survey says whether it left a node out, and the count of aborts dropped that. Reading all the calls that gather from
every node found three more. `db sessions` called itself complete if any one node of each other cell had answered. A node that could not read the question, or
panicked, counted as having answered. And `db explain` counted no transactions since the cut if a partition fell silent between its two questions.

**Fix.** The list of aborts then ends with the cause `not_heard`, whose count is zero, so that it stays a list and its sums stay right. The command and the console say so in words.
`db sessions` goes by the survey's own word, an empty answer counts as none, and `db explain` fails as it does if the partition is silent at the first question.
The status of the fleet, the audit log and the search name whom they did not hear. Usage is kept in the directory, and lists and bills fail without a cell.

**Test.** `aborts_say_that_a_silent_node_is_left_out`, `sessions_are_not_complete_without_a_node_of_another_cell`. The other two have none.

**Cost.** One more cause in the API.

**Attacked.** An independent review read the fix and reran the script. On a sound cluster, `pg_locks`, `pg_stat_activity`, `pg_stat_statements` and its reset gave no false warning. It tried no other fault.
