//! What a thread of the program has asked the kernel to write. A FUSE request says only which thread it is from.

use serde::{Deserialize, Serialize};
use std::fs::read_to_string;
use std::io;
use std::time::Duration;

/// A `write` or a `pwrite` that has not returned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCall {
    /// It means nothing for a file that is opened to append.
    pub(crate) offset: u64,
    pub(crate) length: u64,
}

/// Gives [`WriteCall::of`] for the thread that a request names.
pub type CallFinder = Box<dyn Fn(u32) -> io::Result<Option<WriteCall>> + Send + Sync>;

impl WriteCall {
    /// The thread must be waiting for an answer. None if it is in another call, or if this process may not trace it.
    pub fn of(thread: u32) -> io::Result<Option<Self>> {
        let line = loop {
            match read_to_string(format!("/proc/{thread}/syscall")) {
                // It has sent its request, and has yet to go to sleep.
                Ok(line) if line.starts_with("running") => {
                    std::thread::sleep(Duration::from_micros(20));
                }
                Err(why) if why.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
                line => break line?,
            }
        };
        let (number, arguments) = line.split_once(' ').unwrap_or_default();
        let argument = |it: &str| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok();
        let arguments = Vec::from_iter(arguments.split_whitespace().map_while(argument));
        Ok(match (number.parse(), &arguments[..]) {
            (Ok(libc::SYS_pwrite64), &[_, _, length, offset, ..]) => Some(Self { offset, length }),
            (Ok(libc::SYS_write), &[descriptor, _, length, ..]) => {
                position(thread, descriptor as u32)?.map(|offset| Self { offset, length })
            }
            _ => None,
        })
    }
}

/// The kernel moves it only when a call returns. None if another thread has closed the descriptor.
fn position(thread: u32, descriptor: u32) -> io::Result<Option<u64>> {
    match read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        facts => Ok(facts?.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())),
    }
}
