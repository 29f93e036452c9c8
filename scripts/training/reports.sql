SELECT store, count(*), sum(price), avg(price), max(changed) FROM article GROUP BY store ORDER BY 2;
SELECT c.store, sum(s.amount), count(DISTINCT c.id) FROM sale s JOIN customer c ON c.id = s.customer GROUP BY 1;
SELECT count(*) FROM article WHERE upper(name) LIKE '%AB%' OR details ->> 'size' IN ('1', '2');
SELECT name, rank() OVER (PARTITION BY store ORDER BY price) FROM article ORDER BY name LIMIT 50;
SELECT count(*) FROM customer c WHERE id < 5000 AND NOT EXISTS (SELECT FROM sale WHERE customer = c.id);
SELECT date_trunc('day', changed), sum(CASE WHEN is_listed THEN coalesce(price, 0) * 1.2 END) FROM article GROUP BY 1;
