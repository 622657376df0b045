//! Messages with open files attached, over a Unix stream socket.
//!
//! Each is a four-byte length, which carries the files, then its [`wire`] encoding.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use tallyguard_protocol::wire::{self, Malformed};
use zeroize::Zeroizing;

/// The longest encoded message.
const MAX_MESSAGE: usize = 1 << 20;
const MAX_FILES: usize = 8;
const CONTROL_SPACE: usize = rustix::cmsg_space!(ScmRights(MAX_FILES));

pub fn send<T: Serialize>(socket: impl AsFd, message: &T, files: &[BorrowedFd]) -> io::Result<()> {
    let body = Zeroizing::new(wire::LAUNCH.encode(message));
    let length = within_limit(body.len())? as u32;
    send_all(socket.as_fd(), &length.to_le_bytes(), files)?;
    send_all(socket.as_fd(), &body, &[])
}

/// Waits for a message that carries exactly `FILES` files.
pub fn receive<T: DeserializeOwned, const FILES: usize>(
    socket: impl AsFd,
) -> io::Result<(T, [OwnedFd; FILES])> {
    let mut files = Vec::new();
    let mut length = [0; 4];
    fill(socket.as_fd(), &mut length, &mut files)?;
    let mut body = Zeroizing::new(vec![0; within_limit(u32::from_le_bytes(length) as usize)?]);
    fill(socket.as_fd(), &mut body, &mut files)?;
    let files = files.try_into().map_err(|_| invalid(format!("expected {FILES} open files")))?;
    Ok((wire::LAUNCH.decode(&body).map_err(invalid)?, files))
}

/// Whether a send or a receive failed because the other end has gone.
pub fn is_hang_up(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

/// Whether the other end has gone, or either has shut the socket. It does not wait.
pub fn has_hung_up(socket: impl AsFd) -> bool {
    let mut polled = [PollFd::new(&socket, PollFlags::RDHUP)];
    poll(&mut polled, Some(&Timespec::default())) == Ok(1)
}

fn send_all(socket: BorrowedFd, mut bytes: &[u8], mut files: &[BorrowedFd]) -> io::Result<()> {
    while !bytes.is_empty() {
        let mut space = [MaybeUninit::uninit(); CONTROL_SPACE];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() && !control.push(SendAncillaryMessage::ScmRights(files)) {
            return Err(invalid("too many open files for one message"));
        }
        let parts = [IoSlice::new(bytes)];
        let sent = retry_on_intr(|| sendmsg(socket, &parts, &mut control, SendFlags::NOSIGNAL))?;
        bytes = &bytes[sent..];
        files = &[];
    }
    Ok(())
}

fn fill(socket: BorrowedFd, mut buffer: &mut [u8], files: &mut Vec<OwnedFd>) -> io::Result<()> {
    while !buffer.is_empty() {
        let mut space = [MaybeUninit::uninit(); CONTROL_SPACE];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let mut parts = [IoSliceMut::new(buffer)];
        let flags = RecvFlags::CMSG_CLOEXEC;
        let received = retry_on_intr(|| recvmsg(socket, &mut parts, &mut control, flags))?.bytes;
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(attached) = message {
                files.extend(attached);
            }
        }
        if files.len() > MAX_FILES {
            return Err(invalid("too many open files for one message"));
        }
        if received == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the other end hung up"));
        }
        buffer = &mut buffer[received..];
    }
    Ok(())
}

fn within_limit(length: usize) -> io::Result<usize> {
    if length > MAX_MESSAGE {
        return Err(invalid(Malformed::TooLarge { found: length, limit: MAX_MESSAGE }));
    }
    Ok(length)
}

fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stand_in::Handover;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;

    #[test]
    fn a_long_message_arrives_with_its_file() {
        let (near, far) = UnixStream::pair().unwrap();
        let (mut reader, writer) = io::pipe().unwrap();
        let long = "x".repeat(MAX_MESSAGE - 8);
        std::thread::scope(|scope| {
            scope.spawn(|| send(&near, &long, &[writer.as_fd()]).unwrap());
            let (message, [file]): (String, _) = receive(&far).unwrap();
            assert_eq!(message, long);
            std::fs::File::from(file).write_all(b"!").unwrap();
        });
        assert_eq!(reader.read(&mut [0; 2]).unwrap(), 1);
    }

    #[test]
    fn a_huge_length_or_a_missing_file_is_refused() {
        let (mut near, far) = UnixStream::pair().unwrap();
        send(&near, &7_u8, &[]).unwrap();
        assert_eq!(receive::<u8, 1>(&far).unwrap_err().kind(), ErrorKind::InvalidData);
        near.write_all(&u32::MAX.to_le_bytes()).unwrap();
        assert_eq!(receive::<u8, 0>(&far).unwrap_err().kind(), ErrorKind::InvalidData);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn noise_is_never_a_handover(noise: Vec<u8>, length in 0_u32..128) {
            let (mut near, far) = UnixStream::pair().unwrap();
            near.write_all(&[&length.to_le_bytes()[..], &[wire::LAUNCH.version], &noise].concat()).unwrap();
            drop(near);
            prop_assert!(receive::<Handover, 0>(&far).is_err());
        }
    }
}
