# The console showed zeros for what it did not know, and other small untruths

**Found by.** Using it in Chromium while nodes were killed.

| how it showed | fix |
| --- | --- |
| For 6 s after the directory's leader died, a busy database had "0 of 300" and "0 B", was "idle", and was not counted as active | A search answers whether anything has been measured yet, and a dash is shown until then. That needs format 12: "no traffic" and "no reading" were the same bytes |
| The list kept old rates for as long as the cluster was down | It is dated, like the other pages |
| The cards kept the former database after a rewind, or a drop and a creation | They are keyed by its id |
| Drop promised an undo for a restore, and did not say that it calls a rewind off | It says which it does |
| Resize left out a typed value that equalled the one it opened with | It sends the fields that were typed in |
| After a rewind only the new backup was listed, and nothing said that it had ended | The earlier ones are listed and marked, and a badge says so |
| A suspended database lost its badge if its sessions could not be had | The badge comes with its activity |
| Back closed the dialog with the only copy of a password | The next page waits until the dialog is closed |
| So did the drop of the database whose page it was on | Dialogs belong to the page, and not to its cards |
| A revoked token led to the sign-in with no reason | It gives the reason |
| The token for metrics signed in, and got only errors | It is refused |
| Bring back advised `--id` | It has words of its own |
| `99999999PB` gave an error about JSON | It names the largest size |
| A name of 63 letters pushed the figures out of view | It is clipped |

**Test.** `tests/console/truth.test.js`, which has one or two for each row. All of them fail on 0.2.0.
