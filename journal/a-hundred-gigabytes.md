# Splitting a hundred gigabytes

## The question for separate machines
Does a tenant of 100 GB at 5,000 transfers a second get a new layout while a node dies, through the handover and with every row right? How long does that take, what binds it, and what is its p99 beside that at rest?
One machine has no disk for three copies twice over. A server there has 25 GB free. The old copies take about 200 GB and the new 140, a lost node's replicas are rebuilt on others, and the builder keeps 3 GB of files. So it needs 24 servers, and one client.
