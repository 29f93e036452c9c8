//! The functions of extensions are built in, and no entries of the catalog. From format 9 each can have privileges all the
//! same, which are kept under the oid that `pg_proc` gives it.

use rookery_function::{Signature, extension};
use rookery_value::Type;

use super::builtin::{PROCEDURES, Procedure, declared, procedure};
use crate::catalog::{Catalog, DeclaredType, InstalledExtension, Oid, Security, UNRECORDED};

/// Its form with a dictionary has other types in PostgreSQL, so no dump could name it. It has the privileges of the plain one.
const UNACCENT: &str = "unaccent";
const ANY_ELEMENT: DeclaredType = DeclaredType::Pseudo(2283);

/// The function that stands behind an operator in PostgreSQL. Most cannot be called here, and only hold privileges.
pub struct OperatorFunction {
    extension: &'static str,
    symbol: &'static str,
    pub name: &'static str,
    pub parameters: Vec<DeclaredType>,
    pub result: DeclaredType,
    /// As `pg_proc` has it.
    pub volatility: &'static str,
}

pub static OPERATOR_FUNCTIONS: rookery_budget::Lazy<Vec<OperatorFunction>> =
    rookery_budget::Lazy::new(|| {
        let parse = |line: &'static str| {
            let [extension, symbol, name, left, right, result, volatility] =
                Vec::from_iter(line.split_whitespace()).try_into().expect(line);
            let [left, right, result] = [left, right, result]
                .map(|it| Type::from_name(it).map_or(ANY_ELEMENT, DeclaredType::Type));
            OperatorFunction {
                extension,
                symbol,
                name,
                parameters: vec![left, right],
                result,
                volatility,
            }
        };
        include_str!("operator_functions.txt").lines().map(parse).collect()
    });

/// `None` unless the operator is an extension's.
pub fn oid_of_operator_function(symbol: &str, operands: &[Type]) -> Option<Oid> {
    let takes =
        |(own, &ty): (&DeclaredType, &Type)| [ANY_ELEMENT, DeclaredType::Type(ty)].contains(own);
    let function = OPERATOR_FUNCTIONS
        .iter()
        .find(|it| it.symbol == symbol && it.parameters.iter().zip(operands).all(takes))?;
    PROCEDURES
        .iter()
        .find(|it| it.name == function.name && it.parameters == function.parameters)
        .map(|it| it.oid)
}

impl Procedure {
    pub(super) fn behind_operator(&self) -> Option<&'static OperatorFunction> {
        OPERATOR_FUNCTIONS
            .iter()
            .find(|it| it.name == self.name && it.parameters == self.parameters)
    }

    fn extension(&self) -> Option<&'static str> {
        self.provider().filter(|_| self.name != UNACCENT || self.parameters.len() == 1)
    }

    /// The extension without which it does not exist.
    pub(super) fn provider(&self) -> Option<&'static str> {
        if let Some(function) = self.behind_operator() {
            return Some(function.extension);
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
