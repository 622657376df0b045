//! Datagrams over real sockets: a real gateway before a scripted agent, and the other way round.

use crate::rig::Owned;
use crate::sockets::{FORGED, Link, TIMEOUT, gateway, node, packed, relay};
use crate::{NORTH, leads};
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use tallyguard_protocol::envelope::{DATAGRAM_KEY_LEN, DATAGRAMS_WANTED, Envelope, Kind};
use tallyguard_protocol::wire;
use tallyguard_relay::{RelayKind, RelayServer, RelaySettings, RunningRelay};

/// An agent's link to a gateway, its key and its socket.
struct Host {
    link: Link,
    key: Vec<u8>,
    socket: UdpSocket,
}

fn socket_to(gateway: SocketAddr, from: &str) -> UdpSocket {
    let socket = UdpSocket::bind((from, 0)).unwrap();
    socket.connect(gateway).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn has_nothing(socket: &UdpSocket) -> bool {
    socket.set_nonblocking(true).unwrap();
    let read = socket.recv(&mut [0; 1500]);
    socket.set_nonblocking(false).unwrap();
    read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

impl Host {
    fn of(gateway: &RunningRelay) -> Self {
        Self::at(gateway.local_addr())
    }

    fn at(gateway: SocketAddr) -> Self {
        let (mut link, mut probe) = (Link::new(TcpStream::connect(gateway).unwrap()), Vec::new());
        Envelope { kind: Kind::Probe, route: DATAGRAMS_WANTED, tag: 0, body: &[] }
            .write(&mut probe);
        link.socket.write_all(&probe).unwrap();
        let key = link.response().filter(|it| it.kind == Kind::DatagramKey).unwrap().body;
        link.assert_echoes(0);
        Self { link, key, socket: socket_to(gateway, "127.0.0.1") }
    }

    fn datagram(&self, kind: Kind, tag: u64, body: &[u8]) -> Vec<u8> {
        [&self.key[..], &packed(kind, tag, body)].concat()
    }

    fn receive(&self) -> Vec<u8> {
        let mut buffer = [0; 1500];
        let length = self.socket.recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }

    fn assert_echoes(&self, tag: u64) {
        self.socket.send(&self.datagram(Kind::Request, tag, b"ping")).unwrap();
        assert_eq!(self.receive(), self.datagram(Kind::Reply, tag, b"ping"));
    }
}

#[test]
fn a_reply_goes_back_the_way_that_its_request_came() {
    let gateway = gateway(&[node(leads(1))]);
    let mut host = Host::of(&gateway);
    host.socket.send(&host.key).unwrap();
    assert_eq!(host.receive(), host.key);
    for tag in 1..100 {
        host.assert_echoes(tag);
        host.link.assert_echoes(tag);
    }
    assert!(has_nothing(&host.socket));
}

#[test]
fn a_gateway_on_the_wildcard_address_answers_from_the_address_that_was_dialled() {
    let has_ipv6 = TcpListener::bind("[::1]:0").is_ok();
    for listen in ["0.0.0.0:0"].into_iter().chain(has_ipv6.then_some("[::]:0")) {
        let (kind, cells) = (RelayKind::Gateway, vec![vec![node(leads(1))]]);
        let settings = RelaySettings { kind, listen: listen.into(), cells, ..Default::default() };
        let gateway = RelayServer::bind(&settings).unwrap().spawn().unwrap();
        for last in [2, 3] {
            Host::at(([127, 0, 0, last], gateway.local_addr().port()).into()).assert_echoes(1);
        }
    }
}

#[test]
fn only_requests_with_the_links_key_and_from_its_machine_draw_an_answer() {
    let gateway = gateway(&[node(leads(1))]);
    let (host, elsewhere) = (Host::of(&gateway), socket_to(gateway.local_addr(), "127.0.0.2"));
    let request = host.datagram(Kind::Request, 1, b"ping");
    elsewhere.send(&request).unwrap();
    elsewhere.send(&host.key).unwrap();
    for at in 0..DATAGRAM_KEY_LEN {
        let mut altered = request.clone();
        altered[at] ^= 1;
        host.socket.send(&altered).unwrap();
        host.socket.send(&request[..at]).unwrap();
    }
    for kind in [Kind::Hello, Kind::Probe, Kind::Admin, Kind::Reply] {
        host.socket.send(&host.datagram(kind, 1, &[])).unwrap();
    }
    host.assert_echoes(2);
    assert!(has_nothing(&elsewhere) && has_nothing(&host.socket));
}

#[test]
fn a_flooded_port_falls_silent_and_tcp_goes_on() {
    for has_the_key in [false, true] {
        let gateway = gateway(&[node(leads(1))]);
        let (mut honest, flooder) = (Host::of(&gateway), Host::of(&gateway));
        // The gateway reads datagrams first, so it has read them all once TCP has answered.
        let is_silent = (1..10_000).any(|round| {
            for tag in 50 * round..50 * (round + 1) {
                let junk = flooder.datagram(Kind::Request, tag, FORGED);
                flooder.socket.send(&junk[usize::from(!has_the_key)..]).unwrap();
            }
            honest.socket.send(&honest.key).unwrap();
            honest.link.assert_echoes(1);
            honest.link.assert_echoes(2);
            has_nothing(&honest.socket)
        });
        assert!(is_silent);
    }
}

/// A gateway that answers over TCP, and deals with the datagrams for which `passes` holds, by their
/// number. Returns its address, and its count of datagrams with requests. Its first connection falls
/// silent at a hello.
fn lossy_gateway(passes: fn(u64) -> bool) -> (String, Arc<AtomicU64>) {
    const KEY: &[u8; DATAGRAM_KEY_LEN] = b"a secret key";
    let bind = |_| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        Some((UdpSocket::bind(listener.local_addr().unwrap()).ok()?, listener))
    };
    let (socket, listener) = (0..100).find_map(bind).unwrap();
    let (address, count) =
        (listener.local_addr().unwrap().to_string(), Arc::<AtomicU64>::default());
    thread::spawn(move || {
        for (number, socket) in listener.incoming().enumerate() {
            let (mut link, mut is_dead) = (Link::new(socket.unwrap()), false);
            while let Some(Owned { kind, route, tag, body }) = link.receive() {
                is_dead |= number == 0 && kind == Kind::Hello;
                match kind {
                    _ if is_dead => {}
                    Kind::Hello => link.send(Kind::Welcome, tag, &body),
                    Kind::Probe if route == DATAGRAMS_WANTED => {
                        link.send(Kind::DatagramKey, tag, KEY)
                    }
                    Kind::Probe => {
                        link.send(Kind::RoutingHint, tag, &wire::ENVELOPE.encode(&leads(1)))
                    }
                    _ => link.send(Kind::Reply, tag, &body),
                }
            }
        }
    });
    let counted = count.clone();
    thread::spawn(move || {
        let mut buffer = [0; 2000];
        for number in 0.. {
            let (length, source) = socket.recv_from(&mut buffer).unwrap();
            assert!(length <= 1200);
            let (mut requests, mut replies) =
                (buffer[..length].strip_prefix(KEY).unwrap(), KEY.to_vec());
            counted.fetch_add(u64::from(!requests.is_empty()), SeqCst);
            while let Some(request) = Envelope::read(&mut requests).unwrap() {
                Envelope { kind: Kind::Reply, ..request }.write(&mut replies);
            }
            if passes(number) {
                socket.send_to(&replies, source).unwrap();
            }
        }
    });
    (address, count)
}

#[test]
fn an_agent_sends_requests_as_datagrams_and_repeats_the_lost_ones_over_tcp() {
    let (address, datagrams) = lossy_gateway(|number| number % 10 != 9);
    let agent = relay(Vec::new(), vec![address]);
    let mut program = Link::to(&agent);
    while datagrams.load(SeqCst) < 30 {
        (0..20).for_each(|tag| program.send(Kind::Request, tag, &[1; 192]));
        for _ in 0..20 {
            let reply = program.response().unwrap();
            assert_eq!((reply.kind, reply.route, reply.body), (Kind::Reply, NORTH, vec![1; 192]));
        }
    }
}

#[test]
fn an_agent_whose_pings_are_dropped_sends_no_request_as_a_datagram() {
    let (address, datagrams) = lossy_gateway(|_| false);
    let agent = relay(Vec::new(), vec![address]);
    let mut program = Link::to(&agent);
    (0..200).for_each(|tag| program.assert_echoes(tag));
    assert_eq!(datagrams.load(SeqCst), 0);
}

#[test]
fn replies_by_datagram_do_not_keep_an_agent_on_a_dead_connection() {
    let (address, datagrams) = lossy_gateway(|_| true);
    let agent = relay(Vec::new(), vec![address]);
    let (mut writer, mut newcomer) = (Link::to(&agent), Link::to(&agent));
    while datagrams.load(SeqCst) < 30 {
        writer.assert_echoes(1);
    }
    let is_welcomed = move |tag| {
        newcomer.send(Kind::Hello, tag, b"hello");
        newcomer.response().unwrap().kind == Kind::Welcome
    };
    let boot = thread::spawn(move || (1..=5).any(is_welcomed));
    // It stands for many programs, so it waits for no reply.
    for tag in (2..).take_while(|_| !boot.is_finished()) {
        writer.send(Kind::Request, tag, b"ping");
        thread::sleep(std::time::Duration::from_millis(5));
    }
    assert!(boot.join().unwrap(), "every hello was turned away");
}
