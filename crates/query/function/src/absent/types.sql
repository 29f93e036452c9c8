-- The types, but for arrays and the rows of tables.
select string_agg(name, ' ' order by name) from (
    select concat(nullif(nspname, 'pg_catalog') || '.', typname) collate "C"
    from pg_type join pg_namespace schema on schema.oid = typnamespace
    where typtype <> 'c' and typname !~ '^_'
) type (name) group by left(name, 1) order by left(name, 1)
