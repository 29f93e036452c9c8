CREATE TABLE customer (id int PRIMARY KEY, name text NOT NULL, spent bigint NOT NULL);
CREATE TABLE purchase (customer int, id bigint, total int NOT NULL, placed timestamptz NOT NULL, PRIMARY KEY (customer, id));
CREATE TABLE line (customer int, purchase bigint, number int, amount int NOT NULL, PRIMARY KEY (customer, purchase, number));
CREATE TABLE pulse (id int PRIMARY KEY, beat int NOT NULL);
