//! Charges memory to whoever it is allocated for, and stops work that must not go on (R14).
//!
//! Each session, and each transaction at a leader, has a [`Budget`]. While a thread works for one,
//! the [`Allocator`] marks every block with it, and the block counts against it until it is freed,
//! by whichever thread. Budgets add up to their [`TenantMemory`], and those to the [`NodeMemory`],
//! which has the rules for who is refused. So nothing has to be declared in order to be counted.
//! It is memory that belongs to nobody that has to be, with [`uncharged`].
//!
//! An allocator cannot fail or unwind. It only raises a flag, as a cancel request does. Within
//! [`interruptible`], the next [`checkpoint`] then unwinds. Checkpoints lie in what all SQL code
//! has to use: expressions, the catalog, and making, reading or writing out a value.
//!
//! BUDGET-1. A block counts against the budget under which it was allocated or last resized.
//! BUDGET-2. Only code that `interruptible` runs is ever unwound. No checkpoint may lie in code
//!           that changes what other transactions share, such as locks, logs and the store.
//! BUDGET-3. In a process that has another global allocator, such as the simulator, only
//!           reservations are counted, so what is refused does not depend on what is cached.
//!
//! Since it sees every block, the allocator can also say which to [`prefetch`].
//!
//! This crate knows nothing of SQL, and has no clock and no thread of its own.

mod allocator;
mod budget;
mod current;
mod gauge;
mod lazy;
mod limits;
mod observer;
pub mod prefetch;
mod slot;

pub use allocator::Allocator;
pub use budget::{Budget, Lease, Stop};
pub use current::{
    Reservation, STACK_BYTES, check, checkpoint, checkpoint_before, interruptible,
    interruptible_polls, pausable, reserve, uncharged, uninterruptible,
};
pub use lazy::Lazy;
pub use limits::{NodeMemory, TenantMemory, is_memory_tight};
pub use observer::{Observer, Overrun};
