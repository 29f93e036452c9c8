# One port for all the nodes of a local cluster

**Problem.** `--port` must outlive any one process. Every node listened on it with `SO_REUSEPORT`, which
gives each a queue of its own, so a paused node went on being dealt a third of the new connections, and they
hung until it woke. So did a node that was cut off from the rest, which could only refuse them.

**Options.**
1. A proxy in front. It is one more process that may die, and a hop for every statement.
2. Steer `SO_REUSEPORT` with a BPF program, changed by whoever notices the pause. It needs unsafe code and
   socket numbers that shift when a node dies, and hangs clients until the pause is noticed.
3. One socket, held by all. A paused node simply does not call `accept`.

We built the third (`node/src/sockets/shared_ports.rs`). Its difficulty is how a restarted node gets the socket with
nobody in charge. It asks at an abstract Unix socket that is itself shared in the same way, so any node that
runs will answer. If nobody holds that name, it binds the name, which elects it to make the others.

Each node waits in a blocking `accept`, where Linux wakes waiters in turn, so connections go round the nodes
evenly, which the hash did only on average. A node that has lost most of its links stays out of that line,
and takes only what nobody else has.

**A wrong guess.** The test first connected straight after sending SIGSTOP, and hung on a busy machine. A
signal stops a process's threads only when one of them next runs. It now waits until the pause shows.
