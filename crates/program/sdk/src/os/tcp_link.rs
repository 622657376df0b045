//! Envelopes over TCP to the host's agent. One thread reads, reconnects and ticks.
//!
//! A caller that blocks does the reading in that thread's place, so its reply wakes nobody else.

use super::store_sockets::StoreSockets;
use crate::copies::StoreInbox;
use crate::driver::sleep_until;
use crate::signals::with_signals_blocked;
use crate::{CHECK_INTERVAL, Inbox, Link, TICK};
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use rustix::net::sockopt::set_tcp_user_timeout;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};
use tallyguard_io::{
    Awaited, BusyPoll, ReadBuffer, ReadError, Socket, Stream, refuse_self_connection,
};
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
    /// Whoever has it reads the socket. Nobody waits for it.
    reading: Mutex<SocketReader>,
    /// That of the reader's poll, which is itself a source of the pump's.
    sockets: Registry,
    pump: Registry,
    pump_waker: mio::Waker,
    bell: Arc<CallerBell>,
    /// The links of a volume with copies, which are in the reader's poll too.
    stores: OnceLock<Weak<StoreSockets>>,
}

#[derive(Default)]
struct Wire {
    stream: Option<Stream>,
    /// What was sent while there was no stream.
    held: Vec<u8>,
    /// The agent greets a connection with its hints, so none is made before the volume could hear them.
    has_sent: bool,
    /// None while there is a stream, and until the first envelope.
    connect_at: Option<Instant>,
    tick_at: Option<Instant>,
    alarm_at: Option<Instant>,
    /// The beats' thread has left something for the volume.
    must_catch_up: bool,
    dropped: bool,
}

struct SocketReader {
    poll: Poll,
    events: Events,
    buffer: ReadBuffer,
    /// For the callers.
    busy_poll: BusyPoll,
}

/// Wakes the caller that is reading, if another thread ends its call.
struct CallerBell {
    waker: mio::Waker,
    /// If not, the caller has yet to ask whether its call has ended.
    may_sleep: AtomicBool,
}

impl Wake for CallerBell {
    fn wake(self: Arc<Self>) {
        if self.may_sleep.swap(false, Ordering::AcqRel) {
            self.waker.wake().expect("an open eventfd can be written");
        }
    }
}

impl TcpLink {
    /// Returns at once. It connects to `agent` when the volume sends its first envelope.
    ///
    /// # Errors
    /// Fails if the link's thread cannot be started. An agent that is down is no error.
    pub fn connect(agent: SocketAddr) -> io::Result<Self> {
        let (poll, sockets) = (Poll::new()?, Poll::new()?);
        let waker = mio::Waker::new(sockets.registry(), WAKE)?;
        let shared = Arc::new(Shared {
            wire: Mutex::default(),
            inbox: OnceLock::new(),
            sockets: sockets.registry().try_clone()?,
            pump: poll.registry().try_clone()?,
            pump_waker: mio::Waker::new(poll.registry(), WAKE)?,
            bell: Arc::new(CallerBell { waker, may_sleep: AtomicBool::new(false) }),
            stores: OnceLock::new(),
            reading: Mutex::new(SocketReader {
                poll: sockets,
                events: Events::with_capacity(8),
                buffer: ReadBuffer::new(READ_SIZE, MAX_HANDSHAKE),
                busy_poll: BusyPoll::default(),
            }),
        });
        let sockets = shared.sockets.as_raw_fd();
        shared.pump.register(&mut SourceFd(&sockets), SOCKET, Interest::READABLE)?;
        let pump = shared.clone();
        with_signals_blocked(|| {
            tallyguard_io::spawn("volume-link", move || pump.run(poll, agent))
        })?;
        Ok(Self(shared))
    }

    /// Sockets that are served by whoever reads this link.
    pub(super) fn share_poll(&self) -> io::Result<Arc<StoreSockets>> {
        let stores = Arc::new(StoreSockets::new(self.0.sockets.try_clone()?));
        self.0.stores.set(Arc::downgrade(&stores)).map_err(|_| ErrorKind::AlreadyExists)?;
        Ok(stores)
    }

    /// Has the link's thread call [`StoreInbox::catch_up`].
    pub(super) fn stores_bell(&self) -> impl Fn() + Send + use<> {
        let link = Arc::downgrade(&self.0);
        move || {
            if let Some(link) = link.upgrade() {
                link.wire().must_catch_up = true;
                link.wake_pump();
            }
        }
    }
}

impl Link for TcpLink {
    fn attach(&mut self, inbox: Inbox) {
        self.0.inbox.get_or_init(|| inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let Wire { stream, held, has_sent, connect_at, .. } = &mut *self.0.wire();
        if !std::mem::replace(has_sent, true) {
            *connect_at = Some(Instant::now());
            self.0.wake_pump();
        }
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
        self.0.wake_pump();
    }

    fn has_alarms(&self) -> bool {
        true
    }

    /// Only the pump's own calls ask, so it need not be woken.
    fn request_alarm(&self, after: Duration) {
        self.0.wire().alarm_at = Some(Instant::now() + after);
    }

    fn block_until(&self, has_ended: &mut dyn FnMut(&Waker) -> bool) {
        let Ok(mut reading) = self.0.reading.try_lock() else { return sleep_until(has_ended) };
        let (may_sleep, waker) = (&self.0.bell.may_sleep, self.0.bell.clone().into());
        // A poll is never writable.
        self.0.wake_pump_when(Interest::WRITABLE);
        loop {
            may_sleep.swap(true, Ordering::AcqRel);
            if has_ended(&waker) {
                break;
            }
            let SocketReader { poll, events, busy_poll, .. } = &mut *reading;
            check_poll(busy_poll.poll(Awaited::Answer, poll, events, None));
            may_sleep.swap(false, Ordering::AcqRel);
            self.0.serve(&mut reading);
        }
        // In this order, since the pump is told at once of anything that has come meanwhile.
        drop(reading);
        self.0.wake_pump_when(Interest::READABLE);
    }
}

impl Drop for TcpLink {
    fn drop(&mut self) {
        self.0.wire().dropped = true;
        self.0.wake_pump();
    }
}

impl Shared {
    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.wire.lock().expect("nothing panics while it holds the wire")
    }

    fn wake_pump(&self) {
        self.pump_waker.wake().expect("an open eventfd can be written");
    }

    fn wake_pump_when(&self, readers_poll_is: Interest) {
        let sockets = self.sockets.as_raw_fd();
        let changed = self.pump.reregister(&mut SourceFd(&sockets), SOCKET, readers_poll_is);
        changed.expect("it is registered for as long as both are open");
    }

    fn tell(&self, news: impl FnOnce(&Inbox)) {
        self.inbox.get().map(news);
    }

    /// The pump, which is the link's thread.
    fn run(&self, mut poll: Poll, agent: SocketAddr) {
        let mut events = Events::with_capacity(4);
        let mut check_at = Instant::now() + CHECK_INTERVAL;
        while !self.wire().dropped {
            if events.iter().any(|event| event.token() == SOCKET)
                && let Ok(mut reading) = self.reading.try_lock()
            {
                let SocketReader { poll, events, .. } = &mut *reading;
                check_poll(poll.poll(events, Some(Duration::ZERO)));
                self.serve(&mut reading);
            }
            let now = Instant::now();
            let must_connect = self.wire().connect_at.take_if(|at| *at <= now).is_some();
            if must_connect && self.connect(agent).is_err() {
                self.hang_up();
            }
            if self.wire().tick_at.take_if(|at| *at <= now).is_some() {
                self.tell(Inbox::tick);
            }
            if self.wire().alarm_at.take_if(|at| *at <= now).is_some() {
                self.tell(Inbox::ring);
            }
            if std::mem::take(&mut self.wire().must_catch_up)
                && let Some(stores) = self.stores.get().and_then(Weak::upgrade)
            {
                stores.inbox.get().map(StoreInbox::catch_up);
            }
            if check_at <= now {
                check_at = now + CHECK_INTERVAL;
                self.tell(Inbox::check_files);
            }
            let Wire { tick_at, alarm_at, connect_at, .. } = *self.wire();
            let next =
                [tick_at, alarm_at, connect_at].into_iter().flatten().fold(check_at, Instant::min);
            check_poll(poll.poll(&mut events, Some(next.saturating_duration_since(now))));
        }
    }

    fn serve(&self, reading: &mut SocketReader) {
        if self.exchange(&reading.events, &mut reading.buffer).is_err() {
            self.hang_up();
        }
        if let Some(stores) = self.stores.get().and_then(Weak::upgrade) {
            let theirs = reading.events.iter().filter(|it| it.token() >= StoreSockets::FIRST_TOKEN);
            theirs.for_each(|event| stores.serve(event));
        }
    }

    fn exchange(&self, events: &Events, buffer: &mut ReadBuffer) -> Result<(), ReadError> {
        if let Some(Stream { socket, .. }) = &mut self.wire().stream {
            events.iter().filter(|it| it.token() == SOCKET).for_each(|event| socket.note(event));
            socket.flush().ok();
        }
        loop {
            // The inbox may send, so the lock is released before it gets the envelopes.
            let (_, envelopes) = match &mut self.wire().stream {
                Some(stream) if stream.socket.is_readable() => stream.read(buffer)?,
                _ => return Ok(()),
            };
            envelopes.for_each(|envelope| self.tell(|inbox| inbox.receive(envelope)));
        }
    }

    /// The socket's first event says that it has connected, and sends what was held.
    fn connect(&self, agent: SocketAddr) -> io::Result<()> {
        let stream = refuse_self_connection(TcpStream::connect(agent)?, agent)?;
        stream.set_nodelay(true)?;
        set_tcp_user_timeout(&stream, SILENCE_LIMIT_MS)?;
        // A caller that gets that event must find the stream in its place.
        let mut wire = self.wire();
        let mut socket = Socket::new(stream, &self.sockets, SOCKET)?;
        socket.unsent = std::mem::take(&mut wire.held);
        wire.stream = Some(Stream::new(socket));
        Ok(())
    }

    /// Half an envelope would garble the next connection, so the buffers go with the stream.
    fn hang_up(&self) {
        let mut wire = self.wire();
        wire.stream = None;
        wire.held.clear();
        wire.connect_at = Some(Instant::now() + RECONNECT_AFTER);
        drop(wire);
        self.wake_pump();
        self.tell(Inbox::envelopes_lost);
    }
}

pub(super) fn check_poll(polled: io::Result<()>) {
    match polled {
        Err(error) if error.kind() != ErrorKind::Interrupted => panic!("epoll: {error}"),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_agents_greeting_cannot_come_before_the_volume_listens() {
        let agent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let link = TcpLink::connect(agent.local_addr().unwrap()).unwrap();
        std::thread::sleep(TICK);
        agent.set_nonblocking(true).unwrap();
        assert_eq!(agent.accept().unwrap_err().kind(), ErrorKind::WouldBlock);

        link.send(Envelope::complaint(0));
        agent.set_nonblocking(false).unwrap();
        agent.accept().unwrap();
    }
}
