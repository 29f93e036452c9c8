//! JSON text to a tree. It is our own because numbers must keep every digit and their scale, and
//! because errors must read as PostgreSQL's do.

use rookery_budget::checkpoint;

use super::{DEPTH_MAX, Json, too_deep};
use crate::scan::Scanner;
use crate::{Error, Result, SqlState, Text};

/// A short literal such as `1e100000` stands for a great many digits, so what they add is bounded.
const NUMBER_BYTES_MAX: usize = 16 << 20;
/// Two bytes of text can make a value, which takes sixteen times that.
const VALUES_MAX: usize = 1 << 22;

struct Parser<'a> {
    scanner: Scanner<'a>,
    /// If not, only the grammar is checked, so any number and any `\u` escape will do.
    building: bool,
    number_bytes: usize,
    values: usize,
}

fn invalid(detail: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .with_detail(detail)
}

fn is_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

impl Json {
    pub fn parse(text: &str) -> Result<Json> {
        Parser { scanner: Scanner::new(text), building: true, number_bytes: 0, values: 0 }
            .document()
    }

    /// Whether `text` will do for the json type, which allows more than jsonb.
    pub(crate) fn check(text: &str) -> Result<()> {
        Parser { scanner: Scanner::new(text), building: false, number_bytes: 0, values: 0 }
            .document()
            .map(drop)
    }
}

impl Parser<'_> {
    fn document(mut self) -> Result<Json> {
        let json = self.value(0)?;
        self.skip_spaces();
        if self.scanner.is_done() { Ok(json) } else { Err(self.expected("end of input")) }
    }

    fn skip_spaces(&mut self) {
        self.scanner.take_while(|byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'));
    }

    fn eat(&mut self, ascii: u8) -> bool {
        self.skip_spaces();
        self.scanner.eat(ascii)
    }

    fn expected(&mut self, what: &str) -> Error {
        let found = match self.scanner.take_while(is_word) {
            "" => self.scanner.take_char().map(String::from),
            word => Some(word.to_owned()),
        };
        match found {
            Some(found) => invalid(format!("Expected {what}, but found \"{found}\".")),
            None => invalid("The input string ended unexpectedly."),
        }
    }

    fn value(&mut self, depth: usize) -> Result<Json> {
        checkpoint();
        self.values += 1;
        if self.values > VALUES_MAX {
            let message = format!("a JSON document can hold at most {VALUES_MAX} values");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.skip_spaces();
        match self.scanner.peek() {
            Some(b'[' | b'{') if depth == DEPTH_MAX => Err(too_deep()),
            Some(b'[') => self.list(b']', |parser| parser.value(depth + 1)).map(Json::Array),
            Some(b'{') => self.list(b'}', |parser| parser.pair(depth + 1)).map(Json::object),
            Some(b'"') => self.string().map(Json::String),
            Some(b'-' | b'0'..=b'9') => self.number(),
            _ => match self.scanner.take_while(is_word) {
                "null" => Ok(Json::Null),
                "true" => Ok(Json::Bool(true)),
                "false" => Ok(Json::Bool(false)),
                "" => Err(self.expected("JSON value")),
                token => Err(invalid(format!("Token \"{token}\" is invalid."))),
            },
        }
    }

    fn list<T>(&mut self, close: u8, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.scanner.take_char();
        let mut items = Vec::new();
        while !self.eat(close) {
            if !items.is_empty() && !self.eat(b',') {
                return Err(self.expected(&format!("\",\" or \"{}\"", char::from(close))));
            }
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn pair(&mut self, depth: usize) -> Result<(Text, Json)> {
        self.skip_spaces();
        if self.scanner.peek() != Some(b'"') {
            return Err(self.expected("string"));
        }
        let key = self.string()?;
        if self.eat(b':') { Ok((key, self.value(depth)?)) } else { Err(self.expected("\":\"")) }
    }

    fn number(&mut self) -> Result<Json> {
        let scanner = &mut self.scanner;
        let start = scanner.rest();
        scanner.eat(b'-');
        let mut valid = scanner.eat(b'0') || !scanner.digits().is_empty();
        if scanner.eat(b'.') {
            valid &= !scanner.digits().is_empty();
        }
        if scanner.eat(b'e') || scanner.eat(b'E') {
            scanner.sign();
            valid &= !scanner.digits().is_empty();
        }
        valid &= scanner.take_while(is_word).is_empty();
        let token = &start[..start.len() - scanner.rest().len()];
        if !valid {
            return Err(invalid(format!("Token \"{token}\" is invalid.")));
        }
        if !self.building {
            return Ok(Json::Null);
        }
        let number: crate::Numeric = token.parse()?;
        self.number_bytes += number.extra_bytes().saturating_sub(token.len());
        if self.number_bytes > NUMBER_BYTES_MAX {
            let message = format!("the numbers in a jsonb value exceed {NUMBER_BYTES_MAX} bytes");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(Json::Number(number))
    }

    fn string(&mut self) -> Result<Text> {
        self.scanner.take_char();
        let mut text = String::new();
        loop {
            let plain = self.scanner.take_while(|byte| !matches!(byte, b'"' | b'\\' | ..b' '));
            match self.scanner.take_char() {
                Some('"') if text.is_empty() => return Ok(plain.into()),
                Some('"') => return Ok((text + plain).into()),
                Some('\\') => {
                    text.push_str(plain);
                    text.push(self.escape()?);
                }
                Some(control) => {
                    let code = u32::from(control);
                    return Err(invalid(format!(
                        "Character with value 0x{code:02x} must be escaped."
                    )));
                }
                None => return Err(self.expected("string")),
            }
        }
    }

    fn escape(&mut self) -> Result<char> {
        match self.scanner.take_char() {
            Some(same @ ('"' | '\\' | '/')) => Ok(same),
            Some('b') => Ok('\x08'),
            Some('f') => Ok('\x0c'),
            Some('n') => Ok('\n'),
            Some('r') => Ok('\r'),
            Some('t') => Ok('\t'),
            Some('u') if self.building => self.code_point(),
            Some('u') => self.code_unit().map(|_| char::REPLACEMENT_CHARACTER),
            Some(other) => Err(invalid(format!("Escape sequence \"\\{other}\" is invalid."))),
            None => Err(self.expected("string")),
        }
    }

    fn code_point(&mut self) -> Result<char> {
        let mut units = [self.code_unit()?, 0];
        let is_high = (0xd800..0xdc00).contains(&units[0]);
        if is_high && self.scanner.eat(b'\\') && self.scanner.eat(b'u') {
            units[1] = self.code_unit()?;
        }
        match char::decode_utf16(units).next() {
            Some(Ok('\0')) => {
                let message = "unsupported Unicode escape sequence";
                Err(Error::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
                    .with_detail("\\u0000 cannot be converted to text."))
            }
            Some(Ok(character)) => Ok(character),
            _ => Err(invalid("Unicode low surrogate must follow a high surrogate.")),
        }
    }

    fn code_unit(&mut self) -> Result<u16> {
        (0..4)
            .try_fold(0, |unit, _| Some(unit << 4 | self.scanner.take_char()?.to_digit(16)? as u16))
            .ok_or_else(|| invalid("\"\\u\" must be followed by four hexadecimal digits."))
    }
}
