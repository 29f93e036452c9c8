//! Parsing a client's text, on the session's budget and within its statement's time.

use rookery_budget::{Stop, interruptible};
use rookery_value::Result;

use crate::session::Session;

/// The parser takes about a millisecond for this much.
const SHORT_BYTES_MAX: usize = 4 << 10;

impl Session {
    /// For the text of a new statement, whose time begins here.
    pub async fn parse_new<'a, T>(
        &mut self,
        text: &'a str,
        parse: fn(&'a str) -> Result<T>,
    ) -> Result<T> {
        self.start_watch();
        self.parse_text(text, parse).await
    }

    pub async fn parse_text<'a, T>(
        &mut self,
        text: &'a str,
        parse: fn(&'a str) -> Result<T>,
    ) -> Result<T> {
        let (share, watch) = (&self.share, self.watch());
        let mut _permit = None;
        if text.len() > SHORT_BYTES_MAX {
            let waiting = async move {
                tokio::select! {
                    biased;
                    permit = share.permit_long_parse(text.len()) => Ok(Some(permit)),
                    error = watch.alarm() => Err(error),
                }
            };
            _permit = Box::pin(waiting).await?;
        }
        interruptible(|| parse(text)).unwrap_or_else(|stop| match (stop, watch.check()) {
            (Stop::Cancelled, Err(reason)) => Err(reason),
            _ => Err(stop.into()),
        })
    }
}
