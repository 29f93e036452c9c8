//! CREATE COLLATION, a database's locale, and the indexes that give a language's order.
//!
//! Every index keeps text by its bytes, which serves equality, uniqueness and `LIKE`, and depends on no library.
//! One with a part under an ICU collation also has a hidden *companion*, an ordinary index of that part's sort
//! keys, which serves ORDER BY and ranges. Companions are derived anew from each table that a statement has changed.

use std::sync::Arc;

use rookery_function::{SORT_KEY_VERSION, check_locale, quote_identifier};
use rookery_syntax::ast::{self, NodeEnum};
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use super::formula::quoted;
use super::job::Task;
use crate::bind::Clause;
use crate::catalog::{
    Catalog, DefinedCollation, Entry, Formula, Index, IndexPart, Method, Oid, PartSource, Table,
};
use crate::expr::Collation;
use crate::tree;

impl Editor<'_, '_> {
    pub fn create_collation(&mut self, create: &ast::DefineStmt) -> Result<()> {
        let path = tree::range_var(&tree::names(&create.defnames))?;
        let (schema, name) = (self.home_of(&path)?, path.relname);
        match self
            .catalog
            .collation_named(&name, self.lookups())
            .and_then(|it| self.catalog.collation(it))
        {
            Some(other) if other.schema == schema => {
                let error = Error::new(
                    SqlState::DUPLICATE_OBJECT,
                    format!("collation \"{name}\" already exists"),
                );
                return self.skip_if(create.if_not_exists, error);
            }
            None if !self.is_temporary(schema) => {}
            _ => return Err(Error::unsupported("a temporary collation, or two of one name,")),
        }
        self.catalog.require(self.role, schema, crate::catalog::privilege::CREATE)?;
        let (locale, oid) = (Some(self.locale_in(&create.definition)?), self.catalog.new_oid()?);
        self.permitted.insert(oid);
        self.put_collation(DefinedCollation { oid, schema, name, locale, comment: None });
        Ok(())
    }

    fn locale_in(&self, definition: &[ast::Node]) -> Result<String> {
        let (mut locale, mut is_icu) = (None, false);
        for option in tree::distinct_options(definition)? {
            let value = match tree::inner(&option.arg) {
                Some(NodeEnum::TypeName(name)) => tree::names(&name.names).pop().map(String::from),
                Some(NodeEnum::List(path)) => tree::names(&path.items).pop().map(String::from),
                _ => tree::option_text(option),
            };
            match &*option.defname {
                "from" if definition.len() == 1 => {
                    let model = self
                        .catalog
                        .require_collation(&value.unwrap_or_default(), self.lookups())?;
                    locale = self.catalog.locale(model).map(String::from);
                    is_icu = locale.is_some();
                }
                "locale" => locale = value,
                "provider" => is_icu = value.is_some_and(|it| it.eq_ignore_ascii_case("icu")),
                "deterministic" if !tree::option_flag(option)? => {
                    return Err(Error::unsupported("a nondeterministic collation")
                        .with_hint("The type citext ignores case."));
                }
                "deterministic" | "version" | "lc_collate" | "lc_ctype" => {}
                other => {
                    return Err(Error::new(
                        SqlState::SYNTAX_ERROR,
                        format!("collation attribute \"{other}\" not recognized"),
                    ));
                }
            }
        }
        if !is_icu {
            return Err(Error::unsupported("a collation whose provider is not icu"));
        }
        let locale = locale.ok_or_else(|| {
            Error::new(
                SqlState::INVALID_OBJECT_DEFINITION,
                "parameter \"locale\" must be specified",
            )
        })?;
        check_locale(&locale).map(|()| locale)
    }

    pub fn find_collation(&self, name: &str) -> Result<DefinedCollation> {
        let oid = self.catalog.require_collation(name, self.lookups())?;
        // Nothing records its users by oid.
        self.lookups().note_whole(&self.catalog);
        let own = self.catalog.collation(oid).filter(|_| oid >= Oid::FIRST_USER);
        own.map(|it| DefinedCollation::clone(it))
            .ok_or_else(|| crate::role::denied(format!("must be owner of collation {name}")))
    }

    pub fn put_collation(&mut self, collation: DefinedCollation) {
        self.catalog.put(Entry::Collation(Arc::new(collation)));
    }

    /// `ALTER DATABASE name SET rookery.locale = 'en-US'`.
    pub fn set_locale(&mut self, locale: String) -> Result<()> {
        self.lookups().note_whole(&self.catalog);
        if self.catalog.tables().next().is_some() {
            let message = "a database's locale can be set only while it has no tables";
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let locale = Some(locale).filter(|it| it != "C.UTF-8");
        match locale.as_deref() {
            Some("C") => {}
            tag => tag.map_or(Ok(()), check_locale)?,
        }
        let default =
            DefinedCollation::clone(tree::given(self.catalog.collation(Oid::DEFAULT_COLLATION))?);
        self.put_collation(DefinedCollation { locale, ..default });
        if self.has_extension("citext") { self.catalog.admit_citext() } else { Ok(()) }
    }

    pub(super) async fn derive_companions(&mut self, before: &Catalog) -> Result<()> {
        let is_changed = |it: &&Arc<Table>| before.entry(it.oid) != self.catalog.entry(it.oid);
        for table in Vec::from_iter(self.catalog.tables().filter(is_changed).cloned()) {
            self.sources.push(Oid::DEFAULT_COLLATION);
            let wanted =
                table.indexes.iter().filter_map(|it| self.companion(&table, it).transpose());
            let mut wanted = wanted.collect::<Result<Vec<_>>>()?;
            let is_like = |a: &Index, b: &Index| {
                (&a.name, &a.parts, &a.predicate) == (&b.name, &b.parts, &b.predicate)
            };
            let stays = |it: &Index| {
                it.sort_key_version.is_none() || wanted.iter().any(|new| is_like(it, new))
            };
            if !table.indexes.iter().all(stays) {
                self.change_table(table.oid, |table| table.indexes.retain(stays));
            }
            wanted.retain(|new| !table.indexes.iter().any(|it| is_like(it, new)));
            self.reserve_ids(2 * wanted.len() as u32).await?;
            let (jobs, is_rewritten) = (
                self.jobs.len(),
                self.jobs
                    .iter()
                    .any(|it| it.table == table.oid && matches!(it.task, Task::Rewrite { .. })),
            );
            wanted.into_iter().try_for_each(|it| {
                self.add_index(table.oid, Index { is_valid: !self.is_concurrent, ..it })
            })?;
            if is_rewritten {
                self.jobs.truncate(jobs);
            }
        }
        Ok(())
    }

    fn companion(&self, table: &Arc<Table>, index: &Index) -> Result<Option<Index>> {
        if index.method != Method::Btree
            || index.exclusion.is_some()
            || !index.is_valid
            || index.sort_key_version.is_some()
        {
            return Ok(None);
        }
        let mut binder = self.binder();
        let (row, mut parts) = (binder.add_table(table, None), index.parts.clone());
        for part in parts
            .iter_mut()
            .filter(|it| it.class.as_ref().is_none_or(|it| !it.ends_with("pattern_ops")))
        {
            let formula = match &part.source {
                PartSource::Expression(formula) => formula.clone(),
                &PartSource::Column(id) => Formula {
                    sql: quote_identifier(&table.column(id).name).into(),
                    columns: vec![id],
                    sequences: Vec::new(),
                },
            };
            let expr = binder.formula(&formula.sql, &row, Clause::Index)?;
            let named = part
                .collation
                .as_ref()
                .and_then(|it| self.catalog.collation_named(it, self.lookups()));
            let collation = named.map_or(expr.collation, Collation::new);
            if let Some(locale) = binder.locale_of(&[expr.collated(collation)])? {
                let sql = format!("pg_catalog._pg_sort_key({}, {})", formula.sql, quoted(locale));
                *part = IndexPart {
                    source: PartSource::Expression(Formula { sql, ..formula }),
                    collation: None,
                    class: None,
                    ..*part
                };
            }
        }
        Ok((parts != index.parts).then(|| Index {
            predicate: index.predicate.clone(),
            sort_key_version: Some(SORT_KEY_VERSION),
            ..Index::new(&format!("pg_sort_keys_{}", index.oid.0), parts)
        }))
    }
}
