//! The platform process: it checks each launch, has a shim start it, and hands it its credentials.

use crate::address::{listen, listen_in};
use crate::admission::{Doorway, Place};
use crate::image::Images;
use crate::isolation::Isolation;
use crate::known_mounts::KnownMounts;
use crate::messages::{
    FurtherFile, LaunchError, LaunchReply, LaunchRequest, ShimsReport, SignerFloor,
};
use crate::secrets::MachineSecrets;
use crate::shim::{OnExit, Shim};
use crate::shim_job::ShimJob;
use crate::{sandbox, sys};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_enclave::stand_in::{Handover, HostsMounts, Shielded, shield_memory};
use tallyguard_enclave::{Dir, channel};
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
    listeners: Vec<UnixListener>,
    isolation: Isolation,
    /// Where the secrets were read from, with no links in it.
    secrets_path: PathBuf,
    authority: Authority,
    signer_floor: u32,
    machine: Machine,
    images: Images,
    further_files: Images,
    mounts: KnownMounts,
}

/// A launch that has passed every check.
struct Approved {
    job: ShimJob,
    image: Arc<File>,
    further: Vec<Arc<File>>,
    handover: Handover,
    mounts: Option<(HostsMounts, [File; 2])>,
}

impl Server {
    /// Shields this process, then reads the machine's secrets and listens for hosts.
    pub fn open(secrets: &Path) -> io::Result<Self> {
        shield_memory()?;
        let isolation = Isolation::detect()?;
        let secrets_path = secrets.canonicalize()?;
        if isolation == Isolation::Landlock {
            sandbox::check_hides(&secrets_path, None)?;
        }
        let secrets = MachineSecrets::load(secrets)?;
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        Ok(Self {
            listeners: vec![listen(secrets.machine())?],
            isolation,
            secrets_path,
            authority: secrets.authority.clone(),
            signer_floor: secrets.signer_floor,
            machine: secrets.into_machine(),
            images: Images::executable(),
            further_files: Images::readable(),
            mounts: KnownMounts::default(),
        })
    }

    /// Launches nothing that a key with a lower serial signed. A cell's floor keeps such a key
    /// from writing, and only this keeps it from the sealing keys.
    pub fn with_signer_floor(self, signer_floor: u32) -> Self {
        Self { signer_floor: signer_floor.max(self.signer_floor), ..self }
    }

    /// Also listens on a socket in `dir`, for hosts in other network namespaces.
    pub fn listen_in(&mut self, dir: &Path) -> io::Result<()> {
        self.mounts = KnownMounts::kept_in(Dir::at(dir)?, self.machine())?;
        listen_in(dir, self.machine()).map(|listener| self.listeners.push(listener))
    }

    pub fn machine(&self) -> PublicKey {
        self.machine.key.public()
    }

    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    pub fn serve(self, on_exit: OnExit) -> ! {
        let server = Arc::new(self);
        for number in 1..server.listeners.len() {
            let server = server.clone();
            std::thread::spawn(move || server.take_launches(number, on_exit));
        }
        server.take_launches(0, on_exit)
    }

    fn take_launches(self: Arc<Self>, listener: usize, on_exit: OnExit) -> ! {
        let mut admission = Doorway::default();
        loop {
            let taken = self.listeners[listener].accept().and_then(|(host, _)| {
                let place = match admission.admit(sys::peer(&host)?.uid, host) {
                    Ok(place) => place,
                    Err(refused) => return crate::shim::discard(refused),
                };
                let server = self.clone();
                let attend = move || {
                    if let Err(error) = server.attend(place, on_exit) {
                        tracing::debug!(%error, "a launch was cut off");
                    }
                };
                std::thread::Builder::new().spawn(attend).map(drop)
            });
            if let Err(error) = taken {
                tracing::warn!(%error, "cannot take a launch request");
                std::thread::sleep(BACK_OFF);
            }
        }
    }

    /// The thread stays until the shim has gone: it must reap it, and may be what it dies with.
    fn attend(&self, place: Place, on_exit: OnExit) -> io::Result<()> {
        let host = place.host.clone();
        host.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        let (request, [image, files @ ..]): (LaunchRequest, [OwnedFd; 5]) =
            match channel::receive(&host) {
                Err(why) if channel::is_hang_up(&why) => {
                    channel::send(&host, &SignerFloor(self.signer_floor), &[])?;
                    return channel::send(&host, &ShimsReport, &[]);
                }
                received => received?,
            };
        let further = FurtherFile::receive_all(&host, request.manifest.unverified().files().len())?;
        place.mark_read();
        let approved =
            self.approve(request, &File::from(image), &further, files[0].as_fd(), &place);
        drop(further);
        match approved.and_then(|approved| Ok((approved, Shim::spawn(on_exit)?))) {
            Ok((approved, shim)) => {
                drop(place);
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
        dir: BorrowedFd,
        place: &Place,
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
        let is_limited = manifest.delegation().limits.is_some();
        let credentials = self.machine.issue(manifest, Secret::random()).map_err(untrusted)?;
        Dir::check_handed(dir)?;
        if is_limited {
            sandbox::check_hides(&self.secrets_path, Some(dir))?;
        }
        let mounts = match other_mounts(&place.host) {
            Some(tables) => {
                self.mounts.origin_of(dir, &tables)?.map(|it| (HostsMounts(it), tables))
            }
            None => None,
        };
        let manifest = credentials.identity().manifest;
        let admit = |(signed, offered)| self.admit_further(signed, offered, place);
        let file_names = manifest.files().iter().map(|file| file.name.clone()).collect();
        Ok(Approved {
            image: self.images.admit(image, manifest.image, || place.await_turn_to_measure())?,
            further: manifest.files().iter().zip(further).map(admit).collect::<Result<_, _>>()?,
            job: ShimJob {
                isolation: self.isolation,
                is_limited,
                is_program: manifest.program().is_ok(),
                args: manifest.args.clone(),
                file_names,
            },
            handover: Handover { credentials, settings },
            mounts,
        })
    }

    fn admit_further(
        &self,
        file: &MeasuredFile,
        offered: &File,
        place: &Place,
    ) -> Result<Arc<File>, LaunchError> {
        let admitted =
            self.further_files.admit(offered, file.hash, || place.await_turn_to_measure());
        admitted.map_err(|error| match error {
            LaunchError::WrongImage { signed, found } => {
                LaunchError::WrongFile { name: file.name.clone(), signed, found }
            }
            other => other,
        })
    }
}

impl Approved {
    /// A host that has given up waiting is never told of the enclave, so that gets no credentials.
    fn start(self, shim: &Shim, host: Arc<UnixStream>, files: [OwnedFd; 4]) -> io::Result<()> {
        let [dir, stdin, stdout, stderr] = files;
        let (enclave, its_end) = UnixStream::pair()?;
        let files = [
            host.as_fd(),
            enclave.as_fd(),
            self.image.as_fd(),
            dir.as_fd(),
            its_end.as_fd(),
            stdout.as_fd(),
            stderr.as_fd(),
        ];
        shim.start(&self.job, files, &self.further)?;
        drop((host, its_end, stdout, stderr));
        let (Shielded, []) = channel::receive(&enclave)?;
        shim.announce_handover()?;
        channel::send(&enclave, &self.handover, &[dir.as_fd(), stdin.as_fd()])?;
        // An enclave that does not need it may have hung up by now.
        self.mounts.inspect(|(origin, [hosts, own])| {
            _ = channel::send(&enclave, origin, &[hosts.as_fd(), own.as_fd()])
        });
        Ok(())
    }
}

/// The host's `mountinfo` and the platform's, if their mount namespaces differ. No two namespaces have a mount with one id.
fn other_mounts(host: &UnixStream) -> Option<[File; 2]> {
    let first_line = |table: &File| BufReader::new(table).split(b'\n').next()?.ok();
    let pid = sys::peer(host).ok()?.pid?.as_raw_pid();
    let hosts = File::open(format!("/proc/{pid}/mountinfo")).ok()?;
    let own = File::open("/proc/self/mountinfo").ok()?;
    (first_line(&hosts) != first_line(&own)).then_some([hosts, own])
}
