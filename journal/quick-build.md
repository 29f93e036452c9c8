# The field's words, and a quick build

## Renaming
The code had some 150 private words for things that have names. One commit renamed 161 identifiers and five crates, and grouped the crates by layer, while no branch was open.
Three seeds each of `kv`, `split` and `sql` replayed with as many lines as before, and the lines that we looked at differed only in a renamed type. The sealed pin of format 4 was left alone: its test
turns new names back into old ones, and refuses a new name that the pin has, so that the list cannot hide two fields that change places.

## The build
With thin link-time optimisation, changing one constant took 305 s to rebuild, and 18 s without it and incrementally (on six cores).

| question | chosen | left |
| --- | --- | --- |
| which profile is quick | a new one, so that `target/release` stays what is shipped and measured | making `release` quick, as scripts would then measure the wrong binary |
| RocksDB once for all checkouts | ccache on the `PATH`, which also covers jemalloc, METIS and the SQL parser | `ROCKSDB_LIB_DIR`, which a plain `cargo build` in a fresh clone would trip over |
| tests rebuilt 29 of 30 packages, for other features | `make quick` also builds the examples, which turns the tests' features on | listing those features by hand |
| one crate's tests | `scripts/unit` adds the command's package, whose dependencies have all the features | workspace-wide unification, which needs a nightly cargo |

A change to a test file now rebuilds in 10 s. A real change low in the stack is not that quick: on a machine that eight builds shared, all programs took 4 minutes after a merge, and the simulator's tests up to 7.
A full `target/quick` takes 13 GB, most of it the incremental cache, which cargo never trims.

Running the doc-tests of 28 crates, none of which has one, is switched off.
