//! The standard's description of the schema. Its domains are shown as the types beneath them.

use rookery_kv::SequenceRule;
use rookery_value::{Type, Typmod, Value};

use super::class::{Attribute, Class};
use super::relation::schema_owner;
use super::{Sheet, SystemTable, definition, each, spelling, values, whole};
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{ColumnDefault, Constraint, Oid, Relation, Roles, Table, Timing};

const CHARACTER_BYTES_MAX: i64 = 4;
const TEXT_BYTES_MAX: i64 = 1 << 30;

pub fn tables() -> Vec<SystemTable> {
    let tables = [
        whole(
            13001,
            "schemata",
            "catalog_name name, schema_name name, schema_owner name,
             default_character_set_catalog name = null, default_character_set_schema name = null,
             default_character_set_name name = null, sql_path varchar = null",
            schemata,
        ),
        each(
            13002,
            "tables",
            "table_catalog name, table_schema name, table_name name, table_type varchar,
             self_referencing_column_name name = null, reference_generation varchar = null,
             user_defined_type_catalog name = null, user_defined_type_schema name = null,
             user_defined_type_name name = null, is_insertable_into varchar, is_typed varchar = NO,
             commit_action varchar = null",
            tables_and_views,
        ),
        each(
            13003,
            "columns",
            "table_catalog name, table_schema name, table_name name, column_name name,
             ordinal_position int4, column_default varchar, is_nullable varchar, data_type varchar,
             character_maximum_length int4, character_octet_length int4, numeric_precision int4,
             numeric_precision_radix int4, numeric_scale int4, datetime_precision int4,
             interval_type varchar, interval_precision int4 = null,
             character_set_catalog name = null, character_set_schema name = null,
             character_set_name name = null, collation_catalog name,
             collation_schema name, collation_name name, domain_catalog name = null,
             domain_schema name = null, domain_name name = null, udt_catalog name,
             udt_schema name, udt_name name, scope_catalog name = null,
             scope_schema name = null, scope_name name = null, maximum_cardinality int4 = null,
             dtd_identifier name, is_self_referencing varchar = NO, is_identity varchar,
             identity_generation varchar, identity_start varchar, identity_increment varchar,
             identity_maximum varchar, identity_minimum varchar, identity_cycle varchar,
             is_generated varchar, generation_expression varchar, is_updatable varchar",
            columns,
        ),
        each(
            13004,
            "views",
            "table_catalog name, table_schema name, table_name name, view_definition varchar,
             check_option varchar = NONE, is_updatable varchar, is_insertable_into varchar,
             is_trigger_updatable varchar = NO, is_trigger_deletable varchar = NO,
             is_trigger_insertable_into varchar = NO",
            views,
        ),
        each(
            13005,
            "view_table_usage",
            "view_catalog name, view_schema name, view_name name, table_catalog name,
             table_schema name, table_name name",
            view_table_usage,
        ),
        each(
            13006,
            "sequences",
            "sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar,
             numeric_precision int4, numeric_precision_radix int4, numeric_scale int4,
             start_value varchar, minimum_value varchar, maximum_value varchar, increment varchar,
             cycle_option varchar",
            sequences,
        ),
    ];
    tables.into_iter().chain(tables_of_constraints()).chain([domains()]).collect()
}

fn domains() -> SystemTable {
    let columns = "domain_catalog name, domain_schema name, domain_name name, data_type varchar,
        character_maximum_length int4, character_octet_length int4, character_set_catalog name = null,
        character_set_schema name = null, character_set_name name = null, collation_catalog name = null,
        collation_schema name = null, collation_name name, numeric_precision int4,
        numeric_precision_radix int4, numeric_scale int4, datetime_precision int4,
        interval_type varchar, interval_precision int4 = null, domain_default varchar, udt_catalog name,
        udt_schema name, udt_name name, scope_catalog name = null, scope_schema name = null, scope_name name = null,
        maximum_cardinality int4 = null, dtd_identifier name = 1";
    whole(13100, "domains", columns, |context, sheet| {
        for domain in context.catalog().domains().filter(|it| is_shown(context, it.oid)) {
            let value @ Attribute { ty, typmod, .. } = Attribute::of(&domain.value);
            let default =
                value.stored_default().map(|it| spelling::spell(context, domain.oid, &it, false));
            let (type_schema, type_name) = context.names().type_path(ty);
            let named = path(context, domain.schema, &domain.name)
                .chain(values![data_type(ty)])
                .chain(lengths(ty, typmod));
            let measured = named
                .chain(values![value.collation])
                .chain(precision(ty, typmod))
                .chain(time_precision(ty, typmod));
            sheet.push(measured.chain(values![default]).chain(path(
                context,
                type_schema,
                &type_name,
            )));
        }
    })
}

fn tables_of_constraints() -> [SystemTable; 5] {
    [
        each(
            13010,
            "table_constraints",
            "constraint_catalog name, constraint_schema name, constraint_name name,
             table_catalog name, table_schema name, table_name name, constraint_type varchar,
             is_deferrable varchar, initially_deferred varchar, enforced varchar = YES,
             nulls_distinct varchar",
            table_constraints,
        ),
        each(
            13011,
            "check_constraints",
            "constraint_catalog name, constraint_schema name, constraint_name name,
             check_clause varchar",
            check_constraints,
        ),
        each(
            13012,
            "key_column_usage",
            "constraint_catalog name, constraint_schema name, constraint_name name,
             table_catalog name, table_schema name, table_name name, column_name name,
             ordinal_position int4, position_in_unique_constraint int4",
            key_column_usage,
        ),
        each(
            13013,
            "referential_constraints",
            "constraint_catalog name, constraint_schema name, constraint_name name,
             unique_constraint_catalog name, unique_constraint_schema name,
             unique_constraint_name name, match_option varchar, update_rule varchar,
             delete_rule varchar",
            referential_constraints,
        ),
        each(
            13014,
            "constraint_column_usage",
            "table_catalog name, table_schema name, table_name name, column_name name,
             constraint_catalog name, constraint_schema name, constraint_name name",
            constraint_column_usage,
        ),
    ]
}

/// The three columns by which the standard names anything.
fn path(context: &Context<'_>, schema: Oid, name: &str) -> impl Iterator<Item = Value> + use<> {
    values![context.session.database(), context.names().schema_name(schema), name].into_iter()
}

pub fn path_of(context: &Context<'_>, class: Class<'_>) -> impl Iterator<Item = Value> + use<> {
    path(context, class.schema(), class.name())
}

/// The standard shows a role only what it has some privilege on.
pub(super) fn is_shown(context: &Context<'_>, object: Oid) -> bool {
    let role = context.role();
    role == Roles::OWNER || context.catalog().privileges_anywhere(role, object) != [0, 0]
}

pub(super) fn shows_definition(context: &Context<'_>, object: Oid) -> bool {
    context.catalog().owns(context.role(), object)
}

pub fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

fn schemata(context: &Context<'_>, sheet: &mut Sheet) {
    for (oid, name, _) in
        context.names().schemas().filter(|it| context.names().require_usage(it.1).is_ok())
    {
        sheet.push(values![
            context.session.database(),
            name,
            context.role_name(schema_owner(context, oid))
        ]);
    }
}

fn tables_and_views(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let kind = match class.kind() {
        _ if context.names().is_foreign(class.schema()) => return,
        "r" | "p" if context.names().is_temporary(class.schema()) => "LOCAL TEMPORARY",
        "r" | "p" => "BASE TABLE",
        "v" => "VIEW",
        _ => return,
    };
    let is_insertable =
        class.as_table().is_some() || writable_columns(context, class).contains(&true);
    sheet.push(path_of(context, class).chain(values![kind, yes(is_insertable)]));
}

fn columns(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    if !matches!(class.kind(), "r" | "p" | "v") || context.names().is_foreign(class.schema()) {
        return;
    }
    let writable = writable_columns(context, class);
    for attribute in class.collated_attributes(context) {
        let Attribute { number, ty, typmod, .. } = attribute;
        let spelled = attribute
            .stored_default()
            .map(|stored| spelling::spell(context, class.oid(), &stored, false));
        let (default, generation) = match attribute.default {
            Some(ColumnDefault::Generated(_)) => (None, spelled),
            _ => (spelled, None),
        };
        let identity = match attribute.default {
            Some(&ColumnDefault::Identity { sequence, always }) => {
                Some((context.catalog().sequence(sequence).rule, always))
            }
            _ => None,
        };
        let of_rule =
            |part: fn(SequenceRule) -> i64| identity.map(|(rule, _)| part(rule).to_string());
        let data_type = data_type(ty);
        let (type_schema, type_name) = context.names().type_path(ty);
        let named = values![&*attribute.name, number, default, yes(!attribute.not_null), data_type];
        let collation = context
            .catalog()
            .collation(Oid(attribute.collation_oid(context)))
            .filter(|it| it.oid != Oid::DEFAULT_COLLATION);
        let rest = values![
            collation.map(|_| context.session.database()),
            collation.and_then(|it| context.names().schema_name(it.schema)),
            collation.map(|it| &*it.name),
            context.session.database(),
            context.names().schema_name(type_schema),
            type_name,
            number.to_string(),
            yes(identity.is_some()),
            identity.map(|(_, always)| if always { "ALWAYS" } else { "BY DEFAULT" }),
            of_rule(|rule| rule.start),
            of_rule(|rule| rule.increment),
            of_rule(|rule| rule.max),
            of_rule(|rule| rule.min),
            yes(identity.is_some_and(|(rule, _)| rule.cycle)),
            if generation.is_some() { "ALWAYS" } else { "NEVER" },
            generation,
            yes(class.as_table().is_some() || writable.get(number as usize - 1) == Some(&true)),
        ];
        let measures = lengths(ty, typmod)
            .into_iter()
            .chain(precision(ty, typmod))
            .chain(time_precision(ty, typmod));
        sheet.push(path_of(context, class).chain(named).chain(measures).chain(rest));
        if let Some(domain) = attribute.domain.and_then(|it| context.catalog().domain(it)) {
            sheet.amend(
                "domain_catalog domain_schema domain_name",
                path(context, domain.schema, &domain.name),
            );
            sheet.amend("is_nullable", values![yes(!attribute.not_null && !domain.value.not_null)]);
        }
    }
}

/// In characters and in bytes.
pub fn lengths(ty: Type, typmod: Typmod) -> [Value; 2] {
    if matches!(ty, Type::Bit | Type::Varbit) && !typmod.is_none() {
        return values![typmod.0, Value::Null];
    }
    if !matches!(ty, Type::Text | Type::Varchar | Type::Bpchar) {
        return Default::default();
    }
    let characters = typmod.characters().map(|length| length as i64);
    values![characters, characters.map_or(TEXT_BYTES_MAX, |length| length * CHARACTER_BYTES_MAX)]
}

/// A number's precision, the radix that it is counted in, and its scale.
pub fn precision(ty: Type, typmod: Typmod) -> [Value; 3] {
    let (digits, scale) = typmod.precision_and_scale().unzip();
    match ty {
        Type::Numeric => values![digits, 10, scale],
        Type::Float4 => values![24, 2, Value::Null],
        Type::Float8 => values![53, 2, Value::Null],
        _ if ty.is_integer() => values![ty.length() * 8, 2, 0],
        _ => Default::default(),
    }
}

/// The digits of a second, and an interval's fields.
pub fn time_precision(ty: Type, typmod: Typmod) -> [Value; 2] {
    let digits = match ty {
        Type::Date => Some(0),
        Type::Time | Type::Timetz | Type::Timestamp | Type::Timestamptz | Type::Interval => {
            typmod.second_digits().or(Some(6))
        }
        _ => None,
    };
    values![digits, ty.format(typmod).strip_prefix("interval ").map(str::to_uppercase)]
}

fn views(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    if class.kind() == "v" {
        let is_writable = yes(writable_columns(context, class).contains(&true));
        let text = shows_definition(context, class.oid())
            .then(|| definition::view(context, class).unwrap_or_default());
        let rest = values![text, is_writable, is_writable];
        sheet.push(path_of(context, class).chain(rest));
    }
}

/// Of a view whose rows can be written: whether each column can.
pub(super) fn writable_columns(context: &Context<'_>, class: Class<'_>) -> Vec<bool> {
    let Class::Own(Relation::View(view)) = class else { return Vec::new() };
    Binder::new(context.names(), &[]).writable_columns(view).unwrap_or_default()
}

fn view_table_usage(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::View(view)) = class else { return };
    for source in view.sources.iter().filter_map(|source| context.names().class(source.oid)) {
        sheet.push(path_of(context, class).chain(path_of(context, source)));
    }
}

fn sequences(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::Sequence(sequence)) = class else { return };
    let default = sequence
        .owner
        .and_then(|(table, id)| context.catalog().table(table).column(id).default.as_ref());
    if matches!(default, Some(ColumnDefault::Identity { sequence: own, .. }) if *own == sequence.oid)
    {
        return;
    }
    let rule = sequence.rule;
    let numbers =
        [rule.start, rule.min, rule.max, rule.increment].map(|number| number.to_string().into());
    let typed = path_of(context, class)
        .chain(values![sequence.ty.to_string()])
        .chain(precision(sequence.ty, Typmod::NONE));
    sheet.push(typed.chain(numbers).chain(values![yes(rule.cycle)]));
}

/// The standard counts NOT NULL as a check: each one's name, and its column's.
fn not_null_checks(table: &Table) -> impl Iterator<Item = (String, &str)> {
    let columns = table.columns.iter().filter(|column| column.not_null);
    columns.map(|column| {
        (format!("{}_{}_{}_not_null", table.schema.0, table.oid.0, column.id.0), &*column.name)
    })
}

fn table_constraints(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    let mut push = |name: &str, kind: &str, timing: Timing, nulls_distinct: Option<&str>| {
        let (deferrable, deferred) =
            (timing != Timing::NotDeferrable, timing == Timing::InitiallyDeferred);
        let rest = values![kind, yes(deferrable), yes(deferred), nulls_distinct];
        sheet.push(path(context, table.schema, name).chain(path_of(context, class)).chain(rest));
    };
    for constraint in table.constraints() {
        let (kind, nulls_distinct) = match constraint {
            Constraint::Key(_, key) if key.primary => ("PRIMARY KEY", None),
            Constraint::Key(index, _) if index.exclusion.is_some() => continue,
            Constraint::Key(index, _) => ("UNIQUE", Some(yes(index.nulls_distinct))),
            Constraint::Check(_) => ("CHECK", None),
            Constraint::Foreign(_) => ("FOREIGN KEY", None),
        };
        push(constraint.name(), kind, constraint.timing(), nulls_distinct);
    }
    not_null_checks(table).for_each(|(name, _)| push(&name, "CHECK", Timing::NotDeferrable, None));
}

fn check_constraints(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    for check in &table.checks {
        let whole = definition::constraint(context, table, Constraint::Check(check), false);
        sheet.push(
            path(context, table.schema, &check.name).chain(values![whole.strip_prefix("CHECK ")]),
        );
    }
    for (name, column) in not_null_checks(table) {
        sheet.push(
            path(context, table.schema, &name).chain(values![format!("{column} IS NOT NULL")]),
        );
    }
}

fn key_column_usage(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    for constraint in table.constraints().filter(|one| !matches!(one, Constraint::Check(_))) {
        for (position, id) in constraint.columns().into_iter().enumerate() {
            let in_parent = if let Constraint::Foreign(key) = constraint
                && let Some(Relation::Index(_, index)) =
                    context.catalog().relation(key.parent_index)
            {
                index
                    .parts
                    .iter()
                    .position(|part| part.column() == Some(key.parent_columns[position]))
            } else {
                None
            };
            let rest = values![
                &*table.column(id).name,
                position as i64 + 1,
                in_parent.map(|at| at as i64 + 1)
            ];
            sheet.push(
                path(context, table.schema, constraint.name())
                    .chain(path_of(context, class))
                    .chain(rest),
            );
        }
    }
}

fn referential_constraints(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    for key in &table.foreign_keys {
        let unique = match context.catalog().relation(key.parent_index) {
            Some(Relation::Index(parent, index)) if index.constraint.is_some() => {
                path(context, parent.schema, &index.name).collect()
            }
            _ => vec![Value::Null; 3],
        };
        let (update, delete) =
            (definition::action(key.on_update), definition::action(key.on_delete));
        let rules = values![if key.match_full { "FULL" } else { "NONE" }, update, delete];
        sheet.push(path(context, table.schema, &key.name).chain(unique).chain(rules));
    }
}

fn constraint_column_usage(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Some(table) = class.as_table() else { return };
    for constraint in table.constraints() {
        let (used, ids) = match constraint {
            Constraint::Foreign(key) => {
                (&**context.catalog().table(key.parent), key.parent_columns.clone())
            }
            _ => (table, constraint.columns()),
        };
        for id in ids {
            let column =
                path(context, used.schema, &used.name).chain(values![&*used.column(id).name]);
            sheet.push(column.chain(path(context, table.schema, constraint.name())));
        }
    }
}

pub fn data_type(ty: Type) -> String {
    match ty {
        Type::Enum(_) | Type::Row(_) => "USER-DEFINED".into(),
        _ if ty.extension().is_some() && !ty.is_array() => "USER-DEFINED".into(),
        _ if ty.element().is_some() => "ARRAY".into(),
        _ => ty.to_string(),
    }
}
