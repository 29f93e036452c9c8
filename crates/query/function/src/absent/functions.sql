-- A line for each list of parameters, with the functions and operators that take it.
with callable (name, types, repeated) as (
    select proname, (proargtypes::oid[])[0:given - 1], provariadic
    from pg_proc, generate_series(pronargs - pronargdefaults, pronargs::int) given
    where pronamespace::regnamespace::text in ('pg_catalog', 'information_schema')
        and not 'internal'::regtype = any (proargtypes)
    union
    select oprname, array_remove(array[oprleft, oprright], 0), 0 from pg_operator
), spelled (name, parameters) as (
    select name, array_to_string(array(
        select case when repeated <> 0 and place = cardinality(types)
            then (select typname || '...' from pg_type where oid = repeated)
            else (select typname::text from pg_type where oid = type) end
        from unnest(types) with ordinality parameter (type, place) order by place
    ), ' ')
    from callable
)
select '(' || parameters || ') ' || string_agg(distinct name, ' ' order by name)
from spelled group by parameters order by parameters collate "C"
