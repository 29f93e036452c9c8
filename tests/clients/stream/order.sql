\set id random(1, 4000000000000000000)
\set customer random(1, 10000)
\set amount random(1, 100)
\startpipeline
BEGIN;
UPDATE customer SET spent = spent + :amount + 7 WHERE id = :customer;
INSERT INTO purchase (id, customer, total, placed) VALUES (:id, :customer, :amount + 7, now());
INSERT INTO line VALUES (:id, 1, :amount), (:id, 2, 7);
COMMIT;
\endpipeline
