# Quotas are added up, and suspensions are fleet-wide

**Problem.** One customer's token created 151 databases of 20,000 tps each. A declared rate is a floor that nodes honour, so that
was a claim on everybody's processors. And an operator who found an offender could only drop its database.

**Quotas: options.**
1. A ledger at the root, beside the names. It would be exact across cells. But a creation or a drop in another cell is two commits, and a name
   that is left behind between them does no harm only because nothing counts it. A ledger would need a repair of its own, and a first filling.
2. Add up the databases' records at each call. Nothing can drift. Within a cell, a lock on the customer's name makes it exact.

We took the second, and built only that. Its price is that calls at one moment in n cells can take up to n times the quota, and that a customer cannot create
while a cell is silent. The default is finite, since the attack needs no more than an operator who has not read about quotas.

**Suspension.** A flag in the tenant's record would have changed a stored shape, and would be frozen while the tenant changes cells. A fleet-wide
record reaches every gateway as tokens do. A session is ended by the means that memory pressure already had, since that reaches one which
computes, waits for a lock, or waits for a client that does not read.
