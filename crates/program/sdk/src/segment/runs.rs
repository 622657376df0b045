//! The list of runs, with the spill and the merges that are changing it.
//!
//! A merge lands a segment at a time into a run just beneath its inputs, and trims those to the keys that
//! follow. So every list on the way holds the same state, and a merge needs little room. A restart
//! forgets that it was a merge, and loses none of its work.

use super::cache::ContentsId;
use super::cursor::PageSource;
use super::file::{KeyOdds, RetiredSegment, SealedSegment};
use super::job::{BuiltSegment, JobId, JobOutput, SegmentJob};
use super::list;
use super::plan::{self, RunShares, RunSize};
use super::run::{RunParts, RunWalk, SegmentPart, parts_from};
use super::sizes::SegmentSizes;
use super::writer::SegmentWriter;
use crate::format::Keys;
use crate::wiped::Wiped;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use tallyguard_layout::{Damage, FileName, Listed};
use tallyguard_protocol::planted::Bug;

/// A segment is *long* past this many times the present size, as when it was made on slow syncs.
const LONG_MULTIPLE: u64 = 2;

/// Clones are cheap, and keep their segments from being removed. The default has never spilled.
#[derive(Clone, Default)]
pub(crate) struct Runs(Option<Arc<RunList>>);

#[derive(Clone, Default)]
struct RunList {
    /// Newest first.
    runs: Vec<SortedRun>,
    /// Its output is the first run.
    spill: Option<SpillProgress>,
    /// They take steps in turn, so that a long one holds up no other.
    merges: VecDeque<MergeProgress>,
    damaged: Vec<FileName>,
    /// Everything is to be merged into one run, whether or not that is due.
    is_compacting: bool,
    /// Merges move no long segment whole, since the reserve for one costs room.
    shortens: bool,
    /// See [`plan::guess`].
    misses: u32,
    last_job: u64,
    /// Only a spill changes it, since a merge changes no key's value.
    contents: ContentsId,
}

#[derive(Clone)]
struct SortedRun {
    parts: RunParts,
    /// The spill or the merge that it is part of. Of a merge's runs, the last is the output.
    job: Option<JobId>,
}

#[derive(Clone)]
struct SpillProgress {
    job: JobId,
    next_key: Wiped,
    has_step_out: bool,
}

#[derive(Clone, Copy)]
struct MergeProgress {
    job: JobId,
    /// Of its inputs, when it began.
    bytes: u64,
    is_a_guess: bool,
    has_step_out: bool,
}

impl MergeProgress {
    fn may_step(&self, largest: u64) -> bool {
        !self.has_step_out && self.bytes <= largest
    }
}

impl Runs {
    /// It is empty only if the volume has never spilled.
    pub fn encode(&self) -> Wiped {
        self.0.as_ref().map_or_else(Wiped::default, |_| list::encode(self.each()))
    }

    pub fn decode(keys: &Keys, bytes: &[u8]) -> Result<Self, Damage> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let runs =
            list::decode(keys, bytes)?.into_iter().map(|parts| SortedRun { parts, job: None });
        let mut list = RunList { runs: runs.collect(), ..RunList::default() };
        list.plan();
        Ok(Self(Some(Arc::new(list))))
    }

    /// Whether the table is only a part of the state. It stays so, even if no run is left.
    pub fn is_layered(&self) -> bool {
        self.0.is_some()
    }

    pub(super) fn each(&self) -> impl DoubleEndedIterator<Item = &RunParts> {
        let runs = self.0.iter().flat_map(|list| &list.runs);
        runs.map(|run| &run.parts).filter(|parts| !parts.is_empty())
    }

    pub fn files(&self) -> impl Iterator<Item = Listed> {
        self.each().flat_map(|parts| parts.iter()).map(|part| part.segment.facts.listed)
    }

    pub fn count(&self) -> usize {
        self.each().count()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files().map(|listed| listed.length).sum()
    }

    /// The sum of each run's largest segment.
    pub fn largest_segments(&self) -> u64 {
        self.each().filter_map(|parts| parts.iter().map(|part| part.segment.bytes()).max()).sum()
    }

    pub fn shares(&self) -> RunShares {
        let (mut shares, mut last_key) = (RunShares::default(), None::<&[u8]>);
        for parts in self.each().rev() {
            if shares.upper == 0 && last_key < Some(&parts[0].first_key) {
                shares.base += size_of_run(parts).bytes;
                last_key = parts.last().map(|part| &part.segment.last_key[..]);
            } else {
                shares.upper += size_of_run(parts).bytes;
            }
        }
        shares
    }

    /// Merges of more than `largest` bytes do not count, here and in [`Self::next_merge`].
    pub fn has_merge_work(&self, largest: u64) -> bool {
        self.0.iter().flat_map(|list| &list.merges).any(|merge| merge.may_step(largest))
    }

    /// About what deleting one key would free.
    pub fn bytes_an_entry(&self) -> u64 {
        let sizes = self.each().map(|parts| size_of_run(parts));
        sizes.max_by_key(|size| size.bytes).unwrap_or_default().bytes_an_entry()
    }

    /// How many entries have a value, and how many are deletions. Some of them hide others.
    pub fn entries(&self) -> (u64, u64) {
        let sizes = self.each().map(|parts| size_of_run(parts));
        sizes.fold((0, 0), |sum, it| (sum.0 + it.entries - it.deletions, sum.1 + it.deletions))
    }

    /// None if it has never spilled.
    pub(super) fn contents(&self) -> Option<ContentsId> {
        self.0.as_ref().map(|list| list.contents)
    }

    /// Those whose keys reach from before `key` to after it, newest first.
    pub(super) fn segments_for(
        &self,
        key: &[u8],
    ) -> impl Iterator<Item = (&SealedSegment, KeyOdds)> {
        let parts = self.each().filter_map(move |parts| parts_from(parts, key).first());
        let mut parts = parts.filter(move |part| part.first_key[..] <= *key).peekable();
        std::iter::from_fn(move || {
            let segment = &*parts.next()?.segment;
            Some((segment, parts.peek().map_or(KeyOdds::Likely, |_| KeyOdds::Unlikely)))
        })
    }

    /// Newest first.
    pub fn walks(&self) -> impl Iterator<Item = Box<dyn PageSource>> {
        self.each().map(RunWalk::boxed)
    }

    fn list(&mut self) -> &mut RunList {
        Arc::make_mut(self.0.get_or_insert_default())
    }

    pub fn become_layered(&mut self) {
        self.0.get_or_insert_default();
    }

    /// The next step of spilling `table`, of `table_bytes`. It must be the same until a step has finished it.
    pub fn next_spill(
        &mut self,
        (table, table_bytes): (Box<dyn PageSource>, usize),
        keys: &Keys,
        file: FileName,
        sizes: SegmentSizes,
    ) -> Option<SegmentJob> {
        let segment_bytes = sizes.segment_for(self.stored_bytes() + table_bytes as u64);
        let list = self.list();
        if list.spill.is_none() {
            let job = list.start_run(0);
            list.spill =
                Some(SpillProgress { job, next_key: Wiped::default(), has_step_out: false });
        }
        let spill = list.spill.as_mut().filter(|spill| !spill.has_step_out)?;
        spill.has_step_out = true;
        let (job, is_oldest) = (spill.job, list.runs.len() == 1);
        let writer = SegmentWriter::new(keys, file, sizes, !is_oldest);
        let output = JobOutput { job, writer, segment_bytes, longest_moved: 0, is_oldest };
        Some(SegmentJob::spill(output, table, &spill.next_key))
    }

    pub fn next_merge(
        &mut self,
        keys: &Keys,
        file: FileName,
        sizes: SegmentSizes,
        largest: u64,
    ) -> Option<SegmentJob> {
        if !self.has_merge_work(largest) {
            return None;
        }
        let segment_bytes = sizes.segment_for(self.stored_bytes());
        let list = self.list();
        let at = list.merges.iter().position(|merge| merge.may_step(largest))?;
        let merge @ MergeProgress { job, .. } = list.merges.remove(at)?;
        list.merges.push_back(MergeProgress { has_step_out: true, ..merge });
        let place = list.place_of(job);
        let is_oldest = place.end == list.runs.len();
        let inputs =
            Vec::from_iter(list.runs[place.start..place.end - 1].iter().map(|it| it.parts.clone()));
        // Few reads of the oldest run are for keys that it lacks, and its filters would crowd the cache.
        let writer = SegmentWriter::new(keys, file, sizes, !is_oldest);
        let longest_moved = if list.shortens { LONG_MULTIPLE * segment_bytes } else { u64::MAX };
        let output = JobOutput { job, writer, segment_bytes, longest_moved, is_oldest };
        Some(SegmentJob::merge(output, &inputs))
    }

    /// Returns the segments that it replaced, and whether it finished the spill.
    pub fn land(&mut self, built: BuiltSegment) -> (Vec<RetiredSegment>, bool) {
        let BuiltSegment { job, made, moved, mut rests, .. } = built;
        let (list, is_done) = (self.list(), rests.iter().all(Option::is_none));
        let place = list.place_of(job);
        let (output, inputs) = list.runs[place].split_last_mut().expect("a job has its output");
        let mut retired = Vec::new();
        for (input, rest) in inputs.iter_mut().zip(&rests) {
            let taken = take_before(Arc::make_mut(&mut input.parts), rest.as_ref());
            let stays =
                |it: &SegmentPart| moved.iter().any(|to| Arc::ptr_eq(&to.segment, &it.segment));
            retired.extend(
                taken.iter().filter(|it| !stays(it)).map(|it| RetiredSegment::new(&it.segment)),
            );
        }
        Arc::make_mut(&mut output.parts).extend(moved.into_iter().chain(made));
        let spill = list.spill.as_mut().filter(|spill| spill.job == job);
        let has_spilled = spill.is_some() && is_done;
        if let Some(spill) = spill {
            spill.next_key = rests.pop().flatten().unwrap_or_default();
            if !Bug::AnswerOutlivesASpill.is_planted() {
                list.contents = ContentsId::default();
            }
        }
        if is_done {
            list.end(job)
        } else {
            list.take_back_step(job)
        }
        (retired, has_spilled)
    }

    /// The step may be asked for again. If it met a `damaged` segment, merges go on without that one's run.
    pub fn give_up(&mut self, job: JobId, damaged: Option<FileName>) {
        let list = self.list();
        list.take_back_step(job);
        if let Some(file) = damaged
            && list.merges.iter().any(|merge| merge.job == job)
        {
            list.damaged.push(file);
            list.end(job);
        }
    }

    pub fn forget_damage(&mut self) {
        self.replan(|list| list.damaged.clear());
    }

    /// From now on, merges also cut up any segments that are long for a volume of this size.
    pub fn compact(&mut self, sizes: SegmentSizes) {
        let longest = LONG_MULTIPLE * sizes.segment_for(self.stored_bytes());
        let has_long = self.files().any(|listed| listed.length > longest);
        self.replan(|list| {
            list.is_compacting = true;
            list.shortens |= has_long;
        });
    }

    /// For a merge that lacks room, and has no step out. Newer runs may have the deletions with which it would fit, so
    /// all are merged together from where each has got to, as after a restart. Returns whether there were any.
    pub fn merge_afresh(&mut self) -> bool {
        let list = self.list();
        let is_at_rest =
            list.spill.is_none() && list.merges.iter().all(|merge| !merge.has_step_out);
        let has_newer = list.runs.first().is_some_and(|run| run.job.is_none());
        let is_due = is_at_rest && !list.merges.is_empty() && (has_newer || list.merges.len() > 1);
        if is_due {
            list.merges.clear();
            list.runs.retain(|run| !run.parts.is_empty());
            list.runs.iter_mut().for_each(|run| run.job = None);
            self.replan(|list| list.is_compacting = true);
        }
        is_due
    }

    fn replan(&mut self, change: impl FnOnce(&mut RunList)) {
        if let Some(list) = self.0.as_mut().map(Arc::make_mut) {
            change(list);
            list.plan();
        }
    }
}

impl RunList {
    fn start_run(&mut self, at: usize) -> JobId {
        self.last_job += 1;
        let job = JobId(self.last_job);
        self.runs.insert(at, SortedRun { parts: RunParts::default(), job: Some(job) });
        job
    }

    fn place_of(&self, job: JobId) -> Range<usize> {
        let is_own = |run: &SortedRun| run.job == Some(job);
        let ends = self.runs.iter().position(is_own).zip(self.runs.iter().rposition(is_own));
        ends.map(|(first, last)| first..last + 1).expect("a step is of a job of this list")
    }

    fn take_back_step(&mut self, job: JobId) {
        self.spill.iter_mut().filter(|it| it.job == job).for_each(|it| it.has_step_out = false);
        self.merges.iter_mut().filter(|it| it.job == job).for_each(|it| it.has_step_out = false);
    }

    fn end(&mut self, job: JobId) {
        self.spill.take_if(|spill| spill.job == job);
        if let Some(guess) = self.merges.iter().find(|merge| merge.job == job && merge.is_a_guess) {
            let left: u64 =
                self.runs[self.place_of(job)].iter().map(|it| size_of_run(&it.parts).bytes).sum();
            self.misses = if left > guess.bytes / 4 * 3 { self.misses + 1 } else { 0 };
        }
        self.merges.retain(|merge| merge.job != job);
        self.runs.iter_mut().for_each(|run| _ = run.job.take_if(|it| *it == job));
        self.runs.retain(|run| run.job.is_some() || !run.parts.is_empty());
        self.plan();
    }

    /// Starts every merge that is due.
    fn plan(&mut self) {
        loop {
            let sizes = Vec::from_iter(self.runs.iter().map(|run| RunSize {
                is_busy: run.job.is_some() || run.parts.iter().any(|part| self.is_damaged(part)),
                ..size_of_run(&run.parts)
            }));
            let due = self.compaction(&sizes).or_else(|| plan::choose(&sizes));
            let is_a_guess = due.is_none();
            let Some(chosen) = due.or_else(|| plan::guess(&sizes, self.misses)) else { return };
            let job = self.start_run(chosen.end);
            let bytes = sizes[chosen.clone()].iter().map(|size| size.bytes).sum();
            self.runs[chosen].iter_mut().for_each(|run| run.job = Some(job));
            self.merges.push_back(MergeProgress { job, bytes, is_a_guess, has_step_out: false });
        }
    }

    fn is_damaged(&self, part: &SegmentPart) -> bool {
        self.damaged.contains(&part.segment.facts.listed.file)
    }

    fn compaction(&mut self, sizes: &[RunSize]) -> Option<Range<usize>> {
        let chosen = plan::idle_bottom(sizes);
        let frees_room =
            chosen.len() > 1 || sizes[chosen.clone()].iter().any(|it| it.deletions > 0);
        let is_due = self.is_compacting && frees_room;
        // Runs that are busy now get their turn.
        self.is_compacting &= self.spill.is_some() || !self.merges.is_empty();
        is_due.then_some(chosen)
    }
}

fn size_of_run(parts: &[SegmentPart]) -> RunSize {
    parts.iter().fold(RunSize::default(), |sum, part| RunSize {
        bytes: sum.bytes + part.segment.bytes(),
        entries: sum.entries + u64::from(part.segment.facts.entries),
        deletions: sum.deletions + u64::from(part.segment.facts.deletions),
        is_busy: false,
    })
}

/// Trims a run to the keys from `rest` on, or to nothing. Returns the parts that it no longer has.
fn take_before(parts: &mut Vec<SegmentPart>, rest: Option<&Wiped>) -> Vec<SegmentPart> {
    let kept = rest.map_or(0, |key| parts_from(parts, key).len());
    let taken = parts.drain(..parts.len() - kept).collect();
    if let Some((part, key)) = parts.first_mut().zip(rest)
        && part.first_key[..] < key[..]
    {
        (part.first_key, part.is_whole) = (key.clone(), false);
    }
    taken
}
