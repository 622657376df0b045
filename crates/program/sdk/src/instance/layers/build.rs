//! The making of one segment. Each piece is sealed while the one before it is written.
//!
//! A short append holds up the log's syncs least. But once writes are being slowed, several pieces share a sync.

use super::job::{BuildPlace, VolumeJob, VolumeWork};
use crate::disk::{DiskOp, Ends, FileName};
use crate::segment::{BuiltSegment, JobId, JobPiece, SegmentJob};

/// The most pieces in one append.
const HURRIED_PIECES: usize = 4;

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
    /// The length of the append that is outstanding.
    appending: Option<usize>,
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

    pub fn next_job(&mut self, is_hurried: bool) -> Option<VolumeJob> {
        let may_grow = is_hurried
            && self.pieces < HURRIED_PIECES
            && matches!(
                self.next,
                Some(JobPiece::Append(DiskOp::Append { ends: Ends::Nothing, .. }))
            );
        let job = self.job.take_if(|_| self.next.is_none() || may_grow)?;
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
    pub fn next_append(&mut self) -> Option<DiskOp> {
        let JobPiece::Append(op) = self.next.take_if(|it| matches!(it, JobPiece::Append(_)))?
        else {
            return None;
        };
        let length = if let DiskOp::Append { bytes, .. } = &op { bytes.len() } else { 0 };
        (self.appending, self.has_begun) = (Some(length), true);
        Some(op)
    }

    /// Returns how many bytes that has synced.
    pub fn append_done(&mut self) -> usize {
        let bytes = self.appending.take().unwrap_or(0);
        self.synced_bytes += bytes;
        bytes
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
