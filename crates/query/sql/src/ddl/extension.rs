//! CREATE EXTENSION, which switches on one of those that are built in.

use std::sync::Arc;

use rookery_function::extension;
use rookery_runtime::format::Format;
use rookery_syntax::ast;
use rookery_value::{Error, Result, SqlState};

use super::editor::Editor;
use crate::catalog::{Entry, InstalledExtension};
use crate::tree;

/// Every database has these without asking.
pub const ALWAYS_THERE: [&str; 2] = ["plpgsql", "pg_stat_statements"];

impl Editor<'_, '_> {
    pub fn create_extension(&mut self, create: &ast::CreateExtensionStmt) -> Result<()> {
        let name = &create.extname;
        if name == "plpgsql" || self.catalog.extension_named(name, self.lookups()).is_some() {
            let error = Error::new(
                SqlState::DUPLICATE_OBJECT,
                format!("extension \"{name}\" already exists"),
            );
            return self.skip_if(create.if_not_exists, error);
        }
        if ALWAYS_THERE.contains(&&**name) {
            return Ok(());
        }
        let own = extension::named(name)
            .ok_or_else(|| Error::unsupported(format!("CREATE EXTENSION {name}")))?;
        self.names()
            .require_format(Format(own.first_format()), &format!("the extension {name}"))?;
        if name == "citext" {
            self.catalog.admit_citext()?;
        }
        let mut schema = String::new();
        for option in tree::distinct_options(&create.options)? {
            match (&*option.defname, tree::option_text(option).unwrap_or_default()) {
                ("schema", named) => schema = named,
                ("new_version", version) if version != own.version => {
                    return Err(Error::unsupported(format!("version {version} of {name}")));
                }
                _ => {}
            }
        }
        let (schema, oid) =
            (self.home_of(&tree::range_var(&[&schema, name])?)?, self.catalog.new_oid()?);
        self.put_extension(InstalledExtension {
            oid,
            schema,
            name: name.clone(),
            comment: Some(own.comment.into()),
        });
        Ok(())
    }

    pub fn has_extension(&self, name: &str) -> bool {
        self.catalog.extension_named(name, self.lookups()).is_some()
    }

    pub fn find_extension(&self, name: &str) -> Result<InstalledExtension> {
        match self.catalog.extension_named(name, self.lookups()) {
            Some(found) => Ok(InstalledExtension::clone(found)),
            None if name == "plpgsql" => Err(Error::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                format!("must be owner of extension {name}"),
            )),
            None => Err(Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("extension \"{name}\" does not exist"),
            )),
        }
    }

    pub fn put_extension(&mut self, extension: InstalledExtension) {
        self.catalog.put(Entry::Extension(Arc::new(extension)));
    }
}
