//! The encodings that a client may speak. All text within Rookery is UTF-8.

use std::borrow::Cow;

use encoding_rs::{self as web, mem};

use crate::{Error, Result, SqlState, text};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    #[default]
    Utf8,
    Latin1,
    /// Its place in [`CODE_PAGES`].
    CodePage(u8),
}

/// Those with a byte for each character, and ASCII in their lower half: PostgreSQL's name, another, and the table.
static CODE_PAGES: [(&str, &str, &web::Encoding); 17] = [
    ("WIN1250", "WINDOWS1250", &web::WINDOWS_1250_INIT),
    ("WIN1251", "WINDOWS1251", &web::WINDOWS_1251_INIT),
    ("WIN1252", "WINDOWS1252", &web::WINDOWS_1252_INIT),
    ("WIN1253", "WINDOWS1253", &web::WINDOWS_1253_INIT),
    ("WIN1254", "WINDOWS1254", &web::WINDOWS_1254_INIT),
    ("WIN1255", "WINDOWS1255", &web::WINDOWS_1255_INIT),
    ("WIN1256", "WINDOWS1256", &web::WINDOWS_1256_INIT),
    ("WIN1257", "WINDOWS1257", &web::WINDOWS_1257_INIT),
    ("WIN1258", "WINDOWS1258", &web::WINDOWS_1258_INIT),
    ("WIN874", "WINDOWS874", &web::WINDOWS_874_INIT),
    ("WIN866", "WINDOWS866", &web::IBM866_INIT),
    ("KOI8R", "KOI8", &web::KOI8_R_INIT),
    ("LATIN2", "ISO88592", &web::ISO_8859_2_INIT),
    ("LATIN7", "ISO885913", &web::ISO_8859_13_INIT),
    ("LATIN9", "ISO885915", &web::ISO_8859_15_INIT),
    ("ISO_8859_5", "ISO88595", &web::ISO_8859_5_INIT),
    ("ISO_8859_7", "ISO88597", &web::ISO_8859_7_INIT),
];

impl Encoding {
    pub fn named(name: &str) -> Option<Encoding> {
        match &*name.replace(['-', '_', '\''], "").to_ascii_uppercase() {
            "UTF8" | "UNICODE" => Some(Encoding::Utf8),
            "LATIN1" | "ISO88591" => Some(Encoding::Latin1),
            name => (CODE_PAGES.iter().position(|it| name == it.0 || name == it.1))
                .map(|place| Encoding::CodePage(place as u8)),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Encoding::Utf8 => "UTF8",
            Encoding::Latin1 => "LATIN1",
            Encoding::CodePage(place) => CODE_PAGES[usize::from(place)].0,
        }
    }

    /// By its [`Encoding::name`]. Any other asks for no conversion.
    pub fn of_setting(name: &str) -> Encoding {
        if name == "UTF8" { Encoding::Utf8 } else { Encoding::named(name).unwrap_or_default() }
    }

    #[inline]
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        let text = match self {
            Encoding::Utf8 => return text::utf8(bytes).map(Cow::Borrowed),
            Encoding::Latin1 => Some(mem::decode_latin1(bytes)),
            Encoding::CodePage(place) => (CODE_PAGES[usize::from(place)].2)
                .decode_without_bom_handling_and_without_replacement(bytes),
        };
        let text = text.filter(|it| self.defines(it));
        let text = text.ok_or_else(|| untranslatable(self, Encoding::Utf8))?;
        text::utf8(text.as_bytes())?;
        Ok(text)
    }

    pub fn encode(self, text: &str) -> Result<Cow<'_, [u8]>> {
        match self {
            Encoding::Utf8 => Some(text.as_bytes().into()),
            Encoding::Latin1 => mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text)),
            Encoding::CodePage(place) => {
                let (bytes, _, has_failed) = CODE_PAGES[usize::from(place)].2.encode(text);
                (!has_failed && self.defines(text)).then_some(bytes)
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

    /// The web fills the gaps of Windows' code pages with control characters and one Hebrew point. PostgreSQL does not.
    fn defines(self, text: &str) -> bool {
        let is_filler = |it| matches!(it, '\u{80}'..'\u{a0}' | '\u{5ba}');
        !self.name().starts_with("WIN") || !text.contains(is_filler)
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
            ty.is_string()
                || matches!(ty, Unknown | Json | Jsonb | Jsonpath | Ltree | Lquery | Enum(_))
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
