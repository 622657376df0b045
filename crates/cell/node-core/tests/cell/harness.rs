//! A cell in memory, with instant links and disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_node_core::{
    AttestedPeer, LEVEL, LogRecord, Node, Output, PeerMessage, RecordCache, RecordUpdate,
    ReplayedLog, Retention, Start,
};
use tallyguard_protocol::activation::{Activation, SignedActivation};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Charter, DraftError, Offer, OperatorRecords, ReportedOffer, draft_genesis, draft_recovery,
    floors_in_logs,
};
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::{Digest, Hash, MemberId, OwnerId};
use tallyguard_protocol::order::{Action, Order, OrderRefused};
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_protocol::status::CellView;
use tallyguard_protocol::testbed::{Testbed, authenticated};
use tallyguard_protocol::token::EnclaveSigned;
use tallyguard_protocol::wire::{self, Malformed};

pub struct Running {
    pub node: Node<()>,
    pub peer: AttestedPeer,
    pub seat: u16,
    pub paused: bool,
    /// It runs and sends, but nothing reaches it.
    pub deaf: bool,
    /// It runs and hears, but nothing that it sends arrives.
    pub mute: bool,
    /// Nothing from this one member reaches it, and no other makes up for that.
    pub deaf_to: Option<MemberId>,
    pub disk_stalled: bool,
    pub clock_rate: u32,
    /// From then on its clock runs at a quarter of the speed.
    pub slowed_since: Option<Duration>,
    /// How long each part of a snapshot takes to reach it. Other messages wait their turn.
    pub time_per_part: Duration,
    pub parts_sent: usize,
    /// The size of the messages that were sent to it. They are counted only once a test sets this.
    pub bytes_sent: Option<usize>,
    /// The last checkpoint that no sequence number waits for, and the pieces that it rests on.
    pub checkpoint: Option<LogRecord>,
    pub record_files: Vec<LogRecord>,
    /// If there is a list, the log never finishes with an update.
    pub held_updates: Option<Vec<RecordUpdate>>,
    in_transit: VecDeque<(Duration, MemberId, PeerMessage)>,
    linked: bool,
    written: u64,
}

impl Running {
    pub fn lose_part(&mut self, number: usize) {
        let mut parts = self.in_transit.iter().enumerate().filter(|(_, sent)| sent.2.is_bulky());
        self.in_transit.remove(parts.nth(number).unwrap().0);
    }

    fn send_to_it(&mut self, from: MemberId, message: PeerMessage, now: Duration) {
        self.bytes_sent = self.bytes_sent.map(|sum| sum + wire::PEER_LINK.encode(&message).len());
        let mut arrival = self.in_transit.back().map_or(now, |last| last.0);
        if message.is_bulky() {
            self.parts_sent += 1;
            arrival += self.time_per_part;
        }
        self.in_transit.push_back((arrival, from, message));
        while let Some((_, from, message)) = self.in_transit.pop_front_if(|sent| sent.0 <= now) {
            self.node.receive(from, message);
        }
    }
}

pub struct Cell {
    pub keys: Testbed,
    pub rules: GenesisRules,
    pub charter: Option<Charter>,
    pub nodes: BTreeMap<MemberId, Running>,
    pub now: Duration,
    /// What the next launches read.
    pub level: u8,
    /// What the next launch finds on its disk.
    pub cache: Option<RecordCache>,
    /// The milliseconds that pass after a charter is installed.
    pub time_to_open: u64,
    /// The next launches start with their disks stalled.
    pub stalls_disks: bool,
    retention: Retention,
    disks: BTreeMap<(u16, MemberId), Vec<LogRecord>>,
    /// How many nodes have asked to delete their predecessors' logs.
    pub deletions: usize,
    pub answers: Vec<Answer>,
    pub replies: Vec<AdminReply>,
    /// Each pair of which the first has sent the second a message.
    pub sent: BTreeSet<(MemberId, MemberId)>,
    /// What is sent from the first seat to the second waits here, if the pair is listed.
    pub held: BTreeMap<(u16, u16), VecDeque<PeerMessage>>,
    /// What leaders have sent to other cells.
    pub shipped: Vec<(Vec<String>, AdminRequest)>,
    pub shipped_by_followers: Vec<(MemberId, AdminRequest)>,
    /// The last that any node put out for programs.
    pub shown_activation: Option<SignedActivation>,
}

impl Cell {
    pub fn found(voters: u8, spares: u8) -> Self {
        Self::found_at(LEVEL, voters, spares)
    }

    pub fn found_at(level: u8, voters: u8, spares: u8) -> Self {
        Self::new(level, Retention::default(), voters, spares)
    }

    pub fn found_with(retention: Retention, voters: u8) -> Self {
        Self::new(LEVEL, retention, voters, 0)
    }

    fn new(level: u8, retention: Retention, voters: u8, spares: u8) -> Self {
        Self::found_mixed(&vec![level; (voters + spares).into()], retention, voters)
    }

    /// `levels` has what each seat's node reads.
    pub fn found_mixed(levels: &[u8], retention: Retention, voters: u8) -> Self {
        let mut cell = Self::open_mixed(levels, retention, voters);
        cell.activate().unwrap();
        cell
    }

    /// The same, short of the activation.
    pub fn open_mixed(levels: &[u8], retention: Retention, voters: u8) -> Self {
        let (level, spares) = (levels[0], levels.len() as u8 - voters);
        let keys = Testbed::new(1);
        let rules = keys.rules(voters, spares);
        let (nodes, disks, answers, replies) = Default::default();
        let mut cell = Self {
            keys,
            rules,
            charter: None,
            nodes,
            now: Duration::ZERO,
            level,
            cache: None,
            time_to_open: 500,
            stalls_disks: false,
            retention,
            disks,
            deletions: 0,
            answers,
            replies,
            sent: BTreeSet::new(),
            held: BTreeMap::new(),
            shipped: Vec::new(),
            shipped_by_followers: Vec::new(),
            shown_activation: None,
        };
        for (seat, &level) in (0..).zip(levels) {
            cell.level = level;
            cell.launch(seat, Start::Found, 1);
        }
        let offers = cell.offers();
        cell.install(draft_genesis(&cell.rules, &offers).unwrap(), offers);
        cell
    }

    /// Founds a new cell on the same seats, which inherits `floors`.
    pub fn found_anew(&mut self, floors: FloorLevels) {
        self.nodes.clear();
        self.disks.clear();
        for seat in self.rules.seats.clone() {
            self.launch(seat.id, Start::Found, 1);
        }
        let offers = self.offers();
        let charter = draft_genesis(&self.rules, &offers).unwrap();
        self.install(charter.with_safeguards(floors, false, None, &offers).unwrap(), offers);
        self.activate().unwrap();
    }

    /// Cuts every node's power, and recovers from the disks of `seats`.
    pub fn recover(&mut self, seats: &[u16]) -> Result<(), DraftError> {
        self.recover_inactive(seats)?;
        self.activate().unwrap();
        Ok(())
    }

    pub fn activate(&mut self) -> Result<(), OrderRefused> {
        let order = self.keys.signer.sign(Activation::of(self.charter()));
        self.decide(AdminRequest::ActivateSuccessor(
            Box::new(order),
            self.keys.confirm(self.charter()),
        ))
    }

    pub fn recover_inactive(&mut self, seats: &[u16]) -> Result<(), DraftError> {
        self.nodes.clear();
        let old = self.charter().clone();
        for &seat in seats {
            let here = self.disks.iter().filter(|((holder, _), _)| *holder == seat);
            let logs = here
                .filter_map(|(&(_, member), log)| ReplayedLog::replay(member, log.clone()).unwrap())
                .collect();
            self.launch(seat, Start::Recover { old: old.clone(), logs }, 1);
        }
        let offers = self.offers();
        let all = self.rules.seats.clone();
        let without = all.iter().map(|seat| seat.id).filter(|id| !seats.contains(id)).collect();
        let owner = OperatorRecords { seats: all, without, ..OperatorRecords::default() };
        let mut reports = Vec::new();
        for member in self.members() {
            let AdminReply::LogReport(report) = self.admin(member, AdminRequest::LogReport) else {
                panic!("{member} lists no floors")
            };
            reports.push(report.unverified().clone());
        }
        let reported =
            offers.iter().zip(&reports).map(|(offer, report)| ReportedOffer { offer, report });
        let floors = floors_in_logs(&Vec::from_iter(reported), &[].into());
        let charter = draft_recovery(&old, &owner, &offers, 0)?;
        let charter = charter.with_safeguards(floors, false, Some(&old), &offers)?;
        self.disks.clear();
        self.install(charter, offers);
        Ok(())
    }

    fn offers(&mut self) -> Vec<EnclaveSigned<Offer>> {
        let members = self.members();
        let offer = |member| match self.admin(member, AdminRequest::Offer { nonce: Hash([0; 32]) })
        {
            AdminReply::Offer(offer) => *offer,
            other => panic!("{other:?}"),
        };
        members.into_iter().map(offer).collect()
    }

    fn install(&mut self, mut charter: Charter, offers: Vec<EnclaveSigned<Offer>>) {
        self.keys.sign_as_roots(&mut charter.certificate);
        for member in self.members() {
            let install = AdminRequest::Install {
                charter: Box::new(charter.clone()),
                offers: offers.clone(),
            };
            assert_eq!(self.admin(member, install), AdminReply::Done);
        }
        self.charter = Some(charter);
        self.run(self.time_to_open);
    }

    pub fn log_of(&self, member: MemberId) -> Result<Option<ReplayedLog>, Malformed> {
        ReplayedLog::replay(member, self.disks[&(self.nodes[&member].seat, member)].clone())
    }

    /// Gives the logs on one seat's disk to another's, as an operator may before a recovery.
    pub fn carry_logs(&mut self, from: u16, to: u16) {
        let logs = Vec::from_iter(self.disks.extract_if(.., |&(seat, _), _| seat == from));
        self.disks.extend(logs.into_iter().map(|((_, member), log)| ((to, member), log)));
    }

    pub fn wipe_disks_of(&mut self, members: &[MemberId]) {
        self.disks.retain(|(_, member), _| !members.contains(member));
    }

    pub fn disk_of(&mut self, member: MemberId) -> &mut Vec<LogRecord> {
        self.disks.get_mut(&(self.nodes[&member].seat, member)).unwrap()
    }

    pub fn charter(&self) -> &Charter {
        self.charter.as_ref().unwrap()
    }

    pub fn members(&self) -> Vec<MemberId> {
        self.nodes.keys().copied().collect()
    }

    fn launch(&mut self, seat: u16, start: Start, security_version: u32) -> MemberId {
        let mut manifest = Testbed::node_manifest(self.rules.origin());
        manifest.security_version = security_version;
        manifest.image = tallyguard_protocol::ids::Hash::of_image(&[self.level]);
        let credentials = Arc::new(self.keys.launch(seat.into(), manifest));
        let (identity, token) = (credentials.identity(), &credentials.token);
        let exchange_key = Some(&identity.key.exchange.0[..]);
        let peer = AttestedPeer::attest(token, &identity.manifest.origin, exchange_key).unwrap();
        let node = Node::new(credentials, start, self.keys.secret())
            .unwrap()
            .with_cache(self.cache.take())
            .with_level(self.level)
            .with_retention(self.retention);
        let running = Running {
            node,
            peer,
            seat,
            paused: false,
            deaf: false,
            mute: false,
            deaf_to: None,
            disk_stalled: self.stalls_disks,
            clock_rate: 1,
            slowed_since: None,
            time_per_part: Duration::ZERO,
            parts_sent: 0,
            bytes_sent: None,
            checkpoint: None,
            record_files: Vec::new(),
            held_updates: None,
            in_transit: VecDeque::new(),
            linked: false,
            written: 0,
        };
        self.nodes.insert(peer.member, running);
        peer.member
    }

    pub fn join(&mut self, seat: u16, security_version: u32) -> MemberId {
        self.launch(seat, Start::Join(self.charter().clone()), security_version)
    }

    /// Returns the seat that the member held.
    pub fn kill(&mut self, member: MemberId) -> u16 {
        let seat = self.nodes.remove(&member).unwrap().seat;
        self.nodes.values_mut().for_each(|other| other.node.link_down(member));
        seat
    }

    pub fn node(&mut self, member: MemberId) -> &mut Running {
        self.nodes.get_mut(&member).unwrap()
    }

    pub fn on_seat(&self, seat: u16) -> MemberId {
        self.nodes.values().find(|running| running.seat == seat).unwrap().peer.member
    }

    pub fn leader(&self) -> Option<MemberId> {
        let statuses = self
            .nodes
            .values()
            .filter(|running| !running.paused)
            .map(|running| running.node.status());
        statuses
            .filter(|status| status.leader == Some(status.member))
            .max_by_key(|status| status.term)
            .map(|s| s.member)
    }

    pub fn followers(&self) -> Vec<MemberId> {
        self.members().into_iter().filter(|&member| Some(member) != self.leader()).collect()
    }

    pub fn view(&self) -> CellView {
        self.nodes[&self.leader().unwrap()].node.status().view.unwrap()
    }

    /// Lets this many milliseconds pass. Each message and sync takes one at most.
    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            for member in self.members() {
                let mut outputs = Vec::new();
                let running = self.nodes.get_mut(&member).unwrap();
                if !running.disk_stalled {
                    running.node.synced(running.written);
                }
                if !running.paused {
                    let now = running.slowed_since.map_or(self.now, |at| at + (self.now - at) / 4);
                    running.node.poll(now * running.clock_rate, &mut outputs);
                }
                outputs.into_iter().for_each(|output| self.carry_out(member, output));
            }
        }
    }

    fn carry_out(&mut self, from: MemberId, output: Output<()>) {
        match output {
            Output::Chartered(_) => {
                let peers: Vec<AttestedPeer> = self
                    .nodes
                    .values()
                    .filter(|other| other.linked)
                    .map(|other| other.peer)
                    .collect();
                let me = self.node(from).peer;
                self.node(from).linked = true;
                for peer in peers {
                    self.node(from).node.link_up(peer);
                    self.node(peer.member).node.link_up(me);
                }
            }
            Output::Send { .. } if self.nodes[&from].mute => {}
            Output::Send { to, message } => {
                self.sent.insert((from, to));
                let way = self.nodes.get(&to).map(|it| (self.nodes[&from].seat, it.seat));
                if let Some(held) = way.and_then(|way| self.held.get_mut(&way)) {
                    held.push_back(message);
                } else if let Some(receiver) =
                    self.nodes.get_mut(&to).filter(|it| !it.paused && !it.deaf)
                    && receiver
                        .deaf_to
                        .is_none_or(|member| member != from && !message.is_peer_help())
                {
                    receiver.send_to_it(from, message, self.now);
                }
            }
            Output::Write { sequence_number, record } => {
                self.node(from).written = sequence_number;
                let seat = self.node(from).seat;
                self.disks.entry((seat, from)).or_default().push(record);
            }
            Output::Compact(checkpoint) => self.node(from).checkpoint = Some(checkpoint),
            Output::StoreRecords(update) => {
                self.node(from).record_files.extend(update.pieces(update.changed().as_deref()));
                if let Some(held) = &mut self.node(from).held_updates {
                    held.push(update);
                }
            }
            Output::Task(task) => self.node(from).node.finish_task(task.run()),
            Output::Answer { answer, .. } => self.answers.push(answer),
            Output::Admin { reply, .. } => self.replies.push(reply),
            Output::Activated(activation) => self.shown_activation = Some(*activation),
            Output::SendMigration { request, .. }
                if self.nodes[&from].node.status().leader != Some(from) =>
            {
                self.shipped_by_followers.push((from, request))
            }
            Output::SendMigration { addresses, request, .. } => {
                self.shipped.push((addresses, request))
            }
            Output::ForgetPredecessors => self.deletions += 1,
            Output::Exit(_) => {
                self.kill(from);
            }
            _ => {}
        }
    }

    pub fn admin(&mut self, member: MemberId, request: AdminRequest) -> AdminReply {
        self.node(member).node.admin(request, 0);
        self.run(20);
        self.replies.pop().unwrap()
    }

    /// Gives the leader an order, and does not wait for its receipt.
    pub fn give(&mut self, action: Action) -> Order {
        let order = Order { cell: self.charter().id(), sequence: self.view().next_order, action };
        let request = AdminRequest::Order(Box::new(self.keys.signer.sign(order.clone())));
        self.node(self.leader().unwrap()).node.admin(request, 0);
        order
    }

    pub fn send_order(&mut self, order: Order) -> Result<(), OrderRefused> {
        self.decide(AdminRequest::Order(Box::new(self.keys.signer.sign(order))))
    }

    pub fn decide(&mut self, request: AdminRequest) -> Result<(), OrderRefused> {
        match self.admin(self.leader().unwrap(), request) {
            AdminReply::Receipt(receipt) => {
                receipt.verify(&self.keys.authority).unwrap().1.outcome.clone()
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn order(&mut self, action: Action) -> Result<(), OrderRefused> {
        self.send_order(Order {
            cell: self.charter().id(),
            sequence: self.view().next_order,
            action,
        })
    }

    /// A new launch of a program on `volume`.
    pub fn caller(&self, volume: &str) -> Caller {
        Caller::new(
            &self.keys.launch_program(self.charter(), volume).attested(),
            self.rules.lineage(),
        )
        .unwrap()
    }

    pub fn ask(&mut self, member: MemberId, caller: Caller, command: Command) -> Option<Answer> {
        self.answers.clear();
        self.node(member).node.request(authenticated(Request { caller, serial: 0, command }), ());
        self.run(20);
        self.answers.pop()
    }

    /// Asks the leader about a live volume.
    pub fn record(&mut self, caller: Caller, command: Command) -> Record {
        // An owner is told only that it still owns. Anyone else's read raises the record first.
        let sender = Sender { owner: OwnerId([0; 16]), ..caller.sender };
        let first_read = (command == Command::Head)
            .then(|| self.ask(self.leader().unwrap(), Caller { sender, ..caller }, command));
        let answer = self.ask(self.leader().unwrap(), caller, command);
        assert_eq!(
            first_read.unwrap_or(answer),
            answer,
            "the first read is as fresh as the second"
        );
        match answer {
            Some(Answer::VolumeState(VolumeState::Live(record))) => record,
            other => panic!("{other:?}"),
        }
    }

    /// Creates a volume and writes to it once.
    pub fn written_volume(&mut self, volume: &str) -> (Caller, Record) {
        let caller = self.caller(volume);
        let claimed = self.record(caller, Command::Claim { epoch: 0, digest: Digest::EMPTY });
        let record = self.record(
            caller,
            Command::Advance { counter: claimed.counter + 1, digest: Digest([7; 32]) },
        );
        assert_eq!(record.digest, Digest([7; 32]));
        (caller, record)
    }
}
