//! What describes partitioned tables.

use std::sync::Arc;

use rookery_function::{TreeMember, quote_identifier};
use rookery_value::{Settings, Type, Value, text};

use super::class::{Attribute, Class, number};
use super::operator_class::class_oid;
use super::{Sheet, SystemTable, definition, each, function, spelling, values};
use crate::Context;
use crate::bind::Binder;
use crate::catalog::{
    IndexPart, Method, Oid, PartSource, Partitioning, RangeDatum, Relation, Strategy,
    SubtableBound, Table,
};
use crate::ddl::formula::quoted;
use crate::expr::Effect;

/// What `relpartbound` has before a subtable's oid, in place of a `pg_node_tree`.
const BOUND_PREFIX: &str = "bound of ";

pub fn tables() -> Vec<SystemTable> {
    vec![
        each(
            2611,
            "pg_inherits",
            "inhrelid oid, inhparent oid, inhseqno int4 = 1, inhdetachpending bool = f",
            |_, class, sheet| {
                class.parent().into_iter().for_each(|it| sheet.push(values![class.oid(), it]))
            },
        ),
        each(
            3350,
            "pg_partitioned_table",
            "partrelid oid, partstrat char, partnatts int2, partdefid oid, partattrs int2vector,
             partclass oidvector, partcollation oidvector, partexprs text",
            pg_partitioned_table,
        ),
    ]
}

pub fn functions() -> Vec<Effect> {
    vec![
        Effect::of_catalog("pg_get_partkeydef(oid) -> text", |a, c| {
            Ok(table(a, c).and_then(|it| key_definition(c, it)).into())
        }),
        Effect::of_catalog("pg_get_partition_constraintdef(oid) -> text", |a, c| {
            let spelled = |table: &Arc<Table>| {
                let stored = spelling::stored(
                    &subtable_condition(c, table, c.session.settings())?,
                    Type::Bool,
                );
                Some(spelling::spell(c, table.oid, &stored, false))
            };
            Ok(table(a, c).and_then(spelled).into())
        }),
        Effect::of_catalog("pg_partition_root(regclass) -> regclass", |a, c| {
            Ok(c.partition_ancestors(function::oid(&a[0]).0).pop().into())
        }),
    ]
}

fn table<'a>(arguments: &[Value], context: &'a Context<'_>) -> Option<&'a Arc<Table>> {
    match context.catalog().relation(function::oid(&arguments[0]))? {
        Relation::Table(table) => Some(table),
        _ => None,
    }
}

impl Class<'_> {
    /// The partitioned table or index that it is a part of.
    pub(super) fn parent(self) -> Option<Oid> {
        match self {
            Class::Own(Relation::Table(table)) => table.parent(),
            Class::Own(Relation::Index(table, index)) => table.inherited_from(index.oid),
            _ => None,
        }
    }

    pub(super) fn is_partitioned(self) -> bool {
        matches!(self, Class::Own(Relation::Table(table) | Relation::Index(table, _)) if table.is_partitioned())
    }

    pub(super) fn parts(self, context: &Context<'_>) -> Vec<Oid> {
        match self {
            Class::Own(Relation::Table(table)) => table.subtables().collect(),
            Class::Own(Relation::Index(table, index)) => {
                context.catalog().heirs(table.oid, index.oid).map(|it| it.1).collect()
            }
            _ => Vec::new(),
        }
    }

    /// `pg_class.relpartbound`.
    pub(super) fn stored_bound(self) -> Option<String> {
        self.as_table()?.parent().map(|_| format!("{BOUND_PREFIX}{}", self.oid().0))
    }
}

impl Context<'_> {
    fn member_of_tree(&self, oid: Oid) -> Option<Class<'_>> {
        self.names().class(oid).filter(|it| it.is_partitioned() || it.parent().is_some())
    }

    /// The relation itself comes first.
    pub(crate) fn partition_ancestors(&self, oid: u32) -> Vec<u32> {
        let parent = |it: &Class<'_>| self.member_of_tree(it.parent()?);
        std::iter::successors(self.member_of_tree(Oid(oid)), parent).map(|it| it.oid().0).collect()
    }

    /// Level by level, and by age among siblings.
    pub(crate) fn partition_tree(&self, oid: u32) -> Vec<TreeMember> {
        let (mut unseen, mut all) = (std::collections::VecDeque::from([(Oid(oid), 0)]), Vec::new());
        while let Some((oid, level)) = unseen.pop_front() {
            let Some(class) = self.member_of_tree(oid) else { continue };
            let mut parts = class.parts(self);
            parts.sort_unstable();
            unseen.extend(parts.into_iter().map(|it| (it, level + 1)));
            let parent = class.parent().map(|it| it.0);
            all.push(TreeMember { oid: oid.0, parent, is_leaf: !class.is_partitioned(), level });
        }
        all
    }
}

fn key_attributes<'a>(
    context: &Context<'_>,
    table: &'a Arc<Table>,
    key: &'a [IndexPart],
) -> Vec<Attribute<'a>> {
    let attribute = |part: &'a IndexPart| {
        let own = match &part.source {
            PartSource::Column(id) => Attribute::of(table.column(*id)),
            PartSource::Expression(formula) => spelling::as_attribute(context, table, formula),
        };
        Attribute { collation: part.collation.clone().or(own.collation), ..own }
    };
    key.iter().map(attribute).collect()
}

fn pg_partitioned_table(context: &Context<'_>, class: Class<'_>, sheet: &mut Sheet) {
    let Class::Own(Relation::Table(table)) = class else { return };
    let Some(partitioning) = table.partitioning.as_deref() else { return };
    let (key, attributes) = (&partitioning.key, key_attributes(context, table, &partitioning.key));
    let method = if partitioning.strategy == Strategy::Hash { Method::Hash } else { Method::Btree };
    let classes = key
        .iter()
        .zip(&attributes)
        .map(|(part, it)| class_oid(method, part.class.as_deref(), it.ty).into());
    let formulas = Vec::from_iter(partitioning.formulas().map(|it| &*it.sql)).join(", ");
    sheet.push(values![
        table.oid,
        &partitioning.strategy.name()[..1],
        key.len() as i64,
        partitioning.default().map_or(Oid(0), |at| partitioning.subtables()[at].oid),
        Value::vector(
            Type::Int2,
            key.iter().map(|it| it.column().map_or(0, number).into()).collect()
        ),
        Value::vector(Type::Oid, classes.collect()),
        Value::vector(
            Type::Oid,
            attributes.iter().map(|it| it.collation_oid(context).into()).collect()
        ),
        (!formulas.is_empty()).then(|| spelling::stored(&formulas, Type::Text)),
    ]);
}

fn key_definition(context: &Context<'_>, table: &Table) -> Option<String> {
    let partitioning = table.partitioning.as_ref()?;
    let part = |part: &IndexPart| {
        let collation =
            part.collation.as_ref().map(|it| format!(" COLLATE {}", quote_identifier(it)));
        let class = part.class.as_ref().map(|it| format!(" {it}"));
        [definition::index_part(context, table, part, false)]
            .into_iter()
            .chain(collation)
            .chain(class)
            .collect()
    };
    let parts: Vec<String> = partitioning.key.iter().map(part).collect();
    Some(format!("{} ({})", partitioning.strategy.name().to_uppercase(), parts.join(", ")))
}

/// Writes the bounds of one partitioned table.
struct Bounds<'a, 'c> {
    context: &'a Context<'c>,
    settings: &'a Settings,
    parent: &'a Table,
    partitioning: &'a Partitioning,
    types: Vec<Type>,
}

impl<'a, 'c> Bounds<'a, 'c> {
    fn of(
        context: &'a Context<'c>,
        parent: &'a Arc<Table>,
        settings: &'a Settings,
    ) -> Option<Self> {
        let mut binder = Binder::new(context.names(), &[]);
        let row = binder.add_table(parent, None);
        let types = binder.partition_key(parent, &row).ok()?.iter().map(|it| it.ty).collect();
        Some(Bounds {
            context,
            settings,
            parent,
            partitioning: parent.partitioning.as_deref()?,
            types,
        })
    }

    fn text(&self, part: usize, value: &Value) -> String {
        // A label may have been renamed.
        let ty = self.types[part];
        let value = self.context.catalog().conform(value, ty).unwrap_or_else(|_| value.clone());
        text::to_string(&value, ty, self.settings)
    }

    fn literal(&self, part: usize, value: &Value) -> String {
        if value.is_null() {
            return "NULL".into();
        }
        let text = self.text(part, value);
        let is_unsigned = text.starts_with(|it: char| it.is_ascii_digit());
        match self.types[part] {
            Type::Bool => (*value == Value::Bool(true)).to_string(),
            Type::Int4 if is_unsigned => text,
            Type::Numeric if is_unsigned && text.contains('.') => text,
            _ => quoted(&text),
        }
    }

    fn clause(&self, bound: &SubtableBound) -> String {
        let end = |end: &[RangeDatum]| {
            let each = end.iter().enumerate().map(|(part, datum)| match datum {
                RangeDatum::Least => "MINVALUE".into(),
                RangeDatum::Value(value) => self.literal(part, value),
                RangeDatum::Greatest => "MAXVALUE".into(),
            });
            Vec::from_iter(each).join(", ")
        };
        match bound {
            SubtableBound::Range(from, to) => {
                format!("FOR VALUES FROM ({}) TO ({})", end(from), end(to))
            }
            SubtableBound::List(values) => {
                format!(
                    "FOR VALUES IN ({})",
                    Vec::from_iter(values.iter().map(|it| self.literal(0, it))).join(", ")
                )
            }
            SubtableBound::Hash { modulus, remainder } => {
                format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
            }
            SubtableBound::Default => "DEFAULT".into(),
        }
    }

    fn key(&self, part: usize) -> String {
        match &self.partitioning.key[part].source {
            PartSource::Column(id) => quote_identifier(&self.parent.column(*id).name).into(),
            PartSource::Expression(formula) => format!("({})", formula.sql),
        }
    }

    fn test(&self, part: usize, symbol: &str, value: &Value) -> String {
        format!("{} {symbol} {}", self.key(part), quoted(&self.text(part, value)))
    }

    /// What must all hold of a row within the bound.
    fn conditions(&self, bound: &SubtableBound) -> Vec<String> {
        let parts = 0..self.types.len();
        let present = parts.clone().map(|it| format!("{} IS NOT NULL", self.key(it)));
        let others = || self.partitioning.bounded().iter().map(|it| &it.bound);
        match bound {
            SubtableBound::Range(from, to) => present.chain(self.within(from, to)).collect(),
            SubtableBound::List(values) => {
                let given = Vec::from_iter(values.iter().filter(|it| !it.is_null()));
                let list =
                    Vec::from_iter(given.iter().map(|it| quoted(&self.text(0, it)))).join(", ");
                let test = (!given.is_empty()).then(|| format!("{} IN ({list})", self.key(0)));
                match given.len() == values.len() {
                    true => present.chain(test).collect(),
                    false => {
                        vec![any_of([format!("{} IS NULL", self.key(0))].into_iter().chain(test))]
                    }
                }
            }
            SubtableBound::Hash { modulus, remainder } => {
                let (oid, key) =
                    (self.parent.oid.0, Vec::from_iter(parts.map(|it| self.key(it))).join(", "));
                vec![format!(
                    "satisfies_hash_partition('{oid}'::oid, {modulus}, {remainder}, {key})"
                )]
            }
            SubtableBound::Default if others().next().is_none() => Vec::new(),
            SubtableBound::Default => {
                let mut values = Vec::new();
                let ranges = others().filter_map(|bound| {
                    match bound {
                        SubtableBound::Range(from, to) => {
                            return Some(all_of(self.within(from, to)));
                        }
                        SubtableBound::List(own) => values.extend_from_slice(own),
                        _ => {}
                    }
                    None
                });
                let ranges = Vec::from_iter(ranges);
                values.sort();
                vec![format!(
                    "NOT {}",
                    all_of(match ranges.is_empty() {
                        true => self.conditions(&SubtableBound::List(values)),
                        false => present.chain([any_of(ranges)]).collect(),
                    })
                )]
            }
        }
    }

    fn within(&self, from: &[RangeDatum], to: &[RangeDatum]) -> Vec<String> {
        let value = |datum: &RangeDatum| {
            if let RangeDatum::Value(it) = datum { Some(it.clone()) } else { None }
        };
        let shared = from.iter().zip(to).map_while(|(from, to)| value(from).filter(|_| from == to));
        let mut all =
            Vec::from_iter(shared.enumerate().map(|(part, it)| self.test(part, "=", &it)));
        let start = all.len();
        for (end, strict, lax, closing) in
            [(from, ">", ">=", RangeDatum::Least), (to, "<", "<=", RangeDatum::Greatest)]
        {
            let values = Vec::from_iter(end.iter().map_while(value));
            let arms = (start..values.len()).map(|part| {
                let is_included = end.get(part + 1).map_or(lax == ">=", |next| *next == closing);
                let equal = (start..part).map(|it| self.test(it, "=", &values[it]));
                all_of(equal.chain([self.test(
                    part,
                    if is_included { lax } else { strict },
                    &values[part],
                )]))
            });
            all.extend((start < values.len()).then(|| any_of(arms)));
        }
        all
    }
}

fn all_of(terms: impl IntoIterator<Item = String>) -> String {
    let terms = Vec::from_iter(terms);
    if terms.is_empty() { "true".into() } else { format!("({})", terms.join(" AND ")) }
}

fn any_of(terms: impl IntoIterator<Item = String>) -> String {
    format!("({})", Vec::from_iter(terms).join(" OR "))
}

/// `pg_get_expr`, if `stored` is from [`Class::stored_bound`].
pub(super) fn spell_bound(context: &Context<'_>, stored: &str) -> Option<String> {
    let oid = Oid(stored.strip_prefix(BOUND_PREFIX)?.parse().ok()?);
    let bounds =
        Bounds::of(context, context.catalog().ancestors(oid).next()?, context.session.settings())?;
    Some(bounds.clause(bounds.partitioning.bound_of(oid)?))
}

/// What holds of all the rows of a subtable, and of no others, as SQL.
pub fn subtable_condition(
    context: &Context<'_>,
    table: &Table,
    settings: &Settings,
) -> Option<String> {
    let (mut all, mut own) = (Vec::new(), table.oid);
    for parent in context.catalog().ancestors(table.oid) {
        let bounds = Bounds::of(context, parent, settings)?;
        all.splice(0..0, bounds.conditions(bounds.partitioning.bound_of(own)?));
        own = parent.oid;
    }
    (!all.is_empty()).then(|| all_of(all))
}
