//! The options of COPY, and how a field is written under them.

use rookery_syntax::ast::{self, NodeEnum};
use rookery_value::{Encoding, Error, Result, SqlState};

use crate::tree;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Header {
    Absent,
    Present,
    /// Present, and must name the columns.
    Match,
}

#[derive(Clone)]
pub struct Format {
    pub kind: Kind,
    pub delimiter: u8,
    pub null: String,
    pub header: Header,
    pub quote: u8,
    pub escape: u8,
    /// If not the session's.
    pub encoding: Option<Encoding>,
    /// Each has a flag for every column that is copied.
    pub force_quote: Vec<bool>,
    pub force_not_null: Vec<bool>,
    pub force_null: Vec<bool>,
}

impl Format {
    pub fn parse(copy: &ast::CopyStmt, columns: &[&str]) -> Result<Format> {
        let options = tree::distinct_options(&copy.options)?;
        let named = options.iter().find(|option| option.defname == "format");
        let kind = match named.and_then(|option| tree::option_text(option)).as_deref() {
            None | Some("text") => Kind::Text,
            Some("csv") => Kind::Csv,
            Some("binary") => Kind::Binary,
            Some(other) => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
        };
        let none = vec![false; columns.len()];
        let mut format = Format {
            kind,
            delimiter: if kind == Kind::Csv { b',' } else { b'\t' },
            null: if kind == Kind::Csv { "" } else { "\\N" }.into(),
            header: Header::Absent,
            quote: b'"',
            escape: b'"',
            encoding: None,
            force_quote: none.clone(),
            force_not_null: none.clone(),
            force_null: none,
        };
        for option in &options {
            format.admit(&option.defname, copy.is_from)?;
            format.set(option, columns)?;
        }
        if !options.iter().any(|option| option.defname == "escape") {
            format.escape = format.quote;
        }
        format.validate(copy.is_from)?;
        Ok(format)
    }

    /// Refuses an option that this kind, or this direction, does not have.
    fn admit(&self, option: &str, is_from: bool) -> Result<()> {
        let spoken = option.replace('_', " ");
        let is_for_csv = matches!(option, "quote" | "escape") || option.starts_with("force_");
        Err(match option {
            "delimiter" | "null" if self.kind == Kind::Binary => {
                let message = format!("cannot specify {} in BINARY mode", option.to_uppercase());
                Error::new(SqlState::SYNTAX_ERROR, message)
            }
            _ if is_for_csv && self.kind != Kind::Csv => {
                refused(format!("COPY {spoken} available only in CSV mode"))
            }
            "force_quote" if is_from => refused("COPY force quote only available using COPY TO"),
            "force_null" | "force_not_null" if !is_from => {
                refused(format!("COPY {spoken} only available using COPY FROM"))
            }
            _ => return Ok(()),
        })
    }

    fn set(&mut self, option: &ast::DefElem, columns: &[&str]) -> Result<()> {
        let name = option.defname.as_str();
        let text = || {
            let missing =
                || Error::new(SqlState::SYNTAX_ERROR, format!("{name} requires a parameter"));
            tree::option_text(option).ok_or_else(missing)
        };
        let byte = || match text()?.as_bytes() {
            &[byte] => Ok(byte),
            _ => Err(refused(format!("COPY {name} must be a single one-byte character"))),
        };
        match name {
            "format" => {}
            // Rows have no versions to freeze.
            "freeze" => drop(tree::option_flag(option)?),
            "delimiter" => self.delimiter = byte()?,
            "quote" => self.quote = byte()?,
            "escape" => self.escape = byte()?,
            "null" => self.null = text()?,
            "header" if text().is_ok_and(|text| text.eq_ignore_ascii_case("match")) => {
                self.header = Header::Match;
            }
            "header" if tree::option_flag(option)? => self.header = Header::Present,
            "header" => {}
            "force_quote" => self.force_quote = chosen(option, columns)?,
            "force_not_null" => self.force_not_null = chosen(option, columns)?,
            "force_null" => self.force_null = chosen(option, columns)?,
            "encoding" => {
                let name = text()?;
                let unsupported = || Error::unsupported(format!("COPY in the encoding \"{name}\""));
                let encoding = Encoding::named(&name).ok_or_else(unsupported)?;
                // Binary fields are in the session's all the same.
                self.encoding = Some(encoding).filter(|_| self.kind != Kind::Binary);
            }
            _ => {
                let message = format!("option \"{name}\" not recognized");
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
        }
        Ok(())
    }

    fn validate(&self, is_from: bool) -> Result<()> {
        let Format { kind, delimiter, quote, header, .. } = *self;
        let null = self.null.as_bytes();
        let is_in_escapes = matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
        Err(if matches!(delimiter, b'\r' | b'\n') {
            invalid("COPY delimiter cannot be newline or carriage return")
        } else if null.contains(&b'\r') || null.contains(&b'\n') {
            invalid("COPY null representation cannot use newline or carriage return")
        } else if kind == Kind::Text && is_in_escapes {
            invalid(format!("COPY delimiter cannot be \"{}\"", char::from(delimiter)))
        } else if kind == Kind::Binary && header != Header::Absent {
            refused("cannot specify HEADER in BINARY mode")
        } else if header == Header::Match && !is_from {
            refused("cannot use \"match\" with HEADER in COPY TO")
        } else if kind == Kind::Csv && delimiter == quote {
            invalid("COPY delimiter and quote must be different")
        } else if null.contains(&delimiter) {
            refused("COPY delimiter must not appear in the NULL specification")
        } else if kind == Kind::Csv && null.contains(&quote) {
            refused("CSV quote character must not appear in the NULL specification")
        } else {
            return Ok(());
        })
    }

    /// Appends a field of text or CSV that is not NULL.
    pub fn push_field(&self, field: &[u8], force_quote: bool, out: &mut Vec<u8>) {
        if self.kind == Kind::Text {
            return field.iter().for_each(|&byte| self.push_escaped(byte, out));
        }
        let is_special = |&byte: &u8| [self.delimiter, self.quote, b'\n', b'\r'].contains(&byte);
        let is_end_marker = self.force_quote.len() == 1 && field == b"\\.";
        let is_ambiguous = is_end_marker || field == self.null.as_bytes();
        if !(force_quote || is_ambiguous || field.iter().any(is_special)) {
            return out.extend_from_slice(field);
        }
        out.push(self.quote);
        for &byte in field {
            if byte == self.quote || byte == self.escape {
                out.push(self.escape);
            }
            out.push(byte);
        }
        out.push(self.quote);
    }

    fn push_escaped(&self, byte: u8, out: &mut Vec<u8>) {
        match byte {
            0x08..=0x0d => out.extend_from_slice(&[b'\\', b"btnvfr"[usize::from(byte - 0x08)]]),
            _ if byte == b'\\' || byte == self.delimiter => out.extend_from_slice(&[b'\\', byte]),
            _ => out.push(byte),
        }
    }
}

fn chosen(option: &ast::DefElem, columns: &[&str]) -> Result<Vec<bool>> {
    let names = match tree::inner(&option.arg) {
        Some(NodeEnum::AStar(_)) => return Ok(vec![true; columns.len()]),
        Some(NodeEnum::List(list)) => tree::names(&list.items),
        _ => {
            let name = &option.defname;
            return Err(invalid(format!(
                "argument to option \"{name}\" must be a list of column names"
            )));
        }
    };
    if let Some(stranger) = names.iter().find(|name| !columns.contains(name)) {
        let option = option.defname.to_uppercase();
        let message = format!("{option} column \"{stranger}\" not referenced by COPY");
        return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(columns.iter().map(|column| names.contains(column)).collect())
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn refused(message: impl Into<String>) -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}
