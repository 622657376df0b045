//! Checks a key-value volume's files against each head that its [`Claimant`] reads.
//!
//! It lists, surveys, loads and syncs them. Nothing is written until the claim is acked.

use super::Purpose;
use super::claimant::Claimant;
use super::load::{LoadStep, Loader};
use super::replay::Loaded;
use super::survey::{FileSurvey, Findings};
use crate::disk::{DiskOp, DiskReply, FileName};
use crate::format::Keys;
use crate::format::chain::{counter_of, labelled};
use crate::limits::MAX_FILES;
use crate::{Code, Error, Refusal};
use tallyguard_protocol::record::Record;

/// What the outstanding disk operation is for.
enum CheckStage {
    Listing,
    Surveying(Box<FileSurvey>),
    Loading(Box<Loader>),
    Syncing,
}

pub(super) struct DiskCheck {
    pub keys: Keys,
    /// The state that the last check found.
    pub loaded: Loaded,
    pub findings: Findings,
    /// Whether the disk wants to write the state's files afresh.
    pub is_doubted: bool,
    purpose: Purpose,
    stage: CheckStage,
    head: Record,
    files: Vec<FileName>,
    /// Why the head was not found, while the disk is replayed to its own end instead.
    passed_head: Option<Error>,
}

/// The next disk operation, if the check needs one.
type CheckProgress = Result<Option<DiskOp>, Error>;

impl DiskCheck {
    pub fn new(keys: Keys, purpose: Purpose) -> Self {
        Self {
            keys,
            loaded: Loaded::default(),
            findings: Findings::default(),
            is_doubted: false,
            purpose,
            stage: CheckStage::Listing,
            head: Record::UNBORN,
            files: Vec::new(),
            passed_head: None,
        }
    }

    /// Starts a check if there is a new head.
    pub fn drive(&mut self, claimant: &mut Claimant) -> Option<DiskOp> {
        self.head = claimant.begin_check()?;
        self.loaded = Loaded::default();
        self.stage = CheckStage::Listing;
        Some(DiskOp::List)
    }

    pub fn disk_done(&mut self, reply: DiskReply, claimant: &mut Claimant) -> CheckProgress {
        claimant.note_progress();
        let step = match (&mut self.stage, reply) {
            (CheckStage::Listing, DiskReply::Files(files)) => {
                self.take_files(files, claimant)?;
                self.continue_survey(claimant)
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
            (CheckStage::Syncing, reply) => {
                self.is_doubted = reply == DiskReply::Doubted;
                claimant.claim();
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
        let checked = match step {
            Ok(LoadStep::Read(read)) => return Ok(Some(read)),
            Ok(LoadStep::Done(loaded)) => {
                self.loaded = loaded;
                Ok(())
            }
            Err(refusal) => Err(self.findings.explain(refusal)),
        };
        let whole_to = match (checked.as_ref().map_err(Error::code), &self.stage) {
            (Ok(()), _) => Some(claimant.witness.sealed),
            // The loader says `Stale` only once it has replayed every log on the way to the head.
            (Err(Code::Stale), CheckStage::Loading(loader)) => Some(loader.reached()),
            _ => None,
        };
        if let Err(refusal) = &checked
            && self.may_have_passed_the_head(refusal, claimant)
        {
            self.passed_head = Some(refusal.clone());
            // No disk has this head, so the load ends `Stale` if the files are sound.
            let beyond_all = Record { digest: labelled(u64::MAX, blake3::hash(b"")), ..self.head };
            let step = self.start_load(beyond_all, claimant);
            return self.take_step(step, claimant);
        }
        let checked = self.passed_head.take().map_or(checked, Err);
        self.stage = CheckStage::Syncing;
        // The files may be a copy that was never synced, and new writes will rest on it.
        Ok(claimant.judge(checked, whole_to)?.then(|| DiskOp::Sync(self.loaded.files())))
    }

    /// A busy owner can remove a head's files before a far boot hears of that head. The later ones can
    /// still earn a fence.
    fn may_have_passed_the_head(&self, refusal: &Error, claimant: &Claimant) -> bool {
        self.purpose == Purpose::Serve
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
        self.stage = CheckStage::Surveying(FileSurvey::new(files.clone(), head, claimant.witness));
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
        self.findings.check_unshared()?;
        self.start_load(self.head, claimant)
    }

    fn start_load(&mut self, head: Record, claimant: &Claimant) -> Result<LoadStep, Error> {
        let (loader, step) = Loader::start(&self.keys, head, &self.files, claimant.witness);
        self.stage = CheckStage::Loading(Box::new(loader));
        step
    }
}
