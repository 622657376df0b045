//! A TCP port that one launch hands to the next.

use super::listeners::{count_older, narrower_addresses, take_every_connection};
use super::port_owner::{is_bound_by, reserve};
use super::tell_host;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, listen, socket_with, sockopt};
use std::fs::File;
use std::io;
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
        Self { socket: bind_shared(address)?, is_fresh: address.port() == 0, reservation: None }
            .reserved()
    }

    /// Like [`Self::bind`], for a process that serves on behalf of a launch on `volume`.
    ///
    /// # Errors
    /// Those of [`Self::bind`].
    pub fn bind_for(address: SocketAddr, volume: VolumeId) -> io::Result<Self> {
        let (socket, is_fresh) = (bind_shared(address)?, address.port() == 0);
        let reservation = Some(reserve(socket.local_addr()?, volume, is_fresh)?);
        Ok(Self { socket, is_fresh, reservation })
    }

    /// The volume is unknown until the program has entered its enclave.
    fn reserved(mut self) -> io::Result<Self> {
        if let (None, Some(&volume)) = (&self.reservation, VOLUME.get()) {
            self.reservation = Some(reserve(self.socket.local_addr()?, volume, self.is_fresh)?);
        }
        Ok(self)
    }

    /// Begins to take all new connections, even from an older launch that hangs on the same address. Call
    /// it once the volume is open.
    ///
    /// # Errors
    /// The operating system's, and those of [`Self::bind`] if that came before [`enter`](crate::enter).
    pub fn listen(self) -> io::Result<TcpListener> {
        let Self { socket, reservation, .. } = self.reserved()?;
        let older = count_older(&socket);
        listen(&socket, BACKLOG)?;
        or_warn(older.and_then(|older| take_every_connection(&socket, older)));
        // The listener may last as long as the process.
        std::mem::forget(reservation);
        Ok(socket)
    }

    /// Like [`Self::listen`], whose listener comes first. The others are on the narrower addresses of older
    /// launches on this volume, as `127.0.0.1` is within `0.0.0.0`. Accept on all of them.
    ///
    /// # Errors
    /// Those of [`Self::listen`].
    pub fn listen_all(self) -> io::Result<Vec<TcpListener>> {
        let own = self.listen()?;
        let mut narrower = or_warn(narrower_addresses(&own)).unwrap_or_default();
        narrower.retain(|it| {
            VOLUME.get().and_then(|volume| or_warn(is_bound_by(*it, *volume))) == Some(true)
        });
        let taken =
            narrower.into_iter().filter_map(|it| or_warn(Self::bind(it).and_then(Self::listen)));
        Ok([own].into_iter().chain(taken).collect())
    }
}

/// The claim has been made, so it is better to serve some connections than none.
fn or_warn<T>(result: io::Result<T>) -> Option<T> {
    let warn = |why| {
        tell_host(format_args!("warning: an older launch may go on getting connections: {why}"))
    };
    result.map_err(warn).ok()
}

fn bind_shared(address: SocketAddr) -> io::Result<TcpListener> {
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
    Ok(socket.into())
}
