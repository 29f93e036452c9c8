# An open dialog of the console dropped a later database of the same name

**Found by.** An independent test of the console.

**How it showed.** Drop was left open while the database was dropped, and made again for another customer. Pressing it dropped that one. Every other dialog did the like. Resize also sent back a rate that had been changed elsewhere, and Cancel seemed to stop a call that went on.

**Cause.** The id for `If-Match` was looked up when the dialog was submitted.

**Fix.** A dialog keeps the database with which it was opened, and sends that id. A restore heeds `If-Match` too. Resize sends only the fields that were changed, and a dialog cannot be left while its call is under way.

**Test.** In `tests/console`: "a dialog that was left open changes no later database of that name", and the next.

**Cost.** None.
