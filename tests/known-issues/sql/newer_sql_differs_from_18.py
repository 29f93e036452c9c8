#!/usr/bin/python3
"""SQL/JSON takes a few things that PostgreSQL 18 refuses, gives some errors other codes, and passes a NaN as a string.

Promise: these "work too, and `newer_sql.slt` holds them to the answers of 18" (compatibility.md, From PostgreSQL 16 to 18).
Cause: the syntax comes down to calls of functions and to casts, which have rules of their own (query/sql/src/bind/json.rs).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _beside_18 import compare

compare(r"""
-- case: nan_is_a_string
SELECT JSON_QUERY('1', '$x' PASSING 'NaN'::float8 AS x);

-- case: bytea_needs_no_format
SELECT JSON_VALUE('\x31'::bytea, '$');

-- case: number_has_a_format
SELECT * FROM JSON_TABLE('[{"a": 1}]', '$[*]' COLUMNS (a int FORMAT JSON)) t;

-- case: default_has_a_collation
SELECT JSON_VALUE('1', '$.x' DEFAULT 'a' COLLATE "C" ON EMPTY);

-- case: code_for_a_document_of_another_type
SELECT JSON_VALUE(1, '$');

-- case: code_for_a_default_that_fails
SELECT JSON_VALUE('1', '$.x' RETURNING int DEFAULT lower(current_user) ON EMPTY);

-- case: hexadecimal_number_in_a_path
SELECT JSON_VALUE('1', '0x10');

-- case: control_sql_json
SELECT JSON_QUERY('1', '$x' PASSING 1.5::float8 AS x), JSON_VALUE('1', '$.x' DEFAULT 'a' ON EMPTY);
""")
