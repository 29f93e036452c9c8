//! What nodes of 0.3.0 send to take a transaction to another anchor after it has inserted rows.
//!
//! This build does that [in another way](super::adoption), and only reads the shapes.
//! It ignores an offer of such rows, adopts none, and vouches for no maker's locks. The maker then goes on where it is.
//! If another node has adopted them all the same, the maker is aborted when that node asks, lest the two wait for each other.

use rookery_kv::{Access, IndexId, KeyRange};
use rookery_layout::LayoutVersion;
use rookery_transaction::GlobalTxnId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::route::fresh::Origin;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MadeRows {
    maker: GlobalTxnId,
    layout: LayoutVersion,
    reads: Vec<CopyRead>,
    rows: Vec<MadeRow>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CopyRead {
    index: IndexId,
    keys: KeyRange,
    access: Access,
    digest: u128,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MadeRow {
    index: IndexId,
    key: ByteBuf,
    row: ByteBuf,
    origins: Vec<Origin>,
}
