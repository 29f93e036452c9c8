//! The set-returning functions that clients use in their queries of the catalog.

use std::sync::Arc;

use rookery_value::{Array, Type, Value};

use super::string::RESERVED_WORDS;
use super::{fallible_rows, rows};
use crate::argument::pure;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    let arrays =
        [("int2vector", "int2"), ("oidvector", "oid"), ("_int2", "int2"), ("_int4", "int4")];
    for (array, item) in arrays.into_iter().chain([("_oid", "oid"), ("_text", "text")]) {
        r.set(
            format!("_pg_expandarray({array}) -> (x {item}, n int4)"),
            pure!(|a: Arc<Array>| fallible_rows((0..a.items.len()).map(move |at| {
                Value::record([
                    (a.element, a.items[at].clone()),
                    (Type::Int4, Value::Int(at as i64 + 1)),
                ])
            }))),
        );
    }
    r.set(
        "pg_options_to_table(_text) -> (option_name text, option_value text)",
        pure!(|a: Arc<Array>| fallible_rows((0..a.items.len()).map(move |at| {
            let mut halves = a.items[at].as_str().unwrap_or_default().splitn(2, '=');
            Value::record([halves.next(), halves.next()].map(|half| (Type::Text, half.into())))
        }))),
    );
    // Only the words that must be quoted somewhere, which is what drivers want it for.
    r.set("pg_get_keywords() -> (word text, catcode char)", |_, _, _| {
        let row = |word: &str| Value::record([(Type::Text, word.into()), (Type::Char, "R".into())]);
        Ok(fallible_rows(RESERVED_WORDS.split(' ').map(row)))
    });
    let line =
        "aclexplode(_text) -> (grantor oid, grantee oid, privilege_type text, is_grantable bool)";
    r.set(line, |_, a, context| {
        let mut all = Vec::new();
        for item in a[0].as_array().into_iter().flat_map(|it| &it.items) {
            all.extend(context.grants_in(item.as_str().unwrap_or_default())?);
        }
        Ok(rows(all))
    })
    .stable();
    let line = "pg_get_publication_tables(text) -> (relid oid, attrs int2vector, qual text)";
    r.set(line, |_, a, context| {
        let all = context.published_tables(a[0].as_str().unwrap_or_default())?;
        let (attrs, qual) = ((Type::Int2Vector, Value::Null), (Type::Text, Value::Null));
        let row =
            move |oid: u32| Value::record([(Type::Oid, oid.into()), attrs.clone(), qual.clone()]);
        Ok(fallible_rows(all.into_iter().map(row)))
    })
    .stable();
    r.set("pg_partition_ancestors(regclass) -> (relid regclass)", |_, a, context| {
        let all = context.ancestors_of(a[0].as_int().unwrap_or_default() as u32);
        Ok(rows(all.into_iter().map(Value::from)))
    })
    .stable();
    r.set("pg_partition_tree(regclass) -> (relid regclass, parentrelid regclass, isleaf bool, level int4)", |_, a, context| {
let all = context.tree_beneath(a[0].as_int().unwrap_or_default() as u32);
Ok(fallible_rows(all.into_iter().map(|it| {
Value::record([(Type::Regclass, it.oid.into()), (Type::Regclass, it.parent.into()), (Type::Bool, it.is_leaf.into()), (Type::Int4, it.level.into())])
})))
})
.stable();
}
