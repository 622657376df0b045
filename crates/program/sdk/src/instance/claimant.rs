//! Winning a volume: ask for the head, let the storage be checked against it, and claim.
//!
//! Storage that cannot show the head never claims, so it cannot disturb the live owner.
//!
//! | Stage | It waits for | And then |
//! |---|---|---|
//! | `Asking` with `Head` | The record | `Heard`, or `Verified` if a verification lacked only this answer |
//! | `Heard` | The check to begin | `Checking` |
//! | `Checking` | The check of the storage against the head | `Asking` with `Claim`, or `Verified` for a verification. A refusal starts again. |
//! | `Asking` with `Head`, after a trial | The record | `Asking` with `Claim` if that is unchanged, and otherwise it starts again. |
//! | `Asking` with `Claim` | The record | The boot ends if this launch is the owner, and otherwise starts again. |
//! | `Asking` with `Fence` | The record | `Heard`, or `Asking` with `Head` if a rival has claimed |
//! | `Resting` | Its ticks to pass, or a promotion | `Asking` with `Head` |
//! | `Dormant` | A promotion. Only a standby with copies waits so, and holds no state. | `Asking` with `Head` |
//! | `Verified` | Nothing | The verification has ended. |
//!
//! To start again is to ask for the head, or to send `Fence` if a busy owner keeps outrunning the
//! boot. A refusal is final once another attempt finds the same files or the same head. A standby
//! that may not take the volume yet goes from each check to `Resting`. So does a promoted one whose
//! disk lacks the head that it has fenced, until its timeout.

use super::channel::{Heard, MeshChannel, too_low};
use super::standby::StandbyRole;
use super::takeover::{FenceGrounds, Takeover};
use super::{Launch, Outputs, Purpose};
use crate::disk::{ContestedHead, News};
use crate::{Code, Error, Stall, StandbyState, TICK};
use tallyguard_layout::Witness;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Command, Record};

/// How often a boot starts again because another instance changed the volume under it.
const MAX_ATTEMPTS: u32 = 16;
/// A check that finds no more new bytes than this takes a few milliseconds at most.
const CAUGHT_UP_BYTES: usize = 64 << 10;

enum ClaimStage {
    /// Only an answer to request `since`, or a later one, will do. None until it is asked.
    Asking {
        command: Command,
        since: Option<u64>,
        /// A claim names no counter, and so would win against the owner's pulses.
        ends_a_trial: bool,
    },
    Heard,
    Resting {
        ticks: u32,
    },
    Dormant,
    Checking,
    Verified,
}

pub(crate) struct Claimant {
    purpose: Purpose,
    has_copies: bool,
    stage: ClaimStage,
    head: Record,
    /// What every check so far has found the storage to prove.
    pub witness: Witness,
    takeover: Takeover,
    standby: Option<StandbyRole>,
    /// How much the last check had to catch up on.
    new_bytes: usize,
    /// That was much, but less than the time before. So a later fence stops the volume for less long.
    is_gaining: bool,
    attempts: u32,
    /// Ticks in which the storage did nothing. A large volume on a slow disk must still boot.
    idle_ticks: u64,
    has_heard: bool,
    /// How many of those have passed since the mesh last answered.
    silent_ticks: u64,
    /// How many have passed since the storage last answered a check. Its next answer excuses them.
    storage_ticks: u64,
    timeout_ticks: u64,
    /// It has lost a claim, or found its storage past the head.
    has_lost: bool,
    storage_worked: bool,
    has_listed: bool,
    /// The listing was the same before the head was asked for as after.
    files_steady: bool,
    /// Why the last attempt failed. An owner may have changed the files or the head under it, so it
    /// stands only once another look shows that this was not the cause.
    refusal: Option<Error>,
    /// A verification that succeeds if the next head has all the acks that the storage proves.
    provisional: Option<Record>,
    /// A recovery has replaced the cell that gave the head, so no claim may rest on its check.
    is_outdated: bool,
    /// This check has waited for a trial of the head's owner.
    has_held_a_trial: bool,
    /// The head that the stores were last found to lack.
    lacked: Option<Record>,
    /// The epoch at which it has become dormant, until the disk has been told.
    untold_dormancy: Option<u64>,
    told_challenge: Option<ContestedHead>,
}

impl Claimant {
    pub(super) fn new(&Launch { purpose, group, .. }: &Launch, timeout_ticks: u64) -> Self {
        let has_copies = group.is_some();
        Self {
            purpose,
            has_copies,
            stage: ClaimStage::Asking { command: Command::Head, since: None, ends_a_trial: false },
            head: Record::UNBORN,
            witness: Witness::default(),
            takeover: Takeover::new(has_copies.then_some(FenceGrounds::Receipts)),
            standby: (purpose == Purpose::Standby).then(|| StandbyRole::new(has_copies)),
            new_bytes: usize::MAX,
            is_gaining: false,
            attempts: 1,
            idle_ticks: 0,
            has_heard: false,
            silent_ticks: 0,
            storage_ticks: 0,
            timeout_ticks,
            has_lost: false,
            storage_worked: false,
            has_listed: false,
            files_steady: false,
            refusal: None,
            provisional: None,
            lacked: None,
            is_outdated: false,
            has_held_a_trial: false,
            untold_dormancy: None,
            told_challenge: None,
        }
    }

    /// What a standby with copies has yet to tell its disk.
    pub(super) fn next_news(&mut self) -> Option<News> {
        if let Some(epoch) = self.untold_dormancy.take() {
            return Some(News::StandsBy { epoch });
        }
        let timeout = TICK * self.timeout_ticks.try_into().unwrap_or(u32::MAX);
        let challenge = self.standby.as_ref()?.challenge(&self.head, timeout);
        (std::mem::replace(&mut self.told_challenge, challenge) != challenge)
            .then_some(News::Challenges(challenge))
    }

    /// Whether a head has been read that the storage has not been checked against.
    pub fn has_new_head(&self) -> bool {
        matches!(self.stage, ClaimStage::Heard)
    }

    pub fn is_checking(&self) -> bool {
        matches!(self.stage, ClaimStage::Checking)
    }

    /// Whether it is a standby between two looks.
    pub(super) fn stands_by(&self) -> bool {
        self.is_resting() && !self.may_take()
    }

    fn is_resting(&self) -> bool {
        matches!(self.stage, ClaimStage::Resting { .. })
    }

    pub(super) fn is_dormant(&self) -> bool {
        matches!(self.stage, ClaimStage::Dormant)
    }

    /// Call it during a check, if the head's owner writes to the very directory that is being checked.
    pub fn note_owners_directory(&mut self) {
        self.takeover.note_neighbour(self.head.epoch);
    }

    /// Gives each new head once. Answer with [`Self::note_listing`], and then [`Self::judge`].
    pub fn begin_check(&mut self) -> Option<Record> {
        self.has_new_head().then(|| {
            (self.stage, self.has_held_a_trial) = (ClaimStage::Checking, false);
            self.head
        })
    }

    pub fn note_progress(&mut self) {
        self.storage_worked = true;
        let excused = std::mem::take(&mut self.storage_ticks);
        self.idle_ticks = self.idle_ticks.saturating_sub(excused);
        self.silent_ticks = self.silent_ticks.saturating_sub(excused);
    }

    /// Call it before [`Self::judge`], if the storage keeps what it has verified.
    pub(super) fn note_catch_up(&mut self, new_bytes: usize) {
        let before = std::mem::replace(&mut self.new_bytes, new_bytes);
        self.is_gaining = (CAUGHT_UP_BYTES..before - before / 8).contains(&new_bytes);
        self.standby.iter_mut().for_each(|it| it.note_catch_up(new_bytes));
    }

    /// A disk that lacked the head keeps its whole rest, in which a copy may catch up.
    pub(super) fn keep_up(&mut self) {
        let is_hurried = self.standby.as_ref().is_some_and(StandbyRole::is_hurried);
        let had_the_head = self.refusal.as_ref().is_none_or(|it| it.code() == Code::MeshBehind);
        if is_hurried && had_the_head && self.is_resting() {
            self.ask(Command::Head);
        }
    }

    /// What a standby saw before its promotion does not count towards a fence.
    pub(super) fn promote(&mut self, epoch: u64) {
        if self.standby.as_mut().is_some_and(|it| it.promote(epoch)) {
            self.begin_a_takeover();
        }
    }

    /// With None the owner is back, though a claim that has been sent may still land.
    pub(super) fn note_vacancy(&mut self, epoch: Option<u64>) {
        let Some(standby) = &mut self.standby else { return };
        if std::mem::replace(&mut standby.vacancy, epoch) != epoch && epoch.is_some() {
            self.begin_a_takeover();
        }
    }

    fn begin_a_takeover(&mut self) {
        let grounds =
            if self.has_copies { FenceGrounds::Receipts } else { FenceGrounds::Promotion };
        (self.takeover, self.attempts) = (Takeover::new(Some(grounds)), 1);
        if self.is_resting() || self.is_dormant() {
            self.ask(Command::Head);
        }
    }

    /// Call it during a check that has met the group of the head, which this launch's may follow.
    pub(super) fn note_heads_group(&mut self, is_its_own: bool) {
        self.standby.iter_mut().for_each(|it| it.has_a_later_group = !is_its_own);
    }

    /// Only a standby goes on with the successor, and only while it has asked for no change.
    pub(super) fn follow_recovery(&mut self) -> Result<(), Error> {
        let has_acted =
            matches!(self.stage, ClaimStage::Asking { command, .. } if command.may_change_record());
        let standby = self.standby.as_mut().filter(|_| !has_acted).ok_or(Error::Recovered)?;
        standby.note_recovery();
        self.is_outdated = true;
        if !self.is_checking() {
            self.ask(Command::Head);
        }
        Ok(())
    }

    pub(super) fn look_if_dormant(&mut self) {
        if self.is_dormant() {
            self.ask(Command::Head);
        }
    }

    pub(super) fn standby_state(&self) -> StandbyState {
        let follows = self.standby.as_ref().and_then(|it| it.follows);
        follows.map_or(StandbyState::Loading, |Record { epoch, owner, .. }| {
            StandbyState::Following { epoch, owner }
        })
    }

    fn may_take(&self) -> bool {
        self.standby.as_ref().is_none_or(|it| it.may_take(&self.head))
    }

    fn may_fence(&self) -> bool {
        self.purpose != Purpose::Verify
            && self.may_take()
            && self.standby.as_ref().is_none_or(|it| it.may_fence(&self.head))
    }

    /// Whether this check is likely to end in a claim, with nobody served until then.
    pub(super) fn is_awaited(&self) -> bool {
        self.may_take() && self.witness.check(&self.head).is_ok() && !self.is_outrun()
    }

    fn ask(&mut self, command: Command) {
        self.stage = ClaimStage::Asking { command, since: None, ends_a_trial: false };
    }

    /// Fails with the last attempt's refusal if the storage lists the same files as it did then.
    pub fn note_listing(&mut self, is_unchanged: bool) -> Result<(), Error> {
        self.files_steady = std::mem::replace(&mut self.has_listed, true) && is_unchanged;
        let is_final = self.files_steady && !self.takeover.awaits_its_disk(self.timeout_ticks);
        self.refusal.take().filter(|_| is_final).map_or(Ok(()), Err)
    }

    /// Whether a claim on this head is all but sure to lose, so that its check can only earn a fence.
    pub fn is_outrun(&self) -> bool {
        self.takeover.is_outrun() && (!self.has_copies || self.may_fence())
    }

    /// Ends a check. Returns whether to sync what was checked, and then call [`Self::claim`].
    ///
    /// `is_whole` says that it verified a whole state, at the head or past it. No other check may lead
    /// to a fence, since the part that it did not read may be damaged.
    pub fn judge(&mut self, checked: Result<(), Error>, is_whole: bool) -> Result<bool, Error> {
        let refused = checked.as_ref().err().map(Error::code);
        self.takeover.note_disk(&self.head, self.witness.sealed, is_whole);
        if let Some(standby) = self.standby.as_mut().filter(|_| is_whole && !self.is_gaining) {
            standby.follows = Some(self.head);
        }
        // Another history says nothing about what this mesh has acked.
        let ahead = self
            .witness
            .check(&self.head)
            .err()
            .map(Error::from)
            .filter(|_| refused != Some(Code::Forked));
        self.has_lost |= ahead.is_some();
        if checked.is_ok() && self.purpose == Purpose::Verify {
            self.provisional = Some(self.head);
        }
        match (ahead.or(checked.err()), self.purpose) {
            (Some(refusal), _) => self.start_again(Some(refusal))?,
            (None, Purpose::Verify) => self.stage = ClaimStage::Verified,
            (None, _) if self.is_outrun() || !self.may_take() => self.start_again(None)?,
            (None, _) => return Ok(true),
        }
        Ok(false)
    }

    /// Ends a check whose head the stores cannot show. An alarm stands once they lack one head twice, since
    /// an owner may have moved on under the first look.
    pub(super) fn note_lack(&mut self, why: Error) -> Result<(), Error> {
        let lacked = (why.code() != Code::Unavailable).then_some(self.head);
        if std::mem::replace(&mut self.lacked, lacked) == Some(self.head) && lacked.is_some() {
            return Err(why);
        }
        self.takeover.forget_the_look();
        self.start_again(None)
    }

    pub(super) fn note_trial(&mut self) {
        self.has_held_a_trial = !Bug::StandbyIgnoresPulses.is_planted();
    }

    pub fn claim(&mut self) {
        if std::mem::take(&mut self.has_held_a_trial) && !self.is_outdated && !self.may_fence() {
            self.stage =
                ClaimStage::Asking { command: Command::Head, since: None, ends_a_trial: true };
            return;
        }
        let Record { epoch, digest, .. } = self.head;
        self.ask(if self.is_outdated { Command::Head } else { Command::Claim { epoch, digest } });
    }

    /// In place of [`Self::claim`], if the storage changed while it was checked.
    pub fn check_again(&mut self) -> Result<(), Error> {
        self.start_again(None)
    }

    /// The head, once a verification has ended well.
    pub(super) fn verified(&self) -> Option<Record> {
        self.provisional.filter(|_| matches!(self.stage, ClaimStage::Verified))
    }

    pub(super) fn send(&mut self, channel: &mut MeshChannel, out: &mut Outputs) {
        if let ClaimStage::Asking { command, since, .. } = &mut self.stage {
            let is_news = *since.get_or_insert(channel.next_serial()) == channel.next_serial();
            channel.ask(*command, is_news, out);
        }
    }

    pub(super) fn tick(&mut self, stall: Stall) -> Result<(), Error> {
        if self.is_resting() {
            self.takeover.note_rest();
        }
        match &mut self.stage {
            ClaimStage::Resting { ticks: ..=1 } => self.ask(Command::Head),
            ClaimStage::Resting { ticks } => *ticks -= 1,
            _ => {}
        }
        if let Some(standby) = self.standby.as_mut().filter(|it| it.has_heard) {
            standby.tick();
            return Ok(());
        }
        let idle = u64::from(!std::mem::take(&mut self.storage_worked));
        if self.is_checking() {
            self.storage_ticks += idle;
        }
        self.idle_ticks += idle;
        self.silent_ticks += idle;
        if self.idle_ticks < self.timeout_ticks.max(1) {
            return Ok(());
        }
        // The time went on rounds that the mesh answered.
        let is_contested = (self.has_lost || self.takeover.head_has_moved)
            && stall == Stall::Timeout
            && self.silent_ticks <= self.idle_ticks / 2;
        Err(Error::Unavailable(match () {
            _ if self.has_copies && self.storage_ticks > self.idle_ticks / 2 => Stall::TooFewStores,
            _ if is_contested => Stall::Contested,
            _ if self.storage_ticks > self.idle_ticks / 2 => Stall::DiskStalled,
            _ => stall,
        }))
    }

    /// Returns the record once it shows that this launch has won its claim.
    pub(super) fn hear(
        &mut self,
        heard: Heard,
        channel: &MeshChannel,
    ) -> Result<Option<Record>, Error> {
        let (command, ends_a_trial) = match self.stage {
            ClaimStage::Asking { command, since: Some(since), ends_a_trial }
                if heard.serial >= since =>
            {
                (command, ends_a_trial)
            }
            _ => return Ok(None),
        };
        let record = heard.record?;
        // The claim takes commits of its own, so it gets a whole timeout too.
        if !std::mem::replace(&mut self.has_heard, true) {
            self.idle_ticks = 0;
        }
        self.silent_ticks = 0;
        if matches!(command, Command::Fence { .. }) && record.owner.is_some() {
            // A rival has claimed first. Its acked writes need not be in the answer to a fence.
            self.ask(Command::Head);
        } else if ends_a_trial && record == self.head && self.may_take() {
            self.claim();
        } else if ends_a_trial {
            self.start_again(None)?;
        } else if !matches!(command, Command::Claim { .. }) {
            self.take_head(record, channel)?;
        } else if !channel.owns(&record) {
            self.has_lost = true;
            // A boot has one fence, which would be spent in vain on the last epoch.
            if self.has_copies && record.epoch != self.head.epoch {
                self.takeover.forget_the_look();
            }
            self.start_again(None)?;
        } else if (record.digest, record.counter) == (self.head.digest, record.epoch) {
            return Ok(Some(record));
        } else {
            return Err(Error::launch_reused());
        }
        Ok(None)
    }

    fn take_head(&mut self, head: Record, channel: &MeshChannel) -> Result<(), Error> {
        if channel.owns(&head) {
            return Err(Error::launch_reused());
        }
        if channel.sender().is_some_and(|me| me.security_version < head.security_version) {
            return Err(too_low(head.security_version));
        }
        // This head is newer than all that the storage showed, so no live owner explains a gap now.
        if self.refusal.take_if(|refusal| refusal.code() == Code::MeshBehind).is_some() {
            self.witness.check(&head)?;
        }
        self.is_outdated = false;
        if self.standby.as_mut().is_some_and(|it| it.note_head(&head, self.timeout_ticks)) {
            self.promote(head.epoch);
        }
        if let Some(standby) = self.standby.as_mut().filter(|_| self.has_copies) {
            standby.follows = Some(head);
            if standby.awaits_the_end_of(&head) {
                (self.head, self.refusal) = (head, None);
                (self.stage, self.untold_dormancy) = (ClaimStage::Dormant, Some(head.epoch));
                return Ok(());
            }
        }
        self.takeover.note_head(&head);
        let moved = (head.digest, head.epoch == 0) != (self.head.digest, self.head.epoch == 0);
        self.head = head;
        if moved && !self.files_steady {
            self.refusal = None;
        }
        self.stage = match self.provisional {
            Some(_) => ClaimStage::Verified,
            None => ClaimStage::Heard,
        };
        Ok(())
    }

    fn start_again(&mut self, refusal: Option<Error>) -> Result<(), Error> {
        self.refusal = refusal;
        if let Some(standby) = self.standby.as_mut().filter(|it| !it.may_take(&self.head)) {
            // The disk has lost a head that it had. That head's owner may yet heal it.
            let may_heal = standby.follows == Some(self.head) && self.head.owner.is_some();
            self.refusal.take_if(|it| may_heal && it.code() != Code::MeshBehind);
            let ticks = standby.next_rest(self.new_bytes > CAUGHT_UP_BYTES);
            self.stage = ClaimStage::Resting { ticks };
            return Ok(());
        }
        if self.refusal.is_some() && self.takeover.awaits_its_disk(self.timeout_ticks) {
            self.stage = ClaimStage::Resting { ticks: 1 };
            return Ok(());
        }
        let seeks = self.may_fence();
        if seeks && !self.is_outdated && !self.is_gaining && self.takeover.decide_to_fence() {
            // Having stopped the owner, this boot must not give up for what that has cost it.
            self.attempts = self.attempts.min(MAX_ATTEMPTS / 2);
            self.idle_ticks = 0;
            self.standby.iter_mut().for_each(|it| it.note_own_fence(self.head.epoch));
            self.ask(Command::Fence { epoch: self.head.epoch });
            return Ok(());
        }
        self.attempts += u32::from(!(self.is_gaining || seeks && self.takeover.has_kept_up()));
        match self.standby.as_mut().filter(|_| self.has_copies) {
            _ if self.attempts <= MAX_ATTEMPTS => self.ask(Command::Head),
            // An owner may keep its place for as long as a partition lasts.
            Some(standby) => self.stage = ClaimStage::Resting { ticks: standby.next_rest(false) },
            None => return Err(Error::Unavailable(Stall::Contested)),
        }
        Ok(())
    }
}
