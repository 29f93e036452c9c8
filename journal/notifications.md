# Notifications, in memory at the home

A listener must hear of every commit, in order, or be told that it may not have.

| option | why not |
| --- | --- |
| Rows of a hidden table, which listeners poll | Every `NOTIFY` is a replicated write, and on a split tenant a commit at two partitions. Someone must delete the rows |
| The notifier's gateway sends them after the commit | If it dies in between, nobody knows. Two gateways overtake each other |
| **A place in a queue at the home's leader, taken before the commit** | |

A transaction still has its locks when it takes its place, so whatever depends on it queues behind it. If its node is lost before it says how the commit went,
the listeners to its channels are cut off. The rules are in `backend/channels.rs`. A transaction that does not notify pays one test for emptiness.

A place is taken even if nobody listens: a session may `LISTEN` and read the table between that moment and the commit.

A listener does not hold the autopilot back, as an advisory lock does. Workers listen for weeks, so it would delay every move, and they all know how to reconnect.
