//! The addresses from which a database's clients may log in.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AllowedAddresses {
    /// Each is an address, or a range such as `203.0.113.0/24`. With `null`, clients may come from anywhere.
    // Not optional, or a misspelt field would let everybody in.
    #[serde(deserialize_with = "Option::deserialize")]
    pub allowed: Option<Vec<AddressRange>>,
}

/// One address, or all with a prefix.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(try_from = "String", into = "String")]
#[schemars(with = "String")]
pub struct AddressRange(#[schemars(with = "String")] IpNet);

impl AddressRange {
    pub fn ends(&self) -> (IpAddr, IpAddr) {
        (self.0.network(), self.0.broadcast())
    }

    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address.to_canonical())
    }
}

impl FromStr for AddressRange {
    type Err = String;

    fn from_str(text: &str) -> Result<AddressRange, String> {
        let text = text.trim();
        let single = text.parse().map(|it: IpAddr| it.to_canonical().into());
        let range: IpNet = single.or_else(|_| text.parse()).map_err(|_| {
            format!("{text:?} is neither an IP address nor a range such as 203.0.113.0/24")
        })?;
        if range != range.trunc() {
            return Err(format!("{text} has bits beyond its prefix; write {}", range.trunc()));
        }
        if range.addr() != range.addr().to_canonical() {
            return Err(format!("{text} has addresses of IPv4; write it as a range of those"));
        }
        Ok(AddressRange(range))
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.prefix_len() == self.0.max_prefix_len() {
            true => self.0.addr().fmt(f),
            false => self.0.fmt(f),
        }
    }
}

impl TryFrom<String> for AddressRange {
    type Error = String;

    fn try_from(text: String) -> Result<AddressRange, String> {
        text.parse()
    }
}

impl From<AddressRange> for String {
    fn from(range: AddressRange) -> String {
        range.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_the_same_clients_however_their_sockets_spell_them() {
        let has = |range: &str, address: &str| {
            range.parse::<AddressRange>().unwrap().contains(address.parse().unwrap())
        };
        assert!(has("10.0.0.0/8", "::ffff:10.255.0.1") && has("::ffff:10.0.0.1", "10.0.0.1"));
        assert!(has("2001:db8::/32", "2001:db8:1::1") && has("0.0.0.0/0", "203.0.113.9"));
        assert!(!has("10.0.0.0/8", "11.0.0.0") && !has("::/0", "10.0.0.1"));
        for bad in ["", "shop.example.com", "10.0.0.1/8", "10.0.0.0/33", "::ffff:10.0.0.0/104"] {
            assert!(bad.parse::<AddressRange>().is_err(), "{bad}");
        }
        assert!(serde_json::from_str::<AllowedAddresses>(r#"{"allow": ["10.0.0.1"]}"#).is_err());
    }
}
