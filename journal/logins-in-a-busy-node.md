# Logins in a busy node

**Problem.** A waking tenant's login took 25 to 40 ms, and spoilt over a third of the day's windows. The goal was 15. Nobody had broken it down.

## Where it goes
We captured the packets of new connections on the measure's network device, and timed each side from a packet's arrival to its answer. Medians in ms, of a guided build with switches.
One trial each: 16 logins on three nodes that were a quarter busy, and 24 on seven that were 88% busy.

| round trip | the server, quiet | busy | the client, afterwards |
| --- | --- | --- | --- |
| the lookup, for which the name server asks the replicas | 1.7 | 3.4 | |
| TCP | 0.0 | 0.0 | 0.1 |
| the request for TLS | 0.3 | 2.0 | 0.7, for a P-384 key share |
| a first hello, which is told to try another curve | 0.1 | 0.7 | 0.2 |
| the second, and a P-384 signature | 1.1 | 1.8 | 2.6, to check the signatures |
| the startup message | 0.5 | 1.2 | 0.2 |
| SCRAM's first message | 0.1 | 0.7 | 1.4, to hash the password |
| its second | 0.2 | 1.1 | 0.2 |
| three statements are prepared, with one confirmation | about 3, by subtraction | 3.7 | |
| the whole login, with the wire | 22.6 | 39.1 | |

**So 15 ms is out of reach of any server that this client talks to in this way.** Nine round trips of 1.07 ms and the client's own 5.4 ms are 15.0.
No election shows: the leaders are in memory, and the catalog is loaded while the password is exchanged. What load adds is the workers' queue, once for each row.

## The express lane
A connection runs next whenever it is woken, for its first 24 polls or 8 ms (`node/src/threads/express.rs`). So does a peer's answer to the name server. The threads that accept connections and answer lookups have short time slices now.
Logins used to be *deferred*, so that strangers could not crowd tenants out. All who use the lane share an eighth of a core, and beyond that they are deferred as before.

The lane was switched every 0.4 s on five nodes, with about ten slots for each figure. This is the time at the node, from accepting a connection to the end of SCRAM, of which about 10 ms are the wire and the client.

| | before | [shorter crossings](batching-by-load.md#spending-idle-time) | and the lane |
| --- | --- | --- | --- |
| 75 to 81% busy, ms | 18.7 (±1.3) | 17.0 (±0.5) | 15.0 (±0.5) |
| 92% busy, where a session waits 3 ms for its turn | 38.2 (±4.5) | | 16.8 (±2.5) |

The time slices were set from outside in two trials, and what they gain was lost in the noise.

## Not built
- **Accepting a P-384 key share.** The measure's client leads with one, as its library does with `ring`, and is asked for another. That costs a round trip. But each side would then spend about a millisecond more on the curve, and a stranger could choose that.
- **Asking for the password before the startup message has come.** TLS 1.3 would allow it, and save a round trip. But refusals and the protocol's version must come first, and a cancel request wants no answer.
- **Answering a lookup from memory.** It would save a crossing, and send pools to a node that has just handed its tenant over.
- **No confirmation for a description.** A client could then be shown a table as it was before a change that it has seen acknowledged.
- **Another certificate or curve for the measure.** P-256 and X25519 would take about 5 ms off both sides' logins, by the table above. That would be no gain of the product's.

## Wrong guesses
That waking the group and its election were much of it, and that deferring logins protected the handshake. Only the poll after the deferral waited, and the signature is made in a later one.
