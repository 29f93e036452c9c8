//! `tsvector`, as in `'cat':3 'fat':2A,4`.

use std::collections::BTreeMap;

use super::{WEIGHTS, take_lexeme, weight_named, write_lexeme};
use crate::binary::{take, take_i32, take_string};
use crate::scan::{Scanner, is_space};
use crate::{Error, Result, SqlState, Value};

pub const POSITION_MAX: u16 = (1 << 14) - 1;
const POSITIONS_MAX: usize = 256;
const TEXT_BYTES_MAX: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub place: u16,
    /// Its place in [`WEIGHTS`].
    pub weight: u8,
}

#[derive(Default)]
pub struct Vector(pub BTreeMap<String, Vec<Position>>);

impl Position {
    pub fn new(place: usize, weight: u8) -> Position {
        Position { place: place.min(POSITION_MAX.into()) as u16, weight }
    }
}

impl Vector {
    pub fn parse(text: &str) -> Result<Vector> {
        let malformed =
            || Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in tsvector: \"{text}\""));
        let (mut scanner, mut vector) = (Scanner::new(text), Vector::default());
        loop {
            scanner.skip_spaces();
            if scanner.is_done() {
                return Ok(vector);
            }
            let positions =
                vector.0.entry(take_lexeme(&mut scanner, &[]).ok_or_else(malformed)?).or_default();
            let mut has_more = scanner.eat(b':');
            while has_more {
                let place = scanner
                    .digits()
                    .parse()
                    .ok()
                    .filter(|&place| place > 0)
                    .ok_or_else(malformed)?;
                // The lightest counts as none, so another may follow it. Digits there mean nothing.
                let mut weight = 0;
                while weight == 0
                    && let Some(named) = scanner.peek().and_then(|it| weight_named(it.into()))
                {
                    weight = named;
                    scanner.take_char();
                    scanner.digits();
                }
                positions.push(Position::new(place, weight));
                has_more = scanner.eat(b',');
                if !has_more && !scanner.peek().is_none_or(is_space) {
                    return Err(malformed());
                }
            }
        }
    }

    /// Its positions may be in any order. Of two at one place, the heavier stays.
    pub fn into_value(self) -> Result<Value> {
        let mut text = String::new();
        for (lexeme, mut positions) in self.0 {
            text.extend((!text.is_empty()).then_some(' '));
            write_lexeme(&lexeme, &mut text)?;
            positions.sort_by_key(|it| (it.place, !it.weight));
            positions.dedup_by_key(|it| it.place);
            for (at, position) in positions.iter().take(POSITIONS_MAX).enumerate() {
                text.push(if at == 0 { ':' } else { ',' });
                text += itoa::Buffer::new().format(position.place);
                text.extend((position.weight > 0).then_some(WEIGHTS[usize::from(position.weight)]));
            }
            if text.len() > TEXT_BYTES_MAX {
                return Err(Error::new(
                    SqlState::PROGRAM_LIMIT_EXCEEDED,
                    "string is too long for tsvector",
                ));
            }
        }
        Ok(Value::text(text))
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.extend((self.0.len() as i32).to_be_bytes());
        for (lexeme, positions) in &self.0 {
            out.extend(lexeme.bytes().chain([0]).chain((positions.len() as u16).to_be_bytes()));
            out.extend(
                positions
                    .iter()
                    .flat_map(|it| (u16::from(it.weight) << 14 | it.place).to_be_bytes()),
            );
        }
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Vector> {
        let mut vector = Vector::default();
        for _ in 0..take_i32(bytes)? {
            rookery_budget::checkpoint();
            let positions = vector.0.entry(take_string(bytes)?.into()).or_default();
            for _ in 0..u16::from_be_bytes(take(bytes)?) {
                let packed = u16::from_be_bytes(take(bytes)?);
                positions.push(Position {
                    place: (packed & POSITION_MAX).max(1),
                    weight: (packed >> 14) as u8,
                });
            }
        }
        Ok(vector)
    }
}
