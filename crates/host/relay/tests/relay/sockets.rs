//! Real relays on loopback, in front of nodes that echo.

use crate::rig::Owned;
use crate::{FOLLOWS, NORTH, leads, seeded};
use proptest::prelude::*;
use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::wire;
use tallyguard_relay::{Agents, RelayKind, RelayServer, RelaySettings, RunningRelay, Upstreams};

/// Only a hung test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// A body that the nodes drop without a word.
pub const FORGED: &[u8] = &[0; 128];

pub struct Link {
    pub socket: TcpStream,
    unread: Vec<u8>,
}

impl Link {
    pub fn new(socket: TcpStream) -> Self {
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_nodelay(true).unwrap();
        Self { socket, unread: Vec::new() }
    }

    pub fn to(relay: &RunningRelay) -> Self {
        Self::new(TcpStream::connect(relay.local_addr()).unwrap())
    }

    /// A link that has closed shows at the next receive.
    pub fn send(&mut self, kind: Kind, tag: u64, body: &[u8]) {
        let _ = self.socket.write_all(&packed(kind, tag, body));
    }

    pub fn receive(&mut self) -> Option<Owned> {
        loop {
            let mut rest = &self.unread[..];
            if let Some(envelope) = Envelope::read(&mut rest).unwrap().map(Owned::new) {
                self.unread = rest.to_vec();
                return Some(envelope);
            }
            let mut chunk = [0; 4096];
            match self.socket.read(&mut chunk) {
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => panic!("hung"),
                Ok(0) | Err(_) => return None,
                Ok(length) => self.unread.extend_from_slice(&chunk[..length]),
            }
        }
    }

    pub fn response(&mut self) -> Option<Owned> {
        std::iter::from_fn(|| self.receive()).find(|envelope| envelope.kind != Kind::RoutingHint)
    }

    pub fn assert_echoes(&mut self, tag: u64) {
        self.send(Kind::Request, tag, b"ping");
        let reply = Owned { kind: Kind::Reply, route: NORTH, tag, body: b"ping".to_vec() };
        assert_eq!(self.response(), Some(reply));
    }
}

pub fn packed(kind: Kind, tag: u64, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Envelope { kind, route: NORTH, tag, body }.write(&mut bytes);
    bytes
}

/// Serves each link on a thread of its own, and returns the address.
fn listen(serve: impl Fn(Link) + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let serve = serve.clone();
            thread::spawn(move || serve(Link::new(socket)));
        }
    });
    address
}

pub fn node(hint: RoutingHint) -> String {
    listen(move |mut link| {
        while let Some(Owned { kind, tag, body, .. }) = link.receive() {
            match kind {
                Kind::Probe => link.send(Kind::RoutingHint, 0, &wire::ENVELOPE.encode(&hint)),
                Kind::Hello => link.send(Kind::Welcome, tag, &body),
                _ if body == FORGED => {}
                _ if hint.serves => link.send(Kind::Reply, tag, &body),
                _ => link.send(Kind::Redirect, tag, &[]),
            }
        }
    })
}

#[test]
fn a_node_that_floods_a_gateway_with_hints_is_hung_up_on() {
    let (hung_up, has_hung_up) = std::sync::mpsc::channel();
    let flooder = listen(move |mut link| {
        let flood = packed(Kind::RoutingHint, 0, &wire::ENVELOPE.encode(&FOLLOWS)).repeat(1000);
        // This is more than the sockets' buffers hold.
        hung_up.send((0..4000).any(|_| link.socket.write_all(&flood).is_err())).ok();
    });
    let gateway = gateway(&[flooder, node(leads(1))]);
    assert_eq!(has_hung_up.recv_timeout(TIMEOUT), Ok(true));
    Link::to(&gateway).assert_echoes(1);
}

pub fn relay(cells: Vec<Vec<String>>, gateways: Vec<String>) -> RunningRelay {
    let kind = if gateways.is_empty() { RelayKind::Gateway } else { RelayKind::Agent };
    let settings =
        RelaySettings { kind, listen: "127.0.0.1:0".into(), cells, gateways, ..Default::default() };
    RelayServer::bind(&settings).unwrap().spawn().unwrap()
}

pub fn gateway(nodes: &[String]) -> RunningRelay {
    relay(vec![nodes.to_vec()], Vec::new())
}

fn addresses(relays: &[RunningRelay]) -> Vec<String> {
    relays.iter().map(|relay| relay.local_addr().to_string()).collect()
}

#[test]
fn a_program_is_answered_while_all_gateways_but_one_stop() {
    let nodes = [node(FOLLOWS), node(leads(1))];
    let mut gateways = Vec::from_iter((0..4).map(|_| gateway(&nodes)));
    let agent = relay(Vec::new(), addresses(&gateways));
    let mut program = Link::to(&agent);
    while gateways.len() > 1 {
        (0..100).for_each(|tag| program.send(Kind::Request, tag, b"ping"));
        gateways.pop();
        let replies = Vec::from_iter((0..100).map(|_| program.response().unwrap()));
        assert!(replies.iter().all(|reply| reply.kind == Kind::Reply));
        assert_eq!(BTreeSet::from_iter(replies.iter().map(|it| it.tag)), (0..100).collect());
    }
}

#[test]
fn a_node_may_have_a_name_and_an_envelope_may_come_in_pieces() {
    let agent = gateway(&[node(leads(1)).replace("127.0.0.1", "localhost")]);
    let mut program = Link::to(&agent);
    let hello = vec![7; Kind::Hello.max_body()];
    for piece in packed(Kind::Hello, 1, &hello).chunks(13) {
        program.socket.write_all(piece).unwrap();
    }
    assert_eq!(program.response().map(|it| (it.kind, it.body)), Some((Kind::Welcome, hello)));
}

#[test]
fn a_node_that_talks_nonsense_is_dropped() {
    let babbler = listen(|mut link| {
        link.send(Kind::RoutingHint, 0, &wire::ENVELOPE.encode(&leads(9)));
        link.receive();
        link.send(Kind::RoutingHint, 0, b"nonsense");
        while link.receive().is_some() {}
    });
    let agent = gateway(&[babbler, node(leads(1))]);
    let mut program = Link::to(&agent);
    (0..50).for_each(|tag| program.assert_echoes(tag));
}

#[test]
fn admin_requests_are_not_carried() {
    let agent = gateway(&[node(leads(1))]);
    for length in [10, Kind::Admin.max_body()] {
        let mut client = Link::to(&agent);
        client.send(Kind::Admin, 1, &vec![0; length]);
        assert_eq!(client.response(), None);
    }
}

#[test]
fn hostile_bytes_cost_only_their_sender_its_link() {
    let agent = gateway(&[node(leads(1))]);
    let honest = std::cell::RefCell::new(Link::to(&agent));
    let sound = (0..10u8, prop::collection::vec(any::<u8>(), 0..300)).prop_map(|(kind, body)| {
        let mut bytes = packed(Kind::Request, 1, &body);
        bytes[1] = kind;
        bytes
    });
    let noise = prop::collection::vec(any::<u8>(), 0..60);
    let pieces = prop::collection::vec(prop_oneof![3 => sound, 1 => noise], 1..6);
    proptest!(seeded(300), |(pieces in pieces)| {
        let mut hostile = Link::to(&agent);
        let _ = hostile.socket.write_all(&pieces.concat());
        let _ = hostile.socket.shutdown(Shutdown::Write);
        while hostile.receive().is_some() {}
        honest.borrow_mut().assert_echoes(1);
    });
}

fn fetch(address: SocketAddr, path: &str) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
    std::io::read_to_string(socket).unwrap()
}

fn wait_for_page(address: SocketAddr, path: &str, words: &str) {
    let started = Instant::now();
    while !fetch(address, path).contains(words) {
        assert!(started.elapsed() < TIMEOUT, "no {words:?} in {}", fetch(address, path));
    }
}

/// A gateway in front of one node, and where to monitor it.
fn monitored(node: String) -> (RunningRelay, SocketAddr) {
    monitored_as(RelayKind::default(), node)
}

fn monitored_as(kind: RelayKind, node: String) -> (RunningRelay, SocketAddr) {
    let any = String::from("127.0.0.1:0");
    let (cells, metrics) = (vec![vec![node]], Some(any.clone()));
    let server = RelayServer::bind(&RelaySettings {
        kind,
        listen: any,
        cells,
        metrics,
        ..Default::default()
    });
    let server = server.unwrap();
    let metrics = server.metrics_addr().unwrap();
    (server.spawn().unwrap(), metrics)
}

#[test]
fn a_gateway_does_not_count_an_agent_that_has_fallen_silent() {
    let (gateway, metrics) = monitored_as(RelayKind::Gateway, node(leads(1)));
    let mut agent = Link::to(&gateway);
    for (tag, clients) in [(1, 0), (2, 1)] {
        agent.assert_echoes(tag);
        wait_for_page(metrics, "/metrics", &format!("tallyguard_relay_answered_total {tag}\n"));
        wait_for_page(metrics, "/metrics", &format!("tallyguard_relay_clients {clients}\n"));
    }
}

#[test]
fn a_relay_with_no_leader_is_live_but_not_ready() {
    let (_gateway, metrics) = monitored(node(FOLLOWS));
    wait_for_page(metrics, "/metrics", &format!("relay_has_leader{{cell=\"{NORTH}\"}} 0"));
    assert!(fetch(metrics, "/livez").starts_with("HTTP/1.1 200"));
    assert!(fetch(metrics, "/readyz").starts_with("HTTP/1.1 503"));
}

#[test]
fn a_flood_is_muted_while_an_honest_client_sends_far_more() {
    let (gateway, metrics) = monitored(node(leads(1)));
    let mut flooder = Link::to(&gateway).socket;
    thread::spawn(move || {
        (0..).try_for_each(|tag| flooder.write_all(&packed(Kind::Request, tag, FORGED)))
    });
    wait_for_page(metrics, "/metrics", "tallyguard_relay_clients_muted 1\n");
    let mut honest = Link::to(&gateway);
    for _ in 0..100 {
        (0..100).for_each(|tag| honest.send(Kind::Request, tag, b"ping"));
        assert!((0..100).all(|_| honest.response().unwrap().kind == Kind::Reply));
    }
    wait_for_page(metrics, "/metrics", "tallyguard_relay_answered_total 10000\n");
    assert!(fetch(metrics, "/readyz").starts_with("HTTP/1.1 200"));
}

#[test]
fn embedded_agents_answer_each_of_their_programs() {
    let nodes = [node(leads(1))];
    let gateways = [gateway(&nodes), gateway(&nodes)];
    let upstreams = Upstreams::new(&[], &addresses(&gateways)).unwrap();
    let mut poll = mio::Poll::new().unwrap();
    let mut agents = Agents::new(poll.registry().try_clone().unwrap(), 100);
    let mut waiting = BTreeSet::new();
    for seed in 0..50 {
        let agent = agents.add(&upstreams, seed);
        for program in 0..4 {
            let body = &[agent as u8, program as u8];
            let request = Envelope { kind: Kind::Request, route: NORTH, tag: 0, body };
            agents.send(agent, program, request, Instant::now()).unwrap();
            waiting.insert((agent, program));
        }
    }
    let mut events = mio::Events::with_capacity(256);
    while !waiting.is_empty() {
        let timeout = agents.wake_at().map(|at| at.saturating_duration_since(Instant::now()));
        poll.poll(&mut events, timeout).unwrap();
        events.iter().for_each(|event| agents.ready(event));
        agents.turn(Instant::now(), |agent, program, reply| {
            assert_eq!(reply.body, [agent as u8, program as u8]);
            assert!(waiting.remove(&(agent, program)));
        });
    }
}

#[test]
fn bad_settings_are_named() {
    let error = |cells: &[Vec<String>]| Upstreams::new(cells, &[]).unwrap_err().to_string();
    assert!(error(&[]).contains("nowhere to send"));
    assert!(error(&[vec![]]).contains("no node"));
    for bad in ["node-1", "node-1:", ":7400", "node-1:74000", "http://node-1:7400", "::1:7400"] {
        assert!(error(&[vec![bad.into()]]).contains(bad));
    }
}

#[test]
fn a_relay_starts_though_another_has_its_address_for_metrics() {
    let (_first, taken) = monitored(node(FOLLOWS));
    let (cells, metrics) = (vec![vec![node(FOLLOWS)]], Some(taken.to_string()));
    let second =
        RelaySettings { listen: "127.0.0.1:0".into(), cells, metrics, ..Default::default() };
    assert_eq!(RelayServer::bind(&second).unwrap().metrics_addr(), None);
}
