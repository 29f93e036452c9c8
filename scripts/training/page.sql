\set id random(1, 10000)
\set store random(0, 23)
SELECT id, name, price FROM article WHERE store = :store AND is_listed ORDER BY price DESC LIMIT 20;
SELECT s.id, s.amount, c.spent FROM sale s JOIN customer c ON c.id = s.customer WHERE s.customer = :id ORDER BY s.id;
BEGIN;
SELECT price FROM article WHERE id = :id FOR UPDATE;
SAVEPOINT change;
UPDATE article SET price = price + 0.25, changed = now() WHERE id = :id;
RELEASE change;
INSERT INTO article (store, name, price) VALUES (:store, 'new', 1.5) ON CONFLICT DO NOTHING RETURNING id;
DELETE FROM sale WHERE id = :id;
COMMIT;
