-- What shop.sql lacks of the kinds of object that a tool may list.
CREATE DOMAIN price AS numeric(8, 2) CHECK (VALUE >= 0);
CREATE TYPE address AS (street text, zip varchar(10));
CREATE SEQUENCE invoice_number START 1000;

CREATE TABLE product (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name text NOT NULL UNIQUE,
    net price NOT NULL,
    grams int NOT NULL DEFAULT 100,
    packed_grams int GENERATED ALWAYS AS (grams + 50) STORED,
    maker address,
    changed timestamptz
);
COMMENT ON TABLE product IS 'what is for sale';
CREATE INDEX product_by_price ON product (net) WHERE grams > 10;
GRANT SELECT ON product TO PUBLIC;

CREATE TABLE visit (day date NOT NULL, customer_id bigint REFERENCES customer) PARTITION BY RANGE (day);
CREATE TABLE visit_2027 PARTITION OF visit FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');

CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.changed = now(); RETURN new; END';
CREATE TRIGGER stamped BEFORE UPDATE ON product FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE FUNCTION richer_than(amount numeric DEFAULT 0) RETURNS SETOF customer STABLE LANGUAGE sql
    AS 'SELECT * FROM customer WHERE balance > amount ORDER BY id';
CREATE PROCEDURE credit(who bigint, amount numeric) LANGUAGE sql
    AS 'UPDATE customer SET balance = balance + amount WHERE id = who';

ALTER TABLE purchase ENABLE ROW LEVEL SECURITY;
CREATE POLICY unsent ON purchase USING (status <> 'sent');

INSERT INTO product (name, net) VALUES ('pen', 2), ('lamp', 30);
INSERT INTO purchase (customer_id, status) VALUES (1, 'new'), (1, 'paid'), (2, 'new');
CREATE MATERIALIZED VIEW takings AS SELECT customer_id, count(*) AS purchases FROM purchase GROUP BY customer_id;
CREATE PUBLICATION products FOR TABLE product;
