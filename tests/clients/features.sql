-- One of each kind of object that applications bring, with rows. `scripts/dumps` takes it out and in again.
CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pgcrypto; CREATE EXTENSION pg_trgm; CREATE EXTENSION citext;
CREATE EXTENSION hstore; CREATE EXTENSION unaccent; CREATE EXTENSION btree_gin; CREATE EXTENSION btree_gist;
CREATE COLLATION natural_order (provider = icu, locale = 'en-u-kn');
CREATE DOMAIN positive AS int NOT NULL DEFAULT 1 CHECK (VALUE > 0);
CREATE DOMAIN code AS text COLLATE natural_order CHECK (VALUE <> '');
CREATE TYPE state AS ENUM ('new', 'sold');
CREATE TYPE size AS (width int, unit text);
CREATE FUNCTION slug(name text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT replace(lower(name), ' ', '-') $$;

CREATE TABLE item (
    id uuid PRIMARY KEY DEFAULT uuid_generate_v4(),
    name text COLLATE "sv-x-icu" NOT NULL,
    code code UNIQUE,
    seller citext,
    stock positive,
    state state DEFAULT 'new',
    size size,
    tags hstore,
    flags bit(4) DEFAULT B'0101',
    path jsonpath DEFAULT '$.a ? (@ > 1)',
    secret bytea DEFAULT digest('a', 'sha256'),
    words tsvector GENERATED ALWAYS AS (to_tsvector('english', name)) STORED
);
CREATE INDEX ON item (name);
CREATE UNIQUE INDEX ON item (slug(name));
CREATE INDEX ON item USING gin (words, stock);
CREATE INDEX ON item USING gin (name gin_trgm_ops);
CREATE TABLE booking (room int, days daterange, EXCLUDE USING gist (room WITH =, days WITH &&));
CREATE TABLE audit (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, what text);
CREATE VIEW offers AS SELECT name, unaccent(name) AS plain, stock FROM item WHERE state = 'new';

CREATE FUNCTION offered(least_stock int DEFAULT 1) RETURNS SETOF offers LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = public AS $$
BEGIN RETURN QUERY SELECT * FROM offers WHERE stock >= least_stock; END $$;
CREATE PROCEDURE sell(INOUT sold text) LANGUAGE plpgsql AS $$ BEGIN UPDATE item SET state = 'sold' WHERE code = sold; END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit (what) VALUES (tg_op || tg_argv[0]); PERFORM pg_notify('items', tg_op); RETURN NULL; END $$;
CREATE TRIGGER added AFTER INSERT ON item REFERENCING NEW TABLE AS rows FOR EACH STATEMENT EXECUTE FUNCTION note('s');
CREATE CONSTRAINT TRIGGER changed AFTER UPDATE OF state ON item DEFERRABLE FOR EACH ROW WHEN (old.state <> new.state) EXECUTE FUNCTION note('r');

ALTER TABLE item ENABLE ROW LEVEL SECURITY;
CREATE POLICY unsold ON item FOR SELECT TO reader USING (state = 'new');
GRANT SELECT (name, state) ON item TO reader;
GRANT SELECT ON offers TO reader;
REVOKE EXECUTE ON PROCEDURE sell FROM PUBLIC;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader;
COMMENT ON FUNCTION slug IS 'For URLs';
COMMENT ON DOMAIN positive IS 'Above zero';

INSERT INTO item (name, code, seller, size, tags) VALUES
    ('Zebra pens', 'a10', 'Ann', (3, 'cm'), 'a=>1'), ('apple boxes', 'a9', 'ANN', NULL, ''), ('Äpple', 'a1', 'Bo', (1, NULL), NULL);
INSERT INTO booking VALUES (1, '[2020-01-01,2020-01-05)'), (1, '[2020-01-05,)');
CALL sell('a1');
