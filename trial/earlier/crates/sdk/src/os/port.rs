//! A TCP port that one launch hands to the next.

use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, listen, socket_with, sockopt};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;

const BACKLOG: i32 = 1024;

/// A port that is bound, and takes no connections yet.
///
/// Bind it before opening the volume, so that a launch which could not serve fences nobody. It is
/// shared with the launch that still serves there, which keeps every connection until this one listens.
#[derive(Debug)]
pub struct SharedPort(OwnedFd);

impl SharedPort {
    /// Binds `address` with `SO_REUSEPORT`.
    ///
    /// # Errors
    /// The operating system's, as when another user has the port, or a program that does not share it.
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
        Ok(Self(socket))
    }

    /// Begins to take connections. Call it once the volume is open.
    ///
    /// # Errors
    /// The operating system's.
    pub fn listen(self) -> io::Result<TcpListener> {
        listen(&self.0, BACKLOG)?;
        Ok(self.0.into())
    }
}
