-- load
CREATE TABLE category (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE country (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE product (id bigint PRIMARY KEY, category_id int NOT NULL, sku varchar(32) NOT NULL, name text NOT NULL,
    price numeric(10, 2) NOT NULL, tags text[] NOT NULL, attributes jsonb NOT NULL);
CREATE TABLE customer (id bigint PRIMARY KEY, country_id int NOT NULL, email varchar(255) NOT NULL, phone varchar(32), name text NOT NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, shop_id int NOT NULL, customer_id bigint NOT NULL, status varchar(16) NOT NULL,
    created_at timestamptz NOT NULL, total numeric(10, 2) NOT NULL, note text);
CREATE TABLE line (id bigint PRIMARY KEY, order_id bigint NOT NULL, product_id bigint NOT NULL, quantity int NOT NULL, price numeric(10, 2) NOT NULL);
CREATE TABLE payment (id bigint PRIMARY KEY, order_id bigint NOT NULL, method text NOT NULL, amount numeric(10, 2) NOT NULL);
INSERT INTO category SELECT g, 'category ' || g FROM generate_series(1, 40) g;
INSERT INTO country SELECT g, 'country ' || g FROM generate_series(1, 30) g;
INSERT INTO product SELECT g, g % 40 + 1, 'SKU-' || lpad(g::text, 7, '0'), 'product ' || md5(g::text), g * 37 % 9000 / 100.0 + 1,
    ARRAY['tag' || g % 7, 'label' || g % ({rows} / 800)], jsonb_build_object('colour', 'c' || g % 12, 'model', g % ({rows} / 400))
    FROM generate_series(1::int8, {rows} / 40) g;
INSERT INTO customer SELECT g, g * g % 30 + 1, 'buyer' || g || '@example.com', CASE WHEN g % 3 > 0 THEN '555-' || g END, 'Name ' || md5(g::text)
    FROM generate_series(1::int8, {rows} / 20) g;
INSERT INTO orders SELECT g, 1, (g * 7919 % 1000003) * (g * 7919 % 1000003) / 1000003 * ({rows} / 20) / 1000003 + 1,
    CASE WHEN g % 499 = 0 THEN 'refunded' WHEN g % 13 = 0 THEN 'open' ELSE 'shipped' END,
    '2024-01-01'::timestamptz + g * 63072000 / ({rows} / 5) * interval '1 second', g * 131 % 50000 / 100.0,
    CASE WHEN g % 4 = 0 THEN 'leave it at door ' || g END FROM generate_series(1::int8, {rows} / 5) g;
INSERT INTO line SELECT g, (g + 2) / 3, (g * 104729 % 1000003) * (g * 104729 % 1000003) / 1000003 * ({rows} / 40) / 1000003 + 1,
    g % 4 + 1, g * 53 % 9000 / 100.0 FROM generate_series(1::int8, {rows} * 3 / 5) g;
INSERT INTO payment SELECT g, g * 8 / 5, (ARRAY['card', 'transfer', 'cash'])[g % 3 + 1], g * 131 % 50000 / 100.0 FROM generate_series(1::int8, {rows} / 8) g;
CREATE UNIQUE INDEX ON product (sku varchar_pattern_ops);
CREATE INDEX ON product (category_id);
CREATE INDEX ON product USING gin (tags);
CREATE INDEX ON product USING gin (attributes);
CREATE UNIQUE INDEX ON customer (email);
CREATE INDEX ON customer (phone);
CREATE INDEX ON customer (lower(email));
CREATE INDEX ON orders (shop_id);
CREATE INDEX ON orders (status);
CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (created_at);
CREATE INDEX ON line (order_id);
CREATE INDEX ON line (product_id);
CREATE INDEX ON payment (order_id);
ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customer;
ALTER TABLE line ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE;
ALTER TABLE payment ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE

-- an order by its id
SELECT * FROM orders WHERE id = {key}

-- a customer by email, in any case
SELECT * FROM customer WHERE lower(email) = lower('Buyer{key}@example.com')

-- a customer by email or phone
SELECT * FROM customer WHERE email = 'buyer{key}@example.com' OR phone = '555-77'

-- a customer's orders in a shop
SELECT * FROM orders WHERE shop_id = 1 AND customer_id = {key} ORDER BY id DESC LIMIT 20

-- an order with its lines and products
SELECT o.*, l.*, p.name FROM orders o JOIN line l ON l.order_id = o.id JOIN product p ON p.id = l.product_id WHERE o.id = {key}

-- the lines of a list of orders
SELECT * FROM line WHERE order_id IN ({key}, 3, 58, 211, 340, 977, 1200, 1201, 1202, 2500, 2999, 3100, 3333, 3800)

-- the newest orders
SELECT * FROM orders ORDER BY created_at DESC, id DESC LIMIT 25

-- the newest orders, then by total
SELECT * FROM orders ORDER BY created_at DESC, total, id LIMIT 25

-- the newest of a common status
SELECT * FROM orders WHERE status = 'shipped' ORDER BY created_at DESC LIMIT 25

-- the newest of a rare status
SELECT * FROM orders WHERE status = 'refunded' ORDER BY created_at DESC LIMIT 25

-- a page by keyset
SELECT * FROM orders WHERE (created_at, id) < ('2025-03-01', {key}) ORDER BY created_at DESC, id DESC LIMIT 25

-- a page by a large offset
SELECT * FROM orders ORDER BY id LIMIT 25 OFFSET {rows} / 20

-- a page with customers and payments
SELECT o.*, c.email, k.name, p.method FROM orders o LEFT JOIN payment p ON p.order_id = o.id JOIN customer c ON c.id = o.customer_id
JOIN country k ON k.id = c.country_id ORDER BY o.id DESC LIMIT 50

-- a page with counts of lines
SELECT o.*, count(l.id) FROM orders o LEFT JOIN line l ON l.order_id = o.id GROUP BY o.id ORDER BY o.id DESC LIMIT 25

-- a page with sums by subquery
SELECT o.id, (SELECT sum(quantity * price) FROM line WHERE order_id = o.id) FROM orders o ORDER BY o.created_at DESC LIMIT 50

-- a page of distinct orders by their lines
SELECT DISTINCT o.id, o.total FROM orders o JOIN line l ON l.order_id = o.id WHERE l.quantity = 4 ORDER BY o.id DESC LIMIT 25

-- the largest orders
SELECT * FROM orders ORDER BY total DESC, id LIMIT 25

-- a day's orders of a status
SELECT count(*), sum(total) FROM orders WHERE status = 'shipped' AND created_at >= '2025-02-03' AND created_at < '2025-02-04'

-- products by the start of a code
SELECT * FROM product WHERE sku LIKE 'SKU-000012%'

-- products by a part of the name
SELECT id FROM product WHERE name ILIKE '%abc1%'

-- products by attributes
SELECT id, name FROM product WHERE attributes @> '{"model": 7, "colour": "c7"}'

-- products by tags
SELECT id, name FROM product WHERE tags && ARRAY['label3', 'label11']

-- orders with a product, by EXISTS
SELECT id, total FROM orders o WHERE EXISTS (SELECT FROM line l WHERE l.order_id = o.id AND l.product_id = {rows} / 50)

-- orders with a product, by IN
SELECT id, total FROM orders WHERE id IN (SELECT order_id FROM line WHERE product_id = {rows} / 50)

-- a customer's paid orders, by IN
SELECT id FROM orders WHERE customer_id = {rows} / 30 AND id IN (SELECT order_id FROM payment WHERE method = 'card')

-- unpaid orders, by NOT EXISTS
SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT FROM payment p WHERE p.order_id = o.id)

-- customers without orders, by an outer join
SELECT count(*) FROM customer c LEFT JOIN orders o ON o.customer_id = c.id WHERE o.id IS NULL

-- counting all lines
SELECT count(*) FROM line

-- counting a status
SELECT count(*) FROM orders WHERE status = 'open'

-- counting a list that has outer joins
SELECT count(*) FROM orders o LEFT JOIN customer c ON c.id = o.customer_id

-- counting distinct buyers
SELECT count(DISTINCT customer_id) FROM orders

-- sales by status
SELECT status, count(*), sum(total), max(created_at) FROM orders GROUP BY status

-- sales by month
SELECT date_trunc('month', created_at), sum(total) FROM orders GROUP BY 1 ORDER BY 1

-- the best products
SELECT product_id, sum(quantity * price) FROM line GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- the best customers
SELECT c.id, c.name, sum(o.total) FROM customer c JOIN orders o ON o.customer_id = c.id GROUP BY c.id ORDER BY 3 DESC, 1 LIMIT 10

-- sales by category
SELECT k.name, sum(l.quantity * l.price) FROM line l JOIN product p ON p.id = l.product_id JOIN category k ON k.id = p.category_id GROUP BY 1

-- a week's report over six tables
SELECT n.name, k.name, sum(l.quantity * l.price) FROM category k JOIN product p ON p.category_id = k.id JOIN line l ON l.product_id = p.id
JOIN orders o ON o.id = l.order_id JOIN customer c ON c.id = o.customer_id JOIN country n ON n.id = c.country_id
WHERE o.created_at >= '2025-02-03' AND o.created_at < '2025-02-10' GROUP BY 1, 2

-- an audit of totals against lines
SELECT count(*) FROM orders o JOIN (SELECT order_id, sum(quantity * price) AS due FROM line GROUP BY 1) l ON l.order_id = o.id WHERE o.total <> l.due

-- running totals
SELECT id, sum(total) OVER (PARTITION BY customer_id ORDER BY id) FROM orders WHERE created_at >= '2025-12-01' ORDER BY id

-- exporting orders
COPY (SELECT * FROM orders) TO STDOUT (FORMAT csv)

-- a checkout
BEGIN; INSERT INTO orders VALUES (0, 1, {key}, 'open', '2026-01-01', 10, NULL); INSERT INTO line VALUES (0, 0, 5, 1, 4), (-1, 0, 9, 2, 3);
UPDATE orders SET total = (SELECT sum(quantity * price) FROM line WHERE order_id = 0) WHERE id = 0; ROLLBACK

-- repricing a category
BEGIN; UPDATE product SET price = price + 1 WHERE category_id = 7; ROLLBACK

-- deleting a day's orders
BEGIN; DELETE FROM orders WHERE created_at < '2024-01-02'; ROLLBACK

-- building an index
BEGIN; CREATE INDEX ON orders (total); ROLLBACK

-- validating a foreign key
BEGIN; ALTER TABLE line ADD FOREIGN KEY (product_id) REFERENCES product; ROLLBACK

-- describing a table
! psql|-XAtc|\d payment

-- dumping a table
! pg_dump|--data-only|--table=payment
