//! The functions of extensions are built in, and no entries of the catalog. From format 9 each can have privileges all the
//! same, which are kept under the oid that `pg_proc` gives it.

use rookery_function::{Signature, extension};

use super::builtin::{PROCEDURES, Procedure, declared, procedure};
use crate::catalog::{Catalog, InstalledExtension, Oid, Security, UNRECORDED};

/// Its form with a dictionary has other types in PostgreSQL, so no dump could name it. It has the privileges of the plain one.
const UNACCENT: &str = "unaccent";

impl Procedure {
    fn extension(&self) -> Option<&'static str> {
        if self.name == UNACCENT && self.parameters.len() > 1 {
            return None;
        }
        Some(extension::of_function(&self.name).filter(|it| !it.shares(&self.name))?.name)
    }
}

/// `None` unless it is an extension's.
pub fn oid_of_extension_function(signature: &Signature) -> Option<Oid> {
    extension::of_function(signature.name)?;
    let is_it = |it: &&Procedure| {
        it.name == signature.name
            && it.extension().is_some()
            && (it.name == UNACCENT
                || signature.parameter_types().map(declared).eq(it.parameters.iter().copied()))
    };
    PROCEDURES.iter().find(is_it).map(|it| it.oid)
}

impl Catalog {
    /// `None` unless its extension is installed.
    pub(crate) fn extension_function(
        &self,
        oid: Oid,
    ) -> Option<(&'static Procedure, &InstalledExtension)> {
        let function = procedure(oid)?;
        Some((function, self.extension_named(function.extension()?, &UNRECORDED)?))
    }

    pub(crate) fn extension_functions(
        &self,
    ) -> impl Iterator<Item = (&'static Procedure, &InstalledExtension)> {
        PROCEDURES.iter().filter_map(|it| self.extension_function(it.oid))
    }

    /// The extension of such a function, if that has privileges of its own. It is then shown as a member, so that a dump has them.
    pub(super) fn extension_granting(&self, function: Oid) -> Option<&InstalledExtension> {
        self.entry(Security::entry_of(function))?;
        Some(self.extension_function(function)?.1)
    }
}
