//! A client's bytes, as messages.

pub mod client;
pub mod message;
mod rewound;
pub mod tcp;
pub mod transcoding;
