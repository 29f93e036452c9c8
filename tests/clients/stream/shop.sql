CREATE TABLE customer (id int PRIMARY KEY, name text NOT NULL, spent bigint NOT NULL);
CREATE TABLE purchase (id bigint PRIMARY KEY, customer int NOT NULL, total int NOT NULL, placed timestamptz NOT NULL);
CREATE TABLE line (purchase bigint, number int, amount int NOT NULL, PRIMARY KEY (purchase, number));
CREATE TABLE pulse (id int PRIMARY KEY, beat int NOT NULL);
