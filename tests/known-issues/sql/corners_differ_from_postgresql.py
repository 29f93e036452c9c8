#!/usr/bin/python3
"""Statements whose outcome is neither PostgreSQL's nor 0A000. Each has a cause of its own.

Promise: "Answers, types and SQLSTATEs are PostgreSQL's" (docs/promises.md).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _cases import compare

compare(r"""
-- case: owners_schema_is_not_on_the_default_path
RESET search_path;
CREATE SCHEMA AUTHORIZATION CURRENT_USER;
SELECT current_setting('search_path'), current_schema() = current_user;
DO $$ BEGIN EXECUTE format('DROP SCHEMA %I', current_user); END $$;

-- case: aggregate_folded_at_each_mention
CREATE TABLE audit (amount int);
CREATE FUNCTION add_and_log(total int, amount int) RETURNS int LANGUAGE sql AS 'INSERT INTO audit VALUES (amount) RETURNING total + amount';
CREATE AGGREGATE logged_sum(int) (SFUNC = add_and_log, STYPE = int, INITCOND = 0);
SELECT logged_sum(n) FROM generate_series(1, 3) n HAVING logged_sum(n) > 0;
SELECT count(*) FROM audit;

-- case: exists_reads_on_to_an_error
SELECT jsonb_path_exists('[{"price": "1.5"}, {"price": "n/a"}]', '$[*].price.double()');

-- case: stated_french_search_misses_a_word
SELECT to_tsvector('french', 'aiguë') @@ to_tsquery('french', 'aigu'), to_tsvector('french', 'ambiguïté égoïste')::text;

-- case: stated_execute_casts_explicitly
CREATE TABLE t (v int, b bit(3));
PREPARE p (int, bit(3)) AS INSERT INTO t VALUES ($1, $2);
EXECUTE p (true, B'101');
SELECT * FROM t;

-- case: stated_temporary_table_hides_no_system_table
CREATE TEMP TABLE pg_class (relname text);
SELECT count(*) = 0 FROM pg_class;

-- case: empty_nested_array
SELECT 10 = any(ARRAY[ARRAY[]]::int[]);

-- case: arbiter_parameter_is_missing
CREATE TABLE carts (customer int, state text, n int);
CREATE UNIQUE INDEX ON carts (customer) WHERE state = 'open';
PREPARE add (text) AS INSERT INTO carts VALUES (1, 'open', 1) ON CONFLICT (customer) WHERE state = $1 DO UPDATE SET n = carts.n + 1 RETURNING n;
EXECUTE add('open');
EXECUTE add('open');

-- case: hstore_subscript_is_a_mismatch
CREATE EXTENSION IF NOT EXISTS hstore SCHEMA s;
SELECT ('colour=>red'::hstore)['colour'];

-- case: stored_like_heeds_case
CREATE EXTENSION IF NOT EXISTS citext SCHEMA s;
CREATE VIEW blocked AS SELECT 'Eve@SPAM' LIKE pattern AS is_blocked FROM (SELECT '%@spam'::citext AS pattern) patterns;
TABLE blocked;

-- case: own_min_of_bytea
CREATE FUNCTION later(bytea, bytea) RETURNS bytea STRICT LANGUAGE sql AS 'SELECT $2';
CREATE AGGREGATE min(bytea) (SFUNC = later, STYPE = bytea);
SELECT min(x) FROM (VALUES ('a'::bytea), ('b')) v (x);

-- case: own_json_name_needs_its_schema
CREATE FUNCTION json_exists(doc jsonb, key text) RETURNS bool LANGUAGE sql AS 'SELECT doc ? key';
""")
