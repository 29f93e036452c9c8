CREATE TABLE refund (purchase_id int PRIMARY KEY REFERENCES purchase);
