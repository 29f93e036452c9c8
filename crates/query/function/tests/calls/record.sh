#!/bin/bash
# Rewrites the answers in these tables with those of a real PostgreSQL 15, in the locale C.UTF-8.
# Arguments go to psql:  ./record.sh postgres://postgres@localhost/postgres
set -euo pipefail
cd "$(dirname "$0")"
for table in *.txt; do
    answered=$(psql "$@" -XAtq -v ON_ERROR_STOP=1 -v table="$(cat "$table")" <<'SQL'
set timezone = 'America/New_York';
create function pg_temp.answer(call text) returns text language plpgsql as $$
declare answer text;
begin
    execute format($f$
        with answer (r) as (select %s)
        select concat_ws(' ',
            (select typname from pg_type where oid = pg_typeof((select r from answer limit 0))),
            string_agg(case num_nulls(r) when 1 then 'NULL' else format('<%%s>', r) end, ' '))
        from answer $f$, call) into answer;
    return replace(answer, E'\n', '\n');
exception when others then
    return sqlstate;
end $$;
select case when call ~ '^(--|$)' then call else call || '  =>  ' || pg_temp.answer(call) end
from string_to_table(:'table', E'\n') line, split_part(line, '  =>  ', 1) call;
SQL
    )
    printf '%s\n' "$answered" > "$table"
done
