//! One volume in one store.
//!
//! An input only changes what the store knows. [`Replica::advance`] then does whatever that calls for. If the
//! disk fails or has lost files, the store ends the volume's links and opens it afresh, as after a restart.

mod chores;
mod fetch;
mod files;
mod heads;
mod inflow;
mod lateness;
mod launches;
mod leaving;
mod log_index;
mod looks;
mod pins;
mod proofs;
mod race;
mod scrub;
mod seconds;
mod shown_files;
mod sweep;
mod touches;
mod transfer;
mod trial;
mod vacancy;

use crate::interface::{DiskTask, JobPurpose};
use crate::manifests::KnownManifests;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use crate::{LinkNumber, ShelfOp, ShelfReply, VolumeOp};
use bytes::Bytes;
use chores::{MendingRounds, VolumeChore};
use fetch::Fetches;
use files::Holdings;
use heads::HeadWatch;
use inflow::Inflow;
use lateness::Lateness;
use launches::LinkedLaunch;
use leaving::Departure;
use looks::{DirectoryLooks, ToolQuestion};
use proofs::LossProofs;
use scrub::Scrub;
use seconds::Seconds;
use shown_files::ShownFiles;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use sweep::RecordHorizon;
use tallyguard_copies::{CopyStatus, FromStore, LinkRefusal, Shortfall};
use tallyguard_layout::{FileName, Listed, Needs, counter_of};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::head_reader::ReadHead;
use tallyguard_protocol::ids::{Digest, PublicKey, VolumeId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;
use touches::TouchedLogs;
use trial::VolumeTrial;
use vacancy::OwnerSigns;

/// A copy that was whole this recently is only moments behind a busy owner.
const MOMENTS: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Replica {
    id: VolumeId,
    pub manifests: KnownManifests,
    is_label_old: bool,
    is_labelling: bool,
    /// The most space that a believed manifest gives it.
    granted: u64,
    trial: Option<VolumeTrial>,
    /// The quota that is set aside for it. None for a spare that does not stand in.
    reserved: Option<u64>,
    stage: ReplicaStage,
    jobs: usize,
    /// When the disk last failed, and how long the store then waited to open the directory again.
    failure: Option<(Duration, Duration)>,
    files: Holdings,
    touched: TouchedLogs,
    heads: HeadWatch,
    proofs: LossProofs,
    /// What the last head whose record the store had needs, and that head's epoch.
    verified: Option<(Needs, u64)>,
    /// The store has all that the head needs.
    is_whole: bool,
    /// The counter of the last state that was whole here, and when it was.
    whole_at: Option<(u64, Duration)>,
    /// The counter of the last write that has been in its files since the store started.
    highest_write: u64,
    signs: OwnerSigns,
    launches: BTreeMap<LinkNumber, LinkedLaunch>,
    inflows: BTreeMap<FileName, Inflow>,
    /// The states and files that the owner has sent, and that the store has yet to vouch for.
    owed: Vec<(LinkNumber, Listed)>,
    chore: Option<VolumeChore>,
    /// It has none of these during a chore.
    fetches: Fetches,
    has_turn: bool,
    /// False only if no file is unread or doubted.
    may_have_chores: bool,
    mending: MendingRounds,
    scrub: Scrub,
    /// The files whose names or drafts the outstanding removal takes. Jobs overtake each other, so none is written meanwhile.
    removing: Option<BTreeSet<FileName>>,
    horizon: RecordHorizon,
    departure: Departure,
    looks: DirectoryLooks,
    counts: Vec<ToolQuestion>,
    seconds: Seconds,
    shown_files: Vec<ShownFiles>,
    lateness: Lateness,
    /// When the store will next advance it, for want of any input.
    pub wake_at: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ReplicaStage {
    /// It opens the directory at this time, once its earlier jobs have ended.
    Closed(Duration),
    Opening,
    /// It reads its logs, which it must do before it asks for the head.
    Loading,
    Open,
    /// The volume is destroyed, or has left for other stores. It erases the directory once its earlier jobs have ended.
    Doomed,
    Erasing,
    Gone,
}

impl Replica {
    pub fn new(manifest: Arc<CopiedVolume>, around: &Surroundings) -> Self {
        let (id, periods) = (manifest.id(), around.settings.periods);
        let mut looks = DirectoryLooks::default();
        looks.due_at = around.some_time_within(periods.look, id);
        Self {
            id,
            manifests: KnownManifests::new(manifest, around.settings.machine),
            is_label_old: false,
            is_labelling: false,
            granted: 0,
            trial: None,
            reserved: None,
            stage: ReplicaStage::Closed(around.now),
            jobs: 0,
            failure: None,
            files: Holdings::default(),
            touched: TouchedLogs::new(),
            heads: HeadWatch::default(),
            proofs: LossProofs::default(),
            verified: None,
            is_whole: false,
            whole_at: None,
            highest_write: 0,
            signs: OwnerSigns::Heard(around.now),
            launches: BTreeMap::new(),
            inflows: BTreeMap::new(),
            owed: Vec::new(),
            chore: None,
            fetches: Fetches::default(),
            has_turn: false,
            may_have_chores: false,
            mending: MendingRounds::default(),
            scrub: Scrub::new(around.now, around.lot_of(id)),
            removing: None,
            horizon: RecordHorizon::default(),
            departure: Departure::postponed(around),
            looks,
            counts: Vec::new(),
            seconds: Seconds::default(),
            shown_files: Vec::new(),
            lateness: Lateness::default(),
            wake_at: Duration::MAX,
        }
    }

    pub fn is_holder(&self) -> bool {
        self.reserved.is_some() && !self.departure.has_stopped()
    }

    pub fn is_destroyed(&self) -> bool {
        self.heads.is_destroyed
    }

    pub fn is_gone(&self) -> bool {
        self.stage == ReplicaStage::Gone
    }

    /// Takes note of a manifest, unless the store has no room for its quota. A key that may be retired grants
    /// no space, until the mesh has let its launch claim the volume.
    pub fn admit(
        &mut self,
        manifest: &Arc<CopiedVolume>,
        is_the_owners: bool,
        around: &mut Surroundings,
    ) -> Result<(), LinkRefusal> {
        if matches!(self.stage, ReplicaStage::Doomed | ReplicaStage::Erasing) {
            return Err(if self.is_destroyed() {
                LinkRefusal::Destroyed
            } else {
                LinkRefusal::NotInGroup
            });
        }
        let (mut manifests, machine) = (self.manifests.clone(), around.settings.machine);
        // Until the directory has been opened, it may have some.
        let has_files = !self.is_open() || self.files.len() > 0;
        manifests.add(manifest, is_the_owners, has_files);
        // A spare has no record to say which group the head names, but the owner has read one.
        if is_the_owners
            && !has_files
            && !self.is_holder()
            && !Bug::StoreLearnsOnlyFourGroups.is_planted()
        {
            manifests.forget_groups_before(Some(manifest.group_id()));
        }
        let is_believed = is_the_owners || !around.may_be_retired(manifest);
        let granted = self.granted.max(if is_believed { manifest.space() } else { 0 });
        if self.reserved.is_some() || manifests.is_home(machine) {
            self.reserve(granted, around)?;
        }
        self.granted = granted;
        self.trial.take_if(|_| is_believed);
        self.is_label_old |= manifests != self.manifests;
        self.manifests = manifests;
        let peers = self.manifests.machines().into_iter().filter(|it| *it != machine);
        peers.for_each(|peer| around.peers.add(peer, around.now));
        Ok(())
    }

    pub fn stand_in(&mut self, around: &mut Surroundings) -> Result<(), LinkRefusal> {
        self.departure = Departure::postponed(around);
        if self.reserved.is_none() {
            self.reserve(self.granted, around)?;
            self.heads.want(self.manifests.latest());
        }
        Ok(())
    }

    fn reserve(&mut self, space: u64, around: &mut Surroundings) -> Result<(), LinkRefusal> {
        let more = space.saturating_sub(self.reserved.unwrap_or(0));
        if more > 0 && around.reserved.saturating_add(more) > around.settings.capacity {
            around.room_search.note_refusal(around.volumes, around.now);
            return Err(LinkRefusal::NoRoom);
        }
        (around.reserved, self.reserved) = (around.reserved + more, Some(space));
        Ok(())
    }

    pub fn read_head_if_it_takes_room(&mut self) {
        if self.reserved.is_some() {
            self.heads.want_any(self.manifests.latest());
        }
    }

    /// A copy that is on the disk already is kept, whatever the room.
    fn keep(&mut self, around: &mut Surroundings) {
        if self.reserved.is_none() {
            self.reserved = Some(self.granted);
            around.reserved = around.reserved.saturating_add(self.granted);
        }
    }

    fn release(&mut self, around: &mut Surroundings) {
        around.reserved = around.reserved.saturating_sub(self.reserved.take().unwrap_or(0));
    }

    fn submit(&mut self, task: DiskTask, op: VolumeOp, around: &mut Surroundings) {
        self.jobs += 1;
        self.lateness.job_begins(task, around.now);
        around.use_disk(JobPurpose::Volume(self.id, task), ShelfOp::On(self.id, op));
    }

    fn is_open(&self) -> bool {
        matches!(self.stage, ReplicaStage::Loading | ReplicaStage::Open)
    }

    /// Does all that is called for, and says when it next has something to do by itself.
    pub fn advance(&mut self, around: &mut Surroundings) -> Duration {
        let wake = &mut NextWake::new(around.now);
        match self.stage {
            ReplicaStage::Closed(until) if self.jobs == 0 && wake.is_due(until) => {
                let takes_a_turn = self.launches.is_empty() && self.counts.is_empty();
                if !takes_a_turn || around.openings.take(self.id, false) {
                    (self.stage, self.is_label_old) = (ReplicaStage::Opening, false);
                    self.looks.begin(Vec::new());
                    self.submit(
                        DiskTask::Open { takes_a_turn },
                        VolumeOp::Open(self.manifests.label()),
                        around,
                    );
                }
            }
            ReplicaStage::Doomed if self.jobs == 0 => {
                self.stage = ReplicaStage::Erasing;
                self.submit(DiskTask::Erase, VolumeOp::Erase, around);
            }
            ReplicaStage::Loading if self.files.iter().any(|it| it.1.unread.is_some()) => {
                self.do_chores(around, wake);
            }
            ReplicaStage::Loading | ReplicaStage::Open => {
                self.stage = ReplicaStage::Open;
                self.leave_if_covered(around, wake);
                self.judge_trial(around, wake);
                if self.stage != ReplicaStage::Open {
                    return self.advance(around);
                }
                self.serve(around, wake);
            }
            _ => {}
        }
        self.answer_tools(around, wake);
        self.settle_seconds(around, wake);
        self.tell_pace(around, wake);
        wake.at
    }

    fn serve(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        self.greet_owner(around);
        self.reread_touched_logs();
        self.verify_head();
        self.pump(around, wake);
        self.highest_write = self.highest_write.max(self.last_write());
        self.pay_owner(around, wake);
        self.is_whole = self.heads.digest().is_some_and(|head| self.files.whole(head).is_some());
        if let Some(head) = self.heads.digest().filter(|_| self.is_whole) {
            self.whole_at = Some((counter_of(head), around.now));
        }
        self.sweep(around, wake);
        self.do_chores(around, wake);
        self.refuse_earlier_groups(around);
        self.answer_boots(around, wake);
        self.tell_standbys(around, wake);
        self.forget_old_records(around.now, wake);
        self.look(around, wake);
        if self.is_label_old && !self.is_labelling {
            (self.is_label_old, self.is_labelling) = (false, true);
            self.submit(DiskTask::Label, VolumeOp::Label(self.manifests.label()), around);
        }
        self.heads.poll(self.is_idle_spare(), self.manifests.latest(), around, wake);
        if self.heads.is_ready_to_ask() {
            self.heads.ask(self.files.witness(), around);
        }
    }

    pub fn take_reading(&mut self, ticket: u64, head: ReadHead, around: &mut Surroundings) {
        around.fitness.note_answer(self.cell(), around.now);
        if !self.heads.awaits(ticket) {
            return;
        }
        let epoch = self.heads.known.map(|it| it.epoch);
        let record = match head {
            ReadHead::Live(record) => record,
            ReadHead::Unborn => Record::UNBORN,
            ReadHead::Refused(_) => return self.heads.take_refusal(around),
            ReadHead::Destroyed => {
                self.heads.take_refusal(around);
                self.heads.is_destroyed = true;
                self.close(LinkRefusal::Destroyed, around);
                return self.stage = ReplicaStage::Doomed;
            }
        };
        self.heads.take(record, around);
        self.find_proofs(&record, around);
        self.follow_epoch(epoch, around.now);
        self.judge_claims(around);
    }

    /// Forgets all that rests on the disk, and ends the links that were told of it.
    fn close(&mut self, why: LinkRefusal, around: &mut Surroundings) {
        self.refuse_all(why, around);
        self.forget_files(around);
        self.departure = Departure::postponed(around);
        (self.removing, self.is_labelling) = (None, false);
    }

    fn forget_files(&mut self, around: &mut Surroundings) {
        self.end_chore(around);
        self.abandon_fetches(around);
        self.forget_shown_files(around);
        around.fitness.headroom.note_need(self.id, None);
        self.inflows.clear();
        self.touched.clear();
        (self.files, self.verified, self.mending, self.proofs) = Default::default();
        (self.is_whole, self.whole_at) = (false, None);
    }

    fn fail(&mut self, around: &mut Surroundings) {
        around.totals.disk_failures += 1;
        around.doubts_the_disk |= self.stage != ReplicaStage::Opening;
        self.close(LinkRefusal::DiskFailed, around);
        let recent = self.failure.filter(|(at, _)| around.now < *at + 2 * LONGEST_PAUSE);
        let pause =
            recent.map_or(Duration::ZERO, |it| (2 * it.1).clamp(FIRST_PAUSE, LONGEST_PAUSE));
        self.failure = Some((around.now, pause));
        self.stage = ReplicaStage::Closed(around.now + pause);
    }

    pub fn job_ended(
        &mut self,
        task: DiskTask,
        result: io::Result<ShelfReply>,
        around: &mut Surroundings,
    ) {
        self.jobs -= 1;
        self.lateness.job_ends(task, around);
        if let DiskTask::Open { takes_a_turn: true } = task {
            around.openings.give_back();
        }
        if let Ok(ShelfReply::Touched(log)) = result {
            self.note_touch(log);
        }
        match (task, result) {
            (DiskTask::Serve { link, id, length, .. }, Ok(ShelfReply::Bytes(bytes))) => {
                around.answer(link, length, FromStore::Bytes { id, bytes });
            }
            (DiskTask::Serve { link, id, file, length }, _) => {
                around.answer(link, length, FromStore::Bytes { id, bytes: Bytes::new() });
                self.suspect(file);
            }
            // What could not be erased is found again at the next start.
            (DiskTask::Erase, _) => {
                self.release(around);
                self.stage = ReplicaStage::Gone;
            }
            (DiskTask::Open { .. }, _) if self.stage != ReplicaStage::Opening => {}
            (DiskTask::Open { .. }, Ok(ShelfReply::Files { files, is_writable })) => {
                if !files.is_empty() {
                    self.keep(around);
                    self.trial = None;
                }
                self.looks.end();
                let files = self.looks.note_access(files, is_writable);
                (self.files, self.may_have_chores) = (Holdings::found(files), true);
                self.stage = ReplicaStage::Loading;
                self.heads.distrust(self.manifests.latest());
            }
            (DiskTask::Open { .. }, _) => self.fail(around),
            _ if !self.is_open() => {}
            (DiskTask::Look, Ok(ShelfReply::Files { files, is_writable })) => {
                let files = self.looks.note_access(files, is_writable);
                if !self.looked(files) {
                    self.fail(around);
                }
            }
            (DiskTask::Chore, Ok(ShelfReply::Bytes(bytes))) => {
                self.chore_read(Some(&bytes), around)
            }
            (DiskTask::Chore, _) => self.chore_read(None, around),
            (DiskTask::Fetch(draft), result) => self.fetch_job_ended(draft, result.is_ok(), around),
            (DiskTask::Install(draft), Ok(_)) => self.fetch_job_ended(draft, true, around),
            (DiskTask::Append(file), Ok(_)) => self.appended(file, around),
            (DiskTask::Name(file), Ok(_)) => self.named(file, around),
            (DiskTask::KeepProof(log), Ok(_)) => self.proofs.note_kept(log),
            (DiskTask::KeepProof(_), Err(_)) => {}
            (DiskTask::Remove, Ok(_)) => self.removing = None,
            // The old label still names the volume, and a full disk must not close it.
            (DiskTask::Label, _) => self.is_labelling = false,
            (DiskTask::Note, _) => {}
            _ => self.fail(around),
        }
    }

    /// Reads for a launch or a peer, which checks what it gets.
    pub fn serve_read(
        &mut self,
        link: LinkNumber,
        (id, file, offset, length): (u64, FileName, u64, u32),
        around: &mut Surroundings,
    ) {
        self.note_read(link, around.now);
        if self.files.get(file).is_none() {
            return around.answer(link, length, FromStore::Bytes { id, bytes: Bytes::new() });
        }
        let op = VolumeOp::Read { file, offset, length: length as usize, is_cold: false };
        self.submit(DiskTask::Serve { link, id, file, length }, op, around);
    }

    /// A frozen store tells no peer, since one with none of the evidence would then vouch for the lost head.
    pub fn locate(&self, head: Digest) -> Option<Listed> {
        self.heads.trusted()?;
        self.files.find(head)?.log
    }

    pub fn holds(&self, head: Digest) -> bool {
        self.files.find(head).is_some_and(|it| it.files().all(|listed| self.files.holds(listed)))
    }

    fn last_write(&self) -> u64 {
        let mut logs =
            self.files.logs_before(Digest([u8::MAX; 32])).filter_map(|it| it.index.as_ref());
        logs.find_map(|it| (it.last_write > 0).then_some(it.last_write)).unwrap_or(0)
    }

    /// The counter of a write that its files have had, and no longer have.
    pub fn lost_write(&self) -> Option<u64> {
        let is_lost = self.stage == ReplicaStage::Open && self.last_write() < self.highest_write;
        is_lost.then_some(self.highest_write)
    }

    pub fn last_ack(&self) -> u64 {
        self.heads.digest().map_or(0, tallyguard_layout::counter_of)
    }

    /// Why the store can vouch for no head at all.
    fn trouble(&self) -> Option<Shortfall> {
        match self.stage {
            ReplicaStage::Closed(_) | ReplicaStage::Opening
                if self.failure.is_some_and(|it| !it.1.is_zero()) =>
            {
                Some(Shortfall::Unusable)
            }
            ReplicaStage::Doomed | ReplicaStage::Erasing | ReplicaStage::Gone => {
                Some(Shortfall::Unusable)
            }
            ReplicaStage::Open if !self.is_holder() => Some(Shortfall::Spare),
            ReplicaStage::Open if !self.heads.is_checked => Some(Shortfall::Mending),
            ReplicaStage::Open if self.heads.is_frozen => {
                // Until then the evidence may be rot, which a peer's copy of the log would replace.
                let has_head = self.heads.digest().and_then(|it| self.files.find(it)).is_some();
                Some(if has_head || self.mending.is_stuck {
                    Shortfall::Frozen
                } else {
                    Shortfall::Mending
                })
            }
            ReplicaStage::Open if self.may_have_unread_proof() => Some(Shortfall::Unusable),
            ReplicaStage::Open => None,
            _ => Some(Shortfall::Mending),
        }
    }

    fn verdict_on(&mut self, head: Digest) -> Result<Needs, Shortfall> {
        self.trouble().map_or(Ok(()), Err)?;
        match self.files.whole(head) {
            Some(needs) => Ok(needs),
            None if self.heads.digest().is_some_and(|it| it != head) => Err(Shortfall::Passed),
            None => Err(self.shortfall(head)),
        }
    }

    fn shortfall(&self, head: Digest) -> Shortfall {
        let index = self.files.logs_before(head).next().and_then(|it| it.index.as_ref());
        match index {
            _ if !self.mending.is_stuck => Shortfall::Mending,
            // A file that cannot be read may be the very one.
            _ if self.looks.has_unreadable_files => Shortfall::Unusable,
            _ if self.files.len() == 0 => Shortfall::Nothing,
            Some(index) if index.is_broken || index.sealed >= counter_of(head) => {
                Shortfall::Damaged
            }
            _ => Shortfall::Behind,
        }
    }

    /// What its files say of the latest head that it knows of.
    pub fn lacks_its_head(&self, now: Duration) -> Option<Shortfall> {
        let is_whole = self.is_whole || self.whole_at.is_some_and(|it| now < it.1 + MOMENTS);
        let shortfall = || self.heads.digest().map_or(Shortfall::Mending, |it| self.shortfall(it));
        (self.trouble().or_else(|| (!is_whole).then(shortfall)))
            .or(self.has_suspects().then_some(Shortfall::Mending))
    }

    pub fn status(&self, around: &Surroundings) -> CopyStatus {
        let has_owner = self.owners_machine().is_some();
        let is_fit = self.is_fit(around) && around.fitness.fault(has_owner, around.now).is_none();
        CopyStatus {
            volume: self.id,
            head: self.heads.digest(),
            lacks: self.lacks_its_head(around.now).or((!is_fit).then_some(Shortfall::Unusable)),
            group: self.manifests.settled,
            bytes: self.bytes(),
            space: self.manifests.space(),
            owner: self
                .launches
                .values()
                .find(|it| it.is_a_live_owner(around.now))
                .map(|it| it.machine),
        }
    }

    /// Known while the owner has a link to this store.
    fn owners_machine(&self) -> Option<PublicKey> {
        self.launches.values().find(|it| it.is_owner()).map(|it| it.machine)
    }
}
