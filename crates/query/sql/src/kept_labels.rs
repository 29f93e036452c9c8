//! A label in a prepared statement goes on meaning the value that it did, whatever is renamed.
//!
//! Plans are shared and found by their text. So the session keeps those values, and a run gets the text that spells them today.

use rookery_value::{Result, Settings, Type, cell, text};

use crate::ddl::formula::quoted;
use crate::ddl::respell::Edits;
use crate::{Context, Prepared};

/// Where a literal starts in the text, the oid of its type, and its value as a cell.
type KeptLiteral = (usize, u32, Vec<u8>);

impl Context<'_> {
    /// What a session is to keep of a plan's literals of the tenant's own types, if it has any.
    pub fn labels_of(&mut self, prepared: &Prepared) -> Option<String> {
        let own = prepared.relative_literals().iter().filter(|it| it.1.ty.definition().is_some());
        let kept = own.filter_map(|(location, literal)| {
            let value = literal.eval_row(self, &[]).ok().filter(|it| !it.is_null())?;
            Some((usize::try_from(*location).ok()?, literal.ty.into(), encoded(&value)))
        });
        let kept: Vec<KeptLiteral> = kept.collect();
        (!kept.is_empty()).then(|| serde_json::to_string(&kept).expect("it has only numbers"))
    }

    /// The text that now means what `text` did when it had these `labels`, if that is another.
    pub async fn relabel(&mut self, text: &str, labels: &str) -> Result<Option<String>> {
        self.refresh().await?;
        let kept: Vec<KeptLiteral> = crate::tree::given(serde_json::from_str(labels).ok())?;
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
            let (place, _) = crate::tree::given(edits.siblings(start).next())?;
            edits.replace(place, quoted(&spelled));
        }
        Ok(Some(edits.apply()))
    }
}

fn encoded(value: &rookery_value::Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    cell::encode(value, &mut bytes);
    bytes
}
