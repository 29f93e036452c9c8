-- After each paragraph the subscriber must have the publisher's rows.
INSERT INTO private VALUES (1);
UPDATE parent SET visits = visits + 1 WHERE id = 1;
UPDATE parent SET id = id + 100 WHERE id IN (2, 3);
DELETE FROM parent WHERE id BETWEEN 4 AND 6;
UPDATE named SET name = upper(name) WHERE id < 9;

INSERT INTO parent VALUES (1, 'again'), (30, 'new') ON CONFLICT (id) DO UPDATE SET visits = parent.visits + 5;
INSERT INTO parent VALUES (1, 'never'), (31, NULL) ON CONFLICT DO NOTHING;
MERGE INTO parent USING generate_series(18, 23) n ON id = n WHEN MATCHED AND n = 18 THEN DELETE
    WHEN MATCHED THEN UPDATE SET name = NULL WHEN NOT MATCHED THEN INSERT VALUES (n, 'merged');
WITH gone AS (DELETE FROM child WHERE id < 10 RETURNING *) INSERT INTO keyless SELECT id % 2, body FROM gone;

DELETE FROM keyless WHERE ctid = (SELECT ctid FROM keyless WHERE n = 1 LIMIT 1);
UPDATE keyless SET note = NULL WHERE n = 0;
UPDATE keyless SET n = 7 WHERE note IS NULL;
INSERT INTO by_index VALUES ('a', 1), ('b', 2), ('c', 3);
UPDATE by_index SET code = 'z' WHERE code = 'a';
DELETE FROM by_index WHERE n = 3;

BEGIN;
SAVEPOINT s;
INSERT INTO parent VALUES (40, 'undone');
ROLLBACK TO s;
INSERT INTO parent VALUES (41, 'kept');
DO $$ BEGIN DELETE FROM child; RAISE 'no'; EXCEPTION WHEN OTHERS THEN UPDATE child SET body = 'caught'; END $$;
COMMIT;
BEGIN;
DELETE FROM parent;
ROLLBACK;

COPY child FROM STDIN;
100	1	copied
101	\N	\N
\.
COPY keyless FROM STDIN;
8	copied
\.
INSERT INTO child SELECT n, 1, repeat(md5(n::text), 20) FROM generate_series(1000, 4000) n;
UPDATE child SET body = repeat('large', 200000) WHERE id = 100;
UPDATE child SET parent = 7 WHERE id = 100;
DELETE FROM child WHERE id > 1010;

INSERT INTO kinds VALUES (gen_random_uuid(), 'glad', '{sad,NULL}', 1, (1, 'sad'), now(), '1 mon -2 days', 1.5, 0.1, '\x00ff',
    '{"é": [1.0]}', '{"a b",NULL}', '[2024-01-01,)', 'a', '10.0.0.1/8');
INSERT INTO kinds (id) VALUES (gen_random_uuid());
UPDATE kinds SET n = 2;

INSERT INTO by_leaf SELECT n, 'row ' || n FROM generate_series(5, 15) n;
INSERT INTO by_root TABLE by_leaf;
UPDATE by_leaf SET id = id + 20 WHERE id < 7;
UPDATE by_root SET id = id + 20 WHERE id < 7;
UPDATE by_leaf SET note = 'all' WHERE id % 2 = 0;
UPDATE by_root SET note = 'all' WHERE id % 2 = 0;
UPDATE by_leaf_high SET note = 'direct' WHERE id = 11;
UPDATE by_root_high SET note = 'direct' WHERE id = 11;
DELETE FROM by_leaf WHERE id IN (8, 13);
DELETE FROM by_root WHERE id IN (8, 13);
CREATE TABLE by_root_rest PARTITION OF by_root DEFAULT;
COPY by_root FROM STDIN;
500	late
1	early
\.

BEGIN;
INSERT INTO child VALUES (200, 1, 'before');
ALTER TABLE child ADD later int;
INSERT INTO child VALUES (201, 1, 'after', 5);
COMMIT;

TRUNCATE by_leaf, by_root;
BEGIN;
INSERT INTO parent VALUES (50, 'cut');
TRUNCATE parent CASCADE;
INSERT INTO parent VALUES (51, 'alone');
COMMIT;
