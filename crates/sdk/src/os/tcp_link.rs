//! Parcels over TCP to the host's agent. One thread reads, reconnects and ticks.

use crate::{Inbox, Link, TICK};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use tallyguard_protocol::parcel::Parcel;

const SOCKET: Token = Token(0);
const WAKE: Token = Token(1);
const RECONNECT_AFTER: Duration = Duration::from_millis(50);
/// Parcels are dropped while this much waits for an agent that does not read.
const MAX_UNSENT: usize = 64 << 10;

/// One volume's connection. It is made in the background, and made again whenever it breaks.
pub struct TcpLink(Arc<Shared>);

struct Shared {
    wire: Mutex<Wire>,
    inbox: OnceLock<Inbox>,
    waker: Waker,
}

#[derive(Default)]
struct Wire {
    stream: Option<Arc<TcpStream>>,
    unsent: Vec<u8>,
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
        let pump = Pump {
            shared: shared.clone(),
            poll,
            agent,
            received: Vec::new(),
            connect_at: Some(Instant::now()),
        };
        std::thread::Builder::new().name("volume-link".into()).spawn(|| pump.run())?;
        Ok(Self(shared))
    }
}

impl Link for TcpLink {
    fn attach(&mut self, inbox: Inbox) {
        self.0.inbox.get_or_init(|| inbox);
    }

    fn send(&self, parcel: Parcel<'_>) {
        let mut wire = self.0.wire();
        if wire.unsent.len() < MAX_UNSENT {
            parcel.write(&mut wire.unsent);
            wire.flush();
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

impl Wire {
    /// Writes what the socket will take. If it has broken, its reader finds out.
    fn flush(&mut self) {
        let Some(mut stream) = self.stream.as_deref() else { return };
        while !self.unsent.is_empty()
            && let Ok(written @ 1..) = stream.write(&self.unsent)
        {
            self.unsent.drain(..written);
        }
    }
}

/// The link's thread.
struct Pump {
    shared: Arc<Shared>,
    poll: Poll,
    agent: SocketAddr,
    received: Vec<u8>,
    /// None while there is a stream.
    connect_at: Option<Instant>,
}

impl Pump {
    fn run(mut self) {
        let mut events = Events::with_capacity(4);
        while !self.shared.wire().dropped {
            if self.serve().is_err() {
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

    fn serve(&mut self) -> io::Result<()> {
        if self.connect_at.take_if(|at| *at <= Instant::now()).is_some() {
            let mut stream = TcpStream::connect(self.agent)?;
            stream.set_nodelay(true)?;
            let interest = Interest::READABLE | Interest::WRITABLE;
            self.poll.registry().register(&mut stream, SOCKET, interest)?;
            self.shared.wire().stream = Some(Arc::new(stream));
        }
        let mut wire = self.shared.wire();
        wire.flush();
        let stream = wire.stream.clone();
        drop(wire);
        stream.map_or(Ok(()), |stream| self.read(&stream))
    }

    fn read(&mut self, mut stream: &TcpStream) -> io::Result<()> {
        let mut chunk = [0; 4096];
        loop {
            match stream.read(&mut chunk) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.received.extend_from_slice(&chunk[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
            let mut rest = &self.received[..];
            while let Some(parcel) = Parcel::read(&mut rest).map_err(io::Error::other)? {
                self.shared.tell(|inbox| inbox.receive(parcel));
            }
            self.received.drain(..self.received.len() - rest.len());
        }
    }

    /// Half a parcel would garble the next connection, so both buffers go.
    fn hang_up(&mut self) {
        let mut wire = self.shared.wire();
        (wire.stream, wire.unsent) = (None, Vec::new());
        drop(wire);
        self.received.clear();
        self.connect_at = Some(Instant::now() + RECONNECT_AFTER);
        self.shared.tell(Inbox::parcels_lost);
    }
}
