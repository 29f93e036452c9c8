//! What a connection adds to its database's log.

use std::net::IpAddr;

use rookery_control::api::{DatabaseEvent, EventKind};
use rookery_control::{LoginKey, Tenant};

use crate::Gateway;

const DETAILS_BYTES_MAX: usize = 1000;

/// Somebody who has come to a database, whether or not they were let in.
#[derive(Clone)]
pub struct Visitor {
    login: LoginKey,
    /// Empty until it has named one that exists.
    pub user: String,
    address: IpAddr,
}

impl Visitor {
    pub fn new(tenant: &Tenant, address: IpAddr) -> Visitor {
        Visitor { login: tenant.login, user: String::new(), address }
    }

    pub fn log(&self, gateway: &Gateway, kind: EventKind, details: &str) {
        let event = DatabaseEvent {
            unix_micros: gateway.env.wall_clock().0,
            kind,
            user: self.user.clone(),
            address: self.address.to_string(),
            details: details[..details.floor_char_boundary(DETAILS_BYTES_MAX)].to_owned(),
            count: 1,
        };
        gateway.tenants.log(self.login, &event);
    }
}
