//! Brings one file, or the rest of one log, from one peer into a draft of its own.
//!
//! The draft reaches the file only once it has matched a hash that the head or the owner vouches for. So a hostile
//! peer can waste time, but never spoil what the store has. No draft mixes two peers' bytes, so a bad one has a culprit.

use super::files::{FileProof, ScanStart};
use super::race::Runner;
use super::{DiskTask, Replica};
use crate::reads::{ReadRank, StreamId};
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use crate::{FileSlot, VolumeOp};
use bytes::Bytes;
use std::time::Duration;
use tallyguard_copies::MAX_READ_BYTES;
use tallyguard_layout::{FileCheck, FileKind, Listed, LogScanner};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::planted::Bug;

const REDIAL_PATIENCE: Duration = Duration::from_secs(4);
/// All that comes during one write shares the next sync, up to this.
const MOST_IN_A_WRITE: usize = MAX_READ_BYTES;

#[derive(Debug)]
pub(super) struct Transfer {
    /// Its number also names the draft, and the draft's jobs.
    pub stream: StreamId,
    pub stage: TransferStage,
    pub runner: Runner,
    /// Its link has ended, and it goes on if another comes up by then.
    pub lost_until: Option<Duration>,
}

#[derive(Debug)]
pub(super) enum TransferStage {
    Locating { head: Digest, deadline: Duration },
    Reading(Box<FetchedDraft>),
}

#[derive(Debug)]
pub(super) struct FetchedDraft {
    pub listed: Listed,
    /// Where it starts in the file, how far that has come, and how far that is on the disk.
    pub from: u64,
    to: u64,
    written: u64,
    unwritten: Vec<Bytes>,
    judge: DraftJudge,
    /// Whether it is sound, once all has come.
    pub verdict: Option<bool>,
    has_file: bool,
    /// Its present link has brought some of it, and refused none.
    pub is_moving: bool,
    pub job: Option<DraftJob>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DraftJob {
    Write(usize),
    Install,
}

#[derive(Debug)]
enum DraftJudge {
    Whole(Box<FileCheck>),
    /// It goes on from the store's own part of a log.
    Rest {
        scanner: Box<LogScanner>,
        is_reached: bool,
    },
}

impl FetchedDraft {
    pub fn left(&self) -> u64 {
        self.listed.length - self.to
    }

    pub fn feed(&mut self, pieces: Vec<Bytes>) {
        for piece in &pieces {
            (self.to, self.is_moving) = (self.to + piece.len() as u64, true);
            let mut bytes = &piece[..];
            match &mut self.judge {
                DraftJudge::Whole(check) => check.feed(bytes),
                DraftJudge::Rest { scanner, is_reached } => {
                    while let Ok(Some(record)) = scanner.next_record(&mut bytes) {
                        *is_reached = record.log == self.listed;
                    }
                }
            }
        }
        self.unwritten.extend(pieces);
        self.verdict = (self.left() == 0).then(|| self.is_sound());
    }

    fn is_sound(&self) -> bool {
        Bug::StoreMendsUnchecked.is_planted()
            || match &self.judge {
                DraftJudge::Whole(check) => check.finish().is_ok(),
                DraftJudge::Rest { is_reached, .. } => *is_reached,
            }
    }

    /// It is sound and synced, and waits at most for an append to the same file.
    pub fn is_ready(&self) -> bool {
        self.verdict == Some(true) && self.has_file && self.written == self.to
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.written += bytes as u64;
    }
}

impl Transfer {
    pub fn draft(&self) -> Option<&FetchedDraft> {
        if let TransferStage::Reading(draft) = &self.stage { Some(draft) } else { None }
    }

    pub fn draft_mut(&mut self) -> Option<&mut FetchedDraft> {
        if let TransferStage::Reading(draft) = &mut self.stage { Some(draft) } else { None }
    }

    pub fn verdict(&self) -> Option<bool> {
        self.draft()?.verdict
    }

    /// False if it has failed. One that was moving outlasts its link, or a large file might never pass a bad one.
    pub fn goes_on(
        &mut self,
        volume: VolumeId,
        rank: ReadRank,
        around: &mut Surroundings,
        wake: &mut NextWake,
    ) -> bool {
        let (stream, peers) = (self.stream, &mut around.peers);
        let draft = match &mut self.stage {
            TransferStage::Reading(draft) => draft,
            TransferStage::Locating { deadline, .. } => {
                if peers.reads.is_open(stream) && wake.is_due(*deadline) {
                    peers.hang_up(stream.peer, around.now, &mut around.outputs);
                }
                return peers.reads.is_open(stream);
            }
        };
        if draft.verdict.is_some() || peers.reads.is_open(stream) {
            return draft.verdict != Some(false);
        }
        if std::mem::take(&mut draft.is_moving) {
            (self.lost_until, self.runner) = (Some(around.now + REDIAL_PATIENCE), Runner::paused());
        }
        if self.lost_until.is_some() && peers.is_up(stream.peer) && draft.written == draft.to {
            peers.reads.open(stream, volume, rank);
            peers.reads.aim(stream, draft.listed.file, draft.to..draft.listed.length);
            self.lost_until = None;
            return true;
        }
        self.lost_until.is_some_and(|until| !wake.is_due(until))
    }
}

impl Replica {
    pub(super) fn begin_draft(
        &self,
        stream: StreamId,
        listed: Listed,
        trusts_own_part: bool,
        around: &mut Surroundings,
    ) -> TransferStage {
        let own = self.files.get(listed.file).and_then(|it| it.usable_index());
        let (from, judge) =
            match own.filter(|it| trusts_own_part && (1..listed.length).contains(&it.length)) {
                Some(index) => {
                    let scanner = Box::new(index.scanner.clone());
                    (index.length, DraftJudge::Rest { scanner, is_reached: false })
                }
                None => (0, DraftJudge::Whole(Box::new(FileCheck::new(self.id, listed)))),
            };
        around.peers.reads.aim(stream, listed.file, from..listed.length);
        let (to, written) = (from, from);
        let (unwritten, verdict, has_file, is_moving, job) = Default::default();
        let mut draft = FetchedDraft {
            listed,
            from,
            to,
            written,
            unwritten,
            judge,
            verdict,
            has_file,
            is_moving,
            job,
        };
        // An empty file has come already.
        draft.feed(Vec::new());
        TransferStage::Reading(Box::new(draft))
    }

    /// Begins the draft's next job, if it has one.
    pub(super) fn work_on_draft(&mut self, transfer: &mut Transfer, around: &mut Surroundings) {
        let number = transfer.stream.number;
        let Some(draft) = transfer.draft_mut().filter(|it| it.job.is_none()) else { return };
        let (slot, file) = (FileSlot::Fetched(number), draft.listed.file);
        if draft.is_ready() {
            if !self.is_writing(file) {
                let op = match file.kind {
                    FileKind::Log => VolumeOp::Splice(slot, file, draft.from),
                    _ => VolumeOp::Name(slot, file),
                };
                draft.job = Some(DraftJob::Install);
                self.submit(DiskTask::Install(number), op, around);
            }
        } else if !draft.unwritten.is_empty() || draft.verdict.is_some() {
            let mut bytes = 0;
            let fits = |it: &mut Bytes| {
                let fits = bytes < MOST_IN_A_WRITE;
                bytes += if fits { it.len() } else { 0 };
                fits
            };
            let pieces = draft.unwritten.extract_if(.., fits).collect();
            (draft.job, draft.has_file) = (Some(DraftJob::Write(bytes)), true);
            let op = VolumeOp::Write { slot, offset: draft.written - draft.from, pieces };
            self.submit(DiskTask::Fetch(number), op, around);
        }
    }

    /// A draft that is being written is discarded when that has ended.
    pub(super) fn drop_transfer(&mut self, transfer: Transfer, around: &mut Surroundings) {
        around.peers.reads.close(transfer.stream);
        if transfer.draft().is_some_and(|it| it.has_file && it.job.is_none()) {
            self.discard_draft(transfer.stream.number, around);
        }
    }

    pub(super) fn discard_draft(&mut self, number: u64, around: &mut Surroundings) {
        self.submit(DiskTask::Note, VolumeOp::Remove(vec![FileSlot::Fetched(number)]), around);
    }

    pub(super) fn installed(&mut self, draft: &FetchedDraft, around: &mut Surroundings) {
        let &FetchedDraft { listed, from, .. } = draft;
        around.totals.mended_bytes += listed.length - from;
        if listed.file.kind != FileKind::Log {
            return self.files.insert(listed);
        }
        self.files.growing(self.id, listed.file);
        let kept = self.files.change(listed.file).expect("it was just made");
        let is_afresh = from == 0 || kept.unread == Some(ScanStart::Beginning);
        kept.unread = Some(if is_afresh { ScanStart::Beginning } else { ScanStart::EndOfIndex });
        (kept.length, kept.proof) = (kept.length.max(listed.length), FileProof::None);
        self.may_have_chores = true;
    }
}
