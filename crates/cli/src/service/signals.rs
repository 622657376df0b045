//! What the long-running commands do about signals.
//!
//! A log rotation or a logout can signal every node at once, which must not close a cell.

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::Signals;
use signal_hook::low_level::{emulate_default_handler, signal_name};
use std::ffi::c_int;
use std::io;

/// The stray signals that a person may have sent, expecting a reload.
const RELOAD: [c_int; 3] = [SIGHUP, SIGUSR1, SIGUSR2];

/// For a service that handles SIGINT and SIGTERM itself.
pub fn survive_strays() -> io::Result<()> {
    watch(&[])
}

/// For a service that needs no orderly stop. It logs what ends it.
pub fn stop_only_when_told() -> io::Result<()> {
    watch(&[SIGINT, SIGTERM])
}

/// For a command that belongs to its terminal. Under `nohup` it outlives that too.
pub fn survive_strays_but_hang_up() -> io::Result<()> {
    tallyguard_platform::ignore_stray_signals(&[SIGHUP])
}

fn watch(stops: &[c_int]) -> io::Result<()> {
    tallyguard_platform::ignore_stray_signals(&[])?;
    let mut signals = Signals::new(RELOAD.iter().chain(stops))?;
    let watcher = std::thread::Builder::new().name("signals".into());
    watcher.spawn(move || signals.forever().for_each(handle)).map(drop)
}

fn handle(number: c_int) {
    let signal = signal_name(number);
    if RELOAD.contains(&number) {
        tracing::warn!(signal, "ignoring a signal: none reloads anything, and SIGTERM stops");
    } else {
        tracing::info!(signal, "stopping");
        tallyguard_daemon::logging::flush();
        emulate_default_handler(number).expect("SIGINT and SIGTERM are known signals");
    }
}
