//! Watches every call at the SDK's API: checks its answer, and records it if asked to.
//!
//! The witness learns everything through [`Event`]s. So it can write them ahead to a journal, and
//! pick up from that journal after its own machine has lost power.

mod acked_writes;
mod content;
mod history;
mod journal;
#[cfg(test)]
mod tests;

pub use content::Content;
pub use history::History;
pub use journal::{Journal, SharedFile};

use crate::results::Findings;
use acked_writes::AckedWrites;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;
use std::io;
use std::time::Duration;

pub type Key = u32;

/// A short hash of a value. Values are random, so a fast hash tells them apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag(u64);

impl Tag {
    pub fn of(value: &[u8]) -> Self {
        Self(FxBuildHasher.hash_one(value))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Event {
    pub program: usize,
    pub instance: u32,
    pub at: Duration,
    pub what: What,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum What {
    Launched,
    Booted {
        counter: u64,
        content: Content,
    },
    BootFailed(Answer),
    Called(Call),
    /// An instance's calls are numbered from 0.
    Answered {
        number: u64,
        answer: Answer,
    },
    /// No more answers will come.
    Ended,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Call {
    Write { key: Key, tag: Option<Tag> },
    Read { key: Key },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Wrote {
        counter: u64,
    },
    Read {
        tag: Option<Tag>,
    },
    /// Surely not applied, with this error code.
    Refused(String),
    InDoubt(String),
}

#[derive(Default)]
struct Volume {
    acked_writes: AckedWrites,
    launches: Vec<Launch>,
    next_instance: u32,
}

/// A boot under way.
struct Launch {
    instance: u32,
    at: Duration,
    highest_counter: u64,
}

#[derive(Default)]
pub struct Witness {
    volumes: FxHashMap<usize, Volume>,
    history: Option<History>,
    journal: Option<Journal>,
    pub violations: Findings,
}

impl Witness {
    pub fn new(history: Option<History>, journal: Option<Journal>) -> Self {
        Self { history, journal, ..Self::default() }
    }

    /// The number for the next launch of `program`.
    pub fn next_instance(&self, program: usize) -> u32 {
        self.volumes.get(&program).map_or(0, |volume| volume.next_instance)
    }

    /// How many keys the newest instance of `program` is known to have.
    pub fn keys(&self, program: usize) -> usize {
        self.volumes.get(&program).map_or(0, |volume| volume.acked_writes.keys())
    }

    pub fn observe(&mut self, event: Event) {
        if let Some(journal) = &mut self.journal {
            journal.append(&event);
        }
        self.recall(event);
    }

    /// Takes in an event that is in the journal already.
    pub fn recall(&mut self, Event { program, instance, at, what }: Event) {
        let volume = self.volumes.entry(program).or_default();
        let mut history = self.history.as_mut().filter(|history| history.covers(program));
        let mut blame = |verdict: Result<(), acked_writes::Broken>| {
            if let Err(broken) = verdict {
                self.violations.add(format!("program {program}, instance {instance}: {broken}"));
            }
        };
        if let Some(index) = volume.launches.iter().position(|boot| boot.instance == instance) {
            let launch = volume.launches.swap_remove(index);
            history.iter_mut().for_each(|to| to.boot(program, instance, launch.at, at, &what));
            if let What::Booted { counter, content } = what {
                blame(volume.acked_writes.booted(
                    instance,
                    launch.highest_counter,
                    at,
                    counter,
                    content,
                ));
            }
        } else if let Some(era) = volume.acked_writes.era(instance) {
            match what {
                What::Called(call) => return era.called(call, at),
                What::Answered { number, answer } => era.answered(number, at, answer),
                _ => era.ended = true,
            }
            while let Some((entry, verdict)) = era.retire() {
                blame(verdict);
                history.iter_mut().for_each(|to| to.call(program, instance, &entry));
            }
        } else if let What::Launched = what {
            if volume.launches.is_empty() {
                volume.acked_writes.forget_ended();
            }
            let highest_counter = volume.acked_writes.highest_counter();
            volume.launches.push(Launch { instance, at, highest_counter });
            volume.next_instance = instance + 1;
        }
    }

    /// Ends every instance, as a power cut or the end of the run does.
    pub fn end_all(&mut self, at: Duration) {
        let mut ends = Vec::new();
        for (&program, Volume { acked_writes, launches, .. }) in &self.volumes {
            let alive = acked_writes.running().chain(launches.iter().map(|launch| launch.instance));
            ends.extend(alive.map(|instance| Event { program, instance, at, what: What::Ended }));
        }
        ends.into_iter().for_each(|event| self.observe(event));
    }

    /// Call before anything leaves for the mesh: the journal must know a write before it can land.
    pub fn flush(&mut self) -> io::Result<()> {
        self.journal.as_mut().map_or(Ok(()), Journal::flush)?;
        self.history.as_mut().map_or(Ok(()), History::flush_if_full)
    }

    pub fn close(mut self, at: Duration) -> io::Result<Findings> {
        self.end_all(at);
        self.flush()?;
        self.history.as_mut().map_or(Ok(()), History::flush)?;
        Ok(self.violations)
    }
}
