# Halving the build

**Problem.** `make build` took 20 minutes on 32 cores, and kept a third of them busy. `make test` compiled everything four times, and took as long.
`cargo build --timings` showed each compilation waiting for one thread, in `sql` and in the simulator's tests. `perf` on the compiler showed that thread proving futures `Send`.

| change | what it gains by itself |
| --- | --- |
| A trait's async method returns a `BoxFuture`, without `#[async_trait]` | The macro gives each method lifetime bounds, under which the compiler does not reuse a proof. A trial on `sql` alone let its dependents start after 41 s and not 152. An instrumented build took 282 s and not 361, though it now compiles RocksDB too, and a guided one 204 s and not 322, though it now shares the machine |
| The measuring programs are built beside the server | They took 496 s before the server began, RocksDB included. They now take 255 s beside its training and second build |
| The simulator wraps a task in `SendWrapper`, since a world stays on one thread | Its tests had taken 177 s at the very end of a build. On a busy machine 44 s went to types, 75 s to borrows and 48 s to collecting instances, where three quarters of the samples were in such proofs. What is left was not timed by itself |
| `make test` drives the quick binary | Two compilations fewer. `make test-shipped` drives the optimised one |
| The scripts of known issues have their own target | They could not fail `make test`. Now they fail their own run if a bug no longer shows, which depends on timing for some |

`make build` took 1,222 s at 2b663087 and 541 s at 1c36f1ac. Each ran once, in turn, on one fresh machine of 32 cores, with an empty ccache. Its CPU time fell only from 231 minutes to 201, so nearly all of the gain is in waiting less.

## What it costs
A fault that only the optimised build has now shows at a release, and not at each change. A method's body is indented once more.

## Left
- **Starting all three compilations at once.** Each would compile RocksDB, since ccache cannot serve what another is still compiling.
- **An instrumented build without link-time optimisation.** Cargo puts the profile into each symbol's hash, so the counts would match no function. This was reasoned, and not tried.
- **Putting `control`'s eight uses of `sql` behind a trait.** It would save about 40 s of each compilation, and add an indirection that only the compiler wants.
- **Running all test programs side by side.** Only the simulator's do, at the lowest priority, since they read no clock. The others start real clusters, whose timeouts a crowd could trip. `make test` is still above half of its former 1,240 s.
