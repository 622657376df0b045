//! A host that sends junk and replayed frames as fast as it can.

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
use tallyguard_protocol::envelope::Kind;
use tallyguard_protocol::ids::Route;

const BURST_BYTES: usize = 32 << 10;
/// Bursts are made ahead, so that the flood's cost falls on its victim and not on this process.
const BURSTS: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(100);
const BLOCKED_WAIT: Duration = Duration::from_millis(1);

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
        let shared = Arc::new(Shared::default());
        let thread = std::thread::spawn({
            let shared = shared.clone();
            move || pour(&targets, &bursts.concat(), &shared)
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
    target: SocketAddr,
    stream: Option<TcpStream>,
    /// How far into the script this link has come.
    position: usize,
}

impl Hose {
    /// Sends what the link will take now, and discards what it has answered.
    fn squirt(&mut self, script: &[u8]) -> std::io::Result<usize> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let stream = TcpStream::connect_timeout(&self.target, CONNECT_TIMEOUT)?;
                stream.set_nonblocking(true)?;
                self.position = 0;
                self.stream.insert(stream)
            }
        };
        while stream.read(&mut [0; BURST_BYTES]).is_ok_and(|read| read > 0) {}
        let end = script.len().min(self.position + BURST_BYTES);
        let sent = stream.write(&script[self.position..end])?;
        self.position = (self.position + sent) % script.len();
        Ok(sent)
    }
}

fn pour(targets: &[SocketAddr], script: &[u8], shared: &Shared) {
    let mut hoses: Vec<Hose> =
        targets.iter().map(|&target| Hose { target, stream: None, position: 0 }).collect();
    while !shared.stop.load(Relaxed) {
        let mut sent = 0;
        for hose in &mut hoses {
            match hose.squirt(script) {
                Ok(bytes) => sent += bytes as u64,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => hose.stream = None,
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
    use tallyguard_protocol::envelope::Envelope;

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
