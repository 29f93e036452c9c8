# Extensions that are built in

No tenant's code is loaded into a node. An extension is a list of names in `function/extension.rs`, and `CREATE EXTENSION` writes one catalog entry that makes them
visible in a schema. So a dump moves in and out with its `CREATE EXTENSION`, and a tenant without one may have a `similarity` of its own.

`tsvector`, `tsquery`, `hstore`, `jsonpath` and bit strings are kept as their canonical text. That needed no new kind of cell or key, and equality, hashing
and spilling came free. The price is that each function parses its argument, and that they sort as text. `citext` could not be done so, since it compares
by other bytes than it shows, and is a kind of value of its own.

Hashes, bcrypt and the stemmers are libraries. The stop words and the table of accents are PostgreSQL's, since other lists would give other answers.
