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
use super::explicit::explicit;
use super::operator;
use super::spelling::name_oids;
use crate::Context;
use crate::bind::{Binder, Mention, Spread, Survey, Taken, Usage};
use crate::catalog::{Form, Relation, Routine, View, ViewSource};
use crate::ddl::formula::{self, dotted_name_at};
use crate::ddl::respell::Edits;
use crate::tree::{self, each};

/// How a source gets the columns that it had.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Means {
    /// Except for the few sources whose columns are counted by their places.
    Aliases,
    /// For a text with a `*` that cannot be written out, as when two columns have one name.
    Subquery,
}

pub fn restated(context: &Context<'_>, view: &View) -> Result<String> {
    let widened = with_wide_nullifs(context, view);
    let form = Form::Query(widened.as_ref().unwrap_or(view));
    let (view, Survey { mentions, .. }) = &surveyed(context, &form)?;
    let restate = |means| {
        Restater { names: context.names(), view, means, mentions }.text(Edits::to(&view.sql))
    };
    let attempt = |means| {
        finished(
            context,
            view,
            with_operators(context.names(), &Form::Query(view), restate(means)?)?,
        )
    };
    attempt(Means::Aliases).or_else(|_| attempt(Means::Subquery)).map_err(|error| {
        Error::unsupported(format!("restating the view \"{}\" ({})", view.name, error.message))
    })
}

/// With the casts that give a view of an earlier release its types, if it needs any.
fn with_wide_nullifs(context: &Context<'_>, view: &View) -> Option<View> {
    let (survey, mut edits) =
        (Survey::of_wide_nullifs(context.catalog(), view)?, Edits::to(&view.sql));
    for (start, usage) in survey.located() {
        if let (Usage::WideNullif(ty), [first, _]) = (usage, &edits.arguments(start)[..]) {
            edits.insert(first.start, "CAST(");
            edits.insert(first.end, format!(" AS {ty})"));
        }
    }
    Some(View { sql: edits.apply(), ..view.clone() })
}

/// One statement of a routine's body. `edit` deals with what it has that a view has not.
pub(super) fn restated_statement(
    context: &Context<'_>,
    routine: &Routine,
    stored: &View,
    edit: impl Fn(&View, &Survey, &mut Edits<'_>) -> Result<()>,
) -> Result<String> {
    let (view, survey) = &surveyed(context, &Form::Statement(routine, stored))?;
    let (names, renamed) = (context.names(), View { name: routine.name.clone(), ..stored.clone() });
    let form = &Form::Statement(routine, &renamed);
    let attempt = |means| {
        let mut edits = Edits::to(&view.sql);
        edit(view, survey, &mut edits)?;
        let sql = Restater { names, view, means, mentions: &survey.mentions }.text(edits)?;
        let mut sql = with_operators(names, form, sql)?;
        let mut binder =
            Binder::new(super::Names { has_catalog_first: true, ..names }, &[]).for_form(form);
        binder.statement(form, &sql)?;
        name_oids(context, &mut sql, binder.finish()?.relative_literals).map(|()| sql)
    };
    attempt(Means::Aliases).or_else(|_| attempt(Means::Subquery))
}

/// The text of a query or a statement, made [`explicit`], and what binding that shows.
fn surveyed(context: &Context<'_>, form: &Form<'_>) -> Result<(View, Survey)> {
    let view = tree::given(form.view())?;
    let sql = explicit(context.names(), form, &view.sql);
    let survey = Survey::of(context.catalog(), form, &sql);
    survey.outcome.clone().map(|()| (View { sql, ..view.clone() }, survey))
}

/// A query with the schema of each operator that the search path does not find.
fn with_operators(names: Names<'_, '_>, form: &Form<'_>, sql: String) -> Result<String> {
    let find = |sql: &str| {
        Binder::new(super::Names { has_catalog_first: true, ..names }, &[])
            .for_form(form)
            .extension_operators(|binder| binder.statement(form, sql))
    };
    if find(&sql)?.iter().all(|found| names.extension_prefix(found.extension).is_none()) {
        return Ok(sql);
    }
    let deparsed =
        formula::statement_text(tree::given(rookery_syntax::parse(&sql)?.tree.as_ref())?)?;
    operator::qualify(names, deparsed, find)
}

struct Restater<'a> {
    names: Names<'a, 'a>,
    view: &'a View,
    means: Means,
    mentions: &'a BTreeMap<usize, Mention>,
}

/// What takes the place of `table`, and of `schema.table`, in a reference to a source.
struct Qualifier {
    short: String,
    long: String,
}

impl Restater<'_> {
    fn text(&self, mut edits: Edits<'_>) -> Result<String> {
        let (view, sql, mut taken) = (self.view, &self.view.sql, self.words());
        let (mut qualifiers, mut lists) = (BTreeMap::new(), BTreeMap::<usize, Vec<_>>::new());
        for (&start, mention) in self.mentions {
            let Mention::Source { oid, alias, columns, taken: how, places } = mention else {
                continue;
            };
            let relation = tree::given(self.names.catalog.relation(*oid))?;
            let old = tree::given(view.sources.iter().find(|source| source.oid == *oid))?;
            let means = match how {
                Taken::ByName => self.means,
                // A subquery would hide its newer columns from its own row. Aliases show them in the
                // join's too, as a dump of PostgreSQL's does.
                Taken::ThroughJoin if self.has_row(start) => self.means,
                Taken::ThroughJoin | Taken::ByPlace => Means::Subquery,
            };
            let (name, aliases) = self.source(start, old, columns, means, &mut taken)?;
            if means == Means::Aliases && !places.listed.is_empty() {
                for (list, places) in lists_around(sql, start).into_iter().zip(&places.listed) {
                    lists.entry(list).or_default().extend(shifts(old, relation, places));
                }
            }
            let is_changed = aliases.is_some() || relation.name() != old.name;
            // An alias cannot be qualified, so one that stands for `schema.table` must be unlike any other.
            let called = match alias {
                Some(alias) => Some(alias.clone()),
                None if self.has_namesake(old) || is_changed && self.is_qualified(start) => {
                    Some(unused("source", &mut taken)?)
                }
                None => is_changed.then(|| old.name.clone()),
            };
            let short = quote_identifier(called.as_ref().unwrap_or(&old.name)).into_owned();
            let (text, long) = match called {
                Some(_) => {
                    (format!("{name} {short}{}", aliases.unwrap_or_default()), short.clone())
                }
                None => (name, self.names.qualified(Class::Own(relation))),
            };
            edits.replace(source_at(sql, start, alias.is_some()), text);
            qualifiers.insert(start, Qualifier { short, long });
        }
        for (start, shifts) in lists {
            let (place, list) = shifted(sql, start, shifts, &mut taken)?;
            edits.replace(place, list);
        }
        self.references(&qualifiers)
            .into_iter()
            .for_each(|(place, text)| edits.replace(place, text));
        Ok(edits.apply())
    }

    /// The edits that give each reference its source's qualifier, and write out each `*`.
    fn references(&self, qualifiers: &BTreeMap<usize, Qualifier>) -> Vec<(Range<usize>, String)> {
        let (view, mut edits) = (self.view, Vec::new());
        let has_grown = view.sources.iter().any(|source| {
            let is_new =
                |column: &(ColumnId, &str)| source.columns.iter().all(|it| it.0 != column.0);
            self.names
                .catalog
                .relation(source.oid)
                .is_some_and(|it| columns_of(it).iter().any(is_new))
        });
        for (&start, mention) in self.mentions {
            if let Mention::Selection(source) = mention {
                edits.push(self.selection(start, *source, &qualifiers[source].short));
            }
            let Mention::Reference { path, source, stands_for, .. } = mention else { continue };
            if let Some(spread) =
                stands_for.as_ref().filter(|_| has_grown && self.means == Means::Aliases)
            {
                let written = spread.iter().map(|one| match one {
                    Spread::OfSource(source, column) => {
                        format!("{}.{column}", qualifiers[source].short)
                    }
                    Spread::Text(text) => text.clone(),
                });
                let end = dotted_name_at(&view.sql, start).end + "*".len();
                edits.push((start..end, Vec::from_iter(written).join(", ")));
            } else if let Some(Qualifier { short, long }) = source.map(|it| &qualifiers[&it]) {
                let (place, parts) = self.qualifier_at(start, path);
                edits.push((place, if parts == 1 { short } else { long }.clone()));
            }
        }
        edits
    }

    /// The edit that makes plain references of `(table).column` or `(table).*`, whose name is at `start`.
    fn selection(&self, start: usize, source: usize, qualifier: &str) -> (Range<usize>, String) {
        let sql = &self.view.sql;
        let (name_end, open) = (dotted_name_at(sql, start).end, start - "(".len());
        let end = name_end + if sql[..name_end].ends_with('.') { "*)".len() } else { ")".len() };
        match &self.mentions[&source] {
            Mention::Source { columns, .. }
                if sql[end..].starts_with(".*") && self.means == Means::Aliases =>
            {
                let written =
                    columns.iter().map(|it| format!("{qualifier}.{}", quote_identifier(it)));
                (open..end + ".*".len(), Vec::from_iter(written).join(", "))
            }
            _ => (open..end, qualifier.to_owned()),
        }
    }

    /// The extent of what names a source in the reference at `start`, and how many parts that has.
    fn qualifier_at(&self, start: usize, path: &[String]) -> (Range<usize>, usize) {
        let sql = &self.view.sql;
        let end = dotted_name_at(sql, start).end;
        match path {
            _ if sql[..end].ends_with('.') => (start..end - ".".len(), path.len()),
            [qualifier @ .., _] if !qualifier.is_empty() => {
                let quotes = |text: &str| text.matches('"').count();
                let mut dots = sql[start..end].rmatch_indices('.').map(|dot| start + dot.0);
                let last = dots.find(|&dot| quotes(&sql[dot..end]).is_multiple_of(2));
                (start..last.unwrap_or(end), qualifier.len())
            }
            _ => (start..end, 1),
        }
    }

    /// Whether a reference names the source at `location` with its schema.
    fn is_qualified(&self, location: usize) -> bool {
        self.mentions.iter().any(|(&start, mention)| {
            matches!(mention, Mention::Reference { path, source, .. }
                if *source == Some(location) && self.qualifier_at(start, path).1 > 1)
        })
    }

    /// Whether the text uses the whole row of the source at this location.
    fn has_row(&self, of: usize) -> bool {
        let is_it = |mention: &Mention| matches!(mention, Mention::Reference { source, is_row: true, .. } if *source == Some(of));
        self.mentions.values().any(is_it)
    }

    fn has_namesake(&self, source: &ViewSource) -> bool {
        self.view.sources.iter().any(|other| other.name == source.name && other.oid != source.oid)
    }

    /// The names that a new column must not have, lest it be taken for something that the text means.
    fn words(&self) -> BTreeSet<String> {
        let words = self.view.sql.split(|c: char| !is_of_word(c));
        let columns = self.view.sources.iter().flat_map(|source| &source.columns);
        words.map(String::from).chain(columns.map(|column| column.1.clone())).collect()
    }

    /// What to select from in place of the source at `location`, and, if that needs an alias, what must
    /// follow the alias. `then` has what this mention of it calls its columns.
    fn source(
        &self,
        location: usize,
        ViewSource { oid, columns: ids, .. }: &ViewSource,
        then: &[String],
        means: Means,
        taken: &mut BTreeSet<String>,
    ) -> Result<(String, Option<String>)> {
        let relation = tree::given(self.names.catalog.relation(*oid))?;
        // A WITH query of the same name would hide it.
        let name = match self.view.sql.contains("WITH ") {
            true => self.names.qualified(Class::Own(relation)),
            false => self.names.shortest(Class::Own(relation)),
        };
        let now = columns_of(relation);
        let then: BTreeMap<_, _> = ids.iter().map(|column| column.0).zip(then).collect();
        if means == Means::Subquery
            && !now.iter().copied().eq(then.iter().map(|it| (*it.0, &***it.1)))
        {
            if self.has_row(location) {
                return Err(Error::internal("a whole row would lack its newer columns"));
            }
            let columns = then.iter().map(|(id, then)| {
                let found = now.iter().find(|column| column.0 == *id);
                let value = found.map_or("NULL".into(), |column| quote_identifier(column.1));
                format!("{value} AS {}", quote_identifier(then))
            });
            let columns = columns.collect::<Vec<_>>().join(", ");
            return Ok((format!("(SELECT {columns} FROM {name})"), Some(String::new())));
        }
        let is_natural = self.view.sql.contains("NATURAL ");
        let mut wanted = Vec::new();
        for &(id, own) in &now {
            let is_harmless = !is_natural && own.chars().all(is_of_word) && !taken.contains(own);
            wanted.push(match then.get(&id) {
                Some(then) => then.to_string(),
                None if is_harmless => own.to_owned(),
                None => unused("unused", taken)?,
            });
        }
        let listed = now.iter().zip(&wanted).rposition(|(now, wanted)| now.1 != wanted);
        Ok((name, listed.map(|last| format!("({})", list(wanted[..=last].iter().map(|it| &**it))))))
    }
}

fn unused(prefix: &str, taken: &mut BTreeSet<String>) -> Result<String> {
    let mut names = (taken.len()..).map(|number| format!("{prefix}_{number}"));
    tree::given(names.find(|name| taken.insert(name.clone())))
}

fn is_of_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Those of a view are numbered from one.
pub(super) fn columns_of(relation: Relation<'_>) -> Vec<(ColumnId, &str)> {
    match relation {
        Relation::Table(table) => table.columns.iter().map(|it| (it.id, &*it.name)).collect(),
        Relation::View(view) => {
            (1..).map(ColumnId).zip(view.columns.iter().map(|it| &*it.name)).collect()
        }
        Relation::Index(..) | Relation::Sequence(_) | Relation::Composite(_) => Vec::new(),
    }
}

/// The extent of `name alias(columns)`, as the deparser writes it.
fn source_at(sql: &str, start: usize, has_alias: bool) -> Range<usize> {
    let mut end = dotted_name_at(sql, start).end;
    if has_alias {
        end = dotted_name_at(sql, end + " ".len()).end;
        end = list_at(sql, end).1;
    }
    start..end
}

/// The names in the `(a, b)` at `start`, if there is one, and where it ends.
fn list_at(sql: &str, start: usize) -> (Vec<String>, usize) {
    let (mut names, mut end, mut separator) = (Vec::new(), start, "(");
    while sql[end..].starts_with(separator) {
        let name = dotted_name_at(sql, end + separator.len());
        (end, separator) = (name.end, ", ");
        names.push(sql[name].to_owned());
    }
    let closing = if names.is_empty() { 0 } else { ")".len() };
    (names, end + closing)
}

/// Where the list of each `(...) alias(columns)` around `location` starts, from the innermost.
fn lists_around(sql: &str, location: usize) -> Vec<usize> {
    let (mut depth, mut lists) = (0, Vec::new());
    for token in pg_query::scan_tokens(sql).unwrap_or_default() {
        let (start, end) = (token.start as usize, token.end as usize);
        match &sql[start..end] {
            _ if start < location => {}
            "(" => depth += 1,
            ")" if depth > 0 => depth -= 1,
            ")" if sql[end..].starts_with(' ') => {
                let alias = dotted_name_at(sql, end + " ".len());
                lists.extend(
                    (!alias.is_empty() && sql[alias.end..].starts_with('(')).then_some(alias.end),
                );
            }
            _ => {}
        }
    }
    lists
}

/// What has become of a place among the columns of a join.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Shift {
    /// A column now comes before it.
    Added,
    Dropped,
}

fn shifts(old: &ViewSource, now: Relation<'_>, places: &[usize]) -> Vec<(usize, Shift)> {
    let (now, end) = (columns_of(now), places.last().copied().unwrap_or_default());
    let dropped =
        old.columns.iter().zip(places).filter(|(then, _)| now.iter().all(|it| it.0 != then.0));
    let added = now.iter().filter(|now| old.columns.iter().all(|it| it.0 != now.0));
    dropped
        .map(|(_, &place)| (place, Shift::Dropped))
        .chain(added.map(|_| (end, Shift::Added)))
        .collect()
}

/// The edit that keeps each name in a join's list with its column.
fn shifted(
    sql: &str,
    start: usize,
    mut shifts: Vec<(usize, Shift)>,
    taken: &mut BTreeSet<String>,
) -> Result<(Range<usize>, String)> {
    let (mut names, end) = list_at(sql, start);
    shifts.retain(|shift| shift.0 < names.len());
    shifts.sort();
    for (place, shift) in shifts.into_iter().rev() {
        match shift {
            Shift::Added => names.insert(place, unused("unused", taken)?),
            Shift::Dropped => drop(names.remove(place)),
        }
    }
    Ok((
        start..end,
        if names.is_empty() { String::new() } else { format!("({})", names.join(", ")) },
    ))
}

/// Checks a restated query against the catalog of today, and gives it the view's names for its columns.
fn finished(context: &Context<'_>, view: &View, mut sql: String) -> Result<String> {
    let statement = rookery_syntax::parse(&sql)?;
    let mut binder = Binder::new(super::Names { has_catalog_first: true, ..context.names() }, &[]);
    let outputs = binder.query(formula::select_in(&statement)?, &[])?.outputs;
    let bound = binder.finish()?;
    let has_its_sources = view.sources.iter().all(|source| {
        let relation = context.catalog().relation(source.oid);
        relation.is_some_and(|relation| bound.relations.contains(&relation.entry()))
    });
    let types = || outputs.iter().map(|it| it.expr.ty);
    // A later release may have corrected the type of an expression.
    let has_its_types = types().eq(view.columns.iter().map(|it| it.ty))
        || types().eq(context.formula_binder().view_outputs(view)?.iter().map(|it| it.expr.ty));
    if !has_its_sources || !has_its_types {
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
