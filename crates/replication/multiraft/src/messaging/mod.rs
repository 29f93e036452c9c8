//! What hosts send each other, and what each learns of its peers from that.

pub mod message;
pub mod outbox;
pub mod peers;
pub mod round_trip;
