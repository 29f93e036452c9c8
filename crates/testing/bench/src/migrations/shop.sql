-- load
CREATE TYPE state AS ENUM ('new', 'paid', 'cancelled');
CREATE TABLE customer (id int PRIMARY KEY, credit numeric(10, 2) DEFAULT 100);
CREATE TABLE orders (id serial PRIMARY KEY, ref uuid DEFAULT gen_random_uuid(), customer int, state state DEFAULT 'new',
    total numeric(10, 2), items int DEFAULT 1, placed timestamp DEFAULT '2026-01-01', note text);
INSERT INTO customer (id) SELECT generate_series(0, {customers} - 1);
INSERT INTO orders (id, customer, total) SELECT n, n % {customers}, n % 500 FROM generate_series(1, {rows}) n;
SELECT setval('orders_id_seq', {rows})

-- nothing
SELECT pg_sleep(5)

-- a report
SELECT count(*) FROM (SELECT customer, sum(total) FROM orders GROUP BY 1) report

-- CREATE INDEX CONCURRENTLY
CREATE INDEX CONCURRENTLY by_customer ON orders (customer)

-- CREATE UNIQUE INDEX CONCURRENTLY
CREATE UNIQUE INDEX CONCURRENTLY by_ref ON orders (ref)

-- REINDEX CONCURRENTLY
REINDEX INDEX CONCURRENTLY by_ref

-- UNIQUE USING INDEX
ALTER TABLE orders ADD CONSTRAINT one_ref UNIQUE USING INDEX by_ref

-- ADD CHECK NOT VALID
ALTER TABLE orders ADD CONSTRAINT priced CHECK (total IS NOT NULL) NOT VALID

-- VALIDATE a check
ALTER TABLE orders VALIDATE CONSTRAINT priced

-- SET NOT NULL after that check
ALTER TABLE orders ALTER total SET NOT NULL

-- SET NOT NULL without one
ALTER TABLE orders ALTER customer SET NOT NULL

-- ADD FOREIGN KEY NOT VALID
ALTER TABLE orders ADD CONSTRAINT known FOREIGN KEY (customer) REFERENCES customer NOT VALID

-- VALIDATE a foreign key, in a block
BEGIN;
ALTER TABLE orders VALIDATE CONSTRAINT known;
COMMIT

-- ADD FOREIGN KEY, valid at once
ALTER TABLE orders ADD CONSTRAINT known_too FOREIGN KEY (customer) REFERENCES customer

-- ADD COLUMN REFERENCES
ALTER TABLE orders ADD referrer int REFERENCES customer

-- a wider numeric
ALTER TABLE orders ALTER total TYPE numeric(14, 2)

-- RENAME VALUE of an enum
ALTER TYPE state RENAME VALUE 'cancelled' TO 'void'

-- int to bigint, of the key
ALTER TABLE orders ALTER id TYPE bigint

-- int to numeric
ALTER TABLE orders ALTER items TYPE numeric(8, 1)

-- ADD COLUMN with a random default
ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()

-- CREATE TABLE AS
CREATE TABLE summary AS SELECT customer, sum(total) AS total FROM orders GROUP BY 1

-- INSERT ... SELECT
INSERT INTO summary SELECT customer, sum(total) FROM orders GROUP BY 1

-- CREATE MATERIALIZED VIEW
CREATE MATERIALIZED VIEW daily AS SELECT customer, sum(total) AS total FROM orders GROUP BY 1

-- REFRESH MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW daily

-- DROP INDEX CONCURRENTLY
DROP INDEX CONCURRENTLY by_customer
