//! A boot's check of the segments that a state lists, for a volume with one copy.
//!
//! One write on a damaged copy makes the true disk stale, so this comes before any fence or claim.

use super::load::corrupt;
use crate::Error;
use crate::disk::{DiskOp, FileName, SegmentDepth, SegmentFault};
use std::collections::BTreeSet;
use tallyguard_layout::Listed;

pub(super) struct SegmentCheck {
    depth: SegmentDepth,
    segments: Vec<Listed>,
    /// Those that the last check found sound.
    sound: BTreeSet<FileName>,
    /// Those that it found missing, if each had been there a moment before and nothing else was wrong.
    vanished: Vec<FileName>,
    /// The same, from the look before this one.
    vanished_before: Vec<FileName>,
}

impl SegmentCheck {
    pub fn new(depth: SegmentDepth) -> Self {
        let (segments, sound, vanished, vanished_before) = Default::default();
        Self { depth, segments, sound, vanished, vanished_before }
    }

    pub fn begin_look(&mut self) {
        self.vanished_before = std::mem::take(&mut self.vanished);
    }

    pub fn hashes(&self) -> bool {
        self.depth != SegmentDepth::Length
    }

    /// Returns how many bytes the disk has to read for it.
    pub fn begin(&mut self, segments: Vec<Listed>) -> usize {
        self.segments = segments;
        let new = self.segments.iter().filter(|it| self.hashes() && !self.sound.contains(&it.file));
        new.map(|it| it.length as usize).sum()
    }

    /// Whether all that the last look lacked has been replaced in the state of this one, as a busy owner's merges
    /// do. That look was then sound after all.
    pub fn vindicates_the_last(&self) -> bool {
        let vanished = &self.vanished_before;
        !vanished.is_empty() && self.segments.iter().all(|it| !vanished.contains(&it.file))
    }

    pub fn has_only_vanished(&self) -> bool {
        !self.vanished.is_empty()
    }

    pub fn op(&self) -> DiskOp {
        DiskOp::CheckSegments { segments: self.segments.clone(), depth: self.depth }
    }

    /// `listing` is the directory as this look began, in order.
    pub fn end(
        &mut self,
        faults: &[(FileName, SegmentFault)],
        listing: &[FileName],
    ) -> Result<(), Error> {
        let was_there = |file| self.sound.contains(file) || listing.binary_search(file).is_ok();
        let worst =
            faults.iter().find(|(file, fault)| *fault != SegmentFault::Missing || !was_there(file));
        self.vanished = faults.iter().filter(|_| worst.is_none()).map(|it| it.0).collect();
        let named = worst.or(faults.first());
        self.sound = self.segments.iter().map(|it| it.file).collect();
        faults.iter().for_each(|(file, _)| _ = self.sound.remove(file));
        let Some(&(file, fault)) = named else { return Ok(()) };
        let others = match faults.len() - 1 {
            0 => String::new(),
            more => format!(", and {more} more of its segments are not sound"),
        };
        let advice = "A sound file of that name, from any copy of the volume, can replace it";
        let last_resort = match self.hashes() {
            true => String::new(),
            false => format!(
                ". If this is the volume's own directory and no copy has that file, make an empty \
                 file {file}.lost there, and the other keys can be read"
            ),
        };
        Err(corrupt(file, format_args!("{fault}{others}. {advice}{last_resort}")))
    }
}
