//! What a check found.

use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// How many violations a report spells out. It counts them all.
const MAX_LISTED: usize = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&str")]
pub enum Kind {
    /// A boot lacks a write that was acked, read, or shown by an earlier boot.
    LostWrite,
    /// A boot shows a state that the instance before it never had.
    ForkedState,
    /// A write that an earlier boot showed to be out has come back.
    RevivedWrite,
    RefusedWriteApplied,
    /// A boot or a read shows a value that no call had written by then.
    PhantomValue,
    StaleRead,
    /// An instance was served after a newer one had claimed the volume.
    NotFenced,
    /// An instance was served without exactly one successful boot before it.
    BadBoot,
    CounterReused,
    CounterFell,
    SeqReused,
    /// An instance was told that it was fenced, though it had no rival.
    FencedByNobody,
    /// Its only rivals were refused for their disks, and so had no right to the volume.
    FencedByARefusedBoot,
    Unbootable,
    NoProgress,
}

impl From<Kind> for &'static str {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::LostWrite => "lost_write",
            Kind::ForkedState => "forked_state",
            Kind::RevivedWrite => "revived_write",
            Kind::RefusedWriteApplied => "refused_write_applied",
            Kind::PhantomValue => "phantom_value",
            Kind::StaleRead => "stale_read",
            Kind::NotFenced => "not_fenced",
            Kind::BadBoot => "bad_boot",
            Kind::CounterReused => "counter_reused",
            Kind::CounterFell => "counter_fell",
            Kind::SeqReused => "seq_reused",
            Kind::FencedByNobody => "fenced_by_nobody",
            Kind::FencedByARefusedBoot => "fenced_by_a_refused_boot",
            Kind::Unbootable => "unbootable",
            Kind::NoProgress => "no_progress",
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad((*self).into())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: Kind,
    /// The volume, and the line of the call at fault, unless it is the whole history.
    pub volume: Option<String>,
    pub line: Option<u64>,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: ", self.kind)?;
        if let (Some(volume), Some(line)) = (&self.volume, self.line) {
            write!(f, "line {line}, volume {volume:?}: ")?;
        }
        f.write_str(&self.message)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    pub calls: u64,
    pub volumes: u64,
    /// Calls that succeeded.
    pub boots: u64,
    pub writes: u64,
    pub reads: u64,
    /// Volumes whose last boot failed. That is right of a tampered disk, or with no majority.
    pub volumes_down: u64,
    pub violations: u64,
    pub by_kind: BTreeMap<Kind, u64>,
    /// The first hundred violations.
    pub listed: Vec<Violation>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations == 0
    }

    pub(crate) fn add(&mut self, violation: Violation) {
        self.violations += 1;
        *self.by_kind.entry(violation.kind).or_default() += 1;
        if self.listed.len() < MAX_LISTED {
            self.listed.push(violation);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { calls, volumes, boots, writes, reads, volumes_down, violations, .. } = self;
        self.listed.iter().try_for_each(|violation| writeln!(f, "{violation}"))?;
        writeln!(f, "calls: {calls} (succeeded: {boots} boots, {writes} writes, {reads} reads)")?;
        writeln!(f, "volumes: {volumes} (last boot failed: {volumes_down})")?;
        write!(f, "violations: {violations}")?;
        self.by_kind.iter().try_for_each(|(kind, count)| write!(f, "\n  {kind}: {count}"))
    }
}

/// Where the checks of one volume put what they find.
pub(crate) struct Findings<'a> {
    pub volume: &'a str,
    pub report: &'a mut Report,
}

impl Findings<'_> {
    pub fn add(&mut self, kind: Kind, line: u64, message: impl Into<String>) {
        let volume = Some(self.volume.to_owned());
        self.report.add(Violation { kind, volume, line: Some(line), message: message.into() });
    }
}
