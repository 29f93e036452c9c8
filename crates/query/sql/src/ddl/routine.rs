//! CREATE and ALTER of functions and procedures, and DO.

use std::sync::Arc;

use rookery_function::Volatility;
use rookery_syntax::ast::{self, FunctionParameterMode, Node, NodeEnum, ObjectType};
use rookery_syntax::{Class, Setting};
use rookery_value::cast::{self, CastContext};
use rookery_value::{Error, Result, SqlState, Type, Typmod};

use super::dependency::Object;
use super::editor::Editor;
use crate::Context;
use crate::bind::Clause;
use crate::catalog::{
    DeclaredType, Entry, Form, Language, Oid, ParameterMode, Routine, RoutineParameter,
};
use crate::routine::Invocation;
use crate::tree::{self, each};

const PARAMETERS_MAX: usize = 100;

pub(super) fn invalid<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::INVALID_FUNCTION_DEFINITION, message))
}

/// One that takes nothing and gives nothing, and that is not in the catalog.
pub(super) fn blank(schema: Oid, name: &str) -> Routine {
    Routine {
        oid: Oid::HEAD,
        schema,
        name: name.to_owned(),
        is_procedure: false,
        parameters: Vec::new(),
        result: DeclaredType::VOID,
        returns_set: false,
        language: Language::Plpgsql,
        body: String::new(),
        volatility: Volatility::Volatile,
        is_strict: false,
        settings: Vec::new(),
        is_security_definer: false,
        parallel: 'u',
        cost: None,
        rows: None,
        comment: None,
        bound_body: None,
        aggregation: None,
    }
}

fn language(option: &ast::DefElem) -> Result<Language> {
    let name = tree::option_text(option).unwrap_or_default();
    match Language::ALL.iter().find(|it| it.2 == name) {
        Some(found) => Ok(found.0),
        None if matches!(&*name, "c" | "internal") || name.starts_with("pl") => {
            Err(Error::unsupported(format!("the language {name}")))
        }
        None => Err(Error::new(
            SqlState::UNDEFINED_OBJECT,
            format!("language \"{name}\" does not exist"),
        )),
    }
}

pub async fn run_block(context: &mut Context<'_>, block: &ast::DoStmt) -> Result<()> {
    let mut routine = blank(Oid::HEAD, "inline_code_block");
    for option in tree::distinct_options(&block.args)? {
        match &*option.defname {
            "as" => routine.body = tree::option_text(option).unwrap_or_default(),
            _ if language(option)? == Language::Sql => {
                return Err(Error::unsupported("DO in the language sql"));
            }
            _ => {}
        }
    }
    let routine = Arc::new(routine);
    super::body::admit_returns(&routine, &*context.generation().program(&routine)?)?;
    let call = Invocation {
        routine,
        types: Vec::new(),
        result: Type::Void,
        fields: None,
        collation: None,
    };
    call.run(Vec::new(), context, None).await.map(drop)
}

impl Editor<'_, '_> {
    /// `text` is that of the statement.
    pub fn create_routine(&mut self, create: &ast::CreateFunctionStmt, text: &str) -> Result<()> {
        let name = tree::range_var(&tree::names(&create.funcname))?;
        let mut new = Routine {
            is_procedure: create.is_procedure,
            ..blank(self.home_of(&name)?, &name.relname)
        };
        let has = |name| each!(DefElem in create.options).any(|it| it.defname == name);
        match (create.sql_body.is_some(), has("as")) {
            (true, true) => return invalid("duplicate function body specified"),
            (true, false) => {
                (new.language, new.body) =
                    (Language::Sql, tree::given(rookery_syntax::unquoted_body(text))?)
            }
            _ if !has("language") => return invalid("no language specified"),
            (false, false) => return invalid("no function body specified"),
            (false, true) => {}
        }
        for parameter in each!(FunctionParameter in create.parameters) {
            let parameter = self.parameter(parameter)?;
            admit_parameter(&new, &parameter)?;
            new.parameters.push(parameter);
        }
        self.set_result(&mut new, create.return_type.as_ref())?;
        self.set_options(&mut new, &create.options)?;
        if create.sql_body.is_some() && new.language != Language::Sql {
            return invalid("inline SQL function body only valid for language SQL");
        }
        if create.sql_body.is_some() {
            new.bound_body = Some(self.bind_body(
                &new,
                matches!(tree::inner(&create.sql_body), Some(NodeEnum::ReturnStmt(_))),
            )?);
        }
        let new = self.add_routine(new, create.replace)?;
        self.check_body(&new)
    }

    pub(super) fn add_routine(
        &mut self,
        mut new: Routine,
        may_replace: bool,
    ) -> Result<Arc<Routine>> {
        match self.rival_of(&new) {
            Some(old) if may_replace => {
                self.admit_replacement(&old, &new)?;
                (new.oid, new.comment) = (old.oid, old.comment.clone());
            }
            Some(_) => return Err(duplicate(&new)),
            None => new.oid = self.catalog.new_oid()?,
        }
        let new = Arc::new(new);
        self.catalog.put(Entry::Routine(new.clone()));
        Ok(new)
    }

    fn rival_of(&self, new: &Routine) -> Option<Arc<Routine>> {
        let mut overloads =
            self.catalog.routines_in(new.schema, &new.name, self.lookups()).into_iter();
        overloads.find(|it| it.has_inputs(new.inputs().map(|it| it.ty))).cloned()
    }

    pub(super) fn declared_type(&self, name: &ast::TypeName) -> Result<DeclaredType> {
        let path = tree::names(&name.names);
        if let (true, [relation @ .., column]) = (name.pct_type, &path[..]) {
            let relation = self.find(&tree::range_var(relation)?)?;
            let fields = self.catalog.fields(Type::Row(relation.oid().0)).unwrap_or_default();
            let found = fields.iter().find(|field| field.name == *column).ok_or_else(|| {
                let message = format!(
                    "column \"{column}\" of relation \"{}\" does not exist",
                    relation.name()
                );
                Error::new(SqlState::UNDEFINED_COLUMN, message)
            })?;
            if found.domain.is_some() {
                return Err(Error::unsupported(
                    "%TYPE of a column of a domain, as the type of a function's argument or result",
                )
                .with_hint("Name the type beneath the domain."));
            }
            return Ok(DeclaredType::Type(found.ty));
        }
        if let [own] | ["pg_catalog", own] = path[..]
            && let Some(pseudo) = DeclaredType::pseudo_named(own)
            && (pseudo.is_polymorphic() || pseudo == DeclaredType::TRIGGER)
            && name.array_bounds.is_empty()
        {
            return Ok(pseudo);
        }
        let (ty, _) = self.binder().type_name(&ast::TypeName { setof: false, ..name.clone() })?;
        Ok(DeclaredType::Type(ty))
    }

    pub(super) fn parameter(
        &mut self,
        parameter: &ast::FunctionParameter,
    ) -> Result<RoutineParameter> {
        let ty = self.declared_type(tree::given(parameter.arg_type.as_ref())?)?;
        let mut default = None;
        if let Some(node) = parameter.defexpr.as_deref() {
            let mut binder = self.binder();
            let expr = binder.expr(node, Clause::Default)?;
            if let Some(ty) = ty.concrete() {
                if !cast::allowed(expr.ty, ty, CastContext::Assignment) {
                    let message =
                        format!("argument of DEFAULT must be type {ty}, not type {}", expr.ty);
                    return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
                }
                binder.coerce(expr, ty, CastContext::Assignment)?;
            }
            let form =
                Form::Expression(None, (ty.concrete().unwrap_or(Type::Unknown), Typmod::NONE));
            default = Some(self.stored_expression(node, &form)?);
        }
        Ok(RoutineParameter { name: parameter.name.clone(), mode: mode_of(parameter), ty, default })
    }

    fn set_result(&self, new: &mut Routine, written: Option<&ast::TypeName>) -> Result<()> {
        let implied = match Vec::from_iter(new.outputs())[..] {
            [] => None,
            [only] if !new.is_procedure => Some(only.ty),
            _ => Some(DeclaredType::RECORD),
        };
        new.returns_set = written.is_some_and(|it| it.setof);
        new.result = match (written.map(|it| self.declared_type(it)).transpose()?, implied) {
            (Some(written), Some(implied)) if written != implied => {
                return invalid(format!(
                    "function result type must be {} because of OUT parameters",
                    implied.name()
                ));
            }
            (Some(ty), _) | (_, Some(ty)) => ty,
            (None, None) if new.is_procedure => DeclaredType::VOID,
            (None, None) => return invalid("function result type must be specified"),
        };
        let gives_any =
            new.outputs().map(|it| it.ty).chain([new.result]).any(DeclaredType::is_polymorphic);
        if gives_any && !new.inputs().any(|it| it.ty.is_polymorphic()) {
            return invalid("cannot determine result data type");
        }
        let types = || {
            new.parameters
                .iter()
                .map(|it| it.ty)
                .chain([new.result])
                .filter(|ty| ty.is_polymorphic())
        };
        let is_compatible = |ty: DeclaredType| ty.name().contains("compatible");
        if types().any(is_compatible) && !types().all(is_compatible) {
            return Err(Error::unsupported("a function with both anyelement and anycompatible"));
        }
        if new.result == DeclaredType::TRIGGER && (!new.parameters.is_empty() || new.returns_set) {
            return invalid("trigger functions cannot have declared arguments");
        }
        Ok(())
    }

    pub(super) fn set_options(&self, routine: &mut Routine, options: &[Node]) -> Result<()> {
        let is_set =
            |node: &&Node| matches!(&node.node, Some(NodeEnum::DefElem(it)) if it.defname == "set");
        tree::distinct_options(&Vec::from_iter(options.iter().filter(|it| !is_set(it)).cloned()))?;
        for option in each!(DefElem in options) {
            let text = tree::option_text(option).unwrap_or_default();
            let refuse = |message| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
            match (&*option.defname, tree::inner(&option.arg)) {
                ("as", _) => {
                    routine.body = tree::dotted(tree::given(option.arg.as_deref())?).concat()
                }
                ("language", _) => routine.language = language(option)?,
                ("security", _) => routine.is_security_definer = tree::option_flag(option)?,
                ("set", Some(NodeEnum::VariableSetStmt(set))) => {
                    self.configure(&mut routine.settings, set)?
                }
                _ if routine.is_procedure => {
                    return invalid("invalid attribute in procedure definition");
                }
                ("strict", _) => routine.is_strict = tree::option_flag(option)?,
                ("leakproof", _) if tree::option_flag(option)? => {
                    return Err(Error::new(
                        SqlState::INSUFFICIENT_PRIVILEGE,
                        "only superuser can define a leakproof function",
                    ));
                }
                ("leakproof", _) => {}
                ("volatility", _) if text == "immutable" => {
                    routine.volatility = Volatility::Immutable
                }
                ("volatility", _) if text == "stable" => routine.volatility = Volatility::Stable,
                ("volatility", _) => routine.volatility = Volatility::Volatile,
                ("parallel", _) if matches!(&*text, "safe" | "restricted" | "unsafe") => {
                    routine.parallel = tree::given(text.chars().next())?;
                }
                ("parallel", _) => {
                    return refuse("parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
                }
                ("cost" | "rows", _) if !text.parse().is_ok_and(|it: f32| it > 0.0) => {
                    return refuse("COST and ROWS must be positive");
                }
                ("cost", _) => routine.cost = Some(text),
                ("rows", _) if routine.returns_set => routine.rows = Some(text),
                ("rows", _) => {
                    return refuse("ROWS is not applicable when function does not return a set");
                }
                (other, _) => {
                    return Err(Error::unsupported(format!(
                        "a function with {}",
                        other.to_uppercase()
                    )));
                }
            }
        }
        Ok(())
    }

    fn configure(
        &self,
        settings: &mut Vec<(String, String)>,
        set: &ast::VariableSetStmt,
    ) -> Result<()> {
        let (session, name) = (&*self.context.session, set.name.to_ascii_lowercase());
        let value = match rookery_syntax::classify_set(set) {
            Class::Set { setting: Setting::Values { values, .. }, .. } => {
                Some(session.setting_value(&name, &values)?)
            }
            _ if set.kind() == ast::VariableSetKind::VarSetCurrent => session.setting(&name),
            Class::Set { setting: Setting::Default(_) | Setting::Reset(_), .. } => None,
            _ => return Err(Error::unsupported("this SET clause of a function")),
        };
        settings.retain(|it| !name.is_empty() && it.0 != name);
        settings.extend(value.map(|value| (name, value)));
        Ok(())
    }

    /// Views, defaults and triggers rely on what it takes and gives, and an index on what it computes.
    fn admit_replacement(&self, old: &Routine, new: &Routine) -> Result<()> {
        let columns =
            |it: &Routine| Vec::from_iter(it.outputs().map(|it| (it.name.clone(), it.ty)));
        let pairs = || old.inputs().zip(new.inputs());
        if old.is_procedure != new.is_procedure
            || old.aggregation.is_some() != new.aggregation.is_some()
        {
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, "cannot change routine kind"));
        }
        if (old.result, old.returns_set) != (new.result, new.returns_set)
            || old.result == DeclaredType::RECORD && columns(old) != columns(new)
        {
            return invalid("cannot change return type of existing function");
        }
        if let Some((old, _)) =
            pairs().find(|(old, new)| !old.name.is_empty() && old.name != new.name)
        {
            return invalid(format!("cannot change name of input parameter \"{}\"", old.name));
        }
        if pairs().any(|(old, new)| old.default.is_some() && new.default.is_none()) {
            return invalid("cannot remove parameter defaults from existing function");
        }
        let default_types = self.binder().default_types(new)?;
        if !self.binder().default_types(old)?.iter().all(|it| default_types.contains(it)) {
            return invalid("cannot change data type of existing parameter default value");
        }
        let mut users = Object::Routine(old.oid).dependents(&self.catalog).into_iter();
        let meaning = |it: &Routine| {
            let bound = it.bound_body.as_ref().filter(|_| old.bound_body.is_some());
            let texts =
                bound.map(|body| Vec::from_iter(body.statements.iter().map(|it| it.sql.clone())));
            (
                texts.unwrap_or_else(|| vec![it.body.clone()]),
                it.is_strict,
                it.settings.clone(),
                it.parameters.clone(),
                it.volatility,
            )
        };
        if meaning(old) != meaning(new) && users.any(|it| matches!(it.0, Object::Index(..))) {
            return Err(Error::unsupported("changing a function that an index uses")
                .with_hint("Drop the index first, and create it again afterwards."));
        }
        Ok(())
    }

    pub fn alter_routine(&mut self, alter: &ast::AlterFunctionStmt) -> Result<()> {
        let old = self.find_routine(tree::given(alter.func.as_ref())?, alter.objtype())?;
        refuse_aggregate(&old)?;
        let mut new = Routine::clone(&old);
        self.set_options(&mut new, &alter.actions)?;
        self.admit_replacement(&old, &new)?;
        self.put_routine(new)
    }

    /// For one that may have another name or schema than it had.
    pub fn put_routine(&mut self, routine: Routine) -> Result<()> {
        if self.rival_of(&routine).is_some_and(|rival| rival.oid != routine.oid) {
            return Err(duplicate(&routine));
        }
        self.catalog.put(Entry::Routine(Arc::new(routine)));
        Ok(())
    }

    /// The one that a statement names, if it names a routine at all.
    pub fn routine_in(
        &self,
        object: &Option<Box<Node>>,
        kind: ObjectType,
    ) -> Result<Option<Routine>> {
        let Some(NodeEnum::ObjectWithArgs(name)) = tree::inner(object) else { return Ok(None) };
        self.find_routine(name, kind).map(|found| Some(Routine::clone(&found)))
    }

    pub fn find_routine(
        &self,
        name: &ast::ObjectWithArgs,
        kind: ObjectType,
    ) -> Result<Arc<Routine>> {
        let noun = match kind {
            ObjectType::ObjectFunction | ObjectType::ObjectRoutine => "function",
            ObjectType::ObjectProcedure => "procedure",
            ObjectType::ObjectAggregate => "aggregate",
            _ => return Err(Error::unsupported("an operator of one's own")),
        };
        let path = tree::names(&name.objname);
        let types = each!(TypeName in name.objargs)
            .map(|it| self.declared_type(it))
            .collect::<Result<Vec<_>>>()?;
        let mut found = self.names().routines_at(&path);
        if let [own] | ["pg_catalog", own] = path[..]
            && found.is_empty()
            && rookery_function::signatures_named(own).next().is_some()
        {
            return Err(Error::unsupported("changing a built-in function"));
        }
        found.retain(|it| {
            name.args_unspecified
                || it.has_inputs(types.clone())
                || it.arguments().map(|it| it.ty).eq(types.clone())
        });
        let (path, types) =
            (path.join("."), Vec::from_iter(types.iter().map(|ty| ty.name())).join(", "));
        let Some(&first) = found.first() else {
            return Err(Error::new(
                SqlState::UNDEFINED_FUNCTION,
                format!("{noun} {path}({types}) does not exist"),
            ));
        };
        if !found.iter().all(|it| it.has_inputs(first.inputs().map(|it| it.ty))) {
            return Err(Error::new(
                SqlState::AMBIGUOUS_FUNCTION,
                format!("{noun} name \"{path}\" is not unique"),
            )
            .with_hint(format!("Specify the argument list to select the {noun} unambiguously.")));
        }
        let is_of_kind = match kind {
            ObjectType::ObjectAggregate => first.aggregation.is_some(),
            _ => kind == ObjectType::ObjectRoutine || first.noun() == noun,
        };
        if !is_of_kind {
            return Err(Error::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!(
                    "{path}({types}) is not a{} {noun}",
                    if noun == "aggregate" { "n" } else { "" }
                ),
            ));
        }
        Ok(first.clone())
    }
}

/// For a statement that is only for plain functions.
pub fn refuse_aggregate(routine: &Routine) -> Result<()> {
    if routine.aggregation.is_some() {
        let message = format!("\"{}\" is an aggregate function", routine.name);
        return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
    }
    Ok(())
}

fn duplicate(routine: &Routine) -> Error {
    let message = format!("function \"{}\" already exists with same argument types", routine.name);
    Error::new(SqlState::DUPLICATE_FUNCTION, message)
}

fn mode_of(parameter: &ast::FunctionParameter) -> ParameterMode {
    match parameter.mode() {
        FunctionParameterMode::FuncParamOut => ParameterMode::Out,
        FunctionParameterMode::FuncParamInout => ParameterMode::InOut,
        FunctionParameterMode::FuncParamVariadic => ParameterMode::Variadic,
        FunctionParameterMode::FuncParamTable => ParameterMode::Table,
        _ => ParameterMode::In,
    }
}

/// Whether `new` can follow those that `routine` has.
fn admit_parameter(routine: &Routine, new: &RoutineParameter) -> Result<()> {
    let is_argument = routine.takes_argument(new);
    let clashes = |old: &RoutineParameter| {
        let is_alike = old.mode.is_input() && new.mode.is_input()
            || old.mode.is_output() && new.mode.is_output();
        !new.name.is_empty() && old.name == new.name && is_alike
    };
    if is_argument && routine.arguments().count() == PARAMETERS_MAX {
        let message = format!("functions cannot have more than {PARAMETERS_MAX} arguments");
        Err(Error::new(SqlState::TOO_MANY_ARGUMENTS, message))
    } else if [DeclaredType::TRIGGER, DeclaredType::Type(Type::Unknown)].contains(&new.ty) {
        Err(Error::unsupported(format!("a parameter of type {}", new.ty.name())))
    } else if routine.parameters.iter().any(clashes) {
        invalid(format!("parameter name \"{}\" used more than once", new.name))
    } else if is_argument && routine.is_variadic() {
        invalid("VARIADIC parameter must be the last input parameter")
    } else if new.mode == ParameterMode::Variadic && new.ty.item().is_none() {
        invalid("VARIADIC parameter must be an array")
    } else if new.default.is_some() && !new.mode.is_input() {
        invalid("only input parameters can have default values")
    } else if is_argument
        && new.default.is_none()
        && routine.inputs().any(|it| it.default.is_some())
    {
        invalid("input parameters after one with a default value must also have defaults")
    } else {
        Ok(())
    }
}
