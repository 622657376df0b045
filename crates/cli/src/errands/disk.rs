//! Makes a volume's directory for `run`. A process that waits for a frozen disk cannot exit, and `run` must.

use anyhow::{Result, anyhow};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, Write};
use std::path::Path;
use std::process::{ExitCode, Stdio};
use std::time::Duration;
use tallyguard_ops::unavailable;
use tallyguard_sdk::Stall;
use tallyguard_sdk::enclave::Dir;

pub(super) const ERRAND: &str = "make-disk";

/// See [`Dir::create_at`].
pub fn make(path: &Path, timeout: Duration) -> Result<()> {
    let mut command = super::command(ERRAND);
    command.arg(path).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut maker = command.spawn()?;
    let (output, timeout) =
        (maker.stdout.as_ref().expect("it is piped"), Timespec::try_from(timeout).ok());
    let wait = || poll(&mut [PollFd::new(output, PollFlags::IN)], timeout.as_ref());
    if rustix::io::retry_on_intr(wait)? == 0 {
        maker.kill()?;
        return Err(unavailable!("{}", Stall::DiskStalled));
    }
    let ended = maker.wait_with_output()?;
    match ended.status.code() {
        Some(0) => Ok(()),
        Some(_) => Err(io::Error::other(String::from_utf8_lossy(&ended.stdout)).into()),
        None => Err(anyhow!("the process that makes it has ended with {}", ended.status)),
    }
}

/// It prints why it has failed, if it has.
pub(super) fn make_now(path: &Path) -> ExitCode {
    let Err(why) = Dir::create_at(path) else { return ExitCode::SUCCESS };
    write!(io::stdout(), "{why}").ok();
    ExitCode::FAILURE
}
