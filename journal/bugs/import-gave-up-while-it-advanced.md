# An import gave up while it advanced

The command gave up after two minutes of attempts that each failed within a minute, as if a server were away. On a link that keeps dropping, each attempt got further than the last, and it gave up after the switch.
The test that loses the answer to each statement showed it on a busy machine, once settings and privileges had added their statements.

The two minutes now begin again when an attempt gets past a later stage than any before (`cli/src/import/patience.rs`). There are five stages, so it still ends.
