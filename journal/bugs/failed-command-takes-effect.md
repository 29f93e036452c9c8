# A command failed, and had taken effect

**How it showed.** With another cell down, `fleet backups --keep 1` failed, and older backups were deleted nevertheless. `fleet autopilot`, `quota` and `fleet upgrade` were built alike.

**Cause.** The change was committed first, and what the answer needs of every cell was asked for afterwards. The autopilot was switched cell by cell.

**Fix.** Whatever needs every cell comes before the change. If a cell fails between that and its turn to switch the autopilot, the error says that some cells may have been switched.

**Test.** `a_call_that_fails_for_want_of_a_cell_changes_nothing`.

**Cost.** While a cell's directory is down, the autopilot cannot be switched in the others either.

**Attacked.** An independent review only read how the autopilot is switched, and found nothing.
