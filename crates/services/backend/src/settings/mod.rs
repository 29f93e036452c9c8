//! A session's settings at one instant. When changes take and lose effect is the gateway's business.
//!
//! Settings travel with every statement, so they are kept in the form that they travel in: one
//! string that holds those which were set, as `name\0value\0`. It is rarely longer than a hundred
//! bytes, the leader reads it where it lies, and a savepoint shares it. Names are in lower case.

mod kind;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rookery_budget::prefetch::Lines;
use rookery_value::{Error, IntervalStyle, Result, Severity, SqlState, TimeZone, Timestamp};
use serde::{Deserialize, Serialize};

use kind::Kind;
pub(crate) use kind::describe;
pub use rookery_function::absent::setting as unrecognized;
pub use table::REPORTED;

pub const IDEMPOTENCY_KEY: &str = "rookery.idempotency_key";
pub const RETIRE_CONNECTION: &str = "rookery.retire_connection";
/// The oid of the role that logged in, unless that is the owner. No client can set it.
pub const LOGIN: &str = "rookery.login";
/// From format 8. Each setting that names a role has another beside it, as `oid name`, from the first step that
/// looks the name up until it is set again. So the session keeps that role, whatever is renamed. No client can set them.
pub const PINNED_ROLES: [(&str, &str); 2] =
    [("role", "rookery.role"), ("session_authorization", "rookery.session_authorization")];
/// From format 9, and only in a [`crate::protocol::Reading`]: see [`rookery_sql::Context::labels_of`].
pub(crate) const LABELS: &str = "rookery.labels";
/// From format 12. Before a name, it holds what the session began with, for a RESET at the leader. No client can set these.
const INITIAL: &str = "rookery.initial.";
const BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings<T = Arc<str>>(T);

/// The settings that every statement asks for, read in one pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_in_transaction_session_timeout: Option<Duration>,
    pub idle_session_timeout: Option<Duration>,
    pub transaction_timeout: Option<Duration>,
    pub is_read_only: bool,
    /// If not, the session is its database's owner's.
    pub has_role: bool,
}

impl Settings {
    pub fn lines(&self) -> Lines {
        Lines::of(&*self.0)
    }

    /// Whether one is a clone of the other. It does not look at their text.
    pub fn is_same(&self, other: &Settings) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl<T: AsRef<str>> Settings<T> {
    pub fn borrowed(&self) -> Settings<&str> {
        Settings(self.0.as_ref())
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut rest = self.0.as_ref();
        // The parts are short, and `str::split` takes longer to set out than this does to arrive.
        let mut part = move || {
            let (part, others) = rest.split_at(rest.bytes().position(|byte| byte == 0)?);
            rest = &others[1..];
            Some(part)
        };
        std::iter::from_fn(move || Some((part()?, part()?)))
    }

    /// The value that was set, if any was.
    pub fn explicit(&self, name: &str) -> Option<&str> {
        self.pairs().find(|pair| pair.0 == name).map(|pair| pair.1)
    }

    /// What RESET returns to, if that is not the default.
    pub(crate) fn initial(&self, name: &str) -> Option<&str> {
        self.pairs().find(|pair| pair.0.strip_prefix(INITIAL) == Some(name)).map(|pair| pair.1)
    }

    /// These, as the ones that a session begins with.
    pub fn as_initial(&self) -> Settings {
        let needs_copy = |&(name, value): &(&str, &str)| {
            !matches!(name, LOGIN | "session_authorization")
                && value != table::find(name).map_or("", |it| it.default)
        };
        let copies = self.pairs().filter(needs_copy);
        let copies = Vec::from_iter(copies.map(|it| (format!("{INITIAL}{}", it.0), it.1)));
        pack(self.pairs().chain(copies.iter().map(|it| (&*it.0, it.1))))
    }

    /// Those copies take none of the client's room.
    fn bytes_max(&self) -> usize {
        let copies = self.pairs().filter(|pair| pair.0.starts_with(INITIAL));
        BYTES_MAX + copies.map(|(name, value)| name.len() + value.len() + 2).sum::<usize>()
    }

    /// What `SHOW` says, or `None` if there is no such setting.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.explicit(name).or_else(|| match is_transaction_mode(name) {
            true => self.get(&format!("default_{name}")),
            false => table::find(name).map(|definition| definition.default),
        })
    }

    /// Every setting in the table, by the name that `SHOW` gives it.
    pub fn all(&self) -> Vec<(&'static str, &str)> {
        let value = |name: &str| self.get(&name.to_ascii_lowercase()).unwrap_or_default();
        let mut all: Vec<_> = table::TABLE.iter().map(|one| (one.name, value(one.name))).collect();
        all.sort_by_key(|(name, _)| name.to_ascii_lowercase());
        all
    }

    /// Sets a value that has passed [`check`], or returns to the default.
    pub fn with(&self, name: &str, value: Option<&str>) -> Result<Settings> {
        // A setting of the application's own, once it exists, is emptied but never forgotten.
        let value = value.or_else(|| is_custom(name).then_some(""));
        // Nor is `role`, which also tells that `session_authorization` has been set.
        let value = value.or((name == "role").then_some("none"));
        let resets_role = name == "session_authorization" && self.explicit(name).is_some();
        let is_replaced = |other: &str| {
            let other = PINNED_ROLES.iter().find(|it| it.1 == other).map_or(other, |it| it.0);
            other == name || resets_role && other == "role"
        };
        let kept = self.pairs().filter(|pair| pair.0 != name && !is_replaced(pair.0));
        let kept = kept.chain(resets_role.then_some(("role", "none")));
        let changed = pack(kept.chain(value.map(|value| (name, value))));
        if changed.0.len() > BYTES_MAX.max(self.0.as_ref().len())
            && changed.0.len() > self.bytes_max()
        {
            let message = format!("a session's settings may take at most {BYTES_MAX} bytes");
            return Err(Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message));
        }
        Ok(changed)
    }

    /// [`Settings::with`] for many of the application's own at once. A value for which there is no room is left out.
    pub fn with_custom<'a>(
        &'a self,
        changes: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> Settings {
        let (mut all, mut bytes) = (BTreeMap::from_iter(self.pairs()), self.0.as_ref().len());
        let bytes_max = self.bytes_max();
        for (name, value) in changes {
            let size = |value: &&str| name.len() + value.len() + 2;
            let changed = bytes + size(&value) - all.get(name).map_or(0, size);
            if changed <= bytes_max.max(bytes) {
                all.insert(name, value);
                bytes = changed;
            }
        }
        pack(all.into_iter())
    }

    /// These, with an empty value for each of the application's own settings that only `other` has.
    pub fn with_names_of(&self, other: &Settings) -> Settings {
        let own = BTreeSet::from_iter(self.pairs().map(|pair| pair.0));
        let new = other.pairs().filter(|(name, _)| !own.contains(name) && is_custom(name));
        pack(self.pairs().chain(new.map(|(name, _)| (name, ""))))
    }

    /// Whether they differ only in order, and in settings of the application's own that are empty.
    pub fn is_like(&self, other: &Settings) -> bool {
        let counts = |(name, value): &(&str, &str)| {
            !(value.is_empty() && is_custom(name) || (*name, *value) == ("role", "none"))
                && PINNED_ROLES.iter().all(|it| it.1 != *name)
        };
        self.borrowed() == other.borrowed()
            || BTreeSet::from_iter(self.pairs().filter(counts))
                == other.pairs().filter(counts).collect()
    }

    /// Only those that decide how values are read.
    pub fn for_input(&self) -> Settings {
        pack(self.pairs().filter(|pair| {
            matches!(pair.0, "timezone" | "intervalstyle" | "datestyle" | "client_encoding")
        }))
    }

    /// Those, and what a prepared statement's labels mean.
    pub fn for_reading(&self, labels: Option<&str>) -> Settings {
        pack(self.for_input().pairs().chain(labels.map(|it| (LABELS, it))))
    }

    /// Those, and all that decides the path by which names are found.
    pub fn for_binding(&self) -> Settings {
        let is_of_path = |pair: &(&str, &str)| {
            matches!(pair.0, "search_path" | "role" | "session_authorization")
        };
        pack(self.for_input().pairs().chain(self.pairs().filter(is_of_path)))
    }

    /// The name by which the current role was set.
    pub(crate) fn role_name(&self) -> Option<&str> {
        self.explicit("role").filter(|it| *it != "none").or(self.explicit("session_authorization"))
    }

    /// These with the search path of `former`, if that is another. `owner` is the database's.
    pub fn with_path_of(&self, former: &Settings, owner: &str) -> Option<Result<Settings>> {
        let (path, user) = (former.get("search_path")?, former.role_name().unwrap_or(owner));
        if user == self.role_name().unwrap_or(owner) || !path.contains("$user") {
            return (Some(path) != self.get("search_path"))
                .then(|| self.with("search_path", former.explicit("search_path")));
        }
        let names = schema_names(path).map(|it| if it == "$user" { user.to_owned() } else { it });
        Some(
            join("search_path", &Vec::from_iter(names))
                .and_then(|it| self.with("search_path", Some(&it))),
        )
    }

    pub fn summary(&self) -> Summary {
        let (mut summary, mut read_only) = (Summary::default(), None);
        for (name, value) in self.pairs() {
            let limit = || kind::duration(value).filter(|limit| !limit.is_zero());
            match name {
                "statement_timeout" => summary.statement_timeout = limit(),
                "lock_timeout" => summary.lock_timeout = limit(),
                "idle_in_transaction_session_timeout" => {
                    summary.idle_in_transaction_session_timeout = limit();
                }
                "idle_session_timeout" => summary.idle_session_timeout = limit(),
                "transaction_timeout" => summary.transaction_timeout = limit(),
                "role" | LOGIN => summary.has_role = true,
                "transaction_read_only" => read_only = Some(value),
                "default_transaction_read_only" => read_only = read_only.or(Some(value)),
                _ => {}
            }
        }
        Summary { is_read_only: read_only == Some("on"), ..summary }
    }

    /// Whether the client is to get notices of this severity.
    pub fn wants(&self, severity: Severity) -> bool {
        let least = self.explicit("client_min_messages").unwrap_or("notice");
        match severity {
            Severity::Info => true,
            Severity::Warning => least != "error",
            Severity::Notice => !matches!(least, "error" | "warning"),
            Severity::Log => least == "log" || least.starts_with("debug"),
            Severity::Debug => least.starts_with("debug"),
        }
    }

    pub fn is_read_only(&self) -> bool {
        self.summary().is_read_only
    }

    /// [`check`], for a change of these settings.
    pub fn admit(&self, name: &str, value: Option<&str>) -> Result<Option<String>> {
        let checked = check(name, value)?;
        if name == "session_authorization"
            && value.is_some()
            && self.explicit(LOGIN).is_some()
            && value != self.explicit(name)
        {
            return Err(Error::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied to set session authorization",
            ));
        }
        let date_style = value.filter(|_| name == "datestyle");
        let initial = || self.initial(name).or_else(|| Some(table::find(name)?.default));
        Ok(date_style.and_then(|it| kind::date_style(it, self.get(name)?, initial()?)).or(checked))
    }

    /// The settings that decide how values are read and written.
    pub fn for_values(&self, now: Timestamp) -> Result<rookery_value::Settings> {
        let mut settings = rookery_value::Settings { now, ..Default::default() };
        for (name, value) in self.pairs() {
            match name {
                "timezone" if value != "UTC" => settings.zone = TimeZone::named(value)?,
                "datestyle" => {
                    (settings.is_day_first, settings.is_year_first) =
                        (value.ends_with("DMY"), value.ends_with("YMD"));
                    let style = rookery_value::DateStyle::ALL
                        .into_iter()
                        .find(|it| value.starts_with(it.1));
                    settings.date_style = style.map(|it| it.0).unwrap_or_default();
                }
                "bytea_output" => settings.escapes_bytes = value == "escape",
                "client_encoding" => settings.encoding = rookery_value::Encoding::of_setting(value),
                "extra_float_digits" => settings.extra_float_digits = value.parse().unwrap_or(1),
                "intervalstyle" if let Some(style) = IntervalStyle::named(value) => {
                    settings.interval_style = style
                }
                _ => {}
            }
        }
        Ok(settings)
    }
}

fn pack<'a>(pairs: impl Iterator<Item = (&'a str, &'a str)>) -> Settings {
    Settings(String::from_iter(pairs.flat_map(|(name, value)| [name, "\0", value, "\0"])).into())
}

/// Those in a `search_path`, which are quoted as identifiers are.
pub(crate) fn schema_names(path: &str) -> impl Iterator<Item = String> {
    let mut quoted = false;
    let names = path.split(move |character| {
        quoted ^= character == '"';
        character == ',' && !quoted
    });
    let unquote = |name: &str| match name.strip_prefix('"').and_then(|name| name.strip_suffix('"'))
    {
        Some(name) => name.replace("\"\"", "\""),
        None => name.to_ascii_lowercase(),
    };
    names.map(move |name| unquote(name.trim())).filter(|name| !name.is_empty())
}

/// Whether a name that has passed [`check`] is of the application's own.
pub fn is_custom(name: &str) -> bool {
    name.contains('.') && !name.starts_with("rookery.")
}

/// Whether the setting lasts for one transaction, and starts from its `default_` twin.
pub fn is_transaction_mode(name: &str) -> bool {
    matches!(name, "transaction_isolation" | "transaction_read_only" | "transaction_deferrable")
}

/// How `SHOW` and ParameterStatus spell a name.
pub fn spelling(name: &str) -> &str {
    table::find(name).map_or(name, |definition| definition.name)
}

/// Refuses what cannot be set, and returns the value as it will be shown. `None` is a reset.
pub fn check(name: &str, value: Option<&str>) -> Result<Option<String>> {
    match (table::find(name), value) {
        (Some(definition), None) => kind::canonical(definition, definition.default).map(|_| None),
        (Some(definition), Some(value)) => kind::canonical(definition, value).map(Some),
        (None, _) if !name.contains('.') || name.starts_with("rookery.") => Err(unrecognized(name)),
        (None, Some(value))
            if matches!(name, "plpgsql.extra_errors" | "plpgsql.variable_conflict")
                && !matches!(value, "none" | "error") =>
        {
            Err(Error::unsupported(format!("the setting {name}")))
        }
        (None, _) if name.split('.').all(is_identifier) => Ok(value.map(String::from)),
        (None, _) => {
            let message = format!("invalid configuration parameter name \"{name}\"");
            Err(Error::new(SqlState::INVALID_NAME, message))
        }
    }
}

fn is_identifier(word: &str) -> bool {
    let may_start = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    word.starts_with(may_start)
        && word.chars().all(|c| may_start(c) || c.is_ascii_digit() || c == '$')
}

/// The one value that `SET name TO a, b` means.
pub fn join(name: &str, values: &[String]) -> Result<String> {
    match (table::find(name).map(|definition| definition.kind), values) {
        (Some(Kind::Names), _) => {
            let quoted = values.iter().map(|value| rookery_function::quote_identifier(value));
            Ok(quoted.collect::<Vec<_>>().join(", "))
        }
        (Some(Kind::DateStyle), _) | (_, [_]) => Ok(values.join(", ")),
        _ => {
            let message = format!("SET {name} takes only one argument");
            Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}

/// A key that outlived its transaction would make the next one fail as a repeat.
pub fn check_idempotency_key(key: Option<&str>, local: bool) -> Result<&str> {
    key.filter(|key| local && !key.is_empty()).ok_or_else(|| {
        let message = format!("{IDEMPOTENCY_KEY} takes a non-empty value, for one transaction");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_hint(format!("Use SET LOCAL {IDEMPOTENCY_KEY} = '...' after BEGIN."))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(name: &str, value: &str) -> String {
        check(name, Some(value)).map_or_else(|error| error.state.to_string(), Option::unwrap)
    }

    #[test]
    fn values_are_spelled_as_postgresql_shows_them() {
        assert_eq!(shown("statement_timeout", "60000"), "1min");
        assert_eq!(shown("lock_timeout", " 1.5 s"), "1500ms");
        assert_eq!(shown("default_transaction_read_only", "TRUE"), "on");
        assert_eq!(shown("datestyle", "iso"), "ISO, MDY");
        assert_eq!(shown("timezone", "europe/oslo"), "Europe/Oslo");
        assert_eq!(shown("client_encoding", "'utf-8'"), "UTF8");
    }

    #[test]
    fn what_cannot_be_honoured_is_refused() {
        assert_eq!(shown("datestyle", "German"), "German, DMY");
        assert_eq!(shown("standard_conforming_strings", "off"), "0A000");
        assert_eq!(shown("statement_timeout", "-1"), "22023");
        assert_eq!(shown("statement_timeout", "1e99d"), "22023");
        assert_eq!(shown("server_version", "16"), "55P02");
        assert_eq!(shown("rookery.idempotency_kye", "typo"), "42704");
    }

    #[test]
    fn a_transaction_mode_follows_its_default_until_it_is_set() {
        let defaults: Settings = Settings::default();
        let settings = defaults.with("default_transaction_read_only", Some("on")).unwrap();
        assert_eq!(settings.get("transaction_read_only"), Some("on"));
        assert!(!settings.with("transaction_read_only", Some("off")).unwrap().is_read_only());
    }
}
