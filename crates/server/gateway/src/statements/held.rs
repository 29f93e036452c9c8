//! The rows of a cursor that scrolls or outlives its transaction, which are all brought here.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rookery_backend::settings::Settings;
use rookery_backend::wire::{self, Column, Formats};
use rookery_syntax::Direction;
use rookery_value::{self as value, Encoding, Error, Result, Timestamp, Type, text};

pub struct Held {
    /// DataRow messages.
    rows: Vec<Bytes>,
    /// The number of the row that the cursor is on, from one. It may be just beyond either end.
    pub position: i64,
    pub bytes: usize,
    pub scrolls: bool,
    pub outlives: bool,
    /// Those by which the rows were written.
    pub settings: Settings,
}

impl Held {
    pub fn new(scrolls: bool, outlives: bool, settings: Settings) -> Held {
        Held { rows: Vec::new(), position: 0, bytes: 0, scrolls, outlives, settings }
    }

    pub fn push(&mut self, row: Bytes) {
        self.bytes += size_of_val(&row) + row.len();
        self.rows.push(row);
    }

    /// Moves as FETCH does, and gives the rows that it would.
    pub fn fetch(&mut self, direction: Direction, count: i64) -> impl Iterator<Item = &Bytes> {
        let (start, beyond) = (self.position, self.rows.len() as i64 + 1);
        let end = match direction {
            Direction::Forward | Direction::Relative => start.saturating_add(count),
            Direction::Backward => start.saturating_sub(count),
            Direction::Absolute if count < 0 => beyond.saturating_add(count),
            Direction::Absolute => count,
        };
        self.position = end.clamp(0, beyond);
        let (end, walks) =
            (self.position, matches!(direction, Direction::Forward | Direction::Backward));
        let steps = if walks && count != 0 { (end - start).abs() } else { 1 };
        let numbers = (0..steps).rev().map(move |short| end - short * (end - start).signum());
        numbers.filter_map(|number| self.rows.get(usize::try_from(number - 1).ok()?))
    }
}

/// Writes held rows again, for a client that has since changed how it reads values.
pub struct Restyling {
    from: value::Settings,
    to: value::Settings,
}

impl Restyling {
    /// `None` if the rows will do as they are.
    pub fn between(from: &Settings, to: &Settings) -> Result<Option<Restyling>> {
        let (from, to) = (from.for_values(Timestamp(0))?, to.for_values(Timestamp(0))?);
        Ok((from != to).then_some(Restyling { from, to }))
    }

    pub fn write(
        &self,
        row: &[u8],
        columns: &[Column],
        formats: &Formats,
        output: &mut BytesMut,
    ) -> Result<()> {
        let (mut body, mut cells) = (row[5..7].to_vec(), &row[7..]);
        for (at, &Column { ty, .. }) in columns.iter().enumerate() {
            let length = usize::try_from(cells.get_i32()).ok();
            let Some(cell) = length.and_then(|it| cells.split_off(..it)) else {
                body.put_i32(-1);
                continue;
            };
            let cell = self.cell(cell, ty, formats.is_binary(at))?;
            body.put_u32(cell.len() as u32);
            body.extend(cell);
        }
        wire::frame(output, b'D', |output| output.extend_from_slice(&body));
        Ok(())
    }

    fn cell(&self, cell: &[u8], ty: Type, is_binary: bool) -> Result<Vec<u8>> {
        let (from, to) = (self.from.encoding, self.to.encoding);
        if is_binary && !ty.is_binary_converted(if to == Encoding::Utf8 { from } else { to })? {
            return Ok(cell.to_vec());
        }
        let mut written = from.decode(cell)?;
        if !is_binary && has_styles(ty) {
            // A zone's abbreviation may be unknown, or mean another's when it is read.
            let read = [&*written, &without_abbreviations(&written)]
                .into_iter()
                .filter_map(|it| text::parse(it, ty, &self.from).ok())
                .find(|it| text::to_string(it, ty, &self.from) == written)
                .ok_or_else(|| {
                    Error::unsupported(
                        "fetching this value in another style than its cursor was declared in",
                    )
                })?;
            written = text::to_string(&read, ty, &self.to).into();
        }
        Ok(to.encode(&written)?.into_owned())
    }
}

/// Of the words that follow a digit, only a zone's and `BC` end in a capital.
fn without_abbreviations(times: &str) -> String {
    let mut kept = String::new();
    for piece in times.split_inclusive(' ') {
        let rest = piece.trim_start_matches(|it: char| it.is_ascii_alphabetic());
        let word = &piece[..piece.len() - rest.len()];
        let is_zone = word != "BC"
            && word.ends_with(|it: char| it.is_ascii_uppercase())
            && kept.trim_end().ends_with(|it: char| it.is_ascii_digit());
        kept += if is_zone { rest } else { piece };
    }
    kept
}

fn has_styles(ty: Type) -> bool {
    use Type::{Bytea, Date, Interval, Timestamp, Timestamptz};
    let item = ty.element().unwrap_or(ty);
    matches!(item.subtype().unwrap_or(item), Date | Timestamp | Timestamptz | Interval | Bytea)
}
