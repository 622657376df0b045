//! Checks a key-value volume's files against each head that its [`Claimant`] reads.
//!
//! It lists, surveys, loads and syncs them. Nothing is written until the claim is acked. It keeps the
//! state that it has verified, so the check of the next head reads only what has been written since.
//! It keeps nothing else: the round that claims syncs every file, as if it were the first.

use super::bootable::BootableCheck;
use super::claimant::Claimant;
use super::group::check_group;
use super::layers::{InheritedLayers, LayerFiles};
use super::load::{LoadStep, Loader};
use super::recovered_head::RecoveredHeads;
use super::replay::Loaded;
use super::room::RoomRule;
use super::segment_check::SegmentCheck;
use super::survey::{FileSurvey, Findings, hear_disputes};
use super::{Launch, Purpose};
use crate::disk::{
    BootFiles, DiskOp, DiskReply, FileKind, FileName, GroupId, SegmentDepth, SignedGroup,
};
use crate::format::Keys;
use crate::format::chain::{counter_of, labelled};
use crate::limits::MAX_FILES;
use crate::{Code, Error, Options, Refusal};
use tallyguard_layout::Listed;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

/// What the outstanding disk operation is for.
enum CheckStage {
    Listing,
    Surveying(Box<FileSurvey>),
    Loading(Box<Loader>),
    Bootable,
    /// With the refusal of a load that found a whole state, but not the head's.
    Segments(Option<Error>),
    Syncing,
    /// A standby's disk is letting go of the files.
    Releasing,
    Released,
}

pub(super) struct DiskCheck {
    pub keys: Keys,
    /// The state that the last check found.
    pub loaded: Loaded,
    pub findings: Findings,
    /// Whether the disk wants to write the state's files afresh.
    pub is_doubted: bool,
    /// Whether the files would show it if the mesh lost the head's write.
    pub is_proved: bool,
    /// The group that the launch is to record, and what its manifest says.
    pub group: Option<GroupId>,
    signed_group: Option<SignedGroup>,
    pub options: Options,
    pub recovered: RecoveredHeads,
    /// The signed space, and whether stores know of a larger one.
    pub space: Option<(u64, bool)>,
    /// None with copies, whose receipts stand for it.
    segments: Option<SegmentCheck>,
    purpose: Purpose,
    stage: CheckStage,
    head: Record,
    files: Vec<FileName>,
    /// Why the head was not found, while the disk is replayed to its own end instead.
    passed_head: Option<Error>,
    bootable: BootableCheck,
    /// The last check reached its head, but found that a file of that state had gone.
    lacked_a_file: bool,
}

/// The next disk operation, if the check needs one.
type CheckProgress = Result<Option<DiskOp>, Error>;

impl DiskCheck {
    pub fn new(
        keys: Keys,
        &Launch { purpose, group, checks_later, .. }: &Launch,
        options: Options,
    ) -> Self {
        let hashes = !checks_later || purpose == Purpose::Verify;
        let depth = if hashes { SegmentDepth::Hash } else { SegmentDepth::Length };
        let checks = group.is_none() && !Bug::BootSkipsSegments.is_planted();
        Self {
            segments: checks.then(|| SegmentCheck::new(depth)),
            keys,
            loaded: Loaded::default(),
            findings: Findings::default(),
            is_doubted: false,
            is_proved: false,
            group: group.map(|it| it.id),
            signed_group: group,
            options,
            recovered: RecoveredHeads::default(),
            space: None,
            purpose,
            stage: CheckStage::Listing,
            head: Record::UNBORN,
            files: Vec::new(),
            passed_head: None,
            bootable: BootableCheck::default(),
            lacked_a_file: false,
        }
    }

    pub fn leaves_segments_unread(&self) -> bool {
        self.segments.as_ref().is_some_and(|check| !check.hashes())
    }

    /// Starts a check if there is a new head.
    pub fn drive(&mut self, claimant: &mut Claimant) -> Option<DiskOp> {
        if claimant.is_dormant() {
            self.forget_state();
        }
        match self.stage {
            CheckStage::Releasing => return None,
            CheckStage::Released => {}
            _ if claimant.stands_by() => {
                self.stage = CheckStage::Releasing;
                return Some(DiskOp::Sync(BootFiles::default()));
            }
            _ => {}
        }
        self.head = claimant.begin_check()?;
        self.segments.iter_mut().for_each(SegmentCheck::begin_look);
        self.stage = CheckStage::Listing;
        Some(DiskOp::List {
            head: self.head.digest,
            is_recovered: self.recovered.judge(&self.head),
        })
    }

    pub fn disk_done(&mut self, reply: DiskReply, claimant: &mut Claimant) -> CheckProgress {
        if let DiskReply::Lacking(why) = reply {
            // No later head would mend that.
            if matches!(why, Error::BadLaunch(_)) {
                return Err(why);
            }
            return claimant.note_lack(why).and(Ok(None));
        }
        claimant.note_progress();
        let step = match (&mut self.stage, reply) {
            (CheckStage::Listing, DiskReply::Files(files)) => {
                self.take_files(files, claimant)?;
                self.continue_survey(claimant)
            }
            (CheckStage::Listing, DiskReply::WritersFiles(files)) => {
                // An earlier log is that of a fenced instance.
                if files.iter().any(|it| it.kind == FileKind::Log && it.counter > self.head.epoch) {
                    claimant.note_owners_directory();
                }
                return self.disk_done(DiskReply::Files(files), claimant);
            }
            (CheckStage::Listing, DiskReply::DisputedFiles(files, logs)) => {
                hear_disputes(&self.keys, logs, &mut claimant.witness);
                return self.disk_done(DiskReply::Files(files), claimant);
            }
            (CheckStage::Surveying(survey), DiskReply::Bytes(bytes)) => {
                survey.take(&self.keys, bytes);
                self.continue_survey(claimant)
            }
            (CheckStage::Loading(loader), DiskReply::Bytes(bytes)) => {
                let step = loader.resume(&self.keys, bytes);
                claimant.witness = loader.witness;
                step
            }
            (CheckStage::Bootable, DiskReply::Bytes(bytes)) => {
                self.bootable.take(&self.keys, &mut self.loaded, bytes);
                return self.continue_bootable(claimant);
            }
            (CheckStage::Segments(_), DiskReply::Unfinished) => {
                return Ok(self.segments.as_ref().map(SegmentCheck::op));
            }
            (CheckStage::Segments(refusal), reply @ (DiskReply::Done | DiskReply::Unsound(_))) => {
                let faults = if let DiskReply::Unsound(faults) = reply { faults } else { vec![] };
                let checked =
                    self.segments.as_mut().map_or(Ok(()), |check| check.end(&faults, &self.files));
                let refusal = refusal.take();
                return self.judge(refusal, checked, claimant);
            }
            (CheckStage::Syncing, DiskReply::Changed) => {
                self.forget_state();
                return claimant.check_again().and(Ok(None));
            }
            (CheckStage::Syncing, reply) => {
                self.is_doubted = reply == DiskReply::Doubted;
                self.is_proved = claimant.witness.proves(self.head.digest);
                claimant.claim();
                return Ok(None);
            }
            (CheckStage::Releasing, _) => {
                self.stage = CheckStage::Released;
                return Ok(None);
            }
            _ => return Err(Error::wrong_disk_reply()),
        };
        self.take_step(step, claimant)
    }

    fn take_step(
        &mut self,
        step: Result<LoadStep, Error>,
        claimant: &mut Claimant,
    ) -> CheckProgress {
        let loader = if let CheckStage::Loading(it) = &self.stage { Some(it) } else { None };
        // Even a load that has not reached the head can earn a fence. But only the last group that it meets counts.
        let is_over = !matches!(step, Ok(LoadStep::Read(_)));
        if let Some(loader) = loader.filter(|_| is_over && self.purpose != Purpose::Verify) {
            check_group(self.signed_group, loader.group)?;
            if let Some((own, stored)) = self.signed_group.zip(loader.group) {
                claimant.note_heads_group(own.id.hash == stored.hash);
            }
            self.group = self.group.map(|own| own.recorded_after(loader.group));
        }
        let had_a_state = loader.is_some_and(|it| it.began_with_a_state());
        let refusal = match step {
            Ok(LoadStep::Read(read)) => return Ok(Some(read)),
            // A spill has ended. The table would never shrink, and the new log is still short.
            Ok(LoadStep::Done(loaded))
                if had_a_state && loaded.recorded.is_some() && loaded.store.runs().is_layered() =>
            {
                drop(loaded);
                return self.load_afresh(self.head, claimant);
            }
            Ok(LoadStep::Done(loaded)) if had_a_state => {
                (self.loaded, self.stage) = (*loaded, CheckStage::Bootable);
                self.bootable.begin(!claimant.is_awaited());
                return self.continue_bootable(claimant);
            }
            Ok(LoadStep::Done(loaded)) => {
                self.loaded = *loaded;
                return self.end_well(claimant);
            }
            Err(_) if had_a_state => return self.load_afresh(self.head, claimant),
            Err(refusal) => self.findings.explain(refusal),
        };
        // The loader says `Stale` only once it has replayed every log on the way to the head.
        let whole_to = loader.filter(|_| refusal.code() == Code::Stale).map(|it| it.reached());
        let segments = loader.map(|it| it.segments()).unwrap_or_default();
        if self.may_have_passed_the_head(&refusal, claimant) {
            self.passed_head = Some(refusal);
            // No disk has this head, so the load ends `Stale` if the files are sound.
            let beyond_all = Record { digest: labelled(u64::MAX, blake3::hash(b"")), ..self.head };
            return self.load_afresh(beyond_all, claimant);
        }
        let is_whole = whole_to >= Some(counter_of(self.head.digest));
        claimant.note_catch_up(0);
        let refusal = self.passed_head.take().unwrap_or(refusal);
        if is_whole {
            return self.check_segments(segments, Some(refusal), claimant);
        }
        claimant.judge(Err(refusal), false).and(Ok(None))
    }

    fn forget_state(&mut self) {
        (self.loaded, self.bootable, self.lacked_a_file) = Default::default();
    }

    fn load_afresh(&mut self, head: Record, claimant: &mut Claimant) -> CheckProgress {
        self.forget_state();
        let step = self.start_load(head, claimant);
        self.take_step(step, claimant)
    }

    fn continue_bootable(&mut self, claimant: &mut Claimant) -> CheckProgress {
        if let Some(read) = self.bootable.next_read(&mut self.loaded, &self.findings.own) {
            return Ok(Some(read));
        }
        // Once, the owner may have ended a checkpoint just after the head was read.
        if self.bootable.has_failed() && self.lacked_a_file {
            return self.load_afresh(self.head, claimant);
        }
        self.lacked_a_file = self.bootable.has_failed();
        self.end_well(claimant)
    }

    fn end_well(&mut self, claimant: &mut Claimant) -> CheckProgress {
        if self.lacked_a_file {
            claimant.note_catch_up(self.loaded.new_bytes);
            return claimant.check_again().and(Ok(None));
        }
        self.check_segments(self.loaded.segments(), None, claimant)
    }

    /// The logs have led to a whole state that rests on `segments`. It is the head's, unless there is a `refusal`.
    fn check_segments(
        &mut self,
        segments: Vec<Listed>,
        refusal: Option<Error>,
        claimant: &mut Claimant,
    ) -> CheckProgress {
        let mut check = self.segments.as_mut().filter(|_| !segments.is_empty());
        let unhashed = check.as_mut().map_or(0, |check| check.begin(segments));
        if refusal.is_none() {
            claimant.note_catch_up(self.loaded.new_bytes + unhashed);
        }
        let Some(check) = check else { return self.judge(refusal, Ok(()), claimant) };
        // Another check could lack what the owner has replaced since, and so on for ever. A claim needs one, though.
        let may_end_well =
            self.purpose == Purpose::Verify || refusal.is_none() && claimant.is_awaited();
        if check.vindicates_the_last() && !may_end_well {
            return self.judge(refusal, Ok(()), claimant);
        }
        self.stage = CheckStage::Segments(refusal);
        Ok(Some(check.op()))
    }

    fn judge(
        &mut self,
        refusal: Option<Error>,
        segments: Result<(), Error>,
        claimant: &mut Claimant,
    ) -> CheckProgress {
        let is_whole = segments.is_ok()
            || Bug::VanishedSegmentEarnsAFence.is_planted()
                && self.segments.as_ref().is_some_and(SegmentCheck::has_only_vanished);
        let refusal = refusal.or(segments.err());
        if refusal.is_none() && self.purpose != Purpose::Verify {
            self.check_the_space()?;
        }
        if !claimant.judge(refusal.map_or(Ok(()), Err), is_whole)? {
            return Ok(None);
        }
        // The files may be a copy that was never synced, and new writes will rest on it.
        self.stage = CheckStage::Syncing;
        Ok(Some(DiskOp::Sync(self.loaded.files())))
    }

    /// A launch that could only delete must not depose an owner, go before a standby, or shut out a manifest, that can write.
    fn check_the_space(&mut self) -> Result<(), Error> {
        let has_one_copy = self.loaded.inventory.as_ref().is_some_and(|it| it.group.is_none());
        let (space, remedy) = match self.space.take() {
            Some((space, true)) => (
                space,
                ", and a larger one has been signed; launch it with the volume's latest manifest, or",
            ),
            Some((space, false)) if has_one_copy => {
                (space, "; its manifest with one copy still works, so use that, or")
            }
            _ => return Ok(()),
        };
        let (store, limits) = (&self.loaded.store, self.options.spills.with_copies());
        let chain = self.loaded.sources.iter().map(|source| source.used.length()).sum();
        let segments = store.runs().is_layered().then(|| {
            let layers = LayerFiles::new(
                limits,
                self.options.timeout,
                true,
                InheritedLayers::default(),
                store,
            );
            layers.sums(chain + store.runs().stored_bytes(), store)
        });
        let table = store.table_size();
        let rule = RoomRule {
            limits,
            capacity: space,
            chain,
            backlog: 0,
            may_skip_the_log: true,
            table,
            segments,
        };
        if rule.can_come_to_write() {
            return Ok(());
        }
        Err(Error::BadLaunch(format!(
            "this manifest's signed space of {space} bytes leaves the volume no room to write{remedy} \
             sign a larger --space"
        )))
    }

    /// A busy owner can remove a head's files before a far boot hears of that head. The later ones can
    /// still earn a fence.
    fn may_have_passed_the_head(&self, refusal: &Error, claimant: &Claimant) -> bool {
        self.purpose != Purpose::Verify
            && self.passed_head.is_none()
            && matches!(self.stage, CheckStage::Loading(_))
            && refusal.code() == Code::Corrupt
            && claimant.witness.check(&self.head).is_err()
    }

    fn take_files(
        &mut self,
        mut files: Vec<FileName>,
        claimant: &mut Claimant,
    ) -> Result<(), Error> {
        if files.len() > MAX_FILES {
            let why = format_args!("the volume's directory has more than {MAX_FILES} files");
            return Err(Refusal::Corrupt.because(why));
        }
        files.sort_unstable();
        claimant.note_listing(files == self.files)?;
        let head = counter_of(self.head.digest);
        // A segment is the volume's own if stores keep it, or an earlier head has listed it.
        let listed = |file| self.loaded.inventory.as_ref().is_some_and(|it| it.get(file).is_some());
        let is_own = |file: &FileName| file.is_segment() && (self.group.is_some() || listed(*file));
        let (own, unknown) = files.iter().copied().partition(is_own);
        let mut survey = FileSurvey::new(unknown, head, claimant.witness);
        survey.findings.own = own;
        self.stage = CheckStage::Surveying(survey);
        self.files = files;
        Ok(())
    }

    fn continue_survey(&mut self, claimant: &mut Claimant) -> Result<LoadStep, Error> {
        if let CheckStage::Surveying(survey) = &mut self.stage {
            if let Some(read) = survey.next_read() {
                return Ok(LoadStep::Read(read));
            }
            self.findings = std::mem::take(&mut survey.findings);
            claimant.witness = self.findings.witness;
        }
        if self.head == Record::UNBORN && !self.files.is_empty() {
            return Err(Refusal::WrongMesh.because(
                "the disk has sealed files, but the mesh has never seen this volume: \
                 they belong to another mesh or another volume",
            ));
        }
        if self.head == Record::UNBORN && self.purpose == Purpose::Verify {
            return Err(Refusal::Missing.because("neither the mesh nor the disk has this volume"));
        }
        self.findings.check_unshared(counter_of(self.head.digest))?;
        self.start_load(self.head, claimant)
    }

    fn start_load(&mut self, head: Record, claimant: &Claimant) -> Result<LoadStep, Error> {
        let kept = std::mem::take(&mut self.loaded);
        let (loader, step) = Loader::start(&self.keys, head, &self.files, claimant.witness, kept);
        self.stage = CheckStage::Loading(Box::new(loader));
        step
    }
}
