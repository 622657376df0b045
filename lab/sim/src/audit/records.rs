//! All that cells have shown of one volume must fit one history, in whatever order it came.

use crate::world::Checked;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use tallyguard_protocol::ids::{Digest, OwnerId};
use tallyguard_protocol::record::{Record, VolumeState};

/// Orders all that cells can say of one volume: its number of moves, then its counter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(pub u32, pub u64);

impl Rank {
    pub fn of(volume_state: VolumeState) -> Self {
        match volume_state {
            VolumeState::Unknown => Self::default(),
            VolumeState::Live(record) => Self(record.moves, record.counter),
            VolumeState::Moved { moves, .. } => Self(moves, 0),
            VolumeState::Destroyed => Self(u32::MAX, u64::MAX),
        }
    }
}

/// A stretch of a volume's life with one cell and one owner, or none. Later ones compare higher.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenure {
    moves: u32,
    pub epoch: u64,
    is_vacated: bool,
}

impl Tenure {
    pub fn of(volume_state: VolumeState) -> Self {
        let (Rank(moves, counter), is_vacated) = (Rank::of(volume_state), false);
        match volume_state {
            VolumeState::Live(Record { epoch, owner, .. }) => {
                Self { moves, epoch, is_vacated: owner.is_none() }
            }
            _ => Self { moves, epoch: counter, is_vacated },
        }
    }
}

/// The furthest that cells have said that a volume is.
#[derive(Debug, Clone, Copy, Default)]
pub struct Known {
    pub rank: Rank,
    pub tenure: Tenure,
    /// Leaves out what only its owner was told, which may be in no entry of the log.
    pub logged: Rank,
}

/// The first and the last write that the records of one tenure have shown, by their counters.
struct Span {
    owner: Option<OwnerId>,
    first: u64,
    last: u64,
}

#[derive(Default)]
pub struct Shown {
    pub known: Known,
    /// By number of moves: the one cell that may answer.
    pub homes: BTreeMap<u32, usize>,
    /// The cells that it was known to be in, or on its way to, before its present home.
    pub earlier_homes: BTreeSet<usize>,
    labels: BTreeMap<u64, Digest>,
    /// The counter of each advance that has reached a node before a floor retired its sender.
    writes: BTreeMap<Digest, u64>,
    spans: BTreeMap<Tenure, Span>,
}

impl Shown {
    pub fn label(&mut self, counter: u64, digest: Digest) -> Checked {
        match *self.labels.entry(counter).or_insert(digest) == digest {
            true => Ok(()),
            false => Err(format!("counter {counter} labels two states")),
        }
    }

    pub fn was_vacated(&self, epoch: u64) -> bool {
        self.spans.keys().any(|tenure| tenure.epoch == epoch && tenure.is_vacated)
    }

    pub fn allow_write(&mut self, counter: u64, digest: Digest) {
        self.writes.entry(digest).or_insert(counter);
    }

    /// Each tenure must start from the last write that any earlier one shows. So an ack is wrong
    /// even if it comes after its successor has started.
    pub fn add(&mut self, record: Record) -> Checked {
        self.label(record.counter, record.digest)?;
        let written = (record.digest == Digest::EMPTY).then_some(&0);
        let &write = written.or(self.writes.get(&record.digest)).ok_or_else(|| {
            format!("counter {} shows a write that came after its sender's floor", record.counter)
        })?;
        let (tenure, owner) = (Tenure::of(VolumeState::Live(record)), record.owner);
        let span = self.spans.entry(tenure).or_insert(Span { owner, first: write, last: write });
        span.first = span.first.min(write);
        span.last = span.last.max(write);
        if span.owner != owner {
            return Err(format!("{tenure:?} has two owners"));
        }
        let earlier = self.spans.range(..tenure).next_back();
        let later = self.spans.range((Excluded(tenure), Unbounded)).next();
        match (earlier, later) {
            (Some((_, earlier)), _) if earlier.last > write => {
                Err(format!("write {} is lost: {tenure:?} shows write {write}", earlier.last))
            }
            (_, Some((next, later))) if later.first < write => {
                Err(format!("write {write} is lost: {next:?} showed write {}", later.first))
            }
            _ => Ok(()),
        }
    }
}
