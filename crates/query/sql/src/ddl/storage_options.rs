//! `WITH (...)` of a table or an index. These tune PostgreSQL's storage and change no answer, so they
//! are only checked, and spelled to be shown again.

use std::collections::BTreeSet;

use rookery_syntax::ast::{DefElem, Node};
use rookery_value::{Error, Result, SqlState, Type, text};

use crate::tree::{self, each};

enum Kind {
    Flag,
    /// A flag, or `auto`.
    Choice,
    Number(f64, f64),
}

const ANY_COUNT: Kind = Kind::Number(-1.0, i32::MAX as f64);

pub fn admit_storage_options(options: &[Node]) -> Result<Vec<String>> {
    let (mut spelled, mut seen) = (Vec::new(), BTreeSet::new());
    for option in each!(DefElem in options) {
        let DefElem { defname: name, defnamespace: namespace, .. } = &**option;
        let value = tree::option_text(option).unwrap_or_else(|| "true".to_owned());
        if name == "oids" {
            if tree::option_flag(option)? {
                return Err(Error::unsupported("a table WITH OIDS"));
            }
            continue;
        }
        check(name, &value)?;
        if !seen.insert((namespace, name)) {
            return Err(repeated(name));
        }
        match namespace.as_str() {
            "" => spelled.push(format!("{name}={value}")),
            "toast" if name.contains("vacuum_") => {}
            _ => return Err(invalid(format!("unrecognized parameter \"{namespace}.{name}\""))),
        }
    }
    Ok(spelled)
}

/// Those of a column tune PostgreSQL's estimates.
pub fn admit_column_options(options: &[Node]) -> Result<Vec<String>> {
    let (mut spelled, mut seen) = (Vec::new(), BTreeSet::new());
    for option in each!(DefElem in options) {
        let (name, value) = (&option.defname, tree::option_text(option).unwrap_or_default());
        if !option.defnamespace.is_empty() {
            let namespace = &option.defnamespace;
            return Err(invalid(format!("unrecognized parameter namespace \"{namespace}\"")));
        }
        // PostgreSQL 15.20 keeps this one for itself, and ignores it in an older `pg_dump`'s output.
        if name == "pg_attver" {
            continue;
        }
        if name != "n_distinct" && name != "n_distinct_inherited" {
            return Err(invalid(format!("unrecognized parameter \"{name}\"")));
        }
        if !value.trim().parse().is_ok_and(|number: f64| number >= -1.0) {
            return Err(invalid(format!("invalid value for option \"{name}\": {value}")));
        }
        if !seen.insert(name) {
            return Err(repeated(name));
        }
        spelled.push(format!("{name}={value}"));
    }
    Ok(spelled)
}

/// Takes out the options that SET or RESET has `named`, and adds the `new` ones.
pub fn replace_options(options: &mut Vec<String>, named: &[Node], new: Vec<String>) {
    options.retain(|old| {
        !each!(DefElem in named).any(|it| old.split('=').next() == Some(&it.defname))
    });
    options.extend(new);
}

pub fn admit_reset(options: &[Node]) -> Result<()> {
    if each!(DefElem in options).any(|option| option.arg.is_some()) {
        let message = "RESET must not include values for parameters";
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    Ok(())
}

fn check(name: &str, value: &str) -> Result<()> {
    let is_flag = || text::parse(value, Type::Bool, &Default::default()).is_ok();
    let is_valid = match kind_of(name) {
        Some(Kind::Flag) => is_flag(),
        Some(Kind::Choice) => is_flag() || value.eq_ignore_ascii_case("auto"),
        Some(Kind::Number(least, most)) => {
            value.trim().parse().is_ok_and(|number| (least..=most).contains(&number))
        }
        None => return Err(invalid(format!("unrecognized parameter \"{name}\""))),
    };
    if is_valid {
        Ok(())
    } else {
        Err(invalid(format!("invalid value for option \"{name}\": {value}")))
    }
}

fn kind_of(name: &str) -> Option<Kind> {
    Some(match name {
        "autosummarize" | "autovacuum_enabled" | "deduplicate_items" | "fastupdate"
        | "user_catalog_table" | "vacuum_truncate" => Kind::Flag,
        "buffering" | "vacuum_index_cleanup" => Kind::Choice,
        "fillfactor" => Kind::Number(10.0, 100.0),
        "m" => Kind::Number(2.0, 100.0),
        "ef_construction" => Kind::Number(4.0, 1000.0),
        "lists" => Kind::Number(1.0, 32_768.0),
        "pages_per_range" => Kind::Number(1.0, 131_072.0),
        "parallel_workers" => Kind::Number(0.0, 1024.0),
        "toast_tuple_target" => Kind::Number(128.0, 8160.0),
        "gin_pending_list_limit" | "log_autovacuum_min_duration" => ANY_COUNT,
        _ if !name.starts_with("autovacuum_") && !name.starts_with("vacuum_") => return None,
        _ if name.ends_with("_scale_factor") => Kind::Number(0.0, 100.0),
        _ => ANY_COUNT,
    })
}

fn repeated(name: &str) -> Error {
    invalid(format!("parameter \"{name}\" specified more than once"))
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
