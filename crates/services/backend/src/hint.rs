//! How a gateway can tell where a statement's rows are, without planning it (R11).
//!
//! A statement that began at the wrong partition has shown which bytes of its first key chose the
//! right one. If those are just some of its arguments, encoded and joined, they will be next time
//! too. That is found by comparing values, so the planner need not be asked, and a coincidence can
//! give a wrong [`Recipe`]. It then costs one more detour, which teaches a better one.

use std::sync::Arc;

use rookery_kv::IndexId;
use rookery_layout::{Field, KeyHash, Layout, PartitionId};
use rookery_value::key::{self, Order};
use rookery_value::{Settings, Type, Value, binary, text};
use serde::{Deserialize, Serialize};

use crate::protocol::Arguments;

/// The first row of a long INSERT is among these.
const ARGUMENTS_TRIED_MAX: usize = 256;
/// Some drivers send every id as text.
const CAST_TO: [Type; 2] = [Type::Int8, Type::Uuid];

#[derive(Debug, Serialize, Deserialize)]
pub struct Hint {
    /// Where the statement's first row was this time.
    pub partition: PartitionId,
    pub recipe: Recipe,
    /// Left out if the gateway said that it has this version.
    pub layout: Option<Arc<Layout>>,
    /// Only builds before format 7 fill it or read it.
    pub neighbours: Vec<KeyHash>,
}

/// Which arguments make the locator of a statement's first key.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    index: IndexId,
    parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Part {
    argument: usize,
    field: Field,
    /// The argument is text, which the statement casts.
    is_cast: bool,
}

impl Recipe {
    pub(crate) fn learn(
        index: IndexId,
        mut locator: &[u8],
        types: &[Type],
        arguments: &[Value],
    ) -> Option<Recipe> {
        let (mut candidates, settings) = (Vec::new(), Settings::default());
        for order in [Order::ASCENDING, Order::DESCENDING] {
            for (argument, (value, &ty)) in
                arguments.iter().zip(types).take(ARGUMENTS_TRIED_MAX).enumerate()
            {
                let cast = |ty| Some((text::parse(value.as_str()?, ty, &settings).ok()?, ty, true));
                let casts = CAST_TO.into_iter().filter_map(cast);
                for (value, ty, is_cast) in [(value.clone(), ty, false)].into_iter().chain(casts) {
                    let mut bytes = Vec::new();
                    key::encode(&value, order, &mut bytes);
                    candidates
                        .push((Part { argument, field: Field { ty, order }, is_cast }, bytes));
                }
            }
        }
        let mut parts = Vec::new();
        while !locator.is_empty() {
            let fitting = candidates.iter().position(|(_, bytes)| locator.starts_with(bytes))?;
            let (part, bytes) = candidates.remove(fitting);
            locator = &locator[bytes.len()..];
            parts.push(part);
        }
        Some(Recipe { index, parts })
    }

    /// The index and locator that these arguments make. Settings are ignored, which at worst makes
    /// for a detour.
    pub fn follow(&self, arguments: &Arguments<'_>) -> Option<(IndexId, Vec<u8>)> {
        let (encoded, formats) = match arguments.bare() {
            Arguments::Bound(encoded, formats) => (encoded, Some(formats)),
            Arguments::Lifted { literals, .. } => (literals, None),
            _ => return None,
        };
        let mut locator = Vec::new();
        for &Part { argument, field: Field { ty, order }, is_cast } in &self.parts {
            let bytes = (*encoded.get(argument)?)?;
            let value = match !is_cast && formats.is_some_and(|it| it.is_binary(argument)) {
                true => binary::parse(bytes, ty),
                false => text::utf8(bytes).and_then(|it| text::parse(it, ty, &Settings::default())),
            };
            key::encode(&value.ok()?, order, &mut locator);
        }
        Some((self.index, locator))
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::Scheme;

    use super::*;

    const INDEX: IndexId = IndexId(20);

    fn key_of(texts: [&str; 2]) -> Vec<u8> {
        let mut key = Vec::new();
        values(&texts).iter().for_each(|value| key::encode(value, Order::ASCENDING, &mut key));
        key
    }

    fn values(texts: &[&str]) -> Vec<Value> {
        texts.iter().map(|it| text::parse(it, Type::Int4, &Settings::default()).unwrap()).collect()
    }

    #[test]
    fn a_recipe_leads_other_arguments_to_the_owner_of_their_key() {
        let layout = Layout {
            scheme: Scheme::hashed((1..=8).map(PartitionId).collect()),
            ..Layout::whole(PartitionId(1))
        };
        let (types, seen) = ([Type::Int4; 3], values(&["500", "7", "3"]));
        let locator = layout.scheme.locator(INDEX, &key_of(["3", "7"])).unwrap();
        let recipe = Recipe::learn(INDEX, &locator, &types, &seen).unwrap();
        for district in (0..50).map(|it| it.to_string()) {
            let literals =
                ["1", &district, "9"].map(|it| Some(serde_bytes::Bytes::new(it.as_bytes())));
            let arguments = Arguments::Lifted { literals: literals.into(), original: "" };
            let owners = layout.owners_of_key(INDEX, &key_of(["9", &district]));
            let (index, locator) = recipe.follow(&arguments).unwrap();
            assert_eq!(layout.scheme.locate(index, &locator), Some(owners[0]));
        }
        assert_eq!(Recipe::learn(INDEX, &key_of(["3", "8"]), &types, &seen), None);
    }
}
