//! Checks a key-value volume's files against each head that its [`Claimant`] reads.
//!
//! It lists, surveys, loads and syncs them. Nothing is written until the claim is acked.

use super::Purpose;
use super::claimant::Claimant;
use super::growth::LogGrowth;
use super::load::{LoadStep, Loader};
use super::replay::Loaded;
use super::survey::{FileSurvey, Findings};
use crate::disk::{DiskOp, DiskReply, FileKind, FileName};
use crate::format::Keys;
use crate::format::chain::counter_of;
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
    growth: LogGrowth,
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
            growth: LogGrowth::default(),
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
        self.stage = CheckStage::Syncing;
        // The files may be a copy that was never synced, and new writes will rest on it.
        Ok(claimant.judge(checked, whole_to)?.then(|| DiskOp::Sync(self.loaded.files())))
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
        // The last listing's two newest logs are read through too, to see what has become of them.
        let watched = self.files.iter().rev().filter(|it| it.kind == FileKind::Log).take(2);
        let starts = watched.map(|log| log.counter.saturating_sub(1));
        let after = starts.fold(counter_of(self.head.digest), u64::min);
        self.stage = CheckStage::Surveying(FileSurvey::new(files.clone(), after, claimant.witness));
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
            self.growth.note(&self.findings.logs);
            claimant.distrust(self.growth.may_take_each_file_once());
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
        let (loader, step) = Loader::start(&self.keys, self.head, &self.files, claimant.witness);
        self.stage = CheckStage::Loading(Box::new(loader));
        step
    }
}
