# A secret that could be guessed was taken

**How it showed.** A node started on `hunter2`, with a line in its log. Whoever watched a link being made could test guesses.

**Fix.** It is refused, unless it is being replaced. [The decision](../safe-defaults.md) has the options and the cost.

**Test.** `a_guessable_secret_is_refused_unless_it_is_being_replaced`.
