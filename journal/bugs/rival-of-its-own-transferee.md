# A former leader ran against its own transferee

**Seen.** A story that carries a writer through nine moves of leaders lost it, after an unrelated change had shifted the simulator's schedule. 92 other seeds of the build before passed.

**Cause.** The leader sent a last append just after its order to campaign. The transferee refused that with its new term, and the refusal overtook its request for a vote.
A replica backs off when it sees such a request, but not when it merely learns of a term. A client was waiting at the former leader, so that campaigned at once, and unseated the transferee before it served.
The next leader could not tell that nobody had served, so it dropped the carried transactions (CARRY-2). Their clients got 40001, and nothing was wrong or lost.

**Fix.** A leader that is transferring also backs off at such a refusal (`replica/election.rs`).
