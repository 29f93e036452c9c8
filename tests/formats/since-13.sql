-- What the samples from format 13 on also hold. A slot is made between the paragraphs.
CREATE TABLE orders (id int, day date, region text, PRIMARY KEY (id, day, region)) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF orders FOR VALUES FROM (MINVALUE) TO ('2030-01-01') PARTITION BY LIST (region);
CREATE TABLE north PARTITION OF early FOR VALUES IN ('north', 'far north');
CREATE TABLE others PARTITION OF early DEFAULT;
CREATE TABLE late PARTITION OF orders FOR VALUES FROM ('2030-01-01') TO (MAXVALUE) PARTITION BY HASH (id);
CREATE TABLE even PARTITION OF late FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE odd PARTITION OF late FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE PUBLICATION feed FOR TABLE orders WITH (publish_via_partition_root);

INSERT INTO orders VALUES (1, '2029-01-01', 'north'), (2, '2029-01-01', 'backlog'), (1, '2031-01-01', 'east'), (3, '2031-01-01', 'west');
