//! The functions that look things up in the catalog.

use rookery_value::{Result, SqlState, Type, Typmod, Value};

use super::class::Class;
use super::dependency::{PG_CLASS, PG_CONSTRAINT, PG_NAMESPACE, PG_TRIGGER, described};
use super::{definition, information_schema, privilege, relation, spelling, types};
use crate::Context;
use crate::catalog::{DeclaredType, Oid, Relation};
use crate::expr::Effect;

/// These describe kinds of object of which there are none, so no oid finds anything.
const OF_ABSENT_OBJECTS: [&str; 11] = [
    "pg_get_statisticsobjdef(oid) -> text",
    "pg_get_statisticsobjdef_columns(oid) -> text",
    "pg_get_statisticsobjdef_expressions(oid) -> _text",
    "pg_statistics_obj_is_visible(oid) -> bool",
    "pg_operator_is_visible(oid) -> bool",
    "pg_opfamily_is_visible(oid) -> bool",
    "pg_conversion_is_visible(oid) -> bool",
    "pg_ts_config_is_visible(oid) -> bool",
    "pg_ts_dict_is_visible(oid) -> bool",
    "pg_ts_parser_is_visible(oid) -> bool",
    "pg_ts_template_is_visible(oid) -> bool",
];

const DEFAULT_TABLESPACE: Oid = Oid(1663);

pub fn functions() -> Vec<Effect> {
    let absent = OF_ABSENT_OBJECTS.map(|line| Effect::lookup(line, |_, _| Ok(Value::Null)));
    [
        of_names(),
        of_definitions(),
        of_sizes(),
        of_what_is_built_in(),
        privilege::functions(),
        super::access::functions(),
        super::administration::functions(),
        types::functions(),
        super::routine::functions(),
        super::trigger::functions(),
        super::partitioning::functions(),
        absent.into(),
    ]
    .into_iter()
    .flatten()
    .collect()
}

fn of_names() -> Vec<Effect> {
    vec![
        Effect::of_catalog("current_schema() -> name", |_, c| {
            Ok(c.names().schemas_searched(false).next().into())
        }),
        Effect::of_catalog("current_schemas(bool) -> _name", |a, c| {
            Ok(Value::array(
                Type::Name,
                c.names().schemas_searched(flag(a, 0)).map(Value::text).collect(),
            ))
        }),
        Effect::of_catalog("to_regclass(text) -> regclass", |a, c| if_named(a, c, Type::Regclass)),
        Effect::of_catalog("to_regnamespace(text) -> regnamespace", |a, c| {
            if_named(a, c, Type::Regnamespace)
        }),
        Effect::of_catalog("to_regtype(text) -> regtype", |a, c| if_named(a, c, Type::Regtype)),
        Effect::lookup("to_regrole(text) -> regrole", |a, c| if_named(a, c, Type::Regrole)),
        Effect::of_catalog("to_regproc(text) -> regproc", |a, c| if_named(a, c, Type::Regproc)),
        Effect::of_catalog("to_regprocedure(text) -> regprocedure", |a, c| {
            if_named(a, c, Type::Regprocedure)
        }),
        Effect::of_catalog("pg_table_is_visible(oid) -> bool", |a, c| {
            Ok(class(a, c).map(|class| c.names().is_visible(class)).into())
        }),
        Effect::of_catalog("format_type(oid, int4) -> text", |a, c| Ok(format_type(a, c).into()))
            .taking_nulls(),
        Effect::of_catalog("oidvectortypes(oidvector) -> text", |a, c| {
            let types = a[0].as_array().into_iter().flat_map(|vector| &vector.items);
            let names = types.filter_map(|ty| format_type(&[ty.clone(), Value::Null], c));
            Ok(names.collect::<Vec<_>>().join(", ").into())
        }),
        Effect::of_catalog("pg_type_is_visible(oid) -> bool", |a, c| {
            let (names, oid) = (c.names(), oid(&a[0]));
            let of_rows = names.row_type(oid).map(|ty| names.is_row_type_visible(ty));
            Ok(of_rows.or_else(|| names.type_of(oid).map(|ty| names.is_type_visible(ty))).into())
        }),
        Effect::of_catalog("pg_my_temp_schema() -> oid", |_, c| {
            Ok(c.names().schema_named("pg_temp").unwrap_or(Oid(0)).into())
        }),
        Effect::of_catalog("pg_is_other_temp_schema(oid) -> bool", |a, c| {
            Ok(c.names().is_foreign(oid(&a[0])).into())
        }),
        Effect::of_catalog("pg_get_serial_sequence(text, text) -> text", serial_sequence),
    ]
}

fn of_definitions() -> Vec<Effect> {
    vec![
        Effect::of_catalog("pg_get_expr(text, oid, bool = false) -> text", |a, c| {
            let bound = super::partitioning::spell_bound(c, text(&a[0]));
            Ok(bound
                .unwrap_or_else(|| spelling::spell(c, oid(&a[1]), text(&a[0]), flag(a, 2)))
                .into())
        }),
        Effect::of_catalog("pg_get_constraintdef(oid, bool = false) -> text", |a, c| {
            let found = c.catalog().constraint(oid(&a[0]));
            Ok(found
                .map(|(table, constraint)| definition::constraint(c, table, constraint, flag(a, 1)))
                .or_else(|| super::domain::constraint_definition(c, oid(&a[0]), flag(a, 1)))
                .into())
        }),
        Effect::of_catalog("pg_get_indexdef(oid, int4 = 0, bool = false) -> text", |a, c| {
            let Some(Class::Own(Relation::Index(table, index))) = class(a, c) else {
                return Ok(Value::Null);
            };
            Ok(Value::from(match a.get(1).and_then(Value::as_int).unwrap_or(0) {
                0 => definition::index(c, table, index, flag(a, 2)),
                number => {
                    definition::index_column(c, table, index, (number - 1) as usize, flag(a, 2))
                }
            }))
        }),
        Effect::of_catalog("pg_get_viewdef(oid, bool = false) -> text", view_definition),
        Effect::of_catalog("pg_get_viewdef(oid, int4) -> text", view_definition),
        Effect::of_catalog("pg_get_viewdef(text, bool = false) -> text", |a, c| {
            Ok(definition::view(c, c.names().written(text(&a[0]))?)?.into())
        }),
        Effect::of_catalog("pg_get_ruledef(oid, bool = false) -> text", |a, c| {
            let Some(view) = class(a, c).filter(|it| it.as_view().is_some()) else {
                return Ok(Value::Null);
            };
            let name =
                if flag(a, 1) { c.names().shortest(view) } else { c.names().qualified(view) };
            let rule = |query| {
                format!("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {name} DO INSTEAD {query}")
            };
            Ok(definition::view(c, view)?.map(rule).into())
        }),
        Effect::of_catalog("obj_description(oid, name = null) -> text", |a, c| {
            Ok(description(a, c).into())
        }),
        Effect::of_catalog("col_description(oid, int4) -> text", |a, c| {
            let attributes = class(a, c).map(|class| class.attributes(c)).unwrap_or_default();
            Ok(attributes
                .iter()
                .find(|one| a[1] == one.number.into())
                .and_then(|one| one.comment)
                .into())
        }),
    ]
}

/// Like the planner's statistics, they are as last committed and take no lock on the rows.
fn of_sizes() -> Vec<Effect> {
    vec![
        Effect::of_catalog("pg_relation_size(regclass, text = 'main') -> int8", |a, c| {
            let is_main = a.get(1).is_none_or(|fork| text(fork) == "main");
            Ok(class(a, c)
                .map(|class| if is_main { relation::size(c, class).bytes } else { 0 })
                .into())
        }),
        Effect::of_catalog("pg_table_size(regclass) -> int8", |a, c| {
            Ok(class(a, c).map(|class| relation::size(c, class).bytes).into())
        }),
        Effect::of_catalog("pg_indexes_size(regclass) -> int8", |a, c| {
            Ok(class(a, c).map(|class| index_bytes(c, class)).into())
        }),
        Effect::of_catalog("pg_total_relation_size(regclass) -> int8", |a, c| {
            Ok(class(a, c)
                .map(|class| relation::size(c, class).bytes + index_bytes(c, class))
                .into())
        }),
        Effect::lookup("pg_database_size(name) -> int8", database_bytes),
        Effect::lookup("pg_database_size(oid) -> int8", database_bytes),
        // A database sees itself alone.
        Effect::lookup("pg_tablespace_size(oid) -> int8", |a, c| match oid(&a[0]) {
            DEFAULT_TABLESPACE => database_bytes(&[super::SHOWN_DATABASE.into()], c),
            _ => Err(crate::role::denied("permission denied for any tablespace but pg_default")),
        }),
    ]
}

fn of_what_is_built_in() -> Vec<Effect> {
    use information_schema::{lengths, precision, time_precision};
    vec![
        Effect::lookup("pg_collation_is_visible(oid) -> bool", |_, _| Ok(true.into())),
        Effect::lookup("pg_opclass_is_visible(oid) -> bool", |_, _| Ok(true.into())),
        Effect::lookup("pg_encoding_to_char(int4) -> name", |a, _| {
            Ok(if a[0] == 6.into() { "UTF8" } else { "" }.into())
        }),
        Effect::lookup("pg_char_to_encoding(name) -> int4", |a, _| {
            Ok(if text(&a[0]) == "UTF8" { 6 } else { -1 }.into())
        }),
        Effect::lookup("pg_tablespace_location(oid) -> text", |_, _| Ok("".into())),
        Effect::lookup("_pg_char_max_length(oid, int4) -> int4", |a, _| Ok(measure(a, lengths, 0))),
        Effect::lookup("_pg_char_octet_length(oid, int4) -> int4", |a, _| {
            Ok(measure(a, lengths, 1))
        }),
        Effect::lookup("_pg_numeric_precision(oid, int4) -> int4", |a, _| {
            Ok(measure(a, precision, 0))
        }),
        Effect::lookup("_pg_numeric_precision_radix(oid, int4) -> int4", |a, _| {
            Ok(measure(a, precision, 1))
        }),
        Effect::lookup("_pg_numeric_scale(oid, int4) -> int4", |a, _| Ok(measure(a, precision, 2))),
        Effect::lookup("_pg_datetime_precision(oid, int4) -> int4", |a, _| {
            Ok(measure(a, time_precision, 0))
        }),
    ]
}

pub fn oid(value: &Value) -> Oid {
    Oid(value.as_int().unwrap_or_default() as u32)
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn flag(arguments: &[Value], position: usize) -> bool {
    arguments.get(position) == Some(&Value::Bool(true))
}

/// The relation of the first argument.
pub(super) fn class<'a>(arguments: &[Value], context: &'a Context<'_>) -> Option<Class<'a>> {
    context.names().class(oid(&arguments[0]))
}

fn if_named(arguments: &[Value], context: &Context<'_>, ty: Type) -> Result<Value> {
    const NOT_A_MISS: [SqlState; 4] = [
        SqlState::INVALID_NAME,
        SqlState::SYNTAX_ERROR,
        SqlState::INVALID_TEXT_REPRESENTATION,
        SqlState::FEATURE_NOT_SUPPORTED,
    ];
    let name = text(&arguments[0]);
    match context.oid_named(name, ty) {
        Err(error) if NOT_A_MISS.contains(&error.state) => Err(error),
        found => Ok(found.ok().filter(|_| name.parse::<u32>().is_err()).into()),
    }
}

fn serial_sequence(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let (names, name) = (context.names(), text(&arguments[1]));
    let Some(table) = names.written(text(&arguments[0]))?.as_table() else {
        return Ok(Value::Null);
    };
    let owner = Some((table.oid, table.columns[table.require(name)?].id));
    let owned = names.catalog.sequences().find(|sequence| sequence.owner == owner);
    Ok(owned.map(|sequence| names.qualified(Class::Own(Relation::Sequence(sequence)))).into())
}

fn view_definition(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    class(arguments, context)
        .map_or(Ok(None), |class| definition::view(context, class))
        .map(Value::from)
}

fn description<'a>(arguments: &[Value], context: &'a Context<'_>) -> Option<&'a str> {
    let (names, object) = (context.names(), oid(&arguments[0]));
    let asked =
        arguments.get(1).map(|table| names.resolve("pg_catalog", text(table)).map(Class::oid).ok());
    let mut publications = names.catalog.replication().publications.values();
    let comments = [
        (
            super::replication::PG_PUBLICATION,
            publications.find(|it| it.oid == object).and_then(|it| it.comment.as_deref()),
        ),
        (PG_CLASS, names.class(object).and_then(Class::comment)),
        names.catalog.entry(object).and_then(described).unwrap_or((PG_CLASS, None)),
        (PG_TRIGGER, names.catalog.trigger(object).and_then(|it| it.1.comment.as_deref())),
        (
            PG_CONSTRAINT,
            names.catalog.constraint(object).and_then(|(_, constraint)| constraint.comment()),
        ),
        (
            PG_NAMESPACE,
            names.schemas().find(|schema| schema.0 == object).and_then(|schema| schema.2),
        ),
    ];
    comments
        .into_iter()
        .filter(|(table, _)| asked.is_none_or(|asked| asked == Some(*table)))
        .find_map(|found| found.1)
}

fn index_bytes(context: &Context<'_>, class: Class<'_>) -> i64 {
    let indexes = class.as_table().into_iter().flat_map(|table| table.secondary());
    indexes.map(|index| context.kv.size(index.entries).bytes).sum()
}

fn database_bytes(arguments: &[Value], context: &Context<'_>) -> Result<Value> {
    let sizes =
        context.catalog().relations().map(|one| relation::size(context, Class::Own(one)).bytes);
    Ok(privilege::database(&arguments[0], context)?.map(|_| sizes.sum::<i64>()).into())
}

fn format_type(arguments: &[Value], context: &Context<'_>) -> Option<String> {
    let (names, oid) = (context.names(), Oid(arguments[0].as_int()? as u32));
    Some(names.with_type_names(&match (names.type_of(oid), arguments[1].as_int()) {
        (Some(ty), Some(typmod)) => ty.format(Typmod(typmod as i32)),
        (Some(ty), None) => ty.to_string(),
        (None, _) if oid == Oid(0) => "-".into(),
        (None, _) if let Some(name) = names.spell_row_type(oid) => name,
        (None, _) => DeclaredType::pseudo(oid).map_or("???".into(), DeclaredType::name),
    }))
}

fn measure<const N: usize>(
    arguments: &[Value],
    measures: fn(Type, Typmod) -> [Value; N],
    which: usize,
) -> Value {
    let typmod = Typmod(arguments[1].as_int().unwrap_or_default() as i32);
    Type::from_oid(oid(&arguments[0]).0).map(|ty| measures(ty, typmod)[which].clone()).into()
}
