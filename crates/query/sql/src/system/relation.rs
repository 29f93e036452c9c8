//! The tables of `pg_catalog` that describe schemas, relations and their parts.

use rookery_kv::{ColumnId, IndexSize};
use rookery_value::{Type, Value};

use super::access::{acl_of, shown};
use super::builtin::{HEAP, Layout, OPERATOR};
use super::class::{Attribute, Class, is_system_schema, number};
use super::operator_class::class_oid;
use super::{Sheet, SystemTable, each, query, spelling, values, whole};
use crate::Context;
use crate::catalog::{
    Action, ColumnDefault, Constraint, Oid, PartSource, Relation, ReplicaIdentity, Timing,
};

const PAGE_BYTES: i64 = 8192;

pub fn tables() -> Vec<SystemTable> {
    let tables = [
        whole(2615, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _text", pg_namespace),
        each(
            1259,
            "pg_class",
            "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid = 0,
             relowner oid, relam oid, relfilenode oid, reltablespace oid = 0, relpages int4,
             reltuples float4, relallvisible int4 = 0, reltoastrelid oid = 0, relhasindex bool,
             relisshared bool = f, relpersistence char, relkind char, relnatts int2,
             relchecks int2, relhasrules bool, relhastriggers bool, relhassubclass bool,
             relrowsecurity bool, relforcerowsecurity bool, relispopulated bool,
             relreplident char, relispartition bool, relrewrite oid = 0, relfrozenxid oid = 0,
             relminmxid oid = 0, relacl _text, reloptions _text,
             relpartbound text",
            pg_class,
        ),
        each(
            1249,
            "pg_attribute",
            "attrelid oid, attname name, atttypid oid, attstattarget int4, attlen int2,
             attnum int2, attndims int4, attcacheoff int4 = -1, atttypmod int4, attbyval bool,
             attalign char, attstorage char, attcompression char = '', attnotnull bool,
             atthasdef bool, atthasmissing bool = f, attidentity char, attgenerated char,
             attisdropped bool, attislocal bool = t, attinhcount int4 = 0, attcollation oid,
             attacl _text, attoptions _text, attfdwoptions _text = null,
             attmissingval _text = null",
            pg_attribute,
        ),
        each(2604, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", pg_attrdef),
        each(
            2610,
            "pg_index",
            "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool,
             indnullsnotdistinct bool, indisprimary bool, indisexclusion bool,
             indimmediate bool, indisclustered bool, indisvalid bool, indcheckxmin bool = f,
             indisready bool, indislive bool = t, indisreplident bool, indkey int2vector,
             indcollation oidvector, indclass oidvector, indoption int2vector, indexprs text,
             indpred text",
            pg_index,
        ),
        each(
            2606,
            "pg_constraint",
            "oid oid, conname name, connamespace oid, contype char, condeferrable bool,
             condeferred bool, convalidated bool, conrelid oid, contypid oid = 0, conindid oid,
             conparentid oid = 0, confrelid oid, confupdtype char, confdeltype char,
             confmatchtype char, conislocal bool = t, coninhcount int4 = 0, connoinherit bool,
             conkey _int2, confkey _int2, conpfeqop _oid = null, conppeqop _oid = null,
             conffeqop _oid = null, confdelsetcols _int2, conexclop _oid = null, conbin text",
            pg_constraint,
        ),
        each(
            2224,
            "pg_sequence",
            "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8,
             seqcache int8, seqcycle bool",
            pg_sequence,
        ),
    ];
    tables.into_iter().chain(views()).chain(statistics()).collect()
}

fn views() -> [SystemTable; 5] {
    [
        query(
            12038,
            "pg_matviews",
            "schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool,
            ispopulated bool, definition text",
            "SELECT nspname, relname, pg_get_userbyid(relowner), NULL::name, relhasindex,
                relispopulated, pg_get_viewdef(c.oid)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm'",
        ),
        query(
            12028,
            "pg_views",
            "schemaname name, viewname name, viewowner name, definition text",
            "SELECT nspname, relname, pg_get_userbyid(relowner), pg_get_viewdef(c.oid)
             FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v'",
        ),
        query(
            12033,
            "pg_tables",
            "schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool,
             hasrules bool, hastriggers bool, rowsecurity bool",
            "SELECT nspname, relname, pg_get_userbyid(relowner), NULL::name, relhasindex,
                    relhasrules, relhastriggers, relrowsecurity
             FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')",
        ),
        query(
            12043,
            "pg_indexes",
            "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
            "SELECT nspname, t.relname, i.relname, NULL::name, pg_get_indexdef(i.oid)
             FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid
             JOIN pg_namespace n ON n.oid = t.relnamespace",
        ),
        query(
            12048,
            "pg_sequences",
            "schemaname name, sequencename name, sequenceowner name, data_type regtype,
             start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool,
             cache_size int8, last_value int8",
            "SELECT nspname, relname, pg_get_userbyid(relowner), seqtypid::regtype, seqstart,
                    seqmin, seqmax, seqincrement, seqcycle, seqcache, CASE WHEN has_table_privilege(c.oid, 'SELECT') OR has_sequence_privilege(c.oid, 'USAGE') THEN pg_sequence_last_value(c.oid) END
             FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
             JOIN pg_namespace n ON n.oid = relnamespace",
        ),
    ]
}

/// No blocks are counted, so the figures are null.
fn statistics() -> [SystemTable; 4] {
    let blocks = "relid oid, schemaname name, relname name, heap_blks_read int8 = null,
        heap_blks_hit int8 = null, idx_blks_read int8 = null, idx_blks_hit int8 = null,
        toast_blks_read int8 = null, toast_blks_hit int8 = null, tidx_blks_read int8 = null,
        tidx_blks_hit int8 = null";
    let index_blocks =
        "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name,
        idx_blks_read int8 = null, idx_blks_hit int8 = null";
    [
        each(12170, "pg_statio_all_tables", blocks, pg_statio_tables),
        each(12179, "pg_statio_user_tables", blocks, pg_statio_tables),
        each(12196, "pg_statio_all_indexes", index_blocks, pg_statio_indexes),
        each(12205, "pg_statio_user_indexes", index_blocks, pg_statio_indexes),
    ]
}

fn pg_statio_tables(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    sheet.push(values![table.oid, context.names().schema_name(table.schema), class.name()]);
}

fn pg_statio_indexes(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::Index(table, index)) = class else { return };
    let schema = context.names().schema_name(table.schema);
    sheet.push(values![table.oid, index.oid, schema, &*table.name, class.name()]);
}

pub fn schema_owner(context: &Context<'_>, schema: Oid) -> Oid {
    if is_system_schema(schema) { OPERATOR } else { context.catalog().owner(schema) }
}

fn pg_namespace(context: &Context<'_>, sheet: &mut Sheet) {
    for (oid, name, _) in context.names().schemas() {
        sheet.push(values![oid, name, schema_owner(context, oid), acl_of(context, oid)]);
    }
}

/// As last committed. A primary key takes no room of its own, since it holds the rows.
pub fn size(context: &Context<'_>, class: Class<'_>) -> IndexSize {
    match class {
        Class::Own(Relation::Table(table)) => context.kv.size(table.rows),
        Class::Own(Relation::Index(table, index)) => {
            let size = context.kv.size(index.entries);
            IndexSize { bytes: if index.entries == table.rows { 0 } else { size.bytes }, ..size }
        }
        _ => IndexSize::default(),
    }
}

/// As in PostgreSQL, it changes when the relation is rewritten.
fn file_node(class: Class<'_>) -> Oid {
    match class {
        _ if class.is_partitioned() => Oid(0),
        Class::Own(Relation::Table(table)) => Oid(table.rows.0),
        Class::Own(Relation::Index(table, index)) if index.entries != table.rows => {
            Oid(index.entries.0)
        }
        _ if class.kind() == "v" => Oid(0),
        _ => class.oid(),
    }
}

fn pg_class(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let (table, kind, size) = (class.as_table(), class.kind(), size(context, class));
    let method = match class {
        Class::Own(Relation::Index(_, index)) => index.method.oid(),
        _ if matches!(kind, "r" | "m") => HEAP,
        _ => Oid(0),
    };
    let security = context.catalog().security(class.oid());
    let options = match class {
        Class::Own(Relation::Table(table)) => &table.options[..],
        Class::Own(Relation::Index(_, index)) => &index.options,
        _ => &security.options,
    };
    let width = match class {
        Class::Own(Relation::Table(table)) => usize::from(table.next_column.0) - 1,
        Class::Own(Relation::Index(_, index)) => index.parts.len() + index.include.len(),
        _ => class.attributes(context).len(),
    };
    let logged_with = match class {
        Class::Own(Relation::Index(table, _)) => Some(&**table),
        Class::Own(Relation::Sequence(own)) => own.owner.map(|it| &**context.catalog().table(it.0)),
        _ => table,
    };
    let is_linked = table.is_some_and(|it| has_triggers(context.catalog(), it));
    sheet.push(values![
        class.oid(),
        class.name(),
        class.schema(),
        if class.has_row_type() { class.oid() } else { Oid(0) },
        class.owner(context.catalog()),
        method,
        file_node(class),
        (size.bytes / PAGE_BYTES).min(i32::MAX.into()),
        size.rows as f32,
        table.is_some_and(|table| !table.indexes.is_empty()),
        if context.names().is_temporary(class.schema()) {
            "t"
        } else if let Class::Own(Relation::Sequence(it)) = class
            && let Some(is_unlogged) = it.is_unlogged
        {
            if is_unlogged { "u" } else { "p" }
        } else if logged_with.is_some_and(|it| it.clauses.is_unlogged) {
            "u"
        } else {
            "p"
        },
        kind,
        width as i64,
        table.map_or(0, |table| table.checks.len()) as i64,
        matches!(kind, "v" | "m"),
        is_linked,
        !class.parts(context).is_empty(),
        table.is_some_and(|table| table.has_row_security),
        table.is_some_and(|table| table.forces_row_security),
        table.and_then(|table| table.materialized.as_ref()).is_none_or(|own| own.is_populated),
        match table.map(|it| it.clauses.replica_identity) {
            Some(ReplicaIdentity::Default) => "d",
            Some(ReplicaIdentity::Full) => "f",
            Some(ReplicaIdentity::Index(_)) => "i",
            Some(ReplicaIdentity::Nothing) | None => "n",
        },
        class.parent().is_some(),
        acl_of(context, class.oid()),
        list_of(options),
        class.stored_bound(),
    ]);
}

/// PostgreSQL enforces foreign keys with triggers, and psql looks for none without them.
fn has_triggers(catalog: &crate::catalog::Catalog, table: &crate::catalog::Table) -> bool {
    !table.foreign_keys.is_empty()
        || !table.triggers.is_empty()
        || catalog.has_children(table.oid)
        || catalog.ancestors(table.oid).any(|it| catalog.has_children(it.oid))
}

fn list_of(options: &[String]) -> Option<Value> {
    (!options.is_empty())
        .then(|| Value::array(Type::Text, options.iter().map(Value::text).collect()))
}

fn pg_attribute(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let mut live = class.collated_attributes(context).into_iter().peekable();
    let last = class.as_table().map_or(live.len() as i16, |table| number(table.next_column) - 1);
    for number in 1..=last {
        let found = live.next_if(|attribute| attribute.number == number);
        let is_dropped = found.is_none();
        let dropped =
            || Attribute::plain(format!("........pg.dropped.{number}........"), Type::Void);
        let attribute = found.unwrap_or_else(dropped);
        let collation = attribute.collation_oid(context);
        let table = class.as_table().filter(|_| !is_dropped);
        let tuning = table.map(|table| &table.column(ColumnId(number as u16)).tuning);
        let target = tuning.and_then(|it| it.statistics_target).unwrap_or(-1);
        let Attribute { name, ty, typmod, not_null, default, domain, .. } = attribute;
        let (has_default, identity, generated) = match default {
            None => (false, "", ""),
            Some(ColumnDefault::Identity { always, .. }) => {
                (false, if *always { "a" } else { "d" }, "")
            }
            Some(ColumnDefault::Generated(_)) => (true, "", "s"),
            Some(_) => (true, "", ""),
        };
        let Layout { by_value, alignment, storage, .. } = Layout::of(ty);
        sheet.push(values![
            class.oid(),
            &*name,
            if is_dropped { 0 } else { ty.oid() },
            if is_dropped { 0 } else { target },
            ty.length(),
            number,
            i32::from(ty.is_array() && matches!(class.kind(), "r" | "p")),
            typmod.0,
            by_value,
            alignment,
            storage,
            not_null,
            has_default,
            identity,
            generated,
            is_dropped,
            collation,
            context
                .catalog()
                .security(class.oid())
                .columns
                .get(&ColumnId(number as u16))
                .map(|it| shown(context, it)),
            tuning.and_then(|it| list_of(&it.options)),
        ]);
        if table.is_some_and(|it| it.parent().is_some()) {
            sheet.amend("attislocal attinhcount", values![false, 1]);
        }
        domain.inspect(|&it| sheet.amend("atttypid atttypmod", values![it, -1]));
    }
}

/// A default has no oid of its own, so one is made of its table's and its column's.
pub fn default_oid(table: Oid, number: i16) -> Oid {
    Oid(table.0.rotate_left(11) ^ number as u32)
}

fn pg_attrdef(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    for attribute in class.attributes(context) {
        if let Some(stored) = attribute.stored_default() {
            sheet.push(values![
                default_oid(table.oid, attribute.number),
                table.oid,
                attribute.number,
                stored
            ]);
        }
    }
}

fn pg_index(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::Index(table, index)) = class else { return };
    let attributes = class.attributes(context);
    let keys =
        index.parts.iter().map(|part| part.column()).chain(index.include.iter().copied().map(Some));
    let keys = keys.map(|id| id.map_or(0, number).into()).collect();
    let (mut collations, mut classes) = (Vec::new(), Vec::new());
    for (part, attribute) in index.parts.iter().zip(&attributes) {
        collations.push(attribute.collation_oid(context).into());
        classes.push(class_oid(index.method, part.class.as_deref(), attribute.ty).into());
    }
    let options = index
        .parts
        .iter()
        .map(|p| (i16::from(p.descending) | i16::from(p.nulls_first) << 1).into());
    let formulas = index.parts.iter().filter_map(|part| match &part.source {
        PartSource::Expression(formula) => Some(&*formula.sql),
        PartSource::Column(_) => None,
    });
    let formulas = Some(formulas.collect::<Vec<_>>().join(", ")).filter(|list| !list.is_empty());
    sheet.push(values![
        index.oid,
        table.oid,
        attributes.len() as i64,
        index.parts.len() as i64,
        index.unique,
        !index.nulls_distinct,
        index.is_primary(),
        index.exclusion.is_some(),
        index.timing() == Timing::NotDeferrable,
        table.clauses.clustered_on == Some(index.oid),
        index.is_valid,
        !index.is_abandoned,
        table.clauses.replica_identity == ReplicaIdentity::Index(index.oid),
        Value::vector(Type::Int2, keys),
        Value::vector(Type::Oid, collations),
        Value::vector(Type::Oid, classes),
        Value::vector(Type::Int2, options.collect()),
        formulas.map(|list| spelling::stored(&list, Type::Text)),
        index.predicate.as_ref().map(|formula| spelling::stored(&formula.sql, Type::Bool)),
    ]);
}

fn pg_constraint(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    if class.oid() == super::dependency::PG_TYPE {
        super::domain::constraints(context, sheet);
    }
    let Some(table) = class.as_table() else { return };
    for constraint in table.constraints() {
        constraint_row(table, constraint, sheet);
        let Some((parent, theirs)) = context.catalog().lineage(table, constraint.part()).nth(1)
        else {
            continue;
        };
        let theirs = parent.constraints().find(|it| it.part() == theirs);
        if let Some(theirs) = theirs {
            let shown = if matches!(theirs, Constraint::Check(_)) { Oid(0) } else { theirs.oid() };
            sheet.amend(
                "conparentid conislocal coninhcount connoinherit",
                values![shown, false, 1, false],
            );
        }
    }
}

pub fn constraint_row(
    table: &crate::catalog::Table,
    constraint: Constraint<'_>,
    sheet: &mut Sheet,
) {
    let numbers = |ids: &[ColumnId]| {
        (!ids.is_empty())
            .then(|| Value::array(Type::Int2, ids.iter().map(|&id| number(id).into()).collect()))
    };
    let letter = |action| match action {
        Action::Refuse => "a",
        Action::Restrict => "r",
        Action::Cascade => "c",
        Action::SetNull => "n",
        Action::SetDefault => "d",
    };

    let (kind, index, key, condition) = match constraint {
        Constraint::Key(index, _) if index.exclusion.is_some() => ("x", index.oid, None, None),
        Constraint::Key(index, key) => (if key.primary { "p" } else { "u" }, index.oid, None, None),
        Constraint::Check(check) => ("c", Oid(0), None, Some(&check.condition)),
        Constraint::Foreign(key) => ("f", key.parent_index, Some(key), None),
    };
    let timing = constraint.timing();
    sheet.push(values![
        constraint.oid(),
        constraint.name(),
        table.schema,
        kind,
        timing != Timing::NotDeferrable,
        timing == Timing::InitiallyDeferred,
        constraint.is_validated(),
        table.oid,
        index,
        key.map_or(Oid(0), |key| key.parent),
        key.map_or(" ", |key| letter(key.on_update)),
        key.map_or(" ", |key| letter(key.on_delete)),
        key.map_or(" ", |key| if key.match_full { "f" } else { "s" }),
        condition.is_none() || table.clauses.uninherited.contains(&constraint.oid()),
        numbers(&constraint.columns()),
        key.and_then(|key| numbers(&key.parent_columns)),
        key.and_then(|key| numbers(&key.delete_sets)),
        condition.map(|formula| spelling::stored(&formula.sql, Type::Bool)),
    ]);
}

fn pg_sequence(_: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::Sequence(sequence)) = class else { return };
    let (ty, rule) = (sequence.ty.oid(), sequence.rule);
    sheet.push(values![
        sequence.oid,
        ty,
        rule.start,
        rule.increment,
        rule.max,
        rule.min,
        sequence.cache,
        rule.cycle
    ]);
}
