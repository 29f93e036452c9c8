//! Who and where the client is, its settings, and other functions about the system.

use rookery_value::{Error, Numeric, Result, SqlState, Value};

use crate::argument::{pure, with};
use crate::registry::Registry;
use crate::{Context, absent};

pub fn register(r: &mut Registry) {
    r.function("version() -> text", |_, _, context| Ok(version(context).into())).stable();
    r.function("current_database() -> name", |_, _, context| Ok(context.database().into()))
        .stable();

    r.function("pg_backend_pid() -> int4", |_, _, context| Ok(context.backend_pid().into()))
        .stable();
    r.function("pg_is_in_recovery() -> bool", |_, _, _| Ok(false.into())).stable();

    r.function("pg_client_encoding() -> name", |_, _, context| {
        Ok(context.setting("client_encoding").into())
    })
    .stable();
    r.function("getdatabaseencoding() -> name", |_, _, _| Ok("UTF8".into())).stable();
    r.function(
        "current_setting(text, bool = false) -> text",
        with!(_, context, |name: &str, missing_ok: bool| setting(context, name, missing_ok)?),
    )
    .stable();
    r.function(
        "set_config(text, text, bool) -> text",
        with!(_, context, |name: Option<&str>, value: Option<&str>, local: Option<bool>| {
            let name = name.ok_or_else(|| {
                Error::new(SqlState::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name")
            })?;
            context.set_setting(&name.to_ascii_lowercase(), value, local == Some(true))?
        }),
    )
    .takes_nulls()
    .volatile();
    r.function("pg_typeof(asgiven) -> regtype", |call, _, _| {
        Ok(call.arguments.first().map(|ty| ty.oid()).into())
    })
    .takes_nulls()
    .stable();
    r.function("pg_size_pretty(int8) -> text", pure!(|bytes: i64| size_pretty(&bytes.into())?));
    r.function("pg_size_pretty(numeric) -> text", pure!(|bytes: &Numeric| size_pretty(bytes)?));
    r.function("gen_random_uuid() -> uuid", |_, _, context| Ok(random_uuid(context))).volatile();
}

/// Drivers read the number after "PostgreSQL" to learn which dialect to speak.
fn version(context: &dyn Context) -> String {
    let shown = context.setting("server_version");
    let dialect = shown.as_deref().and_then(|shown| shown.split(' ').next()).unwrap_or("15.0");
    let (release, machine) = (env!("CARGO_PKG_VERSION"), std::env::consts::ARCH);
    format!("PostgreSQL {dialect} (Rookery {release}) on {machine}, compiled by rustc, 64-bit")
}

fn setting(context: &dyn Context, name: &str, missing_ok: bool) -> Result<Option<String>> {
    match context.setting(&name.to_ascii_lowercase()) {
        // NULL would say that PostgreSQL has no such setting either.
        None if !missing_ok || absent::includes_setting(name) => Err(absent::setting(name)),
        value => Ok(value),
    }
}

fn size_pretty(bytes: &Numeric) -> Result<String> {
    let mut shown = (bytes.clone(), "bytes");
    for (unit, power) in ["kB", "MB", "GB", "TB", "PB"].into_iter().zip(1..) {
        if shown.0.abs() < Numeric::from(10 * 1024i64) {
            break;
        }
        let halves = bytes.div_trunc(&Numeric::from(1i64 << (10 * power - 1)))?;
        shown = (halves.add(&halves.signum())?.div_trunc(&Numeric::from(2i64))?, unit);
    }
    Ok(format!("{} {}", shown.0, shown.1))
}

pub(super) fn random_uuid(context: &mut dyn Context) -> Value {
    let mut bytes = [0; 16];
    context.fill_random(&mut bytes);
    // Version 4, variant 1.
    bytes[6] = bytes[6] & 0x0f | 0x40;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Value::Uuid(bytes)
}
