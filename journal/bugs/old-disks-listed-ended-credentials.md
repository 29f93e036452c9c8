# Old disks put revoked tokens and passwords back in the archive's list

**Found by.** Reading [the lists' design](../lists-of-databases.md), and then on three real nodes.

**How it showed.** A token was revoked and a password retired, and two nodes then came back on earlier snapshots. After `fleet restore` both worked again, and the later password did not.

**Cause.** Each list goes on from the one before, but took tokens and passwords from its directory alone. Release 0.2.0 was spared by chance, when the lost history had the higher term.

**Fix.** A list notes each database's last 16 retired passwords, and no later list has those. Passwords are retired oldest first, which tells a retired one from a later one that old disks never had.
A token is left out if the list before lacks it though it came later, both by the feed and by the time. No stored type changed.

**Tests.** `old_disks_list_no_token_or_password_that_has_ended_since`, `a_password_that_was_retired_is_never_listed_again_and_one_that_was_only_missing_is`.

**Cost.** A list has 80 bytes more for each retired password. The rule for tokens rests on an absence, and errs on the side of shutting out: if old disks are followed by newer ones, the tokens that were issued between the two are left out too.
A record of each revocation would be exact, but needs a new field in the list and a bound of its own.

**What it left.** The running cluster still takes what its old disks have. Quotas and suspensions are not kept, and a list before format 12 has neither notes nor a place in the feed. The known issues have the rest.
