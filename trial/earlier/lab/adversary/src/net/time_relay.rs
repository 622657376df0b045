//! Three Roughtime servers on a clock that moves only when told, and the host that carries their answers.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tallyguard_protocol::keys::Secret;
use tallyguard_time::{TimeKey, TimeSigner};

const START: u64 = 2_000_000_000;

/// What the host does with each query.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TimeTrick {
    None,
    /// Keeps the answers, for [`TimeRelay::release`].
    Hold,
    /// Sends the first answers that it ever saw, and the latest, in place of new ones.
    Replay,
    /// One server is off by so many seconds. The host repeats that, also under keys of its own, and
    /// then passes on so many honest answers.
    Lie {
        by: i64,
        honest: usize,
    },
}

/// One loopback port. It closes when this is dropped.
pub struct TimeRelay(Arc<Relaying>);

struct Relaying {
    socket: UdpSocket,
    servers: [TimeSigner; 3],
    state: Mutex<RelayState>,
}

struct RelayState {
    now: u64,
    trick: TimeTrick,
    queries: usize,
    recorded: Vec<Vec<u8>>,
    held: Vec<(SocketAddr, Vec<u8>)>,
}

impl TimeRelay {
    pub fn open() -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.set_read_timeout(Some(Duration::from_millis(200)))?;
        let (recorded, held) = Default::default();
        let state = RelayState { now: START, trick: TimeTrick::None, queries: 0, recorded, held };
        let relay = Arc::new(Relaying { socket, servers: new_servers(), state: state.into() });
        let alive = Arc::downgrade(&relay);
        std::thread::spawn(move || {
            let mut request = [0; 2048];
            while let Some(relay) = alive.upgrade() {
                if let Ok((length, client)) = relay.socket.recv_from(&mut request) {
                    relay.answer(&request[..length], client);
                }
            }
        });
        Ok(Self(relay))
    }

    pub fn address(&self) -> SocketAddr {
        self.0.socket.local_addr().expect("it is bound")
    }

    pub fn keys(&self) -> [TimeKey; 3] {
        self.0.servers.each_ref().map(TimeSigner::key)
    }

    /// The true time, in seconds.
    pub fn now(&self) -> u64 {
        self.0.state().now
    }

    pub fn advance(&self, seconds: u64) {
        self.0.state().now += seconds;
    }

    pub fn play(&self, trick: TimeTrick) {
        self.0.state().trick = trick;
    }

    pub fn queries(&self) -> usize {
        self.0.state().queries
    }

    /// Delivers what it has held, the newest first, and plays no more tricks.
    pub fn release(&self) {
        let mut state = self.0.state();
        state.trick = TimeTrick::None;
        state.held.drain(..).rev().for_each(|(client, answer)| self.0.send(&answer, client));
    }
}

fn new_servers() -> [TimeSigner; 3] {
    [(); 3].map(|()| TimeSigner::new(&Secret::random()))
}

impl Relaying {
    fn state(&self) -> MutexGuard<'_, RelayState> {
        self.state.lock().unwrap()
    }

    fn answer(&self, request: &[u8], client: SocketAddr) {
        let say = |servers: &[TimeSigner], time| -> Vec<_> {
            servers.iter().filter_map(|server| server.answer(request, time)).collect()
        };
        let state = &mut *self.state();
        state.queries += 1;
        let truth = say(&self.servers, state.now);
        let sent = match state.trick {
            TimeTrick::None => {
                state.recorded.truncate(self.servers.len());
                state.recorded.extend(truth.clone());
                truth
            }
            TimeTrick::Hold => return state.held.extend(truth.into_iter().map(|it| (client, it))),
            TimeTrick::Replay => state.recorded.clone(),
            TimeTrick::Lie { by, honest } => {
                let time = state.now.saturating_add_signed(by);
                let lie = say(&self.servers[..1], time);
                let honest = truth.into_iter().skip(1).take(honest).collect();
                [lie.clone(), lie, say(&new_servers(), time), honest].concat()
            }
        };
        sent.iter().for_each(|answer| self.send(answer, client));
    }

    /// The query may have been given up.
    fn send(&self, answer: &[u8], client: SocketAddr) {
        let _ = self.socket.send_to(answer, client);
    }
}
