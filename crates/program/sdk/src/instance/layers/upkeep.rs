//! Proofs, removals and the scrub. Each stays owed until the disk has answered.
//!
//! They share the merges' lane, but for a spill's check, since writes must wait for no merge.

use super::super::backoff::Backoff;
use super::super::bare::BareInstance;
use super::super::ownership::Course;
use super::{LayerFiles, MergeTask};
use crate::disk::{DiskOp, DiskReply, FileName, SegmentDepth, is_shortage};
use crate::segment::ReadFailure;
use crate::store::Store;
use std::io::ErrorKind::TimedOut;
use tallyguard_layout::Listed;

pub(super) enum UpkeepTask {
    Proving(Vec<Listed>),
    Mending,
    Removing(Vec<FileName>),
    Scrubbing,
}

fn check_of(segments: Vec<Listed>) -> DiskOp {
    DiskOp::CheckSegments { segments, depth: SegmentDepth::Hash }
}

impl LayerFiles {
    /// Whether the files that an acked spill replaces may be removed.
    pub fn spill_is_proven(&self) -> bool {
        self.proofs.of_the_spill().next().is_none()
    }

    /// Answer with [`Self::spill_is_checked`], or [`Self::rest_the_upkeep`].
    pub fn check_the_spill(&self) -> Option<DiskOp> {
        let may_check = !self.upkeep_rests && !self.proofs.is_mending();
        may_check.then(|| check_of(self.proofs.of_the_spill().collect()))
    }

    pub fn spill_is_checked(&mut self, reply: &DiskReply) {
        self.proofs.check_done(&Vec::from_iter(self.proofs.of_the_spill()), reply);
    }

    pub fn rest_the_upkeep(&mut self) {
        self.upkeep_rests = true;
    }

    /// The scrub gets one turn for each step of a merge.
    pub(super) fn next_upkeep(
        &mut self,
        course: Course,
        store: &Store,
    ) -> Option<(MergeTask, DiskOp)> {
        match course {
            Course::Serve => {}
            Course::Close => self.scrub.close(store.runs()),
            Course::Destroy => self.proofs.release(|_| true),
        }
        let dead = &mut self.listing.dead;
        let (task, op) = if self.upkeep_rests {
            return None;
        } else if self.proofs.is_mending() {
            (UpkeepTask::Mending, self.proofs.next_mending()?)
        } else if !dead.is_empty() {
            match Vec::from_iter(self.proofs.replacing(dead)) {
                due if !due.is_empty() => (UpkeepTask::Proving(due.clone()), check_of(due)),
                _ => (UpkeepTask::Removing(dead.clone()), DiskOp::Remove(std::mem::take(dead))),
            }
        } else if course == Course::Destroy || self.has_just_checked && self.merge.is_some() {
            return None;
        } else {
            let check = self.scrub.next_check(store.runs())?;
            self.has_just_checked = true;
            (UpkeepTask::Scrubbing, check)
        };
        Some((MergeTask::Upkeep(task), op))
    }

    pub(super) fn upkeep_done(
        &mut self,
        task: UpkeepTask,
        reply: DiskReply,
        store: &mut Store,
        bare: &mut BareInstance,
    ) {
        let mut has_repaired = false;
        match (task, reply) {
            (task, DiskReply::Damaged) => return self.upkeep_failed(task, bare),
            (UpkeepTask::Proving(asked), reply) => self.proofs.check_done(&asked, &reply),
            (UpkeepTask::Mending, _) => {
                has_repaired = self.scrub.note_sound(self.proofs.end_mending().into_iter());
            }
            (UpkeepTask::Removing(_), _) => {}
            (UpkeepTask::Scrubbing, DiskReply::Unfinished) => self.scrub.check_is_unfinished(),
            (UpkeepTask::Scrubbing, reply) => {
                let faults = if let DiskReply::Unsound(faults) = reply { faults } else { vec![] };
                let unsound = Vec::from_iter(faults.iter().map(|it| it.0));
                has_repaired = self.scrub.check_done(&unsound, bare);
            }
        }
        self.upkeep_backoff = Backoff::default();
        if has_repaired {
            store.forget_damage();
        }
    }

    pub(super) fn upkeep_failed(&mut self, task: UpkeepTask, bare: &BareInstance) {
        match task {
            UpkeepTask::Proving(_) => {}
            UpkeepTask::Mending => _ = self.proofs.end_mending(),
            // The next launch removes them.
            UpkeepTask::Removing(_) if bare.ownership.course != Course::Serve => return,
            UpkeepTask::Removing(files) => self.listing.dead.extend(files),
            UpkeepTask::Scrubbing => self.scrub.check_failed(),
        }
        self.rest_the_upkeep();
    }

    pub(super) fn take_remade(
        &mut self,
        made: Result<Vec<u8>, ReadFailure>,
        bare: &mut BareInstance,
    ) {
        // It may be a successor that has removed the file.
        bare.ask_who_owns();
        match made {
            Ok(bytes) => self.proofs.take_remade(bytes),
            Err(ReadFailure { error, .. }) if error.kind() == TimedOut || is_shortage(&error) => {
                self.upkeep_failed(UpkeepTask::Mending, bare);
            }
            // Its inputs are damaged too, so there is no sound copy left to keep.
            Err(_) => {
                let Some(lost) = self.proofs.end_mending() else { return };
                self.proofs.release(|file| file == lost);
                self.scrub.suspect(lost, bare);
            }
        }
    }
}
