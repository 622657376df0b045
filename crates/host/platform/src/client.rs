//! The host's side: asking for a launch, and steering the process that results.

use crate::address::PlatformAddress;
use crate::messages::{
    EnclaveSignal, Exited, FurtherFile, HostWish, LastReport, LaunchError, LaunchReply,
    LaunchReport, LaunchRequest, ProcessHandle, SignerFloor,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use rustix::process::Signal;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};
use tallyguard_enclave::{Dir, channel};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::{MAX_FILES, SignedManifest};

const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// As good as for ever, and safe to add to the clock.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(1 << 30);
/// The status follows an enclave's exit at once, unless its shim has been stopped.
const EXIT_STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Everything that a host has a say in.
#[derive(Debug, Clone, Copy)]
pub struct LaunchSpec<'a> {
    pub manifest: &'a SignedManifest,
    pub image: &'a Path,
    /// The further files that the manifest names, in its order.
    pub files: &'a [PathBuf],
    /// Must exist. The enclave writes there with the caller's rights, so the caller owns the files.
    pub dir: &'a Path,
    /// Passed to the enclave unread.
    pub settings: &'a [u8],
    /// The enclave's standard input, output and error.
    pub stdio: [BorrowedFd<'a>; 3],
    /// How long to wait for the platform.
    pub timeout: Duration,
}

/// Asks a machine's platform, which must be running here, to start an enclave.
pub fn launch<'a>(
    address: impl Into<PlatformAddress<'a>>,
    launch: LaunchSpec,
) -> Result<Running, LaunchError> {
    let address = address.into();
    let cannot_open = |path: &Path, why| LaunchError::Io(format!("cannot open {path:?}: {why}"));
    let dir = Dir::at(launch.dir).map_err(|why| cannot_open(launch.dir, why))?;
    let (named, given) = (launch.manifest.unverified().files().len(), launch.files.len());
    if named != given || named > MAX_FILES {
        let why = format!("the manifest names {named} further files, and {given} were given");
        return Err(LaunchError::Io(format!("{why}; a launch takes at most {MAX_FILES}")));
    }
    let open = |path: &Path| File::open(path).map_err(|why| cannot_open(path, why));
    let request =
        LaunchRequest { manifest: launch.manifest.clone(), settings: launch.settings.to_vec() };
    let [stdin, stdout, stderr] = launch.stdio;
    let deadline = Instant::now() + launch.timeout.min(LONGEST_TIMEOUT);
    loop {
        // A platform that has hung up shared each file's offset, and may still be moving it.
        let image = open(launch.image)?;
        let further = launch.files.iter().map(|it| open(it)).collect::<Result<Vec<_>, _>>()?;
        let files = [image.as_fd(), dir.as_fd(), stdin, stdout, stderr];
        match ask(address, &request, &files, &further, deadline) {
            Ok(outcome) => return outcome,
            // A platform hangs up when it is crowded, and when it stops.
            Err(error) if channel::is_hang_up(&error) => std::thread::sleep(RETRY_PAUSE),
            Err(error) => return Err(explain(address.machine, error)),
        }
    }
}

/// Whether the platform of `machine` runs here, and answers. It gives its signer floor, or else zero.
pub fn ping(machine: PublicKey, timeout: Duration) -> Result<u32, LaunchError> {
    knock(machine.into(), Instant::now() + timeout).map_err(|error| explain(machine, error))
}

fn explain(machine: PublicKey, error: io::Error) -> LaunchError {
    match error.kind() {
        ErrorKind::ConnectionRefused | ErrorKind::NotFound => LaunchError::NoPlatform(machine),
        ErrorKind::WouldBlock => LaunchError::NoAnswer(machine),
        _ => error.into(),
    }
}

/// Returns the signer floor, or zero if the platform is so crowded that it hangs up.
fn knock(address: PlatformAddress, deadline: Instant) -> io::Result<u32> {
    let platform = connect(address, deadline)?;
    platform.shutdown(Shutdown::Write)?;
    match channel::receive(&platform) {
        Err(why) if channel::is_hang_up(&why) => Ok(0),
        answer => answer.map(|(SignerFloor(floor), [])| floor),
    }
}

fn ask(
    address: PlatformAddress,
    request: &LaunchRequest,
    files: &[BorrowedFd],
    further: &[File],
    deadline: Instant,
) -> io::Result<Result<Running, LaunchError>> {
    // Files that wait in a stopped platform's queue stay open, and whoever reads our output would
    // wait for its end. So first see that the platform runs.
    knock(address, deadline)?;
    let platform = connect(address, deadline)?;
    channel::send(&platform, request, files)?;
    FurtherFile::send_all(&platform, further)?;
    let pid = match channel::receive(&platform)? {
        (LaunchReply::Ok(pid), []) => pid,
        (LaunchReply::Err(refusal), []) => return Ok(Err(refusal)),
    };
    let (ProcessHandle, [handle]) = channel::receive(&platform)?;
    platform.set_read_timeout(Some(EXIT_STATUS_TIMEOUT))?;
    Ok(Ok(Running { pid, handle, platform, sending: Mutex::default(), end: OnceLock::new() }))
}

/// Past the deadline, this and each use of the socket fail with [`ErrorKind::WouldBlock`].
fn connect(address: PlatformAddress, deadline: Instant) -> io::Result<UnixStream> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() {
        return Err(ErrorKind::WouldBlock.into());
    }
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    let platform = UnixStream::from(socket);
    // The limit on sending also covers the wait for room in the platform's queue.
    platform.set_write_timeout(Some(left))?;
    platform.set_read_timeout(Some(left))?;
    address.connect(&platform)?;
    Ok(platform)
}

/// A launched enclave. It dies when this is dropped, and when this process dies.
#[derive(Debug)]
pub struct Running {
    pid: u32,
    handle: OwnedFd,
    platform: UnixStream,
    /// A message takes two writes, and a shim ends its enclave at one that it cannot read.
    sending: Mutex<()>,
    end: OnceLock<EnclaveEnd>,
}

#[derive(Debug, Clone, Copy)]
struct EnclaveEnd {
    status: ExitStatus,
    report: Option<LastReport>,
}

impl Running {
    /// In the platform's PID namespace.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Any number of threads may wait at once.
    pub fn wait(&self) -> io::Result<ExitStatus> {
        Ok(self.end()?.status)
    }

    /// Waits, and says whether it is known to have been killed before it had its credentials, its
    /// directory and its input. A platform that stops during a launch causes that.
    pub fn was_cut_short(&self) -> io::Result<bool> {
        let end = self.end()?;
        Ok(end.status.signal() == Some(Signal::KILL.as_raw())
            && matches!(end.report, Some(LastReport::NoHandover)))
    }

    /// Waits, and says whether it is known to have ended before it began to open its volume.
    pub fn lacked_volume(&self) -> io::Result<bool> {
        Ok(self.end()?.report.is_some_and(|last| match last {
            LastReport::NoHandover => true,
            LastReport::HandedOver(report) => report.lacks_volume,
        }))
    }

    /// None if the enclave has ended, or its shim does not say.
    pub fn report(&self) -> Option<LaunchReport> {
        self.ask_shim(HostWish::Report).ok()
    }

    fn ask_shim(&self, wish: HostWish) -> io::Result<LaunchReport> {
        let (answers, its_end) = UnixStream::pair()?;
        answers.set_read_timeout(Some(EXIT_STATUS_TIMEOUT))?;
        let turn = self.sending.lock().expect("sending does not panic");
        channel::send(&self.platform, &wish, &[its_end.as_fd()])?;
        drop((its_end, turn));
        channel::receive(&answers).map(|(report, [])| report)
    }

    fn end(&self) -> io::Result<EnclaveEnd> {
        self.has_exited(None)?;
        let killed = Signal::KILL.as_raw();
        Ok(*self.end.get_or_init(|| match channel::receive(&self.platform) {
            Ok((Exited(status), [])) => EnclaveEnd {
                status: ExitStatus::from_raw(status),
                report: channel::receive(&self.platform).ok().map(|(report, [])| report),
            },
            // Its shim died and took the enclave with it, or is stopped and cannot say.
            Err(_) => EnclaveEnd { status: ExitStatus::from_raw(killed), report: None },
        }))
    }

    pub fn try_wait(&self) -> io::Result<Option<ExitStatus>> {
        self.has_exited(Some(&Timespec::default()))?.then(|| self.wait()).transpose()
    }

    pub fn kill(&self) -> io::Result<()> {
        self.signal(EnclaveSignal::Kill)
    }

    pub fn terminate(&self) -> io::Result<()> {
        self.signal(EnclaveSignal::Terminate)
    }

    pub fn interrupt(&self) -> io::Result<()> {
        self.signal(EnclaveSignal::Interrupt)
    }

    pub fn pause(&self) -> io::Result<()> {
        self.signal(EnclaveSignal::Pause)
    }

    pub fn resume(&self) -> io::Result<()> {
        self.signal(EnclaveSignal::Resume)
    }

    fn signal(&self, signal: EnclaveSignal) -> io::Result<()> {
        match signal.send(&self.handle) {
            // The enclave is outside this PID namespace; see pidfd_send_signal(2).
            Err(Errno::INVAL) => match self.ask_shim(HostWish::Signal(signal)) {
                // A shim takes its enclave with it.
                Err(why) if channel::is_hang_up(&why) => Ok(()),
                answer => answer.map(drop),
            },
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
            tracing::warn!(%error, pid = self.pid, "leaving an enclave for its shim to kill");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixListener};
    use tallyguard_protocol::ids::Hash;
    use tallyguard_protocol::testbed::Testbed;

    #[test]
    fn a_platform_that_takes_over_gets_the_whole_image_that_another_had_read() {
        let (machine, scratch) = (PublicKey(Hash::random().0), tempfile::tempdir().unwrap());
        let name = SocketAddr::from_abstract_name(crate::address::abstract_name(machine)).unwrap();
        let listener = UnixListener::bind_addr(&name).unwrap();
        // The first hangs up, and the second refuses with what it has read.
        let platforms = std::thread::spawn(move || {
            for is_first in [true, false] {
                let _knock = listener.accept().map(drop);
                let (host, _) = listener.accept().unwrap();
                let (LaunchRequest { .. }, [image, _, _, _, _]) = channel::receive(&host).unwrap();
                let read = io::read_to_string(File::from(image)).unwrap();
                if !is_first {
                    channel::send(&host, &LaunchReply::Err(LaunchError::Io(read)), &[]).unwrap();
                }
            }
        });
        let (operator, image, stream) =
            (Testbed::new(1), scratch.path().join("image"), io::stderr());
        std::fs::write(&image, "genuine").unwrap();
        let spec = LaunchSpec {
            manifest: &operator.signer.sign(Testbed::node_manifest(operator.rules(3, 0).origin())),
            image: &image,
            files: &[],
            dir: scratch.path(),
            settings: &[],
            stdio: [stream.as_fd(); 3],
            timeout: Duration::from_secs(60),
        };
        assert_eq!(launch(machine, spec).unwrap_err(), LaunchError::Io("genuine".into()));
        platforms.join().unwrap();
    }
}
