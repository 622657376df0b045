//! Listeners that stay bounded whatever their callers do.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tallyguard_io::send_at_once;

/// Room for a whole zone's hosts to come back at once.
const BACKLOG: i32 = 4096;
/// A predecessor that was just killed may hold the port for a moment.
const BIND_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// Lifts the soft limit on open files, whose usual 1,024 is too few, and returns the new one.
pub fn raise_file_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let started = Instant::now();
    let listener = loop {
        match TcpListener::bind(address) {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && started.elapsed() < BIND_TIMEOUT =>
            {
                sleep(RETRY_PAUSE)
            }
            outcome => break outcome?,
        }
    };
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

/// Has the kernel end a silent link whose far end has lost power, or is behind a firewall now.
pub fn keep_alive(socket: impl AsFd) -> io::Result<()> {
    rustix::net::sockopt::set_socket_keepalive(&socket, true)?;
    Ok(rustix::net::sockopt::set_tcp_keepidle(&socket, KEEPALIVE_AFTER)?)
}

/// The next connection. A failure concerns one caller or a passing shortage, so it costs a pause.
pub fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().and_then(|(stream, _)| send_at_once(&stream).map(|()| stream)) {
            Ok(stream) => return stream,
            Err(_) => sleep(RETRY_PAUSE),
        }
    }
}
