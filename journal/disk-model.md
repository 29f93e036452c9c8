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

**It was far too cautious after a bulk load:** 8 MB a second on disks of 100 MiB that had carried little else. We guessed at the
store's fixed costs under a light load. There were two other causes. A load writes in bursts, so its periods had long waits at a low mean,
and were taken as points on the curve. And a copy writes the store with no log, which looked like an amplification of tens.
Now periods with much bulk teach nothing unless they go on for three minutes, and amplification is learned from loads that are
large enough to cause it. The same fleet's knees came out at 27 to 30. What is learned is kept in a file, and taken up after a restart
if the new probe says that it is the same disk.

**A fourth attempt** ran each disk three times, on nine idle machines, with steps of 30 s: 18 of 27 within 15%. With the noise
gone, the errors had a pattern. For documents of 6 KiB the model was 9% to 37% too low, on every disk, and for those of 64 KiB
mostly a little high. So bytes are not the only input after all: the same bytes in fewer entries arrive more unevenly. An entry now counts for
up to a quarter more by its size, and the disk's part of the limit is 33 ms, where clients were seen to reach 50. The ceiling went from
85% of the knee to 80%, so that nodes are filled no further than before. Part of the pattern was the benchmark's: the small documents
together fitted in one memtable, and were overwritten before they were flushed.

Those three mixes have thereby been fitted to, and three others replace them in [the figures](benchmark-runs.md).

**A bad spell was learned as the disk.** On shared hosts one node had a knee of 1.3 MB a second, beside others' 1 GB. Three slow periods at its highest load
were proof, and were kept for a day, during which nothing tested them. Waits that are too long at under half of the curve's knee are now believed only after ten
unbroken minutes, and for an hour. That can be slow, since [a slow node](slow-nodes.md) loses its leaders within seconds anyway.

**The judge was wrong too.** It drew one line through 1 / p99 over all steps, and on a curve that is flat and then a cliff it
put the break beyond a step that was already ten times over the limit. It now interpolates between the two steps around the break. That was
changed after a run of the new mixes, which by the old judge had 20 of 27 within 15%. The figures are of fresh runs: 24 of 27.
