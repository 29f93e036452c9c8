//! Calls of functions. Aggregates and set-returning functions are computed by a stage of their own,
//! so they are noted in the scope and stand in the expression as the slot that the stage fills.

use rookery_function::{
    Call, Kind, Volatility, choose, is_ordered_set, resolve_named, variadic_parameters,
};
use rookery_syntax::ast::{FuncCall, Node, NodeEnum, SqlValueFunction, SqlValueFunctionOp};
use rookery_value::cast::{self, CastContext};
use rookery_value::hstore::Hstore;
use rookery_value::{Error, Result, SqlState, Type, Typmod, Value};

use super::coerce::fit;
use super::collation::has_own_order;
use super::scope::Scope;
use super::select::{comparable, sort_key};
use super::{Binder, Clause, Located, fault};
use crate::catalog::Routine;
use crate::expr::{self, Collation, Effect, Expr, Op, SlotSet};
use crate::plan::{AggregateCall, Expansion, Relation, SetCall, Stage};
use crate::system::Field;
use crate::tree::{self, each};

impl Binder<'_> {
    pub(super) fn call(&mut self, node: &FuncCall) -> Result<Expr> {
        self.names().refuse_other_database(&tree::names(&node.funcname))?;
        if let Some(call) = self.own_call(node)? {
            return Ok(call);
        }
        if let Some(cast) = self.cast_to_enum(node)? {
            return Ok(cast);
        }
        if let [schema, _] = tree::names(&node.funcname)[..]
            && !schema.starts_with(Routine::PINNED_SCHEMA)
        {
            self.names().require_schema(schema)?;
            self.names().require_usage(schema)?;
        }
        let name = self.function_name(node)?;
        if super::record::makes_records(name) {
            return self.record(name, node);
        }
        if let Some(window) = &node.over {
            return self.untagging(|binder| binder.window_call(name, node, window, None));
        }
        if node.agg_within_group && !rookery_function::is_aggregate(name) {
            return Err(Error::unsupported(format!("{name}() WITHIN GROUP")));
        }
        super::window::refuse_without_window(name)?;
        if rookery_function::is_aggregate(name) {
            return self.untagging(|binder| binder.aggregate(node, None));
        }
        let (mut arguments, names) = self.arguments(&node.args)?;
        if node.func_variadic {
            spread(name, &mut arguments)?;
        }
        self.note_extension_call(node.location, name, &arguments, &names);
        let expr = self.function(name, arguments, &names)?;
        refuse_aggregate_syntax(name, node)?;
        Ok(expr)
    }

    pub(super) fn own_call(&mut self, node: &FuncCall) -> Result<Option<Expr>> {
        match self.routine_call(node, false)? {
            Some(call) if call.as_invocation().is_some_and(|it| it.routine.returns_set) => {
                let collation = call.collation;
                Ok(Some(self.set_call(unnest(call.ty)?, vec![call])?.collated(collation)))
            }
            call => Ok(call),
        }
    }

    /// `mood('happy')`, unless a function or a built-in type has that name.
    fn cast_to_enum(&mut self, node: &FuncCall) -> Result<Option<Expr>> {
        let (path, [argument]) = (tree::names(&node.funcname), &node.args[..]) else {
            return Ok(None);
        };
        let is_function = |name| {
            self.all_names().built_in_type(&[name]).is_some()
                || Effect::named(name).next().is_some()
                || rookery_function::prevailing_signatures(name).next().is_some()
        };
        let names = self.all_names();
        let path = match path[..] {
            [name] if names.is_of_stored_text() || is_function(name) => None,
            // Like a temporary function, a temporary type is called only by its schema.
            [name] => names
                .lasting_schemas()
                .find(|it| names.type_at(&[it, name]).is_some())
                .map(|schema| vec![schema.clone(), name.to_owned()]),
            _ => names.type_at(&path).map(|_| path.iter().map(|it| it.to_string()).collect()),
        };
        let Some(path) = &path else { return Ok(None) };
        let path = Vec::from_iter(path.iter().map(String::as_str));
        let ty = tree::given(self.own_type(&path, node.location))?;
        if self.catalog.domain_of(ty).is_some() {
            return Err(Error::unsupported("a cast to a domain that is written as a call"));
        }
        self.note_usage(node.location, || super::Usage::CastCall(ty));
        let argument = self.bind(argument)?;
        self.coerce(argument, ty, CastContext::Explicit).map(Some)
    }

    /// A scalar or a set-returning function, or a cast that is written as a call.
    pub(super) fn function(
        &mut self,
        name: &str,
        mut arguments: Vec<Expr>,
        names: &[&str],
    ) -> Result<Expr> {
        let types: Vec<_> = arguments.iter().map(|argument| argument.ty).collect();
        if let ("pg_typeof", [value @ Expr { declared: Some(declared), .. }]) =
            (name, &arguments[..])
        {
            // The value is still computed, and may fail.
            let (test, ty) = (
                Expr::apply(Op::IsNull, vec![value.clone()], Type::Bool),
                Expr::constant((*declared).into(), Type::Regtype),
            );
            return Ok(Expr::apply(Op::Case, vec![test, ty.clone(), ty], Type::Regtype));
        }
        // PostgreSQL has versions of these that ignore case.
        let minds_case = name.starts_with("regexp_")
            || matches!(name, "replace" | "split_part" | "strpos" | "translate");
        let is_of_citext = match types[..] {
            [Type::Citext, Type::Citext | Type::Unknown, ..] => true,
            // Stored text keeps the meaning that indexes hold.
            [Type::Unknown, Type::Citext, ..] => self.is_fresh(),
            _ => false,
        };
        if minds_case && is_of_citext {
            return Err(
                Error::unsupported(format!("{name} of citext")).with_hint("Cast it to text.")
            );
        }
        if Effect::named(name).next().is_some() && names.is_empty() {
            let choice = choose(name, Effect::named(name), &types)?;
            let mut arguments = self.convert_all(arguments, &choice.arguments)?;
            // A NULL does not know its enum, and `enum_range(NULL::mood)` needs to.
            let enumeration = choice.arguments.first().and_then(|ty| ty.enumeration());
            arguments.extend(enumeration.map(|oid| Expr::constant(oid.into(), Type::Oid)));
            self.rely_on_catalog_if(choice.overload.depends_on_catalog);
            let is_volatile = choice.overload.volatility == Volatility::Volatile;
            self.effects |= is_volatile;
            self.moves_sequences |= choice.overload.moves_sequence;
            self.volatiles += usize::from(is_volatile);
            return Ok(Expr::apply(Op::Effect(choice.overload), arguments, choice.result));
        }
        let function = match (resolve_named(name, &types, names), Type::from_name(name), &types[..])
        {
            // `name(row)` is another way to write `row.name`.
            (Err(error), _, [Type::Record | Type::Row(_)])
                if error.state == SqlState::UNDEFINED_FUNCTION =>
            {
                return self.field(arguments.remove(0), name).map_err(|_| error);
            }
            // Only a literal is read as that type. For a parameter PostgreSQL chooses among the casts' functions.
            (Err(_), Some(to @ (Type::Date | Type::Timestamp)), [Type::Unknown])
                if matches!(arguments[0].kind, expr::Kind::Parameter(_)) =>
            {
                let moment =
                    self.coerce(arguments.remove(0), Type::Timestamptz, CastContext::Explicit)?;
                return self.coerce(moment, to, CastContext::Explicit);
            }
            (Err(_), Some(to), &[from]) if cast::allowed(from, to, CastContext::Explicit) => {
                return self.coerce(arguments.remove(0), to, CastContext::Explicit);
            }
            (function, ..) => function?,
        };
        self.chosen_call(name, function, arguments)
    }

    fn chosen_call(&mut self, name: &str, function: Call, arguments: Vec<Expr>) -> Result<Expr> {
        let first_type = arguments.first().map(Expr::row_type);
        let (function, mut arguments) = self.fitted(function, arguments)?;
        let is_localized = matches!(name, "lower" | "upper");
        let needs_collation = is_localized || name == "initcap";
        if needs_collation && function.result == Type::Text && self.lacks_collation(&arguments) {
            return super::collation::uncollated(arguments);
        }
        if is_localized && let Some(locale) = self.locale_of(&arguments)? {
            return super::collation::localized(
                &format!("_pg_icu_{name}"),
                arguments.remove(0),
                locale,
            );
        }
        if let ("width_bucket", [value, bounds]) = (name, &arguments[..])
            && value.ty.is_string()
            && let Some(locale) = self.locale_of(&arguments)?
        {
            let key = |name, expr: &Expr| super::collation::localized(name, expr.clone(), locale);
            return self.function(
                name,
                vec![key("_pg_sort_key", value)?, key("_pg_sort_keys", bounds)?],
                &[],
            );
        }
        let ty = function.result;
        self.volatiles += usize::from(function.volatility() == Volatility::Volatile);
        match function.kind() {
            Kind::Set => {
                let collation = Collation::of(&arguments);
                Ok(self.set_call(function, arguments)?.collated(collation))
            }
            // A row that is NULL still has its keys.
            _ if let ("hstore", Some(row)) = (name, first_type)
                && let Some(fields) = self.catalog.fields(row) =>
            {
                let keys = Hstore::from_iter(fields.into_iter().map(|it| (it.name, None)));
                let either = vec![
                    Expr::apply(function.into(), arguments, ty),
                    Expr::constant(keys.into(), ty),
                ];
                Ok(Expr::among(Op::Coalesce, either))
            }
            _ => self.corrected_call(name, Expr::apply(function.into(), arguments, ty)),
        }
    }

    /// Under the collation "C", only the letters of ASCII are letters, and have another case.
    pub(super) fn under_collation(&self, call: Call, arguments: &[Expr]) -> Result<Call> {
        if rookery_function::makes_lexemes(&call) && self.view.is_none() {
            self.catalog.admit_lexemes()?;
        }
        if !self.catalog.is_ascii_only(Collation::of(arguments)) {
            return self.corrected_ilike(call, arguments);
        }
        let name = match call.name() {
            "lower" => "_pg_ascii_lower",
            "upper" => "_pg_ascii_upper",
            "initcap" => "_pg_ascii_initcap",
            "~~*" => "_pg_ascii_ilike",
            "!~~*" => "_pg_ascii_not_ilike",
            "substring" if call.arguments[1] == Type::Text => "_pg_ascii_substring",
            name @ ("~" | "!~" | "~*" | "!~*") if call.result == Type::Bool => {
                &format!("_pg_ascii_{name}")
            }
            name if name.starts_with("regexp_") => &format!("_pg_ascii_{name}"),
            _ => return Ok(call),
        };
        resolve_named(name, &call.arguments, &[])
    }

    /// The function that `node` names, for `arguments` in place of its own.
    pub(super) fn resolve(
        &mut self,
        node: &FuncCall,
        arguments: &[Node],
    ) -> Result<(Call, Vec<Expr>)> {
        let (arguments, names) = self.arguments(arguments)?;
        let types: Vec<_> = arguments.iter().map(|argument| argument.ty).collect();
        let function = resolve_named(self.function_name(node)?, &types, &names).at(node.location)?;
        self.fitted(function, arguments)
    }

    /// Casts the arguments for the function.
    fn fitted(&mut self, mut function: Call, arguments: Vec<Expr>) -> Result<(Call, Vec<Expr>)> {
        self.require_executable(|| crate::system::oid_of_extension_function(function.signature()));
        let arguments = self.convert_for(&mut function, arguments)?;
        Ok((self.under_collation(function, &arguments)?, arguments))
    }

    /// The arguments, and the names of the last of them.
    pub(super) fn arguments<'n>(&mut self, nodes: &'n [Node]) -> Result<(Vec<Expr>, Vec<&'n str>)> {
        let (mut arguments, mut names) = (Vec::new(), Vec::new());
        for node in nodes {
            arguments.push(match &node.node {
                Some(NodeEnum::NamedArgExpr(named)) => {
                    names.push(named.name.as_str());
                    self.child(&named.arg)?
                }
                _ if names.is_empty() => self.bind(node)?,
                _ => {
                    return fault(
                        SqlState::SYNTAX_ERROR,
                        -1,
                        "positional argument cannot follow named argument",
                    );
                }
            });
        }
        Ok((arguments, names))
    }

    /// CURRENT_DATE and the others that are written without parentheses.
    pub(super) fn keyword_function(&mut self, node: &SqlValueFunction) -> Result<Expr> {
        use SqlValueFunctionOp::*;
        let (name, ty) = match node.op() {
            SvfopCurrentDate => ("now", Type::Date),
            SvfopCurrentTimestamp | SvfopCurrentTimestampN => ("now", Type::Timestamptz),
            SvfopLocaltime | SvfopLocaltimeN => ("now", Type::Time),
            SvfopLocaltimestamp | SvfopLocaltimestampN => ("now", Type::Timestamp),
            SvfopCurrentRole | SvfopCurrentUser | SvfopUser => ("current_user", Type::Name),
            SvfopSessionUser => ("session_user", Type::Name),
            SvfopCurrentCatalog => ("current_database", Type::Name),
            SvfopCurrentSchema => ("current_schema", Type::Name),
            _ => ("now", Type::Timetz),
        };
        let call = self.function(name, Vec::new(), &[])?;
        let typmod = if node.typmod < 0 { Typmod::NONE } else { Typmod::new(ty, &[node.typmod])? };
        Ok(fit(self.coerce(call, ty, CastContext::Explicit)?, typmod, CastContext::Explicit))
    }

    /// These few read the catalog.
    pub(super) fn note_set_function(&mut self, function: &Call) {
        self.rely_on_catalog_if(
            function.name().starts_with("pg_partition_")
                || function.name() == "pg_get_publication_tables",
        );
    }

    pub(super) fn set_call(&mut self, function: Call, arguments: Vec<Expr>) -> Result<Expr> {
        self.note_set_function(&function);
        let (clause, ty) = (self.scope().clause, function.result);
        if !matches!(clause, Clause::Select | Clause::OrderBy | Clause::GroupBy) {
            let message = format!("set-returning functions are not allowed in {}", clause.name());
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let may_repeat = clause.may_repeat(&arguments);
        let is_same =
            |set: &&SetCall| may_repeat && set.function == function && set.arguments == arguments;
        if let Some(same) = self.scope().sets.iter().find(is_same) {
            return Ok(Expr::slot(same.slots[0], ty));
        }
        self.count_join()?;
        let slot = self.new_slot();
        let columns = function.columns().iter().map(|&(name, ty)| Field::new(name, ty));
        let own =
            arguments.first().and_then(Expr::as_invocation).filter(|it| it.routine.returns_set);
        self.fields.insert(
            slot,
            own.and_then(|it| it.fields.clone()).unwrap_or_else(|| columns.collect()),
        );
        self.scope_mut().sets.push(SetCall { function, arguments, slots: vec![slot] });
        Ok(Expr::slot(slot, ty))
    }

    pub(super) fn aggregate(
        &mut self,
        node: &FuncCall,
        gathered: Option<Vec<Expr>>,
    ) -> Result<Expr> {
        let call = self.aggregate_call(node, gathered)?;
        let collation = Collation::of(&call.arguments);
        let level = self.level_of(&call.exprs().flat_map(Expr::slots).collect());
        let (scope, ty) = (&self.scopes[level], call.aggregate.result);
        let (state, message) = match scope.clause {
            _ if call.exprs().any(|expr| scope.reads_aggregate(expr)) => {
                (SqlState::GROUPING_ERROR, "aggregate function calls cannot be nested".into())
            }
            _ if call.exprs().any(|expr| self.scope().reads_window(expr)) => (
                SqlState::GROUPING_ERROR,
                "aggregate function calls cannot contain window function calls".into(),
            ),
            _ if call.exprs().any(|expr| self.scope().reads_set(expr)) => (
                SqlState::FEATURE_NOT_SUPPORTED,
                "aggregate function calls cannot contain set-returning function calls".into(),
            ),
            Clause::Select | Clause::Having | Clause::OrderBy | Clause::Window if level > 0 => {
                let is_steady = !call.exprs().any(Expr::is_volatile);
                let same = scope.aggregates.iter().find(|(_, other)| is_steady && *other == call);
                if let Some((slot, _)) = same {
                    return Ok(Expr::slot(*slot, ty).collated(collation));
                }
                super::output::refuse_if_too_wide(scope.aggregates.len())?;
                let slot = self.new_slot();
                self.scopes[level].aggregates.push((slot, call));
                return Ok(Expr::slot(slot, ty).collated(collation));
            }
            clause => (
                SqlState::GROUPING_ERROR,
                format!("aggregate functions are not allowed in {}", clause.name()),
            ),
        };
        Err(Error::new(state, message))
    }

    /// An aggregate belongs to the innermost query whose columns it reads.
    pub(super) fn level_of(&self, slots: &SlotSet) -> usize {
        let is_read = |scope: &Scope| {
            let mut columns = scope.items.iter().flat_map(|item| &item.columns);
            columns.any(|column| column.expr.reads_any(slots))
                || scope.aggregate_slots().any(|slot| slots.contains(&slot))
        };
        self.scopes.iter().rposition(is_read).unwrap_or(self.scopes.len() - 1)
    }

    /// `gathered` are the arguments of an aggregate of the tenant's own.
    pub(super) fn aggregate_call(
        &mut self,
        node: &FuncCall,
        gathered: Option<Vec<Expr>>,
    ) -> Result<AggregateCall> {
        self.scope_mut().matches_keys |= node.agg_distinct && !node.agg_order.is_empty();
        let (mut aggregate, mut arguments) = match gathered {
            Some(all) => (
                resolve_named(
                    super::own_aggregate::GATHERER,
                    &Vec::from_iter(all.iter().map(|it| it.ty)),
                    &[],
                )?,
                all,
            ),
            None => self.resolve(node, &aggregated(node)?)?,
        };
        if arguments.is_empty() && !node.agg_star {
            let message = format!(
                "{}(*) must be used to call a parameterless aggregate function",
                aggregate.name()
            );
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let filter = node
            .agg_filter
            .as_deref()
            .map(|node| self.condition(node, Clause::Filter))
            .transpose()?;
        let mut order = Vec::new();
        for sort in each!(SortBy in node.agg_order) {
            let key =
                sort_key(self.typed(tree::given(sort.node.as_deref())?)?, sort, self.names())?;
            if node.agg_distinct && !arguments.contains(&key.expr) {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return fault(SqlState::INVALID_COLUMN_REFERENCE, key.expr.location, message);
            }
            order.push(key);
        }
        if node.agg_distinct {
            arguments.iter().try_for_each(|argument| comparable(argument.clone()).map(drop))?;
        }
        let is_extreme = matches!(aggregate.name(), "min" | "max");
        if is_extreme && self.lacks_collation(&arguments) {
            aggregate = resolve_named("_pg_uncollated_extreme", &[aggregate.result], &[])?;
        } else if is_extreme && let Some(like) = self.tag(&mut arguments)? {
            (aggregate, self.tagged, order) =
                (resolve_named(aggregate.name(), &[Type::Bytea], &[])?, Some(like), Vec::new());
        }
        // PostgreSQL sorts to find what is distinct, and clients rely on that.
        if node.agg_distinct
            && order.is_empty()
            && aggregate.name() != "count"
            && (self.locale_of(&arguments[..arguments.len().min(1)])?.is_some()
                || arguments.first().is_some_and(|it| {
                    self.has_collated_fields(it)
                        || has_own_order(it.ty)
                        || self.may_need_order_keys(it)
                }))
        {
            order.push(crate::plan::SortKey {
                expr: arguments[0].clone(),
                order: rookery_value::key::Order::ASCENDING,
            });
        }
        let order = self.collated_order(&order)?;
        Ok(AggregateCall { aggregate, arguments, distinct: node.agg_distinct, filter, order })
    }
}

/// `f(VARIADIC ARRAY[a, b])`, which is how pg_dump writes `f(a, b)`. The word means nothing to a
/// function that does not repeat its last parameter.
fn spread(name: &str, arguments: &mut Vec<Expr>) -> Result<()> {
    let Some(parameters) = variadic_parameters(name) else { return Ok(()) };
    let Some(array) = arguments.pop().filter(|_| arguments.len() + 1 == parameters) else {
        let message = format!("function {name} takes VARIADIC only as argument {parameters}");
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
    };
    let items = match (array.as_apply(), &array.kind) {
        (Some((Op::Array(_), items)), _) => items.to_vec(),
        (_, expr::Kind::Constant(Value::Array(array))) => {
            array.items.iter().map(|item| Expr::constant(item.clone(), array.element)).collect()
        }
        _ if array.ty != Type::Unknown && array.ty.element().is_none() => {
            return Err(Error::new(
                SqlState::DATATYPE_MISMATCH,
                "VARIADIC argument must be an array",
            ));
        }
        _ => Vec::new(),
    };
    if items.is_empty() {
        return Err(Error::unsupported("VARIADIC of an array that is empty or not written out"));
    }
    arguments.extend(items);
    Ok(())
}

/// An ordered-set aggregate takes what it is ordered by as its first argument.
fn aggregated(node: &FuncCall) -> Result<Vec<Node>> {
    let name = tree::given(tree::names(&node.funcname).pop())?;
    let message = match (is_ordered_set(name), node.agg_within_group) {
        (false, false) => return Ok(node.args.clone()),
        (true, true) => {
            let ordered = each!(SortBy in node.agg_order).filter_map(|sort| sort.node.as_deref());
            return Ok(ordered.chain(&node.args).cloned().collect());
        }
        (true, false) => format!("WITHIN GROUP is required for ordered-set aggregate {name}"),
        (false, true) => {
            format!("{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP")
        }
    };
    Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
}

/// Gives the items of an array, which may be of any type, even one that has no arrays in SQL.
pub(super) fn unnest(item: Type) -> Result<Call> {
    let mut call = resolve_named("unnest", Type::Text.array().as_slice(), &[])?;
    call.result = item;
    Ok(call)
}

pub(super) fn refuse_aggregate_syntax(name: &str, node: &FuncCall) -> Result<()> {
    let syntax = [
        (node.agg_star && node.over.is_none(), "(*)"),
        (node.agg_distinct, "DISTINCT"),
        (!node.agg_order.is_empty(), "ORDER BY"),
        (node.agg_filter.is_some(), "FILTER"),
    ];
    let Some((_, word)) = syntax.iter().find(|(is_used, _)| *is_used) else { return Ok(()) };
    let message = format!("{word} specified, but {name} is not an aggregate function");
    Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
}

/// Runs `sets` side by side, except that one which reads another's result runs after it.
pub(super) fn expand(mut relation: Relation, mut sets: Vec<SetCall>) -> Relation {
    while !sets.is_empty() {
        let unfilled: SlotSet = sets.iter().flat_map(|set| &set.slots).copied().collect();
        let is_ready =
            |set: &mut SetCall| !set.arguments.iter().any(|expr| expr.reads_any(&unfilled));
        let calls = sets.extract_if(.., is_ready).collect();
        relation = relation.then(Stage::Expand(Expansion { calls, ordinality: None }));
    }
    relation
}
