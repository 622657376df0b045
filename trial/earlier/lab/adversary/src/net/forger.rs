//! A node's host, or a gateway's, that answers relays itself. It is quicker than any node.

use super::acceptor::{Acceptor, each_chunk};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;

/// It stops taking links when dropped.
pub struct Forger {
    acceptor: Acceptor,
    forged: Arc<AtomicU64>,
}

impl Forger {
    /// Claims to serve `route`, and meets each request and hello with `response`: "busy", a
    /// redirect, or a reply or welcome of junk.
    pub fn open(route: Route, response: Kind) -> io::Result<Self> {
        let forged = Arc::new(AtomicU64::new(0));
        let count = forged.clone();
        let acceptor = Acceptor::open(move |relay| {
            serve(&relay, route, response, &count);
            Ok(())
        })?;
        Ok(Self { acceptor, forged })
    }

    pub fn address(&self) -> SocketAddr {
        self.acceptor.address()
    }

    /// How many requests and hellos it has been sent.
    pub fn forged(&self) -> u64 {
        self.forged.load(Ordering::SeqCst)
    }
}

fn serve(mut relay: &TcpStream, route: Route, response: Kind, forged: &AtomicU64) {
    let hint = RoutingHint { answers_hellos: true, serves: true, term: u64::MAX };
    let (hint, mut arrived) = (wire::ENVELOPE.encode(&hint), Vec::new());
    each_chunk(relay, |chunk| {
        arrived.extend_from_slice(chunk);
        let (mut unread, mut responses) = (&arrived[..], Vec::new());
        while let Ok(Some(Envelope { kind, tag, body, .. })) = Envelope::read(&mut unread) {
            forged.fetch_add(u64::from(kind != Kind::Probe), Ordering::SeqCst);
            let (kind, body) = match (kind, response) {
                (Kind::Probe, _) => (Kind::RoutingHint, &hint[..]),
                (_, Kind::Busy | Kind::Redirect) => (response, &[][..]),
                (Kind::Hello, _) => (Kind::Welcome, body),
                _ => (Kind::Reply, body),
            };
            Envelope { kind, route, tag, body }.write(&mut responses);
        }
        arrived.drain(..arrived.len() - unread.len());
        relay.write_all(&responses).is_ok()
    });
}
