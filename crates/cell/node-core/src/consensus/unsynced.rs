//! Writes that the disk has not confirmed, and everything that must wait for them.

use crate::failure_detector::STALLED;
use crate::log::{Content, LogRecord};
use crate::output::Output;
use raft::eraftpb::Message;
use std::collections::VecDeque;
use std::time::Duration;

/// Past this backlog the member takes no more entries, so a stuck disk cannot fill its memory.
const MAX_WEIGHT: usize = 32 << 20;
/// Over twenty minutes of heartbeats.
const MAX_WAITING: usize = 1 << 16;
/// The usual waits of an election have room for syncs that take up to this.
const QUICK: Duration = Duration::from_millis(5);

/// What becomes true once a write is synced.
#[derive(Default)]
pub(super) struct AfterWrite {
    /// The library's last `Ready` that is then durable.
    pub ready: u64,
    /// The disk then shows every change of members up to this index as committed.
    pub settled: u64,
    /// The member's mark, for the other logs to keep.
    pub mark: Option<u64>,
    /// Acks and votes.
    pub messages: Vec<Message>,
}

struct Write {
    sequence_number: u64,
    since: Duration,
    weight: usize,
    release: AfterWrite,
}

#[derive(Default)]
pub(super) struct Unsynced {
    writes: VecDeque<Write>,
    weight: usize,
    issued: u64,
    synced: u64,
    /// The last sync that was timed, and when it ended.
    timed: (u64, Duration),
    /// How long it and the one before took.
    sync_times: [Duration; 2],
}

impl Unsynced {
    pub fn write<T>(
        &mut self,
        content: Content,
        weight: usize,
        release: AfterWrite,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        self.issued += 1;
        self.weight += weight;
        self.writes.push_back(Write { sequence_number: self.issued, since: now, weight, release });
        out.push(Output::Write { sequence_number: self.issued, record: LogRecord(content) });
    }

    /// Holds a `Ready` and its messages behind every write so far, if any is outstanding.
    pub fn hold(&mut self, ready: u64, messages: Vec<Message>, now: Duration) {
        let weight = size_of::<Write>() + size_of_val(messages.as_slice());
        let release = AfterWrite { ready, messages, ..AfterWrite::default() };
        self.weight += weight;
        self.writes.push_back(Write { sequence_number: self.issued, since: now, weight, release });
    }

    pub fn synced(&mut self, sequence_number: u64) {
        self.synced = self.synced.max(sequence_number.min(self.issued));
    }

    /// The sequence numbers of the last write, and of the last that is synced.
    pub fn sequence_numbers(&self) -> (u64, u64) {
        (self.issued, self.synced)
    }

    pub fn next_release(&mut self, now: Duration) -> Option<AfterWrite> {
        let write = self.writes.pop_front_if(|write| write.sequence_number <= self.synced)?;
        self.weight -= write.weight;
        if write.sequence_number > self.timed.0 {
            self.sync_times = [now - write.since.max(self.timed.1), self.sync_times[0]];
            self.timed = (self.synced, now);
        }
        Some(write.release)
    }

    /// How long a sync takes of late, if the disk is slow. A single stall does not show.
    pub fn slow_sync_time(&self) -> Option<Duration> {
        let time = self.sync_times[0].min(self.sync_times[1]);
        (time > QUICK).then_some(time)
    }

    pub fn is_empty(&self) -> bool {
        self.synced == self.issued
    }

    pub fn is_full(&self) -> bool {
        self.weight >= MAX_WEIGHT
    }

    /// Even a heartbeat leaves a trace until the next sync, so a dead disk must end those too.
    pub fn has_backpressure(&self) -> bool {
        self.writes.len() >= MAX_WAITING
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        self.is_full() || self.longest_wait(now) > STALLED
    }

    pub fn longest_wait(&self, now: Duration) -> Duration {
        self.writes.front().map_or(Duration::ZERO, |write| now - write.since)
    }
}
