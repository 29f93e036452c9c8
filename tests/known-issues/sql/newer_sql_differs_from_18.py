#!/usr/bin/python3
"""SQL/JSON gives other answers than PostgreSQL 18, in silence: a wrong day, a false JSON_EXISTS, an interval of nothing, and more.

Promise: these "work too, and `newer_sql.slt` holds them to the answers of 18" (compatibility.md, From PostgreSQL 16 to 18).
Causes: above each group of cases. Paths are relative to crates/query/. Give a name to run only the cases that begin with it.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _beside_18 import compare

compare(r"""
-- == exists: function/src/library/json/standard.rs:150 finds all items, so an error in a later one gives the ON ERROR answer. A lax path stops at its first.

-- case: exists_is_false_for_a_later_item
CREATE TABLE offers (id int PRIMARY KEY, doc jsonb);
INSERT INTO offers VALUES (1, '[{"price": "1.5"}, {"price": "n/a"}]'), (2, '[{"price": "n/a"}]');
DELETE FROM offers WHERE NOT JSON_EXISTS(doc, '$[*].price.double()');
SELECT id FROM offers;

-- == moment: what `.datetime()` finds has become a string of JSON by standard.rs:201, so its offset is dropped where PostgreSQL converts it to the session's zone.

-- case: moment_has_another_day
SELECT * FROM JSON_TABLE('[{"at": "2024-03-10T23:30:00-05:00"}]', '$[*]' COLUMNS (day date PATH '$.at.datetime()', at timestamp PATH '$.at.datetime()')) t;

-- case: moment_has_another_text
SELECT JSON_VALUE('{"at": "2024-03-10 02:30:00"}', '$.at.datetime()');

-- == modifier: standard.rs:186 reads the text without an interval's fields or a bit string's length, and the cast that follows is outside ON ERROR.

-- case: modifier_makes_thirty_days_nothing
SELECT JSON_VALUE('{"term": 30}', '$.term' RETURNING interval day), JSON_VALUE('{"lap": "1:30"}', '$.lap' RETURNING interval minute to second);

-- case: modifier_escapes_on_error
SELECT JSON_VALUE('{"flags": "1"}', '$.flags' RETURNING bit(3) NULL ON ERROR);

-- == absent: for jsonb, ABSENT ON NULL also leaves out a null of JSON. standard.rs:85 and the aggregate build text first, and test only for SQL's.

-- case: absent_keeps_a_null_of_jsonb
SELECT JSON_OBJECT('note': '{"note": null}'::jsonb -> 'note', 'id': 1 ABSENT ON NULL);

-- case: absent_keeps_it_in_an_aggregate
SELECT JSON_OBJECTAGG(key: value ABSENT ON NULL) FROM jsonb_each('{"note": null, "id": 1}');

-- == scalar: sql/src/bind/json.rs:138 makes text of an array or a row.

-- case: scalar_of_an_array_is_a_string
SELECT JSON_SCALAR(ARRAY[1, 2])::text;

-- == unread: a column of JSON_TABLE is computed only if it is used (bind/json.rs:446), so ERROR ON ERROR lets bad rows through.

-- case: unread_column_raises_no_error
SELECT sku FROM JSON_TABLE('[{"sku": "a", "count": "many"}]', '$[*]' COLUMNS (sku text, count int ERROR ON ERROR)) t;

-- == default: bind/json.rs:345 passes a DEFAULT as an argument, so it is computed for rows that do not need it, and is cast as SQL does, not as JSON.

-- case: default_fails_where_it_is_not_needed
SELECT JSON_VALUE(doc, '$.shop' DEFAULT current_setting('app.shop') ON EMPTY) FROM (VALUES ('{"shop": "a"}'::jsonb)) v (doc);

-- case: default_of_jsonb_keeps_its_quotes
SELECT JSON_VALUE('{}', '$.name' DEFAULT '"none"'::jsonb ON EMPTY);

-- == methods: the methods of paths that came with SQL/JSON get 42601. "Unsupported SQL is 0A000", and the manual does not list them as missing.

-- case: methods_are_a_syntax_error
SELECT JSON_VALUE('{"count": "1"}', '$.count.integer()');

-- case: control_sql_json
SELECT JSON_EXISTS('[{"price": "1.5"}, {"price": "2"}]', '$[*].price.double()'), JSON_VALUE('{"term": "30 days"}', '$.term' RETURNING interval day),
    JSON_VALUE('"2024-03-10T23:30:00-05:00"', '$.datetime()' RETURNING timestamptz), JSON_OBJECT('note': NULL::jsonb, 'id': 1 ABSENT ON NULL);
""")
