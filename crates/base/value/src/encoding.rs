//! The encodings that a client may speak. All text within Rookery is UTF-8.

use std::borrow::Cow;

use encoding_rs::{WINDOWS_1252, mem};

use crate::{Error, Result, SqlState, text};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    #[default]
    Utf8,
    Latin1,
    Win1252,
}

impl Encoding {
    pub fn named(name: &str) -> Option<Encoding> {
        match &*name.replace(['-', '_', '\''], "").to_ascii_uppercase() {
            "UTF8" | "UNICODE" => Some(Encoding::Utf8),
            "LATIN1" | "ISO88591" => Some(Encoding::Latin1),
            "WIN1252" | "WINDOWS1252" => Some(Encoding::Win1252),
            _ => None,
        }
    }

    pub fn name(self) -> &'static str {
        ["UTF8", "LATIN1", "WIN1252"][self as usize]
    }

    /// By its [`Encoding::name`]. Any other asks for no conversion.
    pub fn of_setting(name: &str) -> Encoding {
        [Encoding::Latin1, Encoding::Win1252]
            .into_iter()
            .find(|it| it.name() == name)
            .unwrap_or_default()
    }

    #[inline]
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        let text = match self {
            Encoding::Utf8 => return text::utf8(bytes).map(Cow::Borrowed),
            Encoding::Latin1 => mem::decode_latin1(bytes),
            Encoding::Win1252 => WINDOWS_1252.decode_without_bom_handling(bytes).0,
        };
        text::utf8(text.as_bytes())?;
        if text.chars().any(|it| self.leaves_undefined(it)) {
            Err(untranslatable(self, Encoding::Utf8))
        } else {
            Ok(text)
        }
    }

    pub fn encode(self, text: &str) -> Result<Cow<'_, [u8]>> {
        match self {
            Encoding::Utf8 => Some(text.as_bytes().into()),
            Encoding::Latin1 => mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text)),
            Encoding::Win1252 => {
                let (bytes, _, has_failed) = WINDOWS_1252.encode(text);
                (!has_failed && !text.chars().any(|it| self.leaves_undefined(it))).then_some(bytes)
            }
        }
        .ok_or_else(|| untranslatable(Encoding::Utf8, self))
    }

    /// Converts the text that was appended to `out` from `start` on.
    #[inline]
    pub fn encode_from(self, start: usize, out: &mut Vec<u8>) -> Result<()> {
        if self != Encoding::Utf8 {
            let written = out.split_off(start);
            out.extend_from_slice(&self.encode(text::utf8(&written)?)?);
        }
        Ok(())
    }

    /// For a binary format that has text within it.
    pub fn require_utf8(self, what: &str) -> Result<()> {
        if self == Encoding::Utf8 {
            Ok(())
        } else {
            Err(Error::unsupported(format!("{what} under the client encoding {}", self.name())))
        }
    }

    /// The web's Windows-1252 fills five gaps with control characters, and PostgreSQL's does not.
    fn leaves_undefined(self, character: char) -> bool {
        self == Encoding::Win1252 && ('\u{80}'..'\u{a0}').contains(&character)
    }
}

fn untranslatable(from: Encoding, to: Encoding) -> Error {
    let message = format!(
        "a character in encoding \"{}\" has no equivalent in encoding \"{}\"",
        from.name(),
        to.name()
    );
    Error::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
}

impl crate::Type {
    /// Whether its binary format is converted as text is. One that only has text within it is refused.
    #[inline]
    pub fn is_binary_converted(self, encoding: Encoding) -> Result<bool> {
        use crate::Type::*;
        let is_text = |ty: crate::Type| {
            ty.is_string() || matches!(ty, Unknown | Json | Jsonb | Jsonpath | Enum(_))
        };
        match self.element().unwrap_or(self) {
            _ if encoding == Encoding::Utf8 => Ok(false),
            _ if is_text(self) => Ok(true),
            item if is_text(item)
                || matches!(item, Record | Row(_) | Hstore | Tsvector | Tsquery) =>
            {
                encoding.require_utf8(&format!("the binary format of {self}")).map(|()| false)
            }
            _ => Ok(false),
        }
    }
}
