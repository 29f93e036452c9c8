//! The tables of what a tenant cannot change: types, functions, roles and the database itself.

use rookery_budget::Lazy;
use rookery_function::{is_aggregate, is_set_returning, quote_identifier, signatures};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::class::Class;
use super::row_type::RowType;
use super::{Sheet, SystemTable, TABLES, fixed, procedure_oids, query, values, whole};
use crate::Context;
use crate::catalog::{DeclaredType, Method, Oid};
use crate::expr::{Collation, Effect};

/// The role that owns what is built in. Nobody logs in as it.
pub const OPERATOR: Oid = Oid(10);
pub const DATABASE_OWNER: Oid = Oid(6171);
/// The role of every session, which owns the database and all in it.
pub const TENANT: Oid = Oid(16383);
pub const DATABASE: Oid = Oid(16382);
pub const HEAP: Oid = Oid(2);

const DEFAULT_COLLATION: u32 = 100;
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
             typdefault text = null, typacl _text = null",
            pg_type,
        ),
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
        fixed(
            3456,
            "pg_collation",
            "oid oid, collname name, collnamespace oid = 11, collowner oid = 10, collprovider char,
             collisdeterministic bool = t, collencoding int4 = -1, collcollate text, collctype text,
             colliculocale text = null, collversion text = null",
            |_, sheet| {
                sheet.push(values![DEFAULT_COLLATION, "default", "d", Value::Null, Value::Null]);
                for &(oid, name) in Collation::ALL[1..].iter().rev() {
                    sheet.push(values![oid, name, "c", name, name]);
                }
            },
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
            "oid oid, datname name, datdba oid, encoding int4 = 6, datlocprovider char = c,
             datistemplate bool = f, datallowconn bool = t, datconnlimit int4 = -1,
             datfrozenxid oid = 0, datminmxid oid = 0, dattablespace oid = 1663,
             datcollate text = C, datctype text = C, daticulocale text = null,
             datcollversion text = null, datacl _text = null",
            |context, sheet| sheet.push(values![DATABASE, context.session.database(), TENANT]),
        ),
        fixed(
            1213,
            "pg_tablespace",
            "oid oid = 1663, spcname name = pg_default, spcowner oid = 10, spcacl _text = null,
             spcoptions _text = null",
            |_, sheet| sheet.push([]),
        ),
        fixed(
            12000,
            "pg_roles",
            "rolname name, rolsuper bool = f, rolinherit bool = t, rolcreaterole bool = f,
             rolcreatedb bool = f, rolcanlogin bool, rolreplication bool = f,
             rolconnlimit int4 = -1, rolpassword text = ********, rolvaliduntil timestamptz = null,
             rolbypassrls bool = f, rolconfig _text = null, oid oid",
            |context, sheet| {
                roles(context)
                    .into_iter()
                    .for_each(|(oid, name)| sheet.push(values![name, oid == TENANT, oid]));
            },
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
            12104,
            "pg_settings",
            "name text, setting text, unit text = null, category text = null,
             short_desc text = null, extra_desc text = null, context text = null,
             vartype text = null, source text = null, min_val text = null, max_val text = null,
             enumvals _text = null, boot_val text = null, reset_val text = null,
             sourcefile text = null, sourceline int4 = null, pending_restart bool = f",
            |context, sheet| {
                context
                    .session
                    .all_settings()
                    .into_iter()
                    .for_each(|(name, value)| sheet.push(values![name, value]));
            },
        ),
    ]
}

fn roles<'a>(context: &'a Context<'_>) -> [(Oid, &'a str); 3] {
    [(OPERATOR, "rookery"), (DATABASE_OWNER, "pg_database_owner"), (TENANT, context.session.user())]
}

pub fn role_name<'a>(context: &'a Context<'_>, oid: Oid) -> Option<&'a str> {
    roles(context).into_iter().find(|role| role.0 == oid).map(|role| role.1)
}

pub fn role_named(context: &Context<'_>, name: &str) -> Result<Oid> {
    let found = roles(context).into_iter().find(|role| role.1 == name).map(|role| role.0);
    found.ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"))
    })
}

fn pg_type(context: &Context<'_>, sheet: &mut Sheet) {
    let own = context.catalog().enumerations().flat_map(|own| [Some(own.ty()), own.ty().array()]);
    let exists =
        |&ty: &Type| ty.extension().is_none() || context.names().extension_schema(ty).is_some();
    for ty in Type::all().filter(exists).chain(own.flatten()) {
        let (schema, name) = context.names().type_path(ty);
        let Layout { by_value, alignment, storage, collation } = Layout::of(ty);
        let kind = match ty.element().unwrap_or(ty) {
            Type::Unknown | Type::Void | Type::Record => "p",
            Type::Enum(_) if !ty.is_array() => "e",
            _ => "b",
        };
        let subscript = ty.element().map_or(Oid(0), |_| oid_of("array_subscript_handler"));
        let [input, output, receive, send] = CODECS.map(|codec| oid_of(&codec_name(ty, codec)));
        sheet.push(values![
            ty.oid(),
            name,
            schema,
            if ty.enumeration().is_some() { TENANT } else { OPERATOR },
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
        ]);
    }
    for (oid, name) in DeclaredType::PSEUDO_TYPES {
        let own = values![oid, name, super::PG_CATALOG, OPERATOR, 4, true, "p", "P", false, ","];
        sheet.push(own.into_iter().chain([0; 8].map(Value::from)).chain(values!["i", "p", 0]));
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
            let (name, schema, owner) = (names.row_type_name(ty), class.schema(), class.owner());
            let own = values![ty.oid(), name, schema, owner, -1, false, kind, category, false, ","];
            let oids = links.into_iter().chain(codecs).map(Value::from);
            sheet.push(own.into_iter().chain(oids).chain(values!["d", "x", 0]));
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
            (Type::Interval | Type::Timetz | Type::Record, _) | (_, 8) => "d",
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
        Numeric | Uuid | Inet | Cidr | Date | Time | Timetz | Timestamp | Timestamptz
        | Interval | Json | Jsonb | Void | Record | Bit | Varbit | Jsonpath | Hstore => {
            format!("{}_{codec}", ty.name())
        }
        _ => format!("{}{codec}", ty.name()),
    }
}

pub fn collation_named(name: &str) -> Option<u32> {
    Collation::ALL.iter().find(|one| one.1 == name).map(|one| one.0)
}

/// `None` for the default collation, and for none.
pub fn other_collation_name(oid: u32) -> Option<&'static str> {
    Collation::ALL[1..].iter().find(|one| one.0 == oid).map(|one| one.1)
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
    let declared = |ty: Option<Type>| ty.map_or(DeclaredType::ANY, DeclaredType::Type);
    let callable = signatures().chain(Effect::all().map(AsRef::as_ref));
    let callable =
        callable.filter(|one| one.name.starts_with(|first: char| first.is_ascii_lowercase()));
    let callable = callable.map(|one| {
        (
            one.name.to_owned(),
            one.parameter_types().map(declared).collect(),
            declared(one.result_type()),
        )
    });
    let unnumbered =
        |(name, parameters, result)| Procedure { oid: Oid(0), name, parameters, result };
    let mut all = Vec::from_iter(codecs.into_iter().chain(callable).map(unnumbered));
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

pub fn procedure(oid: Oid) -> Option<&'static Procedure> {
    Some(&PROCEDURES[PROCEDURES.binary_search_by_key(&oid, |procedure| procedure.oid).ok()?])
}

impl Procedure {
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
