//! Envelopes over TCP to the host's agent. One thread reads, reconnects and ticks.

use super::signals::with_signals_blocked;
use crate::{Inbox, Link, TICK};
use mio::net::TcpStream;
use mio::{Events, Poll, Token, Waker};
use rustix::net::sockopt::set_tcp_user_timeout;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use tallyguard_io::{ReadBuffer, ReadError, Socket, Stream, refuse_self_connection};
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::handshake::MAX_HANDSHAKE;

const SOCKET: Token = Token(0);
const WAKE: Token = Token(1);
const RECONNECT_AFTER: Duration = Duration::from_millis(50);
/// The link is made again once the agent's machine has taken no byte for this long. TCP doubles its
/// pause between attempts, so by itself it would sleep on long after an outage.
const SILENCE_LIMIT_MS: u32 = 5000;
/// Envelopes are dropped while this much waits for an agent that does not read.
const MAX_UNSENT: usize = 64 << 10;
const READ_SIZE: usize = 4 << 10;

/// One volume's connection. It is made in the background, and made again whenever it breaks.
pub struct TcpLink(Arc<Shared>);

struct Shared {
    wire: Mutex<Wire>,
    inbox: OnceLock<Inbox>,
    waker: Waker,
}

#[derive(Default)]
struct Wire {
    stream: Option<Stream>,
    /// What was sent while there was no stream.
    held: Vec<u8>,
    tick_at: Option<Instant>,
    dropped: bool,
}

impl TcpLink {
    /// Starts to connect to `agent`, and returns at once.
    ///
    /// # Errors
    /// Fails if the link's thread cannot be started. An agent that is down is no error.
    pub fn connect(agent: SocketAddr) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKE)?;
        let shared = Arc::new(Shared { wire: Mutex::default(), inbox: OnceLock::new(), waker });
        let pump = Pump { shared: shared.clone(), poll, agent, connect_at: Some(Instant::now()) };
        with_signals_blocked(|| tallyguard_io::spawn("volume-link", || pump.run()))?;
        Ok(Self(shared))
    }
}

impl Link for TcpLink {
    fn attach(&mut self, inbox: Inbox) {
        self.0.inbox.get_or_init(|| inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let Wire { stream, held, .. } = &mut *self.0.wire();
        let unsent = stream.as_mut().map_or(held, |stream| &mut stream.socket.unsent);
        if unsent.len() < MAX_UNSENT {
            envelope.write(unsent);
        }
        if let Some(stream) = stream {
            // If the socket has broken, its reader finds out.
            stream.socket.flush().ok();
        }
    }

    fn request_tick(&self) {
        self.0.wire().tick_at = Some(Instant::now() + TICK);
        self.0.wake();
    }
}

impl Drop for TcpLink {
    fn drop(&mut self) {
        self.0.wire().dropped = true;
        self.0.wake();
    }
}

impl Shared {
    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.wire.lock().expect("nothing panics while it holds the wire")
    }

    fn wake(&self) {
        self.waker.wake().expect("an open eventfd can be written");
    }

    fn tell(&self, news: impl FnOnce(&Inbox)) {
        self.inbox.get().map(news);
    }
}

/// The link's thread.
struct Pump {
    shared: Arc<Shared>,
    poll: Poll,
    agent: SocketAddr,
    /// None while there is a stream.
    connect_at: Option<Instant>,
}

impl Pump {
    fn run(mut self) {
        let mut events = Events::with_capacity(4);
        let mut buffer = ReadBuffer::new(READ_SIZE, MAX_HANDSHAKE);
        while !self.shared.wire().dropped {
            if self.serve(&events, &mut buffer).is_err() {
                self.hang_up();
            }
            let now = Instant::now();
            if self.shared.wire().tick_at.take_if(|at| *at <= now).is_some() {
                self.shared.tell(Inbox::tick);
            }
            let next = [self.shared.wire().tick_at, self.connect_at].into_iter().flatten().min();
            match self.poll.poll(&mut events, next.map(|at| at.saturating_duration_since(now))) {
                Err(error) if error.kind() != ErrorKind::Interrupted => panic!("epoll: {error}"),
                _ => {}
            }
        }
    }

    fn serve(&mut self, events: &Events, buffer: &mut ReadBuffer) -> Result<(), ReadError> {
        if self.connect_at.take_if(|at| *at <= Instant::now()).is_some() {
            return Ok(self.connect()?);
        }
        if let Some(Stream { socket, .. }) = &mut self.shared.wire().stream {
            events.iter().filter(|it| it.token() == SOCKET).for_each(|event| socket.note(event));
            socket.flush().ok();
        }
        loop {
            // The inbox may send, so the lock is released before it gets the envelopes.
            let (_, envelopes) = match &mut self.shared.wire().stream {
                Some(stream) if stream.socket.is_readable() => stream.read(buffer)?,
                _ => return Ok(()),
            };
            envelopes.for_each(|envelope| self.shared.tell(|inbox| inbox.receive(envelope)));
        }
    }

    /// The socket's first event says that it has connected, and sends what was held.
    fn connect(&self) -> io::Result<()> {
        let stream = refuse_self_connection(TcpStream::connect(self.agent)?, self.agent)?;
        stream.set_nodelay(true)?;
        set_tcp_user_timeout(&stream, SILENCE_LIMIT_MS)?;
        let mut socket = Socket::new(stream, self.poll.registry(), SOCKET)?;
        let mut wire = self.shared.wire();
        socket.unsent = std::mem::take(&mut wire.held);
        wire.stream = Some(Stream::new(socket));
        Ok(())
    }

    /// Half an envelope would garble the next connection, so the buffers go with the stream.
    fn hang_up(&mut self) {
        let mut wire = self.shared.wire();
        wire.stream = None;
        wire.held.clear();
        drop(wire);
        self.connect_at = Some(Instant::now() + RECONNECT_AFTER);
        self.shared.tell(Inbox::envelopes_lost);
    }
}
