-- Each query gives, for one kind of object: the key for `--without`, a title, and the object's whole row of the catalog.
-- What is taken away from that row is harmless: ids, owners, storage and statistics. What is added replaces ids by names.
-- An expression counts only by being there, since each server spells it in its own way.
-- `schemas` and `relations` are the database's own, and `lent` has what its extensions bring. COLUMNS gives names for numbers.

-- A new database always has `public`.
SELECT nspname, format('schema %I', nspname), jsonb_build_object('nspacl', array(
        SELECT has_schema_privilege('public', it.oid, privilege) FROM unnest(ARRAY['USAGE', 'CREATE']) privilege))
    FROM pg_namespace it WHERE oid IN (TABLE schemas) AND nspname <> 'public';

SELECT relname, 'relation ' || it.oid::regclass, to_jsonb(it)
        - '{oid,relnamespace,reltype,relowner,relam,relfilenode,reltablespace,relpages,reltuples,relallvisible,relallfrozen}'::text[]
        - '{reltoastrelid,relhasindex,relnatts,relchecks,relhasrules,relhastriggers,relhassubclass,relrewrite,relfrozenxid,relminmxid}'::text[]
        || jsonb_build_object('reloftype', reloftype <> 0, 'relpartbound', relpartbound IS NOT NULL,
            'reloptions', array(SELECT option FROM unnest(reloptions) option WHERE relkind = 'v' ORDER BY 1),
            'relreplident', CASE WHEN relkind NOT IN ('r', 'p') OR relreplident = 'd' THEN NULL WHEN relreplident = 'f' THEN 'FULL'
                ELSE coalesce((SELECT 'USING INDEX ' || i.relname FROM pg_index JOIN pg_class i ON i.oid = indexrelid
                    WHERE indrelid = it.oid AND indisreplident), 'NOTHING') END,
            'relacl', array(SELECT privilege FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE', 'REFERENCES', 'TRIGGER']) privilege
                WHERE has_table_privilege('public', it.oid, privilege)))
    FROM pg_class it WHERE oid IN (TABLE relations);

-- From PostgreSQL 17 a subtable shares its table's identity, for which it gets a default. A virtual column is stored,
-- and a view's types follow from its expressions, which here keep fewer modifiers and domains.
SELECT attname, format('column %I of %s', attname, attrelid::regclass), to_jsonb(it)
        - '{attrelid,attstattarget,attlen,attndims,attcacheoff,atttypmod,attbyval,attalign,attstorage,attcompression}'::text[]
        - '{atthasmissing,attmissingval,attislocal,attinhcount,attoptions}'::text[]
        || jsonb_build_object('attnum', rank() OVER (PARTITION BY attrelid ORDER BY attnum), 'attgenerated', attgenerated <> '',
            'atttypid', CASE WHEN relkind NOT IN ('v', 'm') THEN format_type(atttypid, atttypmod) END,
            'attcollation', CASE WHEN relkind NOT IN ('v', 'm') THEN collname END,
            'atthasdef', atthasdef OR attidentity <> '', 'attidentity', CASE WHEN NOT relispartition THEN attidentity END,
            'attacl', array(SELECT privilege FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'REFERENCES']) privilege
                WHERE has_column_privilege('public', attrelid, attnum, privilege)))
    FROM pg_attribute it JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_collation k ON k.oid = attcollation
    WHERE attrelid IN (TABLE relations) AND attnum > 0 AND NOT attisdropped AND relkind <> 'S';

SELECT relname, 'sequence ' || seqrelid::regclass, to_jsonb(it) - 'seqrelid' || jsonb_build_object('seqtypid', seqtypid::regtype::text)
    FROM pg_sequence it JOIN pg_class c ON c.oid = seqrelid WHERE seqrelid IN (TABLE relations);

SELECT relname, format('%s as a part of %s', inhrelid::regclass, inhparent::regclass), to_jsonb(it) - '{inhrelid,inhparent}'::text[]
    FROM pg_inherits it JOIN pg_class c ON c.oid = inhrelid WHERE inhrelid IN (TABLE relations);

SELECT relname, 'the partitioning of ' || partrelid::regclass, to_jsonb(it) - '{partrelid,partclass,partcollation}'::text[]
        || jsonb_build_object('partdefid', partdefid::regclass::text, 'partexprs', partexprs IS NOT NULL, 'partattrs', COLUMNS(partrelid, partattrs))
    FROM pg_partitioned_table it JOIN pg_class c ON c.oid = partrelid WHERE partrelid IN (TABLE relations);

-- One that is not valid decides nothing, unless it already refuses twins.
SELECT relname, 'index ' || indexrelid::regclass, to_jsonb(it)
        - '{indexrelid,indcollation,indclass,indcheckxmin,indisclustered,indisreplident}'::text[]
        || jsonb_build_object('indrelid', indrelid::regclass::text, 'indkey', COLUMNS(indrelid, indkey),
            'indoption', indoption::text, 'indexprs', indexprs IS NOT NULL, 'indpred', indpred IS NOT NULL)
    FROM pg_index it JOIN pg_class c ON c.oid = indexrelid WHERE indrelid IN (TABLE relations) AND (indisvalid OR indisunique AND indisready);

-- NOT NULL is compared with its column. A foreign key is validated after the switch, and its subtables' shares are not named alike.
SELECT conname, format('constraint %I of %s', conname, CASE contypid WHEN 0 THEN conrelid::regclass::text ELSE contypid::regtype::text END), to_jsonb(it)
        - '{oid,connamespace,conrelid,contypid,conindid,conparentid,conislocal,coninhcount,conpfeqop,conppeqop,conffeqop,conexclop}'::text[]
        || jsonb_build_object('convalidated', convalidated OR contype = 'f', 'conbin', conbin IS NOT NULL,
            'connoinherit', connoinherit AND contype = 'c', 'confrelid', confrelid::regclass::text, 'confkey', COLUMNS(confrelid, confkey),
            'conkey', CASE WHEN contype NOT IN ('c', 'x') THEN COLUMNS(conrelid, conkey) END, 'confdelsetcols', to_jsonb(it) ->> 'confdelsetcols' IS NOT NULL,
            'conenforced', to_jsonb(it) ->> 'conenforced' IS DISTINCT FROM 'false')
    FROM pg_constraint it WHERE connamespace IN (TABLE schemas) AND greatest(conrelid, contypid) NOT IN (TABLE lent)
        AND contype NOT IN ('n', 't') AND (contype <> 'f' OR conparentid = 0);

-- Those of keys are compared as constraints.
SELECT tgname, format('trigger %I on %s', tgname, tgrelid::regclass), to_jsonb(it)
        - '{oid,tgrelid,tgparentid,tgisinternal,tgconstrindid}'::text[]
        || jsonb_build_object('tgfoid', (SELECT p.oid::regprocedure::text FROM pg_proc p
                WHERE p.oid = tgfoid AND pronamespace IN (TABLE schemas) AND p.oid NOT IN (TABLE lent)),
            'tgconstrrelid', tgconstrrelid::regclass::text, 'tgconstraint', tgconstraint <> 0,
            'tgattr', COLUMNS(tgrelid, tgattr), 'tgqual', tgqual IS NOT NULL, 'tgargs', encode(tgargs, 'escape'))
    FROM pg_trigger it WHERE tgrelid IN (TABLE relations) AND tgname !~ '^((RI|PK|Unique)_ConstraintTrigger|rookery_read_only$)';

SELECT rulename, format('rule %I on %s', rulename, ev_class::regclass), jsonb_build_object('ev_type', ev_type, 'ev_enabled', ev_enabled, 'is_instead', is_instead)
    FROM pg_rewrite WHERE ev_class IN (TABLE relations);

SELECT polname, format('policy %I on %s', polname, polrelid::regclass), to_jsonb(it) - '{oid,polrelid}'::text[]
        || jsonb_build_object('polroles', 0 = ANY (polroles), 'polqual', polqual IS NOT NULL, 'polwithcheck', polwithcheck IS NOT NULL)
    FROM pg_policy it WHERE polrelid IN (TABLE relations);

SELECT proname, 'function ' || it.oid::regprocedure, to_jsonb(it)
        - '{oid,pronamespace,proowner,procost,prorows,proparallel,proargtypes,proargdefaults}'::text[]
        || jsonb_build_object('prolang', lanname, 'provariadic', provariadic <> 0, 'prosupport', prosupport::oid <> 0, 'prorettype', prorettype::regtype::text,
            'proallargtypes', proallargtypes::regtype[]::text,
            'proconfig', array(SELECT lower(split_part(setting, '=', 1)) FROM unnest(proconfig) setting),
            'prosqlbody', to_jsonb(it) ->> 'prosqlbody' IS NOT NULL, 'proacl', has_function_privilege('public', it.oid, 'EXECUTE'))
    FROM pg_proc it JOIN pg_language l ON l.oid = prolang WHERE pronamespace IN (TABLE schemas) AND it.oid NOT IN (TABLE lent);

-- Arrays and row types come with what they are made of.
SELECT typname, 'type ' || it.oid::regtype, jsonb_build_object('typtype', typtype, 'typnotnull', typnotnull, 'typisdefined', typisdefined,
        'typbasetype', format_type(typbasetype, typtypmod), 'typdefault', typdefault IS NOT NULL, 'typcollation', collname,
        'typacl', has_type_privilege('public', it.oid, 'USAGE'),
        'labels', array(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = it.oid ORDER BY enumsortorder))
    FROM pg_type it LEFT JOIN pg_collation k ON k.oid = typcollation
    WHERE typnamespace IN (TABLE schemas) AND it.oid NOT IN (TABLE lent) AND typrelid = 0 AND it.oid NOT IN (SELECT typarray FROM pg_type);

SELECT collname, format('collation %s.%I', collnamespace::regnamespace, collname), jsonb_build_object('collisdeterministic', collisdeterministic)
    FROM pg_collation WHERE collnamespace IN (TABLE schemas) AND oid NOT IN (TABLE lent);

SELECT pubname, format('publication %I', pubname), to_jsonb(it) - '{oid,pubowner}'::text[]
        || jsonb_build_object('pubgencols', to_jsonb(it) ->> 'pubgencols' = 's')
    FROM pg_publication it WHERE pubname !~ '^rookery_import_';

SELECT pubname, format('table %I.%I in publication %I', schemaname, tablename, pubname), '{}'::jsonb
    FROM pg_publication_tables WHERE pubname !~ '^rookery_import_' AND schemaname <> 'rookery_import'
