//! What `run` says when its program lacks something that a user would count on.

use anyhow::Result;
use std::process::ExitStatus;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;
use tallyguard_daemon::logging;
use tallyguard_platform::Running;

/// Calls `wait`. It warns if the program has not opened its volume after `patience`, or at its exit.
pub fn while_waiting(
    enclave: &Running,
    patience: Duration,
    wait: impl FnOnce() -> Result<ExitStatus>,
) -> Result<ExitStatus> {
    let (running, ended) = mpsc::channel::<()>();
    let status = thread::scope(|scope| {
        scope.spawn(move || {
            if enclave.report().is_some_and(|it| !it.has_hosts_share) {
                logging::say(format_args!(
                    "warning: the platform cannot put the program in this command's cgroup, so \
                     its limits do not apply; run the platform as root, or in the same cgroup"
                ));
            }
            if ended.recv_timeout(patience) == Err(RecvTimeoutError::Timeout)
                && enclave.report().is_some_and(|it| it.lacks_volume)
            {
                warn_of_no_volume("has not yet opened");
            }
        });
        let _running = running;
        wait()
    })?;
    if status.code().is_some() && enclave.lacked_volume()? {
        warn_of_no_volume("never opened");
    }
    Ok(status)
}

fn warn_of_no_volume(what: &str) {
    logging::say(format_args!(
        "warning: the program {what} its volume, so nothing protects it from a rollback or a clone"
    ));
}
