//! Passes a stop on to the program that `run` has launched.

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_platform::Running;

/// Call it before the launch, or the program could be serving while a stop still kills it at once.
pub fn catch_stops() -> io::Result<Signals> {
    Signals::new([SIGINT, SIGTERM])
}

/// Waits for the enclave to end. If a stop that it did not handle ended it, that ends this process too.
pub fn wait_passing_stops(
    enclave: &Running,
    mut stops: Signals,
    patience: Duration,
) -> io::Result<ExitStatus> {
    let (listening, (running, ended)) = (stops.handle(), mpsc::channel::<()>());
    let pass_on = move || {
        let Some(stop) = stops.forever().next() else { return Ok(None) };
        if stop == SIGINT { enclave.interrupt() } else { enclave.terminate() }?;
        if ended.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) {
            enclave.kill()?;
            say(format_args!(
                "warning: the program did not stop within {patience:?}; see --stop-timeout"
            ));
        }
        io::Result::Ok(Some(stop))
    };
    std::thread::scope(|scope| {
        let passer = scope.spawn(pass_on);
        let status = enclave.wait();
        listening.close();
        drop(running);
        let (stop, status) = (passer.join().expect("it does not panic")?, status?);
        stop.filter(|_| status.signal() == stop).map_or(Ok(()), emulate_default_handler)?;
        Ok(status)
    })
}
