# Whom to trust, when nobody hands out certificates

**Problem.** TLS must be on by default, and the commands have no flag for a certificate: a node gets a secret, and a caller a
URL and a token. The URL may say `http://`, and may name a balancer that no node has heard of. Encryption without knowing the
server would hand the token to whoever answered first.

**Options for the API,** weighed on paper.
- *An authority derived from the secret, pinned by a hash in every token,* as kubeadm does. But then replacing the secret
  voids every customer's token, and that is just when a host least wants to write to all of them.
- *Trust on first use.* It needs a file, and fails behind one address, where each node has its own certificate.
- *A proof in a header,* keyed by the token and bound to the certificate. It works, but an HTTP client opens new
  connections when it pleases, and each would need the proof before its first request.
- *The token is the server's key* (chosen). Both ends derive a key from the token's hash. The client names its token's id
  among its ALPN protocols, and the node answers with that key. It is all inside the handshake, tokens outlive the secret, and a
  customer cannot pass for the server to another. The server's name could carry the id too, but proxies route by that.
  The price: a wrong token and an impostor look alike, and the error has to name both.

The command then has no reason ever to speak plainly, so it ignores the scheme, and the port tells TLS from HTTP by the first byte.

**A plain-HTTP caller** has already sent its token. A redirect would make `curl -L` work, and leak it on every call for ever after.
So it gets 403, and a line in the audit log. Without a token it is redirected, and health checks are answered.

**SQL is the compromise.** No URL makes every driver use a self-signed certificate: libpq takes `sslmode=require` to mean
"encrypt", node-postgres takes it to mean "verify", and libpq rejects what node-postgres would need. At first a bare URL had to work, so until
the operator gave a certificate, private addresses could do without TLS. [That was given up](safe-defaults.md). Channel binding lets a password authenticate the server
as a token does, for the drivers that have it.

**Replacing the secret** takes a second file, not a second line: secrets made by `openssl rand -base64 64` or from
`/dev/urandom` have line breaks in them, and a stray short line would have become a valid secret. A caller tries each of its
secrets, so two rounds are enough. Links made with the old one are cut, since a thief may hold one. With four pgbench clients that
cost 2 retryable errors in 6,200 transactions, and the slowest took 130 ms. Proving the new secret over a live link would save
those two, at the price of a second authentication protocol.

**Passwords** that are valid together share a salt, because SCRAM tells the salt before it learns which password the client has.
A second user for each password, which is what people do on PostgreSQL, would have changed `current_user`.

**The audit log is each node's own.** In the directory it would survive a disk, but would cost every call a commit, let a stranger fill the control plane, and be silent
about `fleet forget`, which is used when the directory is down. So it is files on each node, gathered when they are read.

**A panic's message stays out of the log** if it was put together while running, since it may quote a tenant's row. Its place is logged. `ROOKERY_LOG_PANIC_TEXT` puts
the message back, for debugging on one's own data.

**Were the tests able to fail?** Ten checks were switched off at once (the scope, read-only, revocation twice, the server's proof, the
rebuke, the umask, retirement, the demand for TLS, and renewal), and 12 of the 18 attacks then got through.
