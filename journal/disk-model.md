# How a node learns its disk

**Problem.** Twenty tenants writing three fifths of a disk's bandwidth had a p99 of ten seconds. A node must know
where that begins before it gets there, and without being told what its disk is.

**What a trace showed.** Every flush of the log was recorded while the load rose. On `fsync=5ms,mib=50` a flush took
5.4 ms alone and 10.2 ms while the store wrote a file, and the second figure grew to 19.8 ms at 16 MiB a second. The
number of commits hardly mattered. So the tail is the log queueing behind the store, and the model has one input,
bytes, and the form `floor / (1 - amplification * load / bandwidth)`.

**Probe, then learn.** An idle node has no large writes to learn its bandwidth from, so it writes a few megabytes when
it starts. On nine nodes of `mib=30` that gave 29.7 to 30.9 MB a second. The probe alone is not enough: its knee was
26% below and 29% above the fitted one on two disks.

**Three attempts** at predicting where the limit breaks on other mixes:

| attempt | the model's error |
| --- | --- |
| 38 ms for the disk, the median period at each load; data on a busy real disk | -61% to +524%: the neighbours' flushes were being measured |
| the same, data in memory | +30% to +95%, and some mixes were past the limit at the first step |
| 30 ms, the period that two in three stay within; fitted on a store large enough to compact, with two cores and not four | -23% to +16%, fourteen of eighteen within 15% |

The last changes were not measured apart. A linear model was 34% to 161% too hopeful in that attempt. A linear model
*calibrated at the knee* would predict what this one does: the curve's use is to find the knee from below.

**Wrong guesses.** That the median period is typical: a compaction falls in fewer than half of them, and decides the
99th percentile. And that a commit waits only for its own disk: it waits for a follower's too, so clients saw about
one and a half times the node's own figure.

**Known to be too cautious.** On disks of 100 MiB a second that had carried little but bulk loads and copies, the knee
came out at 7 to 15 MB a second, lower than on disks half as fast under steady load. The likely cause is that
amplification measured under a light load includes the store's fixed costs. The model is not kept over a restart.
