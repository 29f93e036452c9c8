-- The settings, in lower case.
select string_agg(name, ' ' order by name) from (
    select lower(name) collate "C" from pg_settings union select 'seed'
) setting (name) group by left(name, 1) order by left(name, 1)
