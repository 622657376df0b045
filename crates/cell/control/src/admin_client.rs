//! One admin request to a node's client port, for operators' tools and for moves between cells.
//!
//! The channel is not authenticated. Verify the signatures in a reply before relying on it.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};
use tallyguard_daemon::{Endpoint, connect};
use tallyguard_protocol::activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::envelope::{Envelope, Kind, MAX_INSTALL, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire::{self, Malformed};

/// How long to wait before repeating a request that the node shed.
const BUSY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("cannot reach the node: {0}")]
    Unreachable(io::Error),
    /// The request may still take effect.
    #[error("the node did not answer in time")]
    TimedOut,
    /// The request may have taken effect.
    #[error("the link to the node broke: {0}")]
    Broken(io::Error),
    #[error("the request or its reply is not valid: {0}")]
    Malformed(#[from] Malformed),
}

impl From<io::Error> for AdminError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => Self::TimedOut,
            _ => Self::Broken(error),
        }
    }
}

/// Asks the node at `address` (`host:port`), and waits at most `timeout` once the name has an address.
pub fn ask(
    address: &str,
    request: &AdminRequest,
    timeout: Duration,
) -> Result<AdminReply, AdminError> {
    ask_at(&addresses_of(address)?, request, timeout)
}

fn addresses_of(text: &str) -> Result<Vec<SocketAddr>, AdminError> {
    Endpoint::new(text).and_then(|it| it.refresh().addresses()).map_err(AdminError::Unreachable)
}

/// Asks the node at the first of `addresses` that takes a connection, and waits at most `timeout`.
pub fn ask_at(
    addresses: &[SocketAddr],
    request: &AdminRequest,
    timeout: Duration,
) -> Result<AdminReply, AdminError> {
    let body = wire::ADMIN.encode(request);
    if body.len() > MAX_INSTALL {
        return Err(Malformed::TooLarge { found: body.len(), limit: MAX_INSTALL }.into());
    }
    Ok(wire::ADMIN.decode(&exchange(addresses, Kind::Admin, &body, Kind::AdminReply, timeout)?)?)
}

/// The node's answer to [`activation::QUERY`], which is what it tells programs.
pub fn ask_for_activation(address: &str, timeout: Duration) -> Result<Vec<u8>, AdminError> {
    exchange(&addresses_of(address)?, Kind::Hello, activation::QUERY, Kind::Welcome, timeout)
}

/// Sends one envelope, and returns the body of the first that comes back of the `awaited` kind.
fn exchange(
    addresses: &[SocketAddr],
    kind: Kind,
    body: &[u8],
    awaited: Kind,
    timeout: Duration,
) -> Result<Vec<u8>, AdminError> {
    // A node serves one cell, so it reads no route from these envelopes.
    let mut envelope = Vec::new();
    Envelope { kind, route: Route([0; 8]), tag: 0, body }.write(&mut envelope);

    let deadline = Instant::now() + timeout;
    let mut stream = connect(addresses, timeout).map_err(AdminError::Unreachable)?;
    let mut received = Vec::new();
    loop {
        stream.set_write_timeout(Some(time_until(deadline)?))?;
        stream.write_all(&envelope)?;
        match await_reply(awaited, &mut stream, &mut received, deadline)? {
            Some(reply) => return Ok(reply),
            None => std::thread::sleep(BUSY_PAUSE),
        }
    }
}

/// The reply, or none if the node was too busy to take the request.
fn await_reply(
    awaited: Kind,
    stream: &mut TcpStream,
    received: &mut Vec<u8>,
    deadline: Instant,
) -> Result<Option<Vec<u8>>, AdminError> {
    loop {
        match read_envelope(stream, received, deadline)? {
            (kind, _, body) if kind == awaited => return Ok(Some(body)),
            (Kind::Busy, ..) => return Ok(None),
            _ => {}
        }
    }
}

/// What a gateway tells its agents of the cells that it reaches.
pub struct RoutingHints {
    stream: TcpStream,
    received: Vec<u8>,
    opened: Instant,
}

impl RoutingHints {
    pub fn of(gateway: &str, timeout: Duration) -> Result<Self, AdminError> {
        let stream = connect(&addresses_of(gateway)?, timeout).map_err(AdminError::Unreachable)?;
        Ok(Self { stream, received: Vec::new(), opened: Instant::now() })
    }

    /// The next, if it comes within `timeout` of the link's opening.
    pub fn next_within(&mut self, timeout: Duration) -> Result<(Route, RoutingHint), AdminError> {
        loop {
            let next = read_envelope(&mut self.stream, &mut self.received, self.opened + timeout)?;
            if let (Kind::RoutingHint, route, body) = next {
                return Ok((route, wire::ENVELOPE.decode(&body)?));
            }
        }
    }
}

fn read_envelope(
    stream: &mut TcpStream,
    received: &mut Vec<u8>,
    deadline: Instant,
) -> Result<(Kind, Route, Vec<u8>), AdminError> {
    let mut chunk = [0; 16 << 10];
    loop {
        let mut unread = received.as_slice();
        if let Some(Envelope { kind, route, body, .. }) = Envelope::read(&mut unread)? {
            let body = body.to_vec();
            received.drain(..received.len() - unread.len());
            return Ok((kind, route, body));
        } else {
            stream.set_read_timeout(Some(time_until(deadline)?))?;
            match stream.read(&mut chunk) {
                Ok(0) => return Err(AdminError::Broken(io::ErrorKind::UnexpectedEof.into())),
                Ok(length) => received.extend_from_slice(&chunk[..length]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

fn time_until(deadline: Instant) -> Result<Duration, AdminError> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() { Err(AdminError::TimedOut) } else { Ok(left) }
}
