//! Comparing the two catalogs, to find what neither a dump nor a rule has brought (IMPORT-10).
//!
//! `catalogs.sql` lists what may differ. So a field that a later PostgreSQL adds is a difference once it is used.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use postgres::Client;
use serde_json::{Map, Value};

use super::guards::GUARD;
use super::progress::SCHEMA;
use super::rules::Rule;
use super::source::Source;

const QUERIES: &str = include_str!("catalogs.sql");

struct Object {
    /// By which `--without` names it.
    key: String,
    fields: Map<String, Value>,
}

/// By title.
type Catalog = BTreeMap<String, Object>;

/// Which names need them depends on the server.
fn without_quotes(text: &str) -> String {
    text.replace(['"', '\\'], "")
}

/// `COLUMNS(table, numbers)` becomes the array of their names.
fn expand(query: &str) -> String {
    let Some((head, rest)) = query.split_once("COLUMNS(") else { return query.into() };
    let (arguments, rest) = rest.split_once(')').expect("it is closed");
    let (table, numbers) = arguments.split_once(", ").expect("it has two arguments");
    format!(
        "{head}array(SELECT attname::text FROM unnest({numbers}::int2[]) WITH ORDINALITY u (number, place)
             JOIN pg_attribute a ON (a.attrelid, a.attnum) = ({table}, number) ORDER BY place){}",
        expand(rest)
    )
}

/// The search path must be empty.
fn read(client: &mut Client) -> Result<Catalog> {
    let scope = format!(
        "WITH lent AS (SELECT objid FROM pg_depend WHERE deptype = 'e'),
             schemas AS (SELECT oid FROM pg_namespace
                 WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', '{SCHEMA}', '{GUARD}')),
             relations AS (SELECT oid FROM pg_class
                 WHERE relkind NOT IN ('i', 'I') AND relnamespace IN (TABLE schemas) AND oid NOT IN (TABLE lent))"
    );
    let all = QUERIES.split(";\n").map(|it| {
        format!(
            "SELECT key::text, title, fields::text FROM (\n{}\n) kind (key, title, fields)",
            expand(it)
        )
    });
    let mut catalog = Catalog::new();
    for row in client.query(&format!("{scope} {}", Vec::from_iter(all).join(" UNION ALL ")), &[])? {
        let object = Object { key: row.get(0), fields: serde_json::from_str(row.get(2))? };
        catalog.insert(without_quotes(row.get(1)), object);
    }
    Ok(catalog)
}

/// A field that one server lacks is as good as one that is not used.
fn shown(object: &Object, field: &str) -> String {
    match object.fields.get(field) {
        None | Some(Value::Null | Value::Bool(false)) => "unset".into(),
        Some(value) => without_quotes(&value.to_string()),
    }
}

fn difference(theirs: Option<&Object>, ours: Option<&Object>) -> Option<String> {
    let (theirs, ours) = match (theirs, ours) {
        (Some(theirs), Some(ours)) => (theirs, ours),
        (_, None) => return Some("the new database would lack it".into()),
        (None, _) => return Some("only the new database would have it".into()),
    };
    let fields = BTreeSet::from_iter(theirs.fields.keys().chain(ours.fields.keys()));
    let differing = fields.into_iter().filter_map(|field| {
        let [there, here] = [theirs, ours].map(|it| shown(it, field));
        (there != here)
            .then(|| format!("its {field} is {there} at the source, and would be {here}"))
    });
    Some(Vec::from_iter(differing).join(", ")).filter(|it| !it.is_empty())
}

impl Source<'_> {
    /// The `target` is in a transaction that has all of the schema and its rules. It is left without a search path.
    pub fn catalog_differences(&mut self, target: &mut Client) -> Result<Vec<Rule>> {
        let mut theirs = read(&mut self.client).context("cannot read the source's catalog")?;
        // The import has changed some.
        theirs.values_mut().for_each(|it| drop(it.fields.remove("relreplident")));
        for (table, identity) in self.own_identities()? {
            if let Some(table) = theirs.get_mut(&without_quotes(&format!("relation {table}"))) {
                table.fields.insert("relreplident".into(), identity.into());
            }
        }
        target.batch_execute("SET LOCAL search_path = ''")?;
        let ours = read(target).context("cannot read the new database's catalog")?;
        let compare = |title: &String| {
            let (theirs, ours) = (theirs.get(title), ours.get(title));
            Some(Rule::new(&theirs.or(ours)?.key, title.clone(), Err(difference(theirs, ours)?)))
        };
        let titles = BTreeSet::from_iter(theirs.keys().chain(ours.keys()));
        Ok(titles.into_iter().filter_map(compare).collect())
    }
}
