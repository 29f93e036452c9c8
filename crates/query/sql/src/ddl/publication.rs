//! CREATE, ALTER and DROP PUBLICATION, and having writers begin and cease to record their changes.
//!
//! CAPTURE-1. Whoever changes what a table's writers record holds that table's entry, so they all see the same.
//! CAPTURE-2. Whoever makes or changes a table relies on the entry of [`Replication`], so no table escapes CAPTURE-1.
//!
//! Left out: row filters and column lists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_runtime::format::Format;
use rookery_syntax::ast::{self, AlterPublicationAction, Node, PublicationObjSpecType};
use rookery_value::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::editor::{Editor, lock, table_in};
use crate::Context;
use crate::catalog::{Actions, Catalog, Entry, Oid, Publication, Relation, Replication, privilege};
use crate::role::denied;
use crate::stream::no_such_publication;
use crate::tree::{self, each};

/// The name of each that has a table goes along with every transaction that writes to it.
const PUBLICATIONS_MAX: usize = 64;

/// From format 13. Each has a value of [`Replication::capture`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CaptureStep {
    Begin(u64),
    /// It does nothing if a slot has been made since that was read.
    End(u64),
}

impl CaptureStep {
    pub(super) async fn run(self, context: &mut Context<'_>) -> Result<()> {
        let mut editor = Editor::open(context, "CREATE_REPLICATION_SLOT").await?;
        for attempt in 0.. {
            let saved = async {
                editor.change_replication(|it| match self {
                    CaptureStep::Begin(value) => it.capture = Some(value),
                    CaptureStep::End(value) => _ = it.capture.take_if(|it| *it == value),
                })?;
                editor.save().await
            };
            match saved.await {
                Ok(()) => break,
                Err(error) => editor.start_over(error, attempt).await?,
            }
        }
        Ok(())
    }
}

/// CAPTURE-1. What a table's writers record follows from the publications, from the table, and from its ancestors.
pub(super) fn recaptured(before: &Catalog, after: &Catalog, changed: &BTreeSet<Oid>) -> Vec<Oid> {
    let is_captured = [before, after].iter().any(|it| it.replication().capture.is_some());
    let bears_on_others = |&oid: &Oid| {
        oid == Replication::ENTRY || table_in(before, oid).is_some_and(|it| it.is_partitioned())
    };
    match is_captured && changed.iter().any(bears_on_others) {
        true => before.captured_differently(after),
        false => Vec::new(),
    }
}

impl Editor<'_, '_> {
    pub(super) fn change_replication(
        &mut self,
        change: impl FnOnce(&mut Replication),
    ) -> Result<()> {
        let mut replication = self.catalog.replication().clone();
        change(&mut replication);
        if replication != *self.catalog.replication() {
            self.context.names().require_format(Format::THIRTEEN, "logical replication")?;
            self.catalog.put(Entry::Replication(Arc::new(replication)));
        }
        Ok(())
    }

    /// CAPTURE-1 and CAPTURE-2, before the `changed` entries are locked.
    pub(super) async fn heed_capture(&mut self, changed: &BTreeSet<Oid>) -> Result<()> {
        let mut tables = changed.iter().filter_map(|&oid| table_in(&self.catalog, oid));
        if tables.any(|table| self.catalog.is_publishable(table)) {
            self.sources.push(Replication::ENTRY);
        }
        let [old, new] = [&*self.base, &self.catalog].map(|it| it.replication());
        let is_alike = old.publications == new.publications;
        match [old, new].map(|it| it.capture.is_some()) {
            [false, false] => return Ok(()),
            [true, true] if is_alike => return Ok(()),
            _ => self.lookups().note_whole(&self.base),
        }
        // The tables come last, since their writers wait from then on.
        let mut entries = BTreeSet::from_iter(self.base.captured_differently(&self.catalog));
        self.claim_large(&entries).await?;
        if is_alike {
            // Only the capture is switched, and no client's DDL is to wait behind that for an idle writer.
            entries.insert(Replication::ENTRY);
        } else {
            lock(self.context, Replication::ENTRY).await?;
        }
        self.lock_patiently(entries).await
    }

    /// It must be the role's own.
    fn find_publication(&self, name: &str) -> Result<Publication> {
        self.lookups().note_entry(&self.catalog, Replication::ENTRY);
        let found = self.catalog.replication().publications.get(name);
        let found = found.ok_or_else(|| no_such_publication(name))?;
        if !self.catalog.roles().has_privileges_of(self.role, found.owner) {
            return Err(denied(format!("must be owner of publication {name}")));
        }
        Ok(found.clone())
    }

    fn put_publication(&mut self, name: &str, publication: Publication) -> Result<()> {
        self.sources.push(crate::catalog::Roles::ENTRY);
        self.change_replication(|it| drop(it.publications.insert(name.to_owned(), publication)))
    }

    pub(super) fn change_publication(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut Publication),
    ) -> Result<()> {
        let mut publication = self.find_publication(name)?;
        change(&mut publication);
        self.put_publication(name, publication)
    }

    fn admit_publication(&self, name: &str) -> Result<()> {
        self.catalog.require(self.role, Oid::DATABASE, privilege::CREATE)?;
        self.lookups().note_entry(&self.catalog, Replication::ENTRY);
        if self.catalog.replication().publications.contains_key(name) {
            let message = format!("publication \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        Ok(())
    }

    pub(super) fn create_publication(&mut self, create: &ast::CreatePublicationStmt) -> Result<()> {
        self.admit_publication(&create.pubname)?;
        if create.for_all_tables && !self.is_owner() {
            return Err(denied(
                "must be the database's owner to create FOR ALL TABLES publication",
            ));
        }
        if self.catalog.replication().publications.len() >= PUBLICATIONS_MAX {
            let message = format!("a database can have at most {PUBLICATIONS_MAX} publications");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let mut publication = Publication {
            oid: self.catalog.new_oid()?,
            owner: self.role,
            actions: Actions::NAMED.iter().map(|it| it.1).collect(),
            has_all_tables: create.for_all_tables,
            is_via_root: false,
            members: BTreeMap::new(),
            comment: None,
        };
        set_options(&mut publication, &create.options)?;
        for member in self.members(&create.pubobjects, true)? {
            publication.members.insert(member, self.catalog.new_oid()?);
        }
        self.put_publication(&create.pubname, publication)
    }

    pub(super) fn alter_publication(&mut self, alter: &ast::AlterPublicationStmt) -> Result<()> {
        let (name, action) = (&alter.pubname, alter.action());
        let mut publication = self.find_publication(name)?;
        set_options(&mut publication, &alter.options)?;
        let is_dropping = action == AlterPublicationAction::ApDropObjects;
        let members = self.members(&alter.pubobjects, !is_dropping)?;
        if publication.has_all_tables && !members.is_empty() {
            let message = format!("publication \"{name}\" is defined as FOR ALL TABLES");
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        if action == AlterPublicationAction::ApSetObjects {
            publication.members.retain(|it, _| members.contains(it));
        }
        for member in members {
            let title = match self.catalog.relation(member) {
                Some(table) => format!("relation \"{}\"", table.name()),
                None => format!("schema \"{}\"", self.catalog.schema(member).name),
            };
            match (action, publication.members.remove(&member)) {
                (AlterPublicationAction::ApDropObjects, Some(_)) => {}
                (AlterPublicationAction::ApDropObjects, None) => {
                    let message = format!("{title} is not part of the publication");
                    return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
                }
                (AlterPublicationAction::ApAddObjects, Some(_)) => {
                    let message = format!("{title} is already member of publication \"{name}\"");
                    return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
                }
                (_, kept) => {
                    publication
                        .members
                        .insert(member, kept.map_or_else(|| self.catalog.new_oid(), Ok)?);
                }
            }
        }
        self.put_publication(name, publication)
    }

    /// The tables and the schemas that are named.
    fn members(&self, objects: &[Node], are_added: bool) -> Result<BTreeSet<Oid>> {
        let member = |object: &ast::PublicationObjSpec| match &object.pubtable {
            Some(table) if table.where_clause.is_some() || !table.columns.is_empty() => {
                Err(Error::unsupported("a row filter or a column list in a publication"))
            }
            Some(table) => self.member_table(tree::given(table.relation.as_ref())?, are_added),
            None if are_added && !self.is_owner() => {
                Err(denied("must be the database's owner to publish the tables of a schema"))
            }
            None if object.pubobjtype() == PublicationObjSpecType::PublicationobjTablesInSchema => {
                self.require_schema(&object.name)
            }
            None => {
                let mut path = self.context.search_path().iter();
                let current =
                    path.find_map(|it| self.schema_named(it).filter(|&it| !self.is_temporary(it)));
                current.ok_or_else(|| {
                    Error::new(
                        SqlState::INVALID_SCHEMA_NAME,
                        "no schema has been selected for CURRENT_SCHEMA",
                    )
                })
            }
        };
        each!(PublicationObjSpec in objects).map(|it| member(it)).collect()
    }

    fn member_table(&self, name: &ast::RangeVar, is_added: bool) -> Result<Oid> {
        match self.find(name)? {
            relation if !is_added => Ok(relation.oid()),
            Relation::Table(table) if self.catalog.is_publishable(table) => {
                self.require_owner(table.oid).map(|()| table.oid)
            }
            other => {
                let message = format!("cannot add relation \"{}\" to publication", other.name());
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_detail(
                    "Only tables that are neither temporary nor unlogged can be published.",
                ))
            }
        }
    }

    pub(super) fn drop_publications(&mut self, statement: &ast::DropStmt) -> Result<()> {
        let mut doomed = Vec::new();
        for name in statement.objects.iter().flat_map(tree::dotted) {
            match self.find_publication(name) {
                Ok(_) => doomed.push(name),
                Err(error) => {
                    let is_missing = error.state == SqlState::UNDEFINED_OBJECT;
                    self.skip_if(statement.missing_ok && is_missing, error)?
                }
            }
        }
        self.change_replication(|it| it.publications.retain(|name, _| !doomed.contains(&&**name)))
    }

    pub(super) fn rename_publication(&mut self, old: &str, new: &str) -> Result<()> {
        let publication = self.find_publication(old)?;
        self.admit_publication(new)?;
        if self.catalog.replication().capture.is_some() {
            let what = "renaming a publication while there is a replication slot";
            self.context.names().require_format(Format::FIFTEEN, what)?;
        }
        self.change_replication(|it| drop(it.publications.remove(old)))?;
        self.put_publication(new, publication)
    }

    pub(super) fn give_publication_away(&mut self, name: &str, heir: &ast::RoleSpec) -> Result<()> {
        let heir = self.find_role(heir)?;
        self.require_member(heir)?;
        let publication = self.find_publication(name)?;
        if !self.is_owner() && publication.owner != heir {
            self.catalog.require(heir, Oid::DATABASE, privilege::CREATE)?;
            let is_schema = |it: &Oid| matches!(self.catalog.entry(*it), Some(Entry::Schema(_)));
            if publication.has_all_tables || publication.members.keys().any(is_schema) {
                return Err(crate::role::denied(format!(
                    "permission denied to change owner of publication \"{name}\""
                )));
            }
        }
        self.change_publication(name, |it| it.owner = heir)
    }
}

fn set_options(publication: &mut Publication, options: &[Node]) -> Result<()> {
    let unrecognized =
        |what: String| Error::new(SqlState::SYNTAX_ERROR, format!("unrecognized {what}"));
    for option in tree::distinct_options(options)? {
        match &*option.defname {
            "publish" => {
                let list = tree::option_text(option).unwrap_or_default().to_ascii_lowercase();
                let action = |name: &str| {
                    let found = Actions::NAMED.iter().find(|it| it.0 == name).map(|it| it.1);
                    found.ok_or_else(|| {
                        unrecognized(format!(
                            "value for publication option \"publish\": \"{name}\""
                        ))
                    })
                };
                let names = list.split(',').map(str::trim).filter(|_| !list.trim().is_empty());
                publication.actions = names.map(action).collect::<Result<_>>()?;
            }
            "publish_via_partition_root" => publication.is_via_root = tree::option_flag(option)?,
            other => return Err(unrecognized(format!("publication parameter: \"{other}\""))),
        }
    }
    Ok(())
}
