//! A view's query, in the names of today.
//!
//! It is kept as it was written, and its sources may since have been renamed, or have gained, lost or
//! renamed columns. Binding it tells where the text depends on that. Each source then gets its old
//! names back as aliases, and each `*` is written out. So a source stays the table that it is, whose
//! key can be grouped by, whose whole row has all its columns, and which can be written through the view.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rookery_function::quote_identifier;
use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, NodeEnum, a_const};
use rookery_value::{Error, Result};

use super::class::{Class, Names};
use super::definition::list;
use super::spelling::name_oids;
use crate::Context;
use crate::bind::{Binder, Mention};
use crate::catalog::{Oid, Relation, View, ViewSource, unaliased};
use crate::ddl::formula::{self, dotted_name_at};
use crate::tree::{self, each};

/// How a source gets the columns that it had.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Means {
    Aliases,
    /// For the few texts that count columns by their places.
    Subquery,
}

pub fn restated(context: &Context<'_>, view: &View) -> Result<String> {
    let mentions = Binder::new(context.names(), &[]).mentions(view)?;
    let is_positional = mentions.values().any(|mention| matches!(mention, Mention::Positional));
    let restate =
        |means| Restater { names: context.names(), view, means, mentions: &mentions }.text();
    let attempt = |means| finished(context, view, restate(means)?);
    let first = if is_positional { Means::Subquery } else { Means::Aliases };
    attempt(first).or_else(|_| attempt(Means::Subquery)).map_err(|error| {
        Error::unsupported(format!("restating the view \"{}\" ({})", view.name, error.message))
    })
}

struct Restater<'a> {
    names: Names<'a, 'a>,
    view: &'a View,
    means: Means,
    mentions: &'a BTreeMap<usize, Mention>,
}

impl Restater<'_> {
    fn text(&self) -> Result<String> {
        let (view, mut sql) = (self.view, self.view.sql.clone());
        let (mut taken, mut edits) = (self.words(), Vec::<(Range<usize>, String)>::new());
        let mut aliased = BTreeSet::new();
        for (&start, mention) in self.mentions {
            if let Mention::Source { oid, alias, columns } = mention {
                let (name, suffix) = self.source(*oid, alias.as_deref(), columns, &mut taken)?;
                aliased.extend((alias.is_none() && !suffix.is_empty()).then_some(*oid));
                edits.push((source_at(&sql, start, alias.is_some()), name + &suffix));
            }
        }
        let has_grown = view.sources.iter().any(|source| {
            let is_new =
                |column: &(ColumnId, &str)| source.columns.iter().all(|it| it.0 != column.0);
            self.names
                .catalog
                .relation(source.oid)
                .is_some_and(|it| columns_of(it).iter().any(is_new))
        });
        for (&start, mention) in self.mentions {
            let Mention::Reference { path, stands_for, .. } = mention else { continue };
            let place = dotted_name_at(&sql, start);
            let is_star = sql[place.end..].starts_with('*')
                && (place.is_empty() || sql[..place.end].ends_with('.'));
            match (stands_for, &path[..]) {
                (Some(columns), _) if has_grown && self.means == Means::Aliases => {
                    edits.push((start..place.end + "*".len(), columns.join(", ")));
                }
                (_, [.., schema, table]) if is_star => {
                    edits.extend(self.qualifier(schema, table, &aliased).map(|it| (place, it)));
                }
                (_, [.., schema, table, column]) => {
                    let qualifier = self.qualifier(schema, table, &aliased);
                    edits.extend(qualifier.map(|it| (place, it + &quote_identifier(column))));
                }
                _ => {}
            }
        }
        edits.sort_by_key(|edit| edit.0.start);
        edits.into_iter().rev().for_each(|(place, text)| sql.replace_range(place, &text));
        Ok(sql)
    }

    /// What `schema.table.` has become.
    fn qualifier(&self, schema: &str, table: &str, aliased: &BTreeSet<Oid>) -> Option<String> {
        let schema = unaliased(&self.view.search_path, schema);
        let source = self.view.sources.iter().find(|it| it.schema == schema && it.name == table)?;
        Some(match aliased.contains(&source.oid) {
            true => format!("{}.", quote_identifier(table)),
            false => format!("{}.", self.names.qualified(self.names.class(source.oid)?)),
        })
    }

    /// The names that a new column must not have, lest it be taken for something that the text means.
    fn words(&self) -> BTreeSet<String> {
        let words = self.view.sql.split(|c: char| !is_of_word(c));
        let columns = self.view.sources.iter().flat_map(|source| &source.columns);
        words.map(String::from).chain(columns.map(|column| column.1.clone())).collect()
    }

    /// What to select from in place of a source, and its alias if it needs one. `then` has what this
    /// mention of it calls its columns.
    fn source(
        &self,
        oid: Oid,
        alias: Option<&str>,
        then: &[String],
        taken: &mut BTreeSet<String>,
    ) -> Result<(String, String)> {
        let relation = tree::given(self.names.catalog.relation(oid))?;
        let ViewSource { name: old_name, columns: ids, .. } =
            tree::given(self.view.sources.iter().find(|source| source.oid == oid))?;
        // A WITH query of the same name would hide it.
        let name = match self.view.sql.contains("WITH ") {
            true => self.names.qualified(Class::Own(relation)),
            false => self.names.shortest(Class::Own(relation)),
        };
        let (now, called) = (columns_of(relation), quote_identifier(alias.unwrap_or(old_name)));
        let then: BTreeMap<_, _> = ids.iter().map(|column| column.0).zip(then).collect();
        if self.means == Means::Subquery
            && !now.iter().copied().eq(then.iter().map(|it| (*it.0, &***it.1)))
        {
            let is_its_row = |mention: &Mention| {
                matches!(mention, Mention::Reference { path, is_row: true, .. }
                    if path.last().is_some_and(|last| last == alias.unwrap_or(old_name)))
            };
            if self.mentions.values().any(is_its_row) {
                return Err(Error::internal("a whole row would lack its newer columns"));
            }
            let columns = then.iter().map(|(id, then)| {
                let found = now.iter().find(|column| column.0 == *id);
                let value = found.map_or("NULL".into(), |column| quote_identifier(column.1));
                format!("{value} AS {}", quote_identifier(then))
            });
            let columns = columns.collect::<Vec<_>>().join(", ");
            return Ok((format!("(SELECT {columns} FROM {name})"), format!(" {called}")));
        }
        let is_natural = self.view.sql.contains("NATURAL ");
        let mut wanted = Vec::new();
        for &(id, own) in &now {
            let is_harmless = !is_natural && own.chars().all(is_of_word) && !taken.contains(own);
            wanted.push(match then.get(&id) {
                Some(then) => then.to_string(),
                None if is_harmless => own.to_owned(),
                None => {
                    let mut names = (taken.len()..).map(|number| format!("unused_{number}"));
                    tree::given(names.find(|name| taken.insert(name.clone())))?
                }
            });
        }
        let listed = now.iter().zip(&wanted).rposition(|(now, wanted)| now.1 != wanted);
        Ok(match listed {
            Some(last) => {
                (name, format!(" {called}({})", list(wanted[..=last].iter().map(|it| &**it))))
            }
            None if alias.is_some() || relation.name() != old_name => (name, format!(" {called}")),
            None => (name, String::new()),
        })
    }
}

fn is_of_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Those of a view are numbered from one.
fn columns_of(relation: Relation<'_>) -> Vec<(ColumnId, &str)> {
    match relation {
        Relation::Table(table) => table.columns.iter().map(|it| (it.id, &*it.name)).collect(),
        Relation::View(view) => {
            (1..).map(ColumnId).zip(view.columns.iter().map(|it| &*it.name)).collect()
        }
        Relation::Index(..) | Relation::Sequence(_) => Vec::new(),
    }
}

/// The extent of `name alias(columns)`, as the deparser writes it.
fn source_at(sql: &str, start: usize, has_alias: bool) -> Range<usize> {
    let mut end = dotted_name_at(sql, start).end;
    if has_alias {
        end = dotted_name_at(sql, end + " ".len()).end;
        let mut separator = "(";
        while sql[end..].starts_with(separator) {
            (end, separator) = (dotted_name_at(sql, end + separator.len()).end, ", ");
        }
        end += if separator == "(" { 0 } else { ")".len() };
    }
    start..end
}

/// Checks a restated query against the catalog of today, and gives it the view's names for its columns.
fn finished(context: &Context<'_>, view: &View, mut sql: String) -> Result<String> {
    let statement = rookery_syntax::parse(&sql)?;
    let mut binder = Binder::new(context.names(), &[]);
    let outputs = binder.query(formula::select_in(&statement)?, &[])?.outputs;
    let bound = binder.finish()?;
    let has_its_sources = view.sources.iter().all(|source| {
        let relation = context.catalog().relation(source.oid);
        relation.is_some_and(|relation| bound.relations.contains(&relation.entry()))
    });
    if !has_its_sources
        || !outputs.iter().map(|it| it.expr.ty).eq(view.columns.iter().map(|it| it.ty))
    {
        return Err(Error::internal("it would be another query"));
    }
    name_oids(context, &mut sql, bound.relative_literals)?;
    let found: Vec<_> = outputs.iter().map(|output| &*output.name).collect();
    let wanted: Vec<_> = view.columns.iter().map(|column| &*column.name).collect();
    if found == wanted {
        return Ok(sql);
    }
    match renamed(formula::select_in(&*rookery_syntax::parse(&sql)?)?, &found, &wanted) {
        Some(select) => formula::restate(select),
        None => {
            let name = quote_identifier(&view.name);
            Ok(format!("SELECT * FROM ({sql}) {name}({})", list(wanted.into_iter())))
        }
    }
}

/// A query with other names for its outputs, if it is plain enough to be written through. A subquery
/// around it would end that.
fn renamed(select: &ast::SelectStmt, old: &[&str], new: &[&str]) -> Option<ast::SelectStmt> {
    if !select.group_clause.is_empty() || !select.distinct_clause.is_empty() {
        return None;
    }
    let mut select = select.clone();
    let is_star = |target: &ast::ResTarget| match tree::inner(&target.val) {
        Some(NodeEnum::ColumnRef(reference)) => crate::bind::is_star(reference),
        _ => false,
    };
    if each!(ResTarget in select.target_list).map(|it| is_star(it)).eq([true])
        && select.from_clause.len() == 1
        && each!(RangeVar in select.from_clause).count() == 1
    {
        select.target_list =
            tree::select_of(old.iter().map(|name| tree::column_ref(name))).target_list;
    }
    if select.target_list.len() != new.len() {
        return None;
    }
    for (target, name) in select.target_list.iter_mut().zip(new) {
        match &mut target.node {
            Some(NodeEnum::ResTarget(target)) if !is_star(target) => target.name = name.to_string(),
            _ => return None,
        }
    }
    for key in &mut select.sort_clause {
        let Some(NodeEnum::SortBy(key)) = &mut key.node else { continue };
        let Some(NodeEnum::ColumnRef(reference)) = tree::inner(&key.node) else { continue };
        let [name] = tree::names(&reference.fields)[..] else { continue };
        match old.iter().position(|output| *output == name) {
            Some(at) => {
                let val = Some(a_const::Val::Ival(ast::Integer { ival: at as i32 + 1 }));
                key.node.as_mut()?.node =
                    Some(NodeEnum::AConst(ast::AConst { val, ..Default::default() }));
            }
            None if new.contains(&name) => return None,
            None => {}
        }
    }
    Some(select)
}
