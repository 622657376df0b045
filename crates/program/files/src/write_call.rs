//! What a thread of the program has asked the kernel to write. A FUSE request says only which thread it is from.

use serde::{Deserialize, Serialize};
use std::fs::read_to_string;
use std::io;
use std::time::Duration;

/// The kernel writes no more than this in one call.
const MOST_BYTES_A_CALL: u64 = 0x7fff_f000;

/// A `write` or a `pwrite` that has not returned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCall {
    /// It means nothing for a file that is opened to append.
    pub(crate) offset: u64,
    length: u64,
    /// The caller's limit on the size of files.
    size_limit: u64,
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
        let (offset, length) = match (number.parse(), &arguments[..]) {
            (Ok(libc::SYS_pwrite64), &[_, _, length, offset, ..]) => (Some(offset), length),
            (Ok(libc::SYS_write), &[descriptor, _, length, ..]) => {
                (position(thread, descriptor as u32)?, length)
            }
            _ => return Ok(None),
        };
        let limits = read_to_string(format!("/proc/{thread}/limits"))?;
        let size_limit = number_after("Max file size", &limits).unwrap_or(u64::MAX);
        Ok(offset.map(|offset| Self { offset, length, size_limit }))
    }

    /// Where it will end, unless it is killed or meets memory that it cannot read.
    pub(crate) fn end_from(self, start: u64) -> u64 {
        start.saturating_add(self.length.min(MOST_BYTES_A_CALL)).min(self.size_limit)
    }
}

fn number_after(name: &str, facts: &str) -> Option<u64> {
    facts.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

/// The kernel moves it only when a call returns. None if another thread has closed the descriptor.
fn position(thread: u32, descriptor: u32) -> io::Result<Option<u64>> {
    match read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        facts => Ok(number_after("pos:", &facts?)),
    }
}
