//! Work that is too slow for the volume's lock.

use crate::SpillLimits;
use crate::disk::{FileName, Lane};
use crate::segment::{BlockSource, JobPiece, ReadFailure, SegmentJob, SegmentRecipe};
use crate::store::MemoryTable;
use std::fmt;
use std::sync::Arc;

/// The next table uses the memory of a smaller one again. Only a first spill's is this large.
const LEAST_RELEASED_TABLE: usize = 2 * SpillLimits::DEFAULT.table_bytes;

/// A piece of a spill or a merge, which takes some milliseconds and may read the disk. Run it with no
/// lock held, and give the result to [`Instance::job_done`](crate::instance::Instance::job_done).
pub struct VolumeJob(pub(super) VolumeWork);

pub(super) enum VolumeWork {
    Piece(BuildPlace, Box<SegmentJob>),
    /// All of a segment that was damaged before what it replaces had gone.
    Remake(UnprovenSegment),
    /// A table that has been spilled.
    Wipe(MemoryTable),
}

/// What it takes to make a segment again.
#[derive(Clone)]
pub(super) struct UnprovenSegment {
    pub recipe: Arc<SegmentRecipe>,
    /// A spill's, once the store has let go of it.
    pub table: Option<Arc<MemoryTable>>,
}

impl UnprovenSegment {
    pub fn file(&self) -> FileName {
        self.recipe.made.file
    }
}

/// Which build a piece is for. One that was given up can still have a piece out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct BuildPlace {
    pub lane: Lane,
    pub serial: u32,
}

/// What a [`VolumeJob`] has made.
pub struct DoneJob(pub(super) DoneWork);

pub(super) enum DoneWork {
    Piece(MadePiece),
    Remade(Result<Vec<u8>, ReadFailure>),
    Wiped,
}

pub(super) struct MadePiece {
    pub place: BuildPlace,
    pub job: Box<SegmentJob>,
    pub piece: Result<JobPiece, ReadFailure>,
}

impl fmt::Debug for VolumeJob {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("VolumeJob").field(&self.lane()).finish()
    }
}

impl VolumeJob {
    /// A merge's jobs must not hold up those of the other lane.
    pub fn lane(&self) -> Lane {
        match self.0 {
            VolumeWork::Piece(place, _) => place.lane,
            VolumeWork::Remake(_) => Lane::Merge,
            VolumeWork::Wipe(_) => Lane::Background,
        }
    }

    /// Does the work. Only a merge reads `disk`.
    pub fn run(self, disk: &dyn BlockSource) -> DoneJob {
        DoneJob(match self.0 {
            VolumeWork::Piece(place, mut job) => {
                DoneWork::Piece(MadePiece { place, piece: job.next_piece(disk), job })
            }
            VolumeWork::Remake(UnprovenSegment { recipe, table }) => {
                DoneWork::Remade(recipe.follow(table.map(|it| it.walk()), disk))
            }
            VolumeWork::Wipe(table) => {
                let is_large = table.encoded_bytes >= LEAST_RELEASED_TABLE;
                drop(table);
                is_large.then(crate::heap::release_free_pages);
                DoneWork::Wiped
            }
        })
    }
}
