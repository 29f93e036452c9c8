//! What follows when disks are damaged, lost or out of date.

pub mod damage;
pub mod disposal;
pub mod former_files;
pub mod lost_disks;
pub mod rebuilding;
pub mod remnants;
pub mod risks;
pub mod salvage;
pub mod strays;
