//! `jsonpath`, the path language of SQL/JSON: reading one by recursive descent, and writing it back.

use std::fmt::{self, Write};

use crate::scan::Scanner;
use crate::{Error, Json, Numeric, Result, SqlState, Text};

/// Everything that walks a path recurses.
const NODES_MAX: usize = 1000;
/// Each with its priority. Of two that begin alike, the longer comes first.
const OPERATORS: [(&str, u8); 14] = [
    ("||", 0),
    ("&&", 1),
    ("==", 2),
    ("!=", 2),
    ("<>", 2),
    ("<=", 2),
    (">=", 2),
    ("<", 2),
    (">", 2),
    ("+", 3),
    ("-", 3),
    ("*", 4),
    ("/", 4),
    ("%", 4),
];
pub const STARTS_WITH: &str = "starts with";
const COMPARISON: u8 = 2;
const SIGN: u8 = 5;
const METHODS: [&str; 6] = ["abs", "ceiling", "double", "floor", "size", "type"];
const ABSENT_METHODS: &str = "bigint boolean date decimal integer keyvalue number string time time_tz timestamp timestamp_tz";

pub struct JsonPath {
    pub is_strict: bool,
    pub root: Path,
    /// Each of `like_regex`, with its flags. Whether it is sound has not been checked.
    pub patterns: Vec<(Text, Text)>,
}

pub enum Path {
    Document,
    /// `@`.
    Current,
    Last,
    Variable(Text),
    Literal(Json),
    Steps(Box<Path>, Vec<Step>),
    Signed {
        is_negated: bool,
        operand: Box<Path>,
    },
    Binary(&'static str, Box<[Path; 2]>),
    Not(Box<Path>),
    IsUnknown(Box<Path>),
    Exists(Box<Path>),
    LikeRegex {
        text: Box<Path>,
        pattern: Text,
        flags: Text,
    },
}

pub enum Step {
    Key(Text),
    AnyKey,
    AnyItem,
    /// `.**`, at these depths. `u32::MAX` is `last`.
    Descendants(u32, u32),
    /// Each a subscript, or the first and the last of a range.
    Items(Vec<(Path, Option<Path>)>),
    Filter(Path),
    Method(&'static str),
    /// `.datetime()`, with its template.
    Datetime(Option<Text>),
}

impl JsonPath {
    pub fn parse(text: &str) -> Result<JsonPath> {
        let mut parser = Parser {
            scanner: Scanner::new(text),
            nodes: 0,
            filters: 0,
            subscripts: 0,
            patterns: Vec::new(),
        };
        if parser.sees("") && parser.scanner.is_done() {
            return Err(Error::syntax(SqlState::INVALID_TEXT_REPRESENTATION, "jsonpath", text));
        }
        let is_strict = !parser.eat("lax") && parser.eat("strict");
        let root = parser.expression(0)?;
        if parser.sees("") && parser.scanner.is_done() {
            Ok(JsonPath { is_strict, root, patterns: parser.patterns })
        } else {
            Err(malformed())
        }
    }
}

fn malformed() -> Error {
    Error::new(SqlState::SYNTAX_ERROR, "syntax error in jsonpath input")
}

impl Path {
    pub fn is_predicate(&self) -> bool {
        self.priority() <= COMPARISON
            || matches!(
                self,
                Path::Not(_) | Path::IsUnknown(_) | Path::Exists(_) | Path::LikeRegex { .. }
            )
    }

    fn priority(&self) -> u8 {
        match self {
            Path::Binary(symbol, _) => {
                OPERATORS.iter().find(|it| it.0 == *symbol).map_or(COMPARISON, |it| it.1)
            }
            Path::Signed { .. } => SIGN,
            _ => SIGN + 1,
        }
    }

    /// Itself, if it is a predicate just when one is `wanted`.
    fn checked(self, wanted: bool) -> Result<Box<Path>> {
        if self.is_predicate() == wanted { Ok(Box::new(self)) } else { Err(malformed()) }
    }

    fn write(&self, is_enclosed: bool, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_enclosed =
            is_enclosed && (self.priority() <= SIGN || matches!(self, Path::LikeRegex { .. }));
        let operand =
            |it: &Path, f: &mut fmt::Formatter<'_>| it.write(it.priority() <= self.priority(), f);
        f.write_str(if is_enclosed { "(" } else { "" })?;
        match self {
            Path::Document => f.write_char('$')?,
            Path::Current => f.write_char('@')?,
            Path::Last => f.write_str("last")?,
            Path::Variable(name) => write!(f, "${}", Json::String(name.clone()))?,
            Path::Literal(json) => write!(f, "{json}")?,
            Path::Steps(start, steps) => {
                match start.priority() <= SIGN
                    || start.is_predicate()
                    || matches!(**start, Path::Literal(Json::Number(_)))
                {
                    true => write!(f, "({start})")?,
                    false => write!(f, "{start}")?,
                }
                steps.iter().try_for_each(|step| write!(f, "{step}"))?;
            }
            Path::Signed { is_negated, operand: inner } => {
                f.write_char(if *is_negated { '-' } else { '+' })?;
                operand(inner, f)?;
            }
            Path::Binary(symbol, sides) => {
                operand(&sides[0], f)?;
                write!(f, " {symbol} ")?;
                operand(&sides[1], f)?;
            }
            Path::Not(inner) => write!(f, "!({inner})")?,
            Path::IsUnknown(inner) => write!(f, "({inner}) is unknown")?,
            Path::Exists(inner) => write!(f, "exists ({inner})")?,
            Path::LikeRegex { text, pattern, flags } => {
                operand(text, f)?;
                write!(f, " like_regex {}", Json::String(pattern.clone()))?;
                if !flags.is_empty() {
                    write!(f, " flag \"{flags}\"")?;
                }
            }
        }
        f.write_str(if is_enclosed { ")" } else { "" })
    }
}

impl fmt::Display for JsonPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_strict { "strict " } else { "" })?;
        self.root.write(true, f)
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(false, f)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let level =
            |depth: &u32| if *depth == u32::MAX { "last".into() } else { depth.to_string() };
        match self {
            Step::Key(key) => write!(f, ".{}", Json::String(key.clone())),
            Step::AnyKey => f.write_str(".*"),
            Step::AnyItem => f.write_str("[*]"),
            Step::Descendants(0, u32::MAX) => f.write_str(".**"),
            Step::Descendants(first, last) if first == last => write!(f, ".**{{{}}}", level(first)),
            Step::Descendants(first, last) => {
                write!(f, ".**{{{} to {}}}", level(first), level(last))
            }
            Step::Items(ranges) => {
                let range = |(first, last): &(Path, Option<Path>)| match last {
                    Some(last) => format!("{first} to {last}"),
                    None => first.to_string(),
                };
                write!(f, "[{}]", Vec::from_iter(ranges.iter().map(range)).join(","))
            }
            Step::Filter(test) => write!(f, "?({test})"),
            Step::Method(name) => write!(f, ".{name}()"),
            Step::Datetime(None) => f.write_str(".datetime()"),
            Step::Datetime(Some(template)) => {
                write!(f, ".datetime({})", Json::String(template.clone()))
            }
        }
    }
}

struct Parser<'a> {
    scanner: Scanner<'a>,
    nodes: usize,
    /// How many enclose this place, since `@` stands only in the one, and `last` in the other.
    filters: usize,
    subscripts: usize,
    patterns: Vec<(Text, Text)>,
}

fn is_of_word(byte: u8) -> bool {
    !byte.is_ascii_whitespace() && !b"?%$.[]{}()|&!=<>@#,*:-+/\\\"".contains(&byte)
}

impl Parser<'_> {
    /// A word must come whole.
    fn sees(&mut self, token: &str) -> bool {
        self.scanner.skip_spaces();
        let rest = self.scanner.rest();
        rest.get(..token.len()).is_some_and(|it| it.eq_ignore_ascii_case(token))
            && !(token.ends_with(char::is_alphabetic)
                && rest.as_bytes().get(token.len()).copied().is_some_and(is_of_word))
    }

    fn eat(&mut self, token: &str) -> bool {
        let is_there = self.sees(token);
        self.scanner = Scanner::new(&self.scanner.rest()[if is_there { token.len() } else { 0 }..]);
        is_there
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        if self.eat(token) { Ok(()) } else { Err(malformed()) }
    }

    fn count(&mut self) -> Result<()> {
        self.nodes += 1;
        if self.nodes > NODES_MAX {
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "the jsonpath is too long"));
        }
        Ok(())
    }

    fn expression(&mut self, least: u8) -> Result<Path> {
        let mut left = self.unary()?;
        loop {
            left = if least <= COMPARISON && self.eat("starts") {
                self.expect("with")?;
                let initial @ (Path::Variable(_) | Path::Literal(Json::String(_))) =
                    self.primary()?
                else {
                    return Err(malformed());
                };
                Path::Binary(STARTS_WITH, Box::new([*left.checked(false)?, initial]))
            } else if least <= COMPARISON && self.eat("like_regex") {
                let (pattern, flags) = (
                    self.string()?,
                    if self.eat("flag") { self.string()? } else { Text::default() },
                );
                match flags.chars().find(|&flag| !"ismq".contains(flag)) {
                    Some('x') => return Err(Error::unsupported("the flag \"x\" of like_regex")),
                    Some(_) => return Err(malformed()),
                    None => {}
                }
                let flags: Text = "ismq".chars().filter(|&flag| flags.contains(flag)).collect();
                self.patterns.push((pattern.clone(), flags.clone()));
                Path::LikeRegex { text: left.checked(false)?, pattern, flags }
            } else if let Some((symbol, priority)) =
                OPERATORS.into_iter().find(|it| it.1 >= least && self.eat(it.0))
            {
                let (right, is_logical) = (self.expression(priority + 1)?, priority < COMPARISON);
                let sides = [*left.checked(is_logical)?, *right.checked(is_logical)?];
                Path::Binary(if symbol == "<>" { "!=" } else { symbol }, Box::new(sides))
            } else {
                return Ok(left);
            }
        }
    }

    fn unary(&mut self) -> Result<Path> {
        self.count()?;
        if self.eat("!") {
            return Ok(Path::Not(self.primary()?.checked(true)?));
        }
        let is_negated = self.eat("-");
        if is_negated || self.eat("+") {
            return Ok(match self.unary()? {
                Path::Literal(Json::Number(it)) => {
                    Path::Literal(Json::Number(if is_negated { it.neg() } else { it }))
                }
                operand => Path::Signed { is_negated, operand: operand.checked(false)? },
            });
        }
        let (start, mut steps) = (self.primary()?, Vec::new());
        while let Some(step) = self.step()? {
            self.count()?;
            steps.push(step);
        }
        Ok(if steps.is_empty() { start } else { Path::Steps(Box::new(start), steps) })
    }

    fn enclosed(&mut self) -> Result<Path> {
        self.expect("(")?;
        let inner = self.expression(0)?;
        self.expect(")").map(|()| inner)
    }

    fn primary(&mut self) -> Result<Path> {
        let constants =
            [("null", Json::Null), ("true", Json::Bool(true)), ("false", Json::Bool(false))];
        Ok(if self.sees("(") {
            match self.enclosed()? {
                inner if self.eat("is") => {
                    self.expect("unknown").and(inner.checked(true)).map(Path::IsUnknown)?
                }
                inner => inner,
            }
        } else if self.eat("exists") {
            Path::Exists(self.enclosed()?.checked(false)?)
        } else if self.eat("$") {
            match self.scanner.peek() {
                Some(byte) if byte == b'"' || is_of_word(byte) => Path::Variable(self.name()?),
                _ => Path::Document,
            }
        } else if self.filters > 0 && self.eat("@") {
            Path::Current
        } else if self.subscripts > 0 && self.eat("last") {
            Path::Last
        } else if let Some((_, constant)) = constants.into_iter().find(|it| self.eat(it.0)) {
            Path::Literal(constant)
        } else if self.sees("\"") {
            Path::Literal(Json::String(self.string()?))
        } else {
            Path::Literal(Json::Number(self.number()?))
        })
    }

    fn number(&mut self) -> Result<Numeric> {
        let (start, scanner) = (self.scanner.rest(), &mut self.scanner);
        let whole = scanner.digits();
        if scanner.eat(b'.') {
            scanner.digits();
        }
        if scanner.eat(b'e') || scanner.eat(b'E') {
            scanner.sign();
            scanner.digits();
        }
        let is_odd =
            whole.len() > 1 && whole.starts_with('0') || scanner.peek().is_some_and(is_of_word);
        start[..start.len() - scanner.rest().len()]
            .parse()
            .ok()
            .filter(|_| !is_odd)
            .ok_or_else(malformed)
    }

    /// Written as in JSON.
    fn string(&mut self) -> Result<Text> {
        self.scanner.skip_spaces();
        let (rest, mut is_escaped) = (self.scanner.rest(), false);
        let length = rest.strip_prefix('"').and_then(|inside| {
            inside.find(|it| {
                let is_plain = !std::mem::replace(&mut is_escaped, false);
                is_escaped = is_plain && it == '\\';
                is_plain && it == '"'
            })
        });
        let (literal, rest) = rest.split_at(length.ok_or_else(malformed)? + 2);
        self.scanner = Scanner::new(rest);
        // Unlike in JSON, any other character stands for itself after a backslash.
        let (mut json, mut characters) = (String::new(), literal.chars());
        while let Some(character) = characters.next() {
            match (character, characters.clone().next()) {
                ('\\', Some('x' | 'v')) => {
                    return Err(Error::unsupported("this escape in a jsonpath"));
                }
                ('\\', Some(next)) if "\"\\bfnrtu".contains(next) => {
                    json.extend([character].into_iter().chain(characters.next()))
                }
                ('\\', _) => {}
                (..' ', _) => json += &format!("\\u{:04x}", u32::from(character)),
                _ => json.push(character),
            }
        }
        if let Ok(Json::String(text)) = Json::parse(&json) { Ok(text) } else { Err(malformed()) }
    }

    fn name(&mut self) -> Result<Text> {
        if self.sees("\"") {
            return self.string();
        }
        Some(self.scanner.take_while(is_of_word))
            .filter(|it| !it.is_empty())
            .map(Text::from)
            .ok_or_else(malformed)
    }

    fn level(&mut self) -> Result<u32> {
        if self.eat("last") {
            Ok(u32::MAX)
        } else {
            self.scanner.digits().parse().map_err(|_| malformed())
        }
    }

    fn step(&mut self) -> Result<Option<Step>> {
        Ok(Some(if self.eat("?") {
            self.filters += 1;
            let test = self.enclosed()?.checked(true)?;
            self.filters -= 1;
            Step::Filter(*test)
        } else if self.eat("[") {
            let step = if self.eat("*") { Step::AnyItem } else { self.subscripts()? };
            self.expect("]").map(|()| step)?
        } else if !self.eat(".") {
            return Ok(None);
        } else if self.eat("**") {
            if !self.eat("{") {
                return Ok(Some(Step::Descendants(0, u32::MAX)));
            }
            let first = self.level()?;
            let last = if self.eat("to") { self.level()? } else { first };
            self.expect("}").map(|()| Step::Descendants(first, last))?
        } else if self.eat("*") {
            Step::AnyKey
        } else {
            match self.name()? {
                key if !self.eat("(") => Step::Key(key),
                name if name.eq_ignore_ascii_case("datetime") => {
                    let template = self.sees("\"").then(|| self.string()).transpose()?;
                    self.expect(")").map(|()| Step::Datetime(template))?
                }
                name if ABSENT_METHODS.split(' ').any(|it| it.eq_ignore_ascii_case(&name)) => {
                    return Err(Error::unsupported(format!("the jsonpath method {name}()")));
                }
                name => {
                    let method = METHODS.into_iter().find(|it| it.eq_ignore_ascii_case(&name));
                    self.expect(")").and(method.map(Step::Method).ok_or_else(malformed))?
                }
            }
        }))
    }

    fn subscripts(&mut self) -> Result<Step> {
        let mut ranges = Vec::new();
        self.subscripts += 1;
        while ranges.is_empty() || self.eat(",") {
            let first = *self.expression(0)?.checked(false)?;
            ranges.push((
                first,
                self.eat("to").then(|| self.expression(COMPARISON + 1)).transpose()?,
            ));
        }
        self.subscripts -= 1;
        Ok(Step::Items(ranges))
    }
}
