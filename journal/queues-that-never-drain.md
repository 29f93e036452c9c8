# Queues that never drain

**Problem.** In `meters` a whole tenant waited for no lock, and a split one for 112 to 172 ms a commit. On eight nodes it made 6,400 tps with 128 clients, and 3,700 with 384, nearly all of whom stood in the queue of one site.
A lone write runs to its proposal without a pause, and [lends its rows](lending-hot-rows.md), so in a whole tenant no queue forms. In a split one a reader of two sites holds the row for a few round trips, and one does.
It should then drain in a moment. Four things kept it from that, and each grew with its length. They were found by logging each wait with its blocker, and each request by its op.

| cause | now |
| --- | --- |
| A reader that had waited for 100 ms took a snapshot. That [spoiled the views](readers-of-one-partition.md) of lone queries, which locked instead. No writer behind such a reader can borrow from one ahead, so each cost a flush, and more readers waited for 100 ms | a query whose view was spoiled by a commit waits for that, outside the queue, and tries a new view (LOCAL-4). Each view is judged by the modelled rule. It is run again within its step, so one that was sent on to its partition gets a view too |
| A write that had waited for a second [left its commit to the next step](resize-is-one-write.md), and so held its rows for a flush and a round trip more | not if another step has just brought the same size |
| A waiter that got the lock went to the end of its worker's backlog. On a full node the lock so passed on only once in several milliseconds | it runs next |
| A write that has waited for 250 ms asks its gateway's consent, under its locks | that stays. It bounds a long queue at one write in a round trip |

The second and the third could strike a whole tenant too.

**Wrong guess.** That the first was all. On starved cores it took the waits of lone queries from 7,300 to 110, and the snapshots from 234 to 19, and the queue stayed. With the second too, eight quiet nodes still made only 3,900 tps.

**What each gained.** `meters` on eight nodes with 384 clients: single runs of 4 or 5 s, of quick builds, on a machine whose speed swung by a third. The reference made 10,900 to 11,500.

| | tps | lock waits for a commit, ms |
| --- | --- | --- |
| before | 3,707 | 112 |
| with the first two | 3,880 | 107 |
| and the third | 4,738 | 66 |

So the queue is shorter, and **it still forms:** with 128 clients the same build made 6,761. The busy site's node is then full. Each of its writers is queued behind the last reader of the range for its second row, which takes a search
for a cycle along the whole queue, and each waiter polls. That was read, and not profiled.

**Not built.** A reader of two partitions could lock at the quiet one, and then read the busy one's view. It would need a model, and to know which is which.
Holding new transactions back on a full node would shorten the time for which locks are held. But clients that queue for a row leave the processor free, which does the same.
