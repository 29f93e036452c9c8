# A COPY that was stopped as it began got two ReadyForQuery

**How it showed.** `COPY FROM STDIN` in the extended protocol timed out while the leader's answer was on its way, and the driver was one
answer behind from then on.

**Cause.** The gateway sent CopyInResponse and failed before it had passed over the Sync that came with the statement. The client then sent
a second.

**Fix.** It looks for a cancel only after reading what has arrived. And a leader whose COPY fails in its first step does not ask for data.

**Test.** `a_copy_that_times_out_as_it_begins_is_ready_once`.

**Cost.** None.

**Attacked.** An independent review sent COPY in random pipelines amid cancels and timeouts, and checked that the connections stayed in
step. They did. A Sync in a later packet was only read.
