//! The platform process: a thread for each enclave, from the host's request to the exit status.

use crate::image::Images;
use crate::isolation::Isolation;
use crate::messages::{Exited, Handle, LaunchError, Reply, Request, address};
use crate::secrets::MachineSecrets;
use crate::sys;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit, getrlimit, pidfd_open, setrlimit};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Child;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_enclave::channel;
use tallyguard_enclave::stand_in::{Handover, Shielded, shield_memory};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::token::Machine;

/// How long to wait for file handles or threads when there are none left.
const BACK_OFF: Duration = Duration::from_millis(50);

/// One machine's platform.
pub struct Server {
    listener: UnixListener,
    isolation: Isolation,
    authority: Authority,
    machine: Machine,
    images: Images,
}

/// An enclave that has been started, and what it is owed once it has shielded itself.
struct Started {
    process: Child,
    socket: UnixStream,
    handover: Handover,
    dir: OwnedFd,
    stdin: OwnedFd,
}

impl Server {
    /// Shields this process, then reads the machine's secrets and listens for hosts.
    pub fn open(secrets: &Path) -> io::Result<Self> {
        shield_memory()?;
        let isolation = Isolation::detect()?;
        isolation.check_hides(secrets)?;
        let secrets = MachineSecrets::load(secrets)?;
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        Ok(Self {
            listener: UnixListener::bind_addr(&address(secrets.machine())?)?,
            isolation,
            authority: secrets.authority.clone(),
            machine: secrets.into_machine(),
            images: Images::default(),
        })
    }

    pub fn machine(&self) -> PublicKey {
        self.machine.key.public()
    }

    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    pub fn serve(self) -> ! {
        let server = Arc::new(self);
        loop {
            let attendant = server.listener.accept().and_then(|(host, _)| {
                let server = server.clone();
                std::thread::Builder::new().spawn(move || {
                    if let Err(error) = server.attend(&host) {
                        tracing::debug!(%error, "a host left early");
                    }
                })
            });
            if let Err(error) = attendant {
                tracing::warn!(%error, "cannot take a launch request");
                std::thread::sleep(BACK_OFF);
            }
        }
    }

    /// The enclave dies with this thread, so the thread stays until the enclave has gone.
    fn attend(&self, host: &UnixStream) -> io::Result<()> {
        let (request, files) = channel::receive(host)?;
        match self.start(request, files, host) {
            Ok(started) => started.supervise(host),
            Err(refusal) => {
                tracing::warn!("{refusal}");
                channel::send(host, &Reply::Err(refusal), &[])
            }
        }
    }

    fn start(
        &self,
        Request { manifest, settings }: Request,
        [image, dir, stdin, stdout, stderr]: [OwnedFd; 5],
        host: &UnixStream,
    ) -> Result<Started, LaunchError> {
        let untrusted = |why: Untrusted| LaunchError::Untrusted(why.to_string());
        if manifest.unverified().origin.authority != self.authority {
            return Err(untrusted(Untrusted::ForeignAuthority));
        }
        let credentials = self.machine.issue(manifest, Secret::random()).map_err(untrusted)?;
        let manifest = credentials.identity().manifest;
        let mut command = sys::command_for(self.images.admit(&File::from(image), manifest.image)?);
        let (socket, enclave_end) = UnixStream::pair()?;
        command.args(&manifest.args).env_clear().current_dir("/");
        command.stdin(OwnedFd::from(enclave_end)).stdout(stdout).stderr(stderr);
        self.isolation.prepare(&mut command, host, &dir)?;
        let process = command.spawn()?;
        Ok(Started { process, socket, handover: Handover { credentials, settings }, dir, stdin })
    }
}

impl Started {
    fn supervise(self, host: &UnixStream) -> io::Result<()> {
        let Self { mut process, socket, handover, dir, stdin } = self;
        let watched = watch(&process, host, socket, handover, [dir, stdin]);
        process.kill()?;
        let status = process.wait()?;
        watched?;
        channel::send(host, &Exited(status.into_raw()), &[])
    }
}

/// Hands the enclave what it is owed, and returns when it has exited or its host has gone.
fn watch(
    process: &Child,
    host: &UnixStream,
    socket: UnixStream,
    handover: Handover,
    files: [OwnedFd; 2],
) -> io::Result<()> {
    let handle = pidfd_open(Pid::from_child(process), PidfdFlags::empty())?;
    channel::send(host, &Reply::Ok(process.id()), &[])?;
    channel::send(host, &Handle, &[handle.as_fd()])?;
    if first_ready(&[host.as_fd(), socket.as_fd()])? == 1 {
        let sent = channel::receive(&socket).and_then(|(Shielded, [])| {
            channel::send(&socket, &handover, &files.each_ref().map(AsFd::as_fd))
        });
        if let Err(error) = sent {
            tracing::debug!(%error, "an image did not collect its credentials");
        }
    }
    drop((socket, handover, files));
    first_ready(&[host.as_fd(), handle.as_fd()]).map(drop)
}

/// Waits until one of `files` is readable or closed.
fn first_ready(files: &[BorrowedFd; 2]) -> io::Result<usize> {
    let mut polled = files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
    rustix::io::retry_on_intr(|| poll(&mut polled, None))?;
    Ok(polled.iter().position(|file| !file.revents().is_empty()).unwrap_or(0))
}
