//! The bytes that a link has sent, kept until the peer acknowledges them, to be sent again on its next connection.
//!
//! Both ends count bytes from the link's start, as TCP does. So no frame is lost or repeated, wherever it was cut.

use std::collections::VecDeque;
use std::io;

/// A receiver acknowledges whenever it has had this much more. An idle link keeps up to that, and needs no timer.
pub const ACKNOWLEDGED_BYTES_MIN: u64 = 32 << 10;
/// Far more than sockets hold. Beyond it the oldest are dropped, and a break then ends the link.
const KEPT_BYTES_MAX: u64 = 64 << 20;
const IDLE_CAPACITY_MAX: usize = 256 << 10;

#[derive(Default)]
pub struct ReplayBuffer {
    bytes: VecDeque<u8>,
    /// How many were sent before those.
    start: u64,
}

impl ReplayBuffer {
    pub fn push(&mut self, sent: &[u8], acknowledged: u64) {
        let end = self.start + self.bytes.len() as u64;
        let start = acknowledged.max(end.saturating_sub(KEPT_BYTES_MAX)).clamp(self.start, end);
        self.bytes.drain(..(start - self.start) as usize);
        self.start = start;
        self.bytes.extend(sent);
        if self.bytes.capacity() > IDLE_CAPACITY_MAX.max(16 * self.bytes.len()) {
            self.bytes.shrink_to(2 * self.bytes.len());
        }
    }

    /// What a peer lacks that has `received` so many.
    pub fn after(&self, received: u64) -> io::Result<Vec<u8>> {
        let offset = received.checked_sub(self.start).filter(|&it| it <= self.bytes.len() as u64);
        let offset = offset.ok_or_else(|| io::Error::other("what the peer lacks is not kept"))?;
        Ok(self.bytes.range(offset as usize..).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_just_what_was_sent_and_not_acknowledged() {
        let mut buffer = ReplayBuffer::default();
        buffer.push(b"abc", 0);
        buffer.push(b"de", 2);
        let lacking = [1, 2, 4, 5, 6].map(|received| buffer.after(received).ok());
        assert_eq!(lacking, [None, Some("cde".into()), Some("e".into()), Some("".into()), None]);
    }
}
