//! Giving sockets to another process.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

const SPACE_BYTES: usize = rustix::cmsg_space!(ScmRights(SOCKETS_MAX));
const SOCKETS_MAX: usize = 5;

pub fn send(channel: impl AsFd, sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); SPACE_BYTES];
    let mut enclosure = SendAncillaryBuffer::new(&mut space);
    enclosure.push(SendAncillaryMessage::ScmRights(sockets));
    sendmsg(channel, &[IoSlice::new(&[0])], &mut enclosure, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// Those of one [`send`], or `None` if the other end is closed.
pub fn receive(channel: impl AsFd) -> io::Result<Option<Vec<OwnedFd>>> {
    let mut space = [MaybeUninit::uninit(); SPACE_BYTES];
    let mut enclosure = RecvAncillaryBuffer::new(&mut space);
    let (flags, mut byte) = (RecvFlags::CMSG_CLOEXEC, [0]);
    let received = recvmsg(channel, &mut [IoSliceMut::new(&mut byte)], &mut enclosure, flags)?;
    let sockets = match enclosure.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(sockets)) => sockets.collect(),
        _ => Vec::new(),
    };
    Ok((received.bytes > 0).then_some(sockets))
}
