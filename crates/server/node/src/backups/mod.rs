//! The place to which a server writes its backups and its archive.

mod cipher;
mod encryption;
mod store;

pub use encryption::{Encrypted, read_keys};
pub use store::ObjectVault;
