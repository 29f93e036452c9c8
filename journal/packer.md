# How the packer searches

**Problem.** Nine thousand partitions, three roles each, four resources in 42 time slots, any one node failing,
and an answer every two seconds that moves little. Kairos's solver takes minutes for a hundred tenants.

**Chosen.** Start from the present placement, and try to empty the node with the least to copy, heaviest replica
first, into sets of nodes that are already in use. Nodes are filled to 85% of their ceilings and relieved at 100%,
and that gap is what makes it settle. No plan is kept between rounds.

**Failure is planned by heir.** Gateways ask a partition's replicas to lead in the order of its record, so the packer
chooses who inherits, and keeps room for the worst single leader's legacy.

**The first version (4fe5065) only did that,** and stopped far from the bound when processor time was short: the two
peers of a node had to keep room for all its leaders. Levelling, tried when a node will not empty and kept only if
it then does, lets the heaviest partitions each take the seats that strain the fleet least. Larkspur from 150 nodes
(`crates/placement/packer/tests/plans/larkspur.rs`), as nodes / copysets:

| short of | bound | greedy | with levelling |
| --- | --- | --- | --- |
| disk writes | 47 | 48 / 16 | 48 / 16 |
| space | 65 | 66 / 22 | 66 / 22 |
| everything | 65 | 73 | 66 / 277 |
| processor | 49 | 69 | 58 / 299 |

Few nodes and few copysets pull against each other, and only there: nodes win.

**The last row missed 10%.** Three sweeps in place of one gave 58 in 1.2 s; 1,500 partitions in place of 600 with a
lower fee gave 58 with 459 copysets; both, with flatter strain, gave 56 in 3.8 to 5.6 s. We blamed the bound, which kept
nothing free for a failure. **That was a wrong guess:** heirs can share their room among many leaders, so a failure
provably costs only about one node, and the bound that counts it is 50.

**Cramming closed the gap.** The nodes had room, in gaps smaller than one large leader, and levelling makes gaps *more* even.
Now the large replicas may overfill nodes on paper, and those nodes then pass small tenants on to the gaps. The attempt is kept
only if every node ends within its fill. That gives 54 nodes against 50 in 0.9 s, with 356 copysets, and leaves the other rows' counts alone.

**Settling is not the search's job.** A live fleet went 9, 7, 4 and, 150 s later, began on 3. Each round was a new draw of noisy
peaks against one threshold, so a fleet near it would move sooner or later, and the directory's node searched every two
seconds for ever. Now a search that finds nothing puts the fleet at rest, until it needs a tenth less (`autopilot/calm.rs`).
A node that is half emptied is finished up to 92%, since its own copies make the others look fuller. A wider gap between filling
and relief was the rival, and would have cost nodes all the time. The same fleet then went 9, 5, 3 within 64 s, and stayed.
The disk model was mended in the same build, and the two were not measured apart.

A load that comes round more slowly than the 90 s of windows and faster than the hours still fools a profile. Each time that an
emptied node is soon wanted back, the lull that must pass before the next try grows sixfold. **That can cost nodes.** On separate machines
three reliefs in a quarter of an hour left twelve nodes in use for what would have been 36 minutes, four of them nearly empty. It is now six minutes at
that point. Relief still gives replicas to a node that is half emptied as readily as to any other, and that counts as a regret.

**Levelling made order matter.** A node may now gain and lose in one plan, and only the first few moves are made.
So the plan is replayed from the start, and a move is listed only once its nodes have room for it.

**Wrong guesses.**
- *With no room anywhere, fill the others to the brim.* Noise then pushed those over, and a fleet that was short
  of nodes traded partitions for a minute. Now only a node past 120% may do that, and only to 95%.
- *A node that is no fuller than before can take anything.* An heir that becomes the leader is no fuller after a
  failure, and far fuller before one. Gathering leaders used that to run a node at 94%.

**Admission reserves nothing.** Refusing by declared sizes would stop at a few tenants a node; 9,000 of 10 GB and
200 tps would take 2,676 local nodes by size and 360 by rate, and run on three. A newcomer counts for 1% of its size
and 4% of its rate, against load that has lasted 90 s, so that one bulk load does not close the door.
