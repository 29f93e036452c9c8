//! `inet` and `cidr`.

use std::net::IpAddr;

use rookery_value::{Error, Network, Result, SqlState, Type};

use super::invalid_parameter;
use crate::argument::pure;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function("host(inet) -> text", pure!(|a: Network| a.host()));
    r.function("abbrev(inet) -> text", pure!(|a: Network| a.show(Type::Inet)));
    r.function("abbrev(cidr) -> text", pure!(|a: Network| abbreviate(a)?));
    r.function("masklen(inet) -> int4", pure!(|a: Network| i32::from(a.prefix_bits)));
    r.function("family(inet) -> int4", pure!(|a: Network| if a.address.is_ipv4() { 4 } else { 6 }));
    r.function("network(inet) -> cidr", pure!(|a: Network| a.network()));
    r.function(
        "broadcast(inet) -> inet",
        pure!(|a: Network| with_number(a, number(a) | host_mask(a))),
    );
    r.function("netmask(inet) -> inet", pure!(|a: Network| lone(with_number(a, !host_mask(a)))));
    r.function("hostmask(inet) -> inet", pure!(|a: Network| lone(with_number(a, host_mask(a)))));
    r.function(
        "set_masklen(inet, int4) -> inet",
        pure!(|a: Network, bits: i32| with_prefix(a, bits)?),
    );
    r.function(
        "set_masklen(cidr, int4) -> cidr",
        pure!(|a: Network, bits: i32| with_prefix(a, bits)?.network()),
    );
    r.function(
        "inet_same_family(inet, inet) -> bool",
        pure!(|a: Network, b: Network| a.bits() == b.bits()),
    );
    r.function("inet_merge(inet, inet) -> cidr", pure!(|a: Network, b: Network| merge(a, b)?));
    register_operators(r);
}

fn register_operators(r: &mut Registry) {
    r.function(">>=(inet, inet) -> bool", pure!(|a: Network, b: Network| a.covers(b)));
    r.function("<<=(inet, inet) -> bool", pure!(|a: Network, b: Network| b.covers(a)));
    r.function(
        ">>(inet, inet) -> bool",
        pure!(|a: Network, b: Network| a.covers(b) && !b.covers(a)),
    );
    r.function(
        "<<(inet, inet) -> bool",
        pure!(|a: Network, b: Network| b.covers(a) && !a.covers(b)),
    );
    r.function(
        "&&(inet, inet) -> bool",
        pure!(|a: Network, b: Network| a.covers(b) || b.covers(a)),
    );
    r.function("~(inet) -> inet", pure!(|a: Network| with_number(a, !number(a))));
    r.function(
        "&(inet, inet) -> inet",
        pure!(|a: Network, b: Network| bitwise(a, b, |a, b| a & b)?),
    );
    r.function(
        "|(inet, inet) -> inet",
        pure!(|a: Network, b: Network| bitwise(a, b, |a, b| a | b)?),
    );
    r.function("+(inet, int8) -> inet", pure!(|a: Network, n: i64| advance(a, n.into())?));
    r.function("+(int8, inet) -> inet", pure!(|n: i64, a: Network| advance(a, n.into())?));
    r.function("-(inet, int8) -> inet", pure!(|a: Network, n: i64| advance(a, -i128::from(n))?));
    r.function("-(inet, inet) -> int8", pure!(|a: Network, b: Network| distance(a, b)?));
}

fn number(network: Network) -> u128 {
    match network.address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// Another address of the same family and prefix. Bits that do not fit are dropped.
fn with_number(network: Network, number: u128) -> Network {
    let address = match network.address {
        IpAddr::V4(_) => IpAddr::V4((number as u32).into()),
        IpAddr::V6(_) => IpAddr::V6(number.into()),
    };
    Network { address, ..network }
}

fn host_mask(network: Network) -> u128 {
    !u128::MAX.unbounded_shl((network.bits() - network.prefix_bits).into())
}

fn lone(network: Network) -> Network {
    Network { prefix_bits: network.bits(), ..network }
}

fn with_prefix(network: Network, bits: i32) -> Result<Network> {
    match u8::try_from(bits) {
        _ if bits == -1 => Ok(lone(network)),
        Ok(prefix_bits) if prefix_bits <= network.bits() => Ok(Network { prefix_bits, ..network }),
        _ => Err(invalid_parameter(format!("invalid mask length: {bits}"))),
    }
}

/// Only as much of the address as the prefix reaches into.
fn abbreviate(network: Network) -> Result<String> {
    let bits = network.prefix_bits;
    match network.address {
        IpAddr::V4(address) => {
            let octets = &address.octets()[..usize::from(bits.div_ceil(8).max(1))];
            Ok(format!("{}/{bits}", Vec::from_iter(octets.iter().map(u8::to_string)).join(".")))
        }
        IpAddr::V6(_) => Err(Error::unsupported("abbrev() of an IPv6 network")),
    }
}

fn numbers(a: Network, b: Network) -> Result<(u128, u128)> {
    if a.bits() != b.bits() {
        return Err(invalid_parameter("cannot combine addresses of different families"));
    }
    Ok((number(a), number(b)))
}

fn merge(a: Network, b: Network) -> Result<Network> {
    let (first, second) = numbers(a, b)?;
    let common_bits = a.bits() - (u128::BITS - (first ^ second).leading_zeros()) as u8;
    Ok(a.cut_to(common_bits.min(a.prefix_bits).min(b.prefix_bits)))
}

fn bitwise(a: Network, b: Network, combine: fn(u128, u128) -> u128) -> Result<Network> {
    let (first, second) = numbers(a, b)?;
    let prefix_bits = a.prefix_bits.max(b.prefix_bits);
    Ok(Network { prefix_bits, ..with_number(a, combine(first, second)) })
}

fn advance(network: Network, by: i128) -> Result<Network> {
    let sum = number(network).checked_add_signed(by).ok_or_else(out_of_range)?;
    Some(with_number(network, sum)).filter(|&moved| number(moved) == sum).ok_or_else(out_of_range)
}

fn distance(a: Network, b: Network) -> Result<i64> {
    let (first, second) = numbers(a, b)?;
    i64::try_from(first.wrapping_sub(second).cast_signed()).map_err(|_| out_of_range())
}

fn out_of_range() -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range")
}
