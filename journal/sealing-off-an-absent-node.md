# Sealing off an absent node

**This was not kept: the model finds a lost commit that no rule closes.** A restarted replica still hears from every member.

**Problem.** A restart while another node is away stops all that the two share, so a dead zone and one crash are an outage. [Going on by proof](restarting-with-proof.md) lost commits.

**The idea.** While A and B both run and C is away, A stops dealing with C, and gives B its term and the end of its log. B holds that *seal* in memory, and reports it in C's place when A restarts.
A deals with C again only once B has dropped the seal, or is barred. 0511dc20 has that in real hosts, for one partition, and its tests. It goes on either on any disk, or only with proof.

## What the model found
| history | with proof only | on any disk | today |
| --- | --- | --- | --- |
| C is away, and A restarts | serves | not run | waits |
| [the first story](bugs/restart-by-proof-lost-commits.md): A is put back with its memory | no loss | not run | no loss |
| a bar on the holder is lifted, A restarts, and then gets an old disk | **loss**, closed by giving no seal to a node that was ever barred | the same loss | no loss |
| **the second story, after C has been away once** | **loss** | **loss** | no loss |
| the same with an ordinary old disk | no loss | **loss** | no loss |
| C returns just as A or B is lost | **waits** | not run | serves |

The third and the last came from searches, and the others are replayed histories. The wider searches were stopped unfinished, since one loss decides.

The loss: A seals C off, and B holds the seal. B is cut off, and C returns. A leaves its disk, and runs on a copy. B is forgotten, so A and C commit. Then A starts on the disk that it left, and finds only B, which still holds the seal.

**Why it cannot be closed.** A and B then have just the bits that they have if A was only killed beside a dead C, where they are to serve. And A and C have just those that they have if B was destroyed, where they must serve after `fleet forget`.
It takes two faults at once, one of them a `forget` of a node that runs. But today's rule loses nothing there, and the last attempt was taken out for no more.

## What might work
Neither was built.
- **Seals that a majority of the cell's other nodes hold,** and drop. One forgotten holder then misleads nobody, and a lost one stops nothing. It does nothing for three nodes, and the witnesses change as nodes are switched off.
- **A restart in place,** in which a process hands its memory of being current to its successor. To its peers that is a pause. It would cover upgrades and crashes, and no reboot.
