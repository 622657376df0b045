//! Three real nodes whose links and disks are instant.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_node_core::{
    AttestedPeer, LogRecord, Node, Output, PeerMessage, RecordCache, Retention, Start,
};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::{Charter, draft_genesis};
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::testbed::{Testbed, authenticated};

pub const NONCE: Hash = Hash([0; 32]);

#[derive(Default)]
pub struct Recording {
    pub charter: Option<Charter>,
    pub messages: Vec<PeerMessage>,
    pub logs: BTreeMap<MemberId, Vec<LogRecord>>,
    /// Each member's files of records and its last checkpoint, as a reader would get them.
    pub checkpoints: BTreeMap<MemberId, Vec<LogRecord>>,
    record_files: BTreeMap<MemberId, Vec<LogRecord>>,
    pub replies: Vec<AdminReply>,
    /// What the cell last sent to another.
    pub last_sent: Option<AdminRequest>,
}

pub struct InstantCell {
    pub bed: Testbed,
    pub rules: GenesisRules,
    pub nodes: Vec<(AttestedPeer, Node<()>)>,
    /// For the nodes that are launched from now on.
    pub retention: Retention,
    /// What the next launch finds on its disk.
    pub cache: Option<RecordCache>,
    now: Duration,
    /// From the last answer to a program.
    pub last_record: Record,
    pub recording: Recording,
}

impl InstantCell {
    pub fn new() -> Self {
        let bed = Testbed::new(1);
        let (rules, (nodes, now, recording)) = (bed.rules(3, 0), Default::default());
        // With so little in memory, a node that joins needs a snapshot.
        let retention = Retention { in_memory: 1, ..Retention::default() };
        Self {
            bed,
            rules,
            nodes,
            retention,
            cache: None,
            now,
            last_record: Record::UNBORN,
            recording,
        }
    }

    fn launch(&mut self, seat: u64, start: Start) {
        let origin = self.rules.origin();
        let launch = Arc::new(self.bed.launch(seat, Testbed::node_manifest(self.rules.origin())));
        let exchange_key = launch.identity().key.exchange;
        let peer = AttestedPeer::attest(&launch.token, &origin, Some(&exchange_key.0[..])).unwrap();
        let node = Node::new(launch, start, self.bed.secret()).unwrap();
        self.nodes.push((peer, node.with_retention(self.retention).with_cache(self.cache.take())));
    }

    fn link(&mut self) {
        let peers: Vec<_> = self.nodes.iter().map(|(peer, _)| *peer).collect();
        for (_, node) in &mut self.nodes {
            peers.iter().for_each(|peer| node.link_up(*peer));
        }
    }

    pub fn found(&mut self) -> Charter {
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
        self.recording.charter = Some(charter.clone());
        charter
    }

    /// Kills the node that has run longest, which is on `seat`, and launches another there.
    pub fn restart(&mut self, seat: u64, charter: &Charter) {
        let (replaced, _) = self.nodes.remove(0);
        self.nodes.iter_mut().for_each(|(_, node)| node.link_down(replaced.member));
        self.launch(seat, Start::Join(charter.clone()));
        self.link();
    }

    pub fn ask_all(&mut self, request: AdminRequest) {
        self.nodes.iter_mut().for_each(|(_, node)| node.admin(request.clone(), 0));
        self.run(50);
    }

    pub fn request(&mut self, caller: Caller, command: Command) {
        self.nodes[0].1.request(authenticated(Request { caller, serial: 0, command }), ());
        self.run(50);
    }

    pub fn run(&mut self, millis: u64) {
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
            Output::StoreRecords(update) => {
                let (changed, files) = (update.changed(), &mut self.recording.record_files);
                let files = files.entry(from).or_default();
                if changed.is_none() {
                    files.clear();
                }
                files.extend(update.pieces(changed.as_deref()));
            }
            Output::Compact(checkpoint) => {
                let mut log = self.recording.record_files.get(&from).cloned().unwrap_or_default();
                log.push(checkpoint);
                self.recording.checkpoints.insert(from, log);
            }
            Output::Task(task) => self.nodes[place].1.finish_task(task.run()),
            Output::Answer { answer: Answer::VolumeState(VolumeState::Live(record)), .. } => {
                self.last_record = record;
            }
            Output::Admin { reply, .. } => self.recording.replies.push(reply),
            Output::SendMigration { request, .. } => self.recording.last_sent = Some(request),
            _ => {}
        }
    }
}
