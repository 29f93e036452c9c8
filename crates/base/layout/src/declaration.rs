//! A layout by the names of tables and columns, as an operator writes it in a JSON file.
//!
//! ```json
//! {
//!   "maps": {
//!     "region": {
//!       "rule": {"ranges": [{"values": [], "partition": 0}, {"values": [10], "partition": 1}]},
//!       "families": [{"values": [3], "partition": 1}]
//!     }
//!   },
//!   "tables": {
//!     "customer": {"by": {"columns": ["region"], "map": "region"}},
//!     "purchase": {"with_parent": "customer"},
//!     "product": "copied",
//!     "settings": {"whole": 0}
//!   }
//! }
//! ```
//!
//! Partitions are counted from zero. A table that is not listed is hashed. Only the catalog knows
//! what the names mean, so it is the SQL engine that turns this into a [`crate::Scheme`].

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Slot;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Declaration {
    pub maps: BTreeMap<String, DeclaredMap>,
    /// By names as they are written in SQL.
    pub tables: BTreeMap<String, DeclaredPlacement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum DeclaredPlacement {
    /// Without a map, families are hashed evenly, and alike in all such tables.
    By {
        columns: Vec<String>,
        map: Option<String>,
    },
    /// The name of one of the table's foreign keys, or of the table that it refers to.
    WithParent(String),
    Copied,
    Whole(Slot),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DeclaredMap {
    /// Without one, families are hashed evenly.
    pub rule: Option<DeclaredRule>,
    /// Exceptions to the rule.
    pub families: Vec<DeclaredFamily>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeclaredRule {
    /// The partition of each hash bucket.
    Buckets(Vec<Slot>),
    /// Where each range starts, in order. A start may give only the first values of a family, and
    /// the first range also takes all that comes before it.
    Ranges(Vec<DeclaredFamily>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeclaredFamily {
    pub values: Vec<Literal>,
    pub partition: Slot,
}

/// A value as SQL would read it from a string. In JSON an integer needs no quotes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[schemars(extend("type" = ["string", "integer"]))]
pub struct Literal(pub String);

impl<'de> Deserialize<'de> for Literal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Literal, D::Error> {
        struct Visitor;

        impl serde::de::Visitor<'_> for Visitor {
            type Value = Literal;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("a string or an integer")
            }

            fn visit_str<E>(self, text: &str) -> Result<Literal, E> {
                Ok(Literal(text.to_owned()))
            }

            fn visit_i64<E>(self, integer: i64) -> Result<Literal, E> {
                Ok(Literal(integer.to_string()))
            }

            fn visit_u64<E>(self, integer: u64) -> Result<Literal, E> {
                Ok(Literal(integer.to_string()))
            }
        }

        match deserializer.is_human_readable() {
            true => deserializer.deserialize_any(Visitor),
            false => deserializer.deserialize_str(Visitor),
        }
    }
}
