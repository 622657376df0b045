//! A host that sends as fast as it can: by default, junk and replayed frames.

use super::meddler::{Captured, flip_a_bit};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Route;

pub(super) const BURST_BYTES: usize = 32 << 10;
/// Bursts are made ahead, so that the flood's cost falls on its victim and not on this process.
const BURSTS: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);
const BLOCKED_WAIT: Duration = Duration::from_millis(1);

/// What a flood is made of. Both methods append envelopes to what one link has yet to send.
pub(super) trait Source: Send + 'static {
    /// `number` counts the link's bursts, since it was opened.
    fn burst(&mut self, number: usize, out: &mut Vec<u8>);

    fn hear(&mut self, _: Envelope, _: &mut Vec<u8>) {}
}

struct Junk(Vec<Vec<u8>>);

impl Source for Junk {
    fn burst(&mut self, number: usize, out: &mut Vec<u8>) {
        out.extend(&self.0[number % BURSTS]);
    }
}

/// A running flood. It stops when dropped.
pub struct Flood {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    sent: AtomicU64,
}

impl Flood {
    /// Opens one link for each entry of `targets`, and reopens it whenever it is closed.
    /// `recorded` holds real envelopes to replay and damage; without any, all is junk.
    pub fn start(targets: Vec<SocketAddr>, route: Route, recorded: &[Captured], seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut bursts: Vec<_> = (0..BURSTS).map(|_| burst(route, recorded, &mut rng)).collect();
        // Bytes that are no envelope at all, which should cost the flooder its link.
        bursts[BURSTS - 1].extend(random_bytes(64, &mut rng));
        Self::pour(targets, Junk(bursts))
    }

    pub(super) fn pour(targets: Vec<SocketAddr>, mut source: impl Source) -> Self {
        let shared = Arc::new(Shared::default());
        let thread = std::thread::spawn({
            let shared = shared.clone();
            move || pour(&targets, &mut source, &shared)
        });
        Self { shared, thread: Some(thread) }
    }

    pub fn bytes_sent(&self) -> u64 {
        self.shared.sent.load(Relaxed)
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.shared.stop.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

fn random_bytes(length: usize, rng: &mut SmallRng) -> Vec<u8> {
    (0..length).map(|_| rng.random()).collect()
}

fn burst(route: Route, recorded: &[Captured], rng: &mut SmallRng) -> Vec<u8> {
    let mut bytes = Vec::new();
    while bytes.len() < BURST_BYTES {
        let mut envelope = match recorded.choose(rng) {
            Some(real) if rng.random_ratio(3, 4) => real.clone(),
            _ => junk(route, rng),
        };
        if rng.random_ratio(1, 4) {
            flip_a_bit(&mut envelope.body, rng);
        }
        envelope.tag = rng.random();
        envelope.envelope().write(&mut bytes);
    }
    bytes
}

fn junk(route: Route, rng: &mut SmallRng) -> Captured {
    let kind = match rng.random_range(0..16) {
        0 => Kind::Hello,
        1 => Kind::Probe,
        _ => Kind::Request,
    };
    let length = rng.random_range(0..=kind.max_body().min(1024));
    Captured { kind, route, tag: 0, body: random_bytes(length, rng) }
}

struct Hose {
    stream: TcpStream,
    bursts: usize,
    unsent: Vec<u8>,
    unread: Vec<u8>,
}

impl Hose {
    fn open(target: &SocketAddr) -> std::io::Result<Self> {
        let stream = TcpStream::connect_timeout(target, CONNECT_TIMEOUT)?;
        stream.set_nonblocking(true)?;
        Ok(Self { stream, bursts: 0, unsent: Vec::new(), unread: Vec::new() })
    }

    /// Reads what the link has answered, and sends what it will take now.
    fn squirt(&mut self, source: &mut impl Source) -> std::io::Result<usize> {
        // It ends with an error once the link has no more. A broken link fails the write too.
        self.stream.read_to_end(&mut self.unread).ok();
        let mut rest = &self.unread[..];
        while let Some(envelope) = Envelope::read(&mut rest).map_err(std::io::Error::other)? {
            source.hear(envelope, &mut self.unsent);
        }
        self.unread = rest.to_vec();
        if self.unsent.is_empty() {
            source.burst(self.bursts, &mut self.unsent);
            self.bursts += 1;
        }
        let sent = self.stream.write(&self.unsent)?;
        self.unsent.drain(..sent);
        Ok(sent)
    }
}

fn pour(targets: &[SocketAddr], source: &mut impl Source, shared: &Shared) {
    let mut hoses: Vec<Option<Hose>> = targets.iter().map(|_| None).collect();
    while !shared.stop.load(Relaxed) {
        let mut sent = 0;
        for (target, slot) in targets.iter().zip(&mut hoses) {
            *slot = slot.take().or_else(|| Hose::open(target).ok());
            let Some(hose) = slot else { continue };
            match hose.squirt(source) {
                Ok(bytes) => sent += bytes as u64,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => *slot = None,
            }
        }
        shared.sent.fetch_add(sent, Relaxed);
        if sent == 0 {
            std::thread::sleep(BLOCKED_WAIT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn a_flood_mixes_replays_with_junk_and_comes_back_when_shut_out() {
        let victim = TcpListener::bind("127.0.0.1:0").unwrap();
        let route = Route([1; 8]);
        let real = Captured { kind: Kind::Request, route, tag: 0, body: b"real".to_vec() };
        let _flood = Flood::start(vec![victim.local_addr().unwrap()], route, &[real], 1);
        for _ in 0..2 {
            let mut bytes = vec![0; BURST_BYTES];
            victim.accept().unwrap().0.read_exact(&mut bytes).unwrap();
            let mut rest = &bytes[..];
            let bodies: Vec<&[u8]> =
                std::iter::from_fn(|| Envelope::read(&mut rest).unwrap()).map(|p| p.body).collect();
            assert!(bodies.iter().any(|body| body == b"real"));
            assert!(bodies.iter().any(|body| body.len() > 4));
        }
    }
}
