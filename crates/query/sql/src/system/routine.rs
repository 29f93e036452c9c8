//! Functions, procedures and extensions by name, and what describes them.

use std::sync::Arc;

use rookery_function::{
    Volatility, extension, is_aggregate, is_set_returning, quote_identifier, resolve_function,
};
use rookery_value::{Result, Type, Value};

use super::builtin::{self, OPERATOR, PROCEDURES, Procedure};
use super::class::Names;
use super::information_schema::{is_shown, shows_definition};
use super::{
    PG_CATALOG, Sheet, SystemTable, fixed, function, information_schema, spelling, values, whole,
};
use crate::Context;
use crate::catalog::{DeclaredType, Entry, Language, Oid, ParameterMode, Routine, is_temporary};
use crate::ddl::formula::{dotted_name_at, quoted};
use crate::expr::Effect;

const INTERNAL_LANGUAGE: u32 = 12;
const PLPGSQL_EXTENSION: u32 = 13556;
const VOLATILITIES: [&str; 3] = ["i", "s", "v"];
const DEFAULT_COST: f32 = 100.0;
const DEFAULT_ROWS: f32 = 1000.0;

pub fn tables() -> Vec<SystemTable> {
    vec![
        whole(
            1255,
            "pg_proc",
            "oid oid, proname name, pronamespace oid, proowner oid, prolang oid, procost float4,
             prorows float4, provariadic oid, prosupport regproc = 0, prokind char, prosecdef bool,
             proleakproof bool, proisstrict bool, proretset bool, provolatile char, proparallel char,
             pronargs int2, pronargdefaults int2, prorettype oid, proargtypes oidvector,
             proallargtypes _oid, proargmodes _char, proargnames _text, proargdefaults text = null,
             protrftypes _oid = null, prosrc text, probin text = null, prosqlbody text,
             proconfig _text, proacl _text",
            |context, sheet| {
                let present = PROCEDURES.iter().filter(|it| it.exists_in(context.catalog()));
                present.for_each(|it| built_in_row(context, it, sheet));
                context.catalog().routines().for_each(|it| own_row(context, it, sheet));
            },
        ),
        fixed(
            2612,
            "pg_language",
            "oid oid, lanname name, lanowner oid = 10, lanispl bool, lanpltrusted bool,
             lanplcallfoid oid = 0, laninline oid = 0, lanvalidator oid = 0, lanacl _text = null",
            |_, sheet| {
                sheet.push(values![INTERNAL_LANGUAGE, "internal", false, false]);
                for (language, oid, name) in Language::ALL {
                    sheet.push(values![oid, name, language == Language::Plpgsql, true]);
                }
            },
        ),
        whole(
            3079,
            "pg_extension",
            "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool,
             extversion text, extconfig _oid = null, extcondition _text = null",
            |context, sheet| {
                sheet.push(values![PLPGSQL_EXTENSION, "plpgsql", OPERATOR, PG_CATALOG, false, "1.0"]);
                for own in context.catalog().extensions() {
                    let version = extension::named(&own.name).map(|it| it.version);
                    sheet.push(values![own.oid, &*own.name, context.catalog().owner(own.oid), own.schema, true, version]);
                }
            },
        ),
        whole(
            12081,
            "pg_available_extensions",
            "name name, default_version text, installed_version text, comment text",
            |context, sheet| {
                sheet.push(values!["plpgsql", "1.0", "1.0", "PL/pgSQL procedural language"]);
                for it in extension::ALL {
                    let is_installed = context.catalog().extensions().any(|own| own.name == it.name);
                    sheet.push(values![it.name, it.version, is_installed.then_some(it.version), it.comment]);
                }
            },
        ),
        whole(13101, "parameters", PARAMETERS, parameters),
        whole(13102, "routines", ROUTINES, routines),
    ]
}

const PARAMETERS: &str = "
    specific_catalog name, specific_schema name, specific_name name, ordinal_position int4,
    parameter_mode varchar, is_result varchar = NO, as_locator varchar = NO, parameter_name name,
    data_type varchar, character_maximum_length int4 = null, character_octet_length int4 = null,
    character_set_catalog name = null, character_set_schema name = null,
    character_set_name name = null, collation_catalog name = null, collation_schema name = null,
    collation_name name = null, numeric_precision int4 = null, numeric_precision_radix int4 = null,
    numeric_scale int4 = null, datetime_precision int4 = null, interval_type varchar = null,
    interval_precision int4 = null, udt_catalog name, udt_schema name, udt_name name,
    scope_catalog name = null, scope_schema name = null, scope_name name = null,
    maximum_cardinality int4 = null, dtd_identifier name, parameter_default varchar";

const ROUTINES: &str = "
    specific_catalog name, specific_schema name, specific_name name, routine_catalog name,
    routine_schema name, routine_name name, routine_type varchar, module_catalog name = null,
    module_schema name = null, module_name name = null, udt_catalog name = null,
    udt_schema name = null, udt_name name = null, data_type varchar, character_maximum_length int4 = null,
    character_octet_length int4 = null, character_set_catalog name = null,
    character_set_schema name = null, character_set_name name = null, collation_catalog name = null,
    collation_schema name = null, collation_name name = null, numeric_precision int4 = null,
    numeric_precision_radix int4 = null, numeric_scale int4 = null, datetime_precision int4 = null,
    interval_type varchar = null, interval_precision int4 = null, type_udt_catalog name,
    type_udt_schema name, type_udt_name name, scope_catalog name = null,
    scope_schema name = null, scope_name name = null, maximum_cardinality int4 = null,
    dtd_identifier name, routine_body varchar, routine_definition varchar,
    external_name varchar = null, external_language varchar, parameter_style varchar = GENERAL,
    is_deterministic varchar, sql_data_access varchar = MODIFIES, is_null_call varchar,
    sql_path varchar = null, schema_level_routine varchar = YES, max_dynamic_result_sets int4 = 0,
    is_user_defined_cast varchar = null, is_implicitly_invocable varchar = null,
    security_type varchar, to_sql_specific_catalog name = null, to_sql_specific_schema name = null,
    to_sql_specific_name name = null, as_locator varchar = NO, created timestamptz = null,
    last_altered timestamptz = null, new_savepoint_level varchar = null,
    is_udt_dependent varchar = NO, result_cast_from_data_type varchar = null,
    result_cast_as_locator varchar = null, result_cast_char_max_length int4 = null,
    result_cast_char_octet_length int4 = null, result_cast_char_set_catalog name = null,
    result_cast_char_set_schema name = null, result_cast_char_set_name name = null,
    result_cast_collation_catalog name = null, result_cast_collation_schema name = null,
    result_cast_collation_name name = null, result_cast_numeric_precision int4 = null,
    result_cast_numeric_precision_radix int4 = null, result_cast_numeric_scale int4 = null,
    result_cast_datetime_precision int4 = null, result_cast_interval_type varchar = null,
    result_cast_interval_precision int4 = null, result_cast_type_udt_catalog name = null,
    result_cast_type_udt_schema name = null, result_cast_type_udt_name name = null,
    result_cast_scope_catalog name = null, result_cast_scope_schema name = null,
    result_cast_scope_name name = null, result_cast_maximum_cardinality int4 = null,
    result_cast_dtd_identifier name = null";

pub fn functions() -> Vec<Effect> {
    type Describe = fn(&Context<'_>, &Routine) -> Result<Value>;
    fn either(
        arguments: &[Value],
        context: &Context<'_>,
        own: Describe,
        built_in: fn(&Context<'_>, &Procedure) -> Result<Value>,
    ) -> Result<Value> {
        let oid = function::oid(&arguments[0]);
        match context.catalog().routine(oid) {
            Some(routine) => own(context, routine),
            None => builtin::procedure(oid).map_or(Ok(Value::Null), |it| built_in(context, it)),
        }
    }
    vec![
        Effect::of_catalog("pg_function_is_visible(oid) -> bool", |a, c| {
            either(
                a,
                c,
                |c, it| Ok(c.names().is_routine_visible(it).into()),
                |_, _| Ok(true.into()),
            )
        }),
        Effect::of_catalog("pg_get_function_arguments(oid) -> text", |a, c| {
            either(
                a,
                c,
                |c, it| Ok(arguments(c, it, true).into()),
                |c, it| Ok(built_in_arguments(c, it).into()),
            )
        }),
        Effect::of_catalog("pg_get_function_identity_arguments(oid) -> text", |a, c| {
            either(
                a,
                c,
                |c, it| Ok(arguments(c, it, false).into()),
                |c, it| Ok(built_in_arguments(c, it).into()),
            )
        }),
        Effect::of_catalog("pg_get_functiondef(oid) -> text", |a, c| {
            either(a, c, |c, it| Ok(definition(c, it)?.into()), |_, it| Ok(it.definition()?.into()))
        }),
        Effect::of_catalog("pg_get_function_sqlbody(oid) -> text", |a, c| {
            either(a, c, |c, it| Ok(super::body::restated(c, it)?.into()), |_, _| Ok(Value::Null))
        }),
        Effect::of_catalog("pg_get_function_result(oid) -> text", |a, c| {
            either(a, c, |c, it| Ok(result(c, it).into()), |_, it| Ok(it.result.name().into()))
        }),
    ]
}

fn built_in_row(
    context: &Context<'_>,
    procedure @ Procedure { oid, name, parameters, result }: &Procedure,
    sheet: &mut Sheet,
) {
    let types = Value::vector(Type::Oid, parameters.iter().map(|ty| ty.oid().into()).collect());
    let (name, null) = (&**name, None::<bool>);
    let [schema, owner] = match context.catalog().extension_granting(*oid) {
        Some(extension) => values![extension.schema, context.catalog().owner(*oid)],
        None => values![PG_CATALOG, OPERATOR],
    };
    let acl = super::access::acl_of(context, *oid);
    let owned = values![*oid, name, schema, owner, INTERNAL_LANGUAGE, 1.0, 0.0, 0];
    let kind = if is_aggregate(name) { "a" } else { "f" };
    // pg_dump asks it of a function whose privileges it dumps.
    let call = context.catalog().extension_granting(*oid).and_then(|_| {
        resolve_function(
            name,
            &Vec::from_iter(parameters.iter().map(|it| it.concrete().unwrap_or(Type::Record))),
        )
        .ok()
    });
    let volatility = call.map(|it| VOLATILITIES[it.volatility() as usize]);
    let volatility = volatility.or_else(|| Some(procedure.behind_operator()?.volatility));
    let traits = values![kind, false, false, null, is_set_returning(name), volatility, "u"];
    let signature = values![parameters.len() as i64, 0, result.oid(), types, null, null, null];
    sheet.push(
        owned.into_iter().chain(traits).chain(signature).chain(values![name, null, null, acl]),
    );
}

fn built_in_arguments(context: &Context<'_>, function: &Procedure) -> String {
    let types = function.parameters.iter().map(|it| context.names().with_type_names(&it.name()));
    Vec::from_iter(types).join(", ")
}

fn own_row(context: &Context<'_>, routine: &Routine, sheet: &mut Sheet) {
    let all = || routine.parameters.iter();
    let has_modes = all().any(|it| it.mode != ParameterMode::In);
    let variadic = all().find(|it| it.mode == ParameterMode::Variadic).and_then(|it| it.ty.item());
    let settings = Vec::from_iter(
        (routine.settings.iter().filter(|it| !context.session.is_out_of_range(&it.0, &it.1)))
            .map(|(name, value)| format!("{name}={value}").into()),
    );
    let ([cost, rows], is_aggregate) = (estimates(routine), routine.aggregation.is_some());
    sheet.push(values![
        routine.oid,
        &*routine.name,
        routine.schema,
        context.catalog().owner(routine.oid),
        if is_aggregate { INTERNAL_LANGUAGE } else { Language::ALL[routine.language as usize].1 },
        cost,
        rows,
        variadic.map_or(0, DeclaredType::oid),
        if is_aggregate { "a" } else { &routine.noun()[..1] },
        routine.is_security_definer,
        false,
        routine.is_strict,
        routine.returns_set,
        VOLATILITIES[routine.volatility as usize],
        routine.parallel.to_string(),
        routine.inputs().count() as i64,
        all().filter(|it| it.default.is_some()).count() as i64,
        routine.result.oid(),
        Value::vector(Type::Oid, routine.inputs().map(|it| it.ty.oid().into()).collect()),
        has_modes.then(|| Value::array(Type::Oid, all().map(|it| it.ty.oid().into()).collect())),
        has_modes.then(|| Value::array(
            Type::Char,
            all().map(|it| ["i", "o", "b", "v", "t"][it.mode as usize].into()).collect()
        )),
        all()
            .any(|it| !it.name.is_empty())
            .then(|| Value::array(Type::Text, all().map(|it| Value::text(&it.name)).collect())),
        quoted_body(routine),
        routine.bound_body.as_ref().map(|_| &*routine.body),
        (!settings.is_empty()).then(|| Value::array(Type::Text, settings)),
        super::access::acl_of(context, routine.oid),
    ]);
}

fn quoted_body(routine: &Routine) -> &str {
    match routine {
        Routine { aggregation: Some(_), .. } => "aggregate_dummy",
        Routine { bound_body: Some(_), .. } => "",
        _ => &routine.body,
    }
}

/// COST and ROWS.
fn estimates(routine: &Routine) -> [f32; 2] {
    let read = |text: &Option<String>| text.as_ref()?.parse().ok();
    let rows = if routine.returns_set { DEFAULT_ROWS } else { 0.0 };
    [read(&routine.cost).unwrap_or(DEFAULT_COST), read(&routine.rows).unwrap_or(rows)]
}

/// `data_type`, and the three parts of the name that `udt_name` ends.
fn type_columns(context: &Context<'_>, ty: DeclaredType) -> (Value, [Value; 3]) {
    let names = context.names();
    let (schema, name) =
        ty.concrete().map_or_else(|| (PG_CATALOG, ty.name()), |ty| names.type_path(ty));
    let data_type = ty.concrete().map_or_else(|| ty.name(), information_schema::data_type);
    (data_type.into(), values![context.session.database(), names.schema_name(schema), name])
}

fn specific_name(context: &Context<'_>, routine: &Routine) -> [Value; 3] {
    let schema = context.names().schema_name(routine.schema);
    values![context.session.database(), schema, format!("{}_{}", routine.name, routine.oid.0)]
}

fn routines(context: &Context<'_>, sheet: &mut Sheet) {
    for routine in context.catalog().routines().filter(|it| is_shown(context, it.oid)) {
        let specific = specific_name(context, routine);
        let own = values![
            specific[0].clone(),
            specific[1].clone(),
            &*routine.name,
            routine.aggregation.is_none().then(|| routine.noun().to_uppercase())
        ];
        let (data_type, udt) = if routine.is_procedure {
            Default::default()
        } else {
            type_columns(context, routine.result)
        };
        let yes = |truth| if truth { "YES" } else { "NO" };
        let rest = values![
            (!routine.is_procedure).then_some("0"),
            if routine.language == Language::Sql { "SQL" } else { "EXTERNAL" },
            shows_definition(context, routine.oid).then(|| quoted_body(routine)),
            routine
                .aggregation
                .as_ref()
                .map_or(Language::ALL[routine.language as usize].2, |_| "internal")
                .to_uppercase(),
            yes(routine.volatility == Volatility::Immutable),
            (!routine.is_procedure).then_some(yes(routine.is_strict)),
            if routine.is_security_definer { "DEFINER" } else { "INVOKER" },
        ];
        sheet.push(specific.into_iter().chain(own).chain([data_type]).chain(udt).chain(rest));
    }
}

fn parameters(context: &Context<'_>, sheet: &mut Sheet) {
    for routine in context.catalog().routines().filter(|it| is_shown(context, it.oid)) {
        for (parameter, number) in routine.parameters.iter().zip(1..) {
            let (data_type, udt) = type_columns(context, parameter.ty);
            let mode = ["IN", "OUT", "INOUT", "IN", "OUT"][parameter.mode as usize];
            let own = values![
                number,
                mode,
                Some(&*parameter.name).filter(|it| !it.is_empty()),
                data_type
            ];
            let rest = values![
                number.to_string(),
                (parameter.default.as_ref().filter(|_| shows_definition(context, routine.oid)))
                    .map(|it| default(context, it, parameter.ty))
            ];
            sheet.push(
                specific_name(context, routine).into_iter().chain(own).chain(udt).chain(rest),
            );
        }
    }
}

fn default(context: &Context<'_>, sql: &str, ty: DeclaredType) -> String {
    spelling::spell(
        context,
        Oid(0),
        &spelling::stored(sql, ty.concrete().unwrap_or(Type::Unknown)),
        false,
    )
}

fn arguments(context: &Context<'_>, routine: &Routine, with_defaults: bool) -> String {
    let spelled =
        routine.parameters.iter().filter(|it| it.mode != ParameterMode::Table).map(|it| {
            let mode = ["IN", "OUT", "INOUT", "VARIADIC"][it.mode as usize];
            let words = [
                Some(mode.to_owned())
                    .filter(|_| routine.is_procedure || it.mode != ParameterMode::In),
                Some(quote_identifier(&it.name).into()).filter(|_| !it.name.is_empty()),
                Some(context.names().with_type_names(&it.ty.name())),
                it.default
                    .as_ref()
                    .filter(|_| with_defaults)
                    .map(|sql| format!("DEFAULT {}", default(context, sql, it.ty))),
            ];
            Vec::from_iter(words.into_iter().flatten()).join(" ")
        });
    Vec::from_iter(spelled).join(", ")
}

fn result(context: &Context<'_>, routine: &Routine) -> Option<String> {
    let columns = routine.parameters.iter().filter(|it| it.mode == ParameterMode::Table);
    let columns = Vec::from_iter(
        columns.map(|it| format!("{} {}", quote_identifier(&it.name), it.ty.name())),
    );
    Some(context.names().with_type_names(&match routine.returns_set {
        _ if routine.is_procedure => return None,
        false => routine.result.name(),
        true if columns.is_empty() => format!("SETOF {}", routine.result.name()),
        true => format!("TABLE({})", columns.join(", ")),
    }))
}

fn definition(context: &Context<'_>, routine: &Routine) -> Result<String> {
    crate::ddl::refuse_aggregate(routine)?;
    let (noun, [cost, rows]) = (routine.noun(), estimates(routine));
    let name = context.names().qualified_in(routine.schema, &routine.name);
    let mut text = format!(
        "CREATE OR REPLACE {} {name}({})\n",
        noun.to_uppercase(),
        arguments(context, routine, true)
    );
    text.extend(result(context, routine).map(|result| format!(" RETURNS {result}\n")));
    text += &format!(" LANGUAGE {}\n", Language::ALL[routine.language as usize].2);
    let traits = [
        (routine.volatility == Volatility::Immutable, " IMMUTABLE"),
        (routine.volatility == Volatility::Stable, " STABLE"),
        (routine.parallel == 's', " PARALLEL SAFE"),
        (routine.parallel == 'r', " PARALLEL RESTRICTED"),
        (routine.is_strict, " STRICT"),
        (routine.is_security_definer, " SECURITY DEFINER"),
        (cost != DEFAULT_COST, &format!(" COST {cost}")),
        (routine.returns_set && rows != DEFAULT_ROWS, &format!(" ROWS {rows}")),
    ];
    text.extend(traits.iter().filter(|it| it.0).map(|it| it.1));
    text.extend(traits.iter().any(|it| it.0).then_some('\n'));
    for (name, value) in
        routine.settings.iter().filter(|it| !context.session.is_out_of_range(&it.0, &it.1))
    {
        let items = value.split(", ").map(|item| quoted(item.trim_matches('"')));
        let value =
            if name == "search_path" { Vec::from_iter(items).join(", ") } else { quoted(value) };
        text += &format!(" SET {} TO {value}\n", quote_identifier(name));
    }
    if let Some(body) = super::body::restated(context, routine)? {
        return Ok(format!("{text}{body}\n"));
    }
    let mut quote = format!("${noun}");
    while routine.body.contains(&quote) {
        quote.push('x');
    }
    Ok(format!("{text}AS {quote}${}{quote}$\n", routine.body))
}

impl<'a> Names<'a, '_> {
    /// The tenant's own functions and procedures that a dotted name may stand for, the likeliest first.
    /// As in PostgreSQL, a temporary one is found only if its schema is named.
    pub fn routines_at(self, path: &[&str]) -> Vec<&'a Arc<Routine>> {
        let find_in = |schema: &str, name| match self.usable_schema(schema) {
            None | Some(PG_CATALOG) => Vec::new(),
            Some(schema) => self.catalog.routines_in(schema, name, self.lookups),
        };
        match *path {
            [schema, _] if let Some(oid) = pinned(schema) => {
                let is_usable = |it: &&Arc<Routine>| {
                    self.catalog.allows(
                        self.role,
                        it.schema,
                        None,
                        crate::catalog::privilege::USAGE,
                    )
                };
                Vec::from_iter(self.catalog.routine(oid).filter(is_usable))
            }
            // STORED-1.
            [_] if self.is_of_stored_text() => Vec::new(),
            [name] => self.lasting_schemas().flat_map(|schema| find_in(schema, name)).collect(),
            [schema, name] | [_, schema, name] => find_in(schema, name),
            _ => Vec::new(),
        }
    }

    pub fn lasting_schemas(&self) -> impl Iterator<Item = &String> {
        self.search_path.iter().filter(|name| *name != "pg_temp" && !is_temporary(name))
    }

    /// What goes before the name of one of its operators or classes, if the search path does not find them.
    pub(super) fn extension_prefix(self, name: &str) -> Option<String> {
        let own = self.catalog.extension_named(name, self.lookups)?;
        let schema =
            self.schema_name(own.schema).filter(|_| self.extension_at(name, &[]).is_none())?;
        Some(format!("{}.", quote_identifier(schema)))
    }

    /// The oid of an extension, if it is switched on in the schema that `qualifier` names, or on the search path.
    pub fn extension_at(self, name: &str, qualifier: &[&str]) -> Option<Oid> {
        let own = self.catalog.extension_named(name, self.lookups)?;
        let is_there = |schema: &str| {
            pinned(schema) == Some(own.oid) || self.schema_named(schema) == Some(own.schema)
        };
        let is_found = match qualifier.last() {
            Some(schema) => is_there(schema),
            None => self.lasting_schemas().any(|schema| is_there(schema)),
        };
        is_found.then_some(own.oid)
    }

    fn is_routine_visible(self, routine: &Routine) -> bool {
        let mut found = self.routines_at(&[&routine.name]).into_iter();
        found
            .find(|it| it.has_inputs(routine.inputs().map(|it| it.ty)))
            .is_some_and(|it| it.oid == routine.oid)
    }

    fn qualified_in(self, schema: Oid, name: &str) -> String {
        format!(
            "{}.{}",
            quote_identifier(self.schema_name(schema).unwrap_or_default()),
            quote_identifier(name)
        )
    }

    /// The shortest that finds it.
    pub fn routine_name(self, routine: &Routine) -> String {
        match self.is_routine_visible(routine) {
            true => quote_identifier(&routine.name).into(),
            false => self.qualified_in(routine.schema, &routine.name),
        }
    }

    /// As `regprocedure` shows it.
    pub fn routine_signature(self, routine: &Routine) -> String {
        let types = Vec::from_iter(routine.inputs().map(|it| self.with_type_names(&it.ty.name())));
        format!("{}({})", self.routine_name(routine), types.join(","))
    }

    /// Stored SQL, with the shortest name that finds each function in place of its pinned one.
    pub(super) fn with_function_names(self, text: &str) -> String {
        let mut named = text.to_owned();
        for (start, _) in text.rmatch_indices(Routine::PINNED_SCHEMA) {
            let place = dotted_name_at(&named, start);
            let Some((schema, name)) = named[place.clone()].split_once('.') else { continue };
            let name = match pinned(schema).and_then(|oid| self.catalog.entry(oid)) {
                Some(Entry::Routine(own)) => self.routine_name(own),
                Some(Entry::Extension(own)) if self.extension_at(&own.name, &[]).is_some() => {
                    name.to_owned()
                }
                Some(Entry::Extension(own)) => {
                    self.qualified_in(own.schema, name.trim_matches('"'))
                }
                _ => continue,
            };
            named.replace_range(place, &name);
        }
        named
    }
}

fn pinned(schema: &str) -> Option<Oid> {
    schema.strip_prefix(Routine::PINNED_SCHEMA)?.parse().ok().map(Oid)
}
