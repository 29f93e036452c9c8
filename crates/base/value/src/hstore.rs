//! `hstore`: keys with values, all text. It is held as its text, `"a"=>"1", "b"=>NULL`.

use std::collections::BTreeMap;

use rookery_budget::{checkpoint, checkpoint_before};

use crate::binary::{self, invalid, take_framed, take_i32, write_framed};
use crate::scan::{Scanner, is_space};
use crate::{Error, Json, Result, SqlState, Text, Type, Value};

pub type Pair = (Text, Option<Text>);

/// As in PostgreSQL, shorter keys come first.
#[derive(Default)]
pub struct Hstore(BTreeMap<(usize, Text), Option<Text>>);

impl Hstore {
    pub fn parse(text: &str) -> Result<Hstore> {
        let malformed =
            || Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in hstore: \"{text}\""));
        let (mut scanner, mut pairs) = (Scanner::new(text), Vec::new());
        loop {
            checkpoint();
            scanner.skip_spaces();
            if scanner.is_done() {
                return Ok(pairs.into_iter().collect());
            }
            let (key, _) = take_word(&mut scanner, b'=').ok_or_else(malformed)?;
            let has_arrow = scanner.eat(b'=') && scanner.eat(b'>');
            let (value, is_quoted) =
                take_word(&mut scanner, b',').filter(|_| has_arrow).ok_or_else(malformed)?;
            pairs.push((
                key,
                Some(value).filter(|it| is_quoted || !it.eq_ignore_ascii_case("null")),
            ));
            if !scanner.is_done() && !scanner.eat(b',') {
                return Err(malformed());
            }
        }
    }

    pub fn get(&self, key: &str) -> Option<&Option<Text>> {
        self.0.get(&(key.len(), key.into()))
    }

    pub fn pairs(self) -> impl Iterator<Item = Pair> {
        self.0.into_iter().map(|((_, key), value)| (key, value))
    }

    pub fn to_json(self) -> Json {
        Json::object(self.pairs().map(|(key, value)| (key, value.map_or(Json::Null, Json::String))))
    }

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        out.extend((self.0.len() as i32).to_be_bytes());
        for text in self.pairs().flat_map(|(key, value)| [Value::from(key), value.into()]) {
            write_framed(&text, out, |out| binary::write(&text, Type::Text, out));
        }
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Hstore> {
        let count = take_i32(bytes)?;
        let mut text = || {
            take_framed(bytes, |it| binary::parse(it, Type::Text))
                .map(|it| it.as_str().map(Text::from))
        };
        (0..count)
            .map(|_| {
                Ok((
                    text()?.ok_or_else(|| invalid("null value not allowed for hstore key"))?,
                    text()?,
                ))
            })
            .collect()
    }
}

/// With whether it was quoted. The spaces around it are skipped.
fn take_word(scanner: &mut Scanner<'_>, end: u8) -> Option<(Text, bool)> {
    scanner.skip_spaces();
    let (is_quoted, mut word) = (scanner.eat(b'"'), String::new());
    while is_quoted
        || scanner
            .peek()
            .is_some_and(|byte| !is_space(byte) && (byte != end || word.is_empty() && end == b','))
    {
        match scanner.take_char()? {
            '"' if is_quoted => break,
            '\\' => word.push(scanner.take_char()?),
            plain => word.push(plain),
        }
    }
    scanner.skip_spaces();
    (is_quoted || !word.is_empty()).then(|| (word.into(), is_quoted))
}

/// Of pairs with the same key, the first wins.
impl FromIterator<Pair> for Hstore {
    fn from_iter<I: IntoIterator<Item = Pair>>(pairs: I) -> Hstore {
        let mut store = Hstore::default();
        for (key, value) in pairs {
            checkpoint();
            store.0.entry((key.len(), key)).or_insert(value);
        }
        store
    }
}

impl From<Hstore> for Value {
    fn from(store: Hstore) -> Value {
        let mut text = String::new();
        for (key, value) in store.pairs() {
            text += if text.is_empty() { "" } else { ", " };
            push_quoted(&key, &mut text);
            text += "=>";
            match value {
                Some(value) => push_quoted(&value, &mut text),
                None => text += "NULL",
            }
        }
        checkpoint_before(text.len());
        Value::text(text)
    }
}

fn push_quoted(word: &str, out: &mut String) {
    out.push('"');
    for character in word.chars() {
        checkpoint();
        out.extend(matches!(character, '"' | '\\').then_some('\\'));
        out.push(character);
    }
    out.push('"');
}
