# A node of the last release forgot without consent

**How it showed.** In a fleet of both builds, two nodes were lost. The new `fleet forget`, with no `--accept-loss`, reached the third, which ran 0.2.0. It forgot both, and ten of eleven confirmed rows were gone.

**Cause.** Consent was withheld by `?accept_loss=false`, which that release ignores.

**Fix.** Without consent the command sends `PUT`, which that release answers with 405. To ask for the format first would not do: that needs the directory, and the next call may reach another node.

**Test.** `make upgrade` has a node of the release refuse it.
