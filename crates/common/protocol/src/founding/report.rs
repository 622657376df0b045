//! What a recovery node signs of its logs beside its offer.
//!
//! It is apart from the offer, because every offer travels with the charter in one message.

use super::{LogSummary, Offer, OfferedLog, is_shut_out};
use crate::floors::FloorLevels;
use crate::ids::{MachineTag, MemberId};
use crate::signed::Statement;
use crate::token::EnclaveSigned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};

/// What release 0.3 signed in place of a [`LogReport`]. Its proposals hold these.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedFloors(pub FloorLevels);

impl Statement for LoggedFloors {
    const KIND: &'static str = "logged floors";
}

/// It is signed with the launch key. A launch reads its logs once, so it needs no nonce.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogReport {
    /// The highest floors that its logs know to be committed.
    pub floors: FloorLevels,
    /// One for each offered log, in the same order.
    pub logs: Vec<LogEnd>,
}

impl Statement for LogReport {
    const KIND: &'static str = "log report";
}

/// Where what one log knows to be committed ends, and what follows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct LogEnd {
    /// The term of the last entry that it knows to be committed.
    pub committed_term: u64,
    /// The floors that only its later entries raise.
    pub tail_floors: FloorLevels,
    /// Its files go on after a frame that does not open, so this is only its first part.
    pub is_damaged: bool,
    /// It counts as damaged only because releases up to 0.3 left no way to tell. It has no marks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unchecked: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub marks: Option<Marks>,
    /// Its member stopped for good, and sealed a hash of just this log. It has marks, and no damage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ended: bool,
}

/// How far a log goes, and how far its member had heard that the others' logs go. A member numbers
/// its writes from one. Logs have these from level 5.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Marks {
    /// The number of the log's last write.
    pub own: u64,
    /// For each other member, the highest write that it had said was synced.
    pub heard: BTreeMap<MemberId, u64>,
}

/// Release 0.4 ended a [`LogEnd`] with a `bool`, which is encoded as the first two variants are. So
/// one without marks keeps its bytes and its hash, and that release's tools refuse one with them.
#[derive(Serialize, Deserialize)]
enum EndOfLog<M> {
    Whole,
    Damaged,
    WithMarks { is_damaged: bool, marks: M },
    Unchecked,
    Ended { marks: M },
}

impl Serialize for LogEnd {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let last = match (self.is_damaged, &self.marks) {
            (false, None) => EndOfLog::Whole,
            (true, None) if self.is_unchecked => EndOfLog::Unchecked,
            (true, None) => EndOfLog::Damaged,
            (false, Some(marks)) if self.is_ended => EndOfLog::Ended { marks },
            (is_damaged, Some(marks)) => EndOfLog::WithMarks { is_damaged, marks },
        };
        (self.committed_term, &self.tail_floors, last).serialize(to)
    }
}

impl<'de> Deserialize<'de> for LogEnd {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (committed_term, tail_floors, last) = Deserialize::deserialize(from)?;
        let is_unchecked = matches!(last, EndOfLog::Unchecked);
        let is_ended = matches!(last, EndOfLog::Ended { .. });
        let (is_damaged, marks) = match last {
            EndOfLog::Ended { marks } => (false, Some(marks)),
            EndOfLog::Whole => (false, None),
            EndOfLog::Damaged | EndOfLog::Unchecked => (true, None),
            EndOfLog::WithMarks { is_damaged, marks } => (is_damaged, Some(marks)),
        };
        Ok(Self { committed_term, tail_floors, is_damaged, is_unchecked, marks, is_ended })
    }
}

/// A log that a plan uses, and what its reader reported of its end.
pub type ReadLog<'a> = (OfferedLog<'a>, &'a LogEnd);

/// An offer and the report of the same launch, both of which have been verified.
#[derive(Debug, Clone, Copy)]
pub struct ReportedOffer<'a> {
    pub offer: &'a EnclaveSigned<Offer>,
    pub report: &'a LogReport,
}

impl<'a> ReportedOffer<'a> {
    pub fn logs(&self) -> impl Iterator<Item = (&'a LogSummary, &'a LogEnd)> + use<'a> {
        self.offer.statement.unverified().logs.iter().zip(&self.report.logs)
    }

    pub fn read_logs(&self) -> impl Iterator<Item = ReadLog<'a>> + use<'a> {
        let machine = self.offer.token.unverified().machine;
        self.logs().map(move |(log, end)| (OfferedLog { machine, log, is_left_out: false }, end))
    }
}

/// The floors that a plan must take from these offers.
///
/// A log may hold an acked order without knowing that it is committed, so its tail counts. But the
/// log of the latest term has all that committed, so what it lacks of an earlier term's tail never
/// did. Only a node that the tail does not shut out is believed on that, or one whose machine the
/// signers have `cleared` of such a revocation.
pub fn floors_in_logs(offers: &[ReportedOffer], cleared: &BTreeSet<MachineTag>) -> FloorLevels {
    let mut floors = FloorLevels::default();
    offers.iter().for_each(|it| floors.raise_to(&it.report.floors));
    for (log, end) in offers.iter().flat_map(ReportedOffer::logs) {
        let revoked = &end.tail_floors.revoked - cleared;
        let bar = FloorLevels { revoked, ..end.tail_floors.clone() };
        let believed = offers.iter().filter(|it| !is_shut_out(it.offer, &bar));
        let mut others = believed.flat_map(ReportedOffer::logs);
        if !others.any(|(other, _)| other.position.last_term > log.position.last_term) {
            floors.raise_to(&end.tail_floors);
        }
    }
    floors
}
