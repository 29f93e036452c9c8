//! A column's definition, in CREATE TABLE and ADD COLUMN.

use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, ConstrType, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type, Typmod};

use super::editor::Editor;
use super::formula::require_immutable;
use crate::bind::{Clause, require_collatable};
use crate::catalog::{Column, ColumnDefault, Formula, Oid, Table};
use crate::expr::{Collation, Expr};

use crate::tree::{self, each};

const COLUMNS_MAX: u16 = 1600;
pub const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];

/// What is left of a definition once its column exists. It may speak of later columns.
pub struct Rest<'a> {
    pub position: usize,
    source: Option<Source<'a>>,
    /// As the table's constraints that they are short for.
    pub constraints: Vec<ast::Constraint>,
}

enum Source<'a> {
    Serial,
    /// DEFAULT, or either kind of GENERATED.
    Clause(&'a ast::Constraint),
}

impl Editor<'_, '_> {
    pub fn define_column<'d>(
        &mut self,
        table: Oid,
        definition: &'d ast::ColumnDef,
    ) -> Result<Rest<'d>> {
        let type_name = tree::given(definition.type_name.as_ref())?;
        if !definition.fdwoptions.is_empty() {
            return Err(Error::unsupported("OPTIONS of a column"));
        }
        let serial = serial_type(type_name)?;
        let (ty, typmod) = match serial {
            Some(ty) => (ty, Typmod::NONE),
            None => self.column_type(definition)?,
        };
        admit_compression(&definition.compression, ty)?;
        let position = self.change_table(table, |t| append(t, &definition.colname, ty, typmod))?;
        let (rest, not_null) = self.read_clauses(table, position, definition, serial.is_some())?;
        let (collation, domain) = self.collation_and_domain(definition, ty)?;
        self.change_table(table, |table| {
            let column = &mut table.columns[position];
            (column.not_null, column.collation, column.domain) = (not_null, collation, domain);
        });
        Ok(rest)
    }

    /// Also says whether they make the column NOT NULL.
    pub fn read_clauses<'d>(
        &self,
        table: Oid,
        position: usize,
        definition: &'d ast::ColumnDef,
        is_serial: bool,
    ) -> Result<(Rest<'d>, bool)> {
        let of_table =
            format!("column \"{}\" of table \"{}\"", definition.colname, self.table(table).name);
        let conflict =
            |what: &str| Error::new(SqlState::SYNTAX_ERROR, format!("{what} for {of_table}"));
        let mut rest =
            Rest { position, source: is_serial.then_some(Source::Serial), constraints: vec![] };
        admit_timing(&definition.constraints)?;
        let (mut null, mut not_null) = (false, is_serial);
        for clause in each!(Constraint in definition.constraints) {
            match clause.contype() {
                ConstrType::ConstrNull => null = true,
                ConstrType::ConstrNotnull if clause.is_no_inherit => {
                    return Err(conflict("NOT NULL cannot be NO INHERIT"));
                }
                ConstrType::ConstrNotnull => not_null = true,
                kind @ (ConstrType::ConstrDefault
                | ConstrType::ConstrIdentity
                | ConstrType::ConstrGenerated) => {
                    not_null |= kind == ConstrType::ConstrIdentity;
                    if rest.source.replace(Source::Clause(clause)).is_some() {
                        return Err(conflict("multiple default values specified"));
                    }
                }
                _ => gather(&mut rest.constraints, clause, &definition.colname)?,
            }
        }
        if null && not_null {
            return Err(conflict("conflicting NULL/NOT NULL declarations"));
        }
        Ok((rest, not_null))
    }

    pub fn column_type(&self, definition: &ast::ColumnDef) -> Result<(Type, Typmod)> {
        let (mut binder, name) = (self.binder(), tree::given(definition.type_name.as_ref())?);
        binder
            .domain_at(name)
            .map_or_else(|| binder.type_name(name), |it| Ok((it.value.ty, it.value.typmod)))
    }

    pub fn collation_and_domain(
        &self,
        definition: &ast::ColumnDef,
        ty: Type,
    ) -> Result<(Option<String>, Option<Oid>)> {
        let domain = self.binder().domain_at(tree::given(definition.type_name.as_ref())?);
        let collation = match definition.coll_clause.as_deref() {
            None => domain.and_then(|it| it.value.collation.clone()),
            clause => collation_of(&mut self.binder(), clause, ty)?,
        };
        Ok((collation, domain.map(|it| it.oid)))
    }

    /// Gives the column its default, once all the columns exist.
    pub fn finish_column(&mut self, table: Oid, rest: &Rest<'_>) -> Result<()> {
        let position = rest.position;
        let default = match rest.source {
            None => return Ok(()),
            Some(Source::Serial) => {
                Some(ColumnDefault::Sequence(self.own_sequence(table, position, &[])?))
            }
            Some(Source::Clause(clause)) => match clause.contype() {
                ConstrType::ConstrIdentity => Some(self.identity(table, position, clause)?),
                ConstrType::ConstrGenerated => Some(self.generation(table, position, clause)?),
                _ => self.default(table, position, tree::given(clause.raw_expr.as_deref())?)?,
            },
        };
        self.change_table(table, |table| table.columns[position].default = default);
        refuse_chained_generation(self.catalog.table(table))
    }

    pub fn default(
        &mut self,
        table: Oid,
        position: usize,
        node: &Node,
    ) -> Result<Option<ColumnDefault>> {
        let table = self.table(table);
        let (formula, expr) = self.column_formula(&table, position, node, Clause::Default)?;
        let is_drawn = |&oid: &Oid| {
            let drawn = self.binder().assign(Expr::nextval(oid, false), &table.columns[position]);
            drawn.is_ok_and(|drawn| drawn == expr)
        };
        Ok(match (&node.node, formula.sequences.iter().copied().find(is_drawn)) {
            (Some(NodeEnum::AConst(constant)), _)
                if constant.isnull && table.columns[position].domain.is_none() =>
            {
                None
            }
            (_, Some(sequence)) => Some(ColumnDefault::Sequence(sequence)),
            _ => Some(ColumnDefault::Expression(formula)),
        })
    }

    pub fn column_formula(
        &mut self,
        table: &Arc<Table>,
        position: usize,
        node: &Node,
        clause: Clause,
    ) -> Result<(Formula, Expr)> {
        self.formula(table, node, |binder, node| {
            let expr = binder.expr(node, clause)?;
            binder.assign(expr, &table.columns[position]).map_err(of_default)
        })
    }

    pub fn identity(
        &mut self,
        table: Oid,
        position: usize,
        clause: &ast::Constraint,
    ) -> Result<ColumnDefault> {
        require_identity_type(self.table(table).columns[position].ty)?;
        let sequence = self.own_sequence(table, position, &clause.options)?;
        Ok(ColumnDefault::Identity { sequence, always: clause.generated_when == "a" })
    }

    fn generation(
        &mut self,
        table: Oid,
        position: usize,
        clause: &ast::Constraint,
    ) -> Result<ColumnDefault> {
        if clause.generated_kind == "v" {
            // Its formula is immutable, so no query can tell.
            let message = "a virtual generated column is stored, as if it were declared STORED";
            self.context
                .session
                .notify(rookery_value::Notice::new(SqlState::SUCCESSFUL_COMPLETION, message));
        }
        let (table, node) = (self.table(table), tree::given(clause.raw_expr.as_deref())?);
        let (formula, expr) = self.column_formula(&table, position, node, Clause::Generated)?;
        self.admit_immediate(&expr)?;
        require_immutable(&expr, "generation expression is not immutable")?;
        Ok(ColumnDefault::Generated(formula))
    }
}

/// Adds a column that has only a name and a type, and gives its position.
pub fn append(table: &mut Table, name: &str, ty: Type, typmod: Typmod) -> Result<usize> {
    admit_column_name(table, name).map_err(|mut error| {
        if table.position_of(name).is_some() {
            error.message = format!("column \"{name}\" specified more than once");
        }
        error
    })?;
    admit_column_type(name, ty)?;
    let id = table.next_column;
    if id.0 > COLUMNS_MAX {
        let message = format!("tables can have at most {COLUMNS_MAX} columns");
        return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
    }
    table.next_column = ColumnId(id.0 + 1);
    let (name, (default, missing, comment, collation)) = (name.to_owned(), Default::default());
    table.columns.push(Column {
        id,
        name,
        ty,
        typmod,
        not_null: false,
        default,
        missing,
        comment,
        collation,
        tuning: Default::default(),
        has_former_labels: false,
        inner_enums: Default::default(),
        domain: None,
    });
    Ok(table.columns.len() - 1)
}

/// Adds a column that is to hold the values of `expr`.
pub fn append_for(editor: &mut Editor<'_, '_>, table: Oid, name: &str, expr: &Expr) -> Result<()> {
    editor.binder().locale_of(std::slice::from_ref(expr))?;
    let collation = expr.own_collation(&editor.catalog).map(String::from);
    editor.change_table(table, |table| {
        let position = append(table, name, expr.ty, expr.typmod)?;
        table.columns[position].collation = collation;
        table.columns[position].domain = expr.domain();
        Ok(())
    })
}

pub fn admit_column_name(table: &Table, name: &str) -> Result<()> {
    let message = if table.position_of(name).is_some() {
        format!("column \"{name}\" of relation \"{}\" already exists", table.name)
    } else if SYSTEM_COLUMNS.contains(&name) {
        format!("column name \"{name}\" conflicts with a system column name")
    } else {
        return Ok(());
    };
    Err(Error::new(SqlState::DUPLICATE_COLUMN, message))
}

/// The store compresses everything in its own way, so the method is only checked.
pub fn admit_compression(method: &str, ty: Type) -> Result<()> {
    match method {
        "" | "default" => Ok(()),
        _ if ty.length() > 0 => Err(Error::unsupported(format!("compression of type {ty}"))),
        "pglz" | "lz4" => Ok(()),
        _ => Err(Error::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("invalid compression method \"{method}\""),
        )),
    }
}

pub fn admit_storage(storage: &str, ty: Type) -> Result<()> {
    match storage.to_ascii_lowercase().as_str() {
        "plain" => Ok(()),
        "external" | "extended" | "main" if ty.length() < 0 => Ok(()),
        "external" | "extended" | "main" => {
            Err(Error::unsupported(format!("storage other than PLAIN for type {ty}")))
        }
        _ => {
            let message = format!("invalid storage type \"{storage}\"");
            Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}

pub fn admit_column_type(name: &str, ty: Type) -> Result<()> {
    if matches!(ty.element().unwrap_or(ty), Type::Void | Type::Record | Type::Unknown) {
        let message = format!("column \"{name}\" has pseudo-type {ty}");
        return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    Ok(())
}

/// `None` for the default.
pub fn admit_collation(
    binder: &mut crate::bind::Binder<'_>,
    name: &[Node],
) -> Result<Option<String>> {
    match tree::names(name).pop() {
        None | Some("default") => Ok(None),
        Some(last) => binder.collation_at(name).map(|_| Some(last.to_owned())),
    }
}

pub fn collation_name(column: &Column) -> &str {
    let of_type = if Collation::of_type(column.ty).is_c() { "C" } else { "default" };
    column.collation.as_deref().unwrap_or(of_type)
}

pub fn collation_of(
    binder: &mut crate::bind::Binder<'_>,
    clause: Option<&ast::CollateClause>,
    ty: Type,
) -> Result<Option<String>> {
    let Some(clause) = clause else { return Ok(None) };
    require_collatable(ty)?;
    // "default" goes without saying, unless the type has another of its own.
    let default = Collation::of_type(ty).is_c().then(|| "default".to_owned());
    Ok(admit_collation(binder, &clause.collname)?.or(default))
}

pub fn require_identity_type(ty: Type) -> Result<()> {
    if !ty.is_integer() {
        let message = "identity column type must be smallint, integer, or bigint";
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    Ok(())
}

fn serial_type(name: &ast::TypeName) -> Result<Option<Type>> {
    let ty = match tree::names(&name.names)[..] {
        ["smallserial" | "serial2"] => Type::Int2,
        ["serial" | "serial4"] => Type::Int4,
        ["bigserial" | "serial8"] => Type::Int8,
        _ => return Ok(None),
    };
    if !name.array_bounds.is_empty() {
        return Err(Error::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "array of serial is not implemented",
        ));
    }
    Ok(Some(ty))
}

/// Adds a column's constraint to the list, or applies an attribute to the one before it.
fn gather(
    constraints: &mut Vec<ast::Constraint>,
    clause: &ast::Constraint,
    column: &str,
) -> Result<()> {
    let own = || vec![Node { node: Some(NodeEnum::String(ast::String { sval: column.into() })) }];
    let last = constraints.last_mut().filter(|last| last.contype() != ConstrType::ConstrCheck);
    match (clause.contype(), last) {
        (ConstrType::ConstrCheck, _) => constraints.push(clause.clone()),
        (ConstrType::ConstrPrimary | ConstrType::ConstrUnique, _) => {
            constraints.push(ast::Constraint { keys: own(), ..clause.clone() });
        }
        (ConstrType::ConstrForeign, _) => {
            constraints.push(ast::Constraint { fk_attrs: own(), ..clause.clone() });
        }
        (ConstrType::ConstrAttrDeferrable, Some(last)) => last.deferrable = true,
        (ConstrType::ConstrAttrDeferred, Some(last)) => {
            (last.deferrable, last.initdeferred) = (true, true)
        }
        (ConstrType::ConstrAttrNotDeferrable | ConstrType::ConstrAttrImmediate, Some(_)) => {}
        (ConstrType::ConstrAttrEnforced | ConstrType::ConstrAttrNotEnforced, _) => {
            return Err(Error::unsupported("ENFORCED or NOT ENFORCED"));
        }
        _ => return Err(Error::new(SqlState::SYNTAX_ERROR, "misplaced DEFERRABLE clause")),
    }
    Ok(())
}

/// Each constraint of a column may say once whether it is deferrable, and once how it starts.
fn admit_timing(clauses: &[Node]) -> Result<()> {
    use ConstrType::*;
    let kinds = Vec::from_iter(each!(Constraint in clauses).map(|it| it.contype()));
    let pairs = [
        [ConstrAttrDeferrable, ConstrAttrNotDeferrable],
        [ConstrAttrDeferred, ConstrAttrImmediate],
        [ConstrAttrNotDeferrable, ConstrAttrDeferred],
    ];
    let mut runs = kinds.split(|it| !pairs.as_flattened().contains(it));
    if runs
        .any(|run| pairs.iter().any(|pair| run.iter().filter(|it| pair.contains(it)).count() > 1))
    {
        return Err(Error::new(
            SqlState::SYNTAX_ERROR,
            "conflicting or repeated DEFERRABLE or INITIALLY clauses",
        ));
    }
    Ok(())
}

fn refuse_chained_generation(table: &Table) -> Result<()> {
    let inputs = table.columns.iter().filter_map(Column::generation).flat_map(|f| &f.columns);
    let Some(chained) = inputs.map(|&id| table.column(id)).find(|c| c.generation().is_some())
    else {
        return Ok(());
    };
    let name = &chained.name;
    let message = format!("cannot use generated column \"{name}\" in column generation expression");
    let error = Error::new(SqlState::INVALID_OBJECT_DEFINITION, message);
    Err(error.with_detail("A generated column cannot reference another generated column."))
}

fn of_default(mut error: Error) -> Error {
    error.message = error.message.replace("but expression is of", "but default expression is of");
    error
}
