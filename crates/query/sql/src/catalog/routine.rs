//! Functions, procedures, triggers and extensions, as the catalog keeps them from format 6 on.

use std::sync::Arc;

use rookery_function::{Pattern, Signature, Volatility};
use rookery_kv::ColumnId;
use rookery_value::Type;
use serde::{Deserialize, Serialize};

use super::{Catalog, Entry, Formula, Oid, Table, Timing, View, enumeration};

/// A function or a procedure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routine {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub is_procedure: bool,
    pub parameters: Vec<RoutineParameter>,
    pub result: DeclaredType,
    pub returns_set: bool,
    pub language: Language,
    /// As it was written. Its names are looked up when it runs.
    pub body: String,
    pub volatility: Volatility,
    pub is_strict: bool,
    /// The names and values that its SET clauses give while it runs.
    pub settings: Vec<(String, String)>,
    pub is_security_definer: bool,
    /// These are kept only to be shown again.
    pub parallel: char,
    pub cost: Option<String>,
    pub rows: Option<String>,
    pub comment: Option<String>,
    /// From format 8 on. It runs in place of `body`.
    #[serde(skip)]
    pub bound_body: Option<BoundBody>,
    /// From format 14 on. An aggregate has this, and no body.
    #[serde(skip)]
    pub aggregation: Option<Aggregation>,
}

/// How an aggregate is computed. Each function is a tenant's own or a built-in one, by its oid in `pg_proc`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregation {
    /// It takes the state and one row's arguments, and gives the next state.
    pub step: Oid,
    pub state: DeclaredType,
    /// The text of the first state, unless that is NULL.
    pub initial: Option<String>,
    pub finish: Option<Oid>,
    /// FINALFUNC_EXTRA: `finish` also takes a NULL for each argument.
    pub has_extra: bool,
    /// No aggregate of one's own is computed in parts, so this is kept only to be shown again.
    pub combine: Option<Oid>,
}

impl Aggregation {
    /// Those of its functions that are entries of the catalog.
    pub fn own_functions(&self) -> impl Iterator<Item = Oid> + use<> {
        let all = [Some(self.step), self.finish, self.combine].into_iter().flatten();
        all.filter(|&it| crate::system::procedure(it).is_none())
    }
}

/// A body in RETURN or BEGIN ATOMIC, whose names were looked up when it was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundBody {
    /// Each is kept as a view's query is, under the name that the routine had.
    pub statements: Vec<Arc<View>>,
    /// It was written as `RETURN expression`, and is kept as `SELECT expression`.
    pub is_return: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    Plpgsql,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutineParameter {
    /// It may be empty.
    pub name: String,
    pub mode: ParameterMode,
    pub ty: DeclaredType,
    /// An expression, kept as a [`Formula`] is.
    pub default: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    /// A column of RETURNS TABLE.
    Table,
}

/// A type in a function's signature, which may be one that no value has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclaredType {
    Type(Type),
    /// By its oid.
    Pseudo(u32),
}

/// It is a part of its table's entry, so whoever writes the table has it locked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub function: Oid,
    pub arguments: Vec<String>,
    pub is_before: bool,
    pub is_for_rows: bool,
    pub events: Vec<TriggerEvent>,
    /// Those of UPDATE OF.
    pub columns: Vec<ColumnId>,
    /// WHEN. Its columns are qualified by `old` and `new`.
    pub condition: Option<Formula>,
    /// What REFERENCING calls the old rows, and the new.
    pub transition_tables: [Option<String>; 2],
    /// Only a constraint trigger has one.
    pub timing: Option<Timing>,
    /// `pg_trigger.tgenabled`.
    pub enabled: char,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerEvent {
    Insert,
    Delete,
    Update,
    Truncate,
}

/// One of those that are built in, which CREATE EXTENSION has switched on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledExtension {
    pub oid: Oid,
    /// Where its functions and types are found.
    pub schema: Oid,
    pub name: String,
    pub comment: Option<String>,
}

impl Routine {
    /// Whether the two differ in no more than their comments.
    pub(crate) fn acts_as(&self, other: &Routine) -> bool {
        *self == Routine { comment: self.comment.clone(), ..other.clone() }
    }

    /// Stored SQL calls a function in a schema of this name and its oid, which no renaming or search
    /// path changes. For a function of an extension it is the extension's oid.
    pub const PINNED_SCHEMA: &str = "pg_proc_";

    pub fn inputs(&self) -> impl Iterator<Item = &RoutineParameter> {
        self.parameters.iter().filter(|it| it.mode.is_input())
    }

    pub fn outputs(&self) -> impl Iterator<Item = &RoutineParameter> {
        self.parameters.iter().filter(|it| it.mode.is_output())
    }

    /// A call of a procedure has arguments for its outputs too.
    pub fn takes_argument(&self, parameter: &RoutineParameter) -> bool {
        self.is_procedure || parameter.mode.is_input()
    }

    pub fn arguments(&self) -> impl Iterator<Item = &RoutineParameter> {
        self.parameters.iter().filter(|it| self.takes_argument(it))
    }

    pub fn has_inputs(&self, types: impl IntoIterator<Item = DeclaredType>) -> bool {
        self.inputs().map(|it| it.ty).eq(types)
    }

    pub fn noun(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }

    /// The tenant's own functions that compute it, if it is an aggregate.
    pub fn parts(&self) -> impl Iterator<Item = Oid> {
        self.aggregation.iter().flat_map(Aggregation::own_functions)
    }

    /// Those of its parameters, its result and its state.
    pub fn types(&self) -> impl Iterator<Item = DeclaredType> {
        let state = self.aggregation.as_ref().map(|it| it.state);
        self.parameters.iter().map(|it| it.ty).chain([self.result]).chain(state)
    }

    pub fn is_variadic(&self) -> bool {
        self.parameters.iter().any(|it| it.mode == ParameterMode::Variadic)
    }

    /// With `spread`, a variadic parameter is given its items and not an array.
    pub fn signature(&self, spread: bool) -> Signature {
        let parameters = self.arguments().map(|it| {
            let ty = if spread && it.mode == ParameterMode::Variadic { it.ty.item() } else { None };
            (&*it.name, ty.unwrap_or(it.ty).pattern(), it.default.is_some())
        });
        Signature::declared(parameters, spread && self.is_variadic(), self.result.pattern())
    }

    /// The tenant's own types and functions that its signature names.
    pub fn uses(&self) -> impl Iterator<Item = Oid> {
        let defaults = self.parameters.iter().filter_map(|it| it.default.as_deref());
        (self.types().filter_map(|ty| ty.concrete()?.definition().map(Oid)))
            .chain(defaults.flat_map(enumeration::named_in))
            .chain(self.parts())
    }
}

impl Language {
    /// Each with its oid in `pg_language`, and its name.
    pub const ALL: [(Language, u32, &str); 2] =
        [(Language::Sql, 14, "sql"), (Language::Plpgsql, 13560, "plpgsql")];
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        !matches!(self, ParameterMode::Out | ParameterMode::Table)
    }

    pub fn is_output(self) -> bool {
        !matches!(self, ParameterMode::In | ParameterMode::Variadic)
    }
}

impl DeclaredType {
    pub const ANY: DeclaredType = DeclaredType::Pseudo(2276);
    pub const ARRAY: DeclaredType = DeclaredType::Pseudo(2277);
    pub const ENUM: DeclaredType = DeclaredType::Pseudo(3500);
    pub const CSTRING: DeclaredType = DeclaredType::Pseudo(2275);
    pub const INTERNAL: DeclaredType = DeclaredType::Pseudo(2281);
    pub const TRIGGER: DeclaredType = DeclaredType::Pseudo(2279);
    pub const VOID: DeclaredType = DeclaredType::Type(Type::Void);
    pub const RECORD: DeclaredType = DeclaredType::Type(Type::Record);
    pub const PSEUDO_TYPES: [(u32, &str); 10] = [
        (2275, "cstring"),
        (2276, "any"),
        (2277, "anyarray"),
        (2279, "trigger"),
        (2281, "internal"),
        (2283, "anyelement"),
        (2776, "anynonarray"),
        (3500, "anyenum"),
        (5077, "anycompatible"),
        (5078, "anycompatiblearray"),
    ];

    pub fn pseudo(oid: Oid) -> Option<DeclaredType> {
        Self::PSEUDO_TYPES.iter().any(|it| it.0 == oid.0).then_some(DeclaredType::Pseudo(oid.0))
    }

    pub fn pseudo_named(name: &str) -> Option<DeclaredType> {
        Self::PSEUDO_TYPES.iter().find(|it| it.1 == name).map(|it| DeclaredType::Pseudo(it.0))
    }

    pub fn oid(self) -> u32 {
        match self {
            DeclaredType::Type(ty) => ty.oid(),
            DeclaredType::Pseudo(oid) => oid,
        }
    }

    pub fn concrete(self) -> Option<Type> {
        if let DeclaredType::Type(ty) = self { Some(ty) } else { None }
    }

    pub fn name(self) -> String {
        match self {
            DeclaredType::Type(ty) => ty.to_string(),
            DeclaredType::ANY => "\"any\"".into(),
            DeclaredType::Pseudo(oid) => {
                Self::PSEUDO_TYPES.iter().find(|it| it.0 == oid).map_or("???", |it| it.1).into()
            }
        }
    }

    pub fn pattern(self) -> Pattern {
        let pattern =
            self.concrete().map(Pattern::Exactly).or_else(|| Pattern::named(&self.name()));
        pattern.unwrap_or(Pattern::Exactly(Type::Void))
    }

    pub fn is_polymorphic(self) -> bool {
        !matches!(self.pattern(), Pattern::Exactly(_))
    }

    /// That of its items, if it is an array.
    pub fn item(self) -> Option<DeclaredType> {
        match self.pattern() {
            Pattern::Exactly(ty) => ty.element().map(DeclaredType::Type),
            Pattern::Array => DeclaredType::pseudo_named("anyelement"),
            Pattern::CompatibleArray => DeclaredType::pseudo_named("anycompatible"),
            _ => None,
        }
    }
}

impl Trigger {
    /// Its function, and the types and functions of its condition.
    pub fn uses(&self) -> impl Iterator<Item = Oid> {
        let own = crate::routine::built_in::built_in_trigger(self.function)
            .is_none()
            .then_some(self.function);
        self.condition.iter().flat_map(Formula::enumerations).chain(own)
    }

    pub fn columns_named(&self) -> impl Iterator<Item = ColumnId> {
        self.columns.iter().chain(self.condition.iter().flat_map(|it| &it.columns)).copied()
    }
}

impl TriggerEvent {
    /// Each with its bit in `pg_trigger.tgtype`, and its name.
    pub const ALL: [(TriggerEvent, i32, &str); 4] = [
        (TriggerEvent::Insert, 4, "INSERT"),
        (TriggerEvent::Delete, 8, "DELETE"),
        (TriggerEvent::Update, 16, "UPDATE"),
        (TriggerEvent::Truncate, 32, "TRUNCATE"),
    ];

    pub fn name(self) -> &'static str {
        TriggerEvent::ALL[self as usize].2
    }
}

impl Catalog {
    pub fn routines(&self) -> impl Iterator<Item = &Arc<Routine>> {
        self.routines.values().flatten().filter_map(|&oid| self.routine(oid))
    }

    pub fn routine(&self, oid: Oid) -> Option<&Arc<Routine>> {
        if let Entry::Routine(routine) = self.entry(oid)? { Some(routine) } else { None }
    }

    pub fn trigger(&self, oid: Oid) -> Option<(&Arc<Table>, &Trigger)> {
        let table = self.table(*self.holders.get(&oid)?);
        Some((table, table.triggers.iter().find(|trigger| trigger.oid == oid)?))
    }

    pub fn extensions(&self) -> impl Iterator<Item = &Arc<InstalledExtension>> {
        self.extensions.values().filter_map(|&oid| self.extension(oid))
    }

    pub fn extension(&self, oid: Oid) -> Option<&Arc<InstalledExtension>> {
        if let Entry::Extension(extension) = self.entry(oid)? { Some(extension) } else { None }
    }
}
