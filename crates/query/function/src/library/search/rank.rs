//! `ts_rank`, by how often and how near to each other the words occur, and `ts_rank_cd`, by cover
//! density (Clarke, Cormack and Tudhope, 1999). Applications sort by them, so they round as PostgreSQL's do.

use std::collections::{BTreeMap, BTreeSet};

use rookery_value::search::{Node, Operand, Operator, POSITION_MAX, Position, Query, Vector};
use rookery_value::{Array, Error, Result, SqlState, Value};

use super::matching::{Excerpt, entries};
use crate::argument::take;
use crate::library::invalid_parameter;
use crate::registry::Registry;
use crate::{Call, Context, Effort};

type Weights = [f32; 4];

const WEIGHTS: Weights = [0.1, 0.2, 0.4, 1.0];
/// The sum of 1/n², to the digits that PostgreSQL has.
const SERIES_SUM: f64 = 1.644_934_066_85;
/// Stands for the positions of a lexeme that has none.
const UNPLACED: &[Position] = &[Position { place: POSITION_MAX, weight: 0 }];

pub fn register(r: &mut Registry) {
    for name in ["ts_rank", "ts_rank_cd"] {
        for weights in ["", "float4[], "] {
            r.function(format!("{name}({weights}tsvector, tsquery, int4 = 0) -> float4"), rank);
        }
    }
}

fn rank(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let (weights, values) = match values {
        [Value::Array(given), rest @ ..] => (weights(given)?, rest),
        _ => (WEIGHTS, values),
    };
    let (vector, query, method): (Vector, Query, i64) =
        (take(values.first())?, take(values.get(1))?, take(values.get(2))?);
    let Some(node) = query.0.as_ref().filter(|_| !vector.0.is_empty()) else {
        return Ok(0.0.into());
    };
    let operands = Vec::from_iter(
        node.all()
            .filter_map(|it| if let Node::Operand(operand) = it { Some(operand) } else { None }),
    );
    let distinct = Vec::from_iter(
        BTreeMap::from_iter(operands.iter().rev().map(|it| (&it.lexeme, *it))).into_values(),
    );
    let by_covers = call.name() == "ts_rank_cd";
    let (rank, spread) = match node {
        _ if by_covers => density(&vector, node, &operands, weights, context.effort())?,
        Node::Both(operator, _) if *operator != Operator::Or && distinct.len() > 1 => {
            (nearness(&vector, &distinct, weights, context.effort())?.into(), 1.0)
        }
        _ => (frequency(&vector, &distinct, weights).into(), 1.0),
    };
    let (length, unique) =
        (vector.0.values().map(|it| it.len().max(1)).sum::<usize>() as f64, vector.0.len() as f64);
    let logarithm = if by_covers { (length + 1.0).ln() } else { (length + 1.0).log2() };
    let divisors = [logarithm, length, spread, unique, (unique + 1.0).log2()];
    let round = |it: f64| if by_covers { it } else { (it as f32).into() };
    let rank = (0..5)
        .filter(|bit| method >> bit & 1 == 1)
        .fold(rank, |rank: f64, bit| round(rank / divisors[bit]));
    Ok(((if method & 32 == 0 { rank } else { rank / round(rank + 1.0) }) as f32).into())
}

fn weights(given: &Array) -> Result<Weights> {
    let mut weights = WEIGHTS;
    for (at, weight) in weights.iter_mut().enumerate() {
        match given.items.get(at) {
            None => {
                return Err(Error::new(
                    SqlState::ARRAY_SUBSCRIPT_ERROR,
                    "array of weight is too short",
                ));
            }
            Some(&Value::Float(own @ 0.0..=1.0)) => *weight = own as f32,
            Some(Value::Float(1.0..)) => return Err(invalid_parameter("weight out of range")),
            Some(Value::Float(_)) => {}
            Some(_) => {
                return Err(Error::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "array of weight must not contain nulls",
                ));
            }
        }
    }
    Ok(weights)
}

fn placed(positions: &[Position]) -> &[Position] {
    if positions.is_empty() { UNPLACED } else { positions }
}

fn frequency(vector: &Vector, operands: &[&Operand], weights: Weights) -> f32 {
    let mut rank = 0.0_f32;
    for positions in operands.iter().flat_map(|it| entries(vector, it)) {
        rookery_budget::checkpoint();
        // The heaviest occurrence counts in full, and the nth of the others by 1/n².
        let (mut sum, mut heaviest) = (0.0, (-1.0, 1.0));
        for (at, position) in placed(positions).iter().enumerate() {
            let (weight, square) =
                (weights[usize::from(position.weight)], ((at + 1) * (at + 1)) as f32);
            sum += weight / square;
            heaviest = if weight > heaviest.0 { (weight, square) } else { heaviest };
        }
        rank = (f64::from(rank)
            + f64::from(heaviest.0 + sum - heaviest.0 / heaviest.1) / SERIES_SUM)
            as f32;
    }
    rank / operands.len() as f32
}

fn nearness(
    vector: &Vector,
    operands: &[&Operand],
    weights: Weights,
    effort: &mut Effort,
) -> Result<f32> {
    let (mut rank, mut earlier) = (None::<f32>, Vec::<&Vec<Position>>::new());
    for operand in operands {
        for (own, other) in
            entries(vector, operand).flat_map(|own| earlier.iter().map(move |other| (own, other)))
        {
            effort.spend(16 * placed(own).len() * placed(other).len())?;
            for (a, b) in placed(own).iter().flat_map(|a| placed(other).iter().map(move |b| (a, b)))
            {
                let closeness = match a.place.abs_diff(b.place) {
                    0 if !own.is_empty() && !other.is_empty() => continue,
                    distance @ 1..=100 => {
                        (1.0 / (1.005 + 0.05 * (f64::from(distance) / 1.5 - 2.0).exp())) as f32
                    }
                    _ => 1e-30,
                };
                let pair =
                    (weights[usize::from(a.weight)] * weights[usize::from(b.weight)] * closeness)
                        .sqrt();
                rank = Some(rank.map_or(pair, |rank| {
                    (1.0 - (1.0 - f64::from(rank)) * (1.0 - f64::from(pair))) as f32
                }));
            }
        }
        earlier.extend(entries(vector, operand).last());
    }
    Ok(rank.unwrap_or(1e-20))
}

/// A *cover* is a shortest stretch of the document that matches. Gives the harmonic distance between them too.
fn density(
    vector: &Vector,
    query: &Node,
    operands: &[&Operand],
    weights: Weights,
    effort: &mut Effort,
) -> Result<(f64, f64)> {
    let whole = Excerpt { vector, places: None };
    let mut words = BTreeSet::<&Position>::new();
    for operand in operands {
        words.extend(whole.positions(operand));
        effort.spend(words.len())?;
    }
    let words = Vec::from_iter(words);
    let covers = |first: usize, last: usize| {
        Excerpt { vector, places: Some(words[first].place..=words[last].place) }.has(query)
    };
    let (mut rank, mut middles, mut from) = (0.0, Vec::new(), 0);
    while let Some(last) = (from..words.len()).find(|&last| covers(from, last)) {
        effort.spend((last + 1 - from) * words.len())?;
        let first = (from..=last).rfind(|&first| covers(first, last)).unwrap_or(from);
        let inverses: f64 = words[first..=last]
            .iter()
            .map(|it| 1.0 / f64::from(weights[usize::from(it.weight)]))
            .sum();
        let noise = usize::from(words[last].place - words[first].place)
            .checked_sub(last - first)
            .unwrap_or((last - first) / 2);
        rank += (last + 1 - first) as f64 / inverses / (1 + noise) as f64;
        middles.push(f64::from(words[first].place + words[last].place) / 2.0);
        from = first + 1;
    }
    let closeness: f64 =
        middles.windows(2).filter(|it| it[1] > it[0]).map(|it| 1.0 / (it[1] - it[0])).sum();
    Ok((rank, if closeness > 0.0 { middles.len() as f64 / closeness } else { 1.0 }))
}
