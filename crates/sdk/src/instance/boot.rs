//! Booting: ask for the head, verify the disk up to it, sync what was verified, claim.
//!
//! A copy that cannot show the head never claims, so it cannot disturb the live owner.
//! Nothing is written until the claim is acked.

use super::channel::{Channel, Heard, too_low};
use super::load::{Loader, Step};
use super::replay::Loaded;
use super::survey::{Findings, Survey};
use super::takeover::Takeover;
use super::{Output, Outputs, Purpose};
use crate::disk::{DiskOp, DiskReply, FileName, Lane};
use crate::format::Keys;
use crate::format::chain::counter_of;
use crate::limits::MAX_FILES;
use crate::{Code, Error, Refusal, Stall};
use tallyguard_protocol::record::{Command, Record};

/// How often a boot starts again because another instance changed the volume under it.
const MAX_ATTEMPTS: u32 = 16;

/// The end of a boot.
pub(super) struct Verified {
    pub record: Record,
    pub loaded: Loaded,
    /// The files that were there before the claim, and that this volume's key opens.
    pub own_files: Vec<FileName>,
}

enum Stage {
    /// Only an answer to request `since`, or a later one, will do.
    AskingHead {
        since: u64,
        command: Command,
    },
    /// The disk may be a copy that lags behind a live owner's.
    Pausing {
        ticks: u32,
    },
    Listing,
    Surveying(Box<Survey>),
    Loading(Box<Loader>),
    Syncing(Loaded),
    Claiming {
        since: u64,
        loaded: Loaded,
    },
}

pub(super) struct Boot {
    purpose: Purpose,
    stage: Stage,
    head: Record,
    files: Vec<FileName>,
    findings: Findings,
    takeover: Takeover,
    attempts: u32,
    /// Ticks in which the disk did nothing. A large volume on a slow disk must still boot.
    idle_ticks: u64,
    disk_worked: bool,
    /// The listing was the same before the head was asked for as after.
    files_steady: bool,
    /// Why the last attempt failed. An owner may have changed the files or the head under it, so it
    /// stands only once another look shows that this was not the cause.
    refusal: Option<Error>,
    /// A verification that succeeds if the next head has all the acks that the disk proves.
    provisional: Option<Verified>,
}

type Progress = Result<Option<Verified>, Error>;

impl Boot {
    pub fn new(purpose: Purpose, channel: &Channel) -> Self {
        Self {
            purpose,
            stage: Stage::AskingHead { since: channel.next_serial(), command: Command::Head },
            head: Record::UNBORN,
            files: Vec::new(),
            findings: Findings::default(),
            takeover: Takeover::default(),
            attempts: 1,
            idle_ticks: 0,
            disk_worked: false,
            files_steady: false,
            refusal: None,
            provisional: None,
        }
    }

    pub fn drive(&mut self, channel: &mut Channel, out: &mut Outputs) {
        let Record { epoch, digest, .. } = self.head;
        let (since, command) = match self.stage {
            Stage::AskingHead { since, command } => (since, command),
            Stage::Claiming { since, .. } => (since, Command::Claim { epoch, digest }),
            Stage::Pausing { ticks: 0 } => return self.ask_disk(Stage::Listing, DiskOp::List, out),
            _ => return,
        };
        channel.ask(command, channel.next_serial() == since, out);
    }

    pub fn tick(&mut self, timeout_ticks: u64) -> Result<(), Error> {
        if let Stage::Pausing { ticks } = &mut self.stage {
            *ticks -= 1;
            return Ok(());
        }
        self.idle_ticks += u64::from(!std::mem::take(&mut self.disk_worked));
        if self.idle_ticks < timeout_ticks.max(1) {
            Ok(())
        } else {
            Err(Error::Unavailable(Stall::Timeout))
        }
    }

    pub fn hear(&mut self, heard: Heard, channel: &Channel) -> Progress {
        match &mut self.stage {
            Stage::AskingHead { since, .. } if heard.serial >= *since => {
                self.take_head(heard.record?, channel)?;
                Ok(self.provisional.take())
            }
            Stage::Claiming { since, loaded } if heard.serial >= *since => {
                let record = heard.record?;
                if !channel.owns(&record) {
                    return self.start_again(None, channel);
                }
                if (record.digest, record.counter) != (self.head.digest, record.epoch) {
                    return Err(Error::launch_reused());
                }
                let loaded = std::mem::take(loaded);
                let own_files = std::mem::take(&mut self.findings.own);
                Ok(Some(Verified { record, loaded, own_files }))
            }
            _ => Ok(None),
        }
    }

    fn take_head(&mut self, head: Record, channel: &Channel) -> Result<(), Error> {
        if channel.owns(&head) {
            return Err(Error::launch_reused());
        }
        if channel.sender().is_some_and(|me| me.security_version < head.security_version) {
            return Err(too_low(head.security_version));
        }
        // This head is newer than all that the disk showed, so no live owner explains a gap now.
        if self.refusal.take_if(|refusal| refusal.code() == Code::MeshBehind).is_some() {
            self.findings.witness.check(&head)?;
        }
        self.takeover.note_head(&head);
        let pause = self.refusal.as_ref().and_then(|_| self.takeover.pause());
        let moved = (head.digest, head.epoch == 0) != (self.head.digest, self.head.epoch == 0);
        if pause.is_some() || moved && !self.files_steady {
            self.refusal = None;
        }
        self.head = head;
        self.stage = Stage::Pausing { ticks: pause.unwrap_or(0) };
        Ok(())
    }

    pub fn disk_done(
        &mut self,
        reply: DiskReply,
        keys: &Keys,
        channel: &Channel,
        out: &mut Outputs,
    ) -> Progress {
        self.disk_worked = true;
        let step = match (&mut self.stage, reply) {
            (Stage::Listing, DiskReply::Files(files)) => {
                self.take_files(files)?;
                self.continue_survey(keys)
            }
            (Stage::Surveying(survey), DiskReply::Bytes(bytes)) => {
                survey.take(keys, bytes);
                self.continue_survey(keys)
            }
            (Stage::Loading(loader), DiskReply::Bytes(bytes)) => {
                let step = loader.resume(keys, bytes);
                self.findings.witness = loader.witness;
                step
            }
            (Stage::Syncing(loaded), _) => {
                let loaded = std::mem::take(loaded);
                self.stage = Stage::Claiming { since: channel.next_serial(), loaded };
                return Ok(None);
            }
            _ => return Err(Error::wrong_disk_reply()),
        };
        match step {
            Ok(Step::Read(read)) => {
                out.push_back(Output::Disk(Lane::Main, read));
                Ok(None)
            }
            Ok(Step::Done(loaded)) => self.judge(Ok(loaded), channel, out),
            Err(refusal) => self.judge(Err(refusal), channel, out),
        }
    }

    fn take_files(&mut self, mut files: Vec<FileName>) -> Result<(), Error> {
        if files.len() > MAX_FILES {
            let why = format_args!("the volume's directory has more than {MAX_FILES} files");
            return Err(Refusal::Corrupt.because(why));
        }
        files.sort_unstable();
        self.files_steady = self.attempts > 1 && files == self.files;
        let head = counter_of(self.head.digest);
        self.stage = Stage::Surveying(Survey::new(files.clone(), head, self.findings.witness));
        self.files = files;
        self.refusal.take().filter(|_| self.files_steady).map_or(Ok(()), Err)
    }

    fn continue_survey(&mut self, keys: &Keys) -> Result<Step, Error> {
        if let Stage::Surveying(survey) = &mut self.stage {
            if let Some(read) = survey.next_read() {
                return Ok(Step::Read(read));
            }
            self.findings = std::mem::take(&mut survey.findings);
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
        let (loader, step) = Loader::start(keys, self.head, &self.files, self.findings.witness);
        self.stage = Stage::Loading(Box::new(loader));
        step
    }

    /// Ends one look at the disk.
    fn judge(
        &mut self,
        loaded: Result<Loaded, Error>,
        channel: &Channel,
        out: &mut Outputs,
    ) -> Progress {
        let (witness, refused) = (self.findings.witness, loaded.as_ref().err().map(Error::code));
        self.takeover.note_disk(witness.sealed, matches!(refused, None | Some(Code::Stale)));
        // Another history says nothing about what this mesh has acked.
        let ahead = witness.check(&self.head).err().filter(|_| refused != Some(Code::Forked));
        match (loaded, ahead) {
            (Ok(loaded), ahead) if self.purpose == Purpose::Verify => {
                let verified = Some(Verified { record: self.head, loaded, own_files: Vec::new() });
                if ahead.is_none() {
                    return Ok(verified);
                }
                self.provisional = verified;
                self.start_again(ahead, channel)
            }
            (_, Some(ahead)) => self.start_again(Some(ahead), channel),
            (Err(refusal), None) => self.start_again(Some(self.findings.explain(refusal)), channel),
            // The files may be a copy that was never synced, and new writes will rest on it.
            (Ok(loaded), None) => {
                let sync = DiskOp::Sync(loaded.sources.iter().map(|it| it.file).collect());
                self.ask_disk(Stage::Syncing(loaded), sync, out);
                Ok(None)
            }
        }
    }

    fn ask_disk(&mut self, stage: Stage, op: DiskOp, out: &mut Outputs) {
        self.stage = stage;
        out.push_back(Output::Disk(Lane::Main, op));
    }

    fn start_again(&mut self, refusal: Option<Error>, channel: &Channel) -> Progress {
        if self.attempts == MAX_ATTEMPTS {
            return Err(Error::Unavailable(Stall::Contested));
        }
        self.attempts += 1;
        let mut command = Command::Head;
        if self.purpose == Purpose::Serve && self.takeover.decide_to_fence(&self.head) {
            command = Command::Fence { epoch: self.head.epoch };
            // Having stopped the owner, this boot must not give up for the attempts that it cost.
            self.attempts = self.attempts.min(MAX_ATTEMPTS / 2);
        }
        self.stage = Stage::AskingHead { since: channel.next_serial(), command };
        self.refusal = refusal;
        Ok(None)
    }
}
