//! A node's memory and disk under endless writes, and under floods.

use super::{metric, total};
use crate::support::{Local, eventually};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use tallyguard_adversary::net::Flood;
use tallyguard_control::settings::Addresses;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_enclave::Dir;
use tallyguard_node::log::{LogFileKind, LogFileName};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::Session;
use tallyguard_protocol::handshake::Initiator;
use tallyguard_protocol::ids::{Digest, Hash, Route};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::record::Command;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire;

const MIB: u64 = 1 << 20;
const VOLUMES: usize = 256;

/// Owns many volumes, and advances them as fast as a node answers, with no disk of its own.
struct Pump {
    sessions: Vec<Session>,
    serial: u64,
}

/// Sends `count` envelopes, and returns the body of each response.
fn exchange(stream: &mut TcpStream, envelopes: &[u8], count: usize) -> Vec<Vec<u8>> {
    stream.write_all(envelopes).unwrap();
    let (mut bodies, mut received, mut chunk) = (Vec::new(), Vec::new(), vec![0; 64 << 10]);
    while bodies.len() < count {
        let length = stream.read(&mut chunk).unwrap();
        assert!(length > 0, "the node closed the link");
        received.extend_from_slice(&chunk[..length]);
        let mut unread = received.as_slice();
        while let Some(envelope) = Envelope::read(&mut unread).unwrap() {
            bodies.extend((envelope.kind != Kind::RoutingHint).then(|| envelope.body.to_vec()));
        }
        received = unread.to_vec();
    }
    bodies
}

fn envelope(kind: Kind, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Envelope { kind, route: Route([0; 8]), tag: 0, body }.write(&mut bytes);
    bytes
}

impl Pump {
    fn new(mesh: &Local, node: SocketAddr) -> Self {
        let (charter, machine) = (&mesh.local.charters()[0], mesh.local.enrol());
        let mut stream = TcpStream::connect(node).unwrap();
        let shake_hands = |number: usize| {
            let origin = charter.body.rules.origin();
            let manifest =
                Testbed::program_manifest(origin, charter.reference(), &number.to_string());
            let program =
                machine.issue(mesh.local.signer().sign(manifest), Secret::random()).unwrap();
            let mut initiator = Initiator::new(&program, charter.reference()).unwrap();
            let welcome = exchange(&mut stream, &envelope(Kind::Hello, initiator.hello()), 1);
            initiator.finish(&welcome[0]).unwrap()
        };
        Self { sessions: (0..VOLUMES).map(shake_hands).collect(), serial: 0 }
    }

    /// One command for each volume, as envelopes.
    fn round(&mut self, command: Command) -> Vec<u8> {
        self.serial += 1;
        let mut envelopes = Vec::new();
        for session in &self.sessions {
            Envelope::write_with(Kind::Request, Route([0; 8]), 0, &mut envelopes, |out| {
                session.seal_request(self.serial, command, out);
            });
        }
        envelopes
    }

    fn run(&mut self, node: SocketAddr, rounds: usize) {
        let mut stream = TcpStream::connect(node).unwrap();
        let claim = self.round(Command::Claim { epoch: 0, digest: Digest::EMPTY });
        exchange(&mut stream, &claim, VOLUMES);
        for _ in 0..rounds / 8 {
            let advance = |_| {
                let counter = (1 << 20) + self.serial;
                self.round(Command::Advance { counter, digest: Digest([1; 32]) })
            };
            exchange(&mut stream, &(0..8).flat_map(advance).collect::<Vec<_>>(), 8 * VOLUMES);
        }
    }
}

fn peak_memory(node: &LocalNode) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

fn disk_use(node: &LocalNode) -> u64 {
    let files = std::fs::read_dir(&node.data_dir).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
}

fn checkpoints(node: &LocalNode) -> u64 {
    let files = LogFileName::list(&Dir::at(&node.data_dir).unwrap()).unwrap().into_iter();
    files
        .filter(|file| file.kind == LogFileKind::Checkpoint)
        .map(|file| file.number)
        .max()
        .unwrap_or(0)
}

fn three_nodes() -> Local {
    Local::start(|options| options.cells = vec![CellPlan::new(3, 0)])
}

#[test]
fn memory_and_disk_stay_bounded_while_the_log_turns_over_five_times() {
    let mesh = three_nodes();
    let nodes = mesh.local.nodes();
    let mut pump = Pump::new(&mesh, nodes[0].addresses.client);
    while nodes.iter().any(|node| checkpoints(node) < 5) {
        pump.run(nodes[mesh.leader()].addresses.client, 512);
        for node in nodes {
            let (memory, disk) = (peak_memory(node), disk_use(node));
            assert!(memory < 128 * MIB && disk < 160 * MIB, "memory {memory}, disk {disk}");
        }
    }
    assert!(total(nodes, "served_total{kind=\"advance\"}") > 1_000_000);
    assert!(nodes.iter().all(|node| node.crashes() == 0));
}

/// Each frame is a little over a block, so with its padding and its copy it takes four times its records.
#[test]
fn the_disk_stays_as_small_under_writes_that_fill_their_blocks_badly() {
    const WRITES: usize = 72;
    let mesh = three_nodes();
    let (nodes, leader) = (mesh.local.nodes(), mesh.local.nodes()[mesh.leader()].addresses.client);
    let (mut pump, mut stream) = (Pump::new(&mesh, leader), TcpStream::connect(leader).unwrap());
    pump.run(leader, 0);
    pump.sessions.truncate(WRITES);
    while nodes.iter().any(|node| checkpoints(node) < 2) {
        let advance =
            Command::Advance { counter: (1 << 20) + pump.serial, digest: Digest([1; 32]) };
        exchange(&mut stream, &pump.round(advance), WRITES);
        nodes.iter().map(disk_use).for_each(|disk| assert!(disk < 160 * MIB, "disk {disk}"));
    }
}

#[test]
fn floods_on_every_port_are_shed_in_bounded_memory_while_a_program_writes() {
    let mesh = three_nodes();
    let (nodes, mut kv) = (mesh.local.nodes(), mesh.kv("honest", &mesh.scratch("disk")).booted());
    let leader = &nodes[mesh.leader()];
    let Addresses { client, peer, metrics } = leader.addresses;
    let mut pump = Pump::new(&mesh, client);
    let charter = &mesh.local.charters()[0];
    let manifest = Testbed::program_manifest(charter.body.rules.origin(), charter.reference(), "v");
    let program = mesh.local.enrol().issue(mesh.local.signer().sign(manifest), Secret::random());
    let hello = Initiator::new(&program.unwrap(), charter.reference()).unwrap();
    let inspect =
        AdminRequest::Inspect { volume: pump.sessions[0].caller().volume, nonce: Hash([0; 32]) };
    let floods = [
        ("repeat", pump.round(Command::Head)),
        ("handshake", envelope(Kind::Hello, hello.hello()).repeat(100)),
        ("admin", envelope(Kind::Admin, &wire::ADMIN.encode(&inspect)).repeat(1000)),
    ];
    let _junk =
        Flood::start(vec![client, client, peer, metrics], charter.reference().route, &[], 1);

    std::thread::scope(|scope| {
        let links = floods.iter().map(|(_, envelopes)| {
            let link = Hangup(TcpStream::connect(client).unwrap());
            let [mut writer, mut reader] = [(); 2].map(|()| link.0.try_clone().unwrap());
            scope.spawn(move || while writer.write_all(envelopes).is_ok() {});
            scope.spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
            link
        });
        let _links: Vec<_> = links.collect();
        for (kind, _) in &floods {
            eventually("the flood is shed", || {
                kv.put("key", kind);
                (metric(metrics, &format!("shed_total{{kind=\"{kind}\"}}")) > 3000).then_some(())
            });
        }
    });
    assert!(metric(metrics, "dropped_total{reason=\"malformed\"}") > 0);
    assert!(peak_memory(leader) < 128 * MIB);
    assert_eq!((total(nodes, "elections_total"), leader.crashes()), (0, 0));
}

/// Ends the threads that share its link.
struct Hangup(TcpStream);

impl Drop for Hangup {
    fn drop(&mut self) {
        self.0.shutdown(std::net::Shutdown::Both).ok();
    }
}
