//! Where the text of a view depends on the names and the columns that its sources had.

use std::ops::Range;

use rookery_function::quote_identifier;
use rookery_syntax::ast::{Alias, ColumnRef, Node, NodeEnum, RangeVar};

use super::Binder;
use super::scope::{Item, RowType};
use crate::catalog::Oid;
use crate::plan::Output;
use crate::tree;

pub enum Mention {
    /// A relation in FROM, and what the query calls the columns that it had.
    Source { oid: Oid, alias: Option<String>, columns: Vec<String>, taken: Taken, places: Places },
    /// A column or a whole row. Or a `*`, with the references that it stands for.
    Reference {
        path: Vec<String>,
        /// The location of the source that it names, if it names one.
        source: Option<usize>,
        is_row: bool,
        stands_for: Option<Vec<Spread>>,
    },
    /// `(table).column` or `(table).*`, of the source at this location.
    Selection(usize),
}

/// How the columns of a source are taken. The later ones leave less room for aliases.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taken {
    ByName,
    /// Through a join with an alias, which also has a whole row of its own.
    ThroughJoin,
    /// From its whole row, where no alias reaches.
    ByPlace,
}

/// Where each column of a source stands among those of a join, and last where a new one would.
pub struct Places {
    /// In the outermost join that has been bound.
    latest: Vec<usize>,
    /// In each join around it whose alias lists columns, from the innermost.
    pub listed: Vec<Vec<usize>>,
}

/// One of the references that a `*` stands for.
pub enum Spread {
    /// A column of the source at this location, which may have to get another name.
    OfSource(usize, String),
    Text(String),
}

impl Binder<'_> {
    /// Binds some other text, whose locations say nothing of the present one's.
    pub(super) fn unmentioned<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let by_location = (self.mentions.take(), self.referents.take());
        let bound = bind(self);
        (self.mentions, self.referents) = by_location;
        bound
    }

    fn mention(&mut self, location: i32, make: impl FnOnce(&Self) -> Option<Mention>) {
        if let (Some(_), Ok(start)) = (&self.mentions, usize::try_from(location))
            && let Some(mention) = make(self)
        {
            self.mentions.get_or_insert_default().insert(start, mention);
        }
    }

    /// For the item that was last put in scope.
    pub(super) fn mention_source(&mut self, name: &RangeVar) {
        self.mention(name.location, |binder| {
            let mut queries = binder.scopes.iter().flat_map(|scope| &scope.ctes);
            if name.schemaname.is_empty() && queries.any(|query| query.name == name.relname) {
                return None;
            }
            let oid = binder.names().resolve(&name.schemaname, &name.relname).ok()?.oid();
            binder.catalog.entry(oid)?;
            let columns = binder.scope().items.last()?.columns.iter().map(|it| it.name.clone());
            let alias = name.alias.as_ref().map(|alias| alias.aliasname.clone());
            let places = Places { latest: Vec::from_iter(0..=columns.len()), listed: Vec::new() };
            Some(Mention::Source {
                oid,
                alias,
                columns: columns.collect(),
                taken: Taken::ByName,
                places,
            })
        });
        let start = name.location as usize;
        if self.mentions.as_ref().is_some_and(|all| all.contains_key(&start))
            && let Some(item) = self.scope_mut().items.last_mut()
        {
            item.source = Some(start);
        }
    }

    pub(super) fn mention_column(&mut self, reference: &ColumnRef) {
        self.mention(reference.location, |binder| {
            let names = tree::names(&reference.fields);
            let qualifier =
                names.split_last().and_then(|(_, qualifier)| binder.item(qualifier).ok());
            let (path, source) = (path(reference), qualifier.and_then(|item| item.source));
            Some(Mention::Reference { path, source, is_row: false, stands_for: None })
        });
    }

    pub(super) fn mention_star(&mut self, reference: &ColumnRef) {
        self.mention(reference.location, |binder| {
            let (path, visible) = (path(reference), binder.scope().visible());
            let items: Vec<_> = match &tree::names(&reference.fields)[..] {
                [] => visible.iter().filter(|item| !item.joined).collect(),
                qualifier => vec![binder.item(qualifier).ok()?],
            };
            let is_source =
                |item: &Item| item.is_join || matches!(item.row_type, RowType::Declared(_));
            let references = |item: &&Item| match is_source(item) || item.name.is_empty() {
                true => {
                    item.columns.iter().map(|column| reference_to(column, item, visible)).collect()
                }
                false => vec![Spread::Text(format!("{}.*", quote_identifier(&item.name)))],
            };
            let is_exposed = items.iter().copied().any(is_source);
            let stands_for = is_exposed.then(|| items.iter().flat_map(references).collect());
            let source = items.first().filter(|_| !path.is_empty()).and_then(|item| item.source);
            Some(Mention::Reference { path, source, is_row: false, stands_for })
        });
    }

    /// The reference at `location` is the whole row of what `qualifier` names.
    pub(super) fn mention_row(&mut self, location: i32, qualifier: &[&str]) {
        let named = self.item(qualifier).ok().and_then(|item| item.source);
        if let Some(Mention::Reference { source, is_row, .. }) = self.mention_at(location as usize)
        {
            (*source, *is_row) = (named, true);
        }
    }

    /// Of the whole row at `location`, only fields are used.
    pub(super) fn mention_fields(&mut self, location: i32) {
        if let Some(Mention::Reference { is_row, .. }) = self.mention_at(location as usize) {
            *is_row = false;
        }
    }

    /// Has `select` take fields from `row`, which is bound. If that names a source, they are its columns.
    pub(super) fn mention_selection<T>(
        &mut self,
        row: &Option<Box<Node>>,
        select: impl FnOnce(&mut Self) -> T,
    ) -> T {
        if let Some(NodeEnum::ColumnRef(reference)) = tree::inner(row)
            && let Some(mention) = self.mention_at(reference.location as usize)
            && let Mention::Reference { path, source: Some(source), is_row: true, .. } = mention
            && path.len() == 1
        {
            *mention = Mention::Selection(*source);
            return self.unmentioned(select);
        }
        select(self)
    }

    pub(super) fn mention_taken(&mut self, source: Option<usize>, how: Taken) {
        if let Some(Mention::Source { taken, .. }) = source.and_then(|at| self.mention_at(at)) {
            *taken = how.max(*taken);
        }
    }

    /// A join of two `sides`, each with its items. Its columns are the `merged` ones, and then the others.
    pub(super) fn mention_join(
        &mut self,
        sides: [Range<usize>; 2],
        merged: &[Output],
        alias: Option<&Alias>,
    ) {
        if self.mentions.is_none() {
            return;
        }
        let mut next = merged.len();
        for side in sides {
            let items = &self.scope().items[side];
            let (sources, mut moved) =
                (Vec::from_iter(items.iter().filter_map(|it| it.source)), vec![next]);
            for column in items.last().into_iter().flat_map(|item| &item.columns) {
                next += usize::from(merged.iter().all(|it| it.name != column.name));
                moved.push(next);
            }
            for source in sources {
                let Some(Mention::Source { taken, places, .. }) = self.mention_at(source) else {
                    continue;
                };
                places.latest.iter_mut().for_each(|place| *place = moved[*place]);
                if let Some(alias) = alias {
                    *taken = Taken::ThroughJoin.max(*taken);
                    places
                        .listed
                        .extend((!alias.colnames.is_empty()).then(|| places.latest.clone()));
                }
            }
        }
    }

    fn mention_at(&mut self, start: usize) -> Option<&mut Mention> {
        self.mentions.as_mut()?.get_mut(&start)
    }
}

fn path(reference: &ColumnRef) -> Vec<String> {
    tree::names(&reference.fields).into_iter().map(String::from).collect()
}

/// A join has no name, so its columns go by those of its sides, unless USING has made a new one.
fn reference_to(column: &Output, item: &Item, visible: &[Item]) -> Spread {
    let is_it = |other: &Output| {
        other.name == column.name && other.expr == column.expr && other.expr.ty == column.expr.ty
    };
    let mut named = std::iter::once(item).chain(visible).filter(|item| !item.name.is_empty());
    let name = quote_identifier(&column.name).into_owned();
    match named.find(|item| item.columns.iter().any(is_it)) {
        Some(&Item { source: Some(source), .. }) => Spread::OfSource(source, name),
        Some(item) => Spread::Text(format!("{}.{name}", quote_identifier(&item.name))),
        None => Spread::Text(name),
    }
}
