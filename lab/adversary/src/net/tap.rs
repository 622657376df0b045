//! A hostile agent: it stands between a program and the honest one, and meddles both ways.

use super::acceptor::{Acceptor, each_chunk};
use super::meddler::{Captured, Meddler, Mischief};
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::{Answer, Reply, unverified_command};
use tallyguard_protocol::ids::Mac;
use tallyguard_protocol::record::{Command, VolumeState};
use tallyguard_protocol::wire;

type Link = Arc<TcpStream>;

/// It passes everything on until told otherwise, and stops when dropped.
pub struct Tap {
    acceptor: Acceptor,
    shared: Arc<Shared>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Toward {
    Mesh,
    Program,
}

struct Shared {
    started: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// Indexed by [`Toward`].
    meddlers: [Meddler<Link>; 2],
    /// The highest counter that any frame has named, and what that was at the last hold.
    latest_counter: u64,
    counter_at_hold: u64,
    impersonating: bool,
    closed: bool,
}

impl Tap {
    pub fn open(agent: SocketAddr, seed: u64) -> io::Result<Self> {
        let meddlers = [seed, !seed].map(|seed| Meddler::new(seed, Mischief::default()));
        let state = Mutex::new(State {
            meddlers,
            latest_counter: 0,
            counter_at_hold: 0,
            impersonating: false,
            closed: false,
        });
        let shared = Arc::new(Shared { started: Instant::now(), state, changed: Condvar::new() });
        let relay = shared.clone();
        let acceptor = Acceptor::open(move |program| relay.serve(program, agent))?;
        for toward in [Toward::Mesh, Toward::Program] {
            let shared = shared.clone();
            std::thread::spawn(move || shared.deliver(toward));
        }
        Ok(Self { acceptor, shared })
    }

    pub fn address(&self) -> SocketAddr {
        self.acceptor.address()
    }

    pub fn meddle(&self, mischief: Mischief) {
        self.shared.change(|state| state.meddlers.iter_mut().for_each(|way| way.set(mischief)));
    }

    pub fn hold(&self, toward: Toward) {
        self.shared.change(|state| {
            state.meddlers[toward as usize].hold(true);
            state.counter_at_hold = state.latest_counter;
        });
    }

    /// Delivers all that was held.
    pub fn release(&self) {
        self.shared.change(|state| state.meddlers.iter_mut().for_each(|way| way.hold(false)));
    }

    /// From now on the mesh hears nothing, and each request is answered with every recorded reply.
    pub fn impersonate_mesh(&self) {
        self.shared.change(|state| state.impersonating = true);
    }

    /// Waits until it holds the advance or the ack of a write that came after the last [`Self::hold`],
    /// and says whether it does. Reads and repeats of earlier writes can come at any time.
    pub fn catch(&self, toward: Toward, timeout: Duration) -> bool {
        let empty_handed = |state: &mut State| {
            let mut held = state.meddlers[toward as usize].waiting();
            held.all(|it| counter_in(it.envelope()) <= Some(state.counter_at_hold))
        };
        let waited =
            self.shared.changed.wait_timeout_while(self.shared.lock(), timeout, empty_handed);
        !waited.unwrap().1.timed_out()
    }

    pub fn recorded(&self, toward: Toward) -> Vec<Captured> {
        self.shared.lock().meddlers[toward as usize].recorded().to_vec()
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        self.shared.change(|state| state.closed = true);
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.lock());
        self.changed.notify_all();
    }

    fn serve(&self, program: TcpStream, agent: SocketAddr) -> io::Result<()> {
        let (program, agent) = (Arc::new(program), Arc::new(TcpStream::connect(agent)?));
        agent.set_nodelay(true)?;
        std::thread::scope(|scope| {
            scope.spawn(|| self.intercept(&program, &agent, Toward::Mesh));
            self.intercept(&agent, &program, Toward::Program);
        });
        Ok(())
    }

    fn intercept(&self, from: &Link, to: &Link, toward: Toward) {
        let mut arrived = Vec::new();
        each_chunk(from, |chunk| {
            arrived.extend_from_slice(chunk);
            let mut unread = &arrived[..];
            while let Ok(Some(envelope)) = Envelope::read(&mut unread) {
                let now = self.started.elapsed();
                self.change(|state| match toward {
                    Toward::Mesh if state.impersonating => state.play_back(now, from, envelope),
                    _ => {
                        state.latest_counter =
                            state.latest_counter.max(counter_in(envelope).unwrap_or(0));
                        state.meddlers[toward as usize].offer(now, to.clone(), envelope);
                    }
                });
            }
            arrived.drain(..arrived.len() - unread.len());
            true
        });
        let _ = to.shutdown(Shutdown::Both);
    }

    fn deliver(&self, toward: Toward) {
        let mut state = self.lock();
        while !state.closed {
            let (meddler, now) = (&mut state.meddlers[toward as usize], self.started.elapsed());
            if let Some((link, envelope)) = meddler.take_due(now) {
                drop(state);
                let mut bytes = Vec::new();
                envelope.envelope().write(&mut bytes);
                // An envelope for a link that has closed is lost.
                let _ = (&*link).write_all(&bytes);
                state = self.lock();
            } else {
                let idle = meddler.next_due().map_or(Duration::MAX, |due| due - now);
                state = self.changed.wait_timeout(state, idle).unwrap().0;
            }
        }
    }
}

impl State {
    fn play_back(&mut self, now: Duration, program: &Link, request: Envelope) {
        let replies = &mut self.meddlers[Toward::Program as usize];
        for old in replies.recorded().to_vec() {
            replies.inject(now, program.clone(), Captured { tag: request.tag, ..old });
        }
    }
}

/// The counter that a request advances to, or that a reply shows as recorded.
fn counter_in(Envelope { kind, body, .. }: Envelope) -> Option<u64> {
    match kind {
        Kind::Request => match unverified_command(body)? {
            Command::Advance { counter, .. } => Some(counter),
            _ => None,
        },
        Kind::Reply => {
            let (reply, _) = body.split_last_chunk::<{ size_of::<Mac>() }>()?;
            match wire::FRAME.decode::<Reply>(reply).ok()?.answer {
                Answer::VolumeState(VolumeState::Live(record)) => Some(record.counter),
                _ => None,
            }
        }
        _ => None,
    }
}
