//! One relay on one thread, for clients that connect over TCP.

use crate::monitor::Monitor;
use crate::net::{self, Broken, Clients, DatagramBuffers, UPLINK_TOKENS, Uplinked};
use crate::relay::ClientId;
use crate::{RelayError, RelayKind, RelaySettings, Upstreams};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tallyguard_io::{Awaited, BusyPoll, ReadBuffer};

const LISTENER: Token = Token(UPLINK_TOKENS);
const COMMANDS: Token = Token(UPLINK_TOKENS + 1);
const DATAGRAMS: Token = Token(UPLINK_TOKENS + 2);
const FIRST_CLIENT: usize = UPLINK_TOKENS + 3;

/// More than a turn reads from hundreds of clients, so that answers keep up with new requests.
const UPSTREAM_READ: usize = 2 << 20;
/// Each client gets one small read in a turn, however much it has sent.
const CLIENT_READ: usize = 4 << 10;
const DATAGRAM_BATCHES_A_TURN: usize = 16;
const PORTS_TRIED: usize = 32;
const ACCEPTS_A_TURN: usize = 16;
const EVENTS_A_TURN: usize = 4096;
/// The wait after a failed accept, which usually means that the machine is short of files or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(250);
/// Open files that clients cannot take: the process's own, and the monitoring port's connections.
const RESERVED_FILES: usize = 64;
/// Likewise for each node or gateway: its two sockets, and the look-up of its name.
const FILES_OF_AN_UPSTREAM: usize = 4;

/// What another thread asks of the relay.
enum ServerCommand {
    Stop,
    Reload { upstreams: Upstreams, most_clients: usize },
}

pub struct RelayServer {
    poll: Poll,
    commands: mpsc::Receiver<ServerCommand>,
    reloader: Reloader,
    listener: TcpListener,
    address: SocketAddr,
    metrics_address: Option<SocketAddr>,
    /// When to look for new clients.
    accept_at: Option<Instant>,
    clients: Clients,
    uplinked: Uplinked,
    upstream_buffer: ReadBuffer,
    client_buffer: ReadBuffer,
    datagram_buffers: DatagramBuffers,
}

impl RelayServer {
    pub fn bind(settings: &RelaySettings) -> Result<Self, RelayError> {
        let upstreams = Upstreams::new(&settings.cells, &settings.gateways)?;
        let (poll, mut clients) =
            (Poll::new()?, Clients::new(FIRST_CLIENT, most_clients(&upstreams)?));
        let listener = listen(settings, &mut clients, poll.registry())?;
        listener.set_nonblocking(true)?;
        let (address, mut listener) = (listener.local_addr()?, TcpListener::from_std(listener));
        let monitoring = match settings.metrics.as_deref().map(net::listen).transpose() {
            // Several gateways on one machine may read one address from their config.
            Err(RelayError::Listen { address, cause })
                if cause.kind() == io::ErrorKind::AddrInUse =>
            {
                tracing::error!(address, "the address for metrics is taken; relaying without them");
                None
            }
            listening => listening?,
        };
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let metrics_address = monitoring.as_ref().map(|it| it.local_addr()).transpose()?;
        let monitor = monitoring.map(|it| Monitor::start(it, &settings.cell_names)).transpose()?;
        let (waker, (sender, commands)) = (Waker::new(poll.registry(), COMMANDS)?, mpsc::channel());
        Ok(Self {
            poll,
            commands,
            reloader: Reloader { commands: sender, waker: Arc::new(waker), monitor },
            address,
            listener,
            metrics_address,
            accept_at: None,
            clients,
            uplinked: Uplinked::new(settings.kind, &upstreams, rand::random(), 0),
            upstream_buffer: net::read_buffer(UPSTREAM_READ),
            client_buffer: net::read_buffer(CLIENT_READ),
            datagram_buffers: DatagramBuffers::default(),
        })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    pub fn metrics_addr(&self) -> Option<SocketAddr> {
        self.metrics_address
    }

    pub fn reloader(&self) -> Reloader {
        self.reloader.clone()
    }

    /// Serves on a thread of its own.
    pub fn spawn(self) -> Result<RunningRelay, RelayError> {
        let (address, reloader) = (self.address, self.reloader());
        let thread = thread::Builder::new().name("relay".into()).spawn(|| self.run())?;
        Ok(RunningRelay { address, reloader, thread: Some(thread) })
    }

    /// Serves on this thread until the process ends.
    pub fn run(mut self) -> Result<(), RelayError> {
        let mut events = Events::with_capacity(EVENTS_A_TURN);
        let mut busy_poll = BusyPoll::default();
        loop {
            let timeout = if self.sleep_while_busy()? { Duration::ZERO } else { self.idle_time() };
            let unanswered = self.uplinked.relay.unanswered();
            let awaited = if unanswered > 0 { Awaited::Answer } else { Awaited::Request };
            busy_poll.note_batch(unanswered, Instant::now());
            match busy_poll.poll(awaited, &mut self.poll, &mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            let (now, mut has_commands) = (Instant::now(), false);
            for event in &events {
                match event.token() {
                    COMMANDS => has_commands = true,
                    LISTENER => self.accept_at = self.accept_at.or(Some(now)),
                    DATAGRAMS => self.clients.port_ready(),
                    Token(FIRST_CLIENT..) => self.clients.ready(event),
                    _ => self.uplinked.ready(event),
                }
            }
            while has_commands && let Ok(command) = self.commands.try_recv() {
                let ServerCommand::Reload { upstreams, most_clients } = command else {
                    return Ok(());
                };
                self.clients.capacity = most_clients;
                self.uplinked.reload(&upstreams, now, self.poll.registry(), &mut self.clients);
            }
            self.turn(now);
        }
    }

    /// Waking for each request costs more than relaying it, and gains nothing while a packet
    /// gathers. So only an answer or that packet's time ends this sleep. Returns whether it slept.
    fn sleep_while_busy(&self) -> io::Result<bool> {
        let Some(due) = self.uplinked.relay.next_packet_at() else { return Ok(false) };
        let rest = due.saturating_duration_since(Instant::now());
        if !rest.is_zero() {
            self.uplinked.wait_for_answers(rest.min(self.idle_time()))?;
        }
        Ok(!rest.is_zero())
    }

    fn idle_time(&self) -> Duration {
        let now = Instant::now();
        let deadlines = [self.clients.wake_at(now), self.accept_at].into_iter().flatten();
        deadlines.fold(self.uplinked.wake_at(now), Instant::min) - now
    }

    fn turn(&mut self, mut now: Instant) {
        let registry = self.poll.registry();
        self.uplinked.turn(now, &mut self.upstream_buffer, registry, &mut self.clients);
        // Sending replies is most of a busy turn. So it comes first, and the requests that arrive
        // meanwhile still catch this turn's packet.
        if self.uplinked.relay.next_packet_at().is_some() && self.clients.flush_datagrams() {
            self.clients.port_ready();
            now = Instant::now();
        }
        self.read_datagrams(now);
        self.read_clients(now);
        self.uplinked.flush(now);
        self.clients.flush_datagrams();
        if self.accept_at.is_some_and(|at| at <= now) {
            self.accept(now);
        }
        while let Some((id, why)) = self.clients.flush_until_broken() {
            self.drop_client(id, &why);
        }
        if let Some(monitor) = &self.reloader.monitor {
            monitor.report(&self.uplinked.relay, self.clients.counts(self.uplinked.kind, now), now);
        }
    }

    fn read_datagrams(&mut self, now: Instant) {
        for _ in 0..DATAGRAM_BATCHES_A_TURN {
            let datagrams = self.clients.read_datagrams(&mut self.datagram_buffers, now);
            if datagrams.is_empty() {
                return;
            }
            let (relay, mut wiring) = self.uplinked.wired(self.poll.registry(), &mut self.clients);
            relay.prefetch_clients(datagrams.iter().map(|&(id, _)| id));
            for (id, mut requests) in datagrams {
                let taken = requests.try_for_each(|it| relay.client_sent(id, it, now, &mut wiring));
                taken.expect("a relay takes any request");
            }
        }
    }

    fn read_clients(&mut self, now: Instant) {
        while let Some((id, read)) = self.clients.read_next(&mut self.client_buffer, now) {
            let (relay, mut wiring) = self.uplinked.wired(self.poll.registry(), &mut self.clients);
            let outcome = read.and_then(|mut envelopes| {
                Ok(envelopes
                    .try_for_each(|envelope| relay.client_sent(id, envelope, now, &mut wiring))?)
            });
            if let Err(why) = outcome {
                self.drop_client(id, &why);
            }
        }
    }

    fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_A_TURN {
            match self.accept_one() {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return self.accept_at = None;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    return self.accept_at = Some(now + ACCEPT_PAUSE);
                }
            }
        }
    }

    fn accept_one(&mut self) -> io::Result<()> {
        let (socket, peer) = self.listener.accept()?;
        let Some(id) = self.clients.add(socket, peer, self.poll.registry())? else { return Ok(()) };
        let (relay, mut wiring) = self.uplinked.wired(self.poll.registry(), &mut self.clients);
        relay.client_joined(id, &mut wiring);
        Ok(())
    }

    fn drop_client(&mut self, id: ClientId, why: &Broken) {
        self.clients.remove(id, why);
        self.uplinked.relay.client_left(id, Instant::now());
    }
}

fn most_clients(upstreams: &Upstreams) -> Result<usize, RelayError> {
    let limit = usize::try_from(tallyguard_daemon::raise_file_limit()?).unwrap_or(usize::MAX);
    let reserved = RESERVED_FILES + FILES_OF_AN_UPSTREAM * upstreams.count();
    if limit > reserved {
        Ok(limit - reserved)
    } else {
        Err(RelayError::TooFewFiles { limit, reserved })
    }
}

/// Opens the TCP port, and a gateway's UDP port of the same number.
fn listen(
    settings: &RelaySettings,
    clients: &mut Clients,
    registry: &Registry,
) -> Result<std::net::TcpListener, RelayError> {
    // The kernel picks port 0's number for TCP alone, so it may be taken for UDP.
    let mut tries_left = if settings.listen.trim().ends_with(":0") { PORTS_TRIED } else { 1 };
    loop {
        let listener = net::listen(&settings.listen)?;
        let address = listener.local_addr()?;
        tries_left -= 1;
        if settings.kind == RelayKind::Gateway
            && let Err(error) = clients.open_port(address, registry, DATAGRAMS)
        {
            if tries_left > 0 {
                continue;
            }
            tracing::warn!(%address, %error, "cannot take datagrams, so agents are served over TCP alone");
        }
        return Ok(listener);
    }
}

/// Gives a running relay new settings, from any thread.
#[derive(Clone)]
pub struct Reloader {
    commands: mpsc::Sender<ServerCommand>,
    waker: Arc<Waker>,
    monitor: Option<Monitor>,
}

impl Reloader {
    /// The relay goes on listening where it did. After an error, nothing has changed.
    pub fn reload(&self, settings: &RelaySettings) -> Result<(), RelayError> {
        let upstreams = Upstreams::new(&settings.cells, &settings.gateways)?;
        self.give(ServerCommand::Reload { most_clients: most_clients(&upstreams)?, upstreams })?;
        self.monitor.iter().for_each(|monitor| monitor.name_cells(&settings.cell_names));
        Ok(())
    }

    fn give(&self, command: ServerCommand) -> io::Result<()> {
        // A relay that has stopped needs no commands.
        self.commands.send(command).map_or(Ok(()), |()| self.waker.wake())
    }
}

/// A relay on its own thread. Dropping this stops it and closes its links.
pub struct RunningRelay {
    address: SocketAddr,
    reloader: Reloader,
    thread: Option<JoinHandle<Result<(), RelayError>>>,
}

impl RunningRelay {
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for RunningRelay {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) =
            (self.reloader.give(ServerCommand::Stop), self.thread.take())
            && let Ok(Err(error)) = thread.join()
        {
            tracing::error!(%error, "the relay had stopped");
        }
    }
}
