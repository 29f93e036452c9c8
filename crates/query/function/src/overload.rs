//! The choice among overloads, by the steps under "Type Conversion" in PostgreSQL's manual.

use rookery_value::cast::{self, CastContext};
use rookery_value::{Category, Error, Result, SqlState, Type};

use crate::absent;
use crate::signature::{Pattern, Signature};

const ARGUMENTS_MAX: usize = 100;
const CAST_HINT: &str = "You might need to add explicit type casts.";

/// The overload that a call means.
pub struct Choice<'a, T> {
    pub overload: &'a T,
    /// What each argument must be cast to.
    pub arguments: Vec<Type>,
    pub result: Type,
    /// The parameter that each argument is given for.
    pub positions: Vec<usize>,
    /// What `anyelement` stands for.
    pub element: Type,
}

/// How a call was written.
#[derive(Clone, Copy)]
pub(crate) enum Notation<'a> {
    Operator,
    /// With the names of the last arguments.
    Function(&'a [&'a str]),
}

struct Candidate<'a, T> {
    overload: &'a T,
    positions: Vec<usize>,
    patterns: Vec<Pattern>,
}

/// Chooses among functions that are implemented elsewhere, such as those that need a catalog.
pub fn choose<'a, T: AsRef<Signature>>(
    name: &str,
    overloads: impl IntoIterator<Item = &'a T>,
    given: &[Type],
) -> Result<Choice<'a, T>> {
    choose_written(name, Notation::Function(&[]), overloads, given)
}

/// The same, where the last arguments have these `names`.
pub fn choose_named<'a, T: AsRef<Signature>>(
    name: &str,
    overloads: impl IntoIterator<Item = &'a T>,
    given: &[Type],
    names: &[&str],
) -> Result<Choice<'a, T>> {
    choose_written(name, Notation::Function(names), overloads, given)
}

pub(crate) fn choose_written<'a, T: AsRef<Signature>>(
    name: &str,
    notation: Notation<'_>,
    overloads: impl IntoIterator<Item = &'a T>,
    given: &[Type],
) -> Result<Choice<'a, T>> {
    if given.len() > ARGUMENTS_MAX {
        let message = format!("cannot pass more than {ARGUMENTS_MAX} arguments to a function");
        return Err(Error::new(SqlState::TOO_MANY_ARGUMENTS, message));
    }
    let names = if let Notation::Function(names) = notation { names } else { &[] };
    let mut knows_names = false;
    let candidate = |overload: &'a T| {
        let signature = overload.as_ref();
        knows_names |= signature.parameters.iter().any(|parameter| parameter.name.is_some());
        let positions = signature.positions(given.len(), names)?;
        let patterns: Vec<_> = positions.iter().map(|&p| signature.parameters[p].pattern).collect();
        accepts(&patterns, given).then_some(Candidate { overload, positions, patterns })
    };
    let mut candidates: Vec<_> = overloads.into_iter().filter_map(candidate).collect();
    if candidates.is_empty() {
        let is_built_in = match names {
            [] => absent::includes_call(name, given),
            _ => !knows_names && absent::includes_function(name),
        };
        return Err(if is_built_in {
            notation.unsupported(name, given)
        } else {
            notation.undefined(name, given)
        });
    }
    narrow(&mut candidates, notation, given);
    let Ok([Candidate { overload, positions, patterns }]) = <[_; 1]>::try_from(candidates) else {
        return Err(notation.ambiguous(name, given));
    };
    let signature = overload.as_ref();
    let omitted = signature.default_types.iter().filter(|it| !positions.contains(&it.0));
    let omitted = omitted.map(|&(position, ty)| (signature.parameters[position].pattern, ty));
    let (all, types): (Vec<_>, Vec<_>) =
        patterns.iter().copied().zip(given.iter().copied()).chain(omitted).unzip();
    let element = element_type(&all, &types).ok_or_else(|| {
        let message = format!("the polymorphic arguments and defaults of {name} are not all alike");
        Error::new(SqlState::DATATYPE_MISMATCH, message)
    })?;
    let arguments = patterns.iter().zip(given).map(|(&p, &given)| instantiate(p, given, element));
    let arguments = arguments.collect::<Result<_>>()?;
    let result = instantiate(overload.as_ref().result, Type::Unknown, element)?;
    Ok(Choice { overload, arguments, result, positions, element })
}

pub(crate) fn accepts(patterns: &[Pattern], given: &[Type]) -> bool {
    let castable = |(pattern, &given): (&Pattern, &Type)| match *pattern {
        Pattern::Exactly(ty) => casts_implicitly(given, ty),
        _ => true,
    };
    patterns.iter().zip(given).all(castable) && element_type(patterns, given).is_some()
}

fn casts_implicitly(from: Type, to: Type) -> bool {
    from == to || from == Type::Unknown || cast::allowed(from, to, CastContext::Implicit)
}

/// The type that the polymorphic arguments agree on: unknown if none says, `None` if they differ.
fn element_type(patterns: &[Pattern], given: &[Type]) -> Option<Type> {
    let mut elements = Vec::new();
    for (pattern, &ty) in patterns.iter().zip(given).filter(|pair| *pair.1 != Type::Unknown) {
        match pattern {
            Pattern::Exactly(_) | Pattern::Any | Pattern::AsGiven => {}
            Pattern::NonArray if ty.element().is_some() => return None,
            Pattern::Enum if ty.category() != Category::Enum => return None,
            Pattern::Element | Pattern::Enum | Pattern::NonArray | Pattern::Compatible => {
                elements.push(ty)
            }
            Pattern::Array | Pattern::CompatibleArray => elements.push(ty.element()?),
        }
    }
    if patterns.iter().any(|p| matches!(p, Pattern::Compatible | Pattern::CompatibleArray)) {
        let common = cast::common_type("arguments", elements.iter().copied()).ok()?;
        let fits = elements.iter().all(|&ty| casts_implicitly(ty, common));
        return (fits && common.array().is_some()).then_some(common);
    }
    let first = elements.first().copied().unwrap_or(Type::Unknown);
    elements.iter().all(|&ty| ty == first).then_some(first)
}

/// The type that `pattern` stands for, where it is `given` one or unknown.
pub fn instantiate(pattern: Pattern, given: Type, element: Type) -> Result<Type> {
    match pattern {
        Pattern::Exactly(ty) => Ok(ty),
        Pattern::Any => Ok(if given == Type::Unknown { Type::Text } else { given }),
        Pattern::AsGiven => Ok(given),
        _ if element == Type::Unknown => Err(Error::new(
            SqlState::DATATYPE_MISMATCH,
            "could not determine polymorphic type because input has type unknown",
        )),
        Pattern::Element | Pattern::Enum | Pattern::NonArray | Pattern::Compatible => Ok(element),
        Pattern::Array if given != Type::Unknown => Ok(given),
        _ if element.is_array() => Err(Error::unsupported("an array of more than one dimension")),
        Pattern::Array | Pattern::CompatibleArray => element.array().ok_or_else(|| {
            let message = format!("could not find array type for data type {element}");
            Error::new(SqlState::UNDEFINED_OBJECT, message)
        }),
    }
}

/// Applies each tie-breaker in turn. None of them leaves the list empty.
fn narrow<T>(candidates: &mut Vec<Candidate<'_, T>>, notation: Notation<'_>, given: &[Type]) {
    // A literal is taken for an extension's type only if nothing else will do, since few have the extension.
    keep_best(candidates, |patterns| {
        let is_of_extension =
            |pattern: &Pattern| matches!(pattern, Pattern::Exactly(ty) if ty.extension().is_some());
        given.iter().any(|ty| ty.extension().is_some()) || !patterns.iter().any(is_of_extension)
    });
    // An operator first tries a literal of unknown type as the type on its other side.
    if let (Notation::Operator, &[ty, Type::Unknown] | &[Type::Unknown, ty]) = (notation, given) {
        keep_best(candidates, |patterns| patterns == [Pattern::Exactly(ty); 2]);
    }
    let known = || given.iter().copied().enumerate().filter(|pair| pair.1 != Type::Unknown);
    keep_best(candidates, |patterns| {
        known().filter(|&(index, ty)| patterns[index] == Pattern::Exactly(ty)).count()
    });
    keep_best(candidates, |patterns| {
        let suits = |&(index, ty): &(usize, Type)| {
            patterns[index] == Pattern::Exactly(ty) || is_preferred(patterns[index], ty.category())
        };
        known().filter(suits).count()
    });
    narrow_by_category(candidates, given);
    if let Some((_, ty)) = known().next()
        && known().all(|other| other.1 == ty)
    {
        keep_best(candidates, |patterns| accepts(patterns, &vec![ty; given.len()]));
    }
}

/// Takes each literal of unknown type for a string if it can be one, or else for the only category
/// that the candidates have in its place.
fn narrow_by_category<T>(candidates: &mut Vec<Candidate<'_, T>>, given: &[Type]) {
    let mut wishes = Vec::new();
    for index in (0..given.len()).filter(|&index| given[index] == Type::Unknown) {
        let offered = || candidates.iter().map(|candidate| candidate.patterns[index]);
        let first = category(candidates[0].patterns[index]);
        let wanted = if offered().any(|pattern| category(pattern) == Category::String) {
            Category::String
        } else if offered().all(|pattern| category(pattern) == first) {
            first
        } else {
            return;
        };
        wishes.push((index, wanted, offered().any(|pattern| is_preferred(pattern, wanted))));
    }
    keep_best(candidates, |patterns| {
        wishes.iter().all(|&(index, wanted, preferred)| {
            category(patterns[index]) == wanted
                && is_preferred(patterns[index], wanted) == preferred
        })
    });
}

fn keep_best<T, S: Ord>(candidates: &mut Vec<Candidate<'_, T>>, score: impl Fn(&[Pattern]) -> S) {
    let best = candidates.iter().map(|candidate| score(&candidate.patterns)).max();
    candidates.retain(|candidate| Some(score(&candidate.patterns)) == best);
}

fn category(pattern: Pattern) -> Category {
    if let Pattern::Exactly(ty) = pattern { ty.category() } else { Category::Pseudo }
}

fn is_preferred(pattern: Pattern, among: Category) -> bool {
    matches!(pattern, Pattern::Exactly(ty) if ty.is_preferred() && ty.category() == among)
}

impl Notation<'_> {
    fn undefined(self, name: &str, given: &[Type]) -> Error {
        let (noun, message) = self.complain(name, given, "does not exist");
        Error::new(SqlState::UNDEFINED_FUNCTION, message)
            .with_hint(format!("No {noun} matches the given name and argument types. {CAST_HINT}"))
    }

    fn unsupported(self, name: &str, given: &[Type]) -> Error {
        let (_, message) = self.complain(name, given, "is not supported");
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
    }

    fn ambiguous(self, name: &str, given: &[Type]) -> Error {
        let (noun, message) = self.complain(name, given, "is not unique");
        Error::new(SqlState::AMBIGUOUS_FUNCTION, message)
            .with_hint(format!("Could not choose a best candidate {noun}. {CAST_HINT}"))
    }

    fn complain(self, name: &str, given: &[Type], fault: &str) -> (&'static str, String) {
        let mut words: Vec<_> = given.iter().map(Type::to_string).collect();
        match self {
            Notation::Operator => {
                words.insert(words.len().saturating_sub(1), name.to_owned());
                ("operator", format!("operator {fault}: {}", words.join(" ")))
            }
            Notation::Function(names) => {
                for (word, name) in words.iter_mut().rev().zip(names.iter().rev()) {
                    *word = format!("{name} => {word}");
                }
                ("function", format!("function {name}({}) {fault}", words.join(", ")))
            }
        }
    }
}
