//! Running a step's work on its budget and within its share, and stopping it wherever it waits (B5).

use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, poll_fn};
use rookery_admission::Permit;
use rookery_budget::{Budget, Stop, interruptible_polls};
use rookery_value::Result;

use crate::Backend;
use crate::protocol::StepId;
use crate::resend::Resent;

/// A step that is stopped waits this long to be confirmed, without which its transaction is lost.
pub(crate) const STOP_GRACE: Duration = Duration::from_secs(2);

impl Backend {
    /// Runs `work` unless the step is cancelled or evicted first, and then frees what it held.
    pub(crate) async fn until_stopped<T>(
        &self,
        step: StepId,
        budget: &Budget,
        mut work: Pin<&mut OptionFuture<impl Future<Output = Result<T, Stop>>>>,
    ) -> Result<T, Stop> {
        budget.label(step.label());
        let (mut stopped, mut has_waited) = (pin!(self.open_txns.stopped(step, budget)), false);
        let outcome = poll_fn(|context| {
            if std::mem::replace(&mut has_waited, true)
                && let Poll::Ready(stop) = stopped.as_mut().poll(context)
            {
                return Poll::Ready(Err(stop));
            }
            match work.as_mut().poll(context) {
                Poll::Ready(Some(result)) => Poll::Ready(Ok(result)),
                _ => stopped.as_mut().poll(context).map(Err),
            }
        });
        let stop = match outcome.await {
            Ok(result) => return result,
            Err(stop) => stop,
        };
        Box::pin(self.shares.free(budget, || work.set(None.into()))).await;
        Err(stop)
    }

    /// B5, for the waits before and after a step's work. If this fails, its transaction must end.
    pub(crate) async fn unless_stopped<T>(
        &self,
        step: StepId,
        budget: &Budget,
        grace: Duration,
        wait: impl Future<Output = T>,
    ) -> Result<T> {
        let stopped = async {
            let stop = self.open_txns.stopped(step, budget).await;
            self.env.sleep(grace).await;
            stop
        };
        tokio::select! {
            biased;
            outcome = wait => Ok(outcome),
            stop = stopped => Err(stop.into()),
        }
    }

    /// [`Backend::unless_stopped`], for the wait that nearly every step has, and that is nearly always over at
    /// the next poll. So a step that `is_local` is listed only then. Its session polls it before each
    /// request to cancel it, and a few times a second anyway.
    pub(crate) async fn await_confirmation<T>(
        &self,
        step: StepId,
        budget: &Budget,
        is_local: bool,
        mut confirmation: impl Future<Output = T> + Unpin,
    ) -> Result<T> {
        if is_local {
            if let Poll::Ready(outcome) = futures::poll!(&mut confirmation) {
                return Ok(outcome);
            }
            futures::pending!();
        }
        self.unless_stopped(step, budget, STOP_GRACE, confirmation).await
    }

    pub(crate) async fn supervise<T>(
        &self,
        work: Pin<&mut impl Future<Output = T>>,
        budget: &Budget,
        permit: Option<&mut Permit>,
        mut resent: Option<&mut Resent>,
    ) -> Result<T, Stop> {
        let mut work = interruptible_polls(work);
        let mut work = poll_fn(|context| {
            let mut poll = || budget.charge(|| work.poll_unpin(context));
            match &mut resent {
                Some(resent) => resent.limit(&*self.env, budget, &mut poll),
                None => poll(),
            }
        });
        match permit {
            Some(permit) => permit.pace(Pin::new(&mut work)).await,
            None => work.await,
        }
    }
}
