//! `ts_headline`: excerpts of a document, with a query's words marked.
//!
//! An excerpt grows from a *cover*, a shortest run of tokens that satisfies the query (Clarke, Cormack and
//! Tudhope, "Relevance ranking for one to three term queries"). The choices are those of PostgreSQL 15.

use std::cmp::Reverse;
use std::ops::Range;

use rookery_budget::checkpoint;
use rookery_value::search::{Node, Operand, Position, Query, Vector};
use rookery_value::{Error, Result, SqlState, Value};

use super::language::{Language, STEPS_PER_BYTE};
use super::tokens::{Role, each_token};
use super::{language, matches};
use crate::argument::take;
use crate::library::invalid_parameter;
use crate::limit::check_bytes;
use crate::registry::Registry;
use crate::{Call, Context, Effort};

const CORRECTED: &str = "_pg_headline";
const OPTION_BYTES_MAX: usize = 32767;

pub fn register(r: &mut Registry) {
    register_as("ts_headline", 1, r);
}

/// As in PostgreSQL, this one counts a word once for each operand of the query that means it.
pub fn register_corrected(r: &mut Registry) {
    register_as(CORRECTED, 12, r);
}

fn register_as(name: &str, first_format: u8, r: &mut Registry) {
    for options in ["", ", text"] {
        r.function(format!("{name}(regconfig, text, tsquery{options}) -> text"), |call, v, cx| {
            headline(call, Language::named(take(v.first())?)?, &v[1..], cx)
        })
        .since(first_format);
        r.function(format!("{name}(text, tsquery{options}) -> text"), |call, v, cx| {
            headline(call, language(&[], cx)?, v, cx)
        })
        .since(first_format)
        .stable();
    }
}

struct Options {
    marks: [String; 2],
    delimiter: String,
    min_words: i64,
    max_words: i64,
    short_word: i64,
    fragments: i64,
    shows_all: bool,
}

impl Options {
    /// As in `MaxWords=10, StartSel="<em>"`.
    fn parse(mut text: &str) -> Result<Options> {
        let mut options = Options {
            marks: ["<b>".into(), "</b>".into()],
            delimiter: " ... ".into(),
            min_words: 15,
            max_words: 35,
            short_word: 3,
            fragments: 0,
            shows_all: false,
        };
        let is_gap = |it: char| it == ',' || it.is_ascii_whitespace();
        while !text.trim_start_matches(is_gap).is_empty() {
            checkpoint();
            let malformed = || Error::new(SqlState::SYNTAX_ERROR, "invalid parameter list format");
            let (name, rest) = text.split_once('=').ok_or_else(malformed)?;
            let (mut value, rest) = (String::new(), rest.trim_ascii_start());
            match rest.chars().next().ok_or_else(malformed)? {
                quote @ ('"' | '\'') => {
                    text = rest;
                    while let Some(inside) = text.strip_prefix(quote) {
                        let (part, after) = inside.split_once(quote).ok_or_else(malformed)?;
                        value += part;
                        value.extend(after.starts_with(quote).then_some(quote));
                        text = after;
                    }
                }
                first => {
                    let end = rest[first.len_utf8()..]
                        .find(is_gap)
                        .map_or(rest.len(), |it| it + first.len_utf8());
                    (value, text) = (rest[..end].into(), &rest[end..]);
                }
            }
            options.set(name.trim_matches(is_gap), value)?;
        }
        let Options { min_words, max_words, short_word, fragments, .. } = options;
        let is_sound = (1..max_words).contains(&min_words) && short_word >= 0 && fragments >= 0;
        if !is_sound && !options.shows_all {
            return Err(invalid_parameter(
                "MinWords should be positive and less than MaxWords, and no option negative",
            ));
        }
        Ok(options)
    }

    fn set(&mut self, name: &str, value: String) -> Result<()> {
        if value.len() > OPTION_BYTES_MAX {
            return Err(invalid_parameter(format!("value for \"{name}\" is too long")));
        }
        let not_a_number = |_| {
            Error::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("{name} must be an integer"))
        };
        let number = || value.trim_ascii().parse::<i32>().map(i64::from).map_err(not_a_number);
        match &*name.to_ascii_lowercase() {
            "minwords" => self.min_words = number()?,
            "maxwords" => self.max_words = number()?,
            "shortword" => self.short_word = number()?,
            "maxfragments" => self.fragments = number()?,
            "startsel" => self.marks[0] = value,
            "stopsel" => self.marks[1] = value,
            "fragmentdelimiter" => self.delimiter = value,
            "highlightall" => {
                self.shows_all =
                    ["1", "on", "true", "t", "y", "yes"].contains(&&*value.to_ascii_lowercase())
            }
            _ => {
                return Err(invalid_parameter(format!(
                    "unrecognized headline parameter: \"{name}\""
                )));
            }
        }
        Ok(())
    }
}

struct Token<'a> {
    text: &'a str,
    role: Role,
    /// The operands of the query that mean it, by their numbers.
    operands: Vec<usize>,
    place: usize,
    /// It stands for the token before it once more, for a further operand. It counts as a word, and is not written.
    is_repeated: bool,
    /// An excerpt may well end with it.
    is_good_end: bool,
    is_shown: bool,
}

struct Document<'a> {
    tokens: Vec<Token<'a>>,
    /// The places among `tokens` of those that count as words, of those that an operand means, and of the same without the repeated ones.
    words: Vec<usize>,
    matches: Vec<usize>,
    hits: Vec<usize>,
    options: Options,
}

fn headline(
    call: &Call,
    language: &Language,
    values: &[Value],
    context: &mut dyn Context,
) -> Result<Value> {
    let (text, mut query): (&str, Query) = (take(values.first())?, take(values.get(1))?);
    let options: Option<&str> = take(values.get(2))?;
    let (options, effort) = (Options::parse(options.unwrap_or_default())?, context.effort());
    effort.spend(text.len() * (STEPS_PER_BYTE + query.size()))?;
    let mut operands = Vec::new();
    query.0.iter_mut().for_each(|root| number_operands(root, &mut operands));
    let mut document = Document::new(text, language, &operands, call.name() == CORRECTED, options);
    let covers = document.covers(&query, effort)?;
    let shown = match document.options {
        Options { fragments: 1.., .. } => document.show_fragments(&covers, effort)?.then_some(0..0),
        Options { shows_all: true, .. } => Some(0..document.tokens.len()),
        _ => document.best_excerpt(&covers),
    };
    document.show(shown.unwrap_or(0..document.after(0, document.options.min_words)));
    document.write()
}

/// Takes them out, from the right, and leaves each one's number as its lexeme.
fn number_operands(node: &mut Node, operands: &mut Vec<Operand>) {
    match node {
        Node::Operand(operand) => {
            let number = Operand { lexeme: operands.len().to_string(), ..Operand::default() };
            operands.push(std::mem::replace(operand, number));
        }
        Node::Not(inner) => number_operands(inner, operands),
        Node::Both(_, sides) => sides.iter_mut().rev().for_each(|it| number_operands(it, operands)),
    }
}

/// Those of the sorted `places` that are in `range`.
fn within<'a>(places: &'a [usize], range: &Range<usize>) -> &'a [usize] {
    let from = &places[places.partition_point(|&it| it < range.start)..];
    &from[..from.partition_point(|&it| it < range.end)]
}

impl<'a> Document<'a> {
    fn new(
        text: &'a str,
        language: &Language,
        operands: &[Operand],
        repeats: bool,
        options: Options,
    ) -> Document<'a> {
        let (mut tokens, mut words, mut place) = (Vec::new(), Vec::new(), 0);
        each_token(text, |text, role| {
            let lexeme = language.lexeme(text, role).inspect(|_| place += 1);
            let means = |it: &Operand| {
                let is_meant =
                    |own: &String| *own == it.lexeme || it.is_prefix && own.starts_with(&it.lexeme);
                lexeme.as_ref().is_some_and(is_meant)
            };
            let mut meant = Vec::from_iter((0..operands.len()).filter(|&at| means(&operands[at])));
            let is_number = text.ends_with(|it: char| it.is_ascii_digit())
                && !text.starts_with(char::is_alphabetic)
                && text.chars().all(|it| it.is_ascii_digit() || "+-.eE".contains(it));
            let is_long =
                matches!(role, Role::Plain { .. }) && text.len() as i64 > options.short_word;
            let further =
                if repeats && !meant.is_empty() { meant.split_off(1) } else { Vec::new() };
            let copies = further.into_iter().map(|it| (vec![it], true));
            for (operands, is_repeated) in [(meant, false)].into_iter().chain(copies) {
                checkpoint();
                words.extend(
                    matches!(role, Role::Plain { .. } | Role::Unindexed).then_some(tokens.len()),
                );
                let is_good_end = !operands.is_empty() && !is_repeated || is_long && !is_number;
                tokens.push(Token {
                    text,
                    role,
                    operands,
                    place,
                    is_repeated,
                    is_good_end,
                    is_shown: false,
                });
            }
        });
        let matches =
            Vec::from_iter((0..tokens.len()).filter(|&at| !tokens[at].operands.is_empty()));
        let hits = matches.iter().copied().filter(|&at| !tokens[at].is_repeated).collect();
        Document { tokens, words, matches, hits, options }
    }

    fn length(&self, range: &Range<usize>) -> i64 {
        within(&self.words, range).len() as i64
    }

    /// The end of `count` words from `start`, or of the document.
    fn after(&self, start: usize, count: i64) -> usize {
        let Ok(last) = usize::try_from(count - 1) else { return start };
        within(&self.words, &(start..usize::MAX)).get(last).map_or(self.tokens.len(), |it| it + 1)
    }

    /// The start of `count` words before `end`, or of the document.
    fn before(&self, end: usize, count: i64) -> usize {
        let Ok(last) = usize::try_from(count - 1) else { return end };
        within(&self.words, &(0..end)).iter().nth_back(last).copied().unwrap_or(0)
    }

    fn good_ends(&self, range: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        range.inspect(|_| checkpoint()).filter(|&at| self.tokens[at].is_good_end)
    }

    /// The one that begins at each hit, unless it would be very long.
    fn covers(&self, query: &Query, effort: &mut Effort) -> Result<Vec<Range<usize>>> {
        let Options { max_words, fragments, .. } = self.options;
        let longest = (10 * max_words).max(100).saturating_mul(fragments.max(1)) as usize;
        let (mut covers, size) = (Vec::new(), query.size());
        for &first in &self.matches {
            let mut vector = Vector::default();
            for (count, &last) in
                within(&self.matches, &(first..first + longest)).iter().enumerate()
            {
                effort.spend(size * (STEPS_PER_BYTE + count))?;
                let Token { operands, place, .. } = &self.tokens[last];
                for number in operands {
                    vector.0.entry(number.to_string()).or_default().push(Position::new(*place, 0));
                }
                if matches(&vector, query) {
                    covers.push(first..last + 1);
                    break;
                }
            }
        }
        Ok(covers)
    }

    /// The first of those that hold their whole cover, have most hits and end well.
    fn best_excerpt(&self, covers: &[Range<usize>]) -> Option<Range<usize>> {
        let excerpts = covers.iter().map(|cover| (self.excerpt(cover), cover.end));
        let best = excerpts.min_by_key(|(it, end)| {
            Reverse((
                it.end >= *end,
                within(&self.hits, it).len(),
                self.tokens[it.end - 1].is_good_end,
            ))
        });
        best.map(|it| it.0)
    }

    /// Cuts or extends a cover to between the least and the most words.
    fn excerpt(&self, &Range { start, end }: &Range<usize>) -> Range<usize> {
        let Options { min_words, max_words, .. } = self.options;
        let most = self.after(start, max_words);
        if self.length(&(start..end)) >= max_words {
            let least = self.after(start, min_words + 1) - 1;
            let from = if most < end { most + 1 } else { most };
            let shift = self.length(&(most..from));
            let least = if shift > 0 { self.after(start, min_words + 2) - 1 } else { least };
            return start
                ..self.good_ends(least..from).next_back().map_or(least, |it| most.min(it + 1));
        }
        let least = self.after(start, min_words).max(end);
        let end = self.good_ends(least - 1..most).next().map_or(most, |it| it + 1);
        if self.length(&(start..end)) >= min_words {
            return start..end;
        }
        let (most, least) = (self.before(end, max_words), self.before(end, min_words));
        self.good_ends(most..least + 1).next_back().unwrap_or(most)..end
    }

    /// Shows the densest parts of the covers, each with some words around it. Says whether there were any.
    fn show_fragments(&mut self, covers: &[Range<usize>], effort: &mut Effort) -> Result<bool> {
        let (max_words, mut parts) = (self.options.max_words.max(1), Vec::new());
        for cover in covers {
            let mut rest = cover.clone();
            while !rest.is_empty() {
                checkpoint();
                let start = within(&self.hits, &rest).first().copied().unwrap_or(rest.end - 1);
                let counted = start..self.after(start, max_words).min(cover.end);
                let reach = start..cover.end.min(counted.end + 1);
                let last = within(&self.hits, &reach).last().filter(|_| reach.end < cover.end);
                rest.start = last.map_or(cover.end, |it| it + 1);
                // It is measured without the token that follows its last allowed word.
                let dropped = last.map_or(0, |_| self.length(&(rest.start..reach.end)));
                let density =
                    (Reverse(within(&self.hits, &counted).len()), self.length(&counted) - dropped);
                parts.push((start..rest.start, density));
            }
        }
        for _ in 0..self.options.fragments {
            effort.spend(STEPS_PER_BYTE * parts.len())?;
            let Some((best, (_, length))) = parts.iter().min_by_key(|it| it.1) else { break };
            let shown = self.widened(best, max_words + self.length(best) - length);
            parts.retain(|(it, _)| it.end <= shown.start || shown.end <= it.start);
            self.show(shown);
        }
        Ok(!covers.is_empty())
    }

    /// Up to half of the spare words go before it. It stops at another fragment.
    fn widened(&self, part: &Range<usize>, max_words: i64) -> Range<usize> {
        let is_free = |at: &usize| !self.tokens[*at].is_shown;
        let earliest = self.before(part.start, (max_words - self.length(part)) / 2);
        let earliest =
            (earliest..part.start).rev().take_while(is_free).last().unwrap_or(part.start);
        let start = self.good_ends(earliest..part.start).next().unwrap_or(part.start);
        let latest =
            (part.end..self.after(start, max_words)).take_while(is_free).count() + part.end;
        start..self.good_ends(part.end..latest).next_back().map_or(part.end, |it| it + 1)
    }

    fn show(&mut self, range: Range<usize>) {
        self.tokens[range].iter_mut().for_each(|it| it.is_shown = !it.is_repeated);
    }

    fn write(&self) -> Result<Value> {
        let Options { marks: [open, close], delimiter, shows_all, .. } = &self.options;
        let tokens = Vec::from_iter(self.tokens.iter().filter(|it| !it.is_repeated));
        let (mut out, runs) = (String::new(), tokens.split(|it| !it.is_shown));
        for (at, run) in runs.filter(|run| !run.is_empty()).enumerate() {
            out += if at > 0 { delimiter } else { "" };
            for token in run {
                checkpoint();
                match token.role {
                    Role::Whole { .. } => {}
                    Role::Tag if !shows_all => out.push(' '),
                    _ if !token.operands.is_empty() => out.extend([open, token.text, close]),
                    _ => out += token.text,
                }
                check_bytes(out.len())?;
            }
        }
        Ok(out.into())
    }
}
