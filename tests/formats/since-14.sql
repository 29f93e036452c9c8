-- What the samples from format 14 on also hold.
CREATE EXTENSION ltree;
CREATE EXTENSION vector;
CREATE TABLE shelf (path ltree PRIMARY KEY, rule lquery, spot vector(2) UNIQUE, n int);
CREATE INDEX ON shelf USING hnsw (spot vector_cosine_ops);
CREATE INDEX ON shelf USING ivfflat (spot);
INSERT INTO shelf VALUES ('a', 'a.*{1}', '[1.5,0]', 2), ('a.b', 'c|d@', '[-2,1e-3]', 5);
CREATE FUNCTION times(int, int) RETURNS int STRICT LANGUAGE sql AS 'SELECT $1 * $2';
CREATE AGGREGATE product(int) (sfunc = times, stype = int, initcond = -3, finalfunc = abs, combinefunc = times);
