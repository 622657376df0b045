//! The links of a volume's launches: its owner, its boots and its standbys.

use super::Replica;
use super::heads::FreshReading;
use super::looks::FreshLook;
use super::vacancy::{OwnerSigns, Watcher};
use crate::LinkNumber;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{FromStore, GroupNews, LargerSpace, LinkRefusal, Shortfall, ToStore};
use tallyguard_layout::{FileKind, Needs, counter_of};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Digest, OwnerId, PublicKey};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::WINDOW;

/// How long the files of a state that a launch has asked about outlast its last read.
const PIN_PATIENCE: Duration = Duration::from_secs(10);
/// A host that loses power ends no link. This is long enough for any pause in a well owner's beats.
const SIGNS_OF_LIFE: Duration = Duration::from_secs(15);
/// One machine cannot crowd out the launches of another.
const MAX_LINKS_OF_A_MACHINE: usize = 32;

#[derive(Debug)]
pub(super) struct LinkedLaunch {
    pub launch: OwnerId,
    pub machine: PublicKey,
    pub manifest: Arc<CopiedVolume>,
    claim: Option<StatedClaim>,
    question: Option<BootQuestion>,
    /// From its question until its claim, the reading after that question, and what it was last told of its group.
    pub news: Option<(FreshReading, Option<GroupNews>)>,
    /// The files that it may be reading, and when they may go.
    pub pin: Option<(Needs, Duration)>,
    pub watch: Option<Watcher>,
    /// It knows that this store is one of its homes, or has been told that it stands in.
    pub knows_the_holder: bool,
    pub untaken: usize,
    heard_at: Duration,
}

#[derive(Debug, Clone, Copy)]
struct StatedClaim {
    epoch: u64,
    /// The reading that will show whether it is true, unless an earlier one does.
    awaits: Option<FreshReading>,
    /// The last ack that it has told of meanwhile.
    acked: Option<Digest>,
    /// What it was last told of whether the store is a holder.
    told: Option<bool>,
}

#[derive(Debug, Clone, Copy)]
struct BootQuestion {
    head: Digest,
    reading: FreshReading,
    look: FreshLook,
    told: Option<Shortfall>,
}

impl LinkedLaunch {
    pub fn is_owner(&self) -> bool {
        self.claim.is_some_and(|it| it.awaits.is_none())
    }

    pub fn is_a_live_owner(&self, now: Duration) -> bool {
        self.is_owner() && now < self.heard_at + SIGNS_OF_LIFE
    }

    pub fn may_append(&self) -> bool {
        self.is_owner() || Bug::StoreTakesAnyLaunchsAppends.is_planted()
    }

    pub fn is_waiting(&self) -> bool {
        self.question.is_some() || self.has_an_open_claim()
    }

    pub fn has_an_open_claim(&self) -> bool {
        self.claim.is_some_and(|it| it.awaits.is_some())
    }

    pub fn watches(&self) -> bool {
        self.watch.is_some()
    }
}

impl Replica {
    pub fn link(
        &mut self,
        link: LinkNumber,
        launch: OwnerId,
        machine: PublicKey,
        manifest: Arc<CopiedVolume>,
        around: &mut Surroundings,
    ) {
        // The oldest goes, since it may be a dead launch's whose end never arrived.
        let of_machine = || self.launches.iter().filter(|it| it.1.machine == machine);
        if of_machine().count() >= MAX_LINKS_OF_A_MACHINE
            && let Some((&oldest, _)) = of_machine().min_by_key(|it| (it.1.is_owner(), it.0))
        {
            self.refuse(oldest, LinkRefusal::BadRequest, around);
        }
        self.trial = None;
        let (claim, question, pin, watch) = (None, None, None, None);
        let knows_the_holder = manifest.homes().contains(&around.settings.machine);
        let linked = LinkedLaunch {
            launch,
            machine,
            manifest,
            claim,
            question,
            news: None,
            pin,
            watch,
            knows_the_holder,
            untaken: 0,
            heard_at: around.now,
        };
        self.launches.insert(link, linked);
    }

    pub fn unlink(&mut self, link: LinkNumber) {
        self.launches.remove(&link);
        self.inflows.values_mut().for_each(|inflow| inflow.forget(link));
        self.owed.retain(|it| it.0 != link);
    }

    pub(super) fn refuse(&mut self, link: LinkNumber, why: LinkRefusal, around: &mut Surroundings) {
        self.unlink(link);
        around.refuse(link, why);
    }

    pub(super) fn refuse_all(&mut self, why: LinkRefusal, around: &mut Surroundings) {
        while let Some(&link) = self.launches.keys().next() {
            self.refuse(link, why, around);
        }
        self.signs.excuse(around.now);
    }

    pub fn refuse_revoked_launches(&mut self, around: &mut Surroundings) {
        while let Some((&link, _)) = self.launches.iter().find(|it| around.is_revoked(it.1.machine))
        {
            self.refuse(link, LinkRefusal::NotOwner, around);
        }
    }

    /// Keeps a launch's pins while it reads, on whichever of its links.
    pub fn note_read(&mut self, link: LinkNumber, now: Duration) {
        let launch = self.launches.get(&link).map(|it| it.launch);
        let links = self.launches.values_mut().filter(|it| Some(it.launch) == launch);
        links.filter_map(|it| it.pin.as_mut()).for_each(|pin| pin.1 = now + PIN_PATIENCE);
    }

    pub fn request(&mut self, link: LinkNumber, message: ToStore, around: &mut Surroundings) {
        if let Err(why) = self.try_request(link, message, around) {
            self.refuse(link, why, around);
        }
    }

    fn try_request(
        &mut self,
        link: LinkNumber,
        message: ToStore,
        around: &mut Surroundings,
    ) -> Result<(), LinkRefusal> {
        let is_idle_spare = self.is_idle_spare();
        let Some(caller) = self.launches.get_mut(&link) else { return Ok(()) };
        // A manifest that pins another cell may be the only way to the head.
        let can_wait = is_idle_spare && caller.manifest.cell() == self.manifests.latest().cell();
        let now = around.now;
        caller.heard_at = now;
        match (message, caller.claim) {
            (ToStore::Append(piece), Some(claim)) if self.owed.len() <= 2 * WINDOW as usize => {
                self.take_ack(link, piece.acked);
                self.take_piece(link, claim.epoch, piece)?;
            }
            (ToStore::Beat { acked }, Some(_)) => {
                if self.take_ack(link, acked) {
                    self.signs = OwnerSigns::Heard(now);
                    self.heads.hear_beat(now);
                }
            }
            (ToStore::Waiting, Some(claim)) => {
                if claim.awaits.is_none() {
                    self.signs.hear_waiting(now);
                }
            }
            (ToStore::Leaving { acked }, Some(_)) => {
                if self.take_ack(link, acked) {
                    self.signs = OwnerSigns::Vacant;
                }
            }
            (ToStore::Ask { head }, None) => {
                let reading = self.heads.want_unless(can_wait, &caller.manifest);
                let look = self.looks.want();
                caller.watch.iter_mut().for_each(|it| it.note_boot(now));
                caller.question = Some(BootQuestion { head, reading, look, told: None });
                caller.news = Some((reading, None));
                caller.pin = self.files.find(head).map(|needs| (needs, now + PIN_PATIENCE));
                let space = self.manifests.latest().space();
                if space > caller.manifest.space() {
                    around.send(link, FromStore::Superseded(LargerSpace(space).encode()));
                }
                self.mending.hurry();
                self.tell_group_news(around);
            }
            (ToStore::Claimed { epoch }, None) => {
                let named = self.heads.trusted().map(|it| (it.epoch, it.owner));
                let is_named = named == Some((epoch, Some(caller.launch)));
                let awaits =
                    (!is_named).then(|| self.heads.want_unless(can_wait, &caller.manifest));
                caller.claim = Some(StatedClaim { epoch, awaits, acked: None, told: None });
                (caller.question, caller.watch, caller.knows_the_holder) = (None, None, true);
                caller.news = None;
                let launch = caller.launch;
                self.launches
                    .values_mut()
                    .filter(|it| it.launch == launch)
                    .for_each(|it| it.pin = None);
                self.mending.hurry();
            }
            (ToStore::Claimed { epoch }, Some(claim)) if epoch == claim.epoch => {}
            (ToStore::Substitute, _) => self.answer_call(link, around)?,
            (ToStore::Watch { volume, epoch }, _) if volume == self.id => {
                caller.watch.get_or_insert_default().ask_again();
                if self.heads.known.is_none_or(|it| it.epoch < epoch) {
                    self.heads.want(&caller.manifest);
                }
            }
            _ => return Err(LinkRefusal::BadRequest),
        }
        Ok(())
    }

    /// It says whether the launch is the owner.
    fn take_ack(&mut self, link: LinkNumber, acked: Option<Digest>) -> bool {
        let Some(claim) = self.launches.get_mut(&link).and_then(|it| it.claim.as_mut()) else {
            return false;
        };
        claim.acked = acked.or(claim.acked);
        if claim.awaits.is_none() {
            self.heads.take_ack(acked);
        }
        claim.awaits.is_none()
    }

    /// After each reading, takes the launch that it names for the owner, and no other.
    pub(super) fn judge_claims(&mut self, around: &mut Surroundings) {
        let named = self.heads.trusted().map(|it| (it.epoch, it.owner));
        let why = if self.heads.is_frozen { LinkRefusal::Frozen } else { LinkRefusal::NotOwner };
        let mut refused = Vec::new();
        for (&link, caller) in &mut self.launches {
            let Some(claim) = &mut caller.claim else { continue };
            if named == Some((claim.epoch, Some(caller.launch))) {
                claim.awaits = None;
                self.heads.take_ack(claim.acked);
            } else if claim.awaits.is_none_or(|it| self.heads.has(it)) {
                refused.push(link);
            }
        }
        refused.into_iter().for_each(|link| self.refuse(link, why, around));
    }

    /// Says `Keeps` to the owner's links, before anything answers their appends.
    pub(super) fn greet_owner(&mut self, around: &mut Surroundings) {
        let (is_holder, mut manifest) = (self.is_holder(), None);
        let wants_beats = !is_holder && self.launches.values().any(LinkedLaunch::watches);
        for (&link, caller) in &mut self.launches {
            if let Some(claim) = &mut caller.claim
                && claim.awaits.is_none()
                && claim.told.replace(is_holder) != Some(is_holder)
            {
                around.send(link, FromStore::Keeps { is_holder });
                if wants_beats && !matches!(self.signs, OwnerSigns::Heard(_)) {
                    around.send(link, FromStore::Missed);
                }
                manifest = Some(caller.manifest.clone());
            }
        }
        if let Some(manifest) = manifest {
            // Signing overfills no group, and an older key's room is reserved only now.
            _ = self.admit(&manifest, true, around);
        }
    }

    /// Gives the owner each receipt that the store now can.
    pub(super) fn pay_owner(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        let (mut owed, acked) =
            (std::mem::take(&mut self.owed), self.heads.digest().map_or(0, counter_of));
        owed.retain(|&(link, listed)| {
            let (file, hash, digest) = (listed.file, listed.hash, Digest(listed.hash.0));
            if file.kind != FileKind::Log {
                let is_held = self.files.holds(listed);
                if is_held {
                    around.send(link, FromStore::Filed { file, hash });
                }
                return !is_held && !self.is_dead(file);
            }
            let is_whole = self.files.whole(digest).is_some();
            // A store that lags is never whole at the latest ack, but is at earlier ones.
            if is_whole && counter_of(digest) <= acked {
                self.whole_at = Some((counter_of(digest), around.now));
            }
            let is_given = is_whole && self.is_seconded(link, digest, around, wake);
            if is_given {
                around.totals.receipts += 1;
                around.send(link, FromStore::Receipt { digest, log: None });
            }
            !is_given && counter_of(digest) >= acked
        });
        self.owed = owed;
    }

    /// Such a launch could claim nothing, and would take a dropped store's old copy for an attack.
    pub(super) fn refuse_earlier_groups(&mut self, around: &mut Surroundings) {
        // A frozen store has more to say.
        let settled = self.heads.trusted().and(self.manifests.settled);
        let is_outdated = |it: &LinkedLaunch| {
            (it.question.is_some() || it.watches())
                && !it.manifest.signed_group().may_replace(settled)
                && !Bug::OlderGroupMayClaim.is_planted()
        };
        while let Some((&link, _)) = self.launches.iter().find(|it| is_outdated(it.1)) {
            self.refuse(link, LinkRefusal::GroupIsReplaced, around);
        }
    }

    pub(super) fn answer_boots(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        self.tell_group_news(around);
        // No head could change the answer of a spare that has no files.
        let is_ready = |it: &BootQuestion| {
            (self.heads.has(it.reading) || self.is_empty_spare()) && self.looks.has(it.look)
        };
        let ready = self
            .launches
            .iter()
            .filter_map(|(link, it)| Some((*link, it.question.filter(is_ready)?)));
        for (link, question) in Vec::from_iter(ready) {
            let digest = question.head;
            // Any empty disk could vouch for an empty volume, so only those that would have the evidence may.
            let verdict =
                match digest == Digest::EMPTY && !self.manifests.is_home(around.settings.machine) {
                    true => Err(self.trouble().unwrap_or(Shortfall::Spare)),
                    false => self.verdict_on(digest),
                };
            let verdict = verdict.and_then(|needs| {
                self.is_seconded(link, digest, around, wake)
                    .then_some(needs)
                    .ok_or(Shortfall::Mending)
            });
            let caller = self.launches.get_mut(&link).expect("it was just seen");
            match verdict {
                Ok(needs) => {
                    around.totals.receipts += 1;
                    around.send(link, FromStore::Receipt { digest, log: needs.log });
                    (caller.question, caller.pin) =
                        (None, Some((needs, around.now + PIN_PATIENCE)));
                    wake.is_due(around.now + PIN_PATIENCE);
                }
                Err(why) if question.told != Some(why) => {
                    caller.question = Some(BootQuestion { told: Some(why), ..question });
                    self.show_proof(link, digest, around);
                    around.send(link, FromStore::Lacks { digest, why });
                }
                Err(_) => {}
            }
        }
    }

    fn is_empty_spare(&self) -> bool {
        self.reserved.is_none() && self.files.len() == 0
    }

    /// Nothing rests on what it knows of the head, so it need not follow each change of owner.
    pub(super) fn is_idle_spare(&self) -> bool {
        self.is_empty_spare() && !self.launches.values().any(LinkedLaunch::watches)
    }
}
