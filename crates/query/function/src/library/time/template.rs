//! The templates that `to_char` writes by, and `to_date` and `to_timestamp` read by.

pub const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
pub const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

/// Each comes before any that it starts with.
const KEYWORDS: &str = "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 \
    HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ \
    US WW W Y,YYY YYYY YYY YY Y";
const CAPITALIZED: [&str; 4] = ["Day", "Dy", "Month", "Mon"];

#[derive(Clone, Copy, PartialEq)]
pub enum Case {
    Upper,
    Capitalized,
    Lower,
}

impl Case {
    /// `word` is capitalized.
    pub fn apply(self, word: &str) -> String {
        match self {
            Case::Upper => word.to_ascii_uppercase(),
            Case::Capitalized => word.to_owned(),
            Case::Lower => word.to_ascii_lowercase(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Keyword {
    /// In upper case.
    pub name: &'static str,
    pub case: Case,
    /// It has no prefix FM.
    pub padded: bool,
    /// It has the suffix TH.
    pub ordinal: Option<Case>,
}

#[derive(Clone, Copy)]
pub enum Token {
    Keyword(Keyword),
    /// A blank or a punctuation mark, outside quotes.
    Separator(char),
    Literal(char),
}

impl Token {
    pub fn is_separator(c: char) -> bool {
        c.is_ascii_punctuation() || c.is_ascii_whitespace()
    }
}

pub fn tokens(mut rest: &str) -> impl Iterator<Item = Token> {
    let mut quoted = false;
    std::iter::from_fn(move || {
        loop {
            rookery_budget::checkpoint();
            if !quoted && let Some((keyword, after)) = keyword(rest) {
                rest = after;
                return Some(Token::Keyword(keyword));
            }
            let mut chars = rest.chars();
            let literal = match chars.next()? {
                '"' => None,
                '\\' if quoted || chars.as_str().starts_with('"') => chars.next().or(Some('\\')),
                c => Some(c),
            };
            rest = chars.as_str();
            match literal {
                Some(c) if !quoted && Token::is_separator(c) => return Some(Token::Separator(c)),
                Some(c) => return Some(Token::Literal(c)),
                None => quoted = !quoted,
            }
        }
    })
}

fn keyword(text: &str) -> Option<(Keyword, &str)> {
    // TM asks for the names of the locale, which are these, and so only drops the padding.
    let unpadded = ["FM", "fm", "TM", "tm"].iter().find_map(|prefix| text.strip_prefix(prefix));
    let text = unpadded.unwrap_or(text);
    let (name, case) = KEYWORDS.split(' ').find_map(|name| {
        let written = text.get(..name.len()).filter(|word| word.eq_ignore_ascii_case(name))?;
        match written {
            _ if written == name => Some((name, Case::Upper)),
            _ if CAPITALIZED.contains(&written) => Some((name, Case::Capitalized)),
            _ => (!written.contains(char::is_uppercase)).then_some((name, Case::Lower)),
        }
    })?;
    let (ordinal, rest) = match text[name.len()..].split_at_checked(2) {
        Some(("TH", rest)) => (Some(Case::Upper), rest),
        Some(("th", rest)) => (Some(Case::Lower), rest),
        _ => (None, &text[name.len()..]),
    };
    Some((Keyword { name, case, padded: unpadded.is_none(), ordinal }, rest))
}
