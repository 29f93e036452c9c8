# A statement that ended one node could end the next

**Found by.** An independent test.

**How it showed.** A `DO` block that met [the miscounted span](stretched-span-kept-its-weight.md) was sent to the next leader, which stopped too. Beside six writers, on nodes of one core, the warning was lost in two tries of two.

**Cause.** A node that panics under a lock on shared state queued a warning for the gateways, and ended 200 ms later. The links that send it are tasks, and every worker could be waiting for that very lock. A panic outside a tenant's work warned nobody.

**Fix.** Once a node is ending, any worker that is held up gets a new thread. Every panic that ends a node waits until all peers have answered its warning, or for two seconds, as a crash already did.

**Test.** `peers_are_warned_of_a_panic_though_other_tasks_wait_for_its_lock`, `a_panic_on_a_thread_that_nobody_watches_ends_the_process`.

**Cost.** While a peer is silent, a node that panics ends up to two seconds later. A node that the kernel kills still cannot warn, and a client that retries a 40001 still sends its statement again.
