//! The host's side: asking for a launch, and steering the process that results.

use crate::messages::{Exited, Handle, LaunchError, Reply, Request, address};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Signal, geteuid, pidfd_send_signal};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::OnceLock;
use tallyguard_enclave::{Dir, channel};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::SignedManifest;

/// Everything that a host has a say in.
#[derive(Debug, Clone, Copy)]
pub struct Launch<'a> {
    pub manifest: &'a SignedManifest,
    pub image: &'a Path,
    /// Must exist. The enclave writes there with the caller's rights, so the caller owns the files.
    pub dir: &'a Path,
    /// Passed to the enclave unread.
    pub settings: &'a [u8],
    /// The enclave's standard input, output and error.
    pub stdio: [BorrowedFd<'a>; 3],
}

/// Asks the platform of `machine`, which must be running here, to start an enclave.
pub fn launch(machine: PublicKey, launch: Launch) -> Result<Running, LaunchError> {
    let cannot_open = |path: &Path, why| LaunchError::Io(format!("cannot open {path:?}: {why}"));
    let image = File::open(launch.image).map_err(|why| cannot_open(launch.image, why))?;
    let dir = Dir::at(launch.dir).map_err(|why| cannot_open(launch.dir, why))?;
    let platform = connect(machine)?;
    let request = Request { manifest: launch.manifest.clone(), settings: launch.settings.to_vec() };
    let [stdin, stdout, stderr] = launch.stdio;
    let files = [image.as_fd(), dir.as_fd(), stdin, stdout, stderr];
    let explain = |error| match channel::is_hang_up(&error) {
        true => LaunchError::NoPlatform(machine),
        false => error.into(),
    };
    channel::send(&platform, &request, &files).map_err(explain)?;
    let (reply, []): (Reply, _) = channel::receive(&platform).map_err(explain)?;
    let pid = reply?;
    let (Handle, [handle]) = channel::receive(&platform).map_err(explain)?;
    Ok(Running { pid, handle, platform, status: OnceLock::new() })
}

fn connect(machine: PublicKey) -> Result<UnixStream, LaunchError> {
    let platform = match UnixStream::connect_addr(&address(machine)?) {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
            return Err(LaunchError::NoPlatform(machine));
        }
        connected => connected?,
    };
    // Anyone can take an abstract address, and we are about to hand over our files.
    let user = rustix::net::sockopt::socket_peercred(&platform).map_err(io::Error::from)?.uid;
    if !user.is_root() && user != geteuid() {
        let why = format!("the platform's address is held by another user ({})", user.as_raw());
        return Err(LaunchError::Io(why));
    }
    Ok(platform)
}

/// A launched enclave. It dies when this is dropped, when this process dies, and with its platform.
#[derive(Debug)]
pub struct Running {
    pid: u32,
    handle: OwnedFd,
    platform: UnixStream,
    status: OnceLock<ExitStatus>,
}

impl Running {
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Any number of threads may wait at once.
    pub fn wait(&self) -> io::Result<ExitStatus> {
        self.has_exited(None)?;
        Ok(*self.status.get_or_init(|| match channel::receive(&self.platform) {
            Ok((Exited(status), [])) => ExitStatus::from_raw(status),
            // The platform died, and the kernel killed the enclave for it.
            Err(_) => ExitStatus::from_raw(Signal::KILL.as_raw()),
        }))
    }

    pub fn try_wait(&self) -> io::Result<Option<ExitStatus>> {
        self.has_exited(Some(&Timespec::default()))?.then(|| self.wait()).transpose()
    }

    pub fn kill(&self) -> io::Result<()> {
        self.signal(Signal::KILL)
    }

    pub fn pause(&self) -> io::Result<()> {
        self.signal(Signal::STOP)
    }

    pub fn resume(&self) -> io::Result<()> {
        self.signal(Signal::CONT)
    }

    /// Signalling an enclave that has exited does nothing.
    fn signal(&self, signal: Signal) -> io::Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Err(Errno::SRCH) => Ok(()),
            sent => Ok(sent?),
        }
    }

    fn has_exited(&self, within: Option<&Timespec>) -> io::Result<bool> {
        let mut handle = [PollFd::new(&self.handle, PollFlags::IN)];
        Ok(rustix::io::retry_on_intr(|| poll(&mut handle, within))? > 0)
    }
}

impl Drop for Running {
    /// Waits for the exit, so that the enclave's ports and files are free afterwards.
    fn drop(&mut self) {
        if let Err(error) = self.kill().and_then(|()| self.has_exited(None)) {
            tracing::warn!(%error, pid = self.pid, "leaving an enclave for its platform to kill");
        }
    }
}
