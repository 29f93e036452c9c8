# Guiding the build by a profile

**Problem.** The profile is flat, and a read runs through some 350 KB of code that is cold each time. That is work for the compiler.

**Measured** on `make larkspur`, in three runs on a quiet machine, in µs for a transaction over all three nodes. The builds differ in nothing else, and ran side by side, always on the same halves of the machine.

| | about 6,500 tps | about 8,000 | 13,800 |
| --- | --- | --- | --- |
| plain release build | 467, 603 | 477, 575, 483 | cannot carry it |
| **guided** | 357, 437, 352 | 306, 376, 307 | 278, 307, 301 |
| guided, with huge pages for the heap that are never given back | 347, 328 | | 291, 288, 297 |

So guidance takes about a third off, where we had expected a seventh. The training (`scripts/training`) is the demo's shop with a catalogue, pages and reports. No benchmark runs it.

**Huge pages were left.** For the heap they gained 4 to 5% when two clusters shared the same cores, and nothing certain above. They cost each node about 150 MB, and
[the siege](siege.md) had found that their faults can stall. For the program's text, copied to anonymous huge pages by a preloaded library, four pairs differed by under 2%.

**Two builds, and no stored profile.** A profile in the repository would save five minutes. But it names functions by hashes that change with any dependency, and would go stale in silence.
The price is that `make build` runs a cluster, and that two builds of one commit differ. `cargo install` gives the plain build.

A node ends by `_exit`, so the linker wraps that call to write the counts. At first a `cfg` in `node` did it. That changed how the crate is divided for code generation, and the compiler discarded much of its profile.
All figures so far are of that first way. Code that the training never ran is not optimised for size, as it would be by default.
