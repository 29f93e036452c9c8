//! The operator classes of GIN indexes: which *terms* a value has, and which a test needs.
//!
//! An inverted index has an entry for each term of each row. Its key is the number of the index's part, the term,
//! and the row's key. A search may find too much, since the test itself is always made on the row.
//!
//! A new class implements [`TermClass`], and is named in [`class_of`]. The terms of a class are a disk format.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_budget::checkpoint;
use rookery_value::hstore::Hstore;
use rookery_value::key::{self, Order};
use rookery_value::search::{Node, Operator, Query, Vector};
use rookery_value::{Json, Type, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::catalog::IndexPart;

/// None may be the start of another.
pub type Term = Vec<u8>;

pub enum TermQuery {
    Has(Term),
    /// Without any, every row will do.
    All(Vec<TermQuery>),
    Any(Vec<TermQuery>),
}

pub trait TermClass: Sync {
    /// `value` is not NULL.
    fn terms(&self, value: &Value, terms: &mut BTreeSet<Term>);

    /// Those that it serves, with the indexed value on their left. Each gives NULL for a NULL.
    fn operators(&self) -> &'static [&'static str];

    /// What the terms of every value meet for which the test holds. `operand` is not NULL.
    fn query(&self, operator: &str, operand: &Value) -> TermQuery;
}

/// `None` for a part that gets no entries.
pub fn class_of(part: &IndexPart, ty: Type) -> Option<&'static dyn TermClass> {
    match (part.class.as_deref(), ty) {
        (None, Type::Jsonb) => Some(&Documents { has_keys: true }),
        (Some("jsonb_path_ops"), _) => Some(&Documents { has_keys: false }),
        (None, Type::Array(_)) => Some(&Arrays),
        (None, Type::Tsvector) => Some(&Lexemes),
        (None, Type::Hstore) => Some(&HstoreKeys),
        (Some("gin_trgm_ops"), _) => Some(&Trigrams),
        _ => None,
    }
}

/// What the keys of a term's entries begin with.
pub fn prefix(part: usize, term: &[u8]) -> Vec<u8> {
    [&[part as u8], term].concat()
}

fn hashed(value: &Value, path: u64) -> Term {
    let mut bytes = Vec::new();
    key::encode(value, Order::ASCENDING, &mut bytes);
    checkpoint();
    xxh3_64_with_seed(&bytes, path).to_be_bytes().into()
}

fn of_items(value: &Value) -> impl Iterator<Item = Term> {
    let items = if let Value::Array(array) = value { &array.items[..] } else { &[] };
    items.iter().filter(|item| !item.is_null()).map(|item| hashed(item, 0))
}

struct Arrays;

impl TermClass for Arrays {
    fn terms(&self, value: &Value, terms: &mut BTreeSet<Term>) {
        terms.extend(of_items(value));
    }

    fn operators(&self) -> &'static [&'static str] {
        &["@>", "&&"]
    }

    fn query(&self, operator: &str, operand: &Value) -> TermQuery {
        let each = of_items(operand).map(TermQuery::Has).collect();
        if operator == "&&" { TermQuery::Any(each) } else { TermQuery::All(each) }
    }
}

fn of_text(text: &str) -> Term {
    hashed(&Value::text(text), 0)
}

struct Lexemes;

fn lexemes_needed(node: &Node) -> TermQuery {
    match node {
        Node::Operand(operand) if !operand.is_prefix => TermQuery::Has(of_text(&operand.lexeme)),
        Node::Operand(_) | Node::Not(_) => TermQuery::All(Vec::new()),
        Node::Both(Operator::Or, both) => TermQuery::Any(both.iter().map(lexemes_needed).collect()),
        Node::Both(_, both) => TermQuery::All(both.iter().map(lexemes_needed).collect()),
    }
}

impl TermClass for Lexemes {
    fn terms(&self, value: &Value, terms: &mut BTreeSet<Term>) {
        let vector = value.as_str().and_then(|it| Vector::parse(it).ok()).unwrap_or_default();
        terms.extend(vector.0.keys().map(|lexeme| of_text(lexeme)));
    }

    fn operators(&self) -> &'static [&'static str] {
        &["@@"]
    }

    fn query(&self, _: &str, operand: &Value) -> TermQuery {
        let root = operand.as_str().and_then(|it| Query::parse(it).ok()?.0);
        root.as_ref().map_or(TermQuery::All(Vec::new()), lexemes_needed)
    }
}

struct HstoreKeys;

fn of_keys(value: &Value) -> impl Iterator<Item = Term> {
    let hstore = value.as_str().and_then(|it| Hstore::parse(it).ok());
    hstore.into_iter().flat_map(Hstore::pairs).map(|pair| of_text(&pair.0))
}

impl TermClass for HstoreKeys {
    fn terms(&self, value: &Value, terms: &mut BTreeSet<Term>) {
        terms.extend(of_keys(value));
    }

    fn operators(&self) -> &'static [&'static str] {
        &["@>", "?", "?|", "?&"]
    }

    fn query(&self, operator: &str, operand: &Value) -> TermQuery {
        match operator {
            "@>" => TermQuery::All(of_keys(operand).map(TermQuery::Has).collect()),
            _ => Documents { has_keys: true }.query(operator, operand),
        }
    }
}

struct Trigrams;

impl TermClass for Trigrams {
    fn terms(&self, value: &Value, terms: &mut BTreeSet<Term>) {
        let all = rookery_function::trigrams(value.as_str().unwrap_or_default());
        terms.extend(all.iter().map(|it| of_text(&String::from_iter(it))));
    }

    fn operators(&self) -> &'static [&'static str] {
        &["~~", "~~*"]
    }

    fn query(&self, _: &str, operand: &Value) -> TermQuery {
        // The lower case of these is not a matter of one character.
        let pattern = operand.as_str().filter(|it| !it.contains(['Σ', 'σ', 'ς', 'İ', '\u{307}']));
        let all =
            BTreeSet::from_iter(rookery_function::trigrams_of_pattern(pattern.unwrap_or_default()));
        TermQuery::All(
            all.iter().map(|it| TermQuery::Has(of_text(&String::from_iter(it)))).collect(),
        )
    }
}

/// A term for each scalar with the keys that lead to it. A key at the top counts as a string there, as it does for `?`.
struct Documents {
    has_keys: bool,
}

fn add_scalars(json: &Json, path: u64, terms: &mut BTreeSet<Term>) {
    checkpoint();
    match json {
        Json::Array(items) => items.iter().for_each(|item| add_scalars(item, path, terms)),
        Json::Object(pairs) => {
            for (key, value) in pairs {
                add_scalars(value, xxh3_64_with_seed(key.as_bytes(), path), terms);
            }
        }
        Json::String(text) => drop(terms.insert(hashed(&Value::Text(text.clone()), path))),
        _ => drop(terms.insert(hashed(&Value::Jsonb(Arc::new(json.clone())), !path))),
    }
}

impl TermClass for Documents {
    fn terms(&self, value: &Value, terms: &mut BTreeSet<Term>) {
        let Value::Jsonb(json) = value else { return };
        add_scalars(json, 0, terms);
        if let (Json::Object(pairs), true) = (&**json, self.has_keys) {
            terms.extend(pairs.iter().map(|(key, _)| hashed(&Value::Text(key.clone()), 0)));
        }
    }

    fn operators(&self) -> &'static [&'static str] {
        if self.has_keys { &["@>", "?", "?|", "?&"] } else { &["@>"] }
    }

    fn query(&self, operator: &str, operand: &Value) -> TermQuery {
        match (operator, operand) {
            (_, Value::Jsonb(json)) => {
                let mut terms = BTreeSet::new();
                add_scalars(json, 0, &mut terms);
                TermQuery::All(terms.into_iter().map(TermQuery::Has).collect())
            }
            ("?|", _) => Arrays.query("&&", operand),
            ("?&", _) => Arrays.query("@>", operand),
            _ => TermQuery::Has(hashed(operand, 0)),
        }
    }
}
