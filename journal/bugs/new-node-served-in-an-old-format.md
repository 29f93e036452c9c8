# A new node served as in an old format

**Seen.** For about 0.4 s after a node started on an empty disk, a role's right password got 28P01 there, and `LISTEN` and `SET ROLE` got 0A000, in four starts of four.

**Cause.** A node begins in the base format, and took up the one in force in a round that runs every 500 ms. Its gateway serves as soon as its mirror has the tenant.

**Fix.** The mirror takes a format up before it shows the changes that came with it. An empty mirror takes the whole directory in one step, so no tenant can come first.
