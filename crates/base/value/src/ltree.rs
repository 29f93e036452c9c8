//! `ltree`, a path of labels, and `lquery`, a pattern of those. Each is held as its canonical text.
//!
//! A dot sorts before all that a label may have, so paths sort as their texts do.

use std::fmt::{self, Write};

use rookery_budget::checkpoint;

use crate::scan::Scanner;
use crate::{Error, Result, SqlState, Type, Value};

const LABELS_MAX: usize = 65_535;
const LABEL_CHARACTERS_MAX: usize = 255;

/// Those of a path that has been checked.
pub fn labels(path: &str) -> impl Iterator<Item = &str> {
    path.split_terminator('.').inspect(|_| checkpoint())
}

pub fn parse_path(text: &str) -> Result<Value> {
    if !text.is_empty() {
        admit_count(text.split('.').count(), Type::Ltree)?;
        text.split('.').try_for_each(|label| admit_label(label, Type::Ltree))?;
    }
    Ok(Value::text(text))
}

fn malformed(ty: Type) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("{} syntax error", ty.name()))
}

fn admit_label(label: &str, ty: Type) -> Result<()> {
    checkpoint();
    if label.is_empty() || !label.chars().all(|it| it.is_alphanumeric() || it == '_') {
        return Err(malformed(ty).with_hint("A label has only letters, digits and underscores."));
    }
    if label.chars().count() > LABEL_CHARACTERS_MAX {
        return Err(Error::new(SqlState::NAME_TOO_LONG, "label string is too long"));
    }
    Ok(())
}

fn admit_count(count: usize, ty: Type) -> Result<usize> {
    if count > LABELS_MAX {
        let message = format!("an {} can have at most {LABELS_MAX} labels", ty.name());
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(count)
}

/// An `lquery`.
pub struct PathPattern<'a>(Vec<Level<'a>>);

struct Level<'a> {
    /// A star has none.
    choices: Vec<Choice<'a>>,
    is_negated: bool,
    /// The fewest and the most labels that it stands for, if it says.
    count: Option<(usize, usize)>,
}

struct Choice<'a> {
    label: &'a str,
    /// `%`: each of its words must be among those of the label.
    by_words: bool,
    /// `@`
    ignores_case: bool,
    /// `*`
    is_prefix: bool,
}

impl<'a> PathPattern<'a> {
    pub fn parse(text: &'a str) -> Result<PathPattern<'a>> {
        admit_count(text.split('.').count(), Type::Lquery)?;
        text.split('.').map(Level::parse).collect::<Result<_>>().map(PathPattern)
    }

    pub fn matches(&self, path: &str) -> bool {
        let labels = Vec::from_iter(labels(path));
        // Whether the levels so far can stand for exactly that many labels.
        let mut reached = Vec::from_iter((0..=labels.len()).map(|count| count == 0));
        for level in &self.0 {
            let (fewest, most) = level.count();
            let mut next = vec![false; reached.len()];
            for start in (0..reached.len()).filter(|&start| reached[start]) {
                let run = labels[start..].iter().take(most).take_while(|it| level.admits(it));
                (fewest..=run.count()).for_each(|count| next[start + count] = true);
            }
            checkpoint();
            reached = next;
        }
        reached[labels.len()]
    }
}

impl<'a> Level<'a> {
    fn parse(text: &'a str) -> Result<Level<'a>> {
        let (body, count) = match text.split_once('{') {
            Some((body, count)) => (body, Some(parse_count(count)?)),
            None => (text, None),
        };
        let choices = body.strip_prefix('!').unwrap_or(body).split('|').filter(|_| body != "*");
        let choices = choices.map(Choice::parse).collect::<Result<_>>()?;
        Ok(Level { choices, is_negated: body.starts_with('!'), count })
    }

    fn count(&self) -> (usize, usize) {
        self.count.unwrap_or(if self.choices.is_empty() { (0, LABELS_MAX) } else { (1, 1) })
    }

    fn admits(&self, label: &str) -> bool {
        checkpoint();
        self.choices.is_empty() || self.choices.iter().any(|it| it.admits(label)) != self.is_negated
    }
}

/// What follows an opening brace.
fn parse_count(text: &str) -> Result<(usize, usize)> {
    let mut scanner = Scanner::new(text);
    let (first, has_comma, second) = (scanner.digits(), scanner.eat(b','), scanner.digits());
    let number = |digits: &str, omitted| match digits {
        "" => Ok(omitted),
        _ => admit_count(digits.parse().unwrap_or(usize::MAX), Type::Lquery),
    };
    let fewest = number(first, 0)?;
    let most = if has_comma { number(second, LABELS_MAX)? } else { fewest };
    if scanner.rest() != "}" || first.is_empty() && !has_comma || fewest > most {
        return Err(malformed(Type::Lquery));
    }
    Ok((fewest, most))
}

impl<'a> Choice<'a> {
    fn parse(text: &'a str) -> Result<Choice<'a>> {
        let label = text.trim_end_matches(['%', '@', '*']);
        admit_label(label, Type::Lquery)?;
        let [by_words, ignores_case, is_prefix] = ['%', '@', '*'].map(|mark| text.contains(mark));
        Ok(Choice { label, by_words, ignores_case, is_prefix })
    }

    fn admits(&self, label: &str) -> bool {
        checkpoint();
        let fits = |own: &str, other: &str| {
            if self.is_prefix { other.starts_with(own) } else { other == own }
        };
        let is_like = |own: &str, other: &str| match self.ignores_case {
            true => fits(&own.to_lowercase(), &other.to_lowercase()),
            false => fits(own, other),
        };
        let words = |text| str::split(text, '_').filter(|it| !it.is_empty());
        match self.by_words {
            true => words(self.label).all(|own| words(label).any(|other| is_like(own, other))),
            false => is_like(self.label, label),
        }
    }
}

impl fmt::Display for PathPattern<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, level) in self.0.iter().enumerate() {
            let is_star = level.choices.is_empty();
            let opening = [(at > 0, '.'), (level.is_negated, '!'), (is_star, '*')];
            opening.iter().filter(|it| it.0).try_for_each(|it| f.write_char(it.1))?;
            for (at, choice) in level.choices.iter().enumerate() {
                write!(f, "{}{}", if at > 0 { "|" } else { "" }, choice.label)?;
                let marks =
                    [(choice.by_words, '%'), (choice.ignores_case, '@'), (choice.is_prefix, '*')];
                marks.iter().filter(|it| it.0).try_for_each(|it| f.write_char(it.1))?;
            }
            match level.count {
                None => {}
                Some((0, LABELS_MAX)) if is_star => {}
                Some((fewest, most)) if fewest == most => write!(f, "{{{most}}}")?,
                Some((0, LABELS_MAX)) => f.write_str("{,}")?,
                Some((0, most)) => write!(f, "{{,{most}}}")?,
                Some((fewest, LABELS_MAX)) => write!(f, "{{{fewest},}}")?,
                Some((fewest, most)) => write!(f, "{{{fewest},{most}}}")?,
            }
        }
        Ok(())
    }
}
