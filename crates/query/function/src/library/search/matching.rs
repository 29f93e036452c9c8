//! Whether a document has what a query asks for.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeInclusive};

use rookery_budget::checkpoint;
use rookery_value::search::{Node, Operand, Operator, Position, Query, Vector};

pub fn matches(vector: &Vector, query: &Query) -> bool {
    query.0.as_ref().is_some_and(|node| Excerpt { vector, places: None }.has(node))
}

/// The positions of each lexeme that an operand stands for.
pub fn entries<'a>(
    vector: &'a Vector,
    operand: &'a Operand,
) -> impl Iterator<Item = &'a Vec<Position>> {
    let from = vector.0.range::<str, _>((Bound::Included(&*operand.lexeme), Bound::Unbounded));
    let is_meant = |lexeme: &String| {
        if operand.is_prefix {
            lexeme.starts_with(&operand.lexeme)
        } else {
            *lexeme == operand.lexeme
        }
    };
    from.take_while(move |it| is_meant(it.0)).map(|it| it.1)
}

/// A document, or only these places of it.
pub struct Excerpt<'a> {
    pub vector: &'a Vector,
    pub places: Option<RangeInclusive<u16>>,
}

/// Where the matches of a part of a phrase end, or where alone they do not.
#[derive(Default)]
struct Ends {
    places: BTreeSet<u32>,
    is_inverted: bool,
    /// From the first word of a match to its last.
    width: u32,
}

impl Ends {
    fn is_anywhere(&self) -> bool {
        self.is_inverted || !self.places.is_empty()
    }
}

impl Excerpt<'_> {
    pub fn positions<'a>(&'a self, operand: &'a Operand) -> impl Iterator<Item = &'a Position> {
        entries(self.vector, operand).flatten().filter(|it| {
            (operand.weights == 0 || operand.weights >> it.weight & 1 == 1)
                && self.places.as_ref().is_none_or(|places| places.contains(&it.place))
        })
    }

    fn has_unplaced(&self, operand: &Operand) -> bool {
        self.places.is_none() && entries(self.vector, operand).any(Vec::is_empty)
    }

    pub fn has(&self, node: &Node) -> bool {
        checkpoint();
        match node {
            Node::Operand(operand) => {
                self.positions(operand).next().is_some() || self.has_unplaced(operand)
            }
            Node::Not(inner) => !self.has(inner),
            Node::Both(Operator::And, sides) => sides.iter().all(|side| self.has(side)),
            Node::Both(Operator::Or, sides) => sides.iter().any(|side| self.has(side)),
            Node::Both(Operator::FollowedBy(_), _) => {
                self.ends(node).is_some_and(|it| it.is_anywhere())
            }
        }
    }

    /// `None` if that depends on a lexeme whose positions were stripped.
    fn ends(&self, node: &Node) -> Option<Ends> {
        checkpoint();
        let (operator, sides) = match node {
            Node::Operand(operand) if self.has_unplaced(operand) => return None,
            Node::Operand(operand) => {
                return Some(Ends {
                    places: self.positions(operand).map(|it| it.place.into()).collect(),
                    ..Ends::default()
                });
            }
            Node::Not(inner) => {
                return self.ends(inner).map(|it| Ends { is_inverted: !it.is_inverted, ..it });
            }
            Node::Both(operator, sides) => {
                (*operator, sides.each_ref().map(|side| self.ends(side)))
            }
        };
        if operator != Operator::Or && !sides.iter().flatten().all(Ends::is_anywhere) {
            return Some(Ends::default());
        }
        let [left, right] =
            sides.map(|side| side.map(|it| if it.is_anywhere() { it } else { Ends::default() }));
        let (left, right) = (left?, right?);
        let (width, shifts) = match (operator, left.width.max(right.width)) {
            (Operator::FollowedBy(distance), _) => {
                let shift = u32::from(distance) + right.width;
                (left.width + shift, [shift, 0])
            }
            (_, width) => (width, [width - left.width, width - right.width]),
        };
        let join = |a: bool, b: bool| if operator == Operator::Or { a || b } else { a && b };
        let ends_at = |side: &Ends, place: u32, shift| {
            side.is_inverted != place.checked_sub(shift).is_some_and(|it| side.places.contains(&it))
        };
        let is_inverted = join(left.is_inverted, right.is_inverted);
        let listed = left
            .places
            .iter()
            .map(|it| it + shifts[0])
            .chain(right.places.iter().map(|it| it + shifts[1]));
        let places = listed.filter(|&it| {
            join(ends_at(&left, it, shifts[0]), ends_at(&right, it, shifts[1])) != is_inverted
        });
        Some(Ends { places: places.collect(), is_inverted, width })
    }
}
