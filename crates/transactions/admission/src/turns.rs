//! Long statements take turns, so that a thread is always about to be free for short ones.
//!
//! The tasks of a node run in the order in which they became ready. Sixteen scans would put sixteen
//! slices of work ahead of each of the dozens of hops that a small transaction makes.

use std::sync::Arc;

use rookery_budget::{Budget, Lease};
use tokio::sync::{Semaphore, SemaphorePermit};

/// In a crowd, this share of the threads, and at least one of several, is kept from long work.
const THREADS_PER_KEPT: usize = 4;

pub struct Turns {
    in_a_crowd: usize,
    crowded: Arc<Semaphore>,
    /// Even a lone tenant gains nothing from more turns than threads, and a newcomer would lose.
    lone: Semaphore,
}

impl Turns {
    pub fn new(cores: usize) -> Turns {
        let in_a_crowd = (cores - cores.div_ceil(THREADS_PER_KEPT)).max(1);
        Turns {
            in_a_crowd,
            crowded: Semaphore::new(in_a_crowd).into(),
            lone: Semaphore::new(cores),
        }
    }

    pub fn in_a_crowd(&self) -> usize {
        self.in_a_crowd
    }

    pub async fn take_alone(&self) -> Turn<'_> {
        (self.lone.acquire().await.ok(), None)
    }

    /// A turn that overruns goes on holding up its own tenant alone.
    pub async fn take_in_a_crowd<'a>(&self, own: &'a Semaphore, budget: &'a Budget) -> Turn<'a> {
        let own = own.acquire().await.ok();
        (own, Some(budget.lease(self.crowded.clone().acquire_owned().await)))
    }
}

pub type Turn<'a> = (Option<SemaphorePermit<'a>>, Option<Lease<'a>>);
