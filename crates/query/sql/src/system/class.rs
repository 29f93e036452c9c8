//! One view of every relation, the tenant's own and the built-in, and how names find them.

use std::borrow::Cow;
use std::sync::Arc;

use rookery_function::quote_identifier;
use rookery_kv::ColumnId;
use rookery_runtime::format::Format;
use rookery_value::{Error, Result, SqlState, Type, Typmod, text};

use super::{FIRST_VIEW, PG_CATALOG, SCHEMAS, SystemTable, TABLES, builtin, spelling};
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{
    Catalog, Column, ColumnDefault, Entry, Index, Lookups, Oid, PartSource, Relation, Roles, Table,
    UNRECORDED, View, ViewColumn, is_temporary, unaliased,
};

/// What `pg_class` has a row for.
#[derive(Clone, Copy)]
pub enum Class<'a> {
    Own(Relation<'a>),
    System(&'static SystemTable),
}

/// A column of any relation.
pub(super) struct Attribute<'a> {
    pub number: i16,
    pub name: Cow<'a, str>,
    pub ty: Type,
    pub typmod: Typmod,
    pub not_null: bool,
    pub default: Option<&'a ColumnDefault>,
    pub comment: Option<&'a str>,
    pub collation: Option<String>,
    pub domain: Option<Oid>,
}

/// What names mean to a session.
#[derive(Clone, Copy)]
pub struct Names<'a, 'p> {
    pub catalog: &'a Catalog,
    pub search_path: &'p [String],
    pub lookups: &'p Lookups,
    /// What a name of three parts must begin with. Text that the catalog keeps was checked when it was
    /// written, and its database may have had another name then.
    pub database: Option<&'p str>,
    /// The one in force, which decides what may be named at all.
    pub format: Format,
    /// It finds nothing in a schema that it may not use.
    pub role: Oid,
    /// Built-in functions and types come first wherever the path has `pg_catalog`, as they do in stored text.
    pub has_catalog_first: bool,
}

impl<'a> Class<'a> {
    pub fn oid(self) -> Oid {
        match self {
            Class::Own(relation) => relation.oid(),
            Class::System(table) => table.oid,
        }
    }

    pub fn schema(self) -> Oid {
        match self {
            Class::Own(relation) => relation.schema(),
            Class::System(table) => table.schema(),
        }
    }

    pub(super) fn name(self) -> &'a str {
        match self {
            Class::Own(relation) => relation.name(),
            Class::System(table) => table.name,
        }
    }

    pub(super) fn owner(self, catalog: &Catalog) -> Oid {
        if let Class::Own(own) = self { catalog.owner(own.entry()) } else { Roles::OPERATOR }
    }

    /// `pg_class.relkind`.
    pub(super) fn kind(self) -> &'static str {
        match self {
            Class::Own(Relation::Table(table)) if table.materialized.is_some() => "m",
            Class::Own(Relation::Table(table)) if table.is_partitioned() => "p",
            Class::Own(Relation::Index(table, _)) if table.is_partitioned() => "I",
            Class::Own(Relation::Table(_)) => "r",
            Class::Own(Relation::Index(..)) => "i",
            Class::Own(Relation::Sequence(_)) => "S",
            Class::Own(Relation::Composite(_)) => "c",
            Class::System(table) if table.oid < FIRST_VIEW => "r",
            Class::Own(Relation::View(_)) | Class::System(_) => "v",
        }
    }

    pub(super) fn as_table(self) -> Option<&'a Table> {
        if let Class::Own(Relation::Table(table)) = self { Some(table) } else { None }
    }

    pub(super) fn as_view(self) -> Option<&'a Arc<View>> {
        if let Class::Own(relation) = self { relation.view() } else { None }
    }

    pub(super) fn comment(self) -> Option<&'a str> {
        match self {
            Class::Own(Relation::Table(table)) => table.comment.as_deref(),
            Class::Own(Relation::Index(_, index)) => index.comment.as_deref(),
            Class::Own(Relation::Sequence(sequence)) => sequence.comment.as_deref(),
            Class::Own(Relation::View(view)) => view.comment.as_deref(),
            // That of a composite type is the type's.
            Class::System(_) | Class::Own(Relation::Composite(_)) => None,
        }
    }

    /// [`Class::attributes`], with the collations of a view's, for which its query must be bound.
    pub(super) fn collated_attributes(self, context: &Context<'_>) -> Vec<Attribute<'a>> {
        let mut attributes = self.attributes(context);
        if let Class::Own(Relation::View(view)) = self
            && (attributes.iter().any(|it| it.collation_oid(context) != 0)
                || context.catalog().domains().next().is_some())
        {
            let outputs = Binder::new(context.names(), &[]).view_outputs(view);
            for (attribute, output) in attributes.iter_mut().zip(outputs.unwrap_or_default()) {
                attribute.collation =
                    output.expr.own_collation(context.catalog()).map(String::from);
                attribute.domain = output.expr.domain();
            }
        }
        attributes
    }

    /// Its live columns.
    pub(super) fn attributes(self, context: &Context<'_>) -> Vec<Attribute<'a>> {
        let unnumbered: Vec<_> = match self {
            Class::Own(Relation::Table(table)) => {
                return table.columns.iter().map(Attribute::of).collect();
            }
            Class::Own(Relation::Index(table, index)) => index_attributes(context, table, index),
            Class::Own(Relation::Sequence(_)) => {
                let columns = [
                    ("last_value", Type::Int8),
                    ("log_cnt", Type::Int8),
                    ("is_called", Type::Bool),
                ];
                columns
                    .map(|(name, ty)| Attribute { not_null: true, ..Attribute::plain(name, ty) })
                    .into()
            }
            Class::Own(Relation::View(view)) => {
                view.columns.iter().map(Attribute::of_view).collect()
            }
            Class::Own(Relation::Composite(own)) => {
                own.columns.iter().map(Attribute::of_view).collect()
            }
            Class::System(table) => {
                table.columns.iter().map(|c| Attribute::plain(c.name, c.ty)).collect()
            }
        };
        unnumbered.into_iter().zip(1..).map(|(rest, number)| Attribute { number, ..rest }).collect()
    }
}

fn index_attributes<'a>(
    context: &Context<'_>,
    table: &'a Arc<Table>,
    index: &'a Index,
) -> Vec<Attribute<'a>> {
    let stored = |id: ColumnId| {
        let column = table.column(id);
        Attribute {
            typmod: column.typmod,
            collation: column.collation.clone(),
            domain: column.domain,
            ..Attribute::plain(&*column.name, column.ty)
        }
    };
    let parts = index.parts.iter().map(|part| {
        let own = match &part.source {
            PartSource::Column(id) => stored(*id),
            PartSource::Expression(formula) => spelling::as_attribute(context, table, formula),
        };
        Attribute { collation: part.collation.clone().or(own.collation), ..own }
    });
    parts.chain(index.include.iter().copied().map(stored)).collect()
}

impl<'a> Attribute<'a> {
    pub fn plain(name: impl Into<Cow<'a, str>>, ty: Type) -> Attribute<'a> {
        let (name, typmod) = (name.into(), Typmod::NONE);
        Attribute {
            number: 0,
            name,
            ty,
            typmod,
            not_null: false,
            default: None,
            comment: None,
            collation: None,
            domain: None,
        }
    }

    pub fn of(column: &'a Column) -> Attribute<'a> {
        Attribute {
            domain: column.domain,
            number: number(column.id),
            typmod: column.typmod,
            not_null: column.not_null,
            default: column.default.as_ref(),
            collation: column.collation.clone(),
            comment: column.comment.as_deref(),
            ..Attribute::plain(&*column.name, column.ty)
        }
    }

    fn of_view(column: &'a ViewColumn) -> Attribute<'a> {
        Attribute {
            typmod: column.typmod,
            comment: column.comment.as_deref(),
            ..Attribute::plain(&*column.name, column.ty)
        }
    }

    pub fn collation_oid(&self, context: &Context<'_>) -> u32 {
        self.collation
            .as_ref()
            .and_then(|it| Some(context.catalog().collation_named(it, &UNRECORDED)?.0))
            .unwrap_or(builtin::Layout::of(self.ty).collation)
    }

    /// Its default or its generating expression, as `pg_get_expr` takes it.
    pub fn stored_default(&self) -> Option<String> {
        match self.default? {
            ColumnDefault::Expression(formula) | ColumnDefault::Generated(formula) => {
                Some(spelling::stored_with(&formula.sql, (self.ty, self.typmod)))
            }
            ColumnDefault::Sequence(oid) => {
                Some(spelling::stored(&format!("nextval('{}')", oid.0), self.ty))
            }
            ColumnDefault::Identity { .. } => None,
        }
    }
}

/// `pg_attribute.attnum`. A table has at most 1600 columns.
pub(super) fn number(id: ColumnId) -> i16 {
    id.0 as i16
}

impl Context<'_> {
    pub(crate) fn names(&self) -> Names<'_, '_> {
        Names {
            catalog: self.catalog(),
            search_path: self.search_path(),
            lookups: &self.state.lookups,
            database: Some(self.session.database()),
            format: self.session.format(),
            role: self.role(),
            has_catalog_first: false,
        }
    }
}

impl<'a, 'p> Names<'a, 'p> {
    /// For text that the catalog keeps, whose lookups nobody needs to lock.
    pub fn of_stored_text(catalog: &'a Catalog, search_path: &'p [String]) -> Names<'a, 'p> {
        Names {
            catalog,
            search_path,
            lookups: &UNRECORDED,
            database: None,
            format: Format::NEWEST,
            has_catalog_first: true,
            role: Roles::OWNER,
        }
    }

    /// Refuses what a node of an earlier release could not read, for as long as there may be one.
    pub fn require_format(self, format: Format, feature: &str) -> Result<()> {
        if self.format < format {
            return Err(Error::unsupported(format!(
                "before the cluster's upgrade is finished, {feature}"
            ))
            .with_hint("Its operator finishes it with `rookery fleet upgrade`."));
        }
        Ok(())
    }

    pub fn is_of_stored_text(self) -> bool {
        self.database.is_none()
    }

    pub fn refuse_other_database(self, path: &[&str]) -> Result<()> {
        match (path, self.database) {
            (&[named, _, _], Some(own)) if !named.is_empty() && named != own => {
                let path = path.join(".");
                let message = format!("cross-database references are not implemented: \"{path}\"");
                Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message))
            }
            _ => Ok(()),
        }
    }

    /// The symbol of the operator that a dotted name stands for. All are in `pg_catalog`, or in an extension's schema.
    pub fn operator<'s>(self, path: &[&'s str]) -> Result<Option<&'s str>> {
        self.refuse_other_database(path)?;
        // An earlier build may have stored text that names another schema.
        if let [.., schema, symbol] = *path
            && schema != "pg_catalog"
            && !self.is_of_stored_text()
        {
            let oid = self.require_schema(schema)?;
            if !self.catalog.extensions().any(|extension| extension.schema == oid) {
                let message = format!("operator does not exist: {schema}.{symbol}");
                return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
            }
        }
        Ok(path.last().copied())
    }

    /// Looks a name up in `schema`, or along the search path if `schema` is empty.
    pub fn resolve(self, schema: &str, name: &str) -> Result<Class<'a>> {
        self.require_usage(schema)?;
        let found = match schema {
            "" => self.searched().find_map(|schema| self.find_in(schema, name)),
            _ => self.find_in(schema, name),
        };
        let missing = || {
            super::refusal(schema, name).map_or_else(
                || self.catalog.resolve(&[], schema, name, &UNRECORDED).map(Class::Own),
                Err,
            )
        };
        found.map_or_else(missing, Ok)
    }

    /// The search path, which begins with the temporary schema and `pg_catalog` unless it names them.
    fn searched(self) -> impl Iterator<Item = &'p str> {
        let (first, rest) = self.search_path.split_at(self.implied_temporary().len());
        let named = rest.iter().map(String::as_str);
        let implicit = Some("pg_catalog").filter(|own| !named.clone().any(|name| name == *own));
        first.iter().map(String::as_str).chain(implicit).chain(named)
    }

    /// The session's temporary schema, if it has one that the setting gives no place.
    pub(super) fn implied_temporary(self) -> &'p [String] {
        let is_implied = self.search_path.first().is_some_and(|it| is_temporary(it))
            && !self.search_path.iter().any(|it| it == "pg_temp");
        &self.search_path[..usize::from(is_implied)]
    }

    /// Those of the search path that exist, with or without one that it only implies.
    pub(super) fn schemas_searched(self, implicit: bool) -> impl Iterator<Item = &'p str> {
        let names = move |schema: &str| self.search_path.iter().any(|name| name == schema);
        self.searched().filter(move |&name| match name {
            "pg_temp" => false,
            _ if is_temporary(name) && names("pg_temp") => {
                self.schema_named(name).is_some() || self.search_path[0] == name
            }
            _ => {
                self.usable_schema(name).is_some()
                    && (implicit || !is_temporary(name) && names(name))
            }
        })
    }

    fn find_in(self, schema: &str, name: &str) -> Option<Class<'a>> {
        match self.usable_schema(schema)? {
            schema if is_system_schema(schema) => TABLES
                .iter()
                .find(|table| table.name == name && table.schema() == schema)
                .map(Class::System),
            schema => self.catalog.relation_in(schema, name, self.lookups).map(Class::Own),
        }
    }

    pub(super) fn class(self, oid: Oid) -> Option<Class<'a>> {
        match TABLES.binary_search_by_key(&oid, |table| table.oid) {
            Ok(position) => Some(Class::System(&TABLES[position])),
            Err(_) => self.catalog.relation(oid).map(Class::Own),
        }
    }

    pub fn schema_named(self, name: &str) -> Option<Oid> {
        let system = SCHEMAS.iter().find(|schema| schema.1 == name);
        system
            .map(|schema| schema.0)
            .or_else(|| self.catalog.schema_named(unaliased(self.search_path, name), self.lookups))
    }

    /// It passes a schema that does not exist.
    pub fn require_usage(self, name: &str) -> Result<()> {
        let schema = (self.role != Roles::OWNER && !name.is_empty())
            .then(|| self.schema_named(name))
            .flatten();
        let schema = schema.filter(|&it| !is_system_schema(it));
        schema.map_or(Ok(()), |it| {
            self.catalog.require(self.role, it, crate::catalog::privilege::USAGE)
        })
    }

    pub(super) fn usable_schema(self, name: &str) -> Option<Oid> {
        self.schema_named(name).filter(|_| self.require_usage(name).is_ok())
    }

    pub fn require_schema(self, name: &str) -> Result<Oid> {
        self.schema_named(name).map_or_else(|| self.catalog.require_schema(name, self.lookups), Ok)
    }

    /// The oid, name and comment of each.
    pub(super) fn schemas(self) -> impl Iterator<Item = (Oid, &'a str, Option<&'a str>)> {
        let own = self.catalog.schemas().map(|one| (one.oid, &*one.name, one.comment.as_deref()));
        let comment = |oid| (oid == PG_CATALOG).then_some("system catalog schema");
        SCHEMAS.into_iter().map(move |(oid, name)| (oid, name, comment(oid))).chain(own)
    }

    pub(super) fn schema_name(self, oid: Oid) -> Option<&'a str> {
        match self.catalog.entry(oid) {
            Some(Entry::Schema(schema)) => Some(&schema.name),
            _ => SCHEMAS.iter().find(|schema| schema.0 == oid).map(|schema| schema.1),
        }
    }

    pub(super) fn is_temporary(self, schema: Oid) -> bool {
        self.schema_name(schema).is_some_and(is_temporary)
    }

    /// Whether it holds another session's temporary relations.
    pub(super) fn is_foreign(self, schema: Oid) -> bool {
        self.is_temporary(schema) && self.schema_named("pg_temp") != Some(schema)
    }

    /// What one session keeps in its temporary relations is not for another.
    pub fn refuse_foreign(self, relation: Relation<'_>) -> Result<()> {
        if self.is_foreign(relation.schema()) {
            let message = "cannot access temporary relations of other sessions";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok(())
    }

    pub(super) fn is_visible(self, class: Class<'_>) -> bool {
        self.resolve("", class.name()).is_ok_and(|found| found.oid() == class.oid())
    }

    pub(super) fn qualified(self, class: Class<'_>) -> String {
        let schema = self.schema_name(class.schema()).unwrap_or_default();
        format!("{}.{}", quote_identifier(schema), quote_identifier(class.name()))
    }

    /// The shortest name that finds it.
    pub(super) fn shortest(self, class: Class<'_>) -> String {
        if self.is_visible(class) {
            quote_identifier(class.name()).into()
        } else {
            self.qualified(class)
        }
    }

    /// The relation that `text` names, written as it would be in SQL.
    pub(super) fn written(self, text: &str) -> Result<Class<'a>> {
        let path = split_name(text)?;
        self.refuse_other_database(&Vec::from_iter(path.iter().map(String::as_str)))?;
        match &path[..] {
            [name] => self.resolve("", name),
            [schema, name] | [_, schema, name] => {
                self.require_schema(schema).and_then(|_| self.resolve(schema, name))
            }
            _ => {
                let message = format!("improper relation name (too many dotted names): {text}");
                Err(Error::new(SqlState::SYNTAX_ERROR, message))
            }
        }
    }
}

pub fn is_system_schema(oid: Oid) -> bool {
    SCHEMAS.iter().any(|schema| schema.0 == oid)
}

/// The parts of a dotted name, unquoted or folded to lower case, and cut as identifiers are.
pub fn split_name(text: &str) -> Result<Vec<String>> {
    let invalid = || Err(Error::new(SqlState::INVALID_NAME, "invalid name syntax"));
    let (mut parts, mut part, mut quoted) = (Vec::new(), String::new(), false);
    let mut characters = text.trim().chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            '"' if quoted && characters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' => quoted = !quoted,
            _ if quoted => part.push(character),
            '.' if !part.is_empty() => parts.push(std::mem::take(&mut part)),
            _ if character == '.' || character.is_whitespace() => return invalid(),
            _ => part.push(character.to_ascii_lowercase()),
        }
    }
    if quoted || part.is_empty() {
        return invalid();
    }
    parts.push(part);
    Ok(parts.iter().map(|part| text::as_name(part).to_owned()).collect())
}
