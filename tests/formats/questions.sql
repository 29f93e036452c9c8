-- What is asked of the samples. The answers of a format that has been released must never change.
SELECT * FROM kinds ORDER BY id;
SELECT *, (SELECT g FROM kinds WHERE id = kind) FROM side.heap ORDER BY kind;
SELECT * FROM moods NATURAL JOIN kept ORDER BY x;
SELECT id FROM kinds WHERE upper(g) = '5É' AND b > 0;

-- By itself, since a transaction that writes may be run again, and would then draw twice.
SELECT nextval('tickets');

-- These find each index entry by making its key again, and would leave any whose encoding had changed.
DELETE FROM kinds;
SELECT id FROM kinds WHERE a = true UNION ALL SELECT id FROM kinds WHERE a = false UNION ALL SELECT kind FROM side.heap;
SELECT nextval('kinds_id_seq') > 7;
