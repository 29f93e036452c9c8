//! What a function takes and returns, read from one line of text.
//!
//! ```text
//! substr(text, int4, int4) -> text
//! concat(any...) -> text                            one or more
//! make_interval(years int4 = 0, ...) -> interval    with names and defaults
//! json_each(json) -> (key text, value json)         with named columns
//! ```

use rookery_value::{Settings, Type, Value, text};

#[derive(Debug)]
pub struct Signature {
    pub name: &'static str,
    pub(crate) parameters: Vec<Parameter>,
    /// The last parameter repeats.
    pub(crate) variadic: bool,
    pub(crate) result: Pattern,
    pub columns: Vec<(&'static str, Type)>,
    /// The position of each polymorphic parameter that has a default, and the type of that.
    pub default_types: Vec<(usize, Type)>,
}

#[derive(Debug)]
pub(crate) struct Parameter {
    pub name: Option<Box<str>>,
    pub pattern: Pattern,
    pub default: Option<Value>,
}

/// A type, or one of PostgreSQL's pseudo-types that stand for many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    Exactly(Type),
    /// Any type, whatever the other arguments are.
    Any,
    /// The same, but a literal stays of unknown type.
    AsGiven,
    /// These four agree exactly on one element type.
    Element,
    Enum,
    NonArray,
    Array,
    /// These two are cast to a common element type.
    Compatible,
    CompatibleArray,
}

impl Signature {
    /// Panics on a malformed line: it is our source code, never a client's text.
    pub fn parse(line: &'static str) -> Signature {
        let (name, rest) = line.split_once('(').expect(line);
        let (list, result) = rest.split_once(") -> ").expect(line);
        let variadic = list.ends_with("...");
        let parameters = Parameter::parse_list(list.trim_end_matches("..."));
        let Some(columns) = result.strip_prefix('(') else {
            let result = Pattern::named(result).expect(line);
            return Signature {
                name,
                parameters,
                variadic,
                result,
                columns: Vec::new(),
                default_types: Vec::new(),
            };
        };
        let column = |text: &'static str| {
            let (name, ty) = text.split_once(' ').expect(line);
            (name, Type::from_name(ty).expect(line))
        };
        let columns: Vec<_> = columns.trim_end_matches(')').split(", ").map(column).collect();
        let result = Pattern::Exactly(if let [only] = columns[..] { only.1 } else { Type::Record });
        Signature { name, parameters, variadic, result, columns, default_types: Vec::new() }
    }

    /// That of a tenant's own function. Each parameter comes with its name, and whether it has a default.
    pub fn declared<'a>(
        parameters: impl Iterator<Item = (&'a str, Pattern, bool)>,
        variadic: bool,
        result: Pattern,
    ) -> Signature {
        let parameters = parameters.map(|(name, pattern, has_default)| Parameter {
            name: Some(name.into()),
            pattern,
            default: has_default.then_some(Value::Null),
        });
        Signature {
            name: "",
            parameters: parameters.collect(),
            variadic,
            result,
            columns: Vec::new(),
            default_types: Vec::new(),
        }
    }

    pub fn takes_the_same(&self, other: &Signature) -> bool {
        self.variadic == other.variadic
            && self
                .parameters
                .iter()
                .map(|it| it.pattern)
                .eq(other.parameters.iter().map(|it| it.pattern))
    }

    /// The type of each parameter, or `None` for a polymorphic one.
    pub fn parameter_types(&self) -> impl Iterator<Item = Option<Type>> {
        self.parameters.iter().map(|parameter| match parameter.pattern {
            Pattern::Exactly(ty) => Some(ty),
            _ => None,
        })
    }

    /// `None` if it is polymorphic.
    pub fn result_type(&self) -> Option<Type> {
        if let Pattern::Exactly(ty) = self.result { Some(ty) } else { None }
    }

    /// For each of `count` arguments, the parameter that it is given for, if they can be matched
    /// up. `names` are those of the last arguments.
    pub(crate) fn positions(&self, count: usize, names: &[&str]) -> Option<Vec<usize>> {
        let unnamed = count.checked_sub(names.len())?;
        if count > self.parameters.len() && !self.variadic || self.variadic && !names.is_empty() {
            return None;
        }
        let last = self.parameters.len().saturating_sub(1);
        let mut positions: Vec<_> = (0..unnamed).map(|index| index.min(last)).collect();
        for &name in names {
            let position = self.parameters.iter().position(|p| p.name.as_deref() == Some(name));
            positions.push(position.filter(|position| !positions.contains(position))?);
        }
        let mut parameters = self.parameters.iter().enumerate();
        parameters
            .all(|(position, p)| p.default.is_some() || positions.contains(&position))
            .then_some(positions)
    }
}

impl AsRef<Signature> for Signature {
    fn as_ref(&self) -> &Signature {
        self
    }
}

impl Parameter {
    fn parse_list(list: &'static str) -> Vec<Parameter> {
        list.split(", ").filter(|item| !item.is_empty()).map(Parameter::parse).collect()
    }

    fn parse(item: &'static str) -> Parameter {
        let (item, default) = item.split_once(" = ").map_or((item, None), |(a, b)| (a, Some(b)));
        let (name, ty) = item.split_once(' ').map_or((None, item), |(a, b)| (Some(a), b));
        let pattern = Pattern::named(ty).expect(item);
        let default = default.map(|default| match (default, pattern) {
            ("null", _) => Value::Null,
            (_, Pattern::Exactly(ty)) => {
                text::parse(default.trim_matches('\''), ty, &Settings::default()).expect(item)
            }
            _ => panic!("{item} is polymorphic, so it cannot have a default"),
        });
        Parameter { name: name.map(Box::from), pattern, default }
    }
}

impl Pattern {
    pub fn named(name: &str) -> Option<Pattern> {
        Some(match name {
            "any" => Pattern::Any,
            "asgiven" => Pattern::AsGiven,
            "anyelement" => Pattern::Element,
            "anyenum" => Pattern::Enum,
            "anynonarray" => Pattern::NonArray,
            "anyarray" => Pattern::Array,
            "anycompatible" => Pattern::Compatible,
            "anycompatiblearray" => Pattern::CompatibleArray,
            _ => Pattern::Exactly(Type::from_name(name).or_else(|| Type::from_sql_name(name))?),
        })
    }
}
