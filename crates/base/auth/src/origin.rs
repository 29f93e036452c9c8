//! Where a connection comes from, and whether it may do without TLS.

use std::net::IpAddr;
use std::str::FromStr;

#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub address: IpAddr,
    pub needs_tls: bool,
    /// It is known to have come by an address that several nodes serve.
    pub is_balanced: bool,
}

/// Some of the world's addresses. Each circle includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AddressScope {
    Nobody,
    /// What these send never reaches a wire.
    Machine,
    /// Addresses that the internet does not route.
    Private,
    Anyone,
}

impl AddressScope {
    /// The origin of a connection `from` one address `to` another, if this circle needs no TLS.
    pub fn exempting(self, from: IpAddr, to: IpAddr) -> Origin {
        let address = from.to_canonical();
        let smallest = match address {
            _ if address.is_loopback() || from == to => AddressScope::Machine,
            IpAddr::V4(it) if it.is_private() || it.is_link_local() => AddressScope::Private,
            // RFC 6598's, which overlay networks use.
            IpAddr::V4(it) if matches!(it.octets(), [100, 64..128, ..]) => AddressScope::Private,
            IpAddr::V6(it) if it.is_unique_local() || it.is_unicast_link_local() => {
                AddressScope::Private
            }
            _ => AddressScope::Anyone,
        };
        Origin { address, needs_tls: self < smallest, is_balanced: false }
    }
}

impl FromStr for AddressScope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<AddressScope, &'static str> {
        match text {
            "nobody" => Ok(AddressScope::Nobody),
            "machine" => Ok(AddressScope::Machine),
            "private" => Ok(AddressScope::Private),
            "anyone" => Ok(AddressScope::Anyone),
            _ => Err("it is one of nobody, machine, private and anyone"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_is_needed_outside_the_circle() {
        let callers =
            ["127.0.0.1", "10.0.0.1", "::ffff:10.0.0.2", "fd00::2", "203.0.113.9", "2001:db8::9"];
        let exempt = |circle: AddressScope| {
            let origin = |from: &str| circle.exempting(from.parse().unwrap(), [10, 0, 0, 1].into());
            Vec::from_iter(callers.into_iter().filter(|from| !origin(from).needs_tls))
        };
        assert!(exempt(AddressScope::Nobody).is_empty());
        assert_eq!(exempt(AddressScope::Machine), callers[..2]);
        assert_eq!(exempt(AddressScope::Private), callers[..4]);
        assert_eq!(exempt(AddressScope::Anyone), callers);
    }
}
