//! The SQL that the catalog keeps, and where it keeps it.
//!
//! STORED-1. Stored SQL means for good what it meant when it was stored. The tenant's own types and functions
//!           are spelled by their oids, and a literal so that no setting matters (`Editor::pin`). Any other
//!           name of a type or a function is a built-in one.
//! STORED-2. It is bound with no regard to the session: not its search path, its role or its settings (`bind::stored`).
//! STORED-3. [`Entry::stored_sql`] lists all of it. Whatever looks for its users, or rewrites it, goes by that list.
//!
//! The quoted body of a function is not stored SQL. As in PostgreSQL, its names are looked up when it runs.

use std::sync::Arc;

use rookery_value::{Result, Type, Typmod};

use super::{
    Catalog, Column, ColumnDefault, Entry, Formula, Object, Oid, PartSource, Routine, Table, View,
    ViewSource, named_in,
};

#[derive(Clone)]
pub struct StoredSql<'a> {
    /// What must be dropped if something that the text uses is.
    pub holder: Object,
    pub text: &'a str,
    pub form: Form<'a>,
}

/// What a text is, and what its names can stand for.
#[derive(Clone)]
pub enum Form<'a> {
    /// An expression, over a row of the table if there is one. A bare literal has the type.
    Expression(Option<Arc<Table>>, (Type, Typmod)),
    /// The WHEN of a trigger.
    Condition(&'a Table),
    Query(&'a View),
    /// One of a [`super::BoundBody`].
    Statement(&'a Routine, &'a View),
}

impl<'a> Form<'a> {
    /// What goes before such a text to make a statement of it.
    pub fn prefix(&self) -> &'static str {
        if self.view().is_some() { "" } else { "SELECT " }
    }

    pub fn view(&self) -> Option<&'a View> {
        match *self {
            Form::Query(view) | Form::Statement(_, view) => Some(view),
            Form::Expression(..) | Form::Condition(_) => None,
        }
    }
}

impl<'a> StoredSql<'a> {
    /// The tenant's own types, functions and extensions that it names.
    pub fn pinned(&self) -> impl Iterator<Item = Oid> + use<'a> {
        named_in(self.text)
    }

    pub fn sources(&self) -> &'a [ViewSource] {
        self.form.view().map_or(&[], |view| &view.sources)
    }
}

impl Entry {
    pub fn stored_sql<'a>(&'a self) -> Vec<StoredSql<'a>> {
        let (oid, mut all) = (self.oid(), Vec::new());
        let mut add = |holder, text: &'a str, form| all.push(StoredSql { holder, text, form });
        match self {
            Entry::Table(table) => list_table(table, add),
            Entry::View(view) => add(Object::View(oid), &view.sql, Form::Query(view)),
            Entry::Domain(domain) => {
                let table = &domain.as_table();
                if let Some(ColumnDefault::Expression(it)) = &domain.value.default {
                    add(Object::Domain(oid), &it.sql, for_column(table, &domain.value));
                }
                for check in &domain.checks {
                    add(
                        Object::DomainCheck(oid, check.oid),
                        &check.condition.sql,
                        over(table, Type::Bool),
                    );
                }
            }
            Entry::Routine(routine) => {
                for parameter in &routine.parameters {
                    if let Some(text) = &parameter.default {
                        let ty = parameter.ty.concrete().unwrap_or(Type::Unknown);
                        add(Object::Routine(oid), text, Form::Expression(None, (ty, Typmod::NONE)));
                    }
                }
                for it in routine.bound_body.iter().flat_map(|body| &body.statements) {
                    add(Object::Routine(oid), &it.sql, Form::Statement(routine, it));
                }
            }
            Entry::Schema(_)
            | Entry::Sequence(_)
            | Entry::Enumeration(_)
            | Entry::Composite(_)
            | Entry::Extension(_)
            | Entry::Roles(_)
            | Entry::Replication(_)
            | Entry::Security(_)
            | Entry::Collation(_) => {}
        }
        all
    }

    /// A copy with the texts that `respell` gives, unless they are all the same as before.
    pub fn respelled(
        &self,
        respell: impl FnMut(&StoredSql<'_>) -> Result<String>,
    ) -> Result<Option<Entry>> {
        let old = self.stored_sql();
        let new = old.iter().map(respell).collect::<Result<Vec<_>>>()?;
        if old.iter().map(|it| it.text).eq(&new) {
            return Ok(None);
        }
        let mut entry = self.clone();
        let places = entry.texts_mut();
        assert!(old.iter().map(|it| it.text).eq(places.iter().map(|it| it.as_str())), "STORED-3");
        places.into_iter().zip(new).for_each(|(place, text)| *place = text);
        Ok(Some(entry))
    }

    /// In the order of [`Entry::stored_sql`].
    fn texts_mut(&mut self) -> Vec<&mut String> {
        fn of_view(view: &mut Arc<View>) -> &mut String {
            &mut Arc::make_mut(view).sql
        }
        match self {
            Entry::Table(table) => {
                let (formulas, views) = Arc::make_mut(table).texts_mut();
                formulas.map(|it| &mut it.sql).chain(views.map(of_view)).collect()
            }
            Entry::View(view) => vec![of_view(view)],
            Entry::Domain(domain) => {
                let domain = Arc::make_mut(domain);
                let checks = domain.checks.iter_mut().map(|it| &mut it.condition);
                of_column(&mut domain.value)
                    .into_iter()
                    .chain(checks)
                    .map(|it| &mut it.sql)
                    .collect()
            }
            Entry::Routine(routine) => {
                let routine = Arc::make_mut(routine);
                let body = routine.bound_body.iter_mut().flat_map(|it| &mut it.statements);
                let defaults = routine.parameters.iter_mut().flat_map(|it| &mut it.default);
                defaults.chain(body.map(of_view)).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn list_table<'a>(table: &'a Arc<Table>, mut add: impl FnMut(Object, &'a str, Form<'a>)) {
    let oid = table.oid;
    for column in &table.columns {
        let (holder, formula) = match &column.default {
            Some(ColumnDefault::Expression(it)) => (Object::Default(oid, column.id), it),
            Some(ColumnDefault::Generated(it)) => (Object::Column(oid, column.id), it),
            Some(ColumnDefault::Sequence(_) | ColumnDefault::Identity { .. }) | None => continue,
        };
        add(holder, &formula.sql, for_column(table, column));
    }
    for check in &table.checks {
        add(Object::Check(oid, check.oid), &check.condition.sql, over(table, Type::Bool));
    }
    for index in &table.indexes {
        for part in &index.parts {
            if let PartSource::Expression(it) = &part.source {
                add(Object::Index(oid, index.oid), &it.sql, over(table, Type::Text));
            }
        }
        if let Some(it) = &index.predicate {
            add(Object::Index(oid, index.oid), &it.sql, over(table, Type::Bool));
        }
    }
    for it in table.partitioning.iter().flat_map(|it| it.formulas()) {
        add(Object::Table(oid), &it.sql, over(table, Type::Text));
    }
    for trigger in &table.triggers {
        if let Some(it) = &trigger.condition {
            add(Object::Trigger(oid, trigger.oid), &it.sql, Form::Condition(table));
        }
    }
    for policy in &table.policies {
        for it in policy.conditions() {
            add(Object::Policy(oid, policy.oid), &it.sql, Form::Query(it));
        }
    }
    if let Some(it) = &table.materialized {
        add(Object::Table(oid), &it.view.sql, Form::Query(&it.view));
    }
}

fn over(table: &Arc<Table>, bare: Type) -> Form<'static> {
    Form::Expression(Some(table.clone()), (bare, Typmod::NONE))
}

fn for_column(table: &Arc<Table>, column: &Column) -> Form<'static> {
    Form::Expression(Some(table.clone()), (column.ty, column.typmod))
}

impl Table {
    pub(crate) fn texts_mut(
        &mut self,
    ) -> (impl Iterator<Item = &mut Formula>, impl Iterator<Item = &mut Arc<View>>) {
        let indexed = self
            .indexes
            .iter_mut()
            .flat_map(|index| of_parts(&mut index.parts).chain(&mut index.predicate));
        let key = self.partitioning.iter_mut().flat_map(|it| of_parts(&mut Arc::make_mut(it).key));
        let formulas = (self.columns.iter_mut().filter_map(of_column))
            .chain(self.checks.iter_mut().map(|it| &mut it.condition))
            .chain(indexed)
            .chain(key)
            .chain(self.triggers.iter_mut().flat_map(|it| &mut it.condition));
        let views = (self.policies.iter_mut())
            .flat_map(|it| it.using.iter_mut().chain(&mut it.check))
            .chain(self.materialized.iter_mut().map(|it| &mut it.view));
        (formulas, views)
    }
}

fn of_parts(parts: &mut [super::IndexPart]) -> impl Iterator<Item = &mut Formula> {
    parts.iter_mut().filter_map(|part| match &mut part.source {
        PartSource::Expression(formula) => Some(formula),
        PartSource::Column(_) => None,
    })
}

fn of_column(column: &mut Column) -> Option<&mut Formula> {
    match column.default.as_mut()? {
        ColumnDefault::Expression(it) | ColumnDefault::Generated(it) => Some(it),
        ColumnDefault::Sequence(_) | ColumnDefault::Identity { .. } => None,
    }
}

impl Catalog {
    pub fn stored_sql(&self) -> impl Iterator<Item = StoredSql<'_>> {
        self.entries().flat_map(Entry::stored_sql)
    }
}
