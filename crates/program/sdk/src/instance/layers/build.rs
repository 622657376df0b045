//! The making of one segment. Each piece is sealed while the one before it is written.
//!
//! A short append holds up the log's syncs least. But once writes are being slowed, several pieces share a sync.
//! Where a sync is slow however little it has, most of a segment then does.

use super::job::{BuildPlace, VolumeJob, VolumeWork};
use super::pace::{BuildHaste, PaceTime, SegmentAppend};
use crate::disk::{DiskOp, Ends, FileName};
use crate::segment::{BuiltSegment, JobId, JobPiece, SegmentJob};

/// The most pieces in one append, if it is hurried and if it is gathered.
const HURRIED_PIECES: usize = 4;
const GATHERED_PIECES: usize = 32;

pub(super) struct SegmentBuild {
    pub id: JobId,
    pub file: FileName,
    pub place: BuildPlace,
    /// None while it makes a piece, and once it is done.
    job: Option<Box<SegmentJob>>,
    /// The piece that is ready, and waits for the disk.
    next: Option<JobPiece>,
    /// How many have been joined to make that one.
    pieces: usize,
    appending: Option<SegmentAppend>,
    /// An append has been asked for, so there may be a file.
    pub has_begun: bool,
    pub synced_bytes: usize,
}

impl SegmentBuild {
    pub fn new(job: SegmentJob, file: FileName, place: BuildPlace) -> Self {
        let (id, job) = (job.id(), Some(Box::new(job)));
        let (next, pieces, appending, has_begun, synced_bytes) = Default::default();
        Self { id, file, place, job, next, pieces, appending, has_begun, synced_bytes }
    }

    fn may_grow(&self, haste: BuildHaste) -> bool {
        let most = match haste {
            BuildHaste::Calm => 1,
            // Two long appends would take too much memory.
            BuildHaste::Gathering
                if self.appending.is_none_or(|it| it.pieces <= HURRIED_PIECES) =>
            {
                GATHERED_PIECES
            }
            _ => HURRIED_PIECES,
        };
        self.pieces < most
            && matches!(
                self.next,
                Some(JobPiece::Append(DiskOp::Append { ends: Ends::Nothing, .. }))
            )
    }

    pub fn next_job(&mut self, haste: BuildHaste) -> Option<VolumeJob> {
        let is_wanted = self.next.is_none() || self.may_grow(haste);
        let job = self.job.take_if(|_| is_wanted)?;
        Some(VolumeJob(VolumeWork::Piece(self.place, job)))
    }

    pub fn take_piece(&mut self, job: Box<SegmentJob>, piece: JobPiece) {
        self.job = matches!(piece, JobPiece::Append(_)).then_some(job);
        match (&mut self.next, piece) {
            (
                Some(JobPiece::Append(DiskOp::Append { bytes, ends, .. })),
                JobPiece::Append(DiskOp::Append { bytes: more, ends: later, .. }),
            ) => {
                bytes.extend_from_slice(&more);
                (*ends, self.pieces) = (later, self.pieces + 1);
            }
            (next, piece) => (*next, self.pieces) = (Some(piece), 1),
        }
    }

    /// Its lane must be free.
    pub fn next_append(&mut self, haste: BuildHaste, now: PaceTime) -> Option<DiskOp> {
        let waits = haste == BuildHaste::Gathering && self.may_grow(haste);
        let is_ready = |it: &mut JobPiece| !waits && matches!(it, JobPiece::Append(_));
        let JobPiece::Append(op) = self.next.take_if(is_ready)? else { return None };
        let bytes = if let DiskOp::Append { bytes, .. } = &op { bytes.len() } else { 0 };
        self.appending = Some(SegmentAppend { bytes, pieces: self.pieces, began: now });
        self.has_begun = true;
        Some(op)
    }

    pub fn append_done(&mut self) -> Option<SegmentAppend> {
        self.appending.take().inspect(|it| self.synced_bytes += it.bytes)
    }

    /// The result, once all of the file is synced.
    pub fn take_built(&mut self) -> Option<BuiltSegment> {
        let is_done = |it: &mut JobPiece| matches!(it, JobPiece::Done(_));
        match self.next.take_if(|it| is_done(it) && self.appending.is_none())? {
            JobPiece::Done(built) => Some(built),
            JobPiece::Append(_) => None,
        }
    }
}
