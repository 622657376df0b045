//! Booting: ask for the head, verify the disk up to it, sync what was verified, claim.
//!
//! A copy that cannot show the head never claims, so it cannot disturb the live owner.
//! Nothing is written until the claim is acked.

use super::channel::{Channel, Heard, too_low};
use super::load::{Loader, Step};
use super::replay::Loaded;
use super::{Output, Outputs, Purpose};
use crate::disk::{DiskOp, DiskReply, FileName, Lane};
use crate::format::Keys;
use crate::limits::MAX_FILES;
use crate::{Error, Refusal, Stall};
use tallyguard_protocol::record::{Command, Record};

/// How often a boot starts again because another instance changed the volume under it.
const MAX_ATTEMPTS: u32 = 16;

/// The end of a boot.
pub(super) struct Verified {
    pub record: Record,
    pub loaded: Loaded,
    /// Every file that was there before the claim.
    pub files: Vec<FileName>,
}

enum Stage {
    /// Only an answer to request `since`, or a later one, will do.
    AskingHead {
        since: u64,
    },
    Listing,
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
    attempts: u32,
    /// Ticks in which the disk did nothing. A large volume on a slow disk must still boot.
    idle_ticks: u64,
    disk_worked: bool,
    /// The listing was the same before the head was asked for as after.
    files_steady: bool,
    /// Why the last attempt failed. An owner in the same directory may have removed files under
    /// it, so it stands only once another look shows that this was not the cause.
    refusal: Option<Error>,
}

type Progress = Result<Option<Verified>, Error>;

impl Boot {
    pub fn new(purpose: Purpose, channel: &Channel) -> Self {
        let stage = Stage::AskingHead { since: channel.next_serial() };
        Self {
            purpose,
            stage,
            head: Record::UNBORN,
            files: Vec::new(),
            attempts: 1,
            idle_ticks: 0,
            disk_worked: false,
            files_steady: false,
            refusal: None,
        }
    }

    pub fn drive(&mut self, channel: &mut Channel, out: &mut Outputs) {
        let Record { epoch, digest, .. } = self.head;
        let (since, command) = match self.stage {
            Stage::AskingHead { since } => (since, Command::Head),
            Stage::Claiming { since, .. } => (since, Command::Claim { epoch, digest }),
            _ => return,
        };
        channel.ask(command, channel.next_serial() == since, out);
    }

    pub fn tick(&mut self, timeout_ticks: u64) -> Result<(), Error> {
        self.idle_ticks += u64::from(!std::mem::take(&mut self.disk_worked));
        if self.idle_ticks < timeout_ticks.max(1) {
            Ok(())
        } else {
            Err(Error::Unavailable(Stall::Timeout))
        }
    }

    pub fn hear(&mut self, heard: Heard, channel: &Channel, out: &mut Outputs) -> Progress {
        match &mut self.stage {
            Stage::AskingHead { since } if heard.serial >= *since => {
                self.take_head(heard.record?, channel)?;
                self.ask_disk(Stage::Listing, DiskOp::List, out)
            }
            Stage::Claiming { since, loaded } if heard.serial >= *since => {
                let record = heard.record?;
                if !channel.owns(&record) {
                    return self.start_again(None, channel);
                }
                if (record.digest, record.counter) != (self.head.digest, record.epoch) {
                    return Err(Error::launch_reused());
                }
                let (loaded, files) = (std::mem::take(loaded), std::mem::take(&mut self.files));
                Ok(Some(Verified { record, loaded, files }))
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
        let moved = (head.digest, head.epoch == 0) != (self.head.digest, self.head.epoch == 0);
        if moved && !self.files_steady {
            self.refusal = None;
        }
        self.head = head;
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
                self.start_loading(keys)
            }
            (Stage::Loading(loader), DiskReply::Bytes(bytes)) => loader.resume(keys, bytes),
            (Stage::Syncing(loaded), _) => {
                let loaded = std::mem::take(loaded);
                self.stage = Stage::Claiming { since: channel.next_serial(), loaded };
                return Ok(None);
            }
            _ => return Err(Error::Io("the volume's disk answered what was not asked".into())),
        };
        match step {
            Ok(Step::Read(read)) => {
                out.push_back(Output::Disk(Lane::Main, read));
                Ok(None)
            }
            Ok(Step::Done(loaded)) if self.purpose == Purpose::Verify => {
                Ok(Some(Verified { record: self.head, loaded, files: Vec::new() }))
            }
            // The files may be a copy that was never synced, and new writes will rest on it.
            Ok(Step::Done(loaded)) => {
                let sync = DiskOp::Sync(loaded.sources.clone());
                self.ask_disk(Stage::Syncing(loaded), sync, out)
            }
            Err(refusal) => self.start_again(Some(refusal), channel),
        }
    }

    fn take_files(&mut self, mut files: Vec<FileName>) -> Result<(), Error> {
        if files.len() > MAX_FILES {
            let why = format_args!("the volume's directory has more than {MAX_FILES} files");
            return Err(Refusal::Corrupt.because(why));
        }
        files.sort_unstable();
        self.files_steady = self.attempts > 1 && files == self.files;
        self.files = files;
        self.refusal.take().filter(|_| self.files_steady).map_or(Ok(()), Err)
    }

    fn start_loading(&mut self, keys: &Keys) -> Result<Step, Error> {
        if self.head == Record::UNBORN && !self.files.is_empty() {
            return Err(Refusal::WrongMesh.because(
                "the disk has sealed files, but the mesh has never seen this volume: \
                 they belong to another mesh or another volume",
            ));
        }
        if self.head == Record::UNBORN && self.purpose == Purpose::Verify {
            return Err(Refusal::Missing.because("neither the mesh nor the disk has this volume"));
        }
        let (loader, step) = Loader::start(keys, self.head.digest, &self.files);
        self.stage = Stage::Loading(Box::new(loader));
        step
    }

    fn ask_disk(&mut self, stage: Stage, op: DiskOp, out: &mut Outputs) -> Progress {
        self.stage = stage;
        out.push_back(Output::Disk(Lane::Main, op));
        Ok(None)
    }

    fn start_again(&mut self, refusal: Option<Error>, channel: &Channel) -> Progress {
        if self.attempts == MAX_ATTEMPTS {
            return Err(Error::Unavailable(Stall::Contested));
        }
        self.attempts += 1;
        (self.stage, self.refusal) = (Stage::AskingHead { since: channel.next_serial() }, refusal);
        Ok(None)
    }
}
