//! The enclave that holds its machine's batons. It has no disk, no port and no clock.

use super::{MAX_HOP, check_launch};
use crate::attested::AttestedPeer;
use crate::state::Peer;
use std::collections::BTreeMap;
use tallyguard_protocol::cell::Origin;
use tallyguard_protocol::disk::SyncedLog;
use tallyguard_protocol::ids::{CellId, Hash, MachineTag, MemberId, PublicKey};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::parking::{
    Baton, BatonRefused, EndFile, FounderAnswer, FromKeeper, Parked, Presence, RollAnswer,
    RollTally, ToKeeper,
};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

pub struct Keeper {
    machine: PublicKey,
    origin: Origin,
    entropy: Secret,
    nonces_made: u64,
    /// The oldest first. Those of one cell all have the newest rules that have come here.
    kept: Vec<KeptBaton>,
    /// The highest of each member. It outlasts the baton, or the host could replay that.
    hops: BTreeMap<(CellId, MemberId), u32>,
    ended: Vec<EndFile>,
    /// By the launch that asked for it.
    rolls: BTreeMap<MemberId, OpenRoll>,
}

/// The baton or the end file leaves the keeper, and the other is erased first.
#[derive(Clone)]
struct KeptBaton {
    baton: Box<Baton>,
    log: SyncedLog,
    end_file: Vec<u8>,
}

/// What a keeper remembers of one link. Nothing orders the messages of two links.
#[derive(Default)]
pub struct LinkMemory {
    /// Only these are surely older than all that the launch says.
    earlier: Vec<Parked>,
    /// The last baton that went out on it. Only that launch's word brings it back, since a send
    /// that seems to fail may have reached the host.
    given: Option<KeptBaton>,
}

/// A keeper's rules may be old. But a floor has its receipt only once a majority has applied it,
/// so any majority that answers a later nonce knows of it.
struct OpenRoll {
    launch: Peer,
    /// The highest that the launch reads.
    level: u8,
    cell: CellId,
    number: u64,
    nonce: Hash,
    answers: BTreeMap<MemberId, Presence>,
}

impl KeptBaton {
    fn parked(&self) -> Parked {
        let Baton { cell, member, hop, .. } = *self.baton;
        Parked { cell, member, hop, log: self.log }
    }

    fn into_end_file(self) -> EndFile {
        let Baton { cell, member, hop, .. } = *self.baton;
        EndFile { cell, member, hop, sealed: self.end_file }
    }
}

impl Keeper {
    /// Its nonces come from `entropy`.
    pub fn new(credentials: &Credentials, entropy: Secret) -> Self {
        let (kept, hops, ended, rolls) = Default::default();
        let machine = credentials.identity().machine;
        let origin = credentials.identity().manifest.origin.clone();
        Self { machine, origin, entropy, nonces_made: 0, kept, hops, ended, rolls }
    }

    /// Call before the handshake, since the launch may stop at any time after that.
    pub fn open_link(&self) -> LinkMemory {
        LinkMemory { earlier: self.parked(), given: None }
    }

    /// The reply must go to `from` alone, over the link that attested it.
    pub fn receive(
        &mut self,
        from: &AttestedPeer,
        link: &mut LinkMemory,
        message: ToKeeper,
    ) -> Option<FromKeeper> {
        if from.machine != self.machine {
            return None;
        }
        match message {
            ToKeeper::Park { baton, .. } if !baton.is_genuine() => None,
            ToKeeper::Park { baton, log, end_file } => {
                self.keep(KeptBaton { baton, log, end_file });
                None
            }
            ToKeeper::CallRoll { cell, number, level } => {
                self.call_roll(**from, level, cell, number);
                Some(self.tally_for(from))
            }
            ToKeeper::Count(answer) => {
                self.count(from, &answer)?;
                Some(self.tally_for(from))
            }
            ToKeeper::CountFounder(answer) => {
                self.count_founder(from, &answer)?;
                Some(self.tally_for(from))
            }
            ToKeeper::Take(parked) => Some(
                self.give(from, link, parked)
                    .map_or_else(|| self.tally_for(from), FromKeeper::Baton),
            ),
            ToKeeper::Answer { cell, nonce, asker } => {
                let answer = |KeptBaton { baton, .. }: &KeptBaton| {
                    let Baton { secret, member, rules, .. } = &**baton;
                    RollAnswer::new(secret, nonce, *member, Presence::Parked, rules)
                };
                let answers: Vec<RollAnswer> = self.kept_for(cell).map(answer).collect();
                (!answers.is_empty()).then_some(FromKeeper::Answers { asker, answers })
            }
            ToKeeper::Forget { cell, except, generations_below } => {
                let is_needed = |baton: &Baton| match baton.cell == cell {
                    true => except.contains(&baton.member) && !Bug::ForgetSparesNobody.is_planted(),
                    false => baton.certificate.generation >= generations_below,
                };
                if Bug::ForgetErasesLaterBatons.is_planted() {
                    link.earlier = self.parked();
                }
                self.kept.retain(|it| is_needed(&it.baton) || !link.earlier.contains(&it.parked()));
                None
            }
            ToKeeper::GiveBack(parked) => {
                let mut kept =
                    link.given.take_if(|it| it.parked() == parked && parked.hop < MAX_HOP)?;
                kept.baton.hop += 1;
                link.earlier.push(kept.parked());
                self.keep(kept);
                None
            }
            ToKeeper::End { cell } => Some(FromKeeper::Ended(self.end(Some(cell)))),
            ToKeeper::List => Some(FromKeeper::Parked(self.parked())),
        }
    }

    pub fn link_down(&mut self, launch: MemberId) {
        self.rolls.remove(&launch);
    }

    /// The oldest first.
    pub fn parked(&self) -> Vec<Parked> {
        self.kept.iter().map(KeptBaton::parked).collect()
    }

    /// Erases the batons of `cell`, or of every cell. Returns the end file of each that it has
    /// ever erased so.
    pub fn end(&mut self, cell: Option<CellId>) -> Vec<EndFile> {
        let is_meant = |its| cell.is_none_or(|cell| cell == its);
        for kept in Vec::from_iter(self.kept.extract_if(.., |it| is_meant(it.baton.cell))) {
            if Bug::KeeperForgetsTheHop.is_planted() {
                self.hops.remove(&(kept.baton.cell, kept.baton.member));
            }
            if Bug::KeeperKeepsTheBaton.is_planted() {
                self.kept.push(kept.clone());
            }
            self.ended.push(kept.into_end_file());
        }
        self.ended.iter().filter(|file| is_meant(file.cell)).cloned().collect()
    }

    fn kept_for(&self, cell: CellId) -> impl Iterator<Item = &KeptBaton> {
        self.kept.iter().filter(move |it| it.baton.cell == cell)
    }

    fn keep(&mut self, mut new: KeptBaton) {
        let Baton { cell, member, hop, .. } = *new.baton;
        let highest = self.hops.entry((cell, member)).or_default();
        if hop <= *highest && !Bug::KeeperTakesReplays.is_planted() {
            return;
        }
        *highest = hop;
        for other in self.kept.iter_mut().filter(|it| it.baton.cell == cell) {
            other.baton.rules.adopt_if_newer(&new.baton.rules);
            new.baton.rules.adopt_if_newer(&other.baton.rules);
        }
        self.kept.retain(|it| (it.baton.cell, it.baton.member) != (cell, member));
        self.kept.push(new);
    }

    fn roll_of(&self, launch: &Peer) -> Option<&OpenRoll> {
        self.rolls.get(&launch.member).filter(|roll| roll.launch == *launch)
    }

    fn call_roll(&mut self, launch: Peer, level: u8, cell: CellId, number: u64) {
        if self.roll_of(&launch).is_none_or(|roll| roll.number < number) {
            self.nonces_made += 1;
            let nonce =
                self.entropy.derive("tallyguard roll call", &self.nonces_made.to_le_bytes());
            let (nonce, answers) = (Hash(*nonce.expose()), BTreeMap::new());
            self.rolls
                .insert(launch.member, OpenRoll { launch, level, cell, number, nonce, answers });
        }
    }

    fn count(&mut self, launch: &Peer, answer: &RollAnswer) -> Option<()> {
        let &OpenRoll { cell, nonce, .. } = self.roll_of(launch)?;
        let is_fresh = answer.nonce == nonce || Bug::RollCallHasNoNonce.is_planted();
        if !is_fresh || !answer.is_genuine(&self.kept_for(cell).next()?.baton.secret) {
            return None;
        }
        self.rolls.get_mut(&launch.member)?.answers.insert(answer.member, answer.presence);
        for KeptBaton { baton, .. } in self.kept.iter_mut().filter(|it| it.baton.cell == cell) {
            let old = Bug::RollCallCountsOldVoters.is_planted().then(|| baton.rules.clone());
            baton.rules.adopt_if_newer(&answer.rules);
            if let Some(old) = old {
                baton.rules.voter_sets = old.voter_sets;
            }
        }
        Some(())
    }

    fn count_founder(
        &mut self,
        launch: &Peer,
        answer: &EnclaveSigned<FounderAnswer>,
    ) -> Option<()> {
        let &OpenRoll { cell, nonce, .. } = self.roll_of(launch)?;
        let token = answer.token.verify_node(&self.origin).ok()?;
        let is_fresh = answer.statement.verify(token.key.signing).ok()?.nonce == nonce;
        let Peer { member, machine, .. } = Peer::new(&token);
        let rules = &self.kept_for(cell).next()?.baton.rules;
        if !is_fresh || !rules.votes_on(member, MachineTag::new(machine)) {
            return None;
        }
        self.rolls.get_mut(&launch.member)?.answers.insert(member, Presence::Waiting);
        Some(())
    }

    fn tally_for(&self, launch: &Peer) -> FromKeeper {
        self.tally(launch).map_or(FromKeeper::NoBaton, |it| FromKeeper::Tally(Box::new(it)))
    }

    fn tally(&self, launch: &Peer) -> Option<RollTally> {
        let roll = self.roll_of(launch)?;
        let rules = &self.kept_for(roll.cell).next()?.baton.rules;
        let mut answers = roll.answers.clone();
        answers.extend(self.kept_for(roll.cell).map(|it| (it.baton.member, Presence::Parked)));
        let has_majority = rules.has_majority(|voter| answers.contains_key(&voter));
        let judge = |baton: &Baton| {
            check_launch(rules, launch)?;
            // The cell judges a member by what it recorded at its admission.
            let goes_down = launch.security_version < baton.security_version
                || launch.signer_serial < baton.signer_serial;
            if goes_down && !Bug::LaunchMayGoDown.is_planted() {
                Err(BatonRefused::BelowParkedLaunch)
            } else if roll.level < rules.level {
                Err(BatonRefused::ReleaseTooOld)
            } else if !has_majority && !Bug::NoRollCall.is_planted() {
                Err(BatonRefused::NoMajority)
            } else {
                Ok(())
            }
        };
        let batons = self.kept_for(roll.cell).map(|it| (it.parked(), judge(&it.baton))).collect();
        let (number, nonce) = (roll.number, roll.nonce);
        Some(RollTally { number, nonce, rules: rules.clone(), answers, batons })
    }

    fn give(&mut self, launch: &Peer, link: &mut LinkMemory, parked: Parked) -> Option<Box<Baton>> {
        if !self.tally(launch)?.batons.contains(&(parked, Ok(()))) {
            return None;
        }
        let kept = self.kept.extract_if(.., |it| it.parked() == parked).next()?;
        if Bug::KeeperReleasesTwice.is_planted() {
            self.kept.push(kept.clone());
        }
        if Bug::KeeperKeepsTheEnd.is_planted() {
            self.ended.push(kept.clone().into_end_file());
        }
        self.rolls.remove(&launch.member);
        Some(link.given.insert(kept).baton.clone())
    }
}
