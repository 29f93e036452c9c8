//! `inet` and `cidr`.
//!
//! A value is held as bytes that sort as PostgreSQL sorts addresses: the family, the network, the
//! length of its prefix, and then the whole address. So it needs no order, key or cell of its own.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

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
            let prefix_bits = prefix.map_or(Some(None), |bits| decimal(bits).map(Some))?;
            if !address.contains(':') {
                return Network::parse_v4(address, prefix_bits, ty);
            }
            Some(Network {
                address: IpAddr::V6(address.parse().ok()?),
                prefix_bits: prefix_bits.unwrap_or(128),
            })
        };
        let fitting = read().filter(|network| network.fits(ty));
        fitting
            .map(Value::from)
            .ok_or_else(|| Error::syntax(SqlState::INVALID_TEXT_REPRESENTATION, ty, text))
    }

    /// Zeros may be left off the end of a network. One without a prefix has that of its class.
    fn parse_v4(address: &str, prefix_bits: Option<u8>, ty: Type) -> Option<Network> {
        let (mut octets, mut written_bits) = ([0; 4], 0);
        for (at, digits) in address.split('.').enumerate() {
            *octets.get_mut(at)? = decimal(digits)?;
            written_bits += 8;
        }
        let prefix_bits = match (prefix_bits, ty, octets[0]) {
            (Some(bits), Type::Inet, _) if bits / 8 * 8 > written_bits => return None,
            (Some(bits), ..) => bits,
            (None, Type::Inet, _) if written_bits < 32 => return None,
            (None, _, 224) if written_bits == 8 => 4,
            (None, _, 240..) => 32,
            (None, _, 192..224) => written_bits.max(24),
            (None, _, 128..192) => written_bits.max(16),
            (None, ..) => written_bits,
        };
        Some(Network { address: octets.into(), prefix_bits })
    }

    /// The address alone. An IPv6 one that would fit IPv4 ends in IPv4's notation.
    pub fn host(self) -> String {
        match self.address {
            IpAddr::V6(own) if (1 << 16..1 << 32).contains(&own.to_bits()) => {
                format!("::{}", Ipv4Addr::from_bits(own.to_bits() as u32))
            }
            address => address.to_string(),
        }
    }

    /// A lone host is shown without its prefix.
    pub fn show(self, ty: Type) -> String {
        if ty == Type::Inet && self.prefix_bits == self.bits() {
            self.host()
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

fn decimal(digits: &str) -> Option<u8> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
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
        write!(f, "{}/{}", self.host(), self.prefix_bits)
    }
}
