//! Operator classes. None changes how an index is kept, so they are only checked and shown.

use rookery_value::{Error, Result, SqlState, Type};

use super::{SystemTable, fixed, values};
use crate::catalog::{Method, Oid};

/// The classes that are no type's default, each with its oid.
const OTHERS: [(u32, &str, Method, Type); 17] = [
    (9001, "gin_trgm_ops", Method::Gin, Type::Text),
    (9002, "citext_pattern_ops", Method::Btree, Type::Citext),
    (9003, "gist_trgm_ops", Method::Gist, Type::Text),
    (9004, "vector_l2_ops", Method::Hnsw, Type::Vector),
    (9005, "vector_ip_ops", Method::Hnsw, Type::Vector),
    (9006, "vector_cosine_ops", Method::Hnsw, Type::Vector),
    (9007, "vector_l1_ops", Method::Hnsw, Type::Vector),
    (9008, "vector_ip_ops", Method::Ivfflat, Type::Vector),
    (9009, "vector_cosine_ops", Method::Ivfflat, Type::Vector),
    (9010, "inet_ops", Method::Gist, Type::Inet),
    (4091, "jsonb_path_ops", Method::Gin, Type::Jsonb),
    (4217, "text_pattern_ops", Method::Btree, Type::Text),
    (4218, "varchar_pattern_ops", Method::Btree, Type::Text),
    (4219, "bpchar_pattern_ops", Method::Btree, Type::Bpchar),
    (4229, "text_pattern_ops", Method::Hash, Type::Text),
    (4230, "varchar_pattern_ops", Method::Hash, Type::Text),
    (4231, "bpchar_pattern_ops", Method::Hash, Type::Bpchar),
];
const FIRST_DEFAULT: u32 = 10000;
const DEFAULTS_PER_METHOD: u32 = 200;
const ANYARRAY: u32 = 2277;
const ANYENUM: u32 = 3500;
const ANYRANGE: u32 = 3831;

struct Class {
    oid: Oid,
    method: Method,
    name: String,
    input: u32,
    is_default: bool,
}

fn classes() -> impl Iterator<Item = Class> {
    let defaults = Method::ALL.into_iter().flat_map(|(method, ..)| {
        input_types().filter(move |&ty| has_default_class(method, ty)).map(move |ty| {
            let input = match ty {
                Type::Array(_) => ANYARRAY,
                Type::Enum(_) => ANYENUM,
                Type::Int4Range => ANYRANGE,
                _ => ty.oid(),
            };
            let (oid, name) = (class_oid(method, None, ty), default_name(method, ty));
            Class { oid, method, name, input, is_default: true }
        })
    });
    defaults.chain(OTHERS.map(|(oid, name, method, ty)| Class {
        oid: Oid(oid),
        method,
        name: name.into(),
        input: ty.oid(),
        is_default: false,
    }))
}

impl Class {
    /// Its operators, in the order of their strategies.
    fn symbols(&self) -> &'static [&'static str] {
        match self.method {
            Method::Btree if self.is_default => &["<", "<=", "=", ">=", ">"],
            Method::Btree => &["~<~", "~<=~", "=", "~>=~", "~>~"],
            Method::Hash => &["="],
            _ => &[],
        }
    }
}

/// Each class is a family of its own, under the same oid.
pub fn tables() -> Vec<SystemTable> {
    vec![
        fixed(
            2616,
            "pg_opclass",
            "oid oid, opcmethod oid, opcname name, opcnamespace oid = 11, opcowner oid = 10,
             opcfamily oid, opcintype oid, opcdefault bool, opckeytype oid = 0",
            |_, sheet| {
                for Class { oid, method, name, input, is_default } in classes() {
                    sheet.push(values![oid, method.oid(), name, oid, input, is_default]);
                }
            },
        ),
        fixed(
            2753,
            "pg_opfamily",
            "oid oid, opfmethod oid, opfname name, opfnamespace oid = 11, opfowner oid = 10",
            |_, sheet| {
                classes().for_each(|it| sheet.push(values![it.oid, it.method.oid(), it.name]))
            },
        ),
        fixed(
            2602,
            "pg_amop",
            "oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid, amopstrategy int2,
             amoppurpose char = s, amopopr oid, amopmethod oid, amopsortfamily oid = 0",
            |_, sheet| {
                let mut oids = (1..).map(Oid);
                for class in classes() {
                    for (symbol, strategy) in class.symbols().iter().zip(1i64..) {
                        let (family, input) = (class.oid, class.input);
                        if let Some(operator) = super::operator_tables::oid_of(symbol, [input; 2]) {
                            sheet.push(values![
                                oids.next(),
                                family,
                                input,
                                input,
                                strategy,
                                operator,
                                class.method.oid()
                            ]);
                        }
                    }
                }
            },
        ),
    ]
}

/// The type that stands for all those which share a default class with `ty`.
fn input_type(ty: Type) -> Type {
    match ty {
        Type::Varchar => Type::Text,
        Type::Cidr => Type::Inet,
        Type::Enum(_) => Type::Enum(0),
        Type::Array(_) => Type::Text.array().unwrap_or(ty),
        _ if ty.is_oid_alias() => Type::Oid,
        _ if ty.subtype().is_some() => Type::Int4Range,
        _ => ty,
    }
}

fn input_types() -> impl Iterator<Item = Type> {
    Type::all().chain([Type::Enum(0)]).filter(|&ty| input_type(ty) == ty)
}

pub fn has_default_class(method: Method, ty: Type) -> bool {
    ty.is_ordered()
        && match method {
            Method::Gin => {
                matches!(ty, Type::Jsonb | Type::Tsvector | Type::Hstore | Type::Array(_))
            }
            Method::Gist => {
                matches!(
                    input_type(ty),
                    Type::Int4Range | Type::Tsvector | Type::Tsquery | Type::Hstore | Type::Ltree
                ) || ty.element() == Some(Type::Ltree)
            }
            Method::Hnsw => false,
            Method::Ivfflat => ty == Type::Vector,
            _ => true,
        }
}

fn default_name(method: Method, ty: Type) -> String {
    let name = match input_type(ty) {
        Type::Array(_) => "array",
        Type::Enum(_) => "enum",
        Type::Int4Range => "range",
        other => other.name(),
    };
    match method {
        Method::Gin | Method::Gist if ty.extension().is_some() => {
            format!("{}_{}_ops", method.name(), ty.name())
        }
        Method::Ivfflat => "vector_l2_ops".into(),
        Method::Brin if matches!(name, "inet" | "range") => format!("{name}_inclusion_ops"),
        Method::Brin => format!("{name}_minmax_ops"),
        _ => format!("{name}_ops"),
    }
}

/// The class of a part of an index, which is the default one unless it `named` another.
pub(super) fn class_oid(method: Method, named: Option<&str>, ty: Type) -> Oid {
    let other = OTHERS.iter().find(|it| (Some(it.1), it.2) == (named, method));
    let position = input_types().take_while(|&other| other != input_type(ty)).count() as u32;
    Oid(other.map_or(FIRST_DEFAULT + DEFAULTS_PER_METHOD * method as u32 + position, |it| it.0))
}

/// Checks that a class suits a part of type `ty`. Gives its name, unless it goes without saying.
pub fn admit_class(
    method: Method,
    named: Option<&str>,
    ty: Type,
    has_extension: impl Fn(&str) -> bool,
) -> Result<Option<String>> {
    let has_default_class = |method, ty: Type| {
        has_default_class(method, ty)
            || ty.is_ordered() && has_extension(&format!("btree_{}", Method::name(method)))
    };
    if let Some(name) = named.filter(|it| it.ends_with("_trgm_ops") && !has_extension("pg_trgm")) {
        let message = format!(
            "operator class \"{name}\" does not exist for access method \"{}\"",
            method.name()
        );
        return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
    }
    let Some(name) = named else {
        if has_default_class(method, ty) {
            return Ok(None);
        }
        let method = method.name();
        let message =
            format!("data type {ty} has no default operator class for access method \"{method}\"");
        return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
    };
    let other = OTHERS.iter().find(|it| (it.1, it.2) == (name, method)).map(|it| it.3);
    // `varchar_ops` and `cidr_ops` are other names for the classes of `text` and `inet`.
    let is_it = |&ty: &Type| {
        has_default_class(method, ty) && default_name(method, ty) == name
            || name.strip_suffix("_ops") == Some(ty.name()) && has_default_class(method, ty)
    };
    let input = other.or_else(|| Type::all().chain([Type::Enum(0)]).find(is_it));
    let input = input.ok_or_else(|| Error::unsupported(format!("operator class \"{name}\"")))?;
    match (input_type(ty), input_type(input)) {
        (own, input) if own == input => {}
        (Type::Text, Type::Bpchar) | (Type::Citext, Type::Text) | (Type::Int4, Type::Oid) => {}
        _ => {
            let message = format!("operator class \"{name}\" does not accept data type {ty}");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
    }
    Ok(other.map(|_| name.to_owned()))
}
