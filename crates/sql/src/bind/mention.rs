//! Where the text of a view depends on the names and the columns that its sources had.

use std::collections::BTreeMap;

use rookery_function::quote_identifier;
use rookery_syntax::ast::{ColumnRef, RangeVar};
use rookery_value::Result;

use super::Binder;
use super::scope::{Item, RowType};
use crate::catalog::{Oid, View};
use crate::plan::Output;
use crate::tree;

pub enum Mention {
    /// A relation in FROM, and what the query calls the columns that it had.
    Source { oid: Oid, alias: Option<String>, columns: Vec<String> },
    /// A column or a whole row. Or a `*`, with the references that it stands for.
    Reference { path: Vec<String>, is_row: bool, stands_for: Option<Vec<String>> },
    /// It takes columns by their places or from a whole row, where no alias of a source reaches.
    Positional,
}

impl Binder<'_> {
    /// By their locations in the text.
    pub fn mentions(mut self, view: &View) -> Result<BTreeMap<usize, Mention>> {
        self.mentions = Some(BTreeMap::new());
        self.view_text(view)?;
        Ok(self.mentions.unwrap_or_default())
    }

    /// Binds some other text than the view's own.
    pub(super) fn unmentioned<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let mentions = self.mentions.take();
        let bound = bind(self);
        self.mentions = mentions;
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
            Some(Mention::Source { oid, alias, columns: columns.collect() })
        });
    }

    pub(super) fn mention_column(&mut self, reference: &ColumnRef) {
        self.mention(reference.location, |_| {
            Some(Mention::Reference { path: path(reference), is_row: false, stands_for: None })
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
                false => vec![format!("{}.*", quote_identifier(&item.name))],
            };
            let is_exposed = items.iter().copied().any(is_source);
            let stands_for = is_exposed.then(|| items.iter().flat_map(references).collect());
            Some(Mention::Reference { path, is_row: false, stands_for })
        });
    }

    /// Whether the reference at `location` is used as a whole row.
    pub(super) fn mention_row(&mut self, location: i32, is_whole: bool) {
        let found = self.mentions.as_mut().and_then(|all| all.get_mut(&(location as usize)));
        if let Some(Mention::Reference { is_row, .. }) = found {
            *is_row = is_whole;
        }
    }

    /// No other mention is at the start of the text, which is a keyword or a parenthesis.
    pub(super) fn mention_positional(&mut self) {
        self.mention(0, |_| Some(Mention::Positional));
    }
}

fn path(reference: &ColumnRef) -> Vec<String> {
    tree::names(&reference.fields).into_iter().map(String::from).collect()
}

/// A join has no name, so its columns go by those of its sides, unless USING has made a new one.
fn reference_to(column: &Output, item: &Item, visible: &[Item]) -> String {
    let is_it = |other: &Output| {
        other.name == column.name && other.expr == column.expr && other.expr.ty == column.expr.ty
    };
    let mut named = std::iter::once(item).chain(visible).filter(|item| !item.name.is_empty());
    match named.find(|item| item.columns.iter().any(is_it)) {
        Some(item) => {
            format!("{}.{}", quote_identifier(&item.name), quote_identifier(&column.name))
        }
        None => quote_identifier(&column.name).into(),
    }
}
