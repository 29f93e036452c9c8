//! `to_char` for numbers: a template is a picture of the digits and signs.
//!
//! Roman numerals (`RN`) and exponents (`EEEE`) are left out.

use rookery_value::{Error, Numeric, Result, SqlState, Type, Value};

use super::fit;
use crate::argument::take;
use crate::registry::Registry;

const TEMPLATE_BYTES_MAX: usize = 1000;

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Nine,
    /// A digit that is shown even if it is a leading or trailing zero.
    Zero,
    Point,
    /// The digits after it are of the number times a power of ten.
    Shift,
    Comma,
    Sign,
    Minus,
    Plus,
    PlusOrMinus,
    Brackets,
    Ordinal {
        upper: bool,
    },
    Compact,
    Currency,
    Ignored,
    Literal(char),
}

const MARKS: [(&str, Option<Mark>); 20] = [
    ("9", Some(Mark::Nine)),
    ("0", Some(Mark::Zero)),
    (".", Some(Mark::Point)),
    ("D", Some(Mark::Point)),
    ("V", Some(Mark::Shift)),
    (",", Some(Mark::Comma)),
    ("G", Some(Mark::Comma)),
    ("SG", Some(Mark::PlusOrMinus)),
    ("SP", Some(Mark::Ignored)),
    ("S", Some(Mark::Sign)),
    ("MI", Some(Mark::Minus)),
    ("PL", Some(Mark::Plus)),
    ("PR", Some(Mark::Brackets)),
    ("TH", Some(Mark::Ordinal { upper: true })),
    ("FM", Some(Mark::Compact)),
    ("L", Some(Mark::Currency)),
    ("B", Some(Mark::Ignored)),
    ("C", Some(Mark::Ignored)),
    ("RN", None),
    ("EEEE", None),
];

pub fn register(r: &mut Registry) {
    for ty in ["numeric", "float8", "float4", "int4", "int8"] {
        r.function(format!("to_char({ty}, text) -> text"), |call, values, context| {
            let (number, ty) = (values.first(), call.arguments[0]);
            let mut picture = Picture::parse(take(values.get(1))?)?;
            picture.has_dollar = picture.has(Mark::Currency)
                && context.setting("lc_monetary").is_some_and(|it| it.starts_with("en_US"));
            Ok(Value::from(match ty {
                Type::Numeric => exact(take(number)?, &picture)?,
                Type::Float4 | Type::Float8 => float(take(number)?, ty, picture),
                _ => whole(take(number)?, ty, &picture)?,
            }))
        })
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

/// An integer is shifted within its own type, which both the factor and the product must fit.
fn whole(int: i64, ty: Type, picture: &Picture) -> Result<String> {
    let factor = 10i64.checked_pow(picture.shift as u32);
    fit(factor, ty)?;
    fit(factor.and_then(|factor| int.checked_mul(factor)), ty)?;
    exact(&int.into(), picture)
}

fn exact(number: &Numeric, picture: &Picture) -> Result<String> {
    let shifted = number.mul(&Numeric::from_parts(1.into(), -(picture.shift as i64))?)?;
    Ok(picture.write(&shifted.round(picture.decimals as i32)?.to_string()))
}

/// A float is rounded as the binary fraction that it is, so 0.125 goes to the even 0.12. It gets no
/// more decimals than the exact digits of its type leave room for.
fn float(float: f64, ty: Type, mut picture: Picture) -> String {
    let factor = 10f64.powi(picture.shift as i32);
    let (float, exact_digits) = match ty {
        Type::Float4 => ((float as f32 * factor as f32).into(), f32::DIGITS),
        _ => (float * factor, f64::DIGITS),
    };
    let show = |decimals: usize| format!("{float:.decimals$}").replace("inf", "Infinity");
    let room = (exact_digits as usize).saturating_sub(show(0).trim_start_matches('-').len());
    picture.decimals = picture.decimals.min(room);
    picture.write(&show(picture.decimals))
}

#[derive(Default)]
struct Picture {
    marks: Vec<Mark>,
    /// The places before the point, those that are shifted in among them.
    whole_places: usize,
    decimals: usize,
    shift: usize,
    /// Of the locales that a session can have, only en_US has a currency.
    has_dollar: bool,
}

impl Picture {
    fn parse(mut rest: &str) -> Result<Picture> {
        if rest.len() > TEMPLATE_BYTES_MAX {
            let message = format!("a number format may have at most {TEMPLATE_BYTES_MAX} bytes");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let (mut picture, mut quoted) = (Picture::default(), false);
        while let Some(c) = rest.chars().next() {
            let comes_next =
                |name: &str| rest.starts_with(name) || rest.starts_with(&name.to_ascii_lowercase());
            let found = MARKS.iter().find(|(name, _)| !quoted && comes_next(name));
            rest = &rest[found.map_or(c.len_utf8(), |(name, _)| name.len())..];
            match (found, c, rest.chars().next()) {
                (Some((name, None)), ..) => {
                    return Err(Error::unsupported(format!("the number format {name}")));
                }
                (Some((_, Some(Mark::Ordinal { .. }))), ..) => {
                    picture.push(Mark::Ordinal { upper: c == 'T' })?;
                }
                (Some((_, Some(mark))), ..) => picture.push(*mark)?,
                (None, '"', _) => quoted = !quoted,
                (None, '\\', Some(escaped)) if quoted || escaped == '"' => {
                    rest = &rest[escaped.len_utf8()..];
                    picture.push(Mark::Literal(escaped))?;
                }
                (None, ..) => picture.push(Mark::Literal(c))?,
            }
        }
        Ok(picture)
    }

    fn push(&mut self, mark: Mark) -> Result<()> {
        use Mark::*;
        let (excluded, complaint): (&[Mark], _) = match mark {
            Nine | Zero => (&[Brackets], "digits must be ahead of \"PR\""),
            Point => (&[Point, Shift], "multiple decimal points"),
            Shift => (&[Point], "multiple decimal points"),
            Sign => (&[Sign, Plus, Minus, PlusOrMinus, Brackets], "multiple signs"),
            Brackets => (&[Sign, Plus, Minus, PlusOrMinus], "multiple signs"),
            Plus | Minus | PlusOrMinus => (&[Sign], "multiple signs"),
            _ => (&[], ""),
        };
        if excluded.iter().any(|&other| self.has(other)) {
            return Err(Error::new(SqlState::SYNTAX_ERROR, complaint));
        }
        match mark {
            Nine | Zero if self.has(Point) => self.decimals += 1,
            Nine | Zero => self.whole_places += 1,
            _ => {}
        }
        self.shift += usize::from(mark == Nine && self.has(Shift));
        self.marks.push(mark);
        Ok(())
    }

    fn has(&self, mark: Mark) -> bool {
        self.marks.contains(&mark)
    }

    /// `number` has just the picture's decimals, or is a word such as `NaN`.
    fn write(&self, number: &str) -> String {
        let (digits, negative) = (number.trim_start_matches('-'), number.starts_with('-'));
        let blank = if self.has(Mark::Compact) { "" } else { " " };
        let pick = |minus, plus| if negative { minus } else { plus };
        let (opening, closing) = self.signs(negative, blank);
        let (mut opening, mut after_digit) = (Some(opening), false);
        let mut places = self.places(digits).into_iter();
        // A float may have fewer decimals than the template has places.
        let mut unwritten =
            0..self.whole_places + usize::from(self.has(Mark::Point)) + self.decimals;
        let has_ordinal = !negative && !self.has(Mark::Point) && digits.len() <= self.whole_places;
        let mut text = String::new();
        for &mark in &self.marks {
            match mark {
                Mark::Nine | Mark::Zero | Mark::Point => {
                    // PostgreSQL's text ends where the digits do.
                    let Some(place) = places.next() else { break };
                    match place {
                        Some(c) => text += &format!("{}{c}", opening.take().unwrap_or_default()),
                        None => text += blank,
                    }
                    after_digit = place.is_some_and(|c| c != '.');
                    if unwritten.next_back() == Some(0) {
                        text += closing;
                    }
                }
                Mark::Comma => text += if after_digit { "," } else { blank },
                Mark::Minus => text += pick("-", blank),
                Mark::Plus => text += pick(blank, "+"),
                Mark::PlusOrMinus => text += pick("-", "+"),
                Mark::Ordinal { upper: true } if has_ordinal => {
                    text += &ordinal_suffix(digits).to_ascii_uppercase();
                }
                Mark::Ordinal { .. } if has_ordinal => text += ordinal_suffix(digits),
                Mark::Currency => text.push(if self.has_dollar { '$' } else { ' ' }),
                Mark::Literal(c) => text.push(c),
                _ => {}
            }
        }
        text
    }

    /// What clings to the number's two ends, wherever its mark stands in the template.
    fn signs(&self, negative: bool, blank: &'static str) -> (&'static str, &'static str) {
        let pick = |minus, plus| if negative { minus } else { plus };
        let mut whole = self.marks.iter().take_while(|&&mark| mark != Mark::Point);
        let sign_leads = whole.any(|&mark| mark == Mark::Sign)
            && (self.shift > 0 || whole.any(|mark| mark.is_place()));
        match () {
            () if sign_leads => (pick("-", "+"), ""),
            () if self.has(Mark::Sign) => ("", pick("-", "+")),
            () if self.has(Mark::Minus) || self.has(Mark::PlusOrMinus) => ("", ""),
            () if self.has(Mark::Brackets) => (pick("<", blank), pick(">", blank)),
            () => (pick("-", blank), ""),
        }
    }

    /// Under FM, the text goes on past the decimals that a float lacks, unless they are forced.
    fn skipped_after(&self, places: usize) -> impl Iterator<Item = Option<char>> {
        let lacking = self.marks.iter().filter(|mark| mark.is_place()).skip(places);
        lacking.take_while(|&&mark| self.has(Mark::Compact) && mark == Mark::Nine).map(|_| None)
    }

    /// What to show in each place: a digit, the point, `#` if the number does not fit, or nothing.
    fn places(&self, digits: &str) -> Vec<Option<char>> {
        let (whole, fraction) = digits.split_at(digits.find('.').unwrap_or(digits.len()));
        let Some(spare) = self.whole_places.checked_sub(whole.len()) else {
            let overflow =
                format!("{}.{}", "#".repeat(self.whole_places), "#".repeat(self.decimals));
            return overflow.chars().map(Some).chain(self.skipped_after(overflow.len())).collect();
        };
        let marks: Vec<_> = self.marks.iter().copied().filter(|mark| mark.is_place()).collect();
        let (before, after) = marks.split_at(self.whole_places);
        let leading = (1..=spare).map(|count| before[..count].contains(&Mark::Zero).then_some('0'));
        let mut trailing: Vec<_> = fraction.chars().map(Some).collect();
        if self.has(Mark::Compact) && !fraction.is_empty() {
            let forced = after.iter().rposition(|&mark| mark == Mark::Zero).map_or(0, |at| at + 1);
            trailing.truncate(forced.max(fraction.trim_end_matches('0').len()));
            trailing.resize(fraction.len(), None);
            trailing.extend(self.skipped_after(self.whole_places + fraction.len()));
        }
        let shows_decimals = trailing.get(1).is_some_and(Option::is_some);
        let hides_zero = whole == "0" && shows_decimals && !before.contains(&Mark::Zero);
        leading.chain(whole.chars().map(|c| (!hides_zero).then_some(c))).chain(trailing).collect()
    }
}

impl Mark {
    fn is_place(self) -> bool {
        matches!(self, Mark::Nine | Mark::Zero | Mark::Point)
    }
}
