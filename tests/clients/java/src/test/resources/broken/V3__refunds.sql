CREATE TABLE refund (id int);
INSERT INTO purchase (customer_id) VALUES (404);
