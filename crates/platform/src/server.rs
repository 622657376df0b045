//! The platform process: it checks each launch, has a shim start it, and hands it its credentials.

use crate::admission::{Place, Unread};
use crate::image::Images;
use crate::isolation::Isolation;
use crate::messages::{FurtherFile, LaunchError, LaunchReply, LaunchRequest, address};
use crate::secrets::MachineSecrets;
use crate::shim::{OnExit, Shim, ShimJob};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_enclave::channel;
use tallyguard_enclave::stand_in::{Handover, Shielded, shield_memory};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::MeasuredFile;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::token::Machine;

/// How long to wait for file handles or threads when there are none left.
const BACK_OFF: Duration = Duration::from_millis(50);
/// A host that falls silent for this long in the middle of its request is cut off.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// One machine's platform.
pub struct Server {
    listener: UnixListener,
    isolation: Isolation,
    authority: Authority,
    signer_floor: u32,
    machine: Machine,
    images: Images,
    further_files: Images,
}

/// A launch that has passed every check.
struct Approved {
    job: ShimJob,
    image: Arc<File>,
    further: Vec<Arc<File>>,
    handover: Handover,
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
            listener: listen(&SocketAddr::from_abstract_name(address(secrets.machine()))?)?,
            isolation,
            authority: secrets.authority.clone(),
            signer_floor: 0,
            machine: secrets.into_machine(),
            images: Images::executable(),
            further_files: Images::readable(),
        })
    }

    /// Launches nothing that a key with a lower serial signed. A cell's floor keeps such a key
    /// from writing, and only this keeps it from the sealing keys.
    pub fn with_signer_floor(self, signer_floor: u32) -> Self {
        Self { signer_floor, ..self }
    }

    pub fn machine(&self) -> PublicKey {
        self.machine.key.public()
    }

    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    pub fn serve(self, on_exit: OnExit) -> ! {
        let (server, unread) = (Arc::new(self), Arc::<Unread>::default());
        loop {
            let attendant = server.listener.accept().and_then(|(host, _)| {
                let (server, host) = (server.clone(), Arc::new(host));
                let place = unread.admit(host.clone());
                std::thread::Builder::new().spawn(move || {
                    if let Err(error) = server.attend(host, place, on_exit) {
                        tracing::debug!(%error, "a launch was cut off");
                    }
                })
            });
            if let Err(error) = attendant {
                tracing::warn!(%error, "cannot take a launch request");
                std::thread::sleep(BACK_OFF);
            }
        }
    }

    /// The thread stays until the shim has gone: it must reap it, and may be what it dies with.
    fn attend(&self, host: Arc<UnixStream>, place: Place, on_exit: OnExit) -> io::Result<()> {
        host.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        let (request, [image, files @ ..]): (LaunchRequest, [OwnedFd; 5]) =
            channel::receive(&host)?;
        let further = FurtherFile::receive_all(&host, request.manifest.unverified().files().len())?;
        drop(place);
        let approved = self.approve(request, &File::from(image), &further);
        match approved.and_then(|approved| Ok((approved, Shim::spawn(on_exit)?))) {
            Ok((approved, shim)) => {
                let started = approved.start(&shim, host, files);
                shim.wait().and(started)
            }
            Err(refusal) => {
                tracing::warn!("{refusal}");
                channel::send(&host, &LaunchReply::Err(refusal), &[])
            }
        }
    }

    fn approve(
        &self,
        request: LaunchRequest,
        image: &File,
        further: &[File],
    ) -> Result<Approved, LaunchError> {
        let LaunchRequest { manifest, settings } = request;
        let untrusted = |why: Untrusted| LaunchError::Untrusted(why.to_string());
        if manifest.unverified().origin.authority != self.authority {
            return Err(untrusted(Untrusted::ForeignAuthority));
        }
        if manifest.signer_serial() < self.signer_floor {
            return Err(LaunchError::Untrusted(format!(
                "its signing key has serial {}, and this platform's floor is {}",
                manifest.signer_serial(),
                self.signer_floor
            )));
        }
        let credentials = self.machine.issue(manifest, Secret::random()).map_err(untrusted)?;
        let manifest = credentials.identity().manifest;
        let admit = |(signed, offered)| self.admit_further(signed, offered);
        let file_names = manifest.files().iter().map(|file| file.name.clone()).collect();
        Ok(Approved {
            image: self.images.admit(image, manifest.image)?,
            further: manifest.files().iter().zip(further).map(admit).collect::<Result<_, _>>()?,
            job: ShimJob { isolation: self.isolation, args: manifest.args.clone(), file_names },
            handover: Handover { credentials, settings },
        })
    }

    fn admit_further(&self, file: &MeasuredFile, offered: &File) -> Result<Arc<File>, LaunchError> {
        self.further_files.admit(offered, file.hash).map_err(|error| match error {
            LaunchError::WrongImage { signed, found } => {
                LaunchError::WrongFile { name: file.name.clone(), signed, found }
            }
            other => other,
        })
    }
}

/// A platform that was just killed keeps its address until its last thread has gone.
fn listen(address: &SocketAddr) -> io::Result<UnixListener> {
    for _ in 0..100 {
        match UnixListener::bind_addr(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(10));
            }
            bound => return bound,
        }
    }
    UnixListener::bind_addr(address)
}

impl Approved {
    /// A host that has given up waiting is never told of the enclave, so that gets no credentials.
    fn start(self, shim: &Shim, host: Arc<UnixStream>, files: [OwnedFd; 4]) -> io::Result<()> {
        let [dir, stdin, stdout, stderr] = files;
        let (enclave, its_end) = UnixStream::pair()?;
        let files = [
            host.as_fd(),
            self.image.as_fd(),
            dir.as_fd(),
            its_end.as_fd(),
            stdout.as_fd(),
            stderr.as_fd(),
        ];
        shim.start(&self.job, files, &self.further)?;
        drop((host, its_end, stdout, stderr));
        let (Shielded, []) = channel::receive(&enclave)?;
        channel::send(&enclave, &self.handover, &[dir.as_fd(), stdin.as_fd()])
    }
}
