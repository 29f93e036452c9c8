CREATE OR REPLACE VIEW spending AS SELECT name, sum(total) FROM customer c JOIN purchase ON customer_id = c.id GROUP BY name;
