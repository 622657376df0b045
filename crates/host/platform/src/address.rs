//! Where a machine's platform listens.

use crate::sys;
use rustix::fs::{Mode, OFlags, open};
use rustix::net::SocketAddrUnix;
use rustix::process::geteuid;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_protocol::ids::PublicKey;

/// How a host reaches the platform of a `machine`.
#[derive(Debug, Clone, Copy)]
pub struct PlatformAddress<'a> {
    pub machine: PublicKey,
    /// A directory in which the platform has a socket. Without one, the two must share a network
    /// namespace.
    pub socket_dir: Option<&'a Path>,
}

impl From<PublicKey> for PlatformAddress<'_> {
    fn from(machine: PublicKey) -> Self {
        Self { machine, socket_dir: None }
    }
}

impl PlatformAddress<'_> {
    /// Anyone can take an abstract address, and a host is about to hand over its files. So the
    /// platform must be run by root, by this user or by the owner of the socket's directory.
    pub(crate) fn connect(self, socket: &UnixStream) -> io::Result<()> {
        let dir = self.socket_dir.map(File::open).transpose()?;
        let address = match &dir {
            Some(dir) => SocketAddrUnix::new(socket_in(dir, self.machine))?,
            None => SocketAddrUnix::new_abstract_name(abstract_name(self.machine).as_bytes())?,
        };
        rustix::io::retry_on_intr(|| rustix::net::connect(socket, &address))?;
        let user = sys::peer(socket)?.uid;
        let owner = dir.map(|dir| dir.metadata()).transpose()?.map(|found| found.uid());
        if user.is_root() || user == geteuid() || owner == Some(user.as_raw()) {
            return Ok(());
        }
        let why = format!("the platform's address is held by another user ({})", user.as_raw());
        Err(io::Error::other(why))
    }
}

/// An abstract address has no path to be too long, hidden in a private directory, or left behind.
pub(crate) fn abstract_name(machine: PublicKey) -> String {
    format!("tallyguard/platform/{machine}")
}

/// A socket's path may have only 107 bytes, so this one goes through the open directory.
fn socket_in(dir: &File, machine: PublicKey) -> PathBuf {
    format!("/proc/self/fd/{}/{machine}.socket", dir.as_raw_fd()).into()
}

/// A platform that was just killed keeps its address until its last thread has gone.
pub(crate) fn listen(machine: PublicKey) -> io::Result<UnixListener> {
    let address = SocketAddr::from_abstract_name(abstract_name(machine))?;
    for _ in 0..100 {
        match UnixListener::bind_addr(&address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(10));
            }
            bound => return bound,
        }
    }
    UnixListener::bind_addr(&address)
}

/// Call it after [`listen`], which shows that any socket in `dir` is a dead platform's.
pub(crate) fn listen_in(dir: &Path, machine: PublicKey) -> io::Result<UnixListener> {
    let dir = File::open(dir)?;
    let path = socket_in(&dir, machine);
    match fs::remove_file(&path) {
        Err(why) if why.kind() != ErrorKind::NotFound => return Err(why),
        _ => {}
    }
    let listener = UnixListener::bind(&path)?;
    // Every user can reach the abstract address too.
    open_to_all(&path).map(|()| listener)
}

/// The directory's owner may have put a link in the socket's place.
fn open_to_all(socket: &Path) -> io::Result<()> {
    let found =
        File::from(open(socket, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?);
    if !found.metadata()?.file_type().is_socket() {
        return Err(io::Error::other("the socket has been replaced"));
    }
    let path = format!("/proc/self/fd/{}", found.as_raw_fd());
    fs::set_permissions(path, Permissions::from_mode(0o666))
}
