//! A check for every outgoing TCP connection.

use rustix::net::{getsockname, sockopt};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

/// Passes on a socket that has dialled `server`, unless it has reached itself.
///
/// While a local server is down, the kernel may give its port to the caller. TCP then connects that
/// socket to itself, and the server cannot start again.
pub fn refuse_self_connection<S: AsFd>(socket: S, server: SocketAddr) -> io::Result<S> {
    let (own, ip) = (SocketAddr::try_from(getsockname(&socket)?)?, server.ip().to_canonical());
    if own.port() == server.port() && (own.ip().to_canonical() == ip || ip.is_unspecified()) {
        // An orderly close would keep the port for another minute.
        sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
        return Err(ErrorKind::ConnectionRefused.into());
    }
    Ok(socket)
}
