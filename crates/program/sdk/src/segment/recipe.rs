//! What a step of a spill or a merge read, so that its segment can be made again, byte for byte.

use super::cursor::{KeyBounds, MergedCursor, PageSource};
use super::list;
use super::reader::{BlockSource, ReadFailure, SegmentReader};
use super::run::{RunParts, RunWalk, SegmentPart, parts_from};
use super::writer::{SegmentPlan, SegmentWriter};
use crate::disk::DiskOp;
use crate::wiped::Wiped;
use std::sync::Arc;
use tallyguard_layout::{FileName, Listed};

pub(crate) struct SegmentRecipe {
    pub made: Listed,
    /// The segments that had its keys. A spill has none.
    pub inputs: Vec<FileName>,
    /// Those as a list of runs. The segments themselves would count as having a reader.
    runs: Wiped,
    plan: SegmentPlan,
    bounds: KeyBounds,
    drops_deletions: bool,
}

impl SegmentRecipe {
    pub(super) fn new(
        made: &SegmentPart,
        inputs: &[RunParts],
        plan: SegmentPlan,
        drops_deletions: bool,
    ) -> Self {
        let (first, last) = (&made.first_key[..], &made.segment.last_key[..]);
        let overlap = |run: &RunParts| {
            let parts = parts_from(run, first).iter().take_while(|it| it.first_key[..] <= *last);
            Arc::new(Vec::from_iter(parts.cloned()))
        };
        let runs = Vec::from_iter(inputs.iter().map(overlap));
        let end = Wiped([last, &[0]].concat());
        Self {
            made: made.segment.facts.listed,
            inputs: runs
                .iter()
                .flat_map(|it| it.iter())
                .map(|it| it.segment.facts.listed.file)
                .collect(),
            runs: list::encode(runs.iter()),
            plan,
            bounds: KeyBounds::new(first, Some(&end)),
            drops_deletions,
        }
    }

    /// The whole file. A spill's needs its `table`.
    pub fn follow(
        &self,
        table: Option<Box<dyn PageSource>>,
        disk: &dyn BlockSource,
    ) -> Result<Vec<u8>, ReadFailure> {
        let runs = list::decode(&self.plan.keys, &self.runs).expect("it has encoded them itself");
        let sources = table.into_iter().chain(runs.iter().map(RunWalk::scanning));
        let mut cursor = MergedCursor::new(sources, self.bounds.clone());
        let mut writer = SegmentWriter::of(self.plan.clone());
        let mut whole = Vec::with_capacity(self.made.length as usize);
        let mut keep = |piece: Option<DiskOp>| {
            if let Some(DiskOp::Append { bytes, .. }) = piece {
                whole.extend_from_slice(&bytes);
            }
        };
        loop {
            cursor.advance(SegmentReader::uncached(disk))?;
            let Some(entry) = cursor.entry() else { break };
            if entry.value.is_some() || !self.drops_deletions {
                keep(writer.push(entry));
            }
        }
        keep(writer.finish().map(|it| it.0));
        // It has the first one's key and nonces, so no other bytes may leave.
        assert!(blake3::hash(&whole) == self.made.hash.0, "a segment is made the same each time");
        Ok(whole)
    }
}
