-- Uses each object of features.sql, and changes nothing. Some of these must fail.
\set ON_ERROR_ROLLBACK on
BEGIN;
SELECT code, size, tags -> 'a', flags, path FROM item ORDER BY code;
SELECT * FROM offered() ORDER BY name;
SELECT name FROM item WHERE words @@ to_tsquery('english', 'box') AND name LIKE '%ple%' AND seller = 'ann';
INSERT INTO item (name) VALUES ('zebra Pens');
INSERT INTO item (name, stock) VALUES ('none', 0);
INSERT INTO booking VALUES (1, '[2021-01-01,2021-01-02)');
CALL sell('a9');
SELECT what FROM audit ORDER BY id;
SET ROLE reader;
SELECT name FROM item;
SELECT secret FROM item;
CALL sell('a10');
ROLLBACK;
