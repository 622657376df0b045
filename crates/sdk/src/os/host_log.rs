//! Lines for the host's log, whose reader may hang.

use super::with_signals_blocked;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

const MAX_WAITING: usize = 64;

static LINES: LazyLock<SyncSender<String>> = LazyLock::new(|| {
    let (sender, lines) = sync_channel::<String>(MAX_WAITING);
    let write = move || lines.iter().for_each(|it| drop(io::stderr().write_all(it.as_bytes())));
    let _ =
        with_signals_blocked(|| std::thread::Builder::new().name("host-log".into()).spawn(write));
    sender
});

/// Writes a line to standard error, and never waits. It drops the line if too many are unwritten.
#[doc(hidden)]
pub fn tell_host(line: impl std::fmt::Display) {
    let _ = LINES.try_send(format!("{line}\n"));
}
