-- What the samples hold: every type in a row and in a key, and every kind of object.
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TABLE kinds (
    id serial PRIMARY KEY,
    a bool, b int2, c int8, d float4, e float8, f numeric, g text, h varchar(9), i char(4), j name, k "char", l oid,
    m bytea, n uuid, o date, p time, q timetz, r timestamp, s timestamptz, t interval, u jsonb, v inet, w cidr,
    x mood, y int[], z json, twice int GENERATED ALWAYS AS (id * 2) STORED CHECK (twice > 0)
);
INSERT INTO kinds VALUES (DEFAULT);
INSERT INTO kinds
SELECT nextval('kinds_id_seq'), n % 2 = 0, n - 3, -n * 10000000000, n / 4.0, n / -8e30, n * 1234.5678 - 3000, n || 'é', n, n, n, n::text, n,
    ('\x00ff0' || n)::bytea, md5(n::text)::uuid, '1999-12-28'::date + n, '23:00'::time + n * interval '1.5 s', ('10:0' || n || '+02')::timetz,
    '1999-12-31'::timestamp + n * interval '9 h', '2030-01-01 +00'::timestamptz + n * interval '1 us', n * interval '1 mon -2 days 3 s',
    jsonb_build_object('k', ARRAY[n, NULL], 'l', 'x'), ('10.0.0.' || n || '/8')::inet, ('10.' || n || '.0.0/16')::cidr,
    (ARRAY['sad', 'glad'])[1 + n % 2]::mood, ARRAY[n, NULL], to_json(n)
FROM generate_series(1, 6) n;
CREATE INDEX by_all ON kinds (a, b DESC, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y);
CREATE UNIQUE INDEX by_name ON kinds (upper(g)) WHERE b > 0;
ALTER TABLE kinds ADD later int NOT NULL DEFAULT 7;
CREATE SCHEMA side;
CREATE TABLE side.heap (kind int REFERENCES kinds ON DELETE CASCADE DEFERRABLE, note text DEFAULT 'none');
INSERT INTO side.heap SELECT id FROM kinds;
CREATE VIEW moods AS SELECT x, count(*) FROM kinds GROUP BY x;
CREATE MATERIALIZED VIEW kept AS TABLE moods;
CREATE SEQUENCE tickets;
SELECT setval('tickets', 41);
CREATE FUNCTION is_glad(kind int) RETURNS bool LANGUAGE sql RETURN (SELECT x = 'glad' FROM kinds WHERE id = kind);
GRANT SELECT ON moods TO PUBLIC;
REVOKE SELECT ON moods FROM PUBLIC;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET shop.pinned = 12', current_database()); END $$;
