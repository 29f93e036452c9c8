//! The tables of what a tenant cannot change: types, functions and the database itself.

use rookery_budget::Lazy;
use rookery_function::{is_aggregate, is_set_returning, quote_identifier, signatures};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::access::acl_of;
use super::class::Class;
use super::row_type::RowType;
use super::{Sheet, SystemTable, TABLES, fixed, procedure_oids, query, values, whole};
use crate::Context;
use crate::catalog::{Catalog, DeclaredType, Method, Oid, Roles};
use crate::expr::Effect;

pub const OPERATOR: Oid = Roles::OPERATOR;
pub const HEAP: Oid = Oid(2);

const CODECS: [&str; 4] = ["in", "out", "recv", "send"];

pub fn tables() -> Vec<SystemTable> {
    vec![
        whole(
            1247,
            "pg_type",
            "oid oid, typname name, typnamespace oid, typowner oid, typlen int2,
             typbyval bool, typtype char, typcategory char, typispreferred bool,
             typisdefined bool = t, typdelim char, typrelid oid, typsubscript regproc,
             typelem oid, typarray oid, typinput regproc, typoutput regproc, typreceive regproc,
             typsend regproc, typmodin regproc = 0, typmodout regproc = 0, typanalyze regproc = 0,
             typalign char, typstorage char, typnotnull bool = f, typbasetype oid = 0,
             typtypmod int4 = -1, typndims int4 = 0, typcollation oid, typdefaultbin text = null,
             typdefault text = null, typacl _text",
            pg_type,
        ),
fixed(3541, "pg_range", "rngtypid oid, rngsubtype oid, rngmultitypid oid = 0, rngcollation oid = 0, rngsubopc oid = 0,
             rngcanonical regproc = 0, rngsubdiff regproc = 0",
|_, sheet| { for (range, bound) in Type::all().filter_map(|ty| Some((ty, ty.subtype()?))) { sheet.push(values![range.oid(), bound.oid()]); } }),
        fixed(
            2601,
            "pg_am",
            "oid oid, amname name, amhandler regproc = 0, amtype char",
            |_, sheet| {
                sheet.push(values![HEAP, "heap", "t"]);
                for (_, oid, name) in Method::ALL {
                    sheet.push(values![oid, name, "i"]);
                }
            },
        ),
        whole(
            3456,
            "pg_collation",
            "oid oid, collname name, collnamespace oid, collowner oid, collprovider char,
             collisdeterministic bool = t, collencoding int4 = -1, collcollate text, collctype text,
             colliculocale text, collversion text = null",
            pg_collation,
        ),
    ]
    .into_iter()
    .chain(tables_of_the_session())
    .collect()
}

fn tables_of_the_session() -> [SystemTable; 5] {
    [
        fixed(
            1262,
            "pg_database",
            "oid oid, datname name, datdba oid, encoding int4 = 6, datlocprovider char,
             datistemplate bool = f, datallowconn bool = t, datconnlimit int4 = -1,
             datfrozenxid oid = 0, datminmxid oid = 0, dattablespace oid = 1663,
             datcollate text = C, datctype text = C, daticulocale text,
             datcollversion text = null, datacl _text",
            |context, sheet| {
                sheet.push(values![
                    super::SHOWN_DATABASE,
                    context.session.database(),
                    Roles::OWNER,
                    context.catalog().locale(Oid::DEFAULT_COLLATION).map_or("c", |_| "i"),
                    context.catalog().locale(Oid::DEFAULT_COLLATION),
                    acl_of(context, Oid::DATABASE)
                ])
            },
        ),
        fixed(
            1213,
            "pg_tablespace",
            "oid oid = 1663, spcname name = pg_default, spcowner oid = 10, spcacl _text = null,
             spcoptions _text = null",
            |_, sheet| sheet.push([]),
        ),
        query(
            12014,
            "pg_user",
            "usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool,
             usebypassrls bool, passwd text, valuntil timestamptz, useconfig _text",
            "SELECT rolname, oid, rolcreatedb, rolsuper, rolreplication, rolbypassrls, rolpassword,
                    rolvaliduntil, rolconfig
             FROM pg_roles WHERE rolcanlogin",
        ),
        fixed(
            12122,
            "pg_timezone_names",
            "name text, abbrev text, utc_offset interval, is_dst bool",
            pg_timezone_names,
        ),
        fixed(
            12104,
            "pg_settings",
            "name text, setting text, unit text, category text = '', short_desc text = '',
             extra_desc text = null, context text, vartype text, source text = null,
             min_val text = null, max_val text = null, enumvals _text, boot_val text,
             reset_val text = null, sourcefile text = null, sourceline int4 = null,
             pending_restart bool = f",
            pg_settings,
        ),
    ]
}

fn pg_settings(context: &Context<'_>, sheet: &mut Sheet) {
    for it in context.session.all_settings() {
        let choices = Vec::from_iter(it.choices.into_iter().map(Value::text));
        let choices = (!choices.is_empty()).then(|| Value::array(Type::Text, choices));
        let setter = if it.is_fixed { "internal" } else { "user" };
        sheet.push(values![it.name, it.value, it.unit, setter, it.kind, choices, it.default]);
    }
}

fn pg_timezone_names(context: &Context<'_>, sheet: &mut Sheet) {
    let now = context.session.settings().now;
    let instant = jiff::Timestamp::from_microsecond(now.unix_micros()).unwrap_or_default();
    for name in jiff::tz::db().available() {
        let (Ok(zone), Ok(rules)) =
            (rookery_value::TimeZone::named(name.as_str()), jiff::tz::db().get(name.as_str()))
        else {
            continue;
        };
        let offset = rookery_value::Interval {
            micros: i64::from(zone.offset_at(now)) * rookery_value::MICROS_PER_SECOND,
            ..Default::default()
        };
        sheet.push(values![
            zone.name(),
            zone.abbreviation_at(now),
            offset,
            rules.to_offset_info(instant).dst().is_dst()
        ]);
    }
}

fn pg_type(context: &Context<'_>, sheet: &mut Sheet) {
    let own = context.catalog().enumerations().flat_map(|own| [Some(own.ty()), own.ty().array()]);
    let exists =
        |&ty: &Type| ty.extension().is_none() || context.names().extension_schema(ty).is_some();
    let domains = context.catalog().domains().map(|it| (it.value.ty, Some(it)));
    for (ty, domain) in
        Type::all().filter(exists).chain(own.flatten()).map(|it| (it, None)).chain(domains)
    {
        let (schema, name) = context.names().type_path(ty);
        let Layout { by_value, alignment, storage, collation } = Layout::of(ty);
        let kind = match ty.element().unwrap_or(ty) {
            Type::Unknown | Type::Void | Type::Record => "p",
            Type::Enum(_) if !ty.is_array() => "e",
            _ if ty.subtype().is_some() => "r",
            _ => "b",
        };
        let subscript = ty.element().map_or(Oid(0), |_| oid_of("array_subscript_handler"));
        let [input, output, receive, send] = CODECS.map(|codec| oid_of(&codec_name(ty, codec)));
        sheet.push(values![
            ty.oid(),
            name,
            schema,
            ty.enumeration().map_or(OPERATOR, |it| context.catalog().owner(Oid(it))),
            ty.length(),
            by_value,
            kind,
            ty.category().code().to_string(),
            ty.is_preferred(),
            ",",
            0,
            subscript,
            ty.element().map_or(0, Type::oid),
            ty.array().map_or(0, Type::oid),
            input,
            output,
            receive,
            send,
            alignment,
            storage,
            collation,
            if let Type::Enum(oid) = ty { acl_of(context, Oid(oid)) } else { Value::Null },
        ]);
        domain.inspect(|it| super::domain::amend_type(context, it, sheet));
    }
    for (oid, name) in DeclaredType::PSEUDO_TYPES {
        let own = values![oid, name, super::PG_CATALOG, OPERATOR, 4, true, "p", "P", false, ","];
        sheet.push(own.into_iter().chain([0; 8].map(Value::from)).chain(values![
            "i",
            "p",
            0,
            Value::Null
        ]));
    }
    row_types(context, sheet);
}

fn row_types(context: &Context<'_>, sheet: &mut Sheet) {
    let (names, subscript) = (context.names(), oid_of("array_subscript_handler"));
    let codecs = ["record", "array"].map(|kind| CODECS.map(|it| oid_of(&format!("{kind}_{it}"))));
    let classes = TABLES.iter().map(Class::System).chain(names.catalog.relations().map(Class::Own));
    for class in classes.filter(|class| class.has_row_type()) {
        let [row, array] = [false, true].map(|is_array| RowType { class, is_array });
        let described = [
            (row, "c", "C", [class.oid(), Oid(0), Oid(0), array.oid()]),
            (array, "b", "A", [Oid(0), subscript, row.oid(), Oid(0)]),
        ];
        for ((ty, kind, category, links), codecs) in described.into_iter().zip(codecs) {
            let (name, schema, owner) =
                (names.row_type_name(ty), class.schema(), class.owner(names.catalog));
            let acl = (class.kind() == "c" && !ty.is_array).then(|| acl_of(context, class.oid()));
            let own = values![ty.oid(), name, schema, owner, -1, false, kind, category, false, ","];
            let oids = links.into_iter().chain(codecs).map(Value::from);
            sheet.push(own.into_iter().chain(oids).chain(values!["d", "x", 0, acl]));
        }
    }
}

fn oid_of(procedure: &str) -> Oid {
    PROCEDURES.iter().find(|one| one.name == procedure).map_or(Oid(0), |one| one.oid)
}

/// How PostgreSQL would hold a value of a type, which is what its clients expect to be told.
pub struct Layout {
    pub by_value: bool,
    pub alignment: &'static str,
    pub storage: &'static str,
    pub collation: u32,
}

impl Layout {
    pub fn of(ty: Type) -> Layout {
        let item = if ty.is_array() { ty.element().unwrap_or(ty) } else { ty };
        let alignment = match (item, item.length()) {
            (Type::Interval | Type::Timetz | Type::Record, _)
            | (Type::Int8Range | Type::TsRange | Type::TstzRange, _)
            | (_, 8) => "d",
            (_, -1 | 4) => "i",
            _ if ty.is_array() => "i",
            (_, 2) => "s",
            _ => "c",
        };
        let storage = match ty {
            Type::Numeric => "m",
            Type::Int2Vector | Type::OidVector => "p",
            _ if ty.length() == -1 => "x",
            _ => "p",
        };
        let collation = match item {
            Type::Name => 950,
            _ if item.is_string() => 100,
            _ => 0,
        };
        Layout { by_value: (1..=8).contains(&ty.length()), alignment, storage, collation }
    }
}

/// Some drivers choose how to decode a type by the names of its functions.
fn codec_name(ty: Type, codec: &str) -> String {
    use Type::*;
    match ty {
        Array(_) => format!("array_{codec}"),
        Enum(_) => format!("enum_{codec}"),
        _ if ty.subtype().is_some() => format!("range_{codec}"),
        Numeric | Uuid | Inet | Cidr | Date | Time | Timetz | Timestamp | Timestamptz
        | Interval | Json | Jsonb | Void | Record | Bit | Varbit | Jsonpath | Hstore | Ltree
        | Lquery | Vector => {
            format!("{}_{codec}", ty.name())
        }
        _ => format!("{}{codec}", ty.name()),
    }
}

fn pg_collation(context: &Context<'_>, sheet: &mut Sheet) {
    for it in context.catalog().collations() {
        let owner =
            if it.oid < Oid::FIRST_USER { OPERATOR } else { context.catalog().owner(it.oid) };
        let (provider, of_libc) = match it.locale {
            _ if it.oid == Oid::DEFAULT_COLLATION => ("d", None),
            Some(_) => ("i", None),
            None => ("c", Some(&*it.name)),
        };
        sheet.push(values![
            it.oid,
            &*it.name,
            it.schema,
            owner,
            provider,
            of_libc,
            of_libc,
            it.locale.as_deref()
        ]);
    }
}

pub struct Procedure {
    pub oid: Oid,
    pub name: String,
    pub parameters: Vec<DeclaredType>,
    pub result: DeclaredType,
}

/// By oid, which differs from PostgreSQL's.
pub static PROCEDURES: Lazy<Vec<Procedure>> = Lazy::new(|| {
    let mut codecs: Vec<_> = Type::all().chain([Type::Enum(0)]).flat_map(codecs_of).collect();
    codecs.push((
        "array_subscript_handler".into(),
        vec![DeclaredType::INTERNAL],
        DeclaredType::INTERNAL,
    ));
    codecs.sort_by(|a, b| a.0.cmp(&b.0));
    codecs.dedup();

    let callable = signatures().chain(Effect::all().map(AsRef::as_ref));
    let callable =
        callable.filter(|one| one.name.starts_with(|first: char| first.is_ascii_lowercase()));
    let is_codec = |name: &str| name.ends_with("send") && codecs.iter().any(|it| it.0 == name);
    let callable =
        Vec::from_iter(callable.filter(|one| !is_codec(one.name))).into_iter().map(|one| {
            (
                one.name.to_owned(),
                one.parameter_types().map(declared).collect(),
                declared(one.result_type()),
            )
        });
    let unnumbered =
        |(name, parameters, result)| Procedure { oid: Oid(0), name, parameters, result };
    let of_operators = (super::extension_function::OPERATOR_FUNCTIONS.iter())
        .filter(|it| rookery_function::signatures_named(it.name).next().is_none())
        .map(|it| (it.name.to_owned(), it.parameters.clone(), it.result));
    let mut all =
        Vec::from_iter(codecs.into_iter().chain(callable).chain(of_operators).map(unnumbered));
    let oids = procedure_oids::assign(&Vec::from_iter(all.iter().map(Procedure::signature)));
    all.iter_mut().zip(oids).for_each(|(procedure, oid)| procedure.oid = oid);
    all.sort_by_key(|procedure| procedure.oid);
    all
});

/// The name, parameters and result of each of a type's [`CODECS`].
fn codecs_of(ty: Type) -> [(String, Vec<DeclaredType>, DeclaredType); 4] {
    use Type::*;
    let (own, details): (_, &[Type]) = match ty {
        Array(_) => (DeclaredType::ARRAY, &[Oid, Int4]),
        Enum(_) => (DeclaredType::ENUM, &[Oid]),
        Numeric | Varchar | Bpchar | Time | Timetz | Timestamp | Timestamptz | Interval
        | Record => (DeclaredType::Type(ty), &[Oid, Int4]),
        _ => (DeclaredType::Type(ty), &[]),
    };
    let reading = |source| {
        [source].into_iter().chain(details.iter().copied().map(DeclaredType::Type)).collect()
    };
    let [input, output, receive, send] = CODECS.map(|codec| codec_name(ty, codec));
    [
        (input, reading(DeclaredType::CSTRING), own),
        (output, vec![own], DeclaredType::CSTRING),
        (receive, reading(DeclaredType::INTERNAL), own),
        (send, vec![own], DeclaredType::Type(Bytea)),
    ]
}

pub fn declared(ty: Option<Type>) -> DeclaredType {
    ty.map_or(DeclaredType::ANY, DeclaredType::Type)
}

pub fn procedure(oid: Oid) -> Option<&'static Procedure> {
    Some(&PROCEDURES[PROCEDURES.binary_search_by_key(&oid, |procedure| procedure.oid).ok()?])
}

impl Procedure {
    /// Clients look for an extension's functions to learn whether it is installed.
    pub fn exists_in(&self, catalog: &Catalog) -> bool {
        self.provider().is_none_or(|own| catalog.extensions().any(|it| it.name == own))
    }

    pub fn signature(&self) -> String {
        format!("{}({})", self.name, self.arguments(","))
    }

    /// `pg_get_functiondef`.
    pub fn definition(&self) -> Result<String> {
        let (name, arguments, result) = (&self.name, self.arguments(", "), self.result.name());
        if is_aggregate(name) {
            let message = format!("\"{name}\" is an aggregate function");
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let (quoted, set) =
            (quote_identifier(name), if is_set_returning(name) { "SETOF " } else { "" });
        Ok(format!(
            "CREATE OR REPLACE FUNCTION pg_catalog.{quoted}({arguments})\n RETURNS {set}{result}\n \
             LANGUAGE internal\nAS $function${name}$function$\n"
        ))
    }

    pub fn arguments(&self, separator: &str) -> String {
        self.parameters.iter().map(|ty| ty.name()).collect::<Vec<_>>().join(separator)
    }
}
