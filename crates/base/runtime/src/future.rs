//! Boxing a future without copying it.

use std::pin::Pin;

/// Like `Box::pin(make())`, which builds the future on the stack and then copies all of it, though only its
/// arguments are set. This allocates first, so that the compiler builds it in place.
#[inline(always)]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::into_pin(Box::write(Box::new_uninit(), make()))
}
