//! Lifting literals into parameters, so that `WHERE id = 7` and `WHERE id = 8` are one statement.
//!
//! The lexer finds the literals, and the text without them is the statement's *shape*. Whether a
//! literal may be lifted depends on where it stands, which only the grammar knows, so the first
//! text of each shape is parsed and `positions` decides from its tree. The verdicts are cached under
//! the shape. Later texts cost one pass of the lexer and two lookups.

mod positions;

use std::borrow::Cow;
use std::fmt::Write;
use std::sync::Arc;

use rookery_budget::Lazy;

use crate::cache::{Cache, Footprint};
use crate::lexer::{Kind, Token};
use crate::{Statement, parse};

/// A statement with more is a bulk load, and unlikely to come again in the same shape.
pub(crate) const LITERALS_MAX: usize = 1024;
const PARSED_STRING_BYTES_MAX: usize = 1 << 10;
const CACHE_BYTES_MAX: u64 = 8 << 20;

static SHAPES: Lazy<Cache<Verdicts>> = Lazy::new(|| Cache::new(CACHE_BYTES_MAX));

/// The value of a parameter, in text format.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Literal<'a> {
    pub kind: LiteralKind,
    pub text: Cow<'a, str>,
}

/// The type that the literal had, and that its parameter must be declared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LiteralKind {
    Int4,
    Int8,
    Numeric,
    /// A string, which takes its type from where it stands.
    Unknown,
}

impl LiteralKind {
    /// As a client would declare it in a Parse message, where zero leaves the type open.
    pub fn oid(self) -> u32 {
        match self {
            LiteralKind::Int4 => 23,
            LiteralKind::Int8 => 20,
            LiteralKind::Numeric => 1700,
            LiteralKind::Unknown => 0,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Keep,
    Lift,
    /// The minus before it is its sign, not a subtraction.
    LiftWithSign,
}

/// One for each literal of a shape.
struct Verdicts(Vec<Verdict>);

impl Footprint for Verdicts {
    fn footprint_bytes(&self) -> usize {
        self.0.len()
    }
}

pub(crate) fn sweep_shapes() {
    SHAPES.sweep();
}

/// None if nothing can be lifted, or if anything is wrong with the text.
pub(crate) fn lift<'a>(
    text: &'a str,
    found: &[Token<'a>],
) -> Option<(Arc<Statement>, Vec<Literal<'a>>)> {
    // Zeros mark the gaps in a shape, so a text with one could pass for another.
    if found.is_empty() || text.contains('\0') {
        return None;
    }
    let verdicts = verdicts(text, found)?;
    let mut lifted = String::with_capacity(text.len() + 4 * found.len());
    let mut literals = Vec::with_capacity(found.len());
    let mut copied = 0;
    for (token, verdict) in found.iter().zip(&verdicts.0) {
        let start = match verdict {
            Verdict::Keep => continue,
            Verdict::Lift => token.start,
            Verdict::LiftWithSign => token.start - 1,
        };
        literals.push(literal(token.kind, &text[start..token.end()]));
        lifted.push_str(&text[copied..start]);
        // The spaces keep `AND'x'AND` three tokens.
        write!(lifted, " ${} ", literals.len()).ok()?;
        copied = token.end();
    }
    if literals.is_empty() {
        return None;
    }
    lifted.push_str(&text[copied..]);
    Some((parse(&lifted).ok()?, literals))
}

fn verdicts(text: &str, found: &[Token]) -> Option<Arc<Verdicts>> {
    let shape = shape(text, found);
    if let Some(verdicts) = SHAPES.get(&shape) {
        return Some(verdicts);
    }
    let (abridged, starts) = abridge(text, found);
    let liftable = positions::liftable(Statement::parse_afresh(&abridged).ok()?.tree.as_ref()?);
    let verdict = |(token, start): (&Token, usize)| {
        let signed = token.kind == Kind::Number && text[..token.start].ends_with('-');
        if liftable.contains(&start) {
            Verdict::Lift
        } else if signed && liftable.contains(&(start - 1)) {
            Verdict::LiftWithSign
        } else {
            Verdict::Keep
        }
    };
    let verdicts = Arc::new(Verdicts(found.iter().zip(starts).map(verdict).collect()));
    SHAPES.insert(shape.into(), verdicts.clone());
    Some(verdicts)
}

/// The text without its long strings, of which the parser would make six copies, and where in it
/// the literals start.
fn abridge(text: &str, found: &[Token]) -> (String, Vec<usize>) {
    let (mut abridged, mut starts, mut copied) = (String::new(), Vec::new(), 0);
    for token in found {
        abridged.push_str(&text[copied..token.start]);
        starts.push(abridged.len());
        let is_long = token.kind == Kind::String && token.text.len() > PARSED_STRING_BYTES_MAX;
        abridged.push_str(if is_long { "'x'" } else { token.text });
        copied = token.end();
    }
    (abridged + &text[copied..], starts)
}

fn shape(text: &str, found: &[Token]) -> String {
    let mut shape = String::with_capacity(text.len() + found.len());
    let mut copied = 0;
    for token in found {
        shape.push_str(&text[copied..token.start]);
        shape.push_str(if token.kind == Kind::Number { "\0n" } else { "\0s" });
        copied = token.end();
    }
    shape.push_str(&text[copied..]);
    shape
}

fn literal(kind: Kind, text: &str) -> Literal<'_> {
    if kind == Kind::String {
        let inner = &text[1..text.len() - 1];
        let text =
            if inner.contains('\'') { inner.replace("''", "'").into() } else { inner.into() };
        return Literal { kind: LiteralKind::Unknown, text };
    }
    let kind = match text.parse::<i64>().map(i32::try_from) {
        Ok(Ok(_)) => LiteralKind::Int4,
        Ok(Err(_)) => LiteralKind::Int8,
        Err(_) => LiteralKind::Numeric,
    };
    Literal { kind, text: text.into() }
}
