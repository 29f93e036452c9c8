//! A label in a prepared statement goes on meaning the value that it did, whatever is renamed. As in PostgreSQL, that
//! lasts until the search path or one of its relations changes.
//!
//! Plans are shared and found by their text. So the session keeps those values, and a run gets the text that spells them today.

use std::sync::Arc;

use rookery_kv::IndexId;
use rookery_value::{Result, Settings, Type, cell, text};

use crate::catalog::{Catalog, Entry, Oid};
use crate::ddl::formula::quoted;
use crate::ddl::respell::Edits;
use crate::prepared::basis;
use crate::{Context, Prepared};

/// The entries that the statement uses, their [`digest`], and its literals.
type KeptLabels = (Vec<Oid>, u64, Vec<KeptLiteral>);
/// Where a literal starts in the text, the oid of its type, and its value as a cell.
type KeptLiteral = (usize, u32, Vec<u8>);

/// Like [`Prepared::basis`], without what the rename of a label changes: storage, and the text of stored SQL.
fn digest(catalog: &Catalog, used: &[Oid], search_path: &[String]) -> u64 {
    let outline = |entry: &Entry| {
        let mut entry = entry
            .respelled(|_| Ok(String::new()))
            .expect("blanking cannot fail")
            .unwrap_or_else(|| entry.clone());
        if let Entry::Table(table) = &mut entry {
            let table = Arc::make_mut(table);
            table.rows = IndexId::CATALOG;
            table.indexes.iter_mut().for_each(|index| index.entries = IndexId::CATALOG);
        }
        entry
    };
    basis(catalog, used.iter().filter_map(|&oid| catalog.entry(oid)).map(outline), search_path)
}

impl Context<'_> {
    /// What a session is to keep of a plan's literals of the tenant's own types, if it has any.
    pub fn labels_of(&mut self, prepared: &Prepared) -> Option<String> {
        let own =
            prepared.bound.relative_literals.iter().filter(|it| it.1.ty.definition().is_some());
        let kept = own.filter_map(|(location, literal)| {
            let value = literal.eval_row(self, &[]).ok().filter(|it| !it.is_null())?;
            Some((usize::try_from(*location).ok()?, literal.ty.into(), encoded(&value)))
        });
        let kept: Vec<KeptLiteral> = kept.collect();
        (!kept.is_empty()).then(|| {
            let used = &prepared.bound.relations;
            let labels: KeptLabels =
                (used.clone(), digest(&prepared.catalog, used, &prepared.search_path), kept);
            serde_json::to_string(&labels).expect("it has only numbers")
        })
    }

    /// If not, they are to be read anew.
    pub fn labels_hold(&self, labels: &str) -> bool {
        self.kept_literals(labels).is_some()
    }

    fn kept_literals(&self, labels: &str) -> Option<Vec<KeptLiteral>> {
        let (used, then, literals): KeptLabels = serde_json::from_str(labels).ok()?;
        (digest(self.catalog(), &used, self.search_path()) == then).then_some(literals)
    }

    /// The text that now means what `text` did when it had these `labels`, if that is another.
    pub async fn relabel(&mut self, text: &str, labels: &str) -> Result<Option<String>> {
        self.refresh().await?;
        let kept = self.kept_literals(labels).unwrap_or_default();
        // The literal of a type that is gone is read anew.
        let renamed = Vec::from_iter(kept.into_iter().filter_map(|(start, ty, then)| {
            let ty = Type::try_from(ty).ok()?;
            let now = self.catalog().conform(&cell::decode(&then, ty).ok()?, ty).ok()?;
            (encoded(&now) != then)
                .then(|| (start, text::to_string(&now, ty, &Settings::default())))
        }));
        if renamed.is_empty() {
            return Ok(None);
        }
        let mut edits = Edits::to(text);
        for (start, spelled) in renamed {
            let tokens = Vec::from_iter(edits.siblings(start).take(3));
            let has_escape = tokens.get(1).is_some_and(|it| it.1.eq_ignore_ascii_case("uescape"));
            let (last, _) = crate::tree::given(tokens.get(if has_escape { 2 } else { 0 }))?;
            edits.replace(start..last.end, quoted(&spelled));
        }
        Ok(Some(edits.apply()))
    }
}

fn encoded(value: &rookery_value::Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    cell::encode(value, &mut bytes);
    bytes
}
