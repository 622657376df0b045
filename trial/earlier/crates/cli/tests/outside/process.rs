//! Starting the binary, and signalling the processes that it names.

use rustix::fd::OwnedFd;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde_json::Value;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

/// Only a hang lasts this long.
pub const TIMEOUT: Duration = Duration::from_secs(90);

pub fn tallyguard(args: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyguard"));
    command.args(args);
    command
}

pub fn until<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A child that does not outlive a failed test.
pub struct Owned(pub Child);

impl Drop for Owned {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A process held by a descriptor, so that no signal reaches a later one with the same number.
pub struct Target {
    pid: Pid,
    handle: OwnedFd,
}

impl Target {
    /// Takes the `pid` field of a status or a boot's line. Gives nothing if it has already gone.
    pub fn named_in(json: &Value) -> Option<Self> {
        Self::with_pid(json["pid"].as_i64()?)
    }

    pub fn with_pid(pid: i64) -> Option<Self> {
        let pid = Pid::from_raw(pid.try_into().ok()?)?;
        Some(Self { pid, handle: pidfd_open(pid, PidfdFlags::empty()).ok()? })
    }

    /// The end of its line of children, if it has a child.
    pub fn last_descendant(&self) -> Option<Self> {
        let children = self.read_each_thread("children").collect::<String>();
        let child = Self::with_pid(children.split(' ').next()?.parse().ok()?)?;
        child.last_descendant().or(Some(child))
    }

    pub fn kill(&self) {
        let _ = pidfd_send_signal(&self.handle, Signal::KILL);
    }

    pub fn thaw(&self) {
        let _ = pidfd_send_signal(&self.handle, Signal::CONT);
    }

    /// Returns once every thread has stopped, which one that is inside a sync does late.
    pub fn freeze(&self) {
        until("a process stops", || {
            let is_gone = pidfd_send_signal(&self.handle, Signal::STOP).is_err();
            (is_gone || self.is_still()).then_some(())
        });
    }

    fn is_still(&self) -> bool {
        self.read_each_thread("stat").all(|stat| stat.contains(") T ") || stat.contains(") Z "))
    }

    fn read_each_thread(&self, file: &str) -> impl Iterator<Item = String> {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid.as_raw_nonzero()));
        (threads.into_iter().flatten().flatten())
            .filter_map(move |thread| std::fs::read_to_string(thread.path().join(file)).ok())
    }
}
