//! Until a cluster's upgrade is finished, any node may be put back. So the catalog gets nothing that the
//! earlier release is not known to read.

use std::collections::BTreeSet;

use rookery_runtime::format::Format;
use rookery_value::Result;
use serde_json::Value as Json;

use super::editor::Editor;
use super::formula::{as_json, last_name};
use crate::catalog::{Catalog, Entry, Oid};
use crate::system::Class;

/// The release of this format has all of this build's syntax and functions. The binder refuses the few forms that it has learnt since.
const READS_ALL: Format = Format::SEVEN;

/// What the release of format 4 is known to read: these nodes of the parse tree,
const NODES: &str = "
    AArrayExpr AConst AExpr AIndices AIndirection AStar BoolExpr BooleanTest Boolval CaseExpr CaseWhen CoalesceExpr
    CollateClause ColumnRef CommonTableExpr FuncCall Fval GroupingFunc GroupingSet Integer Ival JoinExpr List
    MinMaxExpr NamedArgExpr NullTest RangeFunction RangeSubselect RangeVar ResTarget RowExpr SelectStmt SortBy
    SqlvalueFunction String SubLink Sval TypeCast WindowDef";
/// and calls of these.
const FUNCTIONS: &str = "
    abs acos acosh age array_agg array_append array_cat array_dims array_fill array_length array_lower array_ndims
    array_position array_positions array_prepend array_remove array_replace array_to_json array_to_string
    array_upper ascii asin asinh atan atan2 atanh avg bit_and bit_length bit_or bit_xor bool_and bool_or broadcast
    btrim cardinality cbrt ceil ceiling char_length character_length chr clock_timestamp concat concat_ws corr cos
    cosh cot count covar_pop covar_samp cume_dist current_database current_schema current_setting currval date
    date_bin date_part date_trunc decode degrees dense_rank div encode enum_first enum_last enum_range every exp
    extract family first_value floor format gcd gen_random_uuid generate_series generate_subscripts get_byte
    hashtext host initcap isfinite json_agg json_array_elements json_array_elements_text json_array_length
    json_build_array json_build_object json_each json_each_text json_extract_path json_extract_path_text
    json_object_agg json_object_keys json_strip_nulls json_typeof jsonb_agg jsonb_array_elements
    jsonb_array_elements_text jsonb_array_length jsonb_build_array jsonb_build_object jsonb_each jsonb_each_text
    jsonb_exists jsonb_extract_path jsonb_extract_path_text jsonb_insert jsonb_object_agg jsonb_object_keys
    jsonb_pretty jsonb_set jsonb_strip_nulls jsonb_typeof justify_days justify_hours justify_interval lag last_value
    lastval lcm lead left length like_escape ln log log10 lower lpad ltrim make_date make_interval make_time
    make_timestamp make_timestamptz masklen max md5 min mod mode netmask network nextval now nth_value ntile
    num_nonnulls num_nulls octet_length overlaps overlay percent_rank percentile_cont percentile_disc pi position
    pow power quote_ident quote_literal quote_nullable radians random rank regexp_count regexp_instr regexp_like
    regexp_match regexp_matches regexp_replace regexp_split_to_array regexp_split_to_table regexp_substr repeat
    replace reverse right round row_number row_to_json rpad rtrim scale sha224 sha256 sha384 sha512 sign
    similar_to_escape sin sinh split_part sqrt starts_with statement_timestamp stddev stddev_pop stddev_samp
    string_agg string_to_array string_to_table strpos substr substring sum tan tanh timezone to_char to_date to_hex
    to_json to_jsonb to_timestamp transaction_timestamp translate trim_scale trunc txid_current unnest upper var_pop
    var_samp variance width_bucket";

impl Editor<'_, '_> {
    /// A column can get its type from a query, without anyone naming it.
    pub(super) fn admit_types(&self, before: &Catalog, changed: &BTreeSet<Oid>) -> Result<()> {
        let binder = self.binder();
        for &oid in changed.iter().filter(|_| self.names().format < Format::NEWEST) {
            let [old, new] = [before, &self.catalog]
                .map(|it| it.entry(oid).map(Entry::typed_parts).unwrap_or_default());
            new.iter().filter(|it| !old.contains(it)).try_for_each(|it| binder.admit_type(it.1))?;
        }
        Ok(())
    }

    /// For a statement that is about to be stored.
    pub(super) fn admit_vocabulary(&self, text: &str) -> Result<()> {
        if self.names().format >= READS_ALL {
            return Ok(());
        }
        let tree = as_json(&rookery_syntax::parse(text)?.tree)?;
        let mut unseen = vec![&tree];
        while let Some(node) = unseen.pop() {
            unseen.extend(node.as_array().into_iter().flatten());
            for (kind, inner) in node.as_object().into_iter().flatten() {
                if let Some(feature) = self.unknown_feature(kind, inner) {
                    return self
                        .names()
                        .require_format(READS_ALL, &format!("a definition with {feature}"));
                }
                unseen.push(inner);
            }
        }
        Ok(())
    }

    /// A `kind` that begins with no capital is a field.
    fn unknown_feature(&self, kind: &str, node: &Json) -> Option<String> {
        let lacks = |list: &str, word: &str| list.split_whitespace().all(|it| it != word);
        match kind {
            "FuncCall" => {
                let name = last_name(&node["funcname"]).filter(|name| lacks(FUNCTIONS, name))?;
                Some(format!("the function {name}"))
            }
            "RangeVar" => {
                match self.names().resolve(node["schemaname"].as_str()?, node["relname"].as_str()?)
                {
                    Ok(Class::System(table)) => Some(format!("the system table {}", table.name)),
                    _ => None,
                }
            }
            "AIndirection" => {
                let mut steps = node["indirection"].as_array()?.iter();
                steps.any(|it| it["node"]["AIndices"].is_null()).then(|| "a field of a row".into())
            }
            _ => (kind.starts_with(char::is_uppercase) && lacks(NODES, kind))
                .then(|| "this syntax".into()),
        }
    }
}
