//! The messages that carry rows, written straight into the buffer that the client is sent.

use bytes::BufMut;
pub use rookery_sql::OutputColumn as Column;
use rookery_value::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Which values are binary, as Bind says it: nothing for none, one flag for all, or one for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats(SmallVec<[bool; 16]>);

impl Formats {
    pub fn new(codes: &[i16]) -> Result<Formats> {
        if let Some(code) = codes.iter().find(|code| !matches!(code, 0 | 1)) {
            let message = format!("unsupported format code: {code}");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(Formats(codes.iter().map(|code| *code == 1).collect()))
    }

    pub fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()).is_some_and(|binary| *binary)
    }

    /// Checks that they suit `count` parameters or result columns, whichever `what` says.
    pub fn check(&self, count: usize, what: &str) -> Result<()> {
        let given = self.0.len();
        if given > 1 && given != count {
            let message = format!("bind message has {given} formats but query has {count} {what}");
            return Err(Error::new(SqlState::PROTOCOL_VIOLATION, message));
        }
        Ok(())
    }
}

/// What precedes the rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preface {
    Nothing,
    /// RowDescription, if the statement returns rows, as a simple query has it.
    Description,
    /// The answer to a Describe message.
    DescriptionOrNoData,
}

/// Writes a message, whose length is known only once `body` has run.
pub fn frame<B: BufMut + AsMut<[u8]>>(out: &mut B, tag: u8, body: impl FnOnce(&mut B)) {
    let start = open_frame(out, tag);
    body(out);
    close_frame(out, start);
}

pub(crate) fn open_frame<B: BufMut + AsMut<[u8]>>(out: &mut B, tag: u8) -> usize {
    out.put_slice(&[tag, 0, 0, 0, 0]);
    out.as_mut().len() - 4
}

pub(crate) fn close_frame(out: &mut impl AsMut<[u8]>, start: usize) {
    let message = &mut out.as_mut()[start..];
    let length = message.len() as u32;
    message[..4].copy_from_slice(&length.to_be_bytes());
}

/// `columns` is `None` for a statement that returns no rows.
pub fn preface<B: BufMut + AsMut<[u8]>>(
    out: &mut B,
    preface: Preface,
    columns: Option<&[Column]>,
    formats: &Formats,
) {
    match (preface, columns) {
        (Preface::Nothing, _) | (Preface::Description, None) => {}
        (Preface::DescriptionOrNoData, None) => frame(out, b'n', |_| ()),
        (_, Some(columns)) => describe_rows(out, columns, formats),
    }
}

/// RowDescription.
fn describe_rows<B: BufMut + AsMut<[u8]>>(out: &mut B, columns: &[Column], formats: &Formats) {
    frame(out, b'T', |out| {
        out.put_u16(columns.len() as u16);
        for (index, column) in columns.iter().enumerate() {
            out.put_slice(column.name.as_bytes());
            out.put_u8(0);
            out.put_u32(column.table);
            out.put_i16(column.attribute);
            out.put_u32(column.ty.oid());
            out.put_i16(column.ty.length());
            out.put_i32(column.typmod.0);
            out.put_i16(formats.is_binary(index).into());
        }
    });
}

/// CopyInResponse (`G`) or CopyOutResponse (`H`).
pub(crate) fn start_copy(out: &mut Vec<u8>, tag: u8, binary: bool, width: usize) {
    frame(out, tag, |out| {
        out.put_u8(binary.into());
        out.put_u16(width as u16);
        (0..width).for_each(|_| out.put_i16(binary.into()));
    });
}
