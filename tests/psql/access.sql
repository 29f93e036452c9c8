-- Needs the role clerk.
CREATE SCHEMA shop;
CREATE COLLATION shop.natural_order (provider = icu, locale = 'en-u-kn');
CREATE DOMAIN shop.price AS numeric(8, 2) NOT NULL DEFAULT 1 CHECK (VALUE > 0);
COMMENT ON DOMAIN shop.price IS 'in euros';
CREATE TABLE shop.item (
    id serial PRIMARY KEY,
    name text COLLATE "de-x-icu" UNIQUE,
    code varchar(9) COLLATE shop.natural_order,
    price shop.price,
    seller name DEFAULT current_user
);
CREATE INDEX ON shop.item (code DESC, name COLLATE "sv-x-icu");
INSERT INTO shop.item (name, seller) VALUES ('Zaun', 'clerk'), ('Äpfel', 'clerk'), ('birne', 'clerk'), ('Ei', 'x');
ALTER TABLE shop.item ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON shop.item TO clerk USING (seller = current_user);
CREATE POLICY named ON shop.item AS RESTRICTIVE FOR INSERT WITH CHECK (name IS NOT NULL);
CREATE VIEW shop.names WITH (security_barrier = true) AS SELECT name FROM shop.item;
CREATE FUNCTION shop.total() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM shop.item';
REVOKE ALL ON FUNCTION shop.total FROM PUBLIC;
GRANT EXECUTE ON FUNCTION shop.total TO clerk;
GRANT USAGE ON SCHEMA shop TO clerk;
GRANT SELECT, UPDATE (price) ON shop.item TO clerk;
GRANT SELECT ON shop.names TO clerk WITH GRANT OPTION;
GRANT USAGE ON shop.item_id_seq TO PUBLIC;
