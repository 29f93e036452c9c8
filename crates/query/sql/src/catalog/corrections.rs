//! Results that 0.3.1 has corrected, and that an older table's indexes and generated columns may hold.
//!
//! Every such table is audited (`crate::ddl::audit`), which finds the entries and values that differ, and the rows that
//! now break a check. Until that has ended, no query reads an index that may have one of these results.

use rookery_function::{CORRECTED_LANGUAGES, Call, makes_lexemes};
use rookery_value::Type;

use super::{Catalog, Table};
use crate::expr::{Expr, Kind, Op};

/// By these a function's text may come to one, besides the names of the languages.
const WORDS: [&str; 13] = [
    "citext",
    "json_exists",
    "json_object",
    "json_objectagg",
    "json_query",
    "json_scalar",
    "json_table",
    "json_value",
    "jsonb_path_exists",
    "jsonb_path_query",
    "jsonb_path_query_array",
    "jsonb_path_query_first",
    "regconfig",
];

impl Table {
    pub(crate) fn awaits_audit(&self) -> bool {
        self.audit.as_ref().is_none_or(|it| it.rest.is_some()) && !self.is_partitioned()
    }
}

impl Catalog {
    pub(crate) fn may_have_been_corrected(&self, formula: &Expr) -> bool {
        let Some((op, operands)) = formula.as_apply() else { return false };
        let is_itself = match op {
            Op::Call(call) => is_corrected(call, operands),
            Op::Quantified { test, .. } if let Op::Call(call) = &**test => {
                is_corrected(call, operands)
            }
            Op::Routine(_) => {
                self.formulas_may_reach(&WORDS) || self.formulas_may_reach(&CORRECTED_LANGUAGES)
            }
            _ => false,
        };
        is_itself || operands.iter().any(|it| self.may_have_been_corrected(it))
    }
}

fn is_corrected(call: &Call, operands: &[Expr]) -> bool {
    let text = |at: usize| match &operands.get(at)?.kind {
        Kind::Constant(value) => value.as_str(),
        _ => None,
    };
    if makes_lexemes(call) {
        let language = text(0).filter(|_| call.arguments[0] == Type::Regconfig);
        return language.is_none_or(|it| CORRECTED_LANGUAGES.contains(&it));
    }
    // A path of keys and single subscripts finds what it did. A DEFAULT of `jsonb` is a document of its own.
    if let Some(at) = call.arguments.iter().position(|it| *it == Type::Jsonpath) {
        let is_plain = |path: &str| !path.contains(['(', ',']) && !path.contains("$\"");
        return !text(at).is_some_and(is_plain) || operands[0].slots().is_empty();
    }
    // A literal that is matched against a `citext` had heeded case.
    (call.name().ends_with("~*") || call.name().ends_with("ilike"))
        && operands.first().is_some_and(|it| it.slots().is_empty())
}
