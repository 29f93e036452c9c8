//! CREATE AGGREGATE. An aggregate is a routine, and is altered and dropped as those are.

use rookery_function::{Pattern, Volatility, resolve_function};
use rookery_runtime::format::Format;
use rookery_syntax::ast::{self, NodeEnum};
use rookery_value::{Error, Result, Settings, SqlState, Type, cast, text};

use super::editor::Editor;
use super::routine::{blank, invalid};
use crate::catalog::{
    Aggregation, DeclaredType, Oid, ParameterMode, Routine, RoutineParameter, privilege,
};
use crate::system::PROCEDURES;
use crate::tree::{self, each};

/// One of the functions that an aggregate names.
struct Part {
    oid: Oid,
    result: DeclaredType,
    is_strict: bool,
}

/// The grammar reads the name of a function as it does that of a type.
fn name_in(option: &ast::DefElem) -> Result<ast::TypeName> {
    match tree::inner(&option.arg) {
        Some(NodeEnum::TypeName(name)) => Ok(name.clone()),
        Some(NodeEnum::String(_)) => {
            let names = Vec::from_iter(option.arg.as_deref().cloned());
            Ok(ast::TypeName { names, location: -1, ..Default::default() })
        }
        _ => Err(Error::new(
            SqlState::SYNTAX_ERROR,
            format!("argument of {} must be a name", option.defname),
        )),
    }
}

fn word_in(option: &ast::DefElem) -> Result<String> {
    tree::option_text(option).map_or_else(|| Ok(tree::names(&name_in(option)?.names).join(".")), Ok)
}

/// A strict step without an initial value takes the first input for its state.
pub fn require_first_state(input: Option<DeclaredType>, state: DeclaredType) -> Result<()> {
    if !input.is_some_and(|it| passes_for(it, state)) {
        return invalid(
            "must not omit initial value when transition function is strict and transition type is not compatible with input type",
        );
    }
    Ok(())
}

fn admit_options(options: &[&ast::DefElem], is_old_style: bool, new: &mut Routine) -> Result<()> {
    for option in options {
        match (&*option.defname, word_in(option).unwrap_or_default().as_str()) {
            (
                "sfunc" | "stype" | "initcond" | "finalfunc" | "finalfunc_extra" | "combinefunc",
                _,
            )
            | ("finalfunc_modify", "read_only") => {}
            ("basetype", _) if is_old_style => {}
            ("parallel", mode @ ("safe" | "restricted" | "unsafe")) => {
                new.parallel = tree::given(mode.chars().next())?
            }
            (other, _) => {
                return Err(Error::unsupported(format!(
                    "an aggregate with {}",
                    other.to_uppercase()
                )));
            }
        }
    }
    Ok(())
}

impl Editor<'_, '_> {
    pub fn create_aggregate(&mut self, create: &ast::DefineStmt) -> Result<()> {
        self.names().require_format(Format::FOURTEEN, "CREATE AGGREGATE")?;
        let name = tree::range_var(&tree::names(&create.defnames))?;
        let mut new = Routine {
            volatility: Volatility::Immutable,
            ..blank(self.home_of(&name)?, &name.relname)
        };
        let options = Vec::from_iter(each!(DefElem in create.definition).map(|it| &**it));
        let option = |name: &str| options.iter().rfind(|it| it.defname == name).copied();
        admit_options(&options, create.oldstyle, &mut new)?;
        let required = |name| {
            option(name).map_or_else(|| invalid(format!("aggregate {name} must be specified")), Ok)
        };
        let state = self.declared_type(&name_in(required("stype")?)?)?;
        new.parameters = match create.oldstyle {
            true => self.base_parameter(required("basetype")?)?,
            false => self.aggregated_parameters(&create.args)?,
        };
        let inputs = Vec::from_iter(new.inputs().map(|it| it.ty));
        if state.is_polymorphic() && !inputs.iter().any(|it| it.is_polymorphic()) {
            return invalid("cannot determine transition data type");
        }
        if matches!(state, DeclaredType::TRIGGER | DeclaredType::RECORD | DeclaredType::VOID) {
            return invalid(format!("aggregate transition data type cannot be {}", state.name()));
        }
        let initial = option("initcond").map(word_in).transpose()?;
        if let (Some(initial), Some(ty)) = (&initial, state.concrete()) {
            let settings = Settings::default();
            self.catalog.complete(text::parse(initial, ty, &settings)?, ty, &settings)?;
        }
        let all = [&[state], &inputs[..]].concat();
        let step = self.state_function(required("sfunc")?, &all)?;
        if step.is_strict && initial.is_none() {
            require_first_state(inputs.first().copied(), state)?;
        }
        let has_extra = option("finalfunc_extra").map_or(Ok(false), tree::option_flag)?;
        let finish = option("finalfunc")
            .map(|it| self.aggregate_part(it, if has_extra { &all } else { &all[..1] }));
        let finish = finish.transpose()?;
        if has_extra && finish.as_ref().is_some_and(|it| it.is_strict) {
            return invalid("final function with extra arguments must not be declared STRICT");
        }
        let combine =
            option("combinefunc").map(|it| self.state_function(it, &[state; 2])).transpose()?;
        new.result = finish.as_ref().map_or(state, |it| it.result);
        let [finish, combine] = [finish, combine].map(|it| it.map(|it| it.oid));
        new.aggregation =
            Some(Aggregation { step: step.oid, state, initial, finish, has_extra, combine });
        self.add_routine(new, create.replace).map(drop)
    }

    /// That of the old syntax, in which `any` stands for none.
    fn base_parameter(&self, option: &ast::DefElem) -> Result<Vec<RoutineParameter>> {
        if word_in(option)?.eq_ignore_ascii_case("any") {
            return Ok(Vec::new());
        }
        let ty = self.declared_type(&name_in(option)?)?;
        Ok(vec![RoutineParameter {
            name: String::new(),
            mode: ParameterMode::In,
            ty,
            default: None,
        }])
    }

    /// The grammar gives their list, and how many come before ORDER BY.
    fn aggregated_parameters(&mut self, written: &[ast::Node]) -> Result<Vec<RoutineParameter>> {
        if each!(Integer in written).any(|direct| direct.ival >= 0) {
            return Err(Error::unsupported("an ordered-set aggregate of one's own"));
        }
        let list = each!(List in written).flat_map(|list| each!(FunctionParameter in list.items));
        let parameters = list.map(|it| self.parameter(it)).collect::<Result<Vec<_>>>()?;
        if parameters.iter().any(|it| it.mode != ParameterMode::In) {
            return Err(Error::unsupported("a VARIADIC aggregate of one's own"));
        }
        Ok(parameters)
    }

    /// A part that gives another state, like the one that it takes first.
    fn state_function(&self, option: &ast::DefElem, types: &[DeclaredType]) -> Result<Part> {
        let part = self.aggregate_part(option, types)?;
        if part.result != types[0] {
            let message =
                format!("return type of function {} is not {}", word_in(option)?, types[0].name());
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(part)
    }

    /// It is chosen as for a call. A type that no function names stands in for a polymorphic one.
    fn aggregate_part(&self, option: &ast::DefElem, declared: &[DeclaredType]) -> Result<Part> {
        const STAND_IN: Type = Type::Enum(0);
        let is_array =
            |ty: &DeclaredType| matches!(ty.pattern(), Pattern::Array | Pattern::CompatibleArray);
        let stand_in = |ty: &DeclaredType| {
            ty.concrete().or(STAND_IN.array().filter(|_| is_array(ty))).unwrap_or(STAND_IN)
        };
        let types = Vec::from_iter(declared.iter().map(stand_in));
        let name = name_in(option)?;
        let path = tree::names(&name.names);
        let (oid, is_strict, arguments, result) = match self.binder().choose_own(&path, &types)? {
            Some((own, _))
                if own.aggregation.is_some()
                    || own.is_procedure
                    || own.returns_set
                    || own.is_variadic() =>
            {
                return Err(Error::new(
                    SqlState::DATATYPE_MISMATCH,
                    format!("{} is no plain function", own.name),
                ));
            }
            Some((own, (arguments, result))) => {
                self.catalog.require(self.role, own.oid, privilege::EXECUTE)?;
                (own.oid, own.is_strict, arguments, result)
            }
            None => {
                let call = match path[..] {
                    [name] | ["pg_catalog", name]
                        if rookery_function::extension::of_function(name).is_none() =>
                    {
                        resolve_function(name, &types)?
                    }
                    _ => {
                        return Err(Error::new(
                            SqlState::UNDEFINED_FUNCTION,
                            format!("function {} does not exist", path.join(".")),
                        ));
                    }
                };
                let is_plain = call.kind() == rookery_function::Kind::Scalar
                    && !call.name().starts_with("_pg_");
                let shown = PROCEDURES.iter().find(|it| is_plain && it.name == call.name());
                let shown = shown.ok_or_else(|| {
                    Error::unsupported(format!("{} as a part of an aggregate", call.name()))
                })?;
                (shown.oid, call.is_strict(), call.arguments, call.result)
            }
        };
        if !types.iter().zip(&arguments).all(|(&from, &to)| is_alike(from, to)) {
            let message = format!("function {} requires run-time type coercion", path.join("."));
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let polymorphic = || declared.iter().copied().filter(|it| it.is_polymorphic());
        let result = match result.element().unwrap_or(result) {
            STAND_IN if result.is_array() => {
                polymorphic().find(is_array).unwrap_or(DeclaredType::ARRAY)
            }
            STAND_IN => tree::given(
                polymorphic().find(|it| !is_array(it)).or_else(|| polymorphic().next()?.item()),
            )?,
            _ => DeclaredType::Type(result),
        };
        Ok(Part { oid, result, is_strict })
    }
}

fn passes_for(one: DeclaredType, other: DeclaredType) -> bool {
    one == other
        || one.concrete().zip(other.concrete()).is_some_and(|(from, to)| is_alike(from, to))
}

/// Whether PostgreSQL holds the values of both in the same bytes.
fn is_alike(from: Type, to: Type) -> bool {
    cast::is_relabel(from, to) && from.length() == to.length()
}
