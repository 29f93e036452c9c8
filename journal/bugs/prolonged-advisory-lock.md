# A transaction lost track of a lock that it had taken over from its session

**How it showed.** A session held a key, its transaction asked for the same, and the session let go. After the key's partition failed over,
another session got the key and the first still committed. Without a fault, asking for the key again was refused, or deadlocked with itself.

**Cause.** Prolonged locks were only kept alive. Nothing confirmed them, or looked among them for a key.

**Fix.** They are kept by key, confirmed after every step and so before the commit, and found again by both kinds of request. Their loss
ends the transaction with 40001.

**Test.** `a_transaction_does_not_commit_under_a_prolonged_lock_that_it_has_lost`, and the story `tests/protocol/sessions`.

**Cost.** A round of confirmation after each step of such a transaction; not measured.

**Attacked.** An independent review read the changes of mode, mixed shared and exclusive requests of both kinds at random beside PostgreSQL
15, without faults, and prolonged thousands of keys in one transaction, which ends in 40001 at the database's limit of open transactions. No
lock was lost or left.
