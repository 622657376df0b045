//! One step of a spill or a merge. It makes at most one segment, and needs no lock.

use super::cursor::{KeyBounds, MergedCursor, PageSource};
use super::reader::{BlockSource, ReadFailure, SegmentReader};
use super::recipe::SegmentRecipe;
use super::run::{RunParts, RunWalk, SegmentPart};
use super::writer::SegmentWriter;
use crate::disk::DiskOp;
use crate::wiped::Wiped;
use tallyguard_layout::Listed;

/// A step that drops most of what it reads ends after this many segments' worth, and so frees their room.
const MOST_READ_SEGMENTS: u64 = 4;
/// A segment below this share of the present size is merged with its neighbours, even if it overlaps none.
const LEAST_MOVED_SHARE: u64 = 4;

/// Tells apart the spill and the merges that are under way. It is the id of the run that each makes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct JobId(pub(super) u64);

pub(crate) enum JobPiece {
    /// Each must be synced before the next. The last ends the file.
    Append(DiskOp),
    Done(BuiltSegment),
}

/// What a step did. It counts once it has been landed.
pub(crate) struct BuiltSegment {
    pub(super) job: JobId,
    pub(super) made: Option<SegmentPart>,
    /// Segments of the inputs that come before `made`, and go to the output as they are.
    pub(super) moved: Vec<SegmentPart>,
    /// The least key that each input has left.
    pub(super) rests: Vec<Option<Wiped>>,
    /// That of `made`.
    pub recipe: Option<Box<SegmentRecipe>>,
}

impl BuiltSegment {
    /// None if the step made no file.
    pub fn file(&self) -> Option<Listed> {
        self.made.as_ref().map(|part| part.segment.facts.listed)
    }
}

/// What a step is to make.
pub(super) struct JobOutput {
    pub job: JobId,
    pub writer: SegmentWriter,
    pub segment_bytes: u64,
    /// A longer segment of an input is written again, even if it overlaps none.
    pub longest_moved: u64,
    /// No run lies beneath it, so a deletion would hide nothing.
    pub is_oldest: bool,
}

pub(crate) struct SegmentJob {
    id: JobId,
    stage: JobStage,
}

enum JobStage {
    Writing(Box<JobWork>),
    Written(BuiltSegment),
    Ended,
}

struct JobWork {
    output: JobOutput,
    cursor: MergedCursor,
    inputs: usize,
    /// A merge's inputs.
    runs: Vec<RunParts>,
    /// The inputs' segments that could go to the output as they are, with their inputs, last first.
    movable: Vec<(usize, SegmentPart)>,
}

impl JobOutput {
    fn can_take_as_it_is(&self, part: &SegmentPart) -> bool {
        let is_clean = !self.is_oldest || part.segment.facts.deletions == 0;
        let sizes = self.segment_bytes / LEAST_MOVED_SHARE..=self.longest_moved;
        part.is_whole && is_clean && sizes.contains(&part.segment.bytes())
    }
}

impl SegmentJob {
    pub(super) fn spill(output: JobOutput, table: Box<dyn PageSource>, from: &[u8]) -> Self {
        let cursor = MergedCursor::new([table].into_iter(), KeyBounds::new(from, None));
        Self::writing(JobWork { output, cursor, inputs: 1, runs: Vec::new(), movable: Vec::new() })
    }

    /// Segments that overlap no other are moved unread, so keys that are loaded in order are written once.
    pub(super) fn merge(output: JobOutput, inputs: &[RunParts]) -> Self {
        let of_inputs = inputs.iter().enumerate();
        let mut parts =
            Vec::from_iter(of_inputs.flat_map(|(input, it)| it.iter().map(move |it| (input, it))));
        parts.sort_by_key(|(_, part)| &part.first_key[..]);
        let moves = |at: &usize| {
            let (part, next) = (parts[*at].1, parts.get(at + 1));
            let is_apart =
                next.is_none_or(|(_, next)| part.segment.last_key[..] < next.first_key[..]);
            is_apart && output.can_take_as_it_is(part)
        };
        let (moved, left) = parts.split_at((0..parts.len()).take_while(moves).count());
        if !moved.is_empty() {
            let rest = |input| Some(left.iter().find(|it| it.0 == input)?.1.first_key.clone());
            let built = BuiltSegment {
                job: output.job,
                made: None,
                recipe: None,
                moved: moved.iter().map(|(_, part)| (*part).clone()).collect(),
                rests: (0..inputs.len()).map(rest).collect(),
            };
            return Self { id: output.job, stage: JobStage::Written(built) };
        }
        let movable = parts.iter().rev().filter(|(_, part)| output.can_take_as_it_is(part));
        let movable = movable.map(|(input, part)| (*input, (*part).clone())).collect();
        let cursor = MergedCursor::new(inputs.iter().map(RunWalk::scanning), KeyBounds::default());
        Self::writing(JobWork {
            output,
            cursor,
            inputs: inputs.len(),
            runs: inputs.to_vec(),
            movable,
        })
    }

    fn writing(work: JobWork) -> Self {
        Self { id: work.output.job, stage: JobStage::Writing(Box::new(work)) }
    }

    pub fn id(&self) -> JobId {
        self.id
    }

    /// It must not be called again after a failure, or once it is done.
    pub fn next_piece(&mut self, disk: &dyn BlockSource) -> Result<JobPiece, ReadFailure> {
        let mut work = match std::mem::replace(&mut self.stage, JobStage::Ended) {
            JobStage::Writing(work) => work,
            JobStage::Written(built) => return Ok(JobPiece::Done(built)),
            JobStage::Ended => unreachable!("the job has ended"),
        };
        if let Some(append) = work.fill_piece(SegmentReader::uncached(disk))? {
            self.stage = JobStage::Writing(work);
            return Ok(JobPiece::Append(append));
        }
        let rest = |input| work.cursor.key_of(input).map(|key| Wiped(key.to_vec()));
        let rests = (0..work.inputs).map(rest).collect();
        let (plan, is_oldest) = (work.output.writer.plan.clone(), work.output.is_oldest);
        let (append, made) = work.output.writer.finish().unzip();
        let recipe =
            made.as_ref().map(|it| SegmentRecipe::new(it, &work.runs, plan, is_oldest).into());
        let built = BuiltSegment { job: self.id, made, moved: Vec::new(), rests, recipe };
        let Some(append) = append else { return Ok(JobPiece::Done(built)) };
        self.stage = JobStage::Written(built);
        Ok(JobPiece::Append(append))
    }
}

impl JobWork {
    /// None at the step's end, when the cursor is at the first key that is left.
    fn fill_piece(&mut self, reader: SegmentReader) -> Result<Option<DiskOp>, ReadFailure> {
        loop {
            self.cursor.advance(reader)?;
            if self.cursor.passed_bytes > 0 && (self.is_full() || self.is_at_a_movable_segment()) {
                return Ok(None);
            }
            let Some(entry) = self.cursor.entry() else { return Ok(None) };
            if (entry.value.is_some() || !self.output.is_oldest)
                && let Some(append) = self.output.writer.push(entry)
            {
                return Ok(Some(append));
            }
        }
    }

    fn is_full(&self) -> bool {
        let JobOutput { writer, segment_bytes, .. } = &self.output;
        writer.bytes() >= *segment_bytes
            || self.cursor.passed_bytes >= MOST_READ_SEGMENTS * segment_bytes
    }

    fn is_at_a_movable_segment(&mut self) -> bool {
        let Some(entry) = self.cursor.entry() else { return false };
        while let Some((input, part)) = self.movable.pop_if(|it| it.1.first_key[..] <= *entry.key) {
            let last = &part.segment.last_key[..];
            let is_past = |other| self.cursor.key_of(other).is_none_or(|key| key > last);
            if part.first_key[..] == *entry.key
                && (0..self.inputs).all(|it| it == input || is_past(it))
            {
                return true;
            }
        }
        false
    }
}
