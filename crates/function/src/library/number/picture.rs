//! `to_char` for numbers, in the C locale: a template is a picture of the digits and signs.

use rookery_value::{Error, Numeric, Result, SqlState};

use crate::argument::pure;
use crate::registry::Registry;

const TEMPLATE_BYTES_MAX: usize = 1000;

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    /// Whether it is shown even if it is a leading or trailing zero.
    Digit(bool),
    Point,
    Comma,
    Sign,
    Minus,
    Plus,
    PlusOrMinus,
    Brackets,
    Ordinal(bool),
    Compact,
    Literal(char),
}

const MARKS: [(&str, Option<Mark>); 17] = [
    ("9", Some(Mark::Digit(false))),
    ("0", Some(Mark::Digit(true))),
    (".", Some(Mark::Point)),
    ("D", Some(Mark::Point)),
    (",", Some(Mark::Comma)),
    ("G", Some(Mark::Comma)),
    ("SG", Some(Mark::PlusOrMinus)),
    ("S", Some(Mark::Sign)),
    ("MI", Some(Mark::Minus)),
    ("PL", Some(Mark::Plus)),
    ("PR", Some(Mark::Brackets)),
    ("TH", Some(Mark::Ordinal(true))),
    ("FM", Some(Mark::Compact)),
    ("L", Some(Mark::Literal(' '))),
    ("RN", None),
    ("EEEE", None),
    ("V", None),
];

pub fn register(r: &mut Registry) {
    r.function("to_char(numeric, text) -> text", pure!(|n: &Numeric, t: &str| write(n, t)?))
        .stable();
    r.function("to_char(float8, text) -> text", pure!(|n: f64, t: &str| write_float(n, t)?))
        .stable();
    for t in ["int4", "int8"] {
        r.function(
            format!("to_char({t}, text) -> text"),
            pure!(|n: i64, t: &str| write(&n.into(), t)?),
        )
        .stable();
    }
}

/// What follows these digits in English: 1st, 12th.
pub fn ordinal_suffix(digits: &str) -> &'static str {
    match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    }
}

fn parse(mut rest: &str) -> Result<Vec<Mark>> {
    if rest.len() > TEMPLATE_BYTES_MAX {
        let message = format!("a number format may have at most {TEMPLATE_BYTES_MAX} bytes");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let (mut marks, mut quoted) = (Vec::new(), false);
    while let Some(c) = rest.chars().next() {
        let comes_next =
            |name: &str| rest.get(..name.len()).is_some_and(|s| s.eq_ignore_ascii_case(name));
        let found = MARKS.iter().find(|(name, _)| !quoted && comes_next(name));
        match found {
            Some((name, None)) => {
                return Err(Error::unsupported(format!("the number format {name}")));
            }
            Some((_, Some(Mark::Ordinal(_)))) => marks.push(Mark::Ordinal(c == 'T')),
            Some((_, Some(mark))) => marks.push(*mark),
            None if c == '"' => quoted = !quoted,
            None => marks.push(Mark::Literal(c)),
        }
        rest = &rest[found.map_or(c.len_utf8(), |(name, _)| name.len())..];
    }
    if marks.iter().filter(|&&mark| mark == Mark::Point).count() > 1 {
        return Err(Error::new(SqlState::SYNTAX_ERROR, "multiple decimal points"));
    }
    Ok(marks)
}

/// For each place before the point, and each after it, whether a zero must be shown there.
fn places(marks: &[Mark]) -> [Vec<bool>; 2] {
    let mut sides = marks.split(|&mark| mark == Mark::Point);
    [(); 2].map(|()| {
        let place = |mark: &Mark| if let Mark::Digit(zero) = mark { Some(*zero) } else { None };
        sides.next().unwrap_or_default().iter().filter_map(place).collect()
    })
}

/// A float is rounded as the binary fraction that it is, so 0.125 goes to the even 0.12.
fn write_float(float: f64, template: &str) -> Result<String> {
    let decimals = places(&parse(template)?)[1].len();
    write(&format!("{float:.decimals$}").parse()?, template)
}

fn write(number: &Numeric, template: &str) -> Result<String> {
    if !number.is_finite() {
        return Err(Error::unsupported(format!("to_char of {number}")));
    }
    let marks = parse(template)?;
    let has = |mark| marks.contains(&mark);
    let [before, after] = places(&marks);
    let number = number.round(after.len() as i32)?;
    let compact = has(Mark::Compact);
    let mut digits = digits(&number, &before, &after, compact).into_iter();
    let blank = if compact { "" } else { " " };
    let pick = |minus, plus| if number.is_negative() { minus } else { plus };
    let is_digit = |mark: &Mark| matches!(mark, Mark::Digit(_) | Mark::Point);
    let signs_first = marks.iter().take_while(|m| !is_digit(m)).any(|&m| m == Mark::Sign);
    // These cling to the number, wherever they stand in the template.
    let (mut opening, closing) = match () {
        () if signs_first => (Some(pick("-", "+")), ""),
        () if has(Mark::Sign) => (Some(""), pick("-", "+")),
        () if has(Mark::Brackets) => (Some(pick("<", blank)), pick(">", blank)),
        () if has(Mark::Minus) || has(Mark::PlusOrMinus) => (Some(""), ""),
        () => (Some(pick("-", blank)), ""),
    };
    let last = marks.iter().rposition(is_digit);
    let mut text = String::new();
    for (index, &mark) in marks.iter().enumerate() {
        match mark {
            Mark::Digit(_) | Mark::Point => {
                match if mark == Mark::Point { Some('.') } else { digits.next().flatten() } {
                    Some(c) => text += &format!("{}{c}", opening.take().unwrap_or_default()),
                    None => text += blank,
                }
            }
            Mark::Comma => text += if opening.is_none() { "," } else { blank },
            Mark::Minus => text += pick("-", blank),
            Mark::Plus => text += pick(blank, "+"),
            Mark::PlusOrMinus => text += pick("-", "+"),
            Mark::Ordinal(upper) if !number.is_negative() && !has(Mark::Point) => {
                let suffix = ordinal_suffix(&text);
                text += &if upper { suffix.to_ascii_uppercase() } else { suffix.to_owned() };
            }
            Mark::Literal(c) => text.push(c),
            Mark::Ordinal(_) | Mark::Sign | Mark::Brackets | Mark::Compact => {}
        }
        text += if Some(index) == last { closing } else { "" };
    }
    Ok(text)
}

/// What to show in each place: a digit, `#` if the number does not fit, or nothing.
fn digits(number: &Numeric, before: &[bool], after: &[bool], compact: bool) -> Vec<Option<char>> {
    let text = number.abs().to_string();
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let shown = fraction.trim_end_matches('0').len();
    let shown = after.iter().rposition(|&zero| zero).map_or(shown, |place| shown.max(place + 1));
    let shown = if compact { shown } else { after.len() };
    let whole = if whole == "0" && shown > 0 && !before.is_empty() { "" } else { whole };
    let Some(spare) = before.len().checked_sub(whole.len()) else {
        return vec![Some('#'); before.len() + after.len()];
    };
    let leading = (1..=spare).map(|count| before[..count].contains(&true).then_some('0'));
    leading.chain(whole.chars().chain(fraction.chars().take(shown)).map(Some)).collect()
}
