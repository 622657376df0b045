//! What a small cell sends, logs and answers in a short life, as samples of those formats.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tallyguard_mesh::{AttestedPeer, LogRecord, Node, Output, PeerMessage, Retention, Start};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::{Charter, draft_genesis};
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::{Digest, Hash, MemberId};
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::record::{Command, VolumeState};
use tallyguard_protocol::testbed::{Testbed, authenticated};

const NONCE: Hash = Hash([0; 32]);

#[derive(Default)]
pub struct Recording {
    pub messages: Vec<PeerMessage>,
    pub logs: BTreeMap<MemberId, Vec<LogRecord>>,
    pub replies: Vec<AdminReply>,
}

/// A founding, a boot and a write, an order, a node that joins by a snapshot, and each query.
pub static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let mut cell = Cell::new();
    let charter = cell.found();
    let program = cell.bed.launch_program(&charter, "keys");
    let caller = Caller::new(&program.attested(), cell.rules.lineage()).unwrap();
    cell.request(caller, Command::Claim { epoch: 0, digest: Digest::EMPTY });
    cell.request(caller, Command::Advance { counter: cell.counter + 1, digest: Digest([7; 32]) });
    let order = Order { cell: charter.id(), sequence: 1, action: Action::NodeFloor(1) };
    cell.ask_all(AdminRequest::Order(Box::new(cell.bed.signer.sign(order))));

    let (replaced, _) = cell.nodes.remove(0);
    cell.nodes.iter_mut().for_each(|(_, node)| node.link_down(replaced.member));
    cell.launch(0, Start::Join(charter));
    cell.link();
    cell.run(3000);

    let volume = program.identity().manifest.volume_id().unwrap();
    cell.ask_all(AdminRequest::Status);
    cell.ask_all(AdminRequest::Inspect { volume, nonce: NONCE });
    cell.ask_all(AdminRequest::Review { nonce: NONCE });
    cell.ask_all(AdminRequest::Events { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::Volumes { nonce: NONCE, after: None });
    cell.ask_all(AdminRequest::Moves { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::DetailedEvents { nonce: NONCE, after: 0 });
    cell.ask_all(AdminRequest::Orders { nonce: NONCE });
    cell.recording
});

/// Its links and disks are instant.
struct Cell {
    bed: Testbed,
    rules: GenesisRules,
    nodes: Vec<(AttestedPeer, Node<()>)>,
    now: Duration,
    /// From the last answer to a program.
    counter: u64,
    recording: Recording,
}

impl Cell {
    fn new() -> Self {
        let bed = Testbed::new(1);
        let (rules, (nodes, now, counter, recording)) = (bed.rules(3, 0), Default::default());
        Self { bed, rules, nodes, now, counter, recording }
    }

    fn launch(&mut self, seat: u64, start: Start) {
        let origin = self.rules.origin();
        let launch = Arc::new(self.bed.launch(seat, Testbed::node_manifest(self.rules.origin())));
        let exchange_key = launch.identity().key.exchange;
        let peer = AttestedPeer::attest(&launch.token, &origin, Some(&exchange_key.0[..])).unwrap();
        // With so little in memory, a node that joins needs a snapshot.
        let retention = Retention { in_memory: 1, ..Retention::default() };
        let node = Node::new(launch, start, self.bed.secret()).unwrap().with_retention(retention);
        self.nodes.push((peer, node));
    }

    fn link(&mut self) {
        let peers: Vec<_> = self.nodes.iter().map(|(peer, _)| *peer).collect();
        for (_, node) in &mut self.nodes {
            peers.iter().for_each(|peer| node.link_up(*peer));
        }
    }

    fn found(&mut self) -> Charter {
        (0..3).for_each(|seat| self.launch(seat, Start::Found));
        self.ask_all(AdminRequest::Offer { nonce: NONCE });
        let offer = |reply: &AdminReply| match reply {
            AdminReply::Offer(offer) => *offer.clone(),
            other => panic!("{other:?} is no offer"),
        };
        let offers: Vec<_> = self.recording.replies.iter().map(offer).collect();
        let mut charter = draft_genesis(&self.rules, &offers).unwrap();
        self.bed.sign_as_roots(&mut charter.certificate);
        self.ask_all(AdminRequest::Install { charter: Box::new(charter.clone()), offers });
        self.link();
        self.run(1000);
        let activation = self.bed.signer.sign(Activation::of(&charter));
        self.ask_all(AdminRequest::Activate(Box::new(activation)));
        charter
    }

    fn ask_all(&mut self, request: AdminRequest) {
        self.nodes.iter_mut().for_each(|(_, node)| node.admin(request.clone(), 0));
        self.run(50);
    }

    fn request(&mut self, caller: Caller, command: Command) {
        self.nodes[0].1.request(authenticated(Request { caller, serial: 0, command }), ());
        self.run(50);
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            for place in 0..self.nodes.len() {
                let mut outputs = Vec::new();
                self.nodes[place].1.poll(self.now, &mut outputs);
                outputs.into_iter().for_each(|output| self.carry_out(place, output));
            }
        }
    }

    fn carry_out(&mut self, place: usize, output: Output<()>) {
        let from = self.nodes[place].0.member;
        match output {
            Output::Send { to, message } => {
                self.recording.messages.push(message.clone());
                if let Some((_, node)) = self.nodes.iter_mut().find(|(peer, _)| peer.member == to) {
                    node.receive(from, message);
                }
            }
            Output::Write { sequence_number, record } => {
                self.recording.logs.entry(from).or_default().push(record);
                self.nodes[place].1.synced(sequence_number);
            }
            Output::Answer { answer: Answer::VolumeState(VolumeState::Live(record)), .. } => {
                self.counter = record.counter;
            }
            Output::Admin { reply, .. } => self.recording.replies.push(reply),
            _ => {}
        }
    }
}
