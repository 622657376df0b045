//! What a new segment replaces goes only once that segment has been found sound, after the ack.
//!
//! The ack can wait through an outage, so the check at a segment's end is not enough. Until the verdict, each
//! keeps its recipe, and a spill its table. One that fails is made again under its own name, so the head stays true.

use super::job::{UnprovenSegment, VolumeJob, VolumeWork};
use crate::disk::{DiskOp, DiskReply, FileName};
use crate::segment::SegmentRecipe;
use crate::store::MemoryTable;
use std::sync::Arc;
use tallyguard_layout::Listed;

enum MendingStage {
    Wanted,
    Making,
    Made(Vec<u8>),
}

#[derive(Default)]
pub(super) struct SegmentProofs {
    /// Oldest first, since a later one may have been made from an earlier.
    unproven: Vec<UnprovenSegment>,
    mending: Option<(UnprovenSegment, MendingStage)>,
    /// Nothing needs these any more. They take long to wipe.
    unwiped: Vec<MemoryTable>,
}

impl SegmentProofs {
    pub fn note_step(&mut self, recipe: Option<Box<SegmentRecipe>>, spilled: Option<MemoryTable>) {
        self.unproven.extend(recipe.map(|it| UnprovenSegment { recipe: it.into(), table: None }));
        let Some(table) = spilled.map(Arc::new) else { return };
        for segment in self.unproven.iter_mut().filter(|it| it.recipe.inputs.is_empty()) {
            segment.table.get_or_insert_with(|| table.clone());
        }
        self.unwiped.extend(Arc::into_inner(table));
    }

    /// The segments that need a verdict before the logs go.
    pub fn of_the_spill(&self) -> impl Iterator<Item = Listed> {
        self.unproven.iter().filter(|it| it.recipe.inputs.is_empty()).map(|it| it.recipe.made)
    }

    /// Those that need one before the `dead` segments go.
    pub fn replacing(&self, dead: &[FileName]) -> impl Iterator<Item = Listed> {
        let recipes = self.unproven.iter().map(|it| &it.recipe);
        let due = recipes
            .filter(|it| it.inputs.iter().chain([&it.made.file]).any(|it| dead.contains(it)));
        due.map(|it| it.made)
    }

    /// Nothing is checked or removed meanwhile.
    pub fn is_mending(&self) -> bool {
        self.mending.is_some()
    }

    pub fn next_mending(&mut self) -> Option<DiskOp> {
        let (segment, stage) = self.mending.as_mut()?;
        let MendingStage::Made(bytes) = stage else { return None };
        let (segment, bytes) = (segment.recipe.made, std::mem::take(bytes));
        *stage = MendingStage::Making;
        Some(DiskOp::Mend { segment, bytes })
    }

    /// Nothing changes without a verdict, so the same is asked again. If one segment is unsound, it may need the
    /// inputs of any.
    pub fn check_done(&mut self, asked: &[Listed], reply: &DiskReply) {
        match reply {
            DiskReply::Done => self.release(|file| asked.iter().any(|it| it.file == file)),
            DiskReply::Unsound(faults) if !self.is_mending() => {
                let oldest =
                    self.unproven.iter().find(|it| faults.iter().any(|at| at.0 == it.file()));
                self.mending = oldest.map(|it| (it.clone(), MendingStage::Wanted));
            }
            _ => {}
        }
    }

    pub fn next_job(&mut self) -> Option<VolumeJob> {
        if let Some((segment, stage @ MendingStage::Wanted)) = &mut self.mending {
            *stage = MendingStage::Making;
            return Some(VolumeJob(VolumeWork::Remake(segment.clone())));
        }
        self.unwiped.pop().map(|table| VolumeJob(VolumeWork::Wipe(table)))
    }

    pub fn take_remade(&mut self, bytes: Vec<u8>) {
        if let Some((_, stage)) = &mut self.mending {
            *stage = MendingStage::Made(bytes);
        }
    }

    /// However that went, the segment is checked again.
    pub fn end_mending(&mut self) -> Option<FileName> {
        self.mending.take().map(|(segment, _)| segment.file())
    }

    pub fn release(&mut self, is_settled: impl Fn(FileName) -> bool) {
        let tables =
            self.unproven.extract_if(.., |it| is_settled(it.file())).filter_map(|it| it.table);
        self.unwiped.extend(tables.filter_map(Arc::into_inner));
    }
}
