//! The parent of one enclave, in a process of its own that holds no secret.
//!
//! It ends the enclave when the host goes, and tells the host how the enclave exited. With those
//! duties outside the platform, the platform can crash, stop or be upgraded while enclaves run on.

use crate::enclosure::Enclosure;
use crate::messages::{
    Exited, FurtherFile, HostWish, LastReport, LaunchReply, LaunchReport, ProcessHandle,
};
use crate::public_etc::PublicEtc;
use crate::resources::Inheritance;
use crate::shim_job::ShimJob;
use crate::sys::{self, PreExecStep};
use crate::{OWN_IMAGE, ignore_stray_signals};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, getpid, pidfd_open};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitCode, Stdio};
use std::sync::Arc;
use tallyguard_enclave::channel;
use tallyguard_enclave::stand_in::{LaunchStage, shield_memory};

/// A binary that runs a platform must call [`main`] when this is its only argument.
pub const ARGUMENT: &str = "shim";

/// What becomes of a platform's enclaves when it ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OnExit {
    LeaveEnclaves,
    /// As a power cut would.
    KillEnclaves,
}

/// The sockets to the host and to the enclave, the measured image, the directory, and the enclave's
/// three standard streams.
type ShimFiles<T> = [T; 7];

/// The enclave runs, and its host knows.
#[derive(Serialize, Deserialize)]
struct Started;

/// The enclave is about to get its credentials.
#[derive(Serialize, Deserialize)]
struct HandingOver;

struct Spawned {
    process: Child,
    has_hosts_share: bool,
    _etc: Option<PublicEtc>,
}

/// Closes a connection that may have files waiting in it. Closing a socket can wait for as long
/// as its maker chose, except in a process that is exiting; see `SO_LINGER` in socket(7).
pub fn discard(host: UnixStream) -> io::Result<()> {
    host.shutdown(Shutdown::Both)?;
    if rustix::io::ioctl_fionread(&host)? == 0 {
        return Ok(());
    }
    let mut shim = Shim::holding(OwnedFd::from(host).into(), OnExit::LeaveEnclaves)?;
    shim.process.kill()?;
    shim.wait()
}

/// The platform's handle on a shim.
pub(crate) struct Shim {
    process: Child,
    socket: UnixStream,
}

impl Shim {
    pub fn spawn(on_exit: OnExit) -> io::Result<Self> {
        Self::holding(Stdio::null(), on_exit)
    }

    fn holding(stdout: Stdio, on_exit: OnExit) -> io::Result<Self> {
        let (socket, its_end) = UnixStream::pair()?;
        let mut command = Command::new(OWN_IMAGE);
        command.arg0("tallyguard").arg(ARGUMENT).env_clear().current_dir("/");
        command.stdin(OwnedFd::from(its_end)).stdout(stdout).stderr(Stdio::null());
        sys::before_exec(&mut command, PreExecStep::NewSession);
        if on_exit == OnExit::KillEnclaves {
            sys::before_exec(&mut command, PreExecStep::DieWith(getpid()));
        }
        Ok(Self { process: command.spawn()?, socket })
    }

    /// Returns once the host has been told that its enclave runs.
    pub fn start(
        &self,
        job: &ShimJob,
        files: ShimFiles<BorrowedFd>,
        further: &[Arc<File>],
    ) -> io::Result<()> {
        channel::send(&self.socket, job, &files)?;
        FurtherFile::send_all(&self.socket, further)?;
        channel::receive(&self.socket).map(|(Started, [])| ())
    }

    /// Call before the enclave is given anything.
    pub fn announce_handover(&self) -> io::Result<()> {
        channel::send(&self.socket, &HandingOver, &[])
    }

    pub fn wait(mut self) -> io::Result<()> {
        drop(self.socket);
        self.process.wait().map(drop)
    }
}

/// It logs nothing. The host hears of a failed launch, and sees any other failure as a hang-up.
pub fn main() -> ExitCode {
    run().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn run() -> io::Result<()> {
    shield_memory()?;
    // The enclave inherits this, whichever release of the SDK it was built with.
    ignore_stray_signals(&[])?;
    rustix::thread::set_name(c"tallyguard-shim")?;
    let (job, [host, stages, files @ ..]): (ShimJob, ShimFiles<OwnedFd>) =
        channel::receive(io::stdin())?;
    let further = FurtherFile::receive_all(io::stdin(), job.file_names.len())?;
    // Only the exit may close `stages`, for the reason that `discard` gives.
    let (host, stages) = (UnixStream::from(host), ManuallyDrop::new(stages));
    // However this process ends, these close, and that kills the enclave and its children.
    let tie: [UnixStream; 2] = UnixStream::pair()?.into();
    let spawned = Enclosure::make_if_asked(&job, &host, &files[0], &further, &stages)
        .and_then(|enclosure| Ok((spawn(&job, &host, files, further, &tie)?, enclosure)));
    let (mut enclave, enclosure) = match spawned {
        Ok(spawned) => spawned,
        Err(error) => return channel::send(&host, &LaunchReply::Err(error.into()), &[]),
    };
    let watched = watch(&enclave, &host, &stages);
    enclave.process.kill()?;
    drop(tie);
    let status = enclave.process.wait()?;
    drop(enclosure);
    watched?;
    channel::send(&host, &Exited(status.into_raw()), &[])?;
    // The platform can go between its word to this process and the handover, which only the enclave then knows.
    let is_abandoned = rustix::io::ioctl_fionread(&*stages)? == LaunchStage::Abandoned as u64;
    let report = (has_handed_over()? && !is_abandoned).then_some(enclave.report(&stages)?);
    channel::send(&host, &report.map_or(LastReport::NoHandover, LastReport::HandedOver), &[])
}

impl Spawned {
    /// It reads nothing, since the enclave chooses what it sends.
    fn report(&self, stages: &OwnedFd) -> io::Result<LaunchReport> {
        let lacks_volume = !has_handed_over()?
            || rustix::io::ioctl_fionread(stages)? == LaunchStage::Entered as u64;
        Ok(LaunchReport { lacks_volume, has_hosts_share: self.has_hosts_share })
    }
}

/// Only `HandingOver` can be waiting. A read could block on a platform that is stopped.
fn has_handed_over() -> io::Result<bool> {
    Ok(rustix::io::ioctl_fionread(io::stdin())? > 0)
}

fn spawn(
    job: &ShimJob,
    host: &UnixStream,
    files: [OwnedFd; 5],
    further: Vec<File>,
    tie: &[UnixStream; 2],
) -> io::Result<Spawned> {
    let [image, dir, stdin, stdout, stderr] = files;
    let mut command = sys::command_for(Arc::new(File::from(image)));
    // The enclave inherits the sealed copies, and reaches them by paths that no host can change.
    let copies = further.iter().map(AsRawFd::as_raw_fd).collect();
    sys::before_exec(&mut command, PreExecStep::KeepOnly(copies));
    let substitute = |arg: &String| match job.file_names.iter().position(|name| name == arg) {
        Some(at) => format!("/proc/self/fd/{}", further[at].as_raw_fd()),
        None => arg.clone(),
    };
    command.args(job.args.iter().map(substitute)).stdin(stdin).stdout(stdout).stderr(stderr);
    sys::before_exec(&mut command, PreExecStep::NewSession);
    sys::before_exec(
        &mut command,
        PreExecStep::DieWhenClosed(tie.each_ref().map(AsRawFd::as_raw_fd)),
    );
    let share = job.is_program.then(|| Inheritance::arrange(&mut command, host));
    let _etc = job.isolation.prepare(&mut command, host, &dir, job.is_limited)?;
    let process = command.spawn()?;
    Ok(Spawned { process, has_hosts_share: matches!(share, Some(Ok(it)) if it.is_whole()), _etc })
}

/// Returns when the enclave has exited or its host has gone.
fn watch(enclave: &Spawned, host: &UnixStream, stages: &OwnedFd) -> io::Result<()> {
    let handle = pidfd_open(Pid::from_child(&enclave.process), PidfdFlags::empty())?;
    channel::send(host, &LaunchReply::Ok(enclave.process.id()), &[])?;
    channel::send(host, &ProcessHandle, &[handle.as_fd()])?;
    // If the platform has gone, the enclave finds that out, and the host must hear of its end.
    channel::send(io::stdin(), &Started, &[]).ok();
    let mut watched = vec![
        PollFd::new(host, PollFlags::IN),
        PollFd::new(&handle, PollFlags::IN),
        PollFd::from_borrowed_fd(rustix::stdio::stdin(), PollFlags::RDHUP),
    ];
    loop {
        rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
        if watched.get(2).is_some_and(|platform| !platform.revents().is_empty()) {
            // The platform is done or dead, so an enclave must not wait for it any longer.
            rustix::net::shutdown(stages, rustix::net::Shutdown::Write)?;
            watched.pop();
            continue;
        }
        if watched[0].revents().is_empty() {
            return Ok(());
        }
        let Ok((wish, [asker])) = channel::receive(host) else { return Ok(()) };
        if let HostWish::Signal(signal) = wish {
            signal.send(&handle)?;
        }
        // No socket that a host chooses may keep this process from its watch.
        rustix::io::ioctl_fionbio(&asker, true)?;
        channel::send(asker, &enclave.report(stages)?, &[]).ok();
    }
}
