//! A TCP proxy that can delay, throttle or silence each direction. One thread carries all its connections.
//!
//! A silenced direction says nothing, not even that its other end has closed. What was sent
//! meanwhile arrives when it opens again, as it would over TCP.

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use rustix::event::{PollFd, PollFlags};
use slab::Slab;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const LISTENER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);
const CHUNK_BYTES: usize = 64 << 10;
/// A direction that holds this much is not read. At 10 ms each way, it carries 400 MiB a second.
const MOST_HELD: usize = 4 << 20;
/// A throttled direction sends this much at a time, as a wire would.
const PACKET_BYTES: usize = 1500;
/// A throttled direction may catch up by this much, if the proxy was late for its turn.
const THROTTLE_SLACK: Duration = Duration::from_millis(1);
/// The caller's end and what it sends have the first place in each pair.
const CALLER: usize = 0;
const CALLEE: usize = 1;

/// What is wrong with one direction of a link. By default nothing is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Impairment {
    pub cut: bool,
    /// On top of the link's own. What is under way keeps the delay that it started with.
    pub delay: Duration,
    /// For each connection.
    pub kbit_s: Option<NonZero<u64>>,
}

impl Impairment {
    pub const CUT: Self = Self { cut: true, delay: Duration::ZERO, kbit_s: None };

    /// Both at once.
    pub(super) fn and(self, other: Self) -> Self {
        let kbit_s = self.kbit_s.into_iter().chain(other.kbit_s).min();
        Self { cut: self.cut || other.cut, delay: self.delay + other.delay, kbit_s }
    }
}

/// It stops accepting when dropped. Open connections last until either end closes.
pub struct Proxy {
    address: SocketAddr,
    control: Arc<Control>,
}

/// What other threads can change in a running proxy.
pub(super) struct Control {
    impairments: Mutex<[Impairment; 2]>,
    dropped: AtomicBool,
    waker: Waker,
}

impl Proxy {
    /// `delays` are toward `real`, and back. The proxy's thread calls `prepare` first.
    pub fn start(
        listener: std::net::TcpListener,
        real: SocketAddr,
        delays: [Duration; 2],
        prepare: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let (address, mut listener) = (listener.local_addr()?, TcpListener::from_std(listener));
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        let control =
            Arc::new(Control { impairments: Default::default(), dropped: false.into(), waker });
        let carrier = Carrier {
            listener: Some(listener),
            real,
            delays,
            control: control.clone(),
            connections: Slab::new(),
            alarms: BinaryHeap::new(),
            buffer: vec![0; CHUNK_BYTES],
        };
        std::thread::Builder::new().name("proxy".into()).spawn(move || {
            prepare();
            carrier.run(poll).expect("a proxy's event loop does not fail");
        })?;
        Ok(Self { address, control })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(super) fn control(&self) -> Arc<Control> {
        self.control.clone()
    }
}

impl Control {
    /// Toward the real address, and back.
    pub fn impair(&self, directions: [Impairment; 2]) {
        if std::mem::replace(&mut *self.impairments.lock().unwrap(), directions) != directions {
            self.wake();
        }
    }

    fn wake(&self) {
        self.waker.wake().expect("an event counter can be raised");
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.control.dropped.store(true, SeqCst);
        self.control.wake();
    }
}

/// One end of a connection, and what it has sent.
#[derive(Default)]
struct End {
    /// The callee has none until the way there is open, or if it cannot be dialled.
    socket: Option<TcpStream>,
    readable: bool,
    /// With the time at which each is due. An empty one stands for the end of the stream.
    chunks: VecDeque<(Instant, Vec<u8>)>,
    held: usize,
    ended: bool,
    /// While it is throttled, when the last packet will have left.
    busy_until: Option<Instant>,
}

impl End {
    fn take_in(&mut self, due: Instant, buffer: &mut [u8]) {
        while self.readable && !self.ended && self.held < MOST_HELD {
            let length = match self.socket.as_mut().map_or(Ok(0), |socket| socket.read(buffer)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return self.readable = false;
                }
                read => read.unwrap_or(0),
            };
            self.chunks.push_back((due, buffer[..length].to_vec()));
            self.held += length;
            self.ended = length == 0;
        }
    }

    /// What is due goes to `to`, or is lost if that has closed.
    fn pass_on(&mut self, mut to: Option<&TcpStream>, kbit_s: Option<NonZero<u64>>, now: Instant) {
        self.busy_until.take_if(|_| kbit_s.is_none());
        while self.busy_until.is_none_or(|until| until <= now)
            && let Some((_, chunk)) = self.chunks.front_mut().filter(|(due, _)| *due <= now)
        {
            let length = chunk.len().min(kbit_s.map_or(CHUNK_BYTES, |_| PACKET_BYTES));
            let written = match &mut to {
                Some(to) if chunk.is_empty() => to.shutdown(Shutdown::Both).map(|()| 0),
                Some(to) => to.write(&chunk[..length]),
                None => Ok(chunk.len()),
            };
            let written = match written {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                written => written.unwrap_or(chunk.len()),
            };
            if let Some(kbit_s) = kbit_s {
                let began = self.busy_until.map_or(now, |until| until.max(now - THROTTLE_SLACK));
                self.busy_until =
                    Some(began + Duration::from_nanos(8_000_000 * written as u64 / kbit_s));
            }
            self.held -= chunk.drain(..written).len();
            self.chunks.pop_front_if(|(_, rest)| rest.is_empty());
        }
    }
}

struct Carrier {
    listener: Option<TcpListener>,
    real: SocketAddr,
    delays: [Duration; 2],
    control: Arc<Control>,
    connections: Slab<[End; 2]>,
    alarms: BinaryHeap<Reverse<(Instant, usize)>>,
    buffer: Vec<u8>,
}

impl Carrier {
    fn run(mut self, mut poll: Poll) -> io::Result<()> {
        let (mut events, mut touched) = (Events::with_capacity(1024), Vec::new());
        while self.listener.is_some() || !self.connections.is_empty() {
            self.wait(&mut poll, &mut events)?;
            for event in &events {
                match event.token() {
                    LISTENER => touched.extend(std::iter::from_fn(|| self.accept(poll.registry()))),
                    WAKER => touched.extend(self.connections.iter().map(|(key, _)| key)),
                    Token(token) => {
                        self.connections[token / 2][token % 2].readable = true;
                        touched.push(token / 2);
                    }
                }
            }
            self.listener.take_if(|_| self.control.dropped.load(SeqCst));
            let now = Instant::now();
            while let Some(&Reverse((_, key))) = self.alarms.peek().filter(|it| it.0.0 <= now) {
                self.alarms.pop();
                touched.push(key);
            }
            touched.drain(..).for_each(|key| self.carry(key, poll.registry()));
        }
        Ok(())
    }

    fn wait(&self, poll: &mut Poll, events: &mut Events) -> io::Result<()> {
        let alarm = self.alarms.peek().map(|next| next.0.0.duration_since(Instant::now()));
        if let Some(wait) = alarm {
            // mio rounds a timeout up to a millisecond, so we wait on its descriptor instead.
            let mut sockets = [PollFd::new(poll.registry(), PollFlags::IN)];
            rustix::event::poll(&mut sockets, Some(&wait.try_into().expect("it is short"))).ok();
        }
        match poll.poll(events, alarm.and(Some(Duration::ZERO))) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            polled => polled,
        }
    }

    fn accept(&mut self, registry: &Registry) -> Option<usize> {
        let (socket, _) = self.listener.as_ref()?.accept().ok()?;
        let socket = register(socket, 2 * self.connections.vacant_key() + CALLER, registry).ok();
        Some(
            self.connections
                .insert([End { socket, readable: true, ..End::default() }, End::default()]),
        )
    }

    fn carry(&mut self, key: usize, registry: &Registry) {
        let Some(ends) = self.connections.get_mut(key) else { return };
        // The lock is held to the end, so nothing that is sent after a cut has begun gets through.
        let impairments = self.control.impairments.lock().unwrap();
        let is_open = |side: usize| !impairments[side].cut;
        let callee = &mut ends[CALLEE];
        if callee.socket.is_none() && !callee.readable && is_open(CALLER) {
            let socket = TcpStream::connect(self.real);
            callee.socket = socket.and_then(|it| register(it, 2 * key + CALLEE, registry)).ok();
            callee.readable = true;
        }
        let is_dialled = callee.socket.is_some() || callee.readable;
        for side in [CALLER, CALLEE] {
            let [from, to] = ends.get_disjoint_mut([side, 1 - side]).expect("there are two ends");
            let (now, waiting) = (Instant::now(), from.chunks.len());
            let due = now + self.delays[side] + impairments[side].delay;
            from.take_in(due, &mut self.buffer);
            if from.chunks.len() > waiting && due > now {
                self.alarms.push(Reverse((due, key)));
            }
            let was_full = from.held >= MOST_HELD;
            let was_busy_until = from.busy_until;
            if is_dialled && is_open(side) {
                from.pass_on(to.socket.as_ref(), impairments[side].kbit_s, now);
            }
            if from.busy_until != was_busy_until {
                self.alarms.extend(from.busy_until.map(|until| Reverse((until, key))));
            }
            if was_full && from.held < MOST_HELD {
                self.alarms.push(Reverse((now, key)));
            }
        }
        if ends.iter().all(|end| end.ended && end.chunks.is_empty()) {
            // Closing is not enough: a child that is being started has a copy of each socket.
            for mut socket in self.connections.remove(key).into_iter().filter_map(|end| end.socket)
            {
                registry.deregister(&mut socket).expect("it was registered");
            }
        }
    }
}

fn register(mut socket: TcpStream, token: usize, registry: &Registry) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    registry.register(&mut socket, Token(token), Interest::READABLE | Interest::WRITABLE)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream};

    fn proxy_to(real: SocketAddr, delay: Duration) -> Proxy {
        Proxy::start(TcpListener::bind("127.0.0.1:0").unwrap(), real, [delay; 2], || {}).unwrap()
    }

    #[test]
    fn more_than_it_holds_arrives_whole_and_no_sooner_than_the_delay() {
        let (listener, delay) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Duration::from_millis(20));
        let proxy = proxy_to(listener.local_addr().unwrap(), delay);
        let sent: Vec<u8> = (0..5 * MOST_HELD).map(|at| (at % 251) as u8).collect();
        let (began, mut received) = (Instant::now(), vec![0]);
        std::thread::scope(|scope| {
            scope.spawn(|| TcpStream::connect(proxy.address()).unwrap().write_all(&sent).unwrap());
            let mut callee = listener.accept().unwrap().0;
            callee.read_exact(&mut received).unwrap();
            assert!(began.elapsed() >= delay);
            callee.read_to_end(&mut received).unwrap();
        });
        assert!(received == sent);
    }

    #[test]
    fn a_throttled_direction_is_no_faster_than_its_rate_and_empties_once_healed() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = proxy_to(listener.local_addr().unwrap(), Duration::ZERO);
        let kbit_s = NonZero::new(800);
        proxy.control.impair([Impairment { kbit_s, ..Default::default() }, Impairment::default()]);
        // At that rate this would take ten minutes.
        let (began, sent) = (Instant::now(), 60 << 20);
        std::thread::scope(|scope| {
            let mut caller = TcpStream::connect(proxy.address()).unwrap();
            scope.spawn(move || io::copy(&mut io::repeat(1).take(sent), &mut caller).unwrap());
            let mut callee = listener.accept().unwrap().0;
            callee.read_exact(&mut [0; 10_000 + PACKET_BYTES]).unwrap();
            assert!(began.elapsed() >= Duration::from_millis(100));
            proxy.control.impair(Default::default());
            let rest = io::copy(&mut callee, &mut io::sink()).unwrap();
            assert_eq!(rest, sent - 10_000 - PACKET_BYTES as u64);
        });
    }

    #[test]
    fn a_caller_is_hung_up_on_if_nobody_listens() {
        let ports = tallyguard_dev::Reserved::new(0).unwrap();
        let proxy = proxy_to(ports.agent, Duration::ZERO);
        let mut caller = TcpStream::connect(proxy.address()).unwrap();
        assert_eq!(caller.read(&mut [0]).unwrap(), 0);
    }

    #[test]
    fn a_connection_that_has_ended_gives_no_event_while_a_copy_of_its_socket_is_open() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (real, mut poll) = (listener.local_addr().unwrap(), Poll::new().unwrap());
        let socket = TcpStream::connect(real).unwrap();
        let _copy = socket.try_clone().unwrap();
        let socket = register(mio::net::TcpStream::from_std(socket), 0, poll.registry()).ok();
        let ended = |socket| End { socket, readable: true, ended: true, ..End::default() };
        let waker = Waker::new(poll.registry(), WAKER).unwrap();
        let mut carrier = Carrier {
            listener: None,
            real,
            delays: Default::default(),
            control: Control { impairments: Default::default(), dropped: false.into(), waker }
                .into(),
            connections: Slab::from_iter([(0, [ended(socket), ended(None)])]),
            alarms: BinaryHeap::new(),
            buffer: Vec::new(),
        };
        carrier.carry(0, poll.registry());
        let mut events = Events::with_capacity(1);
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(carrier.connections.is_empty() && events.is_empty());
    }
}
