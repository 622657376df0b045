//! One launch of a node, from its start to its exit.

mod admin;
mod applied;
mod disk;
mod founding;
mod halt_challenge;
mod halting;
mod level;
mod majority_in_reach;
mod parking;
mod revoked;
mod stage;
mod status;
mod via_follower;
mod wall_clock;

pub use status::RollCall;

use crate::AttestedPeer;
use crate::cell::CellIdentity;
use crate::consensus::Retention;
use crate::failure_detector::{FailureDetector, Heartbeat};
use crate::founding_node::FoundingNode;
use crate::links::LinkReport;
use crate::log::ReplayedLog;
use crate::member::Member;
use crate::message::{Message, PeerMessage};
use crate::output::{ExitReason, Output};
use crate::patches::TaskResult;
use crate::state::{FIRST_INDEX, Membership, Peer, State};
use crate::stored_records::RecordCache;
use halt_challenge::HaltChallenge;
use stage::NodeStage;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::AuthenticatedRequest;
use tallyguard_protocol::handshake::Creation;
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::keys::{CellSecret, Secret};
use tallyguard_protocol::manifest::Role;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::status::RestartObstacle;
use tallyguard_protocol::timing::RoundTiming;
use tallyguard_protocol::token::Credentials;
use tallyguard_protocol::transfer::FromCell;
use via_follower::ViaFollower;

/// A longer gap between polls means that this node was not running, not that others weren't.
const LONGEST_STEP: Duration = Duration::from_millis(20);
/// After a gap this long, the relays have gone elsewhere.
const LONG_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_SLEEP: Duration = Duration::from_millis(5);

/// Why a node was launched. One never turns into another: founding is no fallback of joining.
#[derive(Debug)]
pub enum Start {
    Found,
    Join(Charter),
    /// Resumes the other voter of a seat whose node runs one already. It never joins.
    Second(Charter),
    Recover {
        old: Charter,
        logs: Vec<ReplayedLog>,
    },
}

/// A mesh node. `T` is the caller's ticket for one request.
pub struct Node<T> {
    credentials: Arc<Credentials>,
    me: Peer,
    stage: NodeStage<T>,
    took_part_in_founding: bool,
    is_second: bool,
    failure_detector: FailureDetector,
    retention: Retention,
    /// Until it is a member.
    cache: Option<RecordCache>,
    /// The host's last reading, and our own time, which only creeps forward whatever that says.
    host_time: Duration,
    now: Duration,
    wall_clock: Option<tallyguard_protocol::event::UnixTime>,
    last_heartbeat: Duration,
    next_heartbeat: Duration,
    hint: RoutingHint,
    /// Who is waiting to hear that the halt is complete.
    halt_tickets: Vec<u64>,
    halt_challenge: HaltChallenge,
    halts_by_signers: VecDeque<halting::HaltBySigner>,
    /// What is wrong with the disk, and since when.
    disk_fault: Option<(DiskFault, Duration)>,
    forgot_dropped_launches: bool,
    /// Who is waiting for a status, and the roll call that will confirm it.
    status_tickets: VecDeque<(u64, RollCall)>,
    via_follower: ViaFollower,
    configured_seats: Option<usize>,
    restart_obstacle: Option<RestartObstacle>,
    has_met_unreadable: bool,
    parking: parking::Parking,
    exited: bool,
    /// It has exited, and no launch may go on as its member.
    has_left_for_good: bool,
    out: Vec<Output<T>>,
}

impl<T> Node<T> {
    /// The cell's secret comes from `entropy` if this launch founds one.
    pub fn new(
        credentials: Arc<Credentials>,
        start: Start,
        entropy: Secret,
    ) -> Result<Self, Untrusted> {
        let identity = credentials.identity();
        if identity.manifest.role != Role::Node {
            return Err(Untrusted::Role("a node"));
        }
        let origin = &identity.manifest.origin;
        let (me, mut out) = (Peer::new(&identity), Vec::new());
        let halt_challenge = HaltChallenge::new(&entropy);
        let founding_node = |old, logs| {
            Box::new(FoundingNode {
                credentials: credentials.clone(),
                entropy,
                old,
                logs,
                later: Vec::new(),
                packed: Default::default(),
            })
        };
        let is_second = matches!(start, Start::Second(_));
        let stage = match start {
            Start::Found => NodeStage::FoundingNode(founding_node(None, Vec::new())),
            Start::Recover { old, logs } => {
                NodeStage::FoundingNode(founding_node(Some(old.into_verified(origin)?), logs))
            }
            Start::Join(charter) | Start::Second(charter) => {
                NodeStage::stranger(charter.into_verified(origin)?, Vec::new(), None, &mut out)
            }
        };
        Ok(Self {
            credentials,
            me,
            took_part_in_founding: matches!(stage, NodeStage::FoundingNode(_)),
            is_second,
            stage,
            failure_detector: FailureDetector::new(me),
            retention: Retention::default(),
            cache: None,
            host_time: Duration::ZERO,
            now: Duration::ZERO,
            wall_clock: None,
            last_heartbeat: Duration::ZERO,
            next_heartbeat: Duration::ZERO,
            hint: RoutingHint::default(),
            halt_tickets: Vec::new(),
            halt_challenge,
            halts_by_signers: VecDeque::new(),
            disk_fault: None,
            forgot_dropped_launches: false,
            status_tickets: VecDeque::new(),
            via_follower: ViaFollower::default(),
            configured_seats: None,
            restart_obstacle: None,
            has_met_unreadable: false,
            parking: Default::default(),
            exited: false,
            has_left_for_good: false,
            out,
        })
    }

    /// Small limits let a simulation reach snapshots and checkpoints with few writes.
    pub fn with_retention(self, retention: Retention) -> Self {
        Self { retention, ..self }
    }

    /// A joiner then fetches only the records that it lacks.
    pub fn with_cache(self, cache: Option<RecordCache>) -> Self {
        Self { cache, ..self }
    }

    /// The planted bug of a node that takes up its old identity and trusts its own disk.
    #[cfg(feature = "planted-bugs")]
    pub fn resume_from_disk(
        old: Arc<Credentials>,
        charter: Charter,
        secret: CellSecret,
        log: ReplayedLog,
    ) -> Self {
        let mut node = Self::new(old, Start::Join(charter), Secret::from_bytes([0; 32]))
            .expect("it ran before");
        node.enter(secret, FIRST_INDEX, Some(log.state_machine.state().clone()));
        node
    }

    /// Call for the first link to a launch.
    pub fn link_up(&mut self, peer: AttestedPeer) {
        let is_itself = self.parking.speakers.member_of(peer.member) == Some(peer.member);
        if is_itself && peer.member != self.me.member && !self.must_cut_off(&peer) {
            self.failure_detector.link_up(*peer);
            self.out.push(self.heartbeat_to(peer.member));
            if let NodeStage::Stranger(stranger) = &self.stage
                && let Some(bootstrap_node) = &stranger.bootstrap_node
            {
                bootstrap_node.link_up(peer.member, &mut self.out);
            }
        }
    }

    /// Call at once when the last link to a launch breaks: if it led, this starts the election.
    pub fn link_down(&mut self, launch: MemberId) {
        if let Some(member) = self.parking.speakers.member_of(launch) {
            self.parking.speakers.link_down(launch);
            self.lose_member(member);
        }
    }

    fn lose_member(&mut self, member: MemberId) {
        self.failure_detector.link_down(member);
        self.parking.outbox.lose_peer(member);
        self.parking.askers.remove(&member);
        if let NodeStage::Member(me) = &mut self.stage {
            me.consensus.lost_link(member);
        }
    }

    pub fn receive(&mut self, launch: MemberId, PeerMessage(message): PeerMessage) {
        match (message, self.parking.speakers.member_of(launch)) {
            (_, None) => {}
            (Message::SpeaksFor(claim), _) => self.hear_claim(launch, claim),
            (Message::CallRoll(nonce), Some(from)) => self.answer_roll(from, nonce),
            (Message::RollAnswer(answer), Some(from)) => self.hear_roll_answer(from, answer),
            (Message::FounderAnswer(answer), _) => self.hear_founder_answer(launch, answer),
            (message, Some(from)) => self.receive_from_member(from, message),
        }
    }

    fn receive_from_member(&mut self, from: MemberId, message: Message) {
        if self.failure_detector.is_insider(from) && !self.can_read(&message) {
            return;
        }
        match message {
            Message::HeartbeatAndLinks(it, links) => return self.hear(from, it, Some(links), None),
            Message::MarkedHeartbeat { heartbeat, links, mark } => {
                return self.hear(from, heartbeat, links, Some(mark));
            }
            Message::BallotFrom { from, .. } if !self.may_hear_of(from) => return,
            _ => {}
        }
        if matches!(&message, Message::Heartbeat(heartbeat) if self.failure_detector.is_roll_call(from, heartbeat))
        {
            self.heartbeat_soon();
        }
        let me = match &mut self.stage {
            NodeStage::Member(me) if !me.halted => me,
            _ => {
                return match message {
                    Message::Heartbeat(heartbeat) => {
                        _ = self.failure_detector.hear(from, heartbeat)
                    }
                    Message::Admit { secret, index } if self.takes_admission_from(from) => {
                        self.enter(secret, index, None)
                    }
                    Message::WantTips => self.send_recovered_tips(from),
                    Message::Tips(logs) => self.take_recovered_tips(from, &logs),
                    _ => {}
                };
            }
        };
        match message {
            Message::Heartbeat(heartbeat) => {
                self.out.extend(
                    me.hear_heartbeat(
                        from,
                        heartbeat,
                        &self.parking.rules,
                        &mut self.failure_detector,
                    )
                    .map(|reply| reply.to(from)),
                );
            }
            _ if !self.failure_detector.is_insider(from) => {}
            Message::Raft(_) if Bug::CatchesUpBeforeRaft.is_planted() && me.is_catching_up() => {}
            Message::Raft(message) => me.consensus.receive(from, message, self.now),
            Message::BallotFor { to, ballot } => self.out.extend(me.pass_ballot_on(
                (from, to),
                ballot,
                self.now,
                &self.failure_detector,
            )),
            Message::BallotFrom { from, ballot } => me.take_passed_ballot(from, ballot, self.now),
            Message::HasWritten(founder) => me.unwritten_founders.take_word(founder),
            Message::Snapshot(part) => me.consensus.receive_snapshot(from, part, &mut self.out),
            Message::WantOutline(name) => {
                self.out.extend(me.consensus.outline_snapshot(from, name))
            }
            Message::SnapshotOutline(it) => me.consensus.receive_outline(from, it, &mut self.out),
            Message::SnapshotHints(it) => self.out.extend(me.consensus.receive_hints(from, it)),
            Message::SnapshotPatch(patch) => {
                self.out.extend(me.consensus.receive_patch(from, patch))
            }
            Message::WantSnapshot { after } => me.send_snapshot(from, after),
            Message::SnapshotAck(ack) => me.consensus.receive_snapshot_ack(from, ack),
            Message::Dismiss { admitted } if admitted == me.admitted => {
                self.exit(ExitReason::Replaced)
            }
            Message::Round(round) => me.take_round(from, &round, self.now, &mut self.out),
            Message::Vote(vote) => me.write_path.coordinator.count(from, vote),
            Message::Submit(submission) if submission.member == from => {
                me.propose_submission(submission)
            }
            Message::Committed(committed) => me.receive_committed(from, committed),
            Message::WantCommitted { after } => {
                self.out.extend(me.send_committed(from, after, self.now).map(|it| it.to(from)))
            }
            Message::LateSubmission(submission) => me.leader_watch.watch(submission, self.now),
            Message::AdminRequest { number, request } => {
                self.take_from_follower(from, number, *request)
            }
            Message::AdminReply { number, reply } => self.take_from_leader(number, *reply),
            Message::HeartbeatAndLinks(..)
            | Message::MarkedHeartbeat { .. }
            | Message::Dismiss { .. }
            | Message::Admit { .. }
            | Message::Submit(_)
            | Message::CallRoll(_)
            | Message::RollAnswer(_)
            | Message::SpeaksFor(_)
            | Message::FounderAnswer(_)
            | Message::WantTips
            | Message::Tips(_) => {}
        }
    }

    /// Takes a heartbeat with what only members add to one.
    fn hear(
        &mut self,
        from: MemberId,
        heartbeat: Heartbeat,
        links: Option<LinkReport>,
        mark: Option<u64>,
    ) {
        self.receive_from_member(from, Message::Heartbeat(heartbeat));
        if let NodeStage::Member(me) = &mut self.stage
            && self.failure_detector.is_insider(from)
        {
            links.into_iter().for_each(|links| me.links.hear(from, links, self.now));
            mark.into_iter().for_each(|mark| me.hear_mark(from, mark, self.now));
        }
    }

    /// Makes requests for `volumes` quicker to take, by loading all their records at once.
    pub fn prefetch(&self, volumes: impl Iterator<Item = VolumeId>) {
        if let NodeStage::Member(me) = &self.stage {
            me.state().rows.prefetch(volumes);
        }
    }

    pub fn request(&mut self, request: AuthenticatedRequest, ticket: T) {
        match &mut self.stage {
            NodeStage::Member(me) => me.request(*request, ticket, &mut self.out),
            _ => self.out.push(Output::Redirect(ticket)),
        }
    }

    /// Any [`Output::Answer`] for `ticket` lets the launch's welcome go.
    pub fn create_record(&mut self, creation: Creation, ticket: T) {
        match &mut self.stage {
            NodeStage::Member(me) => me.create_record(creation, ticket, &mut self.out),
            _ => self.out.push(Output::Redirect(ticket)),
        }
    }

    /// A leader that clients do not reach makes way for a voter that they do.
    pub fn note_client_traffic(&mut self, traffic: crate::ClientTraffic) {
        self.failure_detector.clients = traffic;
    }

    /// The answer to an [`Output::SendMigration`].
    pub fn delivered(&mut self, receipt: FromCell<Receipt>) {
        if let NodeStage::Member(me) = &mut self.stage
            && me.delivered(&receipt)
        {
            self.pass_receipt_to_leader(receipt);
        }
    }

    /// The result of an [`Output::Task`].
    pub fn finish_task(&mut self, result: TaskResult) {
        if let NodeStage::Member(me) = &mut self.stage
            && !me.halted
        {
            me.consensus.finish_task(result, &mut self.out);
        }
    }

    /// Every [`Output::Write`] up to `sequence_number` is durable.
    pub fn synced(&mut self, sequence_number: u64) {
        if let NodeStage::Member(me) = &mut self.stage {
            me.consensus.synced(sequence_number);
        }
    }

    /// Does all pending work. Call after each burst of input, and within [`Self::wake_in`].
    pub fn poll(&mut self, host_time: Duration, out: &mut Vec<Output<T>>) {
        let first = out.len();
        self.take_turn(host_time, out);
        self.address_launches(out, first.min(out.len()));
    }

    fn take_turn(&mut self, host_time: Duration, out: &mut Vec<Output<T>>) {
        let step = host_time.saturating_sub(std::mem::replace(&mut self.host_time, host_time));
        self.now += step.min(LONGEST_STEP);
        if let NodeStage::Member(me) = &mut self.stage
            && step >= LONG_PAUSE
        {
            me.roll_call_after_pause = Some(self.failure_detector.call_roll());
        }
        out.append(&mut self.out);
        self.answer_status_requests(out);
        match &mut self.stage {
            _ if self.exited => return self.return_to_followers(out),
            NodeStage::FoundingNode(_) => return,
            NodeStage::Stranger(stranger) => {
                if let Some(bootstrap_node) = &mut stranger.bootstrap_node {
                    bootstrap_node.poll(self.now, out);
                }
                self.failure_detector.review(self.now, Heartbeat::default(), &Membership::default())
            }
            NodeStage::Member(me) if !me.halted => {
                me.disk_has_failed = self.disk_fault.is_some();
                let (doubted_term, had_forgotten) = (me.doubted_term, me.forgot_predecessors);
                me.poll(self.now, &mut self.failure_detector, self.retention, out);
                let forgets = me.forgot_predecessors && !had_forgotten;
                if me.doubted_term != doubted_term {
                    self.heartbeat_soon();
                }
                if forgets {
                    self.forget_batons(vec![self.me.member], true);
                }
                self.forget_dropped_launches();
            }
            NodeStage::Member(me) if me.consensus.is_synced() => self.exit(ExitReason::Halted),
            NodeStage::Member(_) => self.explain_unfinished_halt(),
        }
        if let NodeStage::Member(me) = &self.stage
            && std::mem::replace(&mut self.hint, me.hint()) != self.hint
        {
            out.push(Output::RoutingHint(self.hint));
        }
        self.review_parking();
        self.review_halts_by_signers();
        self.send_heartbeats(out);
        out.append(&mut self.out);
        self.return_to_followers(out);
        self.cut_off_revoked(out);
    }

    pub fn wake_in(&self) -> Duration {
        match &self.stage {
            NodeStage::Member(me) if !me.halted && !self.exited => {
                me.next_wake().saturating_sub(self.now).min(LONGEST_SLEEP)
            }
            _ if self.has_a_new_baton() => Duration::ZERO,
            _ => LONGEST_SLEEP,
        }
    }

    /// For so long, new requests would only join a round that has yet to start. They need no poll
    /// of their own, if they are handed over before any other.
    pub fn gathers_for(&self) -> Option<Duration> {
        let NodeStage::Member(me) = &self.stage else { return None };
        let until = me.write_path.coordinator.next_round()?;
        (until > self.now).then(|| until - self.now)
    }

    /// Whether a first boot creates no volume in its cell.
    pub fn awaits_entries(&self) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.state().awaits_entries())
    }

    /// Whether it coordinates one round of writes after another.
    pub fn is_in_full_swing(&self) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.write_path.coordinator.is_in_full_swing())
    }

    /// Whether it is storing about as many advances as a voter can.
    pub fn has_heavy_rounds(&self) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.write_path.coordinator.stores_much(self.now))
    }

    /// Requests have come in so many more packets.
    pub fn count_packets(&mut self, packets: usize) {
        if let NodeStage::Member(me) = &mut self.stage {
            me.write_path.duty.count_packets(packets);
        }
    }

    /// The most requests in any round that it has been asked about since the last call.
    pub fn take_largest_round(&mut self) -> usize {
        let NodeStage::Member(me) = &mut self.stage else { return 0 };
        std::mem::take(&mut me.write_path.largest_round)
    }

    /// Whether a peer's next message may well let it answer a program.
    pub fn expects_votes(&self) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.write_path.coordinator.expects_votes())
    }

    /// Whether a program waits for a round that this node coordinates.
    pub fn has_rounds_in_hand(&self) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.write_path.coordinator.has_rounds())
    }

    /// There is one from [`Output::Admitted`] on. Running it is optional.
    pub fn tips_worker(&self) -> Option<crate::TipsWorker> {
        let NodeStage::Member(me) = &self.stage else { return None };
        Some(me.tips_worker())
    }

    /// How long the round behind the latest acks of advances took.
    pub fn last_round(&self) -> RoundTiming {
        if let NodeStage::Member(me) = &self.stage {
            me.last_round()
        } else {
            RoundTiming::default()
        }
    }

    fn heartbeat_to(&self, peer: MemberId) -> Output<T> {
        let (heartbeat, links, mark) = match &self.stage {
            NodeStage::Member(me) => (
                me.heartbeat(self.now),
                me.link_report(peer, self.now),
                me.consensus.marks.mark_for(peer, me.state()),
            ),
            _ => (Heartbeat::default(), None, None),
        };
        let mut heartbeat = self.failure_detector.heartbeat_for(peer, heartbeat);
        if self.stays_out() || self.declines_to_join() {
            // No cell admits a node that reads nothing.
            heartbeat.level = 0;
        }
        match (links, mark) {
            (links, Some(mark)) => Message::MarkedHeartbeat { heartbeat, links, mark }.to(peer),
            (Some(links), None) => Message::HeartbeatAndLinks(heartbeat, links).to(peer),
            (None, None) => Message::Heartbeat(heartbeat).to(peer),
        }
    }

    fn declines_to_join(&self) -> bool {
        matches!(self.stage, NodeStage::Stranger(_))
            && (self.is_second || self.disk_fault.is_some())
    }

    /// Turns a stranger into a member, if `secret` is its cell's.
    fn enter(&mut self, secret: CellSecret, admitted: u64, first_state: Option<State>) {
        if let NodeStage::Stranger(stranger) = &self.stage
            && !self.is_resuming()
            && let Some(cell) = CellIdentity::new(&stranger.charter, secret)
        {
            let state = first_state.unwrap_or_else(|| stranger.state.clone());
            let mut member =
                Member::new(self.me.member, cell, admitted, state, self.now, &mut self.out);
            member.consensus.cache = self.cache.take();
            self.parking.resumer.start_afresh();
            self.stage = NodeStage::Member(Box::new(member));
            self.next_heartbeat = self.now;
        }
    }

    fn exit(&mut self, reason: ExitReason) {
        self.out.extend(
            self.halt_tickets
                .drain(..)
                .map(|ticket| Output::Admin { ticket, reply: AdminReply::Done }),
        );
        self.has_left_for_good |= matches!(reason, ExitReason::Replaced | ExitReason::Halted);
        if !std::mem::replace(&mut self.exited, true) {
            self.out.push(Output::Exit(reason));
        }
    }
}
