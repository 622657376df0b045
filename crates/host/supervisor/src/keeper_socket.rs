//! Where a node's supervisor finds its keeper's. Each connection starts with a [`KeeperOrder`].

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, socket_with};
use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use tallyguard_control::keeper::KeeperOrder;
use tallyguard_control::settings::STOP_TIMEOUT;
use tallyguard_enclave::channel;
use tallyguard_platform::shim::discard;
use tallyguard_protocol::ids::{CellId, Hash, PublicKey};

/// An abstract address.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeeperSocket(String);

/// Every address of one seat's keeper.
#[derive(Debug)]
pub(crate) struct KeeperSockets {
    /// For the data directory as it is spelt.
    pub own: KeeperSocket,
    /// For where that path leads now, so that a node may spell it otherwise.
    resolved: Option<KeeperSocket>,
    /// For the seat, since a recovery may read its logs from another directory. No node links here,
    /// because the batons belong to the logs of the keeper's directory.
    seat: KeeperSocket,
}

impl KeeperSockets {
    pub fn of(data_dir: &Path, machine: PublicKey, cell: &str) -> io::Result<Self> {
        let resolved = data_dir.canonicalize().and_then(|path| KeeperSocket::of(&path, machine));
        Ok(Self {
            own: KeeperSocket::of(data_dir, machine)?,
            resolved: resolved.ok(),
            seat: KeeperSocket::named(Hash::of("tallyguard seat's keeper", &(machine, cell))),
        })
    }

    /// Listens at each of the other addresses that no keeper has yet.
    pub fn listen_at_aliases(&self) -> impl Iterator<Item = UnixListener> {
        self.resolved.iter().chain([&self.seat]).flat_map(KeeperSocket::listen)
    }

    pub fn link(&self) -> io::Result<UnixStream> {
        match (self.own.link(), &self.resolved) {
            (Err(why), Some(resolved)) if is_absent(&why) => resolved.link(),
            (link, _) => link,
        }
    }

    /// Whether a keeper runs for the seat, perhaps with another directory.
    pub fn seat_has_one(&self) -> bool {
        !self.seat.connect().is_err_and(|why| is_absent(&why))
    }

    /// Has any keeper erase the batons of `cell`, and put their end files in its data directory.
    pub fn end(&self, cell: CellId) -> io::Result<()> {
        let mut all = [&self.own].into_iter().chain(&self.resolved).chain([&self.seat]);
        all.try_for_each(|socket| match socket.end(cell) {
            Err(why) if is_absent(&why) => Ok(()),
            ended => ended,
        })
    }
}

fn is_absent(why: &io::Error) -> bool {
    why.kind() == ErrorKind::ConnectionRefused
}

impl KeeperSocket {
    pub fn of(data_dir: &Path, machine: PublicKey) -> io::Result<Self> {
        // Links are not followed, since the disk behind them may be changed.
        let path = PathBuf::from_iter(std::path::absolute(data_dir)?.components());
        let name = Hash::of("tallyguard keeper", &(machine, path.as_os_str().as_encoded_bytes()));
        Ok(Self::named(name))
    }

    fn named(name: Hash) -> Self {
        Self(format!("tallyguard/keeper/{name}"))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(&self.0)
    }

    pub fn listen(&self) -> io::Result<UnixListener> {
        UnixListener::bind_addr(&self.address()?)
    }

    /// Returns a socket that leads to the keeper itself. It does not wait for one that is paused.
    pub fn link(&self) -> io::Result<UnixStream> {
        self.give(KeeperOrder::Link)
    }

    /// A keeper that is just exiting hangs up, and only a second call shows that it has gone.
    fn end(&self, cell: CellId) -> io::Result<()> {
        match self.ask_to_end(cell) {
            Err(why) if channel::is_hang_up(&why) => self.ask_to_end(cell),
            ended => ended,
        }
    }

    fn ask_to_end(&self, cell: CellId) -> io::Result<()> {
        let keeper = self.give(KeeperOrder::End(cell))?;
        keeper.set_read_timeout(Some(2 * STOP_TIMEOUT))?;
        channel::receive::<(), 0>(&keeper).map(drop)
    }

    fn connect(&self) -> io::Result<UnixStream> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(self.0.as_bytes())?)?;
        let keeper = UnixStream::from(socket);
        keeper.set_nonblocking(false)?;
        check_user(keeper)
    }

    fn give(&self, order: KeeperOrder) -> io::Result<UnixStream> {
        let keeper = self.connect()?;
        channel::send(&keeper, &order, &[])?;
        Ok(keeper)
    }
}

/// Anyone can reach an abstract address, and no other user may end a parked member.
pub(crate) fn check_user(other: UnixStream) -> io::Result<UnixStream> {
    let (theirs, ours) = (tallyguard_platform::peer(&other)?.uid, rustix::process::geteuid());
    if theirs == ours || theirs.is_root() {
        return Ok(other);
    }
    discard(other)?;
    Err(io::Error::other("a node and its keeper must be run by the same user"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{PollFd, PollFlags, poll};
    use rustix::process::{Uid, geteuid};
    use std::io::Write;
    use std::thread;

    #[test]
    fn a_keeper_that_exits_with_a_call_in_its_queue_counts_as_gone() {
        let data = tempfile::tempdir().unwrap();
        let sockets = KeeperSockets::of(data.path(), PublicKey([0; 32]), "main").unwrap();
        let listener = sockets.own.listen().unwrap();
        std::thread::spawn(move || poll(&mut [PollFd::new(&listener, PollFlags::IN)], None));
        sockets.end(CellId([0; 32])).unwrap();
    }

    #[test]
    fn another_users_call_is_refused() {
        if !geteuid().is_root() {
            return io::stderr()
                .write_all(b"SKIPPED a test of two users: it needs root\n")
                .unwrap();
        }
        let stranger = thread::spawn(|| {
            rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
            UnixStream::pair().unwrap()
        });
        let (_theirs, ours) = stranger.join().unwrap();
        assert!(check_user(ours).unwrap_err().to_string().contains("the same user"));
    }
}
