//! A client's bytes, as messages.

pub mod client;
pub mod message;
pub mod tcp;
pub mod transcoding;
