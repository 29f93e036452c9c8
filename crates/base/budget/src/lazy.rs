//! A static that is built by whichever statement first needs it.

use std::ops::Deref;
use std::sync::OnceLock;

use crate::uncharged;

/// Use it in place of `LazyLock`, which an interruption would poison for every tenant.
pub struct Lazy<T> {
    value: OnceLock<T>,
    build: fn() -> T,
}

impl<T> Lazy<T> {
    pub const fn new(build: fn() -> T) -> Lazy<T> {
        Lazy { value: OnceLock::new(), build }
    }
}

impl<T> Deref for Lazy<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value.get_or_init(|| uncharged(self.build))
    }
}
