//! Calls of a tenant's own functions and procedures, and of its extensions'.
//!
//! One that returns a set gives an array of its rows, which `unnest` then takes apart.

use std::sync::Arc;

use rookery_function::{
    Choice, Signature, Volatility, choose_named, extension, instantiate, prevailing_signatures,
    quote_identifier, signatures_named,
};
use rookery_syntax::ast::{CallStmt, FuncCall};
use rookery_value::cast::CastContext;
use rookery_value::{Error, Result, SqlState, Type, Typmod};

use super::call::refuse_aggregate_syntax;
use super::coerce::array_of;
use super::{Binder, Clause, Located, Usage};
use crate::catalog::{DeclaredType, Oid, ParameterMode, Routine, RoutineParameter, UNRECORDED};
use crate::expr::{Effect, Expr, Op};
use crate::routine::Invocation;
use crate::system::{Field, Names};
use crate::tree;

/// The types of a call's arguments, and that of its result.
type Typing = (Vec<Type>, Type);

enum Overload {
    BuiltIn(&'static Signature),
    Own(Arc<Routine>, Signature),
}

impl Overload {
    fn is_own_that_takes(&self, ty: Type) -> bool {
        // What a procedure gives back goes into its variable by position.
        let takes = |it: &RoutineParameter| it.ty.concrete() == Some(ty) && !it.mode.is_output();
        matches!(self, Overload::Own(own, _) if own.inputs().any(takes))
    }
}

impl AsRef<Signature> for Overload {
    fn as_ref(&self) -> &Signature {
        match self {
            Overload::BuiltIn(signature) => signature,
            Overload::Own(_, signature) => signature,
        }
    }
}

/// The defaults that a call takes, as further arguments. Once one has a name, the rest need theirs.
fn omitted(routine: &Routine, choice: &Choice<'_, Overload>, by_name: bool) -> Option<Vec<String>> {
    let parameters = routine.parameters.iter().filter(|it| routine.takes_argument(it));
    let left_out = parameters.enumerate().filter(|(at, _)| !choice.positions.contains(at));
    let spelled = left_out.map(|(_, parameter)| {
        let ty = instantiate(parameter.ty.pattern(), Type::Unknown, choice.element).ok()?;
        let mut text = parameter.default.clone()?;
        if parameter.ty.is_polymorphic() {
            text = format!("({text})::{}", ty.format(Typmod::NONE));
        }
        if by_name {
            let name = Some(&*parameter.name).filter(|it| !it.is_empty())?;
            text = format!("{} => {text}", quote_identifier(name));
        }
        Some(if parameter.mode == ParameterMode::Variadic {
            format!("VARIADIC {text}")
        } else {
            text
        })
    });
    spelled.collect()
}

impl Binder<'_> {
    pub fn procedure_call(&mut self, call: &CallStmt) -> Result<Expr> {
        let node = tree::given(call.funccall.as_deref())?;
        let found = self.in_clause(Clause::Values, |binder| binder.routine_call(node, true));
        let missing = || {
            let message =
                format!("procedure {} does not exist", tree::names(&node.funcname).join("."));
            Error::new(SqlState::UNDEFINED_FUNCTION, message)
        };
        found.and_then(|found| found.ok_or_else(missing)).at(node.location)
    }

    /// `None` if the call is not of one of the tenant's own.
    pub(super) fn routine_call(
        &mut self,
        node: &FuncCall,
        is_procedure: bool,
    ) -> Result<Option<Expr>> {
        let path = super::own_names::as_written(tree::names(&node.funcname));
        let mut overloads = self.overloads(&path, !node.func_variadic);
        let is_aggregate =
            |it: &Overload| matches!(it, Overload::Own(own, _) if own.aggregation.is_some());
        if node.over.is_some() || node.agg_within_group {
            overloads.retain(|it| is_aggregate(it) || matches!(it, Overload::BuiltIn(_)));
        }
        if !overloads.iter().any(|it| matches!(it, Overload::Own(..))) {
            return Ok(None);
        }
        let without_defaults = self.overloads(&path, !node.func_variadic);
        for overload in &mut overloads {
            if let Overload::Own(routine, signature) = overload
                && node.args.len() < routine.arguments().count()
            {
                signature.default_types = self.default_types(routine)?;
            }
        }
        let (arguments, names) = self.arguments(&node.args)?;
        let is_taken = |ty| overloads.iter().any(|it| it.is_own_that_takes(ty));
        let types = Vec::from_iter(
            arguments.iter().map(|it| self.type_for_call(&self.learnt(it.clone()), is_taken)),
        );
        let name = path.join(".");
        let choose = |overloads| self.choose_overload(&name, overloads, (&types, &names));
        let present = choose(&overloads[..]);
        let converts_defaults = present.is_err();
        let choice = match self.reconcile(present, choose(&without_defaults[..])) {
            Err(error) if !is_procedure && self.leaves_to_newer(&path, &error) => return Ok(None),
            choice => choice?,
        };
        let Overload::Own(routine, _) = choice.overload else { return Ok(None) };
        if routine.aggregation.is_none() {
            refuse_aggregate_syntax(&name, node)?;
        }
        if routine.is_procedure != is_procedure {
            let (fault, word) = if is_procedure { ("is not", "SELECT") } else { ("is", "CALL") };
            let message =
                format!("{} {fault} a procedure", self.all_names().routine_signature(routine));
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message)
                .with_hint(format!("To call a {}, use {word}.", routine.noun())));
        }
        if routine.result == DeclaredType::TRIGGER {
            let message = "trigger functions can only be called as triggers";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        self.pin_call(routine.oid, node.location);
        let casts =
            types.iter().zip(&choice.arguments).map(|(from, &to)| (*from != to).then_some(to));
        self.note_usage(node.location, || Usage::Call(routine.oid, casts.collect()));
        if converts_defaults && let Some(omitted) = omitted(routine, &choice, !names.is_empty()) {
            self.note_usage(node.location, || Usage::ConvertedDefaults(omitted));
        }
        self.rely_on(routine.uses());
        if let Some(aggregation) = &routine.aggregation {
            self.require_executable(|| Some(routine.oid));
            return self.own_aggregate(node, aggregation, &choice, arguments).map(Some);
        }
        let call = self.invocation(routine, &choice, arguments, !node.func_variadic)?;
        if let Some(body) = self.inlined(&call) {
            return Ok(Some(body));
        }
        self.note_running(routine);
        Ok(Some(call))
    }

    fn choose_overload<'o>(
        &self,
        name: &str,
        overloads: &'o [Overload],
        (types, names): (&[Type], &[&str]),
    ) -> Result<Choice<'o, Overload>> {
        let is_fixed = |it: &&Overload| !matches!(it, Overload::Own(own, _) if own.is_variadic());
        // A built-in one with a parameter that may be left out ties with one that should hide it.
        let is_early = |it: &&Overload| matches!(it, Overload::Own(own, _) if self.is_early(own));
        choose_named(name, overloads, types, names).or_else(|error| {
            choose_named(name, overloads.iter().filter(is_fixed), types, names)
                .or_else(|_| choose_named(name, overloads.iter().filter(is_early), types, names))
                .map_err(|_| error)
        })
    }

    /// Whether the search path has its schema before `pg_catalog`.
    fn is_early(&self, routine: &Routine) -> bool {
        let names = self.all_names();
        let mut early = names.schemas_before_catalog().iter();
        early.any(|it| names.schema_named(it) == Some(routine.schema))
    }

    pub(super) fn note_running(&mut self, routine: &Routine) {
        let is_volatile = routine.volatility == Volatility::Volatile;
        self.effects |= is_volatile;
        self.volatiles += usize::from(is_volatile);
        self.nests.may_write |= is_volatile;
        self.nests.may_read |= routine.volatility == Volatility::Stable;
        self.nests.not_volatile.extend((!is_volatile).then_some(routine.oid));
    }

    /// The tenant's own function that takes just these types, if one is chosen, with what it takes and gives.
    pub fn choose_own(
        &self,
        path: &[&str],
        types: &[Type],
    ) -> Result<Option<(Arc<Routine>, Typing)>> {
        let mut overloads = self.overloads(path, false);
        if overloads.is_empty() {
            return Ok(None);
        }
        overloads.retain(|it| it.as_ref().parameter_types().count() == types.len());
        let choice = match choose_named(&path.join("."), &overloads, types, &[]) {
            Err(error) if self.leaves_to_newer(path, &error) => return Ok(None),
            choice => choice?,
        };
        let Overload::Own(routine, _) = choice.overload else { return Ok(None) };
        Ok(Some((routine.clone(), (choice.arguments, choice.result))))
    }

    /// `value.name` is another way to write `name(value)`, if the value has no such field.
    pub(super) fn refuse_call_as_field(&self, name: &str, ty: Type) -> Result<()> {
        let fits = |it: &&Arc<Routine>| {
            it.arguments()
                .next()
                .is_some_and(|it| it.ty.concrete().is_none_or(|it| it.is_row() == ty.is_row()))
        };
        if self.all_names().routines_at(&[name]).iter().any(fits)
            || rookery_function::resolve_function(name, &[ty]).is_ok()
        {
            return Err(Error::unsupported(format!("calling {name} as if it were a field"))
                .with_hint(format!("Write {name}(...).")));
        }
        Ok(())
    }

    pub fn default_types(&mut self, routine: &Routine) -> Result<Vec<(usize, Type)>> {
        let polymorphic = routine.arguments().enumerate().filter(|it| it.1.ty.is_polymorphic());
        let defaults =
            polymorphic.filter_map(|(position, it)| Some((position, it.default.as_ref()?)));
        let bind = |binder: &mut Self, node: &_| binder.expr(node, Clause::Default);
        defaults
            .map(|(position, sql)| Ok((position, self.stored_expression(sql, None, bind)?.ty)))
            .collect()
    }

    /// Earlier releases took a polymorphic type from the arguments alone, and cast the defaults to it. What they stored must
    /// still bind, and their indexes hold what that gave.
    fn reconcile<'o>(
        &self,
        present: Result<Choice<'o, Overload>>,
        former: Result<Choice<'o, Overload>>,
    ) -> Result<Choice<'o, Overload>> {
        let (is_stored, is_of_index) =
            (self.names().is_of_stored_text(), self.scope().clause == Clause::Index);
        match (&present, &former) {
            (Err(_), Ok(_)) if is_stored => former,
            (Ok(new), Ok(old)) if is_of_index && new.element != old.element => match is_stored {
                true => former,
                false => Err(Error::unsupported(
                    "in an index, a default that decides a polymorphic type",
                )
                .with_hint("Give that argument, in queries too.")),
            },
            _ => present,
        }
    }

    /// The name by which built-in functions are meant too, or else an empty one.
    fn built_in_name<'n>(&self, path: &[&'n str]) -> &'n str {
        match path {
            [name]
                if extension::of_function(name).is_none_or(|it| {
                    it.shares(name) || self.all_names().extension_at(it.name, &[]).is_some()
                }) =>
            {
                name
            }
            [.., schema, name]
                if extension::of_function(name).is_some_and(|it| {
                    self.all_names().extension_at(it.name, &[schema]).is_some()
                }) =>
            {
                name
            }
            _ => "",
        }
    }

    /// A built-in function that may be newer than the tenant's own is tried only if none of those fits.
    fn leaves_to_newer(&self, path: &[&str], refusal: &Error) -> bool {
        let name = self.built_in_name(path);
        refusal.state == SqlState::UNDEFINED_FUNCTION
            && (signatures_named(name).count() > prevailing_signatures(name).count()
                || super::own_names::is_of_syntax(name))
    }

    /// All that a name stands for but the newer built-in ones, unless they are all built in. An earlier one hides a later one like it.
    fn overloads(&self, path: &[&str], spread: bool) -> Vec<Overload> {
        let (name, names) = (self.built_in_name(path), self.all_names());
        let built_in = prevailing_signatures(name).chain(Effect::named(name).map(AsRef::as_ref));
        let mut all = Vec::from_iter(built_in.map(Overload::BuiltIn));
        // A call of `lower` locks no name, unless the tenant has a `lower` too, or may hide it.
        if !all.is_empty()
            && names.schemas_before_catalog().is_empty()
            && (Names { lookups: &UNRECORDED, ..names }).routines_at(path).is_empty()
        {
            return Vec::new();
        }
        for routine in names.routines_at(path) {
            let signature = routine.signature(spread);
            if self.is_early(routine) {
                all.retain(
                    |it| !matches!(it, Overload::BuiltIn(it) if it.takes_the_same(&signature)),
                );
            }
            if !all.iter().any(|earlier| earlier.as_ref().takes_the_same(&signature)) {
                all.push(Overload::Own(routine.clone(), signature));
            }
        }
        if !all.iter().any(|it| matches!(it, Overload::Own(..))) {
            all.clear();
        }
        all
    }

    /// Its operands are in the order of the parameters, with the defaults filled in.
    pub(super) fn invocation<T>(
        &mut self,
        routine: &Arc<Routine>,
        choice: &Choice<'_, T>,
        arguments: Vec<Expr>,
        spread: bool,
    ) -> Result<Expr> {
        let arguments = self.convert_all(arguments, &choice.arguments)?;
        let collation = self.collation_of_call(&arguments)?;
        let (mut types, mut operands, mut fields) = (Vec::new(), Vec::new(), Vec::new());
        for parameter in &routine.parameters {
            let ty = instantiate(parameter.ty.pattern(), Type::Unknown, choice.element)?;
            types.push(ty);
            let collation = collation.filter(|_| parameter.ty.is_polymorphic());
            let field = |name: &str| Field { collation, ..Field::new(name, ty) };
            match &*parameter.name {
                _ if !parameter.mode.is_output() => {}
                "" => fields.push(field(&format!("column{}", fields.len() + 1))),
                name => fields.push(field(name)),
            }
            if !routine.takes_argument(parameter) {
                continue;
            }
            let given =
                arguments.iter().zip(&choice.positions).filter(|it| *it.1 == operands.len());
            let mut given = Vec::from_iter(given.map(|it| it.0.clone()));
            operands.push(match &parameter.default {
                Some(default) if given.is_empty() => {
                    self.stored_expression(default, None, |binder, node| {
                        let default = binder.expr(node, Clause::Default)?;
                        binder.coerce(default, ty, CastContext::Assignment)
                    })?
                }
                _ if spread && parameter.mode == ParameterMode::Variadic => {
                    let item = tree::given(ty.element())?;
                    Expr::apply(Op::Array(item), given, array_of(item)?)
                }
                _ => tree::given(given.pop())?,
            });
        }
        let fields = (fields.len() > usize::from(!routine.is_procedure)).then_some(fields);
        let invocation = Invocation {
            routine: routine.clone(),
            types,
            result: choice.result,
            fields,
            collation,
        };
        Ok(Expr::apply(Op::Routine(Arc::new(invocation)), operands, choice.result))
    }

    pub(super) fn note_extension_call(
        &mut self,
        location: i32,
        name: &str,
        arguments: &[Expr],
        names: &[&str],
    ) {
        if self.mentions.is_none() || extension::of_function(name).is_none() {
            return;
        }
        let types = Vec::from_iter(arguments.iter().map(|it| it.ty));
        if let Ok(call) = rookery_function::resolve_named(name, &types, names) {
            let casts = types
                .iter()
                .zip(call.arguments.iter())
                .map(|(from, &to)| (*from != to).then_some(to));
            let positional = casts.take(types.len() - names.len());
            self.note_usage(location, || {
                Usage::ExtensionCall(name.to_owned(), positional.collect())
            });
        }
    }

    /// Has text that is about to be stored say which function it means.
    fn pin_call(&mut self, entry: Oid, location: i32) {
        self.rely_on([entry]);
        self.note_relative(location, Expr::constant(entry.into(), Type::Void));
    }

    /// The name of the built-in function that is called. One of an extension is in that one's schema.
    pub(super) fn function_name<'n>(&mut self, node: &'n FuncCall) -> Result<&'n str> {
        let path = tree::names(&node.funcname);
        let (&name, qualifier) = tree::given(path.split_last())?;
        let extension = extension::of_function(name);
        let is_core = extension.is_none_or(|it| it.shares(name));
        match qualifier {
            [] if is_core => {
                self.note_usage(node.location, || Usage::BuiltInCall(name.to_owned()));
                Ok(name)
            }
            [.., "pg_catalog"] if is_core => Ok(name),
            ["information_schema"] if name.starts_with("_pg_") => Ok(name),
            _ if let Some(oid) =
                extension.and_then(|it| self.all_names().extension_at(it.name, qualifier)) =>
            {
                if signatures_named(name).next().is_none() && Type::from_name(name).is_none() {
                    return Err(Error::unsupported(format!("the function {name}")));
                }
                self.pin_call(oid, node.location);
                Ok(name)
            }
            _ => {
                let message = format!("function {} does not exist", path.join("."));
                let mut error = Error::new(SqlState::UNDEFINED_FUNCTION, message);
                error.hint = extension.map(|it| format!("The extension \"{}\" has it.", it.name));
                Err(error)
            }
        }
    }
}
