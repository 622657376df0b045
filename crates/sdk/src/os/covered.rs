//! How much of a log its states cover, as its maker tells a successor in the same directory.
//!
//! The maker may cut off or write over the rest, so a successor must not insist on that. Only a maker
//! that runs can do so, and the numbers need last no longer than it. So each is the length of a read
//! lock far beyond the file's end, which takes no room on a full disk and needs no cleaning up.
//!
//! The numbers only grow, and are set before the advance is sent. So whoever reads them after a head
//! gets no less than that head covers.

use super::end_of_data;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, c_int, flock};
use std::fs::File;
use std::io;

/// Where the lock for each number starts.
const EARLIER_END: i64 = 1 << 61;
const COUNTER: i64 = 2 << 61;
const END: i64 = 3 << 61;
/// No file is this long, and a counter that is cut down to it only makes a successor stricter.
const MOST: u64 = 1 << 60;

/// Says that state `counter` covers `log` up to `end`, and the earlier ones up to `earlier_end`. It
/// holds for as long as this descriptor is open.
pub(crate) fn announce_covered(log: &File, counter: u64, earlier_end: u64, end: u64) {
    let set = |lock| fcntl(log, FcntlArg::F_OFD_SETLK(&lock)).map(drop);
    let numbers = [(EARLIER_END, earlier_end), (COUNTER, counter), (END, end)];
    let locks = numbers.map(|(start, number)| range(F_RDLCK, start, number.min(MOST) as i64 + 1));
    if locks.into_iter().try_for_each(set).is_err() {
        // Old numbers would cover too little. To release every lock needs no memory, and cannot fail.
        let _ = set(range(F_UNLCK, 0, 0));
    }
}

/// The end of the data that state `head` may need. That is all of it, unless the file's maker says less.
pub(crate) fn end_of_covered(file: &File, head: u64) -> io::Result<u64> {
    // This comes first: a maker that has gone by now changes the file no more.
    let announced = number_at(file, COUNTER)
        .and_then(|counter| number_at(file, if counter > head { EARLIER_END } else { END }));
    Ok(end_of_data(file, 0)?.min(announced.unwrap_or(u64::MAX)))
}

fn number_at(file: &File, start: i64) -> Option<u64> {
    let mut found = range(F_WRLCK, start, 1);
    fcntl(file, FcntlArg::F_OFD_GETLK(&mut found)).ok()?;
    let is_a_number = c_int::from(found.l_type) == F_RDLCK && found.l_start == start;
    u64::try_from(found.l_len - 1).ok().filter(|_| is_a_number)
}

fn range(kind: c_int, start: i64, length: i64) -> flock {
    flock { l_type: kind as _, l_whence: SEEK_SET as _, l_start: start, l_len: length, l_pid: 0 }
}
