# A link outlives its connection

**Problem.** A leader ends a transaction when the link to its gateway breaks. So a cut between two running nodes aborted readers twice: when it began, and when its detour was closed.

| option | |
| --- | --- |
| keep the detour until no transaction uses it | a busy link always has one. It does nothing for the cut itself |
| keep readers for a while without a link, and have gateways send again | every service that holds something for a caller would need it, and a way to tell a repeated call from a new one |
| **count a link's bytes, and replay them on the next connection** | built, wholly below the services. Writers are spared too |

It costs a copy of each byte that is sent, and an acknowledgement for every 32 KiB. A killed node is now noticed only after a dial and a detour have been refused.
A silent link is tried by a detour after 0.4 s and is still given up after 0.7, so the failover of a frozen node takes no longer.

Both ends see a reset, and both dial. If the later connection replaced the earlier, each would break the other's in turn. So a dialler names the connection that it replaces, and only the first wins.

## Starved nodes
On 300 starved nodes, links were lost and made again without end. Each loss alerts all peers, which then ping all their links ten times a second. Both ends dial, and a slow handshake is tried again by a detour, at thrice the cost.

Now a node counts the peers that it gave up and had back within 20 s. Each beyond three adds 0.1 s to its patience and to its pause before dialling, and it neither sends nor heeds alerts meanwhile.
Counting lost links would have been simpler, but the loss of a zone would then slow down the next failover. A silent link is also pinged only once, four detours are opened at a time, and an end that finds the link made does not dial.
These were not measured apart.

Ninety idle nodes on one core of a busy machine, of which thirty were stopped for 4 s. Ends of links that were lost, in one run of each quick build. The second also wakes less when idle:

| | in the first 20 s | in the next 50 s |
| --- | --- | --- |
| before | 3,558 | 2,013 |
| after | 3,568 | 25 |
