CREATE TABLE article (
    id bigserial PRIMARY KEY,
    code uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(),
    store integer NOT NULL REFERENCES store,
    name varchar(100) NOT NULL,
    price numeric(10, 2) NOT NULL CHECK (price >= 0),
    is_listed boolean NOT NULL DEFAULT true,
    details jsonb,
    changed timestamptz NOT NULL DEFAULT now()
);
INSERT INTO article (store, name, price, details)
SELECT id % 24, md5(id::text), id % 997 / 4.0, jsonb_build_object('size', id % 7, 'text', repeat(md5(id::text), id % 20))
FROM generate_series(1, 10000) id;
CREATE INDEX ON article (store, price);
CREATE INDEX ON sale (customer);
