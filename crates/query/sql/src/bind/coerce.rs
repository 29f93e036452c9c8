//! Casts, written and implied. It is here that a literal or a parameter gets its type.

use rookery_function::{Call, absent};
use rookery_runtime::format::Format;
use rookery_syntax::ast::{self, NodeEnum, TypeCast, TypeName, a_const};
use rookery_value::cast::{self, CastContext};
use rookery_value::{
    Error, Interval, IntervalStyle, Result, Settings, SqlState, TimeZone, Timestamp, Type, Typmod,
    Value, text,
};

use super::{Binder, Clause, Located, fault};
use crate::catalog::{Column, Oid};
use crate::expr::{Collation, Expr, Kind, Op, has_settable_text};
use crate::system::{self, Field, is_named};
use crate::tree;

impl Binder<'_> {
    pub fn type_name(&mut self, name: &TypeName) -> Result<(Type, Typmod)> {
        let names = tree::names(&name.names);
        self.names().refuse_other_database(&names).at(name.location)?;
        let built_in = self.all_names().built_in_type(&names);
        let ty = match built_in.or_else(|| self.own_type(&names, name.location)) {
            Some(ty) if self.catalog.domain_of(ty).is_some() => {
                return Err(Error::unsupported(
                    "a domain other than as the type of a table's column, a variable or a cast",
                ));
            }
            _ if name.setof || name.pct_type => return Err(Error::unsupported("SETOF or %TYPE")),
            Some(ty) if name.array_bounds.is_empty() || ty.is_array() => ty,
            Some(ty) => array_of(ty).at(name.location)?,
            None => return Err(self.no_such_type(&names)).at(name.location),
        };
        let argument = |node: &ast::Node| match &node.node {
            Some(NodeEnum::AConst(ast::AConst { val: Some(a_const::Val::Ival(int)), .. })) => {
                Ok(int.ival)
            }
            _ => fault(SqlState::SYNTAX_ERROR, name.location, "type modifiers must be integers"),
        };
        let arguments = name.typmods.iter().map(argument).collect::<Result<Vec<_>>>()?;
        Ok((ty, Typmod::new(ty, &arguments).at(name.location)?))
    }

    pub(super) fn no_such_type(&mut self, path: &[&str]) -> Error {
        let name = path.strip_prefix(&["pg_catalog"]).unwrap_or(path).join(".");
        if absent::includes_type(&name) {
            return Error::unsupported(format!("the type {name}"));
        }
        let names = self.all_names();
        if let Some((own, qualifier)) = path.split_last()
            && let Some((extension, _)) =
                rookery_function::extension::ABSENT_TYPES.iter().find(|it| it.1 == *own)
            && names.extension_at(extension, qualifier).is_some()
        {
            return Error::unsupported(format!("the type {own}"));
        }
        match *path {
            [.., schema, _]
                if let Err(error) =
                    names.require_schema(schema).and(names.require_usage(schema)) =>
            {
                error
            }
            _ => Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{}\" does not exist", path.join(".")),
            ),
        }
    }

    /// An enum, a row type or that of an extension, or an array of one.
    pub(super) fn own_type(&mut self, path: &[&str], location: i32) -> Option<Type> {
        let names = self.all_names();
        let ty = names
            .type_at(path)
            .or_else(|| names.extension_type_at(path))
            .or_else(|| names.rows_at(path))?;
        self.rely_on_type(ty);
        self.note_relative(location, Expr::null(ty));
        Some(ty)
    }

    pub(super) fn rely_on_type(&mut self, ty: Type) {
        self.rely_on(ty.definition().map(Oid));
    }

    pub(super) fn note_relative(&mut self, location: i32, literal: Expr) {
        if self.view.is_none() || self.mentions.is_some() {
            self.relative_literals.push((location, literal));
        }
    }

    pub(super) fn type_cast(&mut self, cast: &TypeCast) -> Result<Expr> {
        let name = tree::given(cast.type_name.as_ref())?;
        if let Some(ty) = stand_in(cast, name) {
            return self.cast_to(cast, ty, Typmod::NONE);
        }
        let domain = self.domain_at(name);
        let (ty, typmod) =
            domain.map_or_else(|| self.type_name(name), |it| Ok((it.value.ty, it.value.typmod)))?;
        let expr = self.cast_to(cast, ty, typmod)?;
        let domain = domain.map(|it| it.oid);
        Ok(self.in_domain(expr, domain)?.declared_as(domain))
    }

    fn cast_to(&mut self, cast: &TypeCast, ty: Type, typmod: Typmod) -> Result<Expr> {
        let node = tree::given(cast.arg.as_deref())?;
        let expr = match (&node.node, ty.element()) {
            // Only a constructor becomes an `oidvector` or an `int2vector`, and no other array.
            (Some(NodeEnum::AArrayExpr(array)), Some(element)) if !ty.is_array() => {
                let array = self.array(array, Some((element, typmod)))?;
                self.convert(array, ty)?
            }
            (Some(NodeEnum::AArrayExpr(array)), Some(element)) => {
                self.array(array, Some((element, typmod)))?
            }
            (Some(NodeEnum::SubLink(link)), _)
                if ty == Type::Text && link.sub_link_type() == ast::SubLinkType::ArraySublink =>
            {
                self.nested(1, 1, |binder| binder.sublink_as(link, true)).at(link.location)?
            }
            _ => self.bind(node)?,
        };
        if ty == Type::Bit && matches!(expr.ty, Type::Int4 | Type::Int8) {
            let length = Expr::constant(typmod.0.max(1).into(), Type::Int4);
            return Ok(self.function("_pg_bits", vec![expr, length], &[])?.with_typmod(typmod));
        }
        let location = expr.location;
        if !self.may_cast(&expr, ty, CastContext::Explicit) {
            return cannot_cast(expr.ty, ty, cast.location);
        }
        let expr = self.convert_fields(expr, ty, CastContext::Explicit)?;
        Ok(fit(self.convert_with(expr, ty, typmod)?, typmod, CastContext::Explicit).at(location))
    }

    /// Casts to a type that has a modifier, but does not yet fit the value to that. It matters to the
    /// literal of an interval alone, since `'2'` for `INTERVAL DAY` cannot be read without its fields.
    pub fn convert_with(&mut self, expr: Expr, ty: Type, typmod: Typmod) -> Result<Expr> {
        match &expr.kind {
            Kind::Constant(Value::Text(text))
                if (expr.ty, ty) == (Type::Unknown, Type::Interval) =>
            {
                Ok(self.interval_literal(text, typmod, expr.location)?.at(expr.location))
            }
            _ => self.checked_cast(expr, ty),
        }
    }

    /// It is read now, unless its value depends on the session's IntervalStyle.
    fn interval_literal(&mut self, text: &str, typmod: Typmod, location: i32) -> Result<Expr> {
        let read = |style| Interval::parse(text, typmod, style);
        let interval = read(IntervalStyle::Postgres).at(location)?;
        if !text.contains('-') || read(IntervalStyle::SqlStandard) == Ok(interval) {
            return Ok(Expr::constant(interval.into(), Type::Interval));
        }
        if let Some(parameter) = self.as_parameter(text, Type::Interval, typmod) {
            return Ok(parameter);
        }
        let arguments = vec![
            Expr::constant(text.into(), Type::Text),
            Expr::constant(typmod.0.into(), Type::Int4),
        ];
        let literal = self.function("_pg_interval", arguments, &[])?;
        self.note_relative(location, literal.clone());
        Ok(literal)
    }

    pub fn coerce(&mut self, expr: Expr, ty: Type, context: CastContext) -> Result<Expr> {
        let expr = self.learnt(expr);
        if !self.may_cast(&expr, ty, context) {
            return cannot_cast(expr.ty, ty, expr.location);
        }
        self.convert(expr, ty)
    }

    /// Converts a value to what `column` holds.
    pub fn assign(&mut self, expr: Expr, column: &Column) -> Result<Expr> {
        let expr = self.learnt(expr);
        if !self.may_cast(&expr, column.ty, CastContext::Assignment) {
            let (name, wanted, given) = (&column.name, column.ty, expr.ty);
            let message =
                format!("column \"{name}\" is of type {wanted} but expression is of type {given}");
            let error = Error::new(SqlState::DATATYPE_MISMATCH, message);
            // By this routine a driver knows a prepared statement whose parameter has the former type.
            let error = error.with_routine("transformAssignedExpr");
            return Err(error.with_hint("You will need to rewrite or cast the expression."))
                .at(expr.location);
        }
        let mut expr = self.convert_with(expr, column.ty, column.typmod)?;
        // OUTDATED-1: no such row is stored.
        if column.ty.relation().is_some() && !matches!(expr.kind, Kind::Constant(_)) {
            expr = Expr::apply(Op::UpToDate(column.ty), vec![expr.clone()], column.ty)
                .typed_like(&expr)
                .at(expr.location);
        }
        Ok(fit(expr, column.typmod, CastContext::Assignment))
    }

    /// Converts the argument of a construct that takes one type only.
    pub(super) fn demand(&mut self, expr: Expr, ty: Type, construct: &str) -> Result<Expr> {
        let expr = self.learnt(expr);
        if !cast::allowed(expr.ty, ty, CastContext::Assignment) {
            let message =
                format!("argument of {construct} must be type {ty}, not type {}", expr.ty);
            return fault(SqlState::DATATYPE_MISMATCH, expr.location, message);
        }
        self.convert(expr, ty)
    }

    /// Makes text of what is still of unknown type.
    pub(super) fn known(&mut self, expr: Expr) -> Result<Expr> {
        let expr = self.learnt(expr);
        if expr.ty == Type::Unknown { self.convert(expr, Type::Text) } else { Ok(expr) }
    }

    /// Converts the branches of `construct` to one type.
    pub(super) fn unify(&mut self, construct: &str, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        let exprs: Vec<_> = exprs.into_iter().map(|expr| self.learnt(expr)).collect();
        let common = || cast::common_type(construct, exprs.iter().map(|expr| expr.ty));
        let ty = self.topmost_row_type(&exprs).map_or_else(common, Ok).or_else(|error| {
            let mut typed = exprs.iter().filter(|expr| expr.ty != Type::Unknown);
            let first = typed.next().map(|expr| expr.ty.category());
            let odd = typed.find(|expr| Some(expr.ty.category()) != first);
            Err(error).at(odd.map_or(-1, |expr| expr.location))
        })?;
        exprs.into_iter().map(|expr| self.convert(expr, ty)).collect()
    }

    pub(super) fn convert_all(&mut self, exprs: Vec<Expr>, types: &[Type]) -> Result<Vec<Expr>> {
        let pairs = exprs.into_iter().zip(types);
        pairs.map(|(expr, &ty)| self.checked_cast(expr, ty)).collect()
    }

    /// A parameter may have got its type elsewhere since this mention of it was bound.
    pub(super) fn learnt(&self, expr: Expr) -> Expr {
        match expr.kind {
            Kind::Parameter(position) if expr.ty == Type::Unknown => {
                Expr { ty: self.parameters[position].unwrap_or(Type::Unknown), ..expr }
            }
            _ => expr,
        }
    }

    /// Applies a cast that is known to be allowed.
    fn convert(&mut self, expr: Expr, to: Type) -> Result<Expr> {
        let expr = self.learnt(expr);
        let (from, location) = (expr.ty, expr.location);
        let collation = Collation::of_result(std::slice::from_ref(&expr), to);
        let may_meet_ctid = to == Type::Bytea && !self.ctids.is_empty();
        let converted = match &expr.kind {
            _ if from == to => return Ok(expr),
            Kind::Parameter(position) if from == Type::Unknown => {
                self.parameters[*position] = Some(to);
                let parameter = Expr::new(expr.kind, to);
                match may_meet_ctid {
                    true => crate::expr::Effect::call("_pg_unless_tid", vec![parameter], to),
                    false => parameter,
                }
            }
            Kind::Constant(Value::Null) => Expr::null(to),
            Kind::Constant(Value::Text(text)) if from == Type::Unknown => {
                if may_meet_ctid {
                    crate::tid::refuse_tid(text.as_bytes()).at(location)?;
                }
                let literal = self.literal(text, to).at(location)?;
                if let Some(value) = literal.as_apply().and_then(|_| self.month_first(text, to)) {
                    let literal = Expr::constant(value, to);
                    self.note_relative(location, literal.clone());
                    return Ok(literal.at(location));
                }
                if is_named(to) || to.definition().is_some() || literal.as_apply().is_some() {
                    self.note_relative(location, literal.clone());
                }
                literal
            }
            _ if self.catalog.is_row_type_beneath(expr.row_type(), to) => {
                let from = expr.row_type();
                self.rely_on_type(from);
                self.rely_on_type(to);
                Expr::apply(Op::CastNames { from, to, is_immutable: false }, vec![expr], to)
            }
            _ if cast::is_relabel(from, to) => Expr::new(expr.kind, to),
            _ if to.definition().is_some() => {
                let expr = self.convert_fields(expr, to, CastContext::Assignment)?;
                self.cast_names(expr, to)
            }
            _ if is_textual(to) && self.hides_names(&expr) => {
                Expr::apply(Op::Cast { from, to }, vec![self.with_inner_names(expr)], to)
            }
            _ if is_named(from) && is_textual(to) || is_textual(from) && is_named(to) => {
                self.cast_names(expr, to)
            }
            Kind::Constant(value)
                if cast::is_immutable(from, to)
                    && !(has_settable_text(from) && is_textual(to))
                    && let Ok(value) =
                        cast::cast(value.clone(), from, to, &Settings::default()) =>
            {
                Expr::constant(value, to)
            }
            _ => Expr::apply(Op::Cast { from, to }, vec![expr], to),
        };
        Ok(converted.at(location).collated(collation))
    }

    /// Reads a quoted literal now, unless its value depends on the time or on a setting.
    fn literal(&mut self, literal: &str, to: Type) -> Result<Expr> {
        if is_named(to) {
            return self.named_literal(literal, to);
        }
        let day_first = Settings { is_day_first: true, ..Settings::default() };
        let by_year =
            || text::parse(literal, to, &Settings { is_year_first: true, ..Settings::default() });
        let is_of_dates = to.element().unwrap_or(to).subtype().is_some_and(|it| !it.is_integer());
        let (value, needs_day_first) = match text::parse(literal, to, &Settings::default()) {
            // Whether the bounds of a range are in order may depend on the session.
            Err(error)
                if is_of_dates
                    && [SqlState::DATA_EXCEPTION, SqlState::DATETIME_FIELD_OVERFLOW]
                        .contains(&error.state) =>
            {
                return Ok(self.unread_literal(literal, to));
            }
            Err(error) if error.state == SqlState::DATETIME_FIELD_OVERFLOW => {
                (text::parse(literal, to, &day_first).or(by_year()).or(Err(error))?, true)
            }
            value => (value?, false),
        };
        if to == Type::Jsonpath && self.view.is_none() {
            rookery_function::check_json_path(&value)?;
        }
        if to.relation().is_some() {
            // A field may depend on the session, so it is only checked now.
            self.catalog.complete(value, to, &Settings::default())?;
            return Ok(self.cast_names(Expr::constant(Value::text(literal), Type::Text), to));
        }
        if to.enumeration().is_some() {
            self.rely_on_type(to);
            return Ok(Expr::constant(self.catalog.ranked(value, to)?, to));
        }
        if !cast::is_immutable(Type::Unknown, to) {
            let elsewhere =
                text::parse(literal, to, &Settings { is_day_first: true, ..elsewhere() });
            if needs_day_first
                || by_year().ok().as_ref() != Some(&value)
                || elsewhere.ok().as_ref() != Some(&value)
            {
                return Ok(self.unread_literal(literal, to));
            }
        }
        Ok(Expr::constant(value, to))
    }

    /// One that is read under the settings of each run.
    fn unread_literal(&mut self, literal: &str, to: Type) -> Expr {
        self.as_parameter(literal, to, Typmod::NONE).unwrap_or_else(|| {
            let literal = Expr::constant(Value::text(literal), Type::Unknown);
            Expr::apply(Op::Cast { from: Type::Unknown, to }, vec![literal], to)
        })
    }

    /// The value of a date that an earlier release stored, if it depends on nothing but the order of its fields.
    fn month_first(&self, literal: &str, to: Type) -> Option<Value> {
        self.view
            .as_ref()
            .filter(|it| it.has_month_first && to.definition().is_none() && !is_named(to))?;
        let read = |settings| text::parse(literal, to, &settings).ok();
        read(Settings::default()).filter(|value| read(elsewhere()).as_ref() == Some(value))
    }

    fn named_literal(&mut self, literal: &str, to: Type) -> Result<Expr> {
        let ty = to.element().unwrap_or(to);
        if ty == Type::Regrole {
            return Ok(self.cast_names(Expr::constant(Value::text(literal), Type::Text), to));
        }
        if !to.is_array() {
            return Ok(Expr::constant(self.oid_named(literal, ty)?.into(), to));
        }
        let names = text::parse(literal, array_of(Type::Text)?, &Settings::default())?;
        let names = tree::given(names.as_array())?;
        let read =
            |name: &Value| Ok(name.as_str().map(|it| self.oid_named(it, ty)).transpose()?.into());
        let oids = names.items.iter().map(read).collect::<Result<_>>()?;
        Ok(Expr::constant(Value::array_from(names.lower_bound, ty, oids), to))
    }

    fn oid_named(&mut self, literal: &str, to: Type) -> Result<Oid> {
        let all = self.all_names();
        let seen = self.names().oid_named(literal, to).ok().filter(|_| to == Type::Regclass);
        let oid = seen.map_or_else(|| all.oid_named(literal, to), Ok)?;
        match to {
            Type::Regclass => self.rely_on(self.catalog.relation(oid).map(|found| found.entry())),
            _ => self.rely_on_catalog_if(system::depends_on_catalog(to)),
        }
        Ok(oid)
    }

    fn cast_names(&mut self, expr: Expr, to: Type) -> Expr {
        let from = expr.ty;
        self.rely_on_type(to);
        self.rely_on_catalog_if([from, to].into_iter().any(system::depends_on_catalog));
        let is_immutable = match (&expr.kind, expr.as_apply(), self.catalog.fields(to)) {
            (Kind::Constant(Value::Text(_)), ..) => {
                to.relation().is_some() && self.has_fixed_text(to)
            }
            (_, Some((Op::Row { .. }, values)), Some(fields)) => {
                values.iter().map(|it| it.ty).eq(fields.iter().map(|it| it.ty))
            }
            _ => false,
        };
        Expr::apply(Op::CastNames { from, to, is_immutable }, vec![expr], to)
    }

    /// Whether no setting bears on how a literal of this row type is read.
    fn has_fixed_text(&self, row: Type) -> bool {
        let fields = self.catalog.fields(row.element().unwrap_or(row)).unwrap_or_default();
        fields.iter().all(|it| cast::is_immutable(Type::Unknown, it.ty))
    }

    /// If `row` is written as `ROW(...)`, converts each of its values to that field of the row type `to`.
    fn convert_fields(&mut self, row: Expr, to: Type, context: CastContext) -> Result<Expr> {
        let (Some((Op::Row { names: None, .. }, values)), Some(fields)) =
            (row.as_apply(), self.catalog.fields(to))
        else {
            return Ok(row);
        };
        let pairs = || values.iter().zip(&fields);
        if values.len() != fields.len()
            || !pairs().all(|it| cast::allowed(it.0.ty, it.1.ty, CastContext::Explicit))
        {
            return Ok(row);
        }
        let convert = |(value, field): (&Expr, &Field)| {
            let value = match &value.kind {
                // The row has made text of its literals.
                Kind::Constant(Value::Text(text))
                    if !cast::is_immutable(value.ty, field.ty) && field.typmod.is_none() =>
                {
                    let literal = self.literal(text, field.ty).at(value.location)?;
                    self.note_relative(value.location, literal.clone());
                    literal
                }
                _ => self.convert_fields(value.clone(), field.ty, context)?,
            };
            Ok(fit(self.convert_with(value, field.ty, field.typmod)?, field.typmod, context))
        };
        Ok(Expr::row(pairs().map(convert).collect::<Result<_>>()?).at(row.location))
    }

    /// Converts arguments to what a function takes. One that makes text of any value is given names
    /// in place of oids, since it could not look them up.
    pub(super) fn convert_for(
        &mut self,
        function: &mut Call,
        arguments: Vec<Expr>,
    ) -> Result<Vec<Expr>> {
        let format = Format(function.first_format());
        if format > self.format {
            self.all_names().require_format(format, &format!("this use of {}", function.name()))?;
        }
        let arguments = self.convert_all(arguments, &function.arguments)?;
        if !matches!(function.result, Type::Text | Type::Json | Type::Jsonb) {
            return Ok(arguments);
        }
        let arguments = arguments.into_iter().map(|argument| self.with_names(argument));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        function.arguments = arguments.iter().map(|argument| argument.ty).collect();
        Ok(arguments)
    }

    fn with_names(&mut self, expr: Expr) -> Result<Expr> {
        match expr.as_apply() {
            _ if is_named(expr.ty) && expr.ty.is_array() => {
                self.convert(expr, array_of(Type::Text)?)
            }
            _ if is_named(expr.ty) => self.convert(expr, Type::Text),
            _ if let Some((row, presence)) = expr.as_nullable_row() => {
                Ok(self.with_names(row.clone())?.unless_null(presence.clone()))
            }
            Some((Op::Row { names, types }, fields)) if types.iter().copied().any(is_named) => {
                let fields = fields.iter().map(|field| self.with_names(field.clone()));
                Ok(Expr::named_row(fields.collect::<Result<_>>()?, names.clone()))
            }
            _ if self.hides_names(&expr) => Ok(self.with_inner_names(expr)),
            _ => Ok(expr),
        }
    }

    /// Whether it is a row, or an array of rows, that is known to have a `regclass` or the like within it. An index keeps their numbers.
    fn hides_names(&self, expr: &Expr) -> bool {
        let has_names = |it: &Expr| is_named(it.ty) || self.hides_names(it);
        let of_type = |oid: Oid| self.catalog.fields(Type::Row(oid.0)).unwrap_or_default();
        let of_slot =
            || expr.as_slot().and_then(|it| self.fields.get(&it)).into_iter().flatten().cloned();
        expr.ty.element().unwrap_or(expr.ty).is_row()
            && self.scope().clause != Clause::Index
            && (expr.as_apply().is_some_and(|it| it.1.iter().any(has_names))
                || self
                    .catalog
                    .types_within(expr.row_type())
                    .into_iter()
                    .flat_map(of_type)
                    .chain(of_slot())
                    .any(|it| is_named(it.ty)))
    }

    fn with_inner_names(&mut self, rows: Expr) -> Expr {
        self.rely_on_catalog_if(true);
        let ty = rows.ty;
        Expr::apply(Op::CastNames { from: ty, to: ty, is_immutable: false }, vec![rows], ty)
    }
}

/// Unlike the default settings in all that can change a literal, but for the order of a date's fields.
fn elsewhere() -> Settings {
    let (zone, now) = (TimeZone::fixed(3600), Timestamp(1_234_567_890_123_456));
    Settings { zone, now, interval_style: IntervalStyle::SqlStandard, ..Settings::default() }
}

fn is_textual(ty: Type) -> bool {
    ty.element().unwrap_or(ty).is_string()
}

fn cannot_cast<T>(from: Type, to: Type, location: i32) -> Result<T> {
    fault(SqlState::CANNOT_COERCE, location, format!("cannot cast type {from} to {to}"))
}

pub(super) fn fit(expr: Expr, typmod: Typmod, context: CastContext) -> Expr {
    if typmod.is_none() || typmod == expr.typmod {
        return expr.with_typmod(typmod);
    }
    let (ty, location) = (expr.ty, expr.location);
    let fitted = match &expr.kind {
        Kind::Constant(Value::Null) => expr,
        Kind::Constant(value)
            if let Ok(value) = cast::apply_typmod(value.clone(), ty, typmod, context) =>
        {
            Expr::constant(value, ty)
        }
        _ => Expr::apply(Op::Fit { ty, typmod, context }, vec![expr], ty),
    };
    fitted.with_typmod(typmod).at(location)
}

pub(super) fn array_of(element: Type) -> Result<Type> {
    if element.element().is_some() {
        return Err(Error::unsupported("an array of several dimensions"));
    }
    element.array().ok_or_else(|| {
        let message = format!("could not find array type for data type {element}");
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

/// PostGraphile casts each column of the catalog, and a null, to the type that it has in PostgreSQL.
fn stand_in(cast: &TypeCast, name: &ast::TypeName) -> Option<Type> {
    let ty = match tree::names(&name.names)[..] {
        ["pg_catalog", "xid"] => Type::Oid,
        ["pg_catalog", "aclitem" | "pg_node_tree" | "anyarray"] => Type::Text,
        _ => return None,
    };
    match tree::inner(&cast.arg)? {
        NodeEnum::ColumnRef(_) | NodeEnum::AConst(ast::AConst { isnull: true, .. }) => {
            if name.array_bounds.is_empty() { Some(ty) } else { ty.array() }
        }
        _ => None,
    }
}
