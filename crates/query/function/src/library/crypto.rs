//! `pgcrypto`'s digests and passwords, and `uuid-ossp`.

use hmac::{Hmac, KeyInit, Mac};
use md5::{Digest, Md5};
use rookery_budget::Lazy;
use rookery_value::{Error, Result, Value};
use sha1::Sha1;
use sha2::{Sha224, Sha256, Sha384, Sha512};

use super::invalid_parameter;
use super::session::random_uuid;
use crate::Context;
use crate::argument::{mistyped, pure, with};
use crate::registry::Registry;

const RANDOM_BYTES_MAX: i64 = 1024;
/// What one round of bcrypt counts for. It cannot be interrupted, so a cost over 12 is refused.
const ROUND_STEPS: usize = 1 << 17;
/// The tenths of a microsecond from 1582, where a UUID's clock starts, to 2000.
const UUID_EPOCH: i64 = 0x01d3_bfde_63b0_0000;
/// The name spaces of RFC 4122 differ from this in one byte.
const NAME_SPACE: u128 = 0x6ba7b800_9dad_11d1_80b4_00c04fd430c8;

static BCRYPT_BASE64: Lazy<data_encoding::Encoding> = Lazy::new(|| {
    let mut specification = data_encoding::Specification::new();
    specification.symbols += "./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
    specification.check_trailing_bits = false;
    specification.encoding().expect("it has 64 symbols")
});

/// Evaluates `$body` with `$hash` as the algorithm that `$name` names.
macro_rules! with_hash {
    ($name:expr, $hash:ident => $body:expr) => {
        with_hash!($name, $hash, $body, "md5" Md5, "sha1" Sha1, "sha224" Sha224, "sha256" Sha256,
            "sha384" Sha384, "sha512" Sha512)
    };
    ($name:expr, $hash:ident, $body:expr, $($word:literal $ty:ty),*) => {
        match &*$name.to_ascii_lowercase() {
            $($word => {
                type $hash = $ty;
                Ok($body)
            })*
            other => Err(invalid_parameter(format!("Cannot use \"{other}\": No such hash algorithm"))),
        }
    };
}

pub fn register(r: &mut Registry) {
    for ty in ["text", "bytea"] {
        r.function(
            format!("digest({ty}, text) -> bytea"),
            pure!(|data: &Value, name: &str| digest(bytes(data), name)?),
        );
        r.function(
            format!("hmac({ty}, {ty}, text) -> bytea"),
            pure!(|data: &Value, key: &Value, name: &str| hmac(bytes(data), bytes(key), name)?),
        );
    }
    r.function(
        "gen_random_bytes(int4) -> bytea",
        with!(_, cx, |count: i64| random_bytes(count, cx)?),
    )
    .volatile();
    r.function(
        "gen_salt(text, int4 = 6) -> text",
        with!(_, cx, |kind: &str, cost: i64| salt(kind, cost, cx)?),
    )
    .volatile();
    r.function(
        "crypt(text, text) -> text",
        with!(_, cx, |password: &str, salt: &str| crypt(password, salt, cx)?),
    );

    r.function("uuid_generate_v4() -> uuid", |_, _, context| Ok(random_uuid(context))).volatile();
    for name in ["uuid_generate_v1", "uuid_generate_v1mc"] {
        r.function(format!("{name}() -> uuid"), |_, _, context| Ok(timed_uuid(context))).volatile();
    }
    r.function(
        "uuid_generate_v3(uuid, text) -> uuid",
        pure!(|space: &Value, name: &Value| uuid(
            3,
            &Md5::digest([bytes(space), bytes(name)].concat())
        )),
    );
    r.function(
        "uuid_generate_v5(uuid, text) -> uuid",
        pure!(|space: &Value, name: &Value| uuid(
            5,
            &Sha1::digest([bytes(space), bytes(name)].concat())
        )),
    );
    r.function("uuid_nil() -> uuid", |_, _, _| Ok(Value::Uuid([0; 16])));
    r.function("uuid_ns_dns() -> uuid", |_, _, _| name_space(0x10));
    r.function("uuid_ns_url() -> uuid", |_, _, _| name_space(0x11));
    r.function("uuid_ns_oid() -> uuid", |_, _, _| name_space(0x12));
    r.function("uuid_ns_x500() -> uuid", |_, _, _| name_space(0x14));
}

pub fn bytes(value: &Value) -> &[u8] {
    match value {
        Value::Bytea(bytes) => bytes,
        Value::Uuid(bytes) => bytes,
        _ => value.as_str().unwrap_or_default().as_bytes(),
    }
}

pub fn digest(data: &[u8], name: &str) -> Result<Vec<u8>> {
    with_hash!(name, Hash => Hash::digest(data).to_vec())
}

fn hmac(data: &[u8], key: &[u8], name: &str) -> Result<Vec<u8>> {
    with_hash!(name, Hash => {
        let keyed = Hmac::<Hash>::new_from_slice(key).map_err(|_| mistyped())?;
        keyed.chain_update(data).finalize().into_bytes().to_vec()
    })
}

fn random_bytes(count: i64, context: &mut dyn Context) -> Result<Vec<u8>> {
    if !(1..=RANDOM_BYTES_MAX).contains(&count) {
        return Err(invalid_parameter("Length not in range"));
    }
    let mut bytes = vec![0; count as usize];
    context.fill_random(&mut bytes);
    Ok(bytes)
}

fn salt(kind: &str, cost: i64, context: &mut dyn Context) -> Result<String> {
    match &*kind.to_ascii_lowercase() {
        "bf" if (4..=31).contains(&cost) => {
            Ok(format!("$2a${cost:02}${}", BCRYPT_BASE64.encode(&random_bytes(16, context)?)))
        }
        "bf" => Err(invalid_parameter("gen_salt: Incorrect number of rounds")),
        "des" | "xdes" | "md5" => Err(Error::unsupported(format!("a salt of the kind {kind}"))),
        _ => Err(invalid_parameter("gen_salt: Unknown salt algorithm")),
    }
}

/// `salt` begins like `$2a$06$`, and then has 22 characters.
fn crypt(password: &str, salt: &str, context: &mut dyn Context) -> Result<String> {
    let rest = salt
        .strip_prefix("$2a$")
        .ok_or_else(|| Error::unsupported("crypt with a salt other than bf"))?;
    let parts = rest.split_once('$').and_then(|(cost, rest)| {
        let salt = BCRYPT_BASE64.decode(rest.as_bytes().get(..22)?).ok()?.try_into().ok()?;
        Some((cost.parse().ok().filter(|cost: &u32| (4..=31).contains(cost))?, salt))
    });
    let (cost, salt): (u32, [u8; 16]) = parts.ok_or_else(|| invalid_parameter("invalid salt"))?;
    context.effort().spend(ROUND_STEPS << cost)?;
    let hash = bcrypt::bcrypt(cost, salt, &Vec::from_iter(password.bytes().chain([0]).take(72)));
    Ok(format!(
        "$2a${cost:02}${}{}",
        BCRYPT_BASE64.encode(&salt),
        BCRYPT_BASE64.encode(&hash[..23])
    ))
}

/// From the first 16 of `bytes`.
fn uuid(version: u8, bytes: &[u8]) -> Value {
    Value::Uuid(std::array::from_fn(|at| match at {
        6 => bytes[at] & 0x0f | version << 4,
        8 => bytes[at] & 0x3f | 0x80,
        _ => bytes[at],
    }))
}

/// Its node is a random multicast address, which tells nothing of the machine.
fn timed_uuid(context: &mut dyn Context) -> Value {
    let (mut bytes, time) =
        ([0; 16], context.wall_clock().0.wrapping_mul(10).wrapping_add(UUID_EPOCH).to_be_bytes());
    context.fill_random(&mut bytes[8..]);
    bytes[..8].copy_from_slice(&[4, 5, 6, 7, 2, 3, 0, 1].map(|at| time[at]));
    bytes[10] |= 1;
    uuid(1, &bytes)
}

fn name_space(number: u128) -> Result<Value> {
    Ok(Value::Uuid((NAME_SPACE | number << 96).to_be_bytes()))
}
