//! Reads what the program is writing out of its memory. Only its own user may, so the first process does that.

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use rustix::process::Pid;
use std::fs::read_to_string;
use std::io::{self, IoSliceMut};
use std::time::Duration;

/// The whole of it goes into one transaction, and through memory three times.
const LONGEST_WHOLE_WRITE: u64 = 16 << 20;

/// The bytes that the program's main thread will write from `offset` on. It must be waiting for the file server.
pub fn bytes_of(program: Pid, offset: u64) -> io::Result<Option<Vec<u8>>> {
    let pid = program.as_raw_pid();
    // This must be the same for each piece of a call, or a later piece would pass for the first.
    let buffer = buffer_of(pid)?.filter(|&(_, length)| length <= LONGEST_WHOLE_WRITE);
    let Some((base, length)) = buffer else { return Ok(None) };
    let limits = read_to_string(format!("/proc/{pid}/limits"))?;
    let room = number_after("Max file size", &limits).unwrap_or(u64::MAX).saturating_sub(offset);
    let mut bytes = vec![0; length.min(room) as usize];
    let from = RemoteIoVec { base: base as usize, len: bytes.len() };
    let pid = nix::unistd::Pid::from_raw(pid);
    match process_vm_readv(pid, &mut [IoSliceMut::new(&mut bytes)], &[from])? == from.len {
        true => Ok(Some(bytes)),
        false => Err(rustix::io::Errno::FAULT.into()),
    }
}

/// Its address and length. None if the thread is in another call, or may not be traced.
fn buffer_of(pid: i32) -> io::Result<Option<(u64, u64)>> {
    let line = loop {
        match read_to_string(format!("/proc/{pid}/syscall")) {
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
        (Ok(libc::SYS_write | libc::SYS_pwrite64), &[_, base, length, ..]) => Some((base, length)),
        _ => None,
    })
}

/// In a file of `/proc`.
pub fn number_after(name: &str, facts: &str) -> Option<u64> {
    facts.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
