# An altered sequence kept its counter

An independent check found two ways to draw a value twice. After `ALTER SEQUENCE s CACHE 5; SELECT setval('s', 1)` and a rollback, the sequence stayed rewound, as it did in 686a2d9a.
And in a split tenant, values that anchors had cached outlived `CACHE 1`, a `setval`, and `CACHE 20`.

Only a restart or a changed rule gave a sequence a new counter. Now every option but `OWNED BY` does, as in PostgreSQL. `tests/sql/schema.slt` has the first case.
