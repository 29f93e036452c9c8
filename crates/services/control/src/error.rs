//! Why a call failed, in one line that says what to do next.

use rookery_cluster::ReshapeError;
use rookery_runtime::format::FormatError;
use rookery_runtime::{CellId, NodeInfo};
use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// All but `Unavailable` and `Abandoned` mean that nothing changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request is wrong in itself.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    /// The request cannot work as things stand.
    #[error("{0}")]
    Refused(String),
    /// The request may or may not have been carried out, and is safe to repeat.
    #[error("{0}")]
    Unavailable(String),
    /// The caller may not ask for this.
    #[error("{0}")]
    Forbidden(String),
    /// There is no room in this cell.
    #[error("{0}")]
    Full(String),
    /// The tenant is another cell's by now.
    #[error("{0}")]
    Moved(String),
    /// Like `Unavailable`, but only the caller may repeat it, since it may have stopped waiting.
    #[error("{0}")]
    Abandoned(String),
    /// The caller meant another database than the one that has this name now.
    #[error("{0}")]
    Mismatch(String),
    /// The caller must say by its id which database it means.
    #[error("{0}")]
    Unidentified(String),
}

impl Error {
    pub(crate) fn no_database(name: &str) -> Error {
        Error::NotFound(format!("there is no database {name:?}; `rookery db list` names them"))
    }

    pub(crate) fn not_dropped(name: &str) -> Error {
        Error::NotFound(format!(
            "there is no database {name:?} to bring back: it was not dropped, is not yours, or has \
             been purged; `rookery db list --dropped` names those that are kept"
        ))
    }

    pub(crate) fn crowded_by_dropped(how: &str) -> Error {
        Error::Refused(format!(
            "dropped databases, which are kept for a day, {how}; see `rookery db list --dropped`, and \
             erase some for good with `rookery db drop NAME --purge --id ID`"
        ))
    }

    pub(crate) fn name_taken(name: &str) -> Error {
        Error::Refused(format!(
            "the name {name:?} has been taken since, and another database of that name already \
             exists; drop that first, and then name this one with `--id`"
        ))
    }

    pub(crate) fn unconsented(refusal: &str) -> Error {
        Error::Refused(format!(
            "{refusal}. Nothing was changed. To go on all the same, give --accept-loss"
        ))
    }

    pub(crate) fn not_for_customers() -> Error {
        Error::Forbidden("a customer's token does not allow this; it takes an operator's".into())
    }

    pub(crate) fn busy(name: &str) -> Error {
        Error::Refused(format!("database {name:?} has a move under way; wait for that to finish"))
    }

    pub(crate) fn restoring(name: &str) -> Error {
        Error::Refused(format!("database {name:?} is not restored yet; see `rookery db show`"))
    }

    pub(crate) fn no_vault() -> Error {
        Error::Refused(
            "backups have no place yet; give one with `rookery fleet backups --to`".into(),
        )
    }

    pub(crate) fn no_node(name: &str) -> Error {
        Error::NotFound(format!("there is no node {name:?}; `rookery fleet status` names them"))
    }

    pub(crate) fn no_cell(cell: CellId) -> Error {
        Error::NotFound(format!("there is no cell {cell}; `rookery fleet status` names them"))
    }

    pub(crate) fn changing_cells(name: &str) -> Error {
        Error::Moved(format!("database {name:?} is on its way to another cell; try again"))
    }

    pub(crate) fn silent(node: &NodeInfo) -> Error {
        Error::Unavailable(format!("node {} does not answer; try again", node.name))
    }

    pub(crate) fn silent_cell(cell: CellId) -> Error {
        Error::Unavailable(format!("cell {cell} does not answer; see `rookery fleet status`"))
    }

    pub(crate) fn given_up(cell: CellId) -> Error {
        Error::Refused(format!("cell {cell} has been given up, and stays out of the fleet"))
    }

    pub(crate) fn former_root() -> Error {
        Error::Moved(
            "another cell has become the root; try again, at a node of another cell if this lasts"
                .into(),
        )
    }

    pub(crate) fn unconfirmed_root() -> Error {
        Error::Unavailable(
            "no other cell answers, so this one cannot tell whether it is still the root; try again, or \
             run `rookery fleet status` with the token of `rookery init`, and `rookery fleet forget` \
             for the nodes that are gone for good"
                .into(),
        )
    }

    pub(crate) fn possible_heir(cell: CellId) -> Error {
        Error::Unavailable(format!(
            "the directory of cell {cell} does not answer, so this node cannot tell whether the token \
             has been revoked there; try again, or use the token of `rookery init`, and run \
             `rookery fleet forget` for the nodes that are gone for good"
        ))
    }

    pub(crate) fn no_directory() -> Error {
        Error::Unavailable("the directory does not answer; see `rookery fleet status`".into())
    }
}

impl From<rookery_kv::Error> for Error {
    fn from(error: rookery_kv::Error) -> Error {
        Error::Unavailable(format!("{error}; try again"))
    }
}

impl From<rookery_storage::Error> for Error {
    fn from(error: rookery_storage::Error) -> Error {
        Error::Unavailable(error.to_string())
    }
}

impl From<ReshapeError> for Error {
    fn from(error: ReshapeError) -> Error {
        match error {
            ReshapeError::Route(_) => Error::Unavailable(error.to_string()),
            ReshapeError::Refused { .. } => Error::Refused(error.to_string()),
        }
    }
}

impl From<FormatError> for Error {
    fn from(error: FormatError) -> Error {
        Error::Unavailable(error.to_string())
    }
}

impl From<rookery_backup::Error> for Error {
    fn from(error: rookery_backup::Error) -> Error {
        match error {
            rookery_backup::Error::Interrupted(_) => Error::Unavailable(error.to_string()),
            _ => Error::Refused(error.to_string()),
        }
    }
}
