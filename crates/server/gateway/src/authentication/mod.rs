//! Letting a client in, and ending its session when its login is revoked.

pub mod initial_settings;
pub mod login;
pub mod scram;
pub mod startup;
