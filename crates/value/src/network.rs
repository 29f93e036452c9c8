//! `inet` and `cidr`.
//!
//! A value is held as bytes that sort as PostgreSQL sorts addresses: the family, the network, the
//! length of its prefix, and then the whole address. So it needs no order, key or cell of its own.

use std::fmt;
use std::net::IpAddr;

use crate::{Error, Result, SqlState, Type, Value};

/// The families, as the wire numbers them.
const V4: u8 = 2;
const V6: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network {
    pub address: IpAddr,
    pub prefix_bits: u8,
}

impl Network {
    pub fn of(value: &Value) -> Option<Network> {
        let Value::Bytea(bytes) = value else { return None };
        let (&prefix_bits, octets) = bytes.get(bytes.len() / 2..)?.split_first()?;
        Some(Network { address: address(octets)?, prefix_bits })
    }

    pub fn bits(self) -> u8 {
        if self.address.is_ipv4() { 32 } else { 128 }
    }

    /// The first `prefix_bits` of its address, and zeros.
    pub fn cut_to(self, prefix_bits: u8) -> Network {
        let kept = |bits: u8| {
            u128::MAX.checked_shl(u32::from(bits.saturating_sub(prefix_bits))).unwrap_or(0)
        };
        let address = match self.address {
            IpAddr::V4(own) => IpAddr::V4((own.to_bits() & kept(32) as u32).into()),
            IpAddr::V6(own) => IpAddr::V6((own.to_bits() & kept(128)).into()),
        };
        Network { address, prefix_bits }
    }

    pub fn network(self) -> Network {
        self.cut_to(self.prefix_bits)
    }

    /// Whether `other` is within it, or is the same network.
    pub fn covers(self, other: Network) -> bool {
        self.prefix_bits <= other.prefix_bits && other.cut_to(self.prefix_bits) == self.network()
    }

    pub(crate) fn parse(text: &str, ty: Type) -> Result<Value> {
        let read = || {
            let (address, prefix) =
                text.split_once('/').map_or((text, None), |(a, b)| (a, Some(b)));
            let host = Network { address: address.parse().ok()?, prefix_bits: 0 };
            Some(Network {
                prefix_bits: prefix.map_or(Some(host.bits()), |bits| bits.parse().ok())?,
                ..host
            })
        };
        let fitting = read().filter(|network| network.fits(ty));
        fitting
            .map(Value::from)
            .ok_or_else(|| Error::syntax(SqlState::INVALID_TEXT_REPRESENTATION, ty, text))
    }

    /// A lone host is shown without its prefix.
    pub(crate) fn show(self, ty: Type) -> String {
        if ty == Type::Inet && self.prefix_bits == self.bits() {
            self.address.to_string()
        } else {
            self.to_string()
        }
    }

    pub(crate) fn from_wire(bytes: &[u8], ty: Type) -> Option<Value> {
        let (&[_, prefix_bits, _, _], octets) = bytes.split_first_chunk()?;
        Some(Network { address: address(octets)?, prefix_bits })
            .filter(|it| it.fits(ty))
            .map(Value::from)
    }

    pub(crate) fn to_wire(self, ty: Type) -> Vec<u8> {
        let header = [self.family(), self.prefix_bits, u8::from(ty == Type::Cidr), self.bits() / 8];
        [&header[..], &self.octets()].concat()
    }

    fn fits(self, ty: Type) -> bool {
        self.prefix_bits <= self.bits() && (ty == Type::Inet || self.network() == self)
    }

    fn family(self) -> u8 {
        if self.address.is_ipv4() { V4 } else { V6 }
    }

    fn octets(self) -> Vec<u8> {
        match self.address {
            IpAddr::V4(address) => address.octets().into(),
            IpAddr::V6(address) => address.octets().into(),
        }
    }
}

fn address(octets: &[u8]) -> Option<IpAddr> {
    let v4 = <[u8; 4]>::try_from(octets).map(IpAddr::from);
    v4.or(<[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()
}

impl From<Network> for Value {
    fn from(own: Network) -> Value {
        [vec![own.family()], own.network().octets(), vec![own.prefix_bits], own.octets()]
            .concat()
            .into()
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.address, self.prefix_bits)
    }
}
