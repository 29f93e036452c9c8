# A handover aborted transactions of a tenth of a second

An independent check saw five transactions of under 0.3 s get "rows have moved", and five "was aborted", among 96,333. The promise was five seconds.
The second message is only what follows a 40001 when the client returns to a savepoint and goes on.

A transaction that has given way no longer holds a fence up, and cannot write under the next layout. Three things led there:

- Every fence had those that had only read give way after 40 ms, though most were about to write.
- One that had given way to a writer was not waited for at all.
- The ninth fence aborted every writer that lasted its 100 ms, and not only the one that had outlasted the other eight.

None of that was new. It needs transactions of over 40 ms, which the busy machine supplied.

Now a transaction is *young* for a second, and a fence waits for it (FENCE-1). One that is known only to read is never young, so lone queries cost a handover what they did.
The price is paid by a tenant that always has slow transactions open: its ninth fence holds it up for as long as a second. Five seconds of youth would have kept the old promise to the letter, at five times that pause, so the documents now say one.

Replaying the reads under the next layout would need no wait. But the gateway would have to keep the steps and answers of every transaction, for the sake of a rare event.
