-- Definitions that a dump cannot give back as they were written. `restated_probes.sql` shows what they mean.
CREATE SCHEMA s;
SET search_path = s;
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE SEQUENCE invoice_number START 500;
CREATE TABLE invoice (
    code text DEFAULT 'INV-' || trim(to_char(nextval('invoice_number'), '0000')),
    serial bigint DEFAULT CASE WHEN true THEN -nextval('invoice_number') END,
    expires date DEFAULT date '2020-01-01' + INTERVAL '30' DAY,
    trial interval day DEFAULT '14',
    laps interval[] DEFAULT ARRAY['1:30']::interval minute to second[],
    at timestamp DEFAULT (timestamptz '2020-01-01 00:00+00' AT TIME ZONE 'Asia/Tokyo'),
    noon text DEFAULT (timestamp '2020-01-01 12:00' AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo')::text,
    feeling mood DEFAULT mood('glad'),
    padded text DEFAULT 'xyz'::text::pg_catalog.bpchar,
    source regclass DEFAULT 'invoice_number',
    sources regclass[] DEFAULT '{invoice_number}'
);
INSERT INTO invoice DEFAULT VALUES;
CREATE TABLE event (at timestamptz, made timestamp DEFAULT (now() AT TIME ZONE 'utc'));
CREATE INDEX ON event ((at AT TIME ZONE 'UTC'));
CREATE INDEX ON event (((at AT TIME ZONE 'UTC')::date));
CREATE TABLE part (
    kind text, size int, CHECK ((kind, size) IN (('bolt', 1), ('nut', 2))),
    CHECK (size NOT IN (7, 8) AND size NOT BETWEEN 10 AND 20), CHECK (ROW(kind, size) <> ROW('nut', 1))
);
INSERT INTO part VALUES ('bolt', NULL);
CREATE TABLE term (months interval month, days interval day[]);
COPY term FROM STDIN;
12	{3,NULL}
\.
CREATE TABLE audit (source regclass DEFAULT 'term' CHECK (source <> 'part'::regclass));

CREATE TABLE author (id int PRIMARY KEY, name text, gone int);
CREATE TABLE book (stale int, author int, title text);
CREATE TABLE prize (author int, year int);
INSERT INTO author VALUES (1, 'ann'), (2, 'bob');
INSERT INTO book VALUES (0, 1, 'one'), (0, 3, 'three');
INSERT INTO prize VALUES (1, 2020), (2, 2021);
CREATE VIEW output AS SELECT a.id, name, count(title) FROM author a LEFT JOIN book b ON b.author = a.id GROUP BY a.id;
CREATE VIEW early AS WITH prize AS (SELECT * FROM prize WHERE year = 2020) SELECT author FROM prize;
CREATE VIEW export AS SELECT to_jsonb(author) AS document, (author).name FROM author;
CREATE VIEW aliased AS SELECT c FROM book AS t (a, b, c);
CREATE VIEW joined AS SELECT c, e FROM (book JOIN prize USING (author)) AS j (a, b, c, e);
CREATE VIEW merged AS SELECT * FROM (SELECT author, title FROM book) b FULL JOIN prize USING (author);
CREATE VIEW natural_join AS SELECT title, year FROM book NATURAL JOIN prize;
CREATE VIEW correlated AS SELECT id FROM author WHERE EXISTS (SELECT * FROM prize WHERE author = id AND name > 'b');
CREATE VIEW qualified AS SELECT s.book.title, s.prize.* FROM s.book, s.prize;
CREATE VIEW fields AS SELECT (prize).*, (prize).year AS again FROM prize;
CREATE VIEW recent (who, since) AS SELECT * FROM prize WHERE year > 2020 ORDER BY year;
CREATE VIEW titles AS SELECT author, title FROM book;
CREATE VIEW above AS SELECT * FROM titles;
ALTER TABLE author ADD COLUMN title text DEFAULT 'dr', DROP COLUMN gone;
ALTER TABLE book DROP COLUMN stale, ADD COLUMN year int DEFAULT 1999;
ALTER TABLE prize ADD COLUMN name text DEFAULT 'a';
ALTER TABLE prize RENAME year TO awarded;
ALTER TABLE book RENAME TO work;
ALTER VIEW titles RENAME COLUMN title TO heading;

CREATE SCHEMA other;
CREATE TABLE shelf (id int, size int);
CREATE TABLE other.shelf (place int, size int);
INSERT INTO shelf VALUES (1, 2);
INSERT INTO other.shelf VALUES (1, 20);
CREATE VIEW smaller AS SELECT s.shelf.size FROM shelf WHERE EXISTS (SELECT FROM other.shelf WHERE other.shelf.size > s.shelf.size);
CREATE VIEW hidden AS SELECT shelf.size FROM shelf WHERE EXISTS (SELECT FROM (SELECT 9 AS size) shelf WHERE shelf.size > s.shelf.size);
CREATE VIEW paired AS SELECT s.shelf.*, to_json(other.shelf.*) FROM s.shelf JOIN other.shelf ON id = place;
CREATE VIEW beside_a_join AS SELECT to_json(shelf), b FROM shelf, (shelf x JOIN other.shelf y ON true) j (a, b, c, d);
CREATE VIEW row_and_fields AS SELECT to_json(shelf), (shelf).*, (shelf.*).size + 1 AS more FROM shelf;
CREATE VIEW within_a_join AS SELECT * FROM (shelf JOIN (SELECT 7 AS depth) d ON to_json(shelf)::text LIKE '%depth%') j;
CREATE VIEW within_two_joins AS SELECT j.size, seen FROM ((shelf x CROSS JOIN LATERAL (SELECT to_json(x)::text AS seen) l) i JOIN (SELECT 1 AS id) n USING (id)) j;
ALTER TABLE shelf RENAME size TO "wi.dth";
ALTER TABLE shelf ADD COLUMN depth int DEFAULT 3;

-- The names that a join lists must stay with their columns, and the whole rows within it whole.
CREATE TABLE crate (id int, gone int, weight int);
CREATE TABLE pallet (id int, bay int);
INSERT INTO crate VALUES (1, 0, 5);
INSERT INTO pallet VALUES (1, 8);
CREATE VIEW listed AS SELECT w, y FROM (crate JOIN pallet ON to_json(crate)::text LIKE '%added%') j (x, g, w, y);
CREATE VIEW listed_twice AS SELECT k, b, seen, last
    FROM (((pallet CROSS JOIN LATERAL (SELECT to_json(pallet)::text AS row) l) i (id, b)
        JOIN (crate CROSS JOIN LATERAL (SELECT to_json(crate)::text AS seen) m) n (id, "G g", w, seen) USING (id))
        CROSS JOIN (SELECT 7) o) j (k, b, r, g, w, seen, last);
ALTER TABLE crate DROP gone, ADD added int DEFAULT 2, ADD y int DEFAULT 3;
ALTER TABLE pallet ADD b int DEFAULT 4;

-- Names in literals, which a dump reads and writes with an empty search path.
CREATE TYPE weather AS ENUM ('dry');
CREATE VIEW a_names AS SELECT 'weather'::regtype::text AS one, 'weather[]'::regtype::text AS many,
    'pallet'::regtype::text AS rows, '{weather,int}'::regtype[]::text AS list, 'other'::regnamespace::text AS place;
CREATE TABLE a_kinds (kind regtype DEFAULT 'weather' CHECK (kind <> 'pallet'::regtype),
    is_weather bool GENERATED ALWAYS AS (kind = 'weather'::regtype) STORED);
CREATE INDEX ON a_kinds (is_weather) WHERE kind = 'weather'::regtype;
INSERT INTO a_kinds DEFAULT VALUES;
ALTER TYPE weather RENAME TO climate;
ALTER TABLE a_kinds ALTER is_weather SET (n_distinct = 2), ALTER is_weather SET STATISTICS 7;
