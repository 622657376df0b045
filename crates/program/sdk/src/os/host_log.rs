//! Lines for the host's log, whose reader may hang.

use super::with_signals_blocked;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

const MAX_WAITING: usize = 64;
const PATIENCE: Duration = Duration::from_secs(1);

/// The sender is dropped once the line is written.
type HostLine = (String, Option<Sender<()>>);

static LINES: LazyLock<SyncSender<HostLine>> = LazyLock::new(|| {
    let (sender, lines) = sync_channel::<HostLine>(MAX_WAITING);
    let write = move || lines.iter().for_each(|it| drop(io::stderr().write_all(it.0.as_bytes())));
    let _ =
        with_signals_blocked(|| std::thread::Builder::new().name("host-log".into()).spawn(write));
    sender
});

/// Writes a line to standard error, and never waits. It drops the line if too many are unwritten.
#[doc(hidden)]
pub fn tell_host(line: impl std::fmt::Display) {
    let _ = LINES.try_send((format!("{line}\n"), None));
}

/// Like [`tell_host`], but waits a moment for the line to be written, since the program may exit next.
pub(super) fn tell_host_before_exit(line: &str) {
    let (writing, written) = channel();
    drop(LINES.try_send((format!("{line}\n"), Some(writing))));
    let _ = written.recv_timeout(PATIENCE);
}
