//! Typed expressions, and computing them.
//!
//! An expression is a constant, a parameter, a slot, or an [`Op`] applied to others. The binder
//! has made every cast explicit, so nothing here decides a type. Most expressions are *pure*: they
//! are computed by a plain recursive call (`eval`). Only those with a subquery, or a function that
//! needs the transaction, take the asynchronous path (`impure`), and only for those parts.
//!
//! Operands are shared, so copying an expression is cheap. Making, copying, comparing or looking
//! into one is a `checkpoint`, so whatever binds, plans or computes can be interrupted.

mod collation;
mod effect;
mod equivalence;
mod eval;
mod fold;
mod impure;
mod op;
mod portable;

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_budget::checkpoint;
pub use rookery_function::{Comparison, Volatility};
use rookery_value::{FieldNames, Type, Typmod, Value};

pub use collation::Collation;
pub use effect::{Act, Effect, LookUp};
pub use eval::{MICROS_PER_DAY, bounded, holds_null};
pub use fold::Fold;
pub use op::{Op, Subquery, Yield};
pub use portable::{NoSession, Portable, by_name, has_settable_text};

use crate::catalog::{Oid, Routine};
use crate::routine::Invocation;

/// The place of one value in the frame of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Slot(pub u32);

pub type SlotSet = BTreeSet<Slot>;

pub struct Expr {
    pub kind: Kind,
    pub ty: Type,
    pub typmod: Typmod,
    pub collation: Collation,
    /// The type that it has in PostgreSQL, if that is a domain over `ty`, or the row type of a whole row.
    pub declared: Option<Oid>,
    /// Where it starts in the statement's text, in bytes, or negative.
    pub location: i32,
}

#[derive(Clone)]
pub enum Kind {
    Constant(Value),
    Parameter(usize),
    Slot(Slot),
    Apply(Arc<Application>),
}

pub struct Application {
    pub op: Op,
    pub operands: Vec<Expr>,
    volatility: Volatility,
    pure: bool,
    lacks_collation: bool,
    /// Its nodes, with the shared ones counted as often as they are computed.
    size: u32,
}

impl Expr {
    pub fn new(kind: Kind, ty: Type) -> Expr {
        checkpoint();
        Expr {
            kind,
            ty,
            typmod: Typmod::NONE,
            collation: Collation::of_type(ty),
            declared: None,
            location: -1,
        }
    }

    pub fn constant(value: Value, ty: Type) -> Expr {
        Expr::new(Kind::Constant(value), ty)
    }

    pub fn null(ty: Type) -> Expr {
        Expr::constant(Value::Null, ty)
    }

    pub fn slot(slot: Slot, ty: Type) -> Expr {
        Expr::new(Kind::Slot(slot), ty)
    }

    pub fn apply(op: Op, operands: Vec<Expr>, ty: Type) -> Expr {
        let volatility = operands.iter().map(Expr::volatility).fold(op.volatility(), Ord::max);
        let pure = op.is_pure() && operands.iter().all(Expr::is_pure);
        let size = operands.iter().map(Expr::size).fold(1, u32::saturating_add);
        let collation = Collation::of_result(&operands, ty);
        let lacks_collation = op.lacks_collation() || operands.iter().any(Expr::lacks_collation);
        let application = Application { op, operands, volatility, pure, lacks_collation, size };
        Expr::new(Kind::Apply(Arc::new(application)), ty).collated(collation)
    }

    /// That of an identity column needs no privilege. It says so by a second argument, which no SQL can give.
    pub fn nextval(sequence: Oid, is_identity: bool) -> Expr {
        let sequence = Expr::constant(sequence.0.into(), Type::Regclass);
        let mark = is_identity.then(|| Expr::constant(true.into(), Type::Bool));
        Effect::call("nextval", [sequence].into_iter().chain(mark).collect(), Type::Int8)
    }

    pub fn row(fields: Vec<Expr>) -> Expr {
        Expr::named_row(fields, None)
    }

    pub fn named_row(fields: Vec<Expr>, names: Option<FieldNames>) -> Expr {
        let types = fields.iter().map(|field| field.ty).collect();
        Expr::apply(Op::Row { types, names }, fields, Type::Record)
    }

    /// Itself, or NULL if `presence` is.
    pub fn unless_null(self, presence: Expr) -> Expr {
        let (is_present, ty) = (Expr::apply(Op::IsNotNull, vec![presence], Type::Bool), self.ty);
        Expr::apply(Op::Case, vec![is_present, self, Expr::null(ty)], ty)
    }

    /// The row and its `presence`, if [`Expr::unless_null`] has made this of a row.
    pub fn as_nullable_row(&self) -> Option<(&Expr, &Expr)> {
        let (Op::Case, [test, row, Expr { kind: Kind::Constant(Value::Null), .. }]) =
            self.as_apply()?
        else {
            return None;
        };
        match (test.as_apply()?, row.as_apply()?) {
            ((Op::IsNotNull, [presence]), (Op::Row { .. }, _)) => Some((row, presence)),
            _ => None,
        }
    }

    /// A NULL of the type of `branches`, which are at least one, and of their modifier if they agree.
    pub fn null_like(branches: &[Expr]) -> Expr {
        let Expr { ty, typmod, location, declared, .. } = branches[0];
        let declared = declared.filter(|_| branches.iter().all(|it| it.declared == declared));
        let agree = branches.iter().all(|branch| branch.typmod == typmod);
        let null = Expr::null(ty).collated(Collation::of(branches)).declared_as(declared);
        null.with_typmod(if agree { typmod } else { Typmod::NONE }).at(location)
    }

    /// An op that picks one of `branches`.
    pub fn among(op: Op, branches: Vec<Expr>) -> Expr {
        let like = Expr::null_like(&branches);
        Expr::apply(op, branches, like.ty).typed_like(&like)
    }

    pub fn negated_if(self, negate: bool) -> Expr {
        if negate { Expr::apply(Op::Not, vec![self], Type::Bool) } else { self }
    }

    /// AND or OR of `operands`, of which there is at least one.
    pub fn junction(op: Op, mut operands: Vec<Expr>) -> Expr {
        if operands.len() == 1 { operands.remove(0) } else { Expr::apply(op, operands, Type::Bool) }
    }

    /// This one's type and place in the text, for its value as it was left in `slot`.
    pub fn in_slot(&self, slot: Slot) -> Expr {
        Expr { kind: Kind::Slot(slot), ..*self }
    }

    pub fn at(self, location: i32) -> Expr {
        Expr { location, ..self }
    }

    pub fn declared_as(self, declared: Option<Oid>) -> Expr {
        Expr { declared, ..self }
    }

    /// With the modifier and the declared type of one whose value it gives.
    pub fn typed_like(self, other: &Expr) -> Expr {
        Expr { typmod: other.typmod, declared: other.declared, ..self }
    }

    pub fn domain(&self) -> Option<Oid> {
        self.declared.filter(|_| self.ty != Type::Record)
    }

    pub fn is_of_domain_of(&self, column: &crate::catalog::Column) -> bool {
        self.declared.is_some() && self.declared == column.domain
    }

    /// Its type, which for a whole row is that of its relation.
    pub fn row_type(&self) -> Type {
        self.declared.filter(|_| self.ty == Type::Record).map_or(self.ty, |it| Type::Row(it.0))
    }

    pub fn with_typmod(self, typmod: Typmod) -> Expr {
        Expr { typmod, ..self }
    }

    /// Only text has a collation. A row notes what kinds its fields have.
    pub fn collated(self, collation: Collation) -> Expr {
        let collation = match self.ty.element().unwrap_or(self.ty) {
            _ if collation == self.collation => return self,
            ty if ty == Type::Unknown || ty.is_string() => collation.for_text(),
            ty if ty.is_row() => collation.for_row(),
            _ => return self,
        };
        Expr { collation, ..self }
    }

    /// With the collation that a field or a variable carries, if any.
    pub fn carrying(self, collation: Option<Collation>) -> Expr {
        let collation = collation.unwrap_or(self.collation);
        self.collated(collation)
    }

    /// The name of its collation, unless that is its type's.
    pub fn own_collation<'a>(&self, catalog: &'a crate::catalog::Catalog) -> Option<&'a str> {
        let own =
            self.collation.oid().filter(|&it| Some(it) != Collation::of_type(self.ty).oid())?;
        Some(&catalog.collation(own)?.name)
    }

    pub fn as_slot(&self) -> Option<Slot> {
        if let Kind::Slot(slot) = self.kind { Some(slot) } else { None }
    }

    pub fn as_apply(&self) -> Option<(&Op, &[Expr])> {
        self.application().map(|application| (&application.op, &application.operands[..]))
    }

    /// If it is a call of one of the tenant's own functions.
    pub fn as_invocation(&self) -> Option<&Invocation> {
        if let (Op::Routine(call), _) = self.as_apply()? { Some(call) } else { None }
    }

    fn application(&self) -> Option<&Application> {
        checkpoint();
        if let Kind::Apply(application) = &self.kind { Some(application) } else { None }
    }

    pub fn volatility(&self) -> Volatility {
        self.application().map_or(Volatility::Immutable, |application| application.volatility)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility() == Volatility::Volatile
    }

    /// Whether it can be computed without waiting for anything.
    #[inline]
    pub fn is_pure(&self) -> bool {
        self.application().is_none_or(|application| application.pure)
    }

    /// Whether it may come to compare texts whose collations conflict, and so fail.
    pub fn lacks_collation(&self) -> bool {
        self.application().is_some_and(|application| application.lacks_collation)
    }

    pub fn has_subquery(&self) -> bool {
        self.as_apply().is_some_and(|(op, operands)| {
            matches!(op, Op::Subquery(_)) || operands.iter().any(Expr::has_subquery)
        })
    }

    /// Not counting its subqueries.
    pub fn uses_sequence(&self) -> bool {
        self.as_apply().is_some_and(|(op, operands)| {
            matches!(op, Op::Effect(effect) if effect.uses_sequence)
                || operands.iter().any(Expr::uses_sequence)
        })
    }

    /// The tenant's own functions that it calls, not counting its subqueries.
    pub fn routines(&self) -> Vec<&Arc<Routine>> {
        let operands = self.as_apply().into_iter().flat_map(|(_, operands)| operands);
        operands
            .flat_map(Expr::routines)
            .chain(self.as_invocation().map(|it| &it.routine))
            .collect()
    }

    /// Whether it can give two answers for one row, though it passes for immutable.
    pub fn is_fickle(&self) -> bool {
        self.as_apply().is_some_and(|(op, operands)| {
            let may_make_text = self.ty != Type::Bool && !self.ty.is_float();
            matches!(op, Op::Routine(_) | Op::Domain(_))
                || matches!(op, Op::Call(call) if rookery_function::may_disagree(call))
                || operands
                    .iter()
                    .any(|it| may_make_text && has_settable_text(it.ty) || it.is_fickle())
        })
    }

    /// Whether it is pure but for the tenant's own functions.
    pub fn is_pure_but_for_routines(&self) -> bool {
        self.as_apply().is_none_or(|(op, operands)| {
            (op.is_pure() || matches!(op, Op::Routine(_)))
                && operands.iter().all(Expr::is_pure_but_for_routines)
        })
    }

    /// Whether it tells nothing of what is in `slots` but by its value: it neither fails on them, nor passes them on.
    pub fn is_leakproof(&self, slots: &SlotSet) -> bool {
        self.as_apply().is_none_or(|(op, operands)| match op {
            _ if !self.reads_any(slots) => true,
            _ if op.only_chooses() => self.cannot_fail(),
            _ => op.is_leakproof() && operands.iter().all(|it| it.is_leakproof(slots)),
        })
    }

    /// Whether it uses `subject` only in [tests](Op::is_test), and so cannot tell 1.0 from 1.00.
    pub fn only_tests(&self, subject: &Expr) -> bool {
        self != subject
            && self.as_apply().is_none_or(|(op, operands)| {
                operands.iter().all(|it| op.is_test() && it == subject || it.only_tests(subject))
            })
    }

    fn cannot_fail(&self) -> bool {
        self.as_apply().is_none_or(|(op, operands)| {
            (op.is_leakproof() || op.only_chooses()) && operands.iter().all(Expr::cannot_fail)
        })
    }

    pub fn size(&self) -> u32 {
        self.application().map_or(1, |application| application.size)
    }

    /// The terms that must all be true for it to be.
    pub fn conjuncts(&self) -> Vec<Expr> {
        match self.as_apply() {
            Some((Op::And, terms)) => terms.iter().flat_map(Expr::conjuncts).collect(),
            _ => vec![self.clone()],
        }
    }

    /// Itself, with the second of a pair wherever it computes the first. Subqueries stay as they are.
    pub fn replacing(&self, pairs: &[(Expr, Expr)]) -> Expr {
        match (
            self.place_among(pairs.iter().map(|pair| &pair.0)).map(|at| &pairs[at]),
            self.as_apply(),
        ) {
            (Some((_, new)), _) => Expr { kind: new.kind.clone(), ..*self },
            (None, Some((op, operands))) => {
                let operands = operands.iter().map(|operand| operand.replacing(pairs)).collect();
                Expr { kind: Expr::apply(op.clone(), operands, self.ty).kind, ..*self }
            }
            (None, None) => self.clone(),
        }
    }

    /// Equal expressions may differ in these, by a cast that costs nothing or by COLLATE.
    pub fn has_traits_of(&self, other: &Expr) -> bool {
        (self.ty, self.collation) == (other.ty, other.collation)
    }

    /// That of an equal one, and of one with the same traits if there is any.
    pub fn place_among<'e>(&self, others: impl Iterator<Item = &'e Expr>) -> Option<usize> {
        let equal = others.enumerate().filter(|(_, other)| *other == self);
        equal.min_by_key(|(_, other)| !self.has_traits_of(other)).map(|(place, _)| place)
    }

    /// The slots that it reads and does not fill itself.
    pub fn slots(&self) -> SlotSet {
        let mut slots = SlotSet::new();
        self.add_slots(&mut slots);
        slots
    }

    pub fn add_slots(&self, slots: &mut SlotSet) {
        self.any_slot(&mut |slot| {
            slots.insert(slot);
            false
        });
    }

    pub fn reads_any(&self, slots: &SlotSet) -> bool {
        !slots.is_empty() && self.any_slot(&mut |slot| slots.contains(&slot))
    }

    pub fn any_subquery(&self, test: &dyn Fn(&Subquery) -> bool) -> bool {
        match self.as_apply() {
            Some((Op::Subquery(subquery), _)) => test(subquery),
            Some((_, operands)) => operands.iter().any(|operand| operand.any_subquery(test)),
            None => false,
        }
    }

    fn any_slot(&self, test: &mut dyn FnMut(Slot) -> bool) -> bool {
        match (&self.kind, self.as_apply()) {
            (Kind::Slot(slot), _) => test(*slot),
            (_, Some((Op::Subquery(subquery), _))) => subquery.free.iter().any(|&slot| test(slot)),
            (_, Some((Op::Let(own), operands))) => operands
                .iter()
                .any(|operand| operand.any_slot(&mut |slot| slot != *own && test(slot))),
            (_, Some((_, operands))) => operands.iter().any(|operand| operand.any_slot(test)),
            (_, None) => false,
        }
    }
}

impl Clone for Expr {
    fn clone(&self) -> Expr {
        checkpoint();
        Expr { kind: self.kind.clone(), ..*self }
    }
}

/// Whether two compute the same thing. Types that share a representation are not told apart, so
/// that a `varchar` column is still that column where it is compared as `text`.
impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        checkpoint();
        match (&self.kind, &other.kind) {
            (Kind::Constant(a), Kind::Constant(b)) => is_identical(a, b),
            (Kind::Parameter(a), Kind::Parameter(b)) => a == b,
            (Kind::Slot(a), Kind::Slot(b)) => a == b,
            (Kind::Apply(a), Kind::Apply(b)) => {
                Arc::ptr_eq(a, b) || (a.size == b.size && a.is_like(b))
            }
            _ => false,
        }
    }
}

impl Application {
    fn is_like(&self, other: &Application) -> bool {
        match ((&self.op, &self.operands[..]), (&other.op, &other.operands[..])) {
            // Each that is bound has a slot of its own.
            ((Op::Let(ours), [value, body]), (Op::Let(theirs), [their_value, their_body])) => {
                let renaming = [(value.in_slot(*theirs), value.in_slot(*ours))];
                value == their_value && *body == their_body.replacing(&renaming)
            }
            (ours, theirs) => ours == theirs,
        }
    }
}

/// Stricter than equality: 1.0 and 1.00 are equal, but are not shown alike.
pub fn is_identical(a: &Value, b: &Value) -> bool {
    use Value::*;
    a == b
        && (matches!(a, Null | Bool(_) | Int(_) | Text(_) | Uuid(_) | Date(_) | Timestamp(_))
            || rookery_runtime::format::encode(a) == rookery_runtime::format::encode(b))
}
