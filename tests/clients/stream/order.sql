-- One order in ten is a gift, whose payer mostly lies in another partition.
\set id random(1, 4000000000000000000)
\set customer random(1, 10000)
\set payer CASE WHEN random(1, 10) = 1 THEN random(1, 10000) ELSE :customer END
\set amount random(1, 100)
\startpipeline
BEGIN;
UPDATE customer SET spent = spent + :amount + 7 WHERE id = :payer;
INSERT INTO purchase (customer, id, total, placed) VALUES (:customer, :id, :amount + 7, now());
INSERT INTO line VALUES (:customer, :id, 1, :amount), (:customer, :id, 2, 7);
COMMIT;
\endpipeline
