//! Holding every index and constraint of a database against the rows of its table.

/// Its rows are queries, each of which counts what is wrong with one B-tree index or one constraint.
///
/// A table is read whole into `stored`, so that no index has a say in what its rows are. An index of numbers is
/// also asked for small ones that no row has, which finds entries that were left behind.
pub const CHECKS: &str = "
    WITH indexes AS (
        SELECT indexrelid::regclass::text AS name, indrelid::regclass::text AS rows, indisunique,
            coalesce(pg_get_expr(indpred, indrelid), 'true') AS predicate,
            pg_get_indexdef(indexrelid, 1, true) AS first,
            (SELECT string_agg(pg_get_indexdef(indexrelid, n, true), ', ')
                FROM generate_series(1, indnkeyatts::int) AS n) AS key,
            (SELECT atttypid = 'bigint'::regtype FROM pg_attribute
                WHERE attrelid = indexrelid AND attnum = 1) AS is_of_numbers
        FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
        WHERE relnamespace = 'public'::regnamespace AND amname = 'btree' AND indisvalid
    ), constraints AS (
        SELECT conname, contype, conrelid::regclass::text AS rows, confrelid::regclass::text AS parents,
            pg_get_expr(conbin, conrelid) AS condition,
            (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(conkey, attnum))
                FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)) AS key,
            (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(confkey, attnum))
                FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey)) AS parent_key
        FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND convalidated
    )
    SELECT format('/* %1$s */ WITH stored AS MATERIALIZED (SELECT %3$s AS v, it::text AS whole FROM %2$s AS it WHERE (%4$s) IS TRUE)
        SELECT count(*)::text FROM (
            SELECT v, count(whole) AS how_many, max(whole) AS whole FROM (TABLE stored %5$s) AS tried GROUP BY v) AS scanned
        WHERE how_many <> (SELECT count(*) FROM %2$s WHERE %3$s = scanned.v AND %4$s)
            AND v IS NOT NULL OR whole <> (SELECT max(it::text) FROM %2$s AS it WHERE %3$s = scanned.v AND %4$s)',
        name, rows, first, predicate,
        CASE WHEN is_of_numbers THEN 'UNION ALL SELECT generate_series(0, 99), NULL' END)
    FROM indexes
    UNION ALL
    SELECT format('/* %1$s */ WITH stored AS MATERIALIZED (SELECT *, it::text AS whole FROM %2$s AS it)
        SELECT count(*)::text FROM (
            SELECT FROM stored WHERE ROW(%3$s) IS NOT NULL AND %4$s GROUP BY %3$s HAVING count(whole) > 1) AS doubled',
        name, rows, key, predicate)
    FROM indexes WHERE indisunique
    UNION ALL
    SELECT format('/* %1$s */ WITH stored AS MATERIALIZED (SELECT *, it::text AS whole FROM %2$s AS it)
        SELECT count(*)::text FROM (
            SELECT %3$s FROM stored WHERE ROW(%3$s, whole) IS NOT NULL EXCEPT SELECT %5$s FROM %4$s) AS orphans',
        conname, rows, key, parents, parent_key)
    FROM constraints WHERE contype = 'f'
    UNION ALL
    SELECT format('/* %s */ SELECT count(it::text)::text FROM %s AS it WHERE (%s) IS FALSE', conname, rows, condition)
    FROM constraints WHERE contype = 'c'";
