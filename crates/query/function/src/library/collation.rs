//! Order and case by the rules of a language: the Unicode Collation Algorithm with CLDR's tailorings, from ICU4X.
//!
//! A *sort key* is bytes that compare as their text does. It ends in the text itself, so that only equal
//! texts have equal keys, as under PostgreSQL's deterministic collations.

use std::cell::RefCell;
use std::cmp::Ordering;

use icu_casemap::CaseMapper;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_collator::{Collator, CollatorBorrowed};
use icu_locale_core::Locale;
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use rookery_value::key::{self, Order};
use rookery_value::{Error, Result, Settings, Type, Value};

use super::invalid_parameter;
use crate::Accumulator;
use crate::argument::{mistyped, pure};
use crate::limit::check_bytes;
use crate::registry::Registry;

/// Indexes record it. Raise it with any upgrade of the pinned library: each is then built again by its first write.
pub const SORT_KEY_VERSION: u32 = 1;
/// The library cannot be interrupted.
const TEXT_BYTES_MAX: usize = 4 << 20;
/// Its time grows with the square of a run of combining marks. All runs together may cost as much as one of this length.
const MARKS_IN_A_ROW_MAX: usize = 1 << 14;
/// And with the square of a locale's length.
const LOCALE_BYTES_MAX: usize = 1 << 10;

pub fn register(r: &mut Registry) {
    r.function(
        "_pg_sort_key(asgiven, text) -> bytea",
        pure!(|value: &Value, locale: &str| sort_key(value, locale)?),
    );
    r.function(
        "_pg_sort_keys(asgiven, text) -> _bytea",
        pure!(|value: &Value, locale: &str| match value {
            Value::Array(array) if array.element.is_string() => keyed(value, locale)?,
            _ => return Err(Error::unsupported("ANY or ALL of rows under an ICU collation")),
        }),
    );
    // For choosing the least or the greatest text, and then getting it back.
    r.function(
        "_pg_tagged(asgiven, text) -> bytea",
        pure!(|value: &Value, locale: &str| tagged(value, locale, &[])?),
    );
    r.function(
        "_pg_untagged(bytea) -> text",
        pure!(|key: &[u8]| {
            Value::text(rookery_value::text::utf8(
                key.rsplit(|&it| it == 0).next().unwrap_or_default(),
            )?)
        }),
    );
    r.function(
        "_pg_icu_lower(text, text) -> text",
        pure!(|text: &str, locale: &str| {
            Value::text(CaseMapper::new().lowercase_to_string(bounded(text)?, &parse(locale)?.id))
        }),
    );
    r.function(
        "_pg_icu_upper(text, text) -> text",
        pure!(|text: &str, locale: &str| {
            Value::text(CaseMapper::new().uppercase_to_string(bounded(text)?, &parse(locale)?.id))
        }),
    );
}

pub fn register_later(r: &mut Registry) {
    r.aggregate("_pg_uncollated_extreme(anyelement) -> anyelement", |_| {
        Box::new(Lone(Value::Null))
    });
    for signature in ["_pg_uncollated(asgiven) -> text", "_pg_uncollated(asgiven, asgiven) -> bool"]
    {
        r.function(signature, |_, _, _| Err(indeterminate_collation()));
    }
}

pub fn register_latest(r: &mut Registry) {
    // Of equal ones, the rank decides.
    r.function(
        "_pg_tagged(asgiven, text, int4) -> bytea",
        pure!(|value: &Value, locale: &str, rank: i64| tagged(value, locale, &rank.to_be_bytes())?),
    );
    for symbol in ["<", "<=", ">", ">="] {
        r.function(
            format!("_pg_uncollated_{symbol}(asgiven, asgiven) -> bool"),
            |call, sides, _| {
                let sign = match uncollated_order(&sides[0], &sides[1])? {
                    Ordering::Less => '<',
                    Ordering::Equal => '=',
                    Ordering::Greater => '>',
                };
                Ok(call.name().contains(sign).into())
            },
        );
    }
}

fn tagged(value: &Value, locale: &str, rank: &[u8]) -> Result<Vec<u8>> {
    let (Value::Text(text) | Value::Bpchar(text) | Value::Citext(text)) = value else {
        return Err(Error::unsupported("the least or greatest of rows under an ICU collation"));
    };
    Ok([&sort_key(value, locale)?, rank, &[0], text.as_bytes()].concat())
}

/// That of arrays or rows, which is known only if it is decided before two texts meet.
fn uncollated_order(a: &Value, b: &Value) -> Result<Ordering> {
    let pairs: Vec<_> = match (a, b) {
        (Value::Array(a), Value::Array(b)) => {
            a.items.iter().zip(b.items.iter()).map(|it| (a.element, it)).collect()
        }
        (Value::Record(a, _), Value::Record(b, _)) => {
            a.iter().zip(b.iter()).map(|(a, b)| (a.0, (&a.1, &b.1))).collect()
        }
        _ => Vec::new(),
    };
    for (ty, (a, b)) in pairs {
        rookery_budget::checkpoint();
        if ty.is_string() && !a.is_null() && !b.is_null() {
            return Err(indeterminate_collation());
        }
        if uncollated_order(a, b)?.is_ne() {
            break;
        }
    }
    Ok(a.cmp(b))
}

/// `min` or `max` without a collation, which has an answer only while it has nothing to compare.
struct Lone(Value);

impl Accumulator for Lone {
    fn add(&mut self, arguments: &[Value], _: &Settings) -> Result<()> {
        self.merge(&arguments[0])
    }

    fn partial(&self) -> Value {
        self.0.clone()
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        match (&self.0, partial) {
            (_, Value::Null) => {}
            (Value::Null, _) => self.0 = partial.clone(),
            _ => return Err(indeterminate_collation()),
        }
        Ok(())
    }

    fn finish(&self) -> Result<Value> {
        Ok(self.0.clone())
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(self) + self.0.as_str().map_or(0, str::len)
    }
}

pub fn indeterminate_collation() -> Error {
    let message = "could not determine which collation to use for string comparison";
    Error::new(rookery_value::SqlState::INDETERMINATE_COLLATION, message)
        .with_hint("Use the COLLATE clause to set the collation explicitly.")
}

pub fn check_locale(locale: &str) -> Result<()> {
    collator(locale).map(drop)
}

pub fn parse(locale: &str) -> Result<Locale> {
    if locale.len() > LOCALE_BYTES_MAX {
        return Err(invalid_parameter("the locale name is too long"));
    }
    if locale.contains('@') {
        return Err(Error::unsupported("a locale in ICU's old syntax")
            .with_hint("Give a language tag, such as de-u-co-phonebk."));
    }
    let tag = if locale.is_empty() { "und".into() } else { locale.replace('_', "-") };
    tag.parse().map_err(|_| {
        invalid_parameter(format!("invalid locale name: \"{locale}\""))
            .with_hint("Give a language tag, such as en-US.")
    })
}

fn collator(locale: &str) -> Result<CollatorBorrowed<'static>> {
    let (tag, mut options) = (parse(locale)?, CollatorOptions::default());
    for (key, value) in tag.extensions.unicode.keywords.iter() {
        match (key.as_str(), &*value.to_string()) {
            ("co" | "kf" | "kn" | "va", _) => {}
            ("ks", "level1") => options.strength = Some(Strength::Primary),
            ("ks", "level2") => options.strength = Some(Strength::Secondary),
            ("ks", "level3") => options.strength = Some(Strength::Tertiary),
            ("ks", "level4") => options.strength = Some(Strength::Quaternary),
            ("ka", "shifted") => options.alternate_handling = Some(AlternateHandling::Shifted),
            ("ka", "noignore") => {
                options.alternate_handling = Some(AlternateHandling::NonIgnorable)
            }
            ("kc", "" | "true") => options.case_level = Some(CaseLevel::On),
            (key, value) => {
                return Err(Error::unsupported(format!(
                    "the setting {key}-{value} of a collation"
                )));
            }
        }
    }
    Collator::try_new(tag.into(), options)
        .map_err(|error| invalid_parameter(format!("locale \"{locale}\": {error}")))
}

pub fn bounded(text: &str) -> Result<&str> {
    let most = if text.len() > TEXT_BYTES_MAX {
        format!("{} MiB", TEXT_BYTES_MAX >> 20)
    } else if text.len() > MARKS_IN_A_ROW_MAX
        && pairs_of_marks(text) > MARKS_IN_A_ROW_MAX.pow(2) / 2
    {
        format!("{MARKS_IN_A_ROW_MAX} combining marks in a row, and fewer if it has many such runs")
    } else {
        return Ok(text);
    };
    let message = format!("an ICU collation takes text of at most {most}");
    Err(Error::new(rookery_value::SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// Those with nothing but marks between them.
fn pairs_of_marks(text: &str) -> usize {
    let (categories, mut run, mut pairs) = (CodePointMapData::<GeneralCategory>::new(), 0, 0);
    for character in text.chars() {
        let is_mark = GeneralCategoryGroup::Mark.contains(categories.get(character));
        (run, pairs) = if is_mark { (run + 1, pairs + run) } else { (0, pairs) };
    }
    pairs
}

pub fn sort_key(value: &Value, locale: &str) -> Result<Vec<u8>> {
    thread_local! {
        static LATEST: RefCell<Option<(rookery_value::Text, CollatorBorrowed<'static>)>> = const { RefCell::new(None) };
    }
    let mut bytes = Vec::new();
    let text = bounded(match value {
        Value::Text(text) | Value::Citext(text) => text,
        Value::Bpchar(text) => text.trim_end_matches(' '),
        _ => {
            key::encode(&keyed(value, locale)?, Order::ASCENDING, &mut bytes);
            return check_bytes(bytes.len()).map(|_| bytes);
        }
    })?;
    let text = if let Value::Citext(_) = value {
        &String::from_iter(text.chars().map(super::string::to_lower))
    } else {
        text
    };
    LATEST.with_borrow_mut(|latest| {
        if latest.as_ref().is_none_or(|it| it.0 != locale) {
            *latest = Some((locale.into(), collator(locale)?));
        }
        let Ok(()) = latest.as_ref().ok_or_else(mistyped)?.1.write_sort_key_to(text, &mut bytes);
        bytes.push(0);
        bytes.extend_from_slice(text.as_bytes());
        Ok(bytes)
    })
}

/// An array or a row, with sort keys in place of its strings.
fn keyed(value: &Value, locale: &str) -> Result<Value> {
    let part = |ty: Type, value: &Value| {
        rookery_budget::checkpoint();
        if ty.is_string() && !value.is_null() {
            sort_key(value, locale).map(Value::from)
        } else {
            keyed(value, locale)
        }
    };
    Ok(match value {
        Value::Array(array) => {
            let items = array.items.iter().map(|item| part(array.element, item));
            Value::array_from(array.lower_bound, Type::Bytea, items.collect::<Result<_>>()?)
        }
        Value::Record(fields, _) => Value::Record(
            fields.iter().map(|(ty, field)| Ok((*ty, part(*ty, field)?))).collect::<Result<_>>()?,
            None,
        ),
        other => other.clone(),
    })
}

#[cfg(test)]
mod tests {
    use sha2::Digest;

    use super::*;

    #[test]
    fn sort_keys_are_those_of_their_version() {
        let mut digest = sha2::Sha256::new();
        for locale in ["und", "sv", "de-u-co-phonebk", "en-u-kn", "ja", "zh", "th"] {
            for character in ('\u{1}'..'\u{33000}').step_by(3) {
                digest.update(sort_key(&Value::text(format!("{character}a10")), locale).unwrap());
            }
        }
        let digest = data_encoding::HEXLOWER.encode(&digest.finalize()[..8]);
        assert_eq!((SORT_KEY_VERSION, &*digest), (1, "252c3db0fda7f645"));
    }
}
