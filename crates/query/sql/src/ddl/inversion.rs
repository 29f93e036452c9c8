//! Giving entries to a GIN index from before format 6, in short transactions as `backfill` does.
//!
//! The index counts as valid throughout, or a dump would leave it out. Each step names the storage that
//! the first began to fill, and the work ends if the index has got other storage since.

use rookery_kv::{IndexId, KeyRange};
use rookery_value::Result;
use serde::{Deserialize, Serialize};

use super::backfill::{DdlContinuation, fill_batch, secure, table_of};
use super::editor::Editor;
use crate::Context;
use crate::catalog::{Index, Oid, Relation};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inversion {
    Begin(Oid),
    Fill(Oid, IndexId, KeyRange),
    Finish(Oid, IndexId),
    Undo(Oid, IndexId),
}

impl Inversion {
    /// For when a row fails, or the database has no room.
    pub(super) fn undoing(&self) -> Option<Inversion> {
        let Inversion::Fill(index, entries, _) = *self else { return None };
        Some(Inversion::Undo(index, entries))
    }

    pub(super) async fn run(self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        let next = match self {
            Inversion::Begin(index) => begin(context, index).await?,
            Inversion::Fill(index, entries, rest) => {
                secure(context, index).await?;
                if !is_filling(context, index, entries) {
                    return Ok(());
                }
                Some(match fill_batch(context, index, rest, failures).await? {
                    rest if rest.is_empty() => Inversion::Finish(index, entries),
                    rest => Inversion::Fill(index, entries, rest),
                })
            }
            Inversion::Finish(index, entries) => return end(context, index, entries, true).await,
            Inversion::Undo(index, entries) => return end(context, index, entries, false).await,
        };
        next.into_iter().for_each(|next| context.session.leave(DdlContinuation::Invert(next)));
        Ok(())
    }
}

pub(super) fn find<'c>(context: &'c Context<'_>, index: Oid) -> Option<&'c Index> {
    let Relation::Index(_, index) = context.catalog().relation(index)? else { return None };
    Some(index)
}

fn is_filling(context: &Context<'_>, index: Oid, entries: IndexId) -> bool {
    find(context, index).is_some_and(|index| index.is_filling && index.entries == entries)
}

async fn begin(context: &mut Context<'_>, oid: Oid) -> Result<Option<Inversion>> {
    let mut editor = Editor::open(context, "REINDEX").await?;
    let Some(index) = find(editor.context, oid).filter(|index| index.lacks_terms()) else {
        return Ok(None);
    };
    if index.is_filling {
        return Ok(Some(Inversion::Fill(oid, index.entries, KeyRange::ALL)));
    }
    let (table, entries) = (table_of(editor.context, oid)?, editor.catalog.new_index_id()?);
    editor.change_table(table, |table| {
        let index = table.index_mut(oid);
        (index.entries, index.has_terms, index.is_filling) = (entries, true, true);
    });
    editor.save().await.map(|()| Some(Inversion::Fill(oid, entries, KeyRange::ALL)))
}

async fn end(context: &mut Context<'_>, oid: Oid, entries: IndexId, is_full: bool) -> Result<()> {
    let mut editor = Editor::open(context, "REINDEX").await?;
    if !is_filling(editor.context, oid, entries) {
        return Ok(());
    }
    let table = table_of(editor.context, oid)?;
    editor.change_table(table, |table| {
        let index = table.index_mut(oid);
        (index.has_terms, index.is_filling) = (is_full, false);
    });
    editor.save().await
}
