# `= off` switched an option on

**Found by.** An independent test of shops.

**How it showed.** A view `WITH (security_invoker = off)` was its invoker's. `publish = insert` published nothing.

**Cause.** The grammar takes a bare word for a type's name. `option_text` gave nothing for that, which its callers took for an option without a value.

**Fix.** It gives the text of every kind of argument, so nothing means only that there is none. What was stored cannot be told from what was meant: the changelog says whom it concerns.

**Test.** `tests/sql/bare_words.slt`.
