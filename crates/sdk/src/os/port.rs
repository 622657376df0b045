//! A TCP port that one launch hands to the next.

use super::port_owner::reserve;
use super::tell_host;
use nix::libc;
use nix::sys::socket::{setsockopt, sockopt::AttachReusePortCbpf};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, listen, socket_with, sockopt};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{SocketAddr, TcpListener};
use std::sync::OnceLock;
use tallyguard_enclave::Enclave;
use tallyguard_protocol::ids::VolumeId;

const BACKLOG: i32 = 1024;

/// A process is one launch, on one volume.
static VOLUME: OnceLock<VolumeId> = OnceLock::new();

pub(super) fn note_launch(enclave: &Enclave) {
    if let Ok(volume) = enclave.credentials.identity().manifest.volume_id() {
        VOLUME.get_or_init(|| volume);
    }
}

/// A port that is bound, and takes no connections yet.
///
/// Bind it before opening the volume, so that a launch which could not serve fences nobody. It is
/// shared with the launch that still serves there, which keeps every connection until this one listens.
#[derive(Debug)]
pub struct SharedPort {
    socket: TcpListener,
    is_fresh: bool,
    reservation: Option<File>,
}

impl SharedPort {
    /// Binds `address` with `SO_REUSEPORT`.
    ///
    /// # Errors
    /// The operating system's, as when another user or another volume has the port, or a program that does not share it.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let socket = socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        let share = || {
            sockopt::set_socket_reuseaddr(&socket, true)?;
            sockopt::set_socket_reuseport(&socket, true)
        };
        // For a socket that shares already, the kernel could choose a port that another program has.
        if address.port() == 0 {
            bind(&socket, &address).and_then(|()| share())?;
        } else {
            share().and_then(|()| bind(&socket, &address))?;
        }
        Self { socket: socket.into(), is_fresh: address.port() == 0, reservation: None }.reserved()
    }

    /// The volume is unknown until the program has entered its enclave.
    fn reserved(mut self) -> io::Result<Self> {
        if let (None, Some(&volume)) = (&self.reservation, VOLUME.get()) {
            self.reservation = Some(reserve(self.socket.local_addr()?, volume, self.is_fresh)?);
        }
        Ok(self)
    }

    /// Begins to take all new connections, even from an older launch that hangs. Call it once the volume is open.
    ///
    /// # Errors
    /// The operating system's, and those of [`Self::bind`] if that came before [`enter`](crate::enter).
    pub fn listen(self) -> io::Result<TcpListener> {
        let Self { socket, reservation, .. } = self.reserved()?;
        listen(&socket, BACKLOG)?;
        // The claim has been made, so it is better to serve some connections than none.
        if let Err(why) = take_every_connection(&socket) {
            tell_host(format_args!(
                "warning: an older launch may go on getting connections: {why}"
            ));
        }
        // The listener may last as long as the process.
        std::mem::forget(reservation);
        Ok(socket)
    }
}

/// The kernel numbers the listeners of an address as they come, and a filter may choose among them.
/// Once an older one has closed, the filter's number is out of range and so is ignored.
fn take_every_connection(newest: &TcpListener) -> io::Result<()> {
    let Some(older @ 1..) = listeners_on_the_address_of(newest)?.checked_sub(1) else {
        return Ok(());
    };
    let code = (libc::BPF_RET | libc::BPF_K) as u16;
    let mut choice = libc::sock_filter { code, jt: 0, jf: 0, k: older as u32 };
    let filter = libc::sock_fprog { len: 1, filter: &mut choice };
    Ok(setsockopt(newest, AttachReusePortCbpf, &filter)?)
}

fn listeners_on_the_address_of(socket: &TcpListener) -> io::Result<usize> {
    const LISTENING: &str = "0A";
    let table = if socket.local_addr()?.is_ipv4() { "tcp" } else { "tcp6" };
    let own_inode = rustix::fs::fstat(socket)?.st_ino.to_string();
    let (mut own, mut addresses) = (None, Vec::new());
    // The table has all of its listeners before any connection.
    for row in BufReader::new(File::open(format!("/proc/thread-self/net/{table}"))?).lines().skip(1)
    {
        let row = row?;
        let [_, address, _, LISTENING, _, _, _, _, _, inode, ..] =
            Vec::from_iter(row.split_whitespace())[..]
        else {
            break;
        };
        own = own.or((inode == own_inode).then(|| address.to_owned()));
        addresses.push(Some(address.to_owned()));
    }
    Ok(addresses.iter().filter(|it| **it == own).count())
}
