//! PARTITION BY, and FOR VALUES.

use std::sync::Arc;

use rookery_runtime::format::Format;
use rookery_syntax::ast::{self, Node, NodeEnum, PartitionStrategy};
use rookery_value::{Error, Result, SqlState, Value};

use super::column::{SYSTEM_COLUMNS, append};
use super::editor::Editor;
use crate::bind::Clause;
use crate::catalog::{
    Column, IndexPart, Method, Oid, PartSource, Partitioning, RangeDatum, Strategy, SubtableBound,
    Table,
};
use crate::expr::Op;
use crate::tree::{self, each};

const KEY_PARTS_MAX: usize = 32;

pub(super) fn invalid_object<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message))
}

pub(super) fn invalid_table<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message))
}

impl Editor<'_, '_> {
    /// For a table that is being created.
    pub(super) fn partition_by(&mut self, oid: Oid, clause: &ast::PartitionSpec) -> Result<()> {
        self.names().require_format(Format::THIRTEEN, "a partitioned table")?;
        // LIKE has brought it.
        if !self.table(oid).clauses.uninherited.is_empty() {
            let message = "cannot add NO INHERIT constraint to a partitioned table";
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let strategy = match clause.strategy() {
            PartitionStrategy::List => Strategy::List,
            PartitionStrategy::Hash => Strategy::Hash,
            _ => Strategy::Range,
        };
        if clause.part_params.len() > KEY_PARTS_MAX {
            let message = format!("cannot partition using more than {KEY_PARTS_MAX} columns");
            return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
        }
        if strategy == Strategy::List && clause.part_params.len() > 1 {
            return invalid_object(
                "cannot use \"list\" partition strategy with more than one column",
            );
        }
        let key =
            each!(PartitionElem in clause.part_params).map(|it| self.key_part(oid, strategy, it));
        let partitioning = Partitioning::new(strategy, key.collect::<Result<_>>()?);
        let table = self.table(oid);
        if partitioning.inputs().any(|id| table.column(id).generation().is_some()) {
            return invalid_object("cannot use generated column in partition key");
        }
        if let Some(option) = table.options.first() {
            let name = option.split('=').next().unwrap_or_default();
            let message = format!("unrecognized parameter \"{name}\"");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        self.change_table(oid, |table| table.partitioning = Some(Arc::new(partitioning)));
        let table = self.table(oid);
        table.indexes.iter().try_for_each(|it| super::inheritance::admit_index(&table, it))
    }

    fn key_part(
        &mut self,
        oid: Oid,
        strategy: Strategy,
        element: &ast::PartitionElem,
    ) -> Result<IndexPart> {
        if SYSTEM_COLUMNS.contains(&&*element.name) {
            return invalid_object(format!(
                "cannot use system column \"{}\" in partition key",
                element.name
            ));
        }
        let element = ast::IndexElem {
            name: element.name.clone(),
            expr: element.expr.clone(),
            collation: element.collation.clone(),
            opclass: element.opclass.clone(),
            ordering: ast::SortByDir::SortbyDefault.into(),
            nulls_ordering: ast::SortByNulls::SortbyNullsDefault.into(),
            ..Default::default()
        };
        let method = if strategy == Strategy::Hash { Method::Hash } else { Method::Btree };
        let part = self.part(&self.table(oid), method, &element)?;
        let table = self.table(oid);
        let mut text = match &part.source {
            PartSource::Column(id) => {
                rookery_function::quote_identifier(&table.column(*id).name).into()
            }
            PartSource::Expression(it) if it.columns.is_empty() => {
                return invalid_object("cannot use constant expression as partition key");
            }
            PartSource::Expression(it) => format!("({})", it.sql),
        };
        let mut binder = self.binder();
        let row = binder.add_table(&table, None);
        let own = binder.formula(&text, &row, Clause::Index)?;
        text.extend(
            part.collation
                .as_ref()
                .map(|it| format!(" COLLATE {}", rookery_function::quote_identifier(it))),
        );
        // Bounds are compared as values are.
        let symbol = if strategy == Strategy::Range { '<' } else { '=' };
        let test = binder.formula(&format!("({text}) {symbol} ({text})"), &row, Clause::Index)?;
        let is_plain = matches!(test.as_apply(), Some((Op::Compare(_), [left, _])) if *left == own);
        if !is_plain || strategy == Strategy::Hash && !rookery_function::is_hashable(own.ty) {
            let collation = if own.ty.is_string() { " under this collation" } else { "" };
            return Err(Error::unsupported(format!(
                "partitioning by {} of {}{collation}",
                strategy.name(),
                own.ty
            )));
        }
        Ok(part)
    }

    /// The bound of a new subtable, which is called `name`.
    pub(super) fn bound(
        &mut self,
        parent: &Arc<Table>,
        name: &str,
        clause: &ast::PartitionBoundSpec,
    ) -> Result<SubtableBound> {
        let Some(partitioning) = parent.partitioning.as_deref() else {
            return invalid_object(format!("table \"{}\" is not partitioned", parent.name));
        };
        let (strategy, columns) = (partitioning.strategy, self.key_columns(parent)?);
        let bound = match (strategy, &*clause.strategy) {
            (Strategy::Hash, _) if clause.is_default => {
                return invalid_table("a hash-partitioned table may not have a default partition");
            }
            _ if clause.is_default => SubtableBound::Default,
            (Strategy::Hash, "h") => hash_bound(partitioning, clause)?,
            (Strategy::List, "l") => {
                let (mut values, mut seen) = (Vec::new(), std::collections::BTreeSet::new());
                for node in &clause.listdatums {
                    let value = self.bound_value(node, &columns[0])?;
                    values.extend(seen.insert(value.clone()).then_some(value));
                }
                SubtableBound::List(values)
            }
            (Strategy::Range, "r") => {
                let from = self.range_end("FROM", &clause.lowerdatums, &columns)?;
                let to = self.range_end("TO", &clause.upperdatums, &columns)?;
                if from >= to {
                    return invalid_object(format!(
                        "empty range bound specified for partition \"{name}\""
                    ));
                }
                SubtableBound::Range(from, to)
            }
            _ => {
                return invalid_table(format!(
                    "invalid bound specification for a {} partition",
                    strategy.name()
                ));
            }
        };
        let Some(other) = partitioning.overlapping(&bound) else { return Ok(bound) };
        let other = &self.catalog.table(other).name;
        invalid_object(match bound {
            SubtableBound::Default => format!(
                "partition \"{name}\" conflicts with existing default partition \"{other}\""
            ),
            _ => format!("partition \"{name}\" would overlap partition \"{other}\""),
        })
    }

    /// The parts of the key, as columns that could hold their values.
    fn key_columns(&self, table: &Arc<Table>) -> Result<Vec<Column>> {
        let (mut binder, mut key) =
            (self.binder(), Table::new(table.oid, table.schema, "", table.rows));
        let row = binder.add_table(table, None);
        for (at, part) in binder.partition_key(table, &row)?.iter().enumerate() {
            append(&mut key, &format!("key{at}"), part.ty, part.typmod)?;
        }
        Ok(key.columns)
    }

    fn bound_value(&mut self, node: &Node, column: &Column) -> Result<Value> {
        let mut binder = self.binder();
        let expr = binder.expr(node, Clause::Default)?;
        let expr = binder.assign(expr, column).map_err(|mut error| {
            if error.state == SqlState::DATATYPE_MISMATCH {
                (error.message, error.hint) =
                    (format!("specified value cannot be cast to type {}", column.ty), None);
            }
            error
        })?;
        super::formula::refuse_parameters(&binder.finish()?)?;
        if !expr.is_pure_but_for_routines() {
            return Err(Error::unsupported("a partition bound that reads or changes the database"));
        }
        expr.eval_row(self.context, &[])
    }

    fn range_end(
        &mut self,
        title: &str,
        nodes: &[Node],
        columns: &[Column],
    ) -> Result<Vec<RangeDatum>> {
        if nodes.len() != columns.len() {
            return invalid_table(format!(
                "{title} must specify exactly one value per partitioning column"
            ));
        }
        let mut end = Vec::new();
        for (node, column) in nodes.iter().zip(columns) {
            let word = match &node.node {
                Some(NodeEnum::ColumnRef(it)) => tree::names(&it.fields),
                _ => Vec::new(),
            };
            end.push(match word[..] {
                ["minvalue"] => RangeDatum::Least,
                ["maxvalue"] => RangeDatum::Greatest,
                _ => match self.bound_value(node, column)? {
                    Value::Null => return invalid_object("cannot specify NULL in range bound"),
                    value => RangeDatum::Value(value),
                },
            });
        }
        if let Some([infinite, _]) =
            end.windows(2).find(|it| !matches!(it[0], RangeDatum::Value(_)) && it[0] != it[1])
        {
            let word = if *infinite == RangeDatum::Least { "MINVALUE" } else { "MAXVALUE" };
            let message = format!("every bound following {word} must also be {word}");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(end)
    }
}

fn hash_bound(
    partitioning: &Partitioning,
    clause: &ast::PartitionBoundSpec,
) -> Result<SubtableBound> {
    let (modulus, remainder) = (clause.modulus.max(0) as u32, clause.remainder.max(0) as u32);
    if modulus == 0 {
        return invalid_table(
            "modulus for hash partition must be an integer value greater than zero",
        );
    }
    if remainder >= modulus {
        return invalid_table("remainder for hash partition must be less than modulus");
    }
    let fits = |bound: &SubtableBound| matches!(*bound, SubtableBound::Hash { modulus: other, .. } if other.max(modulus).is_multiple_of(other.min(modulus)));
    if !partitioning.subtables().iter().all(|it| fits(&it.bound)) {
        return invalid_object(
            "every hash partition modulus must be a factor of the next larger modulus",
        );
    }
    Ok(SubtableBound::Hash { modulus, remainder })
}
