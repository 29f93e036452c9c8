//! Turning a path into keys, once the values that it compares with are known.

use rookery_kv::{Direction, KeyRange, Stretch};
use rookery_value::{Result, Type, Value};
use smallvec::{SmallVec, smallvec};

use super::Frame;
use super::frame::Charge;
use crate::catalog::row::push_part;
use crate::catalog::{Index, IndexPart};
use crate::context::Context;
use crate::plan::{Choice, Edge, Pattern, Scan, Span};

/// Most keys fit, so that building one allocates once.
const KEY_BYTES_USUAL: usize = 32;

pub(super) type Stretches = SmallVec<[Stretch; 1]>;

/// The stretches of the index that `scan` reads. They are disjoint, and the last is to be read first.
/// Those of a skip scan lack their first part.
pub(super) async fn stretches(
    scan: &Scan,
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<Stretches> {
    let mut stretches = Stretches::new();
    for span in &scan.path.spans {
        let first = span.exprs().next();
        match (scan.path.index, first) {
            (Some(at), _) => {
                add_span(span, &scan.row.table.indexes[at], &mut stretches, context, frame).await?
            }
            (None, Some(ctids)) => add_ctids(&ctids.value(context, frame).await?, &mut stretches),
            (None, None) => stretches.push(Stretch::Range(KeyRange::ALL)),
        }
    }
    if stretches.len() > 1 {
        stretches = merged(stretches);
        if scan.path.direction == Direction::Forward {
            stretches.reverse();
        }
    }
    Ok(stretches)
}

fn add_ctids(ctids: &Value, stretches: &mut Stretches) {
    match ctids {
        Value::Array(list) => list.items.iter().for_each(|ctid| add_ctids(ctid, stretches)),
        Value::Bytea(key) if key.len() <= rookery_kv::KEY_BYTES_MAX => {
            stretches.push(Stretch::Point(key.to_vec()))
        }
        _ => {}
    }
    rookery_budget::checkpoint();
}

async fn add_span(
    span: &Span,
    index: &Index,
    stretches: &mut Stretches,
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<()> {
    // The parts before any list, and each list with the parts after it.
    let (mut head, mut lists) =
        (Vec::with_capacity(KEY_BYTES_USUAL), Vec::<(_, _, Vec<u8>)>::new());
    for (choice, part) in span.equal.iter().zip(&index.parts) {
        let key = lists.last_mut().map_or(&mut head, |it| &mut it.2);
        match choice {
            Choice::Each => {}
            Choice::Null => push_part(key, part, &Value::Null),
            Choice::One(expr) | Choice::Any(expr) => {
                match (choice, expr.value(context, frame).await?) {
                    (_, Value::Null) => return Ok(()),
                    (Choice::Any(_), Value::Array(array)) => lists.push((part, array, Vec::new())),
                    (_, value) => push_part(key, part, &value),
                }
            }
        }
    }
    let lower = edge(span.lower.as_ref(), context, frame).await?;
    let upper = edge(span.upper.as_ref(), context, frame).await?;
    if lower.iter().chain(&upper).any(|(value, _)| value.is_null()) {
        return Ok(());
    }
    let pattern = span.lower.as_ref().and_then(|it| it.pattern).zip(lower.as_ref());
    if let Some((Pattern::Regex, (pattern, _))) = pattern {
        // An invalid one is an error, though the index may have no row to try it on.
        let matches = rookery_function::resolve_operator("~", &[Type::Text; 2])?;
        matches.evaluate(&[Value::text(""), pattern.clone()], context.functions())?;
    }
    let beginning = pattern.and_then(|(kind, it)| Some(kind.fixed_prefix(it.0.as_str()?).into()));
    let stretch = |prefix: Vec<u8>| match index.parts.get(span.equal.len()) {
        _ if span.is_point(index) => Stretch::Point(prefix),
        Some(part) if let Some(text) = &beginning => Stretch::Range(like(prefix, part, text)),
        Some(part) if span.has_range() => {
            Stretch::Range(between(&prefix, part, lower.as_ref(), upper.as_ref()))
        }
        _ => Stretch::Range(KeyRange::prefixed(&prefix)),
    };
    let (mut keys, mut charge): (SmallVec<[_; 1]>, _) = (smallvec![head], Charge::default());
    for (part, list, tail) in lists {
        for head in std::mem::take(&mut keys) {
            for item in list.items.iter().filter(|item| !item.is_null()) {
                let mut key = head.clone();
                push_part(&mut key, part, item);
                key.extend_from_slice(&tail);
                charge.add(frame, size_of::<Stretch>() + 2 * key.capacity())?;
                keys.push(key);
            }
        }
    }
    stretches.extend(keys.into_iter().map(stretch));
    Ok(())
}

/// A value, and whether it is included.
type Bound = (Value, bool);

async fn edge(
    edge: Option<&Edge>,
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<Option<Bound>> {
    let Some(edge) = edge else { return Ok(None) };
    Ok(Some((edge.value.value(context, frame).await?, edge.inclusive)))
}

/// The keys with this prefix whose next part lies between two bounds, and so is not NULL.
fn between(
    prefix: &[u8],
    part: &IndexPart,
    lower: Option<&Bound>,
    upper: Option<&Bound>,
) -> KeyRange {
    let keys_of = |value: &Value| {
        let mut key = prefix.to_vec();
        push_part(&mut key, part, value);
        KeyRange::prefixed(&key)
    };
    let null = (Value::Null, false);
    let (first, last) = if part.descending { (upper, lower) } else { (lower, upper) };
    let start = match first.or(part.nulls_first.then_some(&null)) {
        None => Some(prefix.to_vec()),
        Some((value, true)) => Some(keys_of(value).start),
        Some((value, false)) => keys_of(value).end,
    };
    let end = match last.or((!part.nulls_first).then_some(&null)) {
        None => KeyRange::prefixed(prefix).end,
        Some((value, true)) => keys_of(value).end,
        Some((value, false)) => Some(keys_of(value).start),
    };
    let range = start.map(|start| KeyRange { start, end });
    range.filter(|range| !range.is_empty()).unwrap_or(KeyRange::EMPTY)
}

/// The keys with this prefix whose next part begins with `text`. They may be NULL if that is empty.
fn like(mut prefix: Vec<u8>, part: &IndexPart, text: &Value) -> KeyRange {
    push_part(&mut prefix, part, text);
    // The byte that ends a text.
    prefix.pop();
    KeyRange::prefixed(&prefix)
}

/// Sorts the stretches, and joins those that overlap.
fn merged(mut stretches: Stretches) -> Stretches {
    let is_point = |stretch: &Stretch| matches!(stretch, Stretch::Point(_));
    stretches.sort_by(|a, b| (a.start(), is_point(a)).cmp(&(b.start(), is_point(b))));
    stretches.dedup_by(|next, last| match (last, next) {
        (Stretch::Point(last), next) => *last == next.start(),
        (Stretch::Range(last), next) if !last.contains(next.start()) => false,
        (Stretch::Range(last), Stretch::Range(next)) => {
            last.end = last.end.take().zip(next.end.take()).map(|(a, b)| a.max(b));
            true
        }
        (Stretch::Range(_), Stretch::Point(_)) => true,
    });
    stretches
}
