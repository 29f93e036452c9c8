-- Run at a PostgreSQL, by its superuser. The foreign server is the database under test.
CREATE EXTENSION postgres_fdw;
CREATE TYPE status AS ENUM ('new', 'paid', 'sent');
CREATE DOMAIN price AS numeric(8, 2);
CREATE TYPE address AS (street text, zip varchar(10));
CREATE SERVER shop FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host :'host', port :'port', dbname :'name');
CREATE USER MAPPING FOR CURRENT_USER SERVER shop OPTIONS (user :'user', password :'password');
IMPORT FOREIGN SCHEMA public FROM SERVER shop INTO public;
SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod), attnotnull
FROM pg_attribute JOIN pg_foreign_table ON ftrelid = attrelid WHERE attnum > 0 ORDER BY 1, attnum;

SELECT email, count(*) FROM customer c JOIN purchase p ON p.customer_id = c.id GROUP BY 1 ORDER BY 1;
INSERT INTO customer SELECT n, n || '@example.com', n FROM generate_series(10, 300) n;
INSERT INTO customer VALUES (10, 'again', 0) ON CONFLICT DO NOTHING;
UPDATE customer SET balance = balance + 1 WHERE id < 12 AND id > 10 RETURNING *;
DELETE FROM customer WHERE id > 290;

-- These cannot be sent whole, so each row is fetched, and then found again by its ctid.
CREATE TABLE bonus AS SELECT n AS id, n % 7 AS amount FROM generate_series(1, 200) n;
UPDATE customer c SET balance = balance + amount FROM bonus WHERE bonus.id = c.id;
DELETE FROM customer c USING bonus WHERE bonus.id = c.id AND amount = 3;
UPDATE purchase SET status = 'sent' WHERE status = 'paid' RETURNING id, status;

BEGIN;
SAVEPOINT before;
DELETE FROM purchase;
ROLLBACK TO before;
SELECT count(*) FROM purchase;
COMMIT;
ANALYZE customer;
SELECT count(*), sum(balance) FROM customer;
