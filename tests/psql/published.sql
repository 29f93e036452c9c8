-- The tables that published_changes.sql writes to, at a publisher and at its subscriber.
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TYPE pair AS (n int, mood mood);
CREATE TABLE pulse (beat int PRIMARY KEY);
CREATE TABLE private (n int);
CREATE TABLE parent (id int PRIMARY KEY, name text, visits int DEFAULT 0, twice int GENERATED ALWAYS AS (visits * 2) STORED);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL, body text);
CREATE VIEW named AS SELECT id, name FROM parent WHERE name IS NOT NULL;
CREATE TABLE keyless (n int, note text);
ALTER TABLE keyless REPLICA IDENTITY FULL;
CREATE TABLE by_index (code text NOT NULL UNIQUE, n int);
ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_code_key;
CREATE TABLE kinds (id uuid PRIMARY KEY, mood mood, moods mood[], n positive, pair pair, at timestamptz, span interval,
    price numeric(8, 2), ratio float8, bytes bytea, doc jsonb, tags text[], days daterange, code char(3), host inet);

CREATE TABLE by_leaf (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
CREATE TABLE by_leaf_low PARTITION OF by_leaf FOR VALUES FROM (0) TO (10);
CREATE TABLE by_leaf_high (note text, id int NOT NULL);
ALTER TABLE by_leaf ATTACH PARTITION by_leaf_high DEFAULT;
CREATE TABLE by_root (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
CREATE TABLE by_root_low PARTITION OF by_root FOR VALUES FROM (0) TO (10);
CREATE TABLE by_root_high (note text, id int NOT NULL);
ALTER TABLE by_root ATTACH PARTITION by_root_high FOR VALUES FROM (10) TO (100);

CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keyless VALUES (new.n, new.code);
    new.n := new.n + 1;
    RETURN new;
END $$;
CREATE TRIGGER note BEFORE INSERT OR UPDATE ON by_index FOR EACH ROW EXECUTE FUNCTION note();

INSERT INTO parent SELECT n, 'parent ' || n FROM generate_series(1, 20) n;
INSERT INTO child SELECT n, 1 + n % 20, 'child' FROM generate_series(1, 50) n;
