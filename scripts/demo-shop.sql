-- An ordinary schema: every table has an id of its own, and nothing says how to split it.
CREATE TABLE store (id integer PRIMARY KEY, takings bigint NOT NULL DEFAULT 0);
CREATE TABLE customer (
    id integer PRIMARY KEY,
    store integer NOT NULL REFERENCES store,
    spent bigint NOT NULL DEFAULT 0
);
CREATE TABLE sale (
    id bigserial PRIMARY KEY,
    customer integer NOT NULL REFERENCES customer,
    amount integer NOT NULL
);

INSERT INTO store (id) SELECT generate_series(0, 23);
INSERT INTO customer (id, store) SELECT id, id % 24 FROM generate_series(0, 47999) id;
