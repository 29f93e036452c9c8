\set id random_zipfian(1, 10000, 1.1)
SELECT store, spent FROM customer WHERE id = :id;
SELECT * FROM article WHERE id = :id;
