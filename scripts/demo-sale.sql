-- One sale, for pgbench. One customer in twenty is away from their own store.
\set customer random(0, 47999)
\set store case when random(1, 20) = 1 then random(0, 23) else :customer % 24 end
\set amount random(1, 500)
BEGIN;
UPDATE store SET takings = takings + :amount WHERE id = :store;
UPDATE customer SET spent = spent + :amount WHERE id = :customer;
INSERT INTO sale (customer, amount) VALUES (:customer, :amount);
COMMIT;
