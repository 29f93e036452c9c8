//! Just enough of PostgreSQL's lexer to tell code from comments, strings and quoted names.
//!
//! It allocates nothing and rejects nothing: a string or comment that never ends runs to the end of
//! the text, and the real parser reports it. Backslashes are ordinary characters outside `E'...'`,
//! since `standard_conforming_strings` is always on.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A keyword or an unquoted name.
    Word,
    /// A decimal number, without its sign.
    Number,
    /// `'...'` in one piece, in which only `''` needs unescaping.
    String,
    /// `$1`
    Parameter,
    Open,
    Close,
    Comma,
    Semicolon,
    /// One character of an operator, a quoted name, or a literal in one of the rarer spellings.
    Other,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Token<'a> {
    pub kind: Kind,
    pub start: usize,
    pub text: &'a str,
}

impl Token<'_> {
    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    pub fn is_word(&self, word: &str) -> bool {
        self.kind == Kind::Word && self.text.eq_ignore_ascii_case(word)
    }
}

pub(crate) struct Lexer<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        rookery_budget::checkpoint();
        loop {
            self.skip_while(is_space);
            let start = self.at;
            let kind = match (self.peek(0)?, self.peek(1)) {
                (b'-', Some(b'-')) => {
                    self.skip_while(|byte| !is_newline(byte));
                    continue;
                }
                (b'/', Some(b'*')) if self.block_comment() => continue,
                (b'/', Some(b'*')) => Kind::Other,
                (b'.', Some(b'.')) => {
                    self.at += 2;
                    Kind::Other
                }
                (b'0'..=b'9', _) | (b'.', Some(b'0'..=b'9')) => self.number(),
                (b'\'', _) => self.string(false),
                (b'e' | b'E', Some(b'\'')) => {
                    self.at += 1;
                    self.string(true)
                }
                (b'"', _) => self.quoted_name(),
                (b'$', _) => self.dollar(),
                (byte, _) if starts_word(byte) => {
                    self.skip_while(continues_word);
                    Kind::Word
                }
                (byte, _) => self.punctuation(byte),
            };
            return Some(Token { kind, start, text: &self.text[start..self.at] });
        }
    }
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str) -> Self {
        Lexer { text, at: 0 }
    }

    fn peek(&self, ahead: usize) -> Option<u8> {
        self.text.as_bytes().get(self.at + ahead).copied()
    }

    fn skip_while(&mut self, wanted: impl Fn(u8) -> bool) {
        while self.peek(0).is_some_and(&wanted) {
            self.at += 1;
        }
    }

    fn skip_past(&mut self, delimiter: &str) {
        let found = self.text[self.at..].find(delimiter);
        self.at = found.map_or(self.text.len(), |offset| self.at + offset + delimiter.len());
    }

    fn punctuation(&mut self, byte: u8) -> Kind {
        self.at += 1;
        match byte {
            b'(' | b'[' => Kind::Open,
            b')' | b']' => Kind::Close,
            b',' => Kind::Comma,
            b';' => Kind::Semicolon,
            _ => Kind::Other,
        }
    }

    /// Skips a comment and those nested in it. False if it never ends.
    fn block_comment(&mut self) -> bool {
        let mut depth = 0_usize;
        while let Some(byte) = self.peek(0) {
            match (byte, self.peek(1)) {
                (b'/', Some(b'*')) => depth += 1,
                (b'*', Some(b'/')) => depth -= 1,
                _ => {
                    self.at += 1;
                    continue;
                }
            }
            self.at += 2;
            if depth == 0 {
                return true;
            }
        }
        false
    }

    fn number(&mut self) -> Kind {
        let digit = |byte: u8| byte.is_ascii_digit();
        self.skip_while(digit);
        if self.peek(0) == Some(b'.') && self.peek(1) != Some(b'.') {
            self.at += 1;
            self.skip_while(digit);
        }
        if matches!(self.peek(0), Some(b'e' | b'E')) {
            let prefix = if matches!(self.peek(1), Some(b'+' | b'-')) { 2 } else { 1 };
            if self.peek(prefix).is_some_and(digit) {
                self.at += prefix;
                self.skip_while(digit);
            }
        }
        if self.peek(0).is_some_and(starts_word) {
            // 0x1F, 1_000, or junk.
            self.skip_while(|byte| starts_word(byte) || digit(byte));
            return Kind::Other;
        }
        Kind::Number
    }

    fn string(&mut self, backslashes: bool) -> Kind {
        let mut kind = if backslashes { Kind::Other } else { Kind::String };
        self.at += 1;
        while let Some(byte) = self.peek(0) {
            self.at += 1;
            match (byte, self.peek(0)) {
                (b'\\', Some(_)) if backslashes => self.at += 1,
                (b'\'', Some(b'\'')) => self.at += 1,
                (b'\'', _) if self.string_continues() => kind = Kind::Other,
                (b'\'', _) => return kind,
                _ => {}
            }
        }
        Kind::Other
    }

    /// Two strings with a line break between them are one. Steps into the second, if there is one.
    fn string_continues(&mut self) -> bool {
        let end = self.at;
        let mut line_broken = false;
        loop {
            match (self.peek(0), self.peek(1)) {
                (Some(b'-'), Some(b'-')) => self.skip_while(|byte| !is_newline(byte)),
                (Some(byte), _) if is_space(byte) => {
                    line_broken |= is_newline(byte);
                    self.at += 1;
                }
                (Some(b'\''), _) if line_broken => {
                    self.at += 1;
                    return true;
                }
                _ => {
                    self.at = end;
                    return false;
                }
            }
        }
    }

    fn quoted_name(&mut self) -> Kind {
        self.at += 1;
        self.skip_past("\"");
        Kind::Other
    }

    fn dollar(&mut self) -> Kind {
        let start = self.at;
        self.at += 1;
        if self.peek(0).is_some_and(|byte| byte.is_ascii_digit()) {
            self.skip_while(|byte| byte.is_ascii_digit());
            return Kind::Parameter;
        }
        self.skip_while(|byte| starts_word(byte) || byte.is_ascii_digit());
        if self.peek(0) == Some(b'$') {
            self.at += 1;
            let text = self.text;
            self.skip_past(&text[start..self.at]);
        } else {
            self.at = start + 1;
        }
        Kind::Other
    }
}

fn is_newline(byte: u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

fn starts_word(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

fn continues_word(byte: u8) -> bool {
    starts_word(byte) || byte.is_ascii_digit() || byte == b'$'
}
