//! `regclass` and its kin: oids that are read and written as the names of what they stand for.

use rookery_function::{absent, quote_identifier};
use rookery_syntax::ast::NodeEnum;
use rookery_value::{Error, Result, Settings, SqlState, Type, Value, cast, text};

use super::builtin::{self, PROCEDURES};
use super::class::{Class, Names, split_name};
use super::row_type::RowType;
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{Catalog, DeclaredType, Oid};
use crate::tree;

/// Whether the text of a value has names in it that the value itself does not know.
pub fn is_named(ty: Type) -> bool {
    ty.element().unwrap_or(ty).is_oid_alias()
}

pub fn has_names(value: &Value, ty: Type) -> bool {
    rookery_budget::checkpoint();
    match value {
        Value::Record(fields, _) => fields.iter().any(|(ty, field)| has_names(field, *ty)),
        Value::Array(array) if array.element.is_row() => {
            array.items.iter().any(|it| has_names(it, array.element))
        }
        _ => is_named(ty),
    }
}

fn texts_like(ty: Type) -> Type {
    Type::Text.array().filter(|_| ty.is_array()).unwrap_or(Type::Text)
}

/// What a type becomes when names are put in place of oids.
fn with_names(ty: Type) -> Type {
    if is_named(ty) { texts_like(ty) } else { ty }
}

/// Whether a change of the schema can change those names.
pub fn depends_on_catalog(ty: Type) -> bool {
    is_named(ty) && ty.element().unwrap_or(ty) != Type::Regrole
}

impl Context<'_> {
    /// Appends a value's text, as a client sees it.
    #[inline]
    pub fn write_text(&self, value: &Value, ty: Type, out: &mut Vec<u8>) {
        if is_named(ty) {
            return text::write(
                &self.as_names(value, ty),
                Type::Text,
                self.session.settings(),
                out,
            );
        }
        if ty.element().unwrap_or(ty).is_row() && has_names(value, ty) {
            return text::write(&self.as_names(value, ty), ty, self.session.settings(), out);
        }
        text::write(value, ty, self.session.settings(), out);
    }

    /// For one that [`has_names`]: a text that any session reads as that value, whatever this one's settings are.
    pub(crate) fn write_portable_text(&self, value: &Value, ty: Type, out: &mut Vec<u8>) {
        let named = self.with_names_of(Names { search_path: &[], ..self.names() }, value, ty);
        text::write(&named, if is_named(ty) { Type::Text } else { ty }, &Settings::default(), out);
    }

    /// Reads the text of a value whose type [`is_named`], and keeps those names true to the end of
    /// the transaction.
    pub(crate) async fn read_names(&mut self, text: &str, ty: Type) -> Result<Value> {
        // The one relation that `nextval($1)` names is all that it need hold still.
        if ty == Type::Regclass {
            return self.look_up(|_, names| Ok(names.oid_named(text, ty)?.into())).await;
        }
        if depends_on_catalog(ty) {
            self.rely_on(&[Oid::HEAD]).await?;
        }
        self.cast_names(&Value::text(text), Type::Text, ty)
    }

    /// A cast between strings and a type that [`is_named`], or between arrays of them. Or
    /// a cast to an enum or a row type. One of rows to their own type puts names in place of the oids within them.
    pub(crate) fn cast_names(&self, value: &Value, from: Type, to: Type) -> Result<Value> {
        let settings = self.session.settings();
        if from == to && to.element().unwrap_or(to).is_row() {
            return Ok(self.as_names(value, from));
        }
        if self.catalog().is_row_type_beneath(from, to) {
            return self.catalog().conform(&self.catalog().up_to_date(value, from)?, to);
        }
        if to.definition().is_some() {
            let is_of_rows = from.element().unwrap_or(from).is_row();
            let value = if is_of_rows {
                value.clone()
            } else {
                cast::cast(value.clone(), from, to, settings)?
            };
            return self.catalog().complete(value, to, settings);
        }

        if is_named(from) {
            return cast::cast(self.as_names(value, from), texts_like(from), to, settings);
        }
        read_all(value, from, to, settings, |text, ty| self.oid_named(text, ty))
    }

    fn as_names(&self, value: &Value, ty: Type) -> Value {
        self.with_names_of(self.names(), value, ty)
    }

    fn with_names_of(&self, scope: Names<'_, '_>, value: &Value, ty: Type) -> Value {
        match (value, ty.element()) {
            (Value::Array(array), Some(element)) => {
                let names = array.items.iter().map(|item| self.with_names_of(scope, item, element));
                Value::array_from(array.lower_bound, with_names(element), names.collect())
            }
            (Value::Record(fields, names), _) => {
                let fields = fields
                    .iter()
                    .map(|(ty, it)| (with_names(*ty), self.with_names_of(scope, it, *ty)));
                Value::Record(fields.collect(), names.clone())
            }
            _ if !is_named(ty) => value.clone(),
            (Value::Int(0), _) => "-".into(),
            (&Value::Int(oid), _) => {
                self.name_of(scope, Oid(oid as u32), ty).unwrap_or_else(|| oid.to_string()).into()
            }
            _ => Value::Null,
        }
    }

    fn name_of(&self, names: Names<'_, '_>, oid: Oid, ty: Type) -> Option<String> {
        Some(match ty {
            Type::Regclass => names.shortest(names.class(oid)?),
            Type::Regnamespace => quote_identifier(names.schema_name(oid)?).into(),
            Type::Regrole => quote_identifier(self.role_name(oid)?).into(),
            Type::Regtype if let Some(pseudo) = DeclaredType::pseudo(oid) => pseudo.name(),
            Type::Regtype if let Some(name) = names.spell_row_type(oid) => name,
            Type::Regtype => names.with_type_names(&names.type_of(oid)?.to_string()),
            Type::Regproc if let Some(own) = names.catalog.routine(oid) => names.routine_name(own),
            _ if let Some(own) = names.catalog.routine(oid) => names.routine_signature(own),
            Type::Regproc => builtin::procedure(oid)?.name.clone(),
            _ => builtin::procedure(oid)?.signature(),
        })
    }

    pub(super) fn oid_named(&self, text: &str, ty: Type) -> Result<Oid> {
        match ty {
            Type::Regrole if number(text).is_none() => self.role_named(&lone_name(text)?),
            _ => self.names().oid_named(text, ty),
        }
    }
}

fn read_all(
    value: &Value,
    from: Type,
    to: Type,
    settings: &Settings,
    find: impl Fn(&str, Type) -> Result<Oid>,
) -> Result<Value> {
    let ty = to.element().unwrap_or(to);
    let texts = cast::cast(value.clone(), from, texts_like(to), settings)?;
    let read = |value: &Value| value.as_str().map(|text| find(text, ty)).transpose();
    let Some(array) = texts.as_array() else { return Ok(read(&texts)?.into()) };
    let oids = array.items.iter().map(|item| Ok(read(item)?.into()));
    Ok(Value::array_from(array.lower_bound, ty, oids.collect::<Result<_>>()?))
}

impl Catalog {
    /// Reads a field of a row. No search path reaches here, so names must be as a dump has them.
    pub(super) fn read_qualified(
        &self,
        text: &Value,
        to: Type,
        settings: &Settings,
    ) -> Result<Value> {
        read_all(text, Type::Text, to, settings, |name, ty| {
            let found = match ty {
                Type::Regrole if number(name).is_none() => {
                    self.roles().named(&lone_name(name)?, "")
                }
                _ => Names::of_stored_text(self, &[]).oid_named(name, ty).ok(),
            };
            found.ok_or_else(|| {
                Error::unsupported(format!("finding \"{name}\" for a field of a row"))
                    .with_hint(format!("Give its schema, or cast the field to {ty}."))
            })
        })
    }
}

impl Names<'_, '_> {
    /// Reads a number, or a name as it would be written in SQL. Only a session knows its roles.
    pub fn oid_named(self, text: &str, ty: Type) -> Result<Oid> {
        match (number(text), ty) {
            (Some(oid), _) => Ok(oid),
            (None, Type::Regclass) => self.written(text).map(Class::oid),
            (None, Type::Regnamespace) => self.require_schema(&lone_name(text)?),
            (None, Type::Regtype) => self.type_named(text),
            (None, _) => self.procedure_named(text, ty),
        }
    }

    fn type_named(self, text: &str) -> Result<Oid> {
        if let Some(pseudo) =
            lone_name(text).ok().and_then(|name| DeclaredType::pseudo_named(&name))
        {
            return Ok(Oid(pseudo.oid()));
        }
        let statement = rookery_syntax::parse(&format!("SELECT CAST(NULL AS {text})"));
        let tree = statement.as_ref().ok().and_then(|statement| statement.tree.as_ref());
        if let Some(NodeEnum::SelectStmt(select)) = tree
            && let [target] = tree::each!(ResTarget in select.target_list).collect::<Vec<_>>()[..]
            && let Some(NodeEnum::TypeCast(cast)) = tree::inner(&target.val)
        {
            let name = tree::given(cast.type_name.as_ref())?;
            if let Some(domain) = Binder::new(self, &[]).domain_at(name) {
                return Ok(domain.oid);
            }
            let found = Binder::new(self, &[]).type_name(name).map(|(ty, _)| Oid(ty.oid()));
            let of_rows = |error| {
                let ty = self.row_type_at(&tree::names(&name.names), !name.array_bounds.is_empty());
                ty.map(RowType::oid).ok_or(error)
            };
            return found.or_else(of_rows).map_err(|mut error| {
                error.position = None;
                error
            });
        }
        Err(Error::new(SqlState::SYNTAX_ERROR, format!("invalid type name \"{text}\"")))
    }

    fn procedure_named(self, text: &str, ty: Type) -> Result<Oid> {
        let (name, wanted) =
            match text.trim().strip_suffix(')').and_then(|rest| rest.split_once('(')) {
                Some((name, list)) if ty == Type::Regprocedure => {
                    let written = list.split(',').filter(|item| !item.trim().is_empty());
                    let types = written.map(|item| self.type_named(item));
                    (name, Some(types.collect::<Result<Vec<_>>>()?))
                }
                None if ty == Type::Regprocedure => {
                    let message =
                        format!("expected a name and types in parentheses, not \"{text}\"");
                    return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
                }
                _ => (text, None),
            };
        let path = split_name(name)?;
        if let [schema, _] = &path[..] {
            self.require_schema(schema)?;
        }
        let name = path.strip_prefix(&["pg_catalog".to_owned()]).unwrap_or(&path);
        let takes = |types: &[DeclaredType]| {
            wanted
                .as_ref()
                .is_none_or(|all| all.iter().map(|ty| ty.0).eq(types.iter().map(|ty| ty.oid())))
        };
        let built_in = PROCEDURES.iter().filter(|one| {
            name == [&*one.name] && takes(&one.parameters) && one.exists_in(self.catalog)
        });
        let mut own = self.routines_at(&Vec::from_iter(path.iter().map(String::as_str)));
        own.retain(|one| takes(&Vec::from_iter(one.inputs().map(|it| it.ty))));
        own.dedup_by(|later, earlier| later.has_inputs(earlier.inputs().map(|it| it.ty)));
        let mut found = built_in.map(|one| one.oid).chain(own.iter().map(|one| one.oid));
        match (found.next(), found.next()) {
            (Some(only), None) => Ok(only),
            (None, _) if matches!(name, [name] if absent::includes_function(name)) => {
                Err(Error::unsupported(format!("the function {text}")))
            }
            (None, _) => Err(Error::new(
                SqlState::UNDEFINED_FUNCTION,
                format!("function \"{text}\" does not exist"),
            )),
            _ => Err(Error::new(
                SqlState::AMBIGUOUS_FUNCTION,
                format!("more than one function named \"{text}\""),
            )),
        }
    }
}

fn number(text: &str) -> Option<Oid> {
    if text == "-" { Some(Oid(0)) } else { text.parse().ok().map(Oid) }
}

fn lone_name(text: &str) -> Result<String> {
    match <[String; 1]>::try_from(split_name(text)?) {
        Ok([name]) => Ok(name),
        Err(_) => Err(Error::new(SqlState::INVALID_NAME, "invalid name syntax")),
    }
}
