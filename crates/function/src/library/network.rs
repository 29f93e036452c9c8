//! `inet` and `cidr`.

use rookery_value::Network;

use crate::argument::pure;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function("host(inet) -> text", pure!(|a: Network| a.address.to_string()));
    r.function("masklen(inet) -> int4", pure!(|a: Network| i32::from(a.prefix_bits)));
    r.function("family(inet) -> int4", pure!(|a: Network| if a.address.is_ipv4() { 4 } else { 6 }));
    r.function("network(inet) -> cidr", pure!(|a: Network| a.network()));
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
}
