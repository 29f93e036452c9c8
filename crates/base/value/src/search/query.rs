//! `tsquery`, as in `'fat' & ( 'rat':* | 'cat' <-> 'sat':AB )`.

use rookery_budget::checkpoint;

use super::{POSITION_MAX, WEIGHTS, take_lexeme, weight_named, write_lexeme};
use crate::binary::{invalid, take, take_i32, take_string};
use crate::scan::Scanner;
use crate::{Error, Result, SqlState, Value};

/// Everything that walks a query recurses, and a chain of operators is as deep as it is long.
const NODES_MAX: usize = 4096;
const NOT_PRIORITY: u8 = 4;

/// `None` has no lexemes, and matches nothing.
#[derive(Default)]
pub struct Query(pub Option<Node>);

pub enum Node {
    Operand(Operand),
    Not(Box<Node>),
    Both(Operator, Box<[Node; 2]>),
}

#[derive(Clone, Default)]
pub struct Operand {
    pub lexeme: String,
    /// A bit for each that it may have, or none for any.
    pub weights: u8,
    pub is_prefix: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operator {
    Or,
    And,
    /// At this distance.
    FollowedBy(u16),
}

impl Operator {
    fn priority(self) -> u8 {
        match self {
            Operator::Or => 1,
            Operator::And => 2,
            Operator::FollowedBy(_) => 3,
        }
    }

    pub fn followed_by(distance: i64) -> Result<Operator> {
        let distance = u16::try_from(distance).ok().filter(|&it| it <= POSITION_MAX + 1);
        distance.map(Operator::FollowedBy).ok_or_else(|| {
            let message = "distance in phrase operator must be an integer value between zero and 16384 inclusive";
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
        })
    }

    pub fn of(self, left: Node, right: Node) -> Node {
        Node::Both(self, Box::new([left, right]))
    }
}

impl Node {
    /// Itself and all beneath it.
    pub fn all(&self) -> impl Iterator<Item = &Node> {
        let mut unseen = vec![self];
        std::iter::from_fn(move || {
            unseen.pop().inspect(|node| match node {
                Node::Operand(_) => {}
                Node::Not(inner) => unseen.push(inner),
                Node::Both(_, sides) => unseen.extend(&**sides),
            })
        })
    }

    fn spell(&self, least_priority: u8, out: &mut String) -> Result<()> {
        checkpoint();
        match self {
            Node::Operand(Operand { lexeme, weights, is_prefix }) => {
                write_lexeme(lexeme, out)?;
                out.extend((*weights != 0 || *is_prefix).then_some(':'));
                out.extend(is_prefix.then_some('*'));
                out.extend(
                    (0..4).rev().filter(|bit| weights >> bit & 1 == 1).map(|bit| WEIGHTS[bit]),
                );
            }
            Node::Not(inner) => {
                out.push('!');
                inner.spell(NOT_PRIORITY, out)?;
            }
            Node::Both(operator, sides) => {
                let (priority, is_enclosed) =
                    (operator.priority(), operator.priority() < least_priority);
                out.extend(is_enclosed.then_some("( "));
                sides[0].spell(priority, out)?;
                match operator {
                    Operator::Or => *out += " | ",
                    Operator::And => *out += " & ",
                    Operator::FollowedBy(1) => *out += " <-> ",
                    Operator::FollowedBy(distance) => *out += &format!(" <{distance}> "),
                }
                sides[1]
                    .spell(priority + u8::from(matches!(operator, Operator::FollowedBy(_))), out)?;
                out.extend(is_enclosed.then_some(" )"));
            }
        }
        Ok(())
    }

    fn take(bytes: &mut &[u8], room: &mut i32) -> Result<Node> {
        *room -= 1;
        if *room < 0 {
            return Err(invalid("invalid size of tsquery"));
        }
        let operator = match take(bytes)? {
            [1, weights @ ..16] => {
                let is_prefix = take(bytes)? != [0];
                return Ok(Node::Operand(Operand {
                    lexeme: take_string(bytes)?.into(),
                    weights,
                    is_prefix,
                }));
            }
            [2, 1] => return Ok(Node::Not(Box::new(Node::take(bytes, room)?))),
            [2, 2] => Operator::And,
            [2, 3] => Operator::Or,
            [2, 4] => Operator::followed_by(i16::from_be_bytes(take(bytes)?).into())?,
            _ => return Err(invalid("unrecognized tsquery node type")),
        };
        let right = Node::take(bytes, room)?;
        Ok(operator.of(Node::take(bytes, room)?, right))
    }
}

impl Query {
    pub fn parse(text: &str) -> Result<Query> {
        Query::parse_with(text, &mut |operand| Ok(Node::Operand(operand)))
    }

    /// `expand` says what each operand stands for.
    pub fn parse_with(
        text: &str,
        expand: &mut dyn FnMut(Operand) -> Result<Node>,
    ) -> Result<Query> {
        let mut parser =
            Parser { text, scanner: Scanner::new(crate::scan::trim(text)), nodes: 0, expand };
        if parser.scanner.is_done() {
            return Ok(Query(None));
        }
        let node = parser.expression(0)?;
        if parser.scanner.is_done() { Ok(Query(Some(node))) } else { Err(parser.malformed()) }
    }

    pub fn size(&self) -> usize {
        self.0.iter().flat_map(Node::all).count()
    }

    /// Call it before making a query of so many nodes.
    pub fn admit_size(nodes: usize) -> Result<()> {
        if nodes > NODES_MAX {
            let message = format!("a tsquery can have at most {NODES_MAX} lexemes and operators");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    pub fn into_value(self) -> Result<Value> {
        Query::admit_size(self.size())?;
        let mut text = String::new();
        self.0.map_or(Ok(()), |node| node.spell(0, &mut text)).map(|()| Value::text(text))
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.extend((self.size() as i32).to_be_bytes());
        for node in self.0.iter().flat_map(Node::all) {
            match node {
                Node::Operand(it) => out.extend(
                    [1, it.weights, it.is_prefix.into()]
                        .into_iter()
                        .chain(it.lexeme.bytes())
                        .chain([0]),
                ),
                Node::Not(_) => out.extend([2, 1]),
                Node::Both(Operator::And, _) => out.extend([2, 2]),
                Node::Both(Operator::Or, _) => out.extend([2, 3]),
                Node::Both(Operator::FollowedBy(distance), _) => {
                    out.extend([[2, 4], distance.to_be_bytes()].as_flattened())
                }
            }
        }
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Result<Query> {
        let mut size = take_i32(bytes)?;
        Query::admit_size(size as usize)?;
        (size > 0).then(|| Node::take(bytes, &mut size)).transpose().map(Query)
    }
}

/// By precedence climbing.
struct Parser<'a> {
    text: &'a str,
    scanner: Scanner<'a>,
    nodes: usize,
    expand: &'a mut dyn FnMut(Operand) -> Result<Node>,
}

impl Parser<'_> {
    fn malformed(&self) -> Error {
        Error::new(SqlState::SYNTAX_ERROR, format!("syntax error in tsquery: \"{}\"", self.text))
    }

    fn count(&mut self, nodes: usize) -> Result<()> {
        self.nodes += nodes;
        // Parentheses count too, and a query that was admitted may be written with as many as it has nodes.
        Query::admit_size(self.nodes / 2)
    }

    fn expression(&mut self, above: u8) -> Result<Node> {
        let mut left = self.term()?;
        loop {
            self.scanner.skip_spaces();
            let mut ahead = Scanner::new(self.scanner.rest());
            let operator = match ahead.take_char() {
                Some('|') => Operator::Or,
                Some('&') => Operator::And,
                Some('<') => {
                    let distance =
                        if ahead.eat(b'-') { Some(1) } else { ahead.digits().parse().ok() };
                    Operator::followed_by(
                        distance.filter(|_| ahead.eat(b'>')).ok_or_else(|| self.malformed())?,
                    )?
                }
                _ => return Ok(left),
            };
            if operator.priority() <= above {
                return Ok(left);
            }
            self.scanner = ahead;
            self.count(1)?;
            left = operator.of(left, self.expression(operator.priority())?);
        }
    }

    fn term(&mut self) -> Result<Node> {
        checkpoint();
        self.count(1)?;
        self.scanner.skip_spaces();
        if self.scanner.eat(b'!') {
            return Ok(Node::Not(Box::new(self.term()?)));
        }
        if self.scanner.eat(b'(') {
            let inner = self.expression(0)?;
            return if self.scanner.eat(b')') { Ok(inner) } else { Err(self.malformed()) };
        }
        let lexeme = take_lexeme(&mut self.scanner, b"!&|()<").ok_or_else(|| self.malformed())?;
        let marks = if self.scanner.eat(b':') {
            self.scanner.take_while(|it| b"*abcdABCD".contains(&it))
        } else {
            ""
        };
        let weights =
            marks.chars().filter_map(weight_named).fold(0, |all, weight| all | 1 << weight);
        let node = (self.expand)(Operand { lexeme, weights, is_prefix: marks.contains('*') })?;
        self.count(node.all().count() - 1).map(|()| node)
    }
}
