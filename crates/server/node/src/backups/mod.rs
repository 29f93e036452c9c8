//! The place to which a server writes its backups and its archive.

mod cipher;
mod encryption;
mod listing;
mod store;

pub use encryption::{Encrypted, read_keys};
pub use store::ObjectVault;
