CREATE SCHEMA reports;
ALTER TABLE customer ADD name text;
CREATE TEMPORARY TABLE names ON COMMIT DROP AS SELECT id, split_part(email, '@', 1) AS name FROM customer;
UPDATE customer SET name = names.name FROM names WHERE names.id = customer.id;
ALTER TABLE customer ALTER name SET NOT NULL;
CREATE INDEX ON purchase (customer_id);
CREATE MATERIALIZED VIEW takings AS SELECT status, sum(total) FROM purchase GROUP BY status;
COMMENT ON TABLE purchase IS 'One for each checkout';
