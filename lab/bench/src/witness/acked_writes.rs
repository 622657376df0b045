//! One volume's calls, checked as their answers come, in memory that does not grow with the run.
//!
//! Boot counters put a volume's instances in a line. Each instance's answers must agree with its
//! own calls, taken in order, and the next boot must show a point of that order which is no
//! earlier than any ack, whenever that ack arrives.

use super::content::Digest;
use super::{Answer, Call, Content, Key, Tag};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Broken {
    #[error("a boot got counter {got}, although {seen} had been given out")]
    BootCounter { got: u64, seen: u64 },
    #[error("a boot shows neither the last acked state nor one that was in doubt")]
    BootContent,
    #[error("write {seq} got counter {got}, which is out of order")]
    WriteCounter { seq: u64, got: u64 },
    #[error("write {seq} was acked or read, but the next instance booted without it")]
    LostWrite { seq: u64 },
    #[error("a read of key {key} gave another value than the last one written")]
    ReadValue { key: Key },
    #[error(
        "a read of key {key} was answered, although a newer instance had booted before it began"
    )]
    StaleRead { key: Key },
}

/// A call, with its answer if one came.
#[derive(Debug, Clone)]
pub struct Entry {
    pub call: Call,
    /// The instance's count of writes, including this one.
    pub seq: u64,
    pub start: Duration,
    pub end: Option<(Duration, Answer)>,
}

#[derive(Debug, Clone, Copy)]
struct Change {
    seq: u64,
    key: Key,
    tag: Option<Tag>,
}

/// What the next instance's boot allows this one.
#[derive(Debug, Clone, Copy)]
struct Succession {
    counter: u64,
    last_seq: u64,
    known_at: Duration,
}

/// An instance that has booted.
#[derive(Debug)]
pub struct Era {
    pub instance: u32,
    pub ended: bool,
    epoch: u64,
    last_counter: u64,
    acked: Content,
    /// Writes whose answer was "in doubt", since the last ack.
    doubts: VecDeque<Change>,
    /// From the oldest call that has no answer yet.
    open: VecDeque<Entry>,
    retired: u64,
    writes: u64,
    next: Option<Succession>,
    /// What the next instance booted with, while a late refusal could still contradict it.
    next_content: Option<Digest>,
}

#[derive(Debug, Default)]
pub struct AckedWrites {
    /// By boot counter.
    eras: SmallVec<[Era; 1]>,
}

impl AckedWrites {
    pub fn highest_counter(&self) -> u64 {
        self.eras.iter().map(|era| era.last_counter).max().unwrap_or(0)
    }

    pub fn keys(&self) -> usize {
        self.eras.last().map_or(0, |era| era.acked.tags().len())
    }

    pub fn era(&mut self, instance: u32) -> Option<&mut Era> {
        self.eras.iter_mut().rev().find(|era| era.instance == instance)
    }

    pub fn running(&self) -> impl Iterator<Item = u32> {
        self.eras.iter().filter(|era| !era.ended).map(|era| era.instance)
    }

    /// `seen` is the highest counter at the time of the launch.
    pub fn booted(
        &mut self,
        instance: u32,
        seen: u64,
        now: Duration,
        counter: u64,
        content: Content,
    ) -> Result<(), Broken> {
        let place = self.eras.partition_point(|era| era.epoch <= counter);
        let previous = place.checked_sub(1).map(|at| &mut self.eras[at]);
        let seen = previous.as_ref().map_or(seen, |era| seen.max(era.last_counter));
        let shows_a_true_state = match previous {
            Some(era) => era.succeeded(counter, content.digest(), now),
            None => content.tags().is_empty(),
        };
        // A later instance has booted already, so it cannot hold any write of this one.
        let later = self.eras.get(place).map(|era| era.epoch);
        let next = later.map(|counter| Succession { counter, last_seq: 0, known_at: now });
        self.eras.insert(place, Era::new(instance, counter, content, next));
        if counter <= seen {
            return Err(Broken::BootCounter { got: counter, seen });
        }
        shows_a_true_state.then_some(()).ok_or(Broken::BootContent)
    }

    /// Call when no boot is under way, since one may follow any of these.
    pub fn forget_ended(&mut self) {
        let newest = self.eras.last().map(|era| era.instance);
        self.eras.retain(|era| !era.ended || Some(era.instance) == newest);
    }
}

impl Era {
    fn new(instance: u32, epoch: u64, acked: Content, next: Option<Succession>) -> Self {
        let (doubts, open) = Default::default();
        let (retired, writes, ended) = (0, 0, false);
        Self {
            instance,
            ended,
            epoch,
            last_counter: epoch,
            acked,
            doubts,
            open,
            retired,
            writes,
            next,
            next_content: None,
        }
    }

    pub fn called(&mut self, call: Call, start: Duration) {
        self.writes += u64::from(matches!(call, Call::Write { .. }));
        self.open.push_back(Entry { call, seq: self.writes, start, end: None });
    }

    /// Calls are numbered from 0, in the order of [`Self::called`].
    pub fn answered(&mut self, number: u64, end: Duration, answer: Answer) {
        self.open[(number - self.retired) as usize].end = Some((end, answer));
    }

    /// Judges the oldest call, once it has its answer or the instance has ended.
    pub fn retire(&mut self) -> Option<(Entry, Result<(), Broken>)> {
        let entry = self.open.pop_front_if(|entry| entry.end.is_some() || self.ended)?;
        self.retired += 1;
        let verdict = match (&entry.end, entry.call) {
            (&Some((_, Answer::Wrote { counter })), Call::Write { key, tag }) => {
                self.judge_write(Change { seq: entry.seq, key, tag }, counter)
            }
            (&Some((_, Answer::Read { tag })), Call::Read { key }) => {
                self.judge_read(key, tag, entry.start)
            }
            (Some((_, Answer::Refused(_))), Call::Write { .. }) => self.judge_refusal(),
            _ => {
                self.doubts.extend(entry.change());
                Ok(())
            }
        };
        Some((entry, verdict))
    }

    fn judge_write(&mut self, change: Change, counter: u64) -> Result<(), Broken> {
        let in_order = counter > self.last_counter && self.next.is_none_or(|n| counter < n.counter);
        self.last_counter = self.last_counter.max(counter);
        let settled = self.settle(change.seq);
        self.acked.set(change.key, change.tag);
        settled.and(
            in_order.then_some(()).ok_or(Broken::WriteCounter { seq: change.seq, got: counter }),
        )
    }

    /// The next boot may have rested on this write, which has now turned out not to have landed.
    fn judge_refusal(&mut self) -> Result<(), Broken> {
        let (Some(next), Some(content)) = (self.next, self.next_content.take()) else {
            return Ok(());
        };
        let still_fits = self.succeeded(next.counter, content, next.known_at);
        still_fits.then_some(()).ok_or(Broken::BootContent)
    }

    fn judge_read(&mut self, key: Key, tag: Option<Tag>, start: Duration) -> Result<(), Broken> {
        if let Some(seen) = self.doubts.iter().rev().find(|change| change.key == key) {
            self.settle(seen.seq)?;
        }
        if self.next.is_some_and(|next| next.known_at < start) {
            return Err(Broken::StaleRead { key });
        }
        (self.acked.get(key) == tag).then_some(()).ok_or(Broken::ReadValue { key })
    }

    /// An ack is cumulative: it settles every earlier write that was in doubt.
    fn settle(&mut self, seq: u64) -> Result<(), Broken> {
        while let Some(change) = self.doubts.pop_front_if(|change| change.seq <= seq) {
            self.acked.set(change.key, change.tag);
        }
        self.next
            .is_none_or(|next| seq <= next.last_seq)
            .then_some(())
            .ok_or(Broken::LostWrite { seq })
    }

    /// Whether `content` is the acked state and then some of the unsettled writes, in order.
    fn succeeded(&mut self, counter: u64, content: Digest, now: Duration) -> bool {
        let (mut state, mut changed) = (self.acked.digest(), FxHashMap::default());
        // Several points may show the same content. The latest one allows the most.
        let mut last_seq = None;
        for Change { seq, key, tag } in
            self.doubts.iter().copied().chain(self.open.iter().filter_map(Entry::change))
        {
            last_seq = (state == content).then_some(seq - 1).or(last_seq);
            let old = changed.insert(key, tag).unwrap_or_else(|| self.acked.get(key));
            state = state.after(key, old, tag);
        }
        last_seq = (state == content).then_some(self.writes).or(last_seq);
        let known_at = self.next.map_or(now, |next| next.known_at);
        self.next = Some(Succession { counter, last_seq: last_seq.unwrap_or(u64::MAX), known_at });
        self.next_content = (last_seq.is_some() && !self.open.is_empty()).then_some(content);
        last_seq.is_some()
    }
}

impl Entry {
    /// What the call did or may have done.
    fn change(&self) -> Option<Change> {
        match (self.call, &self.end) {
            (Call::Read { .. }, _) | (_, Some((_, Answer::Refused(_)))) => None,
            (Call::Write { key, tag }, _) => Some(Change { seq: self.seq, key, tag }),
        }
    }
}
