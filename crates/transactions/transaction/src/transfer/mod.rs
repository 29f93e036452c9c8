//! Transferring leadership without ending transactions.

pub mod forwarded;
pub mod forwarding;
pub mod handover;
pub mod proxy;
pub mod service_state;
pub mod succession;
pub mod venue;
