//! Cuts a stream of bytes into records, and records into fields, wherever its chunks end.

use std::ops::Range;

use memchr::{memchr2, memchr3};
use rookery_kv::ROW_BYTES_MAX;
use rookery_value::{Error, Result, SqlState, text};

use super::BINARY_SIGNATURE;
use super::format::{Format, Kind};

/// A bytea doubles in text.
const RECORD_BYTES_MAX: usize = 2 * ROW_BYTES_MAX + 1024;
/// More than any table has, so the record is refused whatever follows.
const FIELDS_MAX: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
enum LineEnd {
    Newline,
    Return,
    Both,
}

impl LineEnd {
    fn length(self) -> usize {
        if self == LineEnd::Both { 2 } else { 1 }
    }
}

#[derive(Default)]
pub struct Reader {
    buffer: Vec<u8>,
    /// Where the next record starts, and how far its end has been looked for.
    start: usize,
    searched: usize,
    in_quotes: bool,
    /// That of the first line, to which all others are held.
    line_end: Option<LineEnd>,
    /// The last record's text, until the next chunk comes.
    line: Range<usize>,
    past_signature: bool,
    past_trailer: bool,
    /// The end marker of text was read, and what follows it is ignored.
    ended: bool,
    /// The fields of the last record, unescaped, as ranges of `bytes`. `None` is NULL.
    fields: Vec<Option<Range<usize>>>,
    bytes: Vec<u8>,
}

impl Reader {
    pub fn push(&mut self, chunk: &[u8]) -> Result<()> {
        if self.ended {
            return Ok(());
        }
        self.buffer.drain(..self.start);
        self.searched = self.searched.saturating_sub(self.start);
        (self.start, self.line) = (0, 0..0);
        if self.buffer.len() > RECORD_BYTES_MAX {
            let message = format!("a row of COPY data is over {} MiB", RECORD_BYTES_MAX >> 20);
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.buffer.extend_from_slice(chunk);
        Ok(())
    }

    pub fn unread_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    pub fn has_ended(&self) -> bool {
        self.ended
    }

    /// Takes whole records of text, about this many bytes of them, for another reader to read.
    pub fn split_off(&mut self, format: &Format, bytes: usize) -> Option<Reader> {
        let first = self.start;
        while self.start - first < bytes
            && format.kind != Kind::Binary
            && !self.ended
            && let Ok(Some(ending)) = self.find_line_end(format, false)
        {
            self.searched += ending.length();
            self.start = self.searched;
        }
        let buffer = self.buffer[first..self.start].to_vec();
        (!buffer.is_empty()).then(|| Reader {
            buffer,
            line_end: self.line_end,
            ..Reader::default()
        })
    }

    pub fn fields(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        self.fields.iter().map(|field| field.clone().map(|range| &self.bytes[range]))
    }

    /// Reads a record if all of one is there. `is_last` says that no more bytes will come.
    pub fn advance(&mut self, format: &Format, is_last: bool) -> Result<bool> {
        if self.ended {
            return Ok(false);
        }
        self.fields.clear();
        self.bytes.clear();
        if format.kind == Kind::Binary {
            return self.advance_binary(is_last);
        }
        self.line = self.start..self.start;
        let found = self.find_line_end(format, is_last);
        let (end, next) = match found.inspect_err(|_| self.line.end = self.searched)? {
            Some(ending) => (self.searched, self.searched + ending.length()),
            None if is_last && self.start < self.buffer.len() => {
                (self.buffer.len(), self.buffer.len())
            }
            None => return Ok(false),
        };
        let buffer = std::mem::take(&mut self.buffer);
        let line = &buffer[self.start..end];
        (self.line.end, self.start, self.searched) = (end, next, next);
        self.ended = line == b"\\." && end < next;
        let split = if self.ended { Ok(()) } else { self.split(format, line) };
        self.buffer = buffer;
        split.map(|()| !self.ended)
    }

    /// Of the text that was last read. PostgreSQL checks it before it looks for any field there.
    pub fn check_encoding(&self) -> Result<()> {
        text::utf8(&self.buffer[self.line.clone()]).map(drop)
    }

    /// Leaves `searched` at the end of the next record, if that has come.
    fn find_line_end(&mut self, format: &Format, is_last: bool) -> Result<Option<LineEnd>> {
        let is_csv = format.kind == Kind::Csv;
        let (quote, escape) = if is_csv { (format.quote, format.escape) } else { (b'\\', b'\\') };
        loop {
            let rest = &self.buffer[self.searched..];
            let found = match self.in_quotes {
                true => memchr2(quote, escape, rest),
                false => memchr3(b'\n', b'\r', quote, rest),
            };
            self.searched += found.unwrap_or(rest.len());
            let Some(found) = found else { return Ok(None) };
            let (byte, next) = (rest[found], rest.get(found + 1));
            if !self.in_quotes && matches!(byte, b'\n' | b'\r') {
                let ending = match (byte, next) {
                    (b'\n', _) => LineEnd::Newline,
                    _ if self.line_end == Some(LineEnd::Return) => LineEnd::Return,
                    (_, Some(b'\n')) => LineEnd::Both,
                    (_, None) if !is_last => return Ok(None),
                    _ => LineEnd::Return,
                };
                let is_usual = *self.line_end.get_or_insert(ending) == ending;
                return if is_usual { Ok(Some(ending)) } else { Err(stray(byte, is_csv)) };
            }
            if byte == escape && (!is_csv || (self.in_quotes && escape != quote)) {
                // What it escapes may be in the next chunk.
                if next.is_none() {
                    return Ok(None);
                }
                self.searched += 1;
            } else {
                self.in_quotes = !self.in_quotes;
            }
            self.searched += 1;
        }
    }

    pub fn split(&mut self, format: &Format, line: &[u8]) -> Result<()> {
        match format.kind {
            Kind::Csv => self.split_csv(format, line),
            _ => self.split_text(format, line),
        }
    }

    fn split_text(&mut self, format: &Format, mut line: &[u8]) -> Result<()> {
        while self.fields.len() < FIELDS_MAX {
            let (raw, start) = (line, self.bytes.len());
            loop {
                let plain = memchr2(format.delimiter, b'\\', line).unwrap_or(line.len());
                self.bytes.extend_from_slice(&line[..plain]);
                line = &line[plain..];
                match line {
                    [b'\\', b'.', ..] => return Err(malformed("end-of-copy marker corrupt")),
                    [b'\\', escaped @ ..] => line = unescape(escaped, &mut self.bytes),
                    _ => break,
                }
            }
            let is_null = raw[..raw.len() - line.len()] == *format.null.as_bytes();
            self.fields.push((!is_null).then_some(start..self.bytes.len()));
            if line.split_off_first().is_none() {
                break;
            }
        }
        Ok(())
    }

    fn split_csv(&mut self, format: &Format, mut line: &[u8]) -> Result<()> {
        let Format { delimiter, quote, escape, .. } = *format;
        let mut more = true;
        while more && self.fields.len() < FIELDS_MAX {
            let (start, mut inside, mut quoted) = (self.bytes.len(), false, false);
            more = loop {
                let byte = match line.split_off_first() {
                    None if inside => return Err(malformed("unterminated CSV quoted field")),
                    None => break false,
                    Some(&byte) => byte,
                };
                if inside
                    && byte == escape
                    && let Some((&next, rest)) = line.split_first()
                    && (next == quote || next == escape)
                {
                    self.bytes.push(next);
                    line = rest;
                } else if byte == quote {
                    (inside, quoted) = (!inside, true);
                } else if !inside && byte == delimiter {
                    break true;
                } else {
                    self.bytes.push(byte);
                }
            };
            let forced = |flags: &[bool]| flags.get(self.fields.len()) == Some(&true);
            let may_be_null =
                if quoted { forced(&format.force_null) } else { !forced(&format.force_not_null) };
            let is_null = may_be_null && self.bytes[start..] == *format.null.as_bytes();
            self.fields.push((!is_null).then_some(start..self.bytes.len()));
        }
        Ok(())
    }

    fn advance_binary(&mut self, is_last: bool) -> Result<bool> {
        let mut rest = &self.buffer[self.start..];
        if !self.past_signature {
            let unrecognized = || malformed("COPY file signature not recognized");
            let Some((signature, flags)) = take_preamble(&mut rest) else {
                return if is_last { Err(unrecognized()) } else { Ok(false) };
            };
            if signature != BINARY_SIGNATURE {
                return Err(unrecognized());
            }
            if flags >> 16 != 0 {
                return Err(malformed("unrecognized critical flags in COPY file header"));
            }
            self.past_signature = true;
            self.start = self.buffer.len() - rest.len();
        }
        if self.past_trailer && !rest.is_empty() {
            return Err(malformed("received copy data after EOF marker"));
        }
        let (record, incomplete) = (rest, !rest.is_empty() && is_last);
        let wait =
            || if incomplete { Err(malformed("unexpected EOF in COPY data")) } else { Ok(false) };
        let Some(count) = take(&mut rest).map(i16::from_be_bytes) else { return wait() };
        if count == -1 {
            (self.past_trailer, self.start) = (true, self.buffer.len() - rest.len());
            return self.advance_binary(is_last);
        }
        for _ in 0..count {
            let Some(length) = take(&mut rest).map(i32::from_be_bytes) else { return wait() };
            let start = record.len() - rest.len();
            self.fields.push(match usize::try_from(length) {
                Ok(length) if rest.split_off(..length).is_some() => Some(start..start + length),
                Ok(_) => return wait(),
                Err(_) if length == -1 => None,
                Err(_) => return Err(malformed("invalid field size")),
            });
        }
        self.bytes.extend_from_slice(&record[..record.len() - rest.len()]);
        self.start += self.bytes.len();
        Ok(true)
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// The signature and the flags. The extension that follows them is skipped.
fn take_preamble<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], u32)> {
    let signature = bytes.split_off(..BINARY_SIGNATURE.len())?;
    let flags = u32::from_be_bytes(take(bytes)?);
    if signature == BINARY_SIGNATURE {
        let extension = u32::from_be_bytes(take(bytes)?);
        bytes.split_off(..extension as usize)?;
    }
    Some((signature, flags))
}

/// Appends what the text after a backslash stands for, and returns the rest of it.
fn unescape<'a>(text: &'a [u8], out: &mut Vec<u8>) -> &'a [u8] {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let values = digits.iter().take(most).map_while(|&byte| char::from(byte).to_digit(radix));
        values.fold((0_u32, 0), |(sum, length), digit| (sum * radix + digit, length + 1))
    };
    let (value, length) = match text {
        [] => return text,
        [b'0'..=b'7', ..] => number(text, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (value, length) = number(&text[1..], 16, 2);
            (value, length + 1)
        }
        [letter, ..] => match b"btnvfr".iter().position(|control| control == letter) {
            Some(place) => (0x08 + place as u32, 1),
            None => (u32::from(*letter), 1),
        },
    };
    out.push(value as u8);
    &text[length..]
}

/// For a line that ends otherwise than the first.
fn stray(byte: u8, is_csv: bool) -> Error {
    let (name, letter) = if byte == b'\n' { ("newline", 'n') } else { ("carriage return", 'r') };
    let (kind, cure) = match is_csv {
        true => ("unquoted", "quoted CSV field".to_owned()),
        false => ("literal", format!("\"\\{letter}\"")),
    };
    malformed(format!("{kind} {name} found in data"))
        .with_detail("Every line must end as the first does.")
        .with_hint(format!("Use {cure} to represent {name}."))
}

pub fn malformed(message: impl Into<String>) -> Error {
    Error::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

#[cfg(test)]
mod tests {
    use rookery_syntax::ast::NodeEnum;

    use super::*;

    /// The records in `data`, which must not depend on the size of its chunks.
    fn read(options: &str, data: &[u8]) -> Result<String> {
        let statement = rookery_syntax::parse(&format!("COPY t FROM STDIN ({options})"))?;
        let Some(NodeEnum::CopyStmt(copy)) = &statement.tree else { unreachable!() };
        let format = Format::parse(copy, &["a", "b"])?;
        let in_chunks_of = |size| {
            let (mut reader, mut shown) = (Reader::default(), Vec::new());
            for chunk in data.chunks(size).chain([&[][..]]) {
                reader.push(chunk)?;
                while reader.advance(&format, chunk.is_empty())? {
                    let fields =
                        reader.fields().map(|f| String::from_utf8_lossy(f.unwrap_or(b"-")));
                    shown.push(fields.collect::<Vec<_>>().join("|"));
                }
            }
            Ok(shown.join(";"))
        };
        let whole = in_chunks_of(data.len());
        (1..data.len()).for_each(|size| assert_eq!(in_chunks_of(size), whole, "chunks of {size}"));
        whole
    }

    #[test]
    fn text_has_escapes_nulls_and_an_end_marker() {
        let data = b"a\\tb\t\\N\n\\\\N\t\\101\\x42\\q\nx\\\ny\t\n\\.\nignored\n";
        assert_eq!(read("FORMAT text", data).unwrap(), "a\tb|-;\\N|ABq;x\ny|");
        assert_eq!(read("FORMAT text", b"no\tnewline").unwrap(), "no|newline");
    }

    #[test]
    fn lines_end_in_any_one_way() {
        let ends = ["\n", "\r", "\r\n"];
        for (options, within) in [("FORMAT csv", "\"\r\n\""), ("DELIMITER ','", "\\\r\\\n")] {
            for (first, later) in ends.iter().flat_map(|first| ends.map(|later| (*first, later))) {
                let data = format!("a,{within}{first}b,c{later}\\.{later}d,e{later}");
                let rows = read(options, data.as_bytes()).ok();
                assert_eq!(rows.as_deref(), (first == later).then_some("a|\r\n;b|c"), "{data:?}");
            }
            assert_eq!(read(options, b"a,b\r").unwrap(), "a|b");
        }
    }

    #[test]
    fn csv_has_quotes_that_span_lines() {
        let data = b"\"a,\"\"b\"\"\n\",\n\"\",c\\\n";
        assert_eq!(read("FORMAT csv", data).unwrap(), "a,\"b\"\n|-;|c\\");
        let options = "FORMAT csv, ESCAPE '\\', FORCE_NULL (a), FORCE_NOT_NULL (b)";
        assert_eq!(read(options, b"\"\\\"\n\\\\\",x\n\"\",\n").unwrap(), "\"\n\\|x;-|");
        assert!(read("FORMAT csv", b"a,\"b\n").is_err());
    }

    #[test]
    fn binary_has_lengths_and_may_not_stop_within_a_row() {
        let row = b"\0\x02\0\0\0\x02hi\xff\xff\xff\xff";
        let data = [BINARY_SIGNATURE, b"\0\0\0\0\0\0\0\x01?", row, row, b"\xff\xff"].concat();
        assert_eq!(read("FORMAT binary", &data).unwrap(), "hi|-;hi|-");
        assert!(read("FORMAT binary", &data[..data.len() - 4]).is_err());
        assert!(read("FORMAT binary", &data[1..]).is_err());
        for more in [&data[..], b"\n"] {
            let error = read("FORMAT binary", &[&data, more].concat()).unwrap_err();
            assert_eq!(error.state, SqlState::BAD_COPY_FILE_FORMAT);
        }
    }
}
