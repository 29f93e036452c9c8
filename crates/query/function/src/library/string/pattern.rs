//! PostgreSQL's regular expressions, translated for an engine that takes linear time.
//!
//! That engine prefers the first alternative that matches, where PostgreSQL prefers the longest
//! match, so a second pass from the same start finds the longest. A shortest match, and what each
//! group takes, are left to [`Submatcher`]. Back references and lookaround cannot run in linear
//! time, and are refused.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::util::primitives::NonMaxUsize;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind, PatternID};
use regex_syntax::hir::{Capture, Class, Hir, HirKind};
use rookery_budget::pausable;
use rookery_value::{Error, Result, SqlState};

use super::submatch::Submatcher;
use crate::Effort;
use crate::library::invalid_parameter;

const SOURCE_BYTES_MAX: usize = 32 << 10;
const AUTOMATON_BYTES_MAX: usize = 8 << 20;
const SEARCH_STATE_BYTES_MAX: usize = 128 << 10;
const NESTING_MAX: u32 = 40;
/// A search keeps every group's bounds for every state, so their product is bounded too.
const AUTOMATON_BYTES_TIMES_GROUPS_MAX: usize = 32 << 20;
const SEARCH_STEPS: usize = 64;
const COMPILING_STEPS_PER_BYTE: usize = 4;
/// In a shorter rest of a text, a search is taken to read to the end.
const SCOUTED_BYTES_MIN: usize = 256;
/// The engine cannot be interrupted, so a search that may be this long is left to the scout.
const INTERRUPTIBLE_STEPS_MIN: usize = 1 << 22;
const INTERRUPTIBLE_STEPS_PER_BYTE_MIN: usize = 32;
/// For each thread.
const CACHED_PATTERNS_MAX: usize = 32;
const CACHED_BYTES_MAX: usize = 8 << 20;

thread_local! {
    /// Most recently used first.
    static CACHE: RefCell<VecDeque<Rc<Pattern>>> = const { RefCell::new(VecDeque::new()) };
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Flags {
    pub global: bool,
    pub ignore_case: bool,
    /// Only the characters of ASCII are in a class, or have another case.
    pub ascii: bool,
    dot_stops_at_newline: bool,
    anchors_see_lines: bool,
    literal: bool,
    expanded: bool,
}

impl Flags {
    pub fn parse(letters: &str) -> Result<Flags> {
        Flags::default().with(letters)
    }

    fn with(mut self, letters: &str) -> Result<Flags> {
        for letter in letters.chars() {
            match letter {
                'g' => self.global = true,
                'i' | 'c' => self.ignore_case = letter == 'i',
                'x' | 't' => self.expanded = letter == 'x',
                'q' => self.literal = true,
                'n' | 'm' | 'p' | 'w' | 's' => {
                    self.dot_stops_at_newline = "nmp".contains(letter);
                    self.anchors_see_lines = "nmw".contains(letter);
                }
                'b' | 'e' => return Err(Error::unsupported("POSIX basic and extended syntax")),
                _ => {
                    let message = format!("invalid regular expression option: \"{letter}\"");
                    return Err(invalid_parameter(message));
                }
            }
        }
        Ok(self)
    }
}

pub struct Pattern {
    source: String,
    flags: Flags,
    first: Regex,
    first_scout: Scout,
    longest: Regex,
    longest_scout: Scout,
    /// Absent if the pattern has neither a group nor a lazy quantifier.
    submatcher: Option<Submatcher>,
    /// At worst, which is when every place in the pattern is in play at once.
    steps_per_byte: usize,
}

/// Finds how far a search will read, a byte at a time, which the engine itself does not tell.
struct Scout {
    source: String,
    syntax: syntax::Config,
    kind: MatchKind,
    /// Most patterns only ever meet short texts, and need none.
    automaton: OnceCell<Option<(DFA, RefCell<Cache>)>>,
}

impl Scout {
    /// Calls `step` for each byte. Says whether there is a match, if it can tell.
    fn follow(&self, input: &Input, mut step: impl FnMut() -> Result<()>) -> Result<Option<bool>> {
        let Some((automaton, cache)) = self.automaton.get_or_init(|| pausable(|| self.build()))
        else {
            return Ok(None);
        };
        let (cache, mut has_matched) = (&mut cache.borrow_mut(), false);
        let mut state = automaton.start_state_forward(cache, input).ok();
        for &byte in &input.haystack()[input.get_range()] {
            let Some(live) = state.filter(|it| !it.is_dead() && !it.is_quit()) else { break };
            step()?;
            state = automaton.next_state(cache, live, byte).ok();
            has_matched |= state.is_some_and(|it| it.is_match());
        }
        // A state shows a match one byte late.
        let live = state.filter(|it| !it.is_quit());
        let last = live.and_then(|it| automaton.next_eoi_state(cache, it).ok());
        Ok(last.map(|it| has_matched || it.is_match()))
    }

    fn build(&self) -> Option<(DFA, RefCell<Cache>)> {
        let config = DFA::config().match_kind(self.kind).cache_capacity(SEARCH_STATE_BYTES_MAX);
        let config = config.skip_cache_capacity_check(true).unicode_word_boundary(true);
        let automaton =
            DFA::builder().syntax(self.syntax).configure(config).build(&self.source).ok()?;
        let cache = RefCell::new(automaton.create_cache());
        Some((automaton, cache))
    }
}

/// The places in a pattern at which a character is read, with repetitions written out.
fn places(pattern: &Hir) -> usize {
    let within = || pattern.kind().subs().iter().map(places).fold(0, usize::saturating_add);
    match pattern.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Class(_) => 1,
        HirKind::Repetition(it) => {
            within().saturating_mul(it.max.unwrap_or(it.min.max(1)) as usize)
        }
        _ => within(),
    }
}

impl Pattern {
    pub fn cached(source: &str, flags: Flags, effort: &mut Effort) -> Result<Rc<Pattern>> {
        CACHE.with_borrow_mut(|cache| {
            let found = cache.iter().position(|p| p.flags == flags && p.source == source);
            if let Some(pattern) = found.and_then(|index| cache.remove(index)) {
                cache.push_front(pattern.clone());
                return Ok(pattern);
            }
            let pattern = Rc::new(pausable(|| Pattern::compile(source, flags))?);
            effort.spend(pattern.memory_bytes() * COMPILING_STEPS_PER_BYTE)?;
            cache.truncate(CACHED_PATTERNS_MAX - 1);
            let mut bytes = pattern.memory_bytes();
            cache.retain(|older| {
                bytes += older.memory_bytes();
                bytes <= CACHED_BYTES_MAX
            });
            cache.push_front(pattern.clone());
            Ok(pattern)
        })
    }

    pub fn is_match(&self, text: &str, effort: &mut Effort) -> Result<bool> {
        let worst = self.steps_per_byte.saturating_mul(text.len());
        effort.spend(worst)?;
        if worst >= INTERRUPTIBLE_STEPS_MIN
            && self.steps_per_byte >= INTERRUPTIBLE_STEPS_PER_BYTE_MIN
            && let Some(found) = self.first_scout.follow(&Input::new(text), || effort.spend(0))?
        {
            return Ok(found);
        }
        Ok(self.first.is_match(text))
    }

    pub fn groups(&self) -> usize {
        self.first.captures_len() - 1
    }

    /// The matches that start at byte `from` or later and do not overlap.
    pub fn matches(
        &self,
        text: &str,
        mut from: usize,
        effort: &mut Effort,
    ) -> impl Iterator<Item = Result<Captures>> {
        std::iter::from_fn(move || {
            let found = self.next_match(text, from, effort).transpose()?;
            let span = found.as_ref().ok().and_then(Captures::get_match);
            from = span.map_or(usize::MAX, |span| match span.is_empty() {
                true => span.end() + text[span.end()..].chars().next().map_or(1, char::len_utf8),
                false => span.end(),
            });
            Some(found)
        })
    }

    fn next_match(&self, text: &str, from: usize, effort: &mut Effort) -> Result<Option<Captures>> {
        if from > text.len() {
            return Ok(None);
        }
        let input = Input::new(text).range(from..);
        if !self.pay_for(&self.first_scout, &input, effort)? {
            return Ok(None);
        }
        let Some(start) = self.first.search(&input).map(|it| it.start()) else { return Ok(None) };
        let end = match self.submatcher.as_ref().filter(|it| it.prefers_shortest()) {
            Some(submatcher) => submatcher.shortest_end(text, start, effort)?,
            None => {
                let input = input.range(start..).anchored(Anchored::Yes);
                self.pay_for(&self.longest_scout, &input, effort)?;
                self.longest.search(&input).map(|it| it.end())
            }
        };
        let Some(end) = end else { return Ok(None) };
        let mut captures = self.first.create_captures();
        captures.set_pattern(Some(PatternID::ZERO));
        let mut capture = |group: usize, span: Range<usize>| {
            let bounds = [span.start, span.end].map(NonMaxUsize::new);
            captures.slots_mut()[2 * group..][..2].copy_from_slice(&bounds);
        };
        capture(0, start..end);
        if let Some(submatcher) = &self.submatcher {
            submatcher.divide(text, start..end, effort, &mut capture)?;
        }
        Ok(Some(captures))
    }

    /// A search may read far beyond its match, so that finding all takes quadratic time.
    /// Says whether there may be a match.
    fn pay_for(&self, scout: &Scout, input: &Input, effort: &mut Effort) -> Result<bool> {
        let left = input.get_span().len();
        effort.spend(SEARCH_STEPS)?;
        if left > SCOUTED_BYTES_MIN
            && let Some(found) = scout.follow(input, || effort.spend(self.steps_per_byte))?
        {
            return Ok(found);
        }
        effort.spend(left.saturating_mul(self.steps_per_byte)).map(|()| true)
    }

    fn memory_bytes(&self) -> usize {
        let submatcher = self.submatcher.as_ref().map_or(0, Submatcher::memory_bytes);
        self.first.memory_usage() + self.longest.memory_usage() + submatcher
    }

    fn compile(source: &str, given: Flags) -> Result<Pattern> {
        if source.len() > SOURCE_BYTES_MAX {
            return Err(too_complex());
        }
        let (rest, flags) = split_embedded_flags(source, given)?;
        let mut translator = Translator { rest, flags, ..Translator::default() };
        translator.translate()?;
        let syntax = syntax::Config::new()
            .case_insensitive(flags.ignore_case && !flags.ascii)
            .multi_line(flags.anchors_see_lines)
            .dot_matches_new_line(!flags.dot_stops_at_newline)
            .nest_limit(NESTING_MAX);
        let mut tree = syntax::parse_with(&translator.output, &syntax).map_err(|error| {
            malformed(error.to_string().rsplit("error: ").next().unwrap_or_default())
        })?;
        // The parser drops a group that is repeated no times, and the engine counts up to the last one.
        if tree.properties().explicit_captures_len() < translator.groups as usize {
            let last =
                Capture { index: translator.groups, name: None, sub: Box::new(Hir::empty()) };
            tree = Hir::concat(vec![tree, Hir::capture(last)]);
        }
        let build = |kind| {
            let config = Regex::config()
                .match_kind(kind)
                .nfa_size_limit(Some(AUTOMATON_BYTES_MAX))
                .hybrid_cache_capacity(SEARCH_STATE_BYTES_MAX);
            let built = Regex::builder().configure(config).build_from_hir(&tree);
            let (source, automaton) = (translator.output.clone(), OnceCell::new());
            Ok::<_, Error>((
                built.map_err(|_| too_complex())?,
                Scout { source, syntax, kind, automaton },
            ))
        };
        let (first, first_scout) = build(MatchKind::LeftmostFirst)?;
        if first.memory_usage() * first.captures_len() > AUTOMATON_BYTES_TIMES_GROUPS_MAX {
            return Err(too_complex());
        }
        let (longest, longest_scout) = build(MatchKind::All)?;
        let submatcher = (translator.has_lazy_quantifier || first.captures_len() > 1)
            .then(|| Submatcher::new(&translator.output, &syntax).ok_or_else(too_complex));
        Ok(Pattern {
            source: source.to_owned(),
            flags: given,
            first,
            first_scout,
            steps_per_byte: places(&tree).max(1),
            longest,
            longest_scout,
            submatcher: submatcher.transpose()?,
        })
    }
}

fn split_embedded_flags(source: &str, flags: Flags) -> Result<(&str, Flags)> {
    if flags.literal {
        return Ok((source, flags));
    }
    if let Some(literal) = source.strip_prefix("***=") {
        return Ok((literal, flags.with("q")?));
    }
    let source = source.strip_prefix("***:").unwrap_or(source);
    match source.strip_prefix("(?").and_then(|rest| rest.split_once(')')) {
        Some((letters, rest)) if letters.starts_with(char::is_alphabetic) => {
            Ok((rest, flags.with(letters).map_err(|_| malformed("invalid embedded option"))?))
        }
        _ => Ok((source, flags)),
    }
}

fn malformed(why: &str) -> Error {
    Error::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {why}"))
}

fn too_complex() -> Error {
    malformed("regular expression is too complex")
}

#[derive(Default)]
struct Translator<'a> {
    rest: &'a str,
    flags: Flags,
    output: String,
    has_lazy_quantifier: bool,
    groups: u32,
}

impl Translator<'_> {
    fn translate(&mut self) -> Result<()> {
        while let Some(c) = self.next() {
            match c {
                _ if self.flags.literal => self.character(c),
                _ if self.flags.expanded && c.is_whitespace() => {}
                '#' if self.flags.expanded => _ = self.until("\n"),
                '\\' => self.escape(Self::character)?,
                '[' => self.brackets()?,
                '(' if self.eat("?#") => _ = self.until(")"),
                '(' if self.eat("?:") => self.output += "(?:",
                '(' if ["?=", "?!", "?<=", "?<!"].iter().any(|form| self.eat(form)) => {
                    return Err(Error::unsupported("lookaround in a regular expression"));
                }
                '(' if self.eat("?") => return Err(malformed("quantifier operand invalid")),
                '{' if self.rest.starts_with(|c: char| c.is_ascii_digit()) => self.bound()?,
                '*' | '+' | '?' => self.quantifier(&c.to_string())?,
                '(' | ')' | '|' | '.' | '^' | '$' => {
                    self.groups += u32::from(c == '(');
                    self.output.push(c);
                }
                _ => self.character(c),
            }
        }
        Ok(())
    }

    fn bound(&mut self) -> Result<()> {
        let bound = self.until("}").ok_or_else(|| malformed("braces {} not balanced"))?;
        if bound.split(',').any(|count| !count.is_empty() && count.parse::<u8>().is_err()) {
            return Err(malformed("invalid repetition count(s)"));
        }
        self.quantifier(&format!("{{{bound}}}"))
    }

    fn quantifier(&mut self, quantifier: &str) -> Result<()> {
        let lazy = self.eat("?");
        if self.rest.starts_with(['*', '+', '?']) {
            return Err(malformed("quantifier operand invalid"));
        }
        self.output += quantifier;
        self.output.extend(lazy.then_some('?'));
        self.has_lazy_quantifier |= lazy;
        Ok(())
    }

    fn escape(&mut self, put: fn(&mut Self, char)) -> Result<()> {
        let invalid = || malformed("invalid escape \\ sequence");
        let c = self.next().ok_or_else(invalid)?;
        let translated = match c {
            'd' => "[0-9]",
            'D' => "[^0-9]",
            'w' if self.flags.ascii => "[[:word:]]",
            'W' if self.flags.ascii => "[[:^word:]]",
            's' if self.flags.ascii => "[[:space:]]",
            'S' if self.flags.ascii => "[[:^space:]]",
            'm' if self.flags.ascii => r"(?-u:\b{start})",
            'M' if self.flags.ascii => r"(?-u:\b{end})",
            'y' if self.flags.ascii => r"(?-u:\b)",
            'Y' if self.flags.ascii => r"(?-u:\B)",
            'w' => r"\w",
            'W' => r"\W",
            's' => r"\s",
            'S' => r"\S",
            'A' => r"\A",
            'Z' => r"\z",
            'm' => r"\b{start}",
            'M' => r"\b{end}",
            'y' => r"\b",
            'Y' => r"\B",
            '1'..='9' => {
                return Err(Error::unsupported("a back reference in a regular expression"));
            }
            _ => {
                let c = self.escaped_character(c).ok_or_else(invalid)?;
                put(self, c);
                return Ok(());
            }
        };
        self.output += translated;
        Ok(())
    }

    fn escaped_character(&mut self, c: char) -> Option<char> {
        let (radix, digits_max) = match c {
            'x' => (16, 8),
            'u' => (16, 4),
            'U' => (16, 8),
            '0' if self.rest.starts_with(|c: char| c.is_digit(8)) => (8, 2),
            _ if !c.is_ascii_alphanumeric() => return Some(c),
            _ => return "\0\x07\x08\\\x1b\x0c\n\r\t\x0b".chars().nth("0abBefnrtv".find(c)?),
        };
        let count = self.rest.chars().take(digits_max).take_while(|c| c.is_digit(radix)).count();
        let (digits, rest) = self.rest.split_at(count);
        self.rest = rest;
        char::from_u32(u32::from_str_radix(digits, radix).ok()?)
    }

    fn brackets(&mut self) -> Result<()> {
        let unbalanced = || malformed("brackets [] not balanced");
        let negated = self.eat("^");
        self.output += if negated { "[^" } else { "[" };
        let start = self.output.len();
        loop {
            let first = self.output.len() == start;
            match self.next().ok_or_else(unbalanced)? {
                ']' if !first => break,
                '[' if self.eat(":") => {
                    let name = self.until(":]").ok_or_else(unbalanced)?;
                    self.output += &class(&name, self.flags.ascii)?;
                }
                '[' if self.rest.starts_with(['.', '=']) => {
                    return Err(Error::unsupported("a collating element in a regular expression"));
                }
                '\\' => self.escape(Self::literal)?,
                '-' if !first && !self.rest.starts_with(']') && !self.output.ends_with('-') => {
                    self.output.push('-');
                }
                c => self.literal(c),
            }
        }
        if self.flags.ascii && self.flags.ignore_case {
            let cases = other_ascii_cases(&self.output[start..]);
            self.output += &cases;
        }
        self.output += if negated && self.flags.dot_stops_at_newline { r"\n]" } else { "]" };
        Ok(())
    }

    /// One that is not within brackets.
    fn character(&mut self, c: char) {
        if self.flags.ascii && self.flags.ignore_case && c.is_ascii_alphabetic() {
            self.output.extend(['[', c.to_ascii_lowercase(), c.to_ascii_uppercase(), ']']);
        } else {
            self.literal(c);
        }
    }

    fn literal(&mut self, c: char) {
        self.output += &format!(r"\x{{{:x}}}", u32::from(c));
    }

    fn next(&mut self) -> Option<char> {
        let mut chars = self.rest.chars();
        let c = chars.next();
        self.rest = chars.as_str();
        c
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    /// Consumes through `end`, or everything if there is none.
    fn until(&mut self, end: &str) -> Option<String> {
        let split = self.rest.split_once(end);
        self.rest = split.map_or("", |(_, rest)| rest);
        split.map(|(before, _)| before.to_owned())
    }
}

/// The letters whose other case is among the translated `items` of a list in brackets.
fn other_ascii_cases(items: &str) -> String {
    let list = syntax::parse(&format!("[{items}]")).ok();
    let has = |letter: u8| match list.as_ref().map(Hir::kind) {
        Some(HirKind::Literal(only)) => *only.0 == [letter],
        Some(HirKind::Class(Class::Unicode(class))) => {
            class.iter().any(|range| (range.start()..=range.end()).contains(&char::from(letter)))
        }
        _ => false,
    };
    let letters = (b'a'..=b'z').map(|lower| [lower, lower.to_ascii_uppercase()]);
    letters.filter(|cases| has(cases[0]) != has(cases[1])).flatten().map(char::from).collect()
}

fn class(name: &str, is_ascii: bool) -> Result<String> {
    Ok(match name {
        "alpha" | "upper" | "lower" | "space" | "alnum" | "word" | "print" | "graph"
            if is_ascii =>
        {
            format!("[:{name}:]")
        }
        "alpha" | "upper" | "lower" | "space" => format!(r"\p{{{name}}}"),
        "alnum" => r"\p{alpha}0-9".to_owned(),
        "word" => r"\w".to_owned(),
        "print" => r"\P{Cc}".to_owned(),
        "graph" => r"[^\p{Cc}\s]".to_owned(),
        "ascii" | "blank" | "cntrl" | "digit" | "punct" | "xdigit" => format!("[:{name}:]"),
        "<" | ">" => return Err(Error::unsupported("[[:<:]] and [[:>:]] in a regular expression")),
        _ => return Err(malformed("invalid character class")),
    })
}
