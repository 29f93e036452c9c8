//! Sending each read and write of a split tenant to as few partitions as may have its rows.

pub mod adoption;
pub mod claims;
pub mod fresh;
pub mod glance;
pub mod key_map;
pub mod load;
pub mod made_rows;
pub mod merge;
pub mod offers;
pub mod parents;
pub mod prefetch;
pub mod prefetch_scans;
pub mod router;
pub mod split;
pub mod watch;
