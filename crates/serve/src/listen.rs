//! Listeners that stay bounded whatever their callers do.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Room for a whole zone's hosts to come back at once.
const BACKLOG: i32 = 4096;
/// A predecessor that was just killed may hold the port for a moment.
const BIND_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// The most connections that [`serve_each`] serves at once.
const MAX_GUESTS: usize = 32;
/// Keeps a flood of connections to a share of one core.
const GUEST_GAP: Duration = Duration::from_millis(1);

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

/// Makes a TCP socket send what it is given without waiting.
///
/// Our links gather their own packets. BBR, the default on some systems, would space those out and
/// now and then allow only four in flight. Reno does neither, but a machine or a route may forbid it.
pub fn send_at_once(socket: impl AsFd) -> io::Result<()> {
    rustix::net::sockopt::set_tcp_nodelay(&socket, true)?;
    rustix::net::sockopt::set_tcp_congestion(&socket, "reno").ok();
    Ok(())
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

/// Serves each connection on a short-lived thread of its own.
///
/// When too many are open the oldest is cut, so callers that dawdle cannot keep others out.
pub fn serve_each(
    name: &str,
    listener: TcpListener,
    serve: impl Fn(&TcpStream) + Send + Sync + 'static,
) -> io::Result<()> {
    let serve = Arc::new(serve);
    let mut guests: VecDeque<Weak<TcpStream>> = VecDeque::new();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        loop {
            let stream = Arc::new(accept(&listener));
            guests.retain(|guest| guest.strong_count() > 0);
            if guests.len() >= MAX_GUESTS
                && let Some(oldest) = guests.pop_front().and_then(|guest| guest.upgrade())
            {
                oldest.shutdown(Shutdown::Both).ok();
            }
            guests.push_back(Arc::downgrade(&stream));
            let serve = serve.clone();
            // With no thread to be had, the connection closes and its caller tries again.
            std::thread::Builder::new().spawn(move || crate::contain(|| serve(&stream))).ok();
            sleep(GUEST_GAP);
        }
    })?;
    Ok(())
}
