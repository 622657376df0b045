//! A node's dealings with its keeper: the note that it keeps, roll calls, and resuming a member.

use super::{Node, NodeStage};
use crate::attested::AttestedPeer;
use crate::cell::CellIdentity;
use crate::log::ResumableLog;
use crate::member::Member;
use crate::message::Message;
use crate::output::{ExitReason, Output};
use crate::parking::{
    Adoption, BATON_MEMORY, BatonMemory, KeeperOutbox, KnownRules, MAX_HOP, Note, Resumer,
    ResumerStep, Speakers, SpeaksFor, Standing, first_number,
};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::parking::{
    Baton, FounderAnswer, FromKeeper, PARKING_LEVEL, Parked, Presence, RollAnswer, ToKeeper,
};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::status::{KeeperStatus, LinkedKeeper, ParkingStatus};
use tallyguard_protocol::token::EnclaveSigned;

/// For so long, a resumed member expects the parked ones that answered its roll call to follow.
const TIME_TO_FOLLOW: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Parking {
    adoption: Adoption,
    /// Its host has found none, or the link is lost. Until then, a link may be on its way.
    lacks_keeper: bool,
    pub rules: KnownRules,
    pub resumer: Resumer,
    pub speakers: Speakers,
    pub outbox: KeeperOutbox,
    /// The last nonce of each peer whose roll call was passed on to this machine's other voter.
    pub askers: BTreeMap<MemberId, Hash>,
    asked_for: Option<Parked>,
    resumed: Option<(Parked, SpeaksFor)>,
    resumed_at: Duration,
    /// Between the baton's coming and the member's first turn.
    arrival: Option<Box<BatonArrival>>,
    noted: Gist,
    /// The last log that was read was not its baton's.
    lacks_log: bool,
    /// No launch could resume from this one's log as it is now.
    has_unfit_log: bool,
}

struct BatonArrival {
    cell: CellIdentity,
    memory: BatonMemory,
    log: ResumableLog,
    /// The baton is noted first, so that a panic in resuming parks it again.
    is_announced: bool,
}

/// All that can differ between two notes of one launch.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Gist {
    #[default]
    End,
    AwaitsBaton,
    Park {
        keeper: MemberId,
        memory: BatonMemory,
        rules_index: u64,
    },
}

impl<T> Node<T> {
    /// The member that this launch speaks for, or asks to be.
    pub fn member(&self) -> MemberId {
        self.me.member
    }

    pub fn resumed_from(&self) -> Option<Parked> {
        self.parking.resumed.map(|(parked, _)| parked)
    }

    /// How often its member has resumed.
    pub fn hop(&self) -> u32 {
        self.parking.resumed.as_ref().map_or(0, |(parked, _)| parked.hop)
    }

    /// Takes the place of any earlier link to a keeper. One on another machine counts as none.
    pub fn keeper_up(&mut self, keeper: AttestedPeer) {
        self.keeper_down();
        self.parking.adoption.linked = Some(*keeper).filter(|it| it.machine == self.me.machine);
    }

    /// The host has found a keeper, which has yet to attest.
    pub fn expect_keeper(&mut self) {
        self.parking.lacks_keeper = false;
    }

    /// Call too if the host finds no keeper.
    pub fn keeper_down(&mut self) {
        self.parking.lacks_keeper = true;
        self.parking.adoption.linked = None;
        self.parking.outbox = KeeperOutbox::default();
        self.parking.resumer.start_afresh();
    }

    pub fn hear_keeper(&mut self, message: FromKeeper) {
        match message {
            _ if self.parking.adoption.linked.is_none() || self.exited => {}
            FromKeeper::NoBaton => self.parking.resumer.hear_tally(None, self.now),
            FromKeeper::Tally(tally) => self.parking.resumer.hear_tally(Some(tally), self.now),
            FromKeeper::Baton(baton) => {
                self.take_baton(*baton);
                // It may have joined meanwhile, and the cell may yet need the parked member.
                self.unused_baton()
                    .into_iter()
                    .for_each(|it| self.tell_keeper(ToKeeper::GiveBack(it)));
            }
            FromKeeper::Parked(_) => self.parking.outbox.hear_list(),
            FromKeeper::Answers { asker, answers } => {
                let answers = answers.into_iter().map(|it| Message::RollAnswer(Box::new(it)));
                self.out.extend(answers.map(|answer| answer.to(asker)));
            }
            FromKeeper::Ended(_) => {}
        }
    }

    /// The result of an [`Output::ReadLog`]. It must be none unless `parked.log` names the very
    /// bytes that were replayed.
    pub fn take_log(&mut self, parked: Parked, log: Option<ResumableLog>) {
        let log = log.filter(|log| log.is_readable_at(self.failure_detector.level));
        self.parking.lacks_log = log.is_none();
        self.parking.resumer.take_log(parked, log, self.now);
    }

    /// The new note, if it has changed. It must be in force before any output of the last poll
    /// is carried out.
    pub fn take_note(&mut self) -> Option<Note> {
        let gist = self.gist();
        (std::mem::replace(&mut self.parking.noted, gist) != gist).then(|| match gist {
            Gist::End => Note::End,
            Gist::AwaitsBaton => Note::AwaitsBaton,
            Gist::Park { keeper, memory, .. } => Note::Park { keeper, baton: self.baton(memory) },
        })
    }

    /// The baton that a stop must give back, as its very last message. It is noted with each note.
    pub fn unused_baton(&self) -> Option<Parked> {
        let is_unused = self.parking.resumed.is_none() || Bug::UsedBatonIsGivenBack.is_planted();
        self.parking.asked_for.filter(|_| is_unused && !Bug::UnusedBatonIsDropped.is_planted())
    }

    /// It only affects what the node reports. A stop looks at the log itself.
    pub fn set_log_is_resumable(&mut self, is_so: bool) {
        self.parking.has_unfit_log = !is_so;
    }

    fn would_park(&self) -> bool {
        matches!(self.gist(), Gist::Park { .. }) && !self.parking.has_unfit_log
    }

    pub fn keeper_status(&self) -> KeeperStatus {
        let Some(keeper) = self.parking.adoption.linked else {
            return KeeperStatus {
                is_silent: !self.parking.lacks_keeper,
                ..KeeperStatus::default()
            };
        };
        let tally = self.standing().and(self.parking.resumer.tally());
        KeeperStatus {
            rules: tally.map(|it| it.rules.clone()),
            is_silent: self.standing().is_some() && !self.parking.resumer.has_heard_keeper(),
            linked: Some(LinkedKeeper {
                id: keeper.member,
                security_version: keeper.security_version,
                is_in_use: self.would_park(),
            }),
        }
    }

    pub fn parking_status(&self) -> ParkingStatus {
        let has_keeper = self.would_park();
        let status = ParkingStatus { has_keeper, hop: self.hop(), ..ParkingStatus::default() };
        let Some(tally) = self.standing().and(self.parking.resumer.tally()) else { return status };
        let held = tally.batons.iter().rfind(|(it, _)| tally.rules.votes(it.member));
        ParkingStatus {
            parked: held.map(|(it, _)| it.member),
            lacks_log: self.parking.lacks_log,
            can_resume: tally.rules.has_majority(|voter| tally.answers.contains_key(&voter)),
            refusal: held.and_then(|(_, verdict)| verdict.err()),
            ..status
        }
    }

    fn gist(&self) -> Gist {
        let Parking { adoption, rules, resumer, arrival, .. } = &self.parking;
        let (memory, last_number) = match (&self.stage, arrival) {
            _ if self.has_left_for_good => return Gist::End,
            (NodeStage::Member(me), _) if !me.halted => (me.baton_memory(), me.last_number()),
            (_, Some(arrival)) => (arrival.memory, 0),
            _ if resumer.awaits_baton() => return Gist::AwaitsBaton,
            _ => return Gist::End,
        };
        let next_hop = self.hop() + 1;
        let may_hop = next_hop <= MAX_HOP
            && last_number.max(self.via_follower.last_number) < first_number(next_hop);
        match adoption.keeper(rules).filter(|_| may_hop) {
            Some(keeper) => Gist::Park { keeper, memory, rules_index: rules.index },
            None => Gist::End,
        }
    }

    fn baton(&self, memory: BatonMemory) -> Box<Baton> {
        let cell = match (&self.stage, &self.parking.arrival) {
            (NodeStage::Member(me), _) => &me.cell,
            (_, arrival) => &arrival.as_ref().expect("only a baton's holder parks").cell,
        };
        Box::new(Baton {
            cell: cell.charter.id(),
            certificate: cell.certificate().clone(),
            member: self.me.member,
            hop: self.hop() + 1,
            security_version: self.me.security_version,
            signer_serial: self.me.signer_serial,
            secret: cell.secret.clone(),
            rules: self.parking.rules.clone(),
            memory: BATON_MEMORY.encode(&memory),
        })
    }

    fn take_baton(&mut self, baton: Baton) -> Option<()> {
        let NodeStage::Stranger(stranger) = &self.stage else { return None };
        let (parked, log) = self.parking.resumer.log_for(&baton)?;
        let cell = CellIdentity::new(&stranger.charter, baton.secret)?;
        let memory = BATON_MEMORY.decode(&baton.memory).ok()?;
        let claim = SpeaksFor::new(&cell.secret, &self.me, parked.member, parked.hop);
        self.me.member = parked.member;
        self.failure_detector.resume(parked.member, first_number(parked.hop));
        self.via_follower.last_number = first_number(parked.hop);
        self.cache = None;
        let parking = &mut self.parking;
        parking.adoption.adopt_linked();
        parking.rules = KnownRules::new(baton.rules);
        parking.resumer.start_afresh();
        parking.resumed = Some((parked, claim));
        parking.resumed_at = self.now;
        parking.arrival =
            Some(Box::new(BatonArrival { cell, memory, log: *log, is_announced: false }));
        Some(())
    }

    /// Whether this launch has asked for a baton, and so must not become another member.
    pub(super) fn is_resuming(&self) -> bool {
        self.parking.arrival.is_some() || self.parking.resumer.expects_baton(self.now)
    }

    /// Whether the new launches on other seats may be about to resume too.
    pub(super) fn expects_others_to_resume(&self) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.is_catching_up())
            && self.now < self.parking.resumed_at + TIME_TO_FOLLOW
    }

    pub(super) fn has_a_new_baton(&self) -> bool {
        self.parking.arrival.is_some()
    }

    /// None once the launch has no reason to call the roll.
    fn standing(&self) -> Option<Standing> {
        let (me, rules) = (self.me.member, &self.parking.rules);
        let is_settled = rules.votes(me) && rules.voter_sets.len() == 1;
        match &self.stage {
            _ if self.exited || is_settled || self.has_a_new_baton() => None,
            NodeStage::Stranger(_) if self.disk_fault.is_some() => Some(Standing::LacksRoom),
            NodeStage::Stranger(_) if self.is_second => Some(Standing::Second),
            NodeStage::Stranger(_) if !self.took_part_in_founding => Some(Standing::Stranger),
            NodeStage::Member(it) if !it.halted && !self.is_second => Some(Standing::Member(me)),
            _ => None,
        }
    }

    /// Call in each poll, after the member's own turn.
    pub(super) fn review_parking(&mut self) {
        if let Some(arrival) = self.parking.arrival.take_if(|it| it.is_announced) {
            let BatonArrival { cell, memory, log, .. } = *arrival;
            let (me, hop) = (self.me.member, self.hop());
            let mut member = Member::resume(me, cell, hop, memory, log, self.now, &mut self.out);
            // Or it could wait for old voters, whose seats go by these rules and resume their new ones.
            member.consensus.note_commit(self.parking.rules.index, self.parking.rules.term);
            self.stage = NodeStage::Member(Box::new(member));
            self.next_heartbeat = self.now;
        } else if let Some(arrival) = &mut self.parking.arrival {
            arrival.is_announced = true;
            self.out.extend(self.resumed_from().map(Output::Resumed));
        }
        if let NodeStage::Member(me) = &mut self.stage {
            self.parking.rules.follow(me.state());
            let coordinator = &mut me.write_path.coordinator;
            if self.parking.adoption.review(&self.parking.rules, coordinator.awaits_own_entry()) {
                coordinator.submit_own_entry();
            }
        }
        if let Some(standing) = self.parking.adoption.linked.and_then(|_| self.standing()) {
            for step in
                self.parking.resumer.poll(standing, self.parking.outbox.is_answered(), self.now)
            {
                self.carry_out_step(step);
            }
        } else if self.standing() == Some(Standing::Second) && self.parking.lacks_keeper {
            self.exit(ExitReason::NotNeeded);
        } else if self.parking.resumer.tally().is_some() {
            // It would be stale by the next change of voters.
            self.parking.resumer.start_afresh();
        }
        self.out.extend(self.parking.outbox.next_batch().into_iter().map(Output::ToKeeper));
    }

    fn carry_out_step(&mut self, step: ResumerStep) {
        let Some((charter, _)) = self.stage.cell() else { return };
        match step {
            ResumerStep::CallRoll(number) => {
                let (cell, level) = (charter.id(), self.failure_detector.level);
                self.tell_keeper(ToKeeper::CallRoll { cell, number, level });
            }
            ResumerStep::AskPeers(nonce) => {
                // A launch that declines to join says that it reads nothing.
                let declines =
                    |it| self.failure_detector.heartbeat(it).is_some_and(|it| it.level == 0);
                let peers = self
                    .failure_detector
                    .linked()
                    .filter(|&it| self.knows_parking(it) || declines(it));
                let calls = Vec::from_iter(peers.map(|peer| Message::CallRoll(nonce).to(peer)));
                self.out.extend(calls);
                if let Some(own) = self.roll_answer(nonce) {
                    self.hear_roll_answer(self.me.member, Box::new(own));
                }
            }
            ResumerStep::ReadLog(parked) => self.out.push(Output::ReadLog(parked)),
            ResumerStep::Take(parked) => {
                self.parking.asked_for = Some(parked);
                self.tell_keeper(ToKeeper::Take(parked))
            }
            ResumerStep::MakeWay if self.is_second => self.exit(ExitReason::NotNeeded),
            ResumerStep::MakeWay => self.exit(ExitReason::MakesWay),
            ResumerStep::LaunchSecond => self.out.push(Output::LaunchSecond),
        }
    }

    fn tell_keeper(&mut self, message: ToKeeper) {
        if self.parking.adoption.linked.is_some() {
            self.parking.outbox.push(message);
        }
    }

    fn relay_to_keeper(&mut self, from: MemberId, message: ToKeeper) {
        if self.parking.adoption.linked.is_some() {
            self.parking.outbox.relay(from, message);
        }
    }

    /// Has the keeper drop the batons whose logs are about to go.
    pub(super) fn forget_batons(&mut self, except: Vec<MemberId>, of_predecessors_too: bool) {
        let Some((charter, _)) = self.stage.cell() else { return };
        let generations_below = if of_predecessors_too { charter.generation() } else { 0 };
        self.tell_keeper(ToKeeper::Forget { cell: charter.id(), except, generations_below });
    }

    /// An earlier release closes the link over a message that it cannot decode.
    fn knows_parking(&self, peer: MemberId) -> bool {
        self.failure_detector.level_of(peer) >= PARKING_LEVEL
    }

    /// Answers for this member, and has the keeper answer for those that are parked here.
    pub(super) fn answer_roll(&mut self, asker: MemberId, nonce: Hash) {
        if !self.failure_detector.is_linked(asker) {
            return;
        }
        let answer = self.roll_answer(nonce).map(Box::new);
        self.out.extend(answer.map(|answer| Message::RollAnswer(answer).to(asker)));
        let answer = self.founder_answer(nonce).map(Box::new);
        self.out.extend(answer.map(|answer| Message::FounderAnswer(answer).to(asker)));
        if let Some((charter, _)) = self.stage.cell() {
            self.relay_to_keeper(asker, ToKeeper::Answer { cell: charter.id(), nonce, asker });
        }
        // A second launch has no port that its peers know, so two of them have no link.
        if !self.shares_machine_with(asker) && !Bug::RollCallSkipsSecondLaunches.is_planted() {
            let is_other_voter = |&it: &MemberId| {
                self.shares_machine_with(it)
                    && self.parking.rules.votes(it)
                    && self.knows_parking(it)
            };
            if let Some(other) = self.failure_detector.linked().find(is_other_voter) {
                self.parking.askers.insert(asker, nonce);
                self.out.push(Message::CallRoll(nonce).to(other));
            }
        }
    }

    fn shares_machine_with(&self, member: MemberId) -> bool {
        self.failure_detector.peer(member).is_some_and(|it| it.machine == self.me.machine)
    }

    /// What this member says to any attested launch that brings `nonce`.
    pub fn roll_answer(&self, nonce: Hash) -> Option<RollAnswer> {
        let NodeStage::Member(me) = &self.stage else { return None };
        let own = me.heartbeat(self.now);
        let works = own.syncing && own.leader.is_some();
        let presence = if works { Presence::Working } else { Presence::Waiting };
        let (member, rules) = (self.me.member, &self.parking.rules);
        (!me.halted).then(|| RollAnswer::new(&me.cell.secret, nonce, member, presence, rules))
    }

    /// The same from a founder, until it has the secret.
    pub fn founder_answer(&self, nonce: Hash) -> Option<EnclaveSigned<FounderAnswer>> {
        (self.took_part_in_founding && matches!(self.stage, NodeStage::Stranger(_)))
            .then(|| self.credentials.sign(FounderAnswer { nonce }))
    }

    pub(super) fn hear_founder_answer(
        &mut self,
        founder: MemberId,
        answer: Box<EnclaveSigned<FounderAnswer>>,
    ) {
        if self.standing().is_some() {
            self.parking.resumer.hear_again(founder, self.now);
            self.relay_to_keeper(founder, ToKeeper::CountFounder(answer));
        }
    }

    pub(super) fn hear_roll_answer(&mut self, from: MemberId, answer: Box<RollAnswer>) {
        if self.shares_machine_with(from) {
            let askers = self.parking.askers.iter().filter(|&(_, &nonce)| nonce == answer.nonce);
            self.out.extend(askers.map(|(&to, _)| Message::RollAnswer(answer.clone()).to(to)));
        }
        if self.standing().is_some() {
            self.parking.resumer.hear_again(answer.member, self.now);
            self.relay_to_keeper(from, ToKeeper::Count(answer));
        }
    }

    pub(super) fn claim_for(&self, peer: MemberId) -> Option<Output<T>> {
        let (_, claim) = self.parking.resumed.as_ref().filter(|_| self.knows_parking(peer))?;
        Some(Message::SpeaksFor(*claim).to(peer))
    }

    pub(super) fn hear_claim(&mut self, launch: MemberId, claim: SpeaksFor) {
        if let NodeStage::Member(me) = &mut self.stage
            && claim.member != self.me.member
            && let Some(peer) = self.failure_detector.peer(launch)
            && self.parking.speakers.hear(&peer, claim, &me.cell.secret)
        {
            // What was sent to an earlier launch is lost, and a resumed one does not lead.
            me.consensus.lost_link(claim.member);
            self.failure_detector.rename(launch, claim.member);
            self.heartbeat_soon();
        }
    }

    /// Call last in each poll, with its outputs. Links know only launches.
    pub(super) fn address_launches(&self, out: &mut Vec<Output<T>>, first: usize) {
        let speakers = &self.parking.speakers;
        if !speakers.is_empty() {
            let has_no_launch = |output: &mut Output<T>| match output {
                Output::Send { to, .. } => speakers.launch_of(*to).map(|it| *to = it).is_none(),
                _ => false,
            };
            out.extract_if(first.., has_no_launch).for_each(drop);
        }
    }
}
