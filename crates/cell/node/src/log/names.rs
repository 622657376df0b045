//! The names of log files: `ROUTE-GENERATION-CELL-MEMBER-NUMBER.log`, `.checkpoint`, `.records`,
//! `.owner`, `.starting`, `.end` or `.home`.

use serde::Serialize;
use std::io;
use tallyguard_control::data_dir::{CHECKPOINT, OWNER, STARTING};
use tallyguard_control::home;
use tallyguard_enclave::Dir;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::founding::LaterIdentity;
use tallyguard_protocol::ids::{CellId, MemberId, Route};

/// A launch's hop is in the high bits of its files' numbers.
pub(super) const HOP_SHIFT: u32 = 44;

/// Which cell identity a file claims to belong to. Only its key proves that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct CellLabel {
    route: Route,
    generation: u16,
    /// The start of the cell's id.
    id: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum LogFileKind {
    Segment,
    Checkpoint,
    /// An empty file, whose number shows which machine wrote the member's log.
    Owner,
    Records,
    /// An empty file, which says that checkpoints from its number on have no segments yet.
    Starting,
    End,
    /// Names the directory that has the member's own log. Its number is always 0.
    Home,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct LogFileName {
    pub cell: CellLabel,
    pub member: MemberId,
    pub kind: LogFileKind,
    pub number: u64,
}

fn prefix_of(id: CellId) -> u64 {
    u64::from_be_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))
}

impl CellLabel {
    pub fn new(certificate: &CellCertificate) -> Self {
        let id = prefix_of(certificate.id());
        Self { route: certificate.lineage.route(), generation: certificate.generation, id }
    }

    /// This identity, if it is of `old`'s lineage and of a higher generation.
    pub fn after(self, old: Self) -> Option<LaterIdentity> {
        let later = LaterIdentity { generation: self.generation, id_prefix: self.id };
        (self != old && self.continues(old)).then_some(later)
    }

    /// Whether an earlier recovery replaced `old`, given that this identity was made `from` that one.
    pub fn is_past_the_successor_of(self, old: Self, from: CellId) -> bool {
        old.id != prefix_of(from) && self.generation.saturating_sub(old.generation) > 1
    }

    /// Whether `other` is this identity, or one that a recovery has since replaced.
    pub fn continues(self, other: Self) -> bool {
        self == other || (self.route == other.route && self.generation > other.generation)
    }
}

impl LogFileKind {
    fn extension(self) -> &'static str {
        match self {
            Self::Segment => "log",
            Self::Checkpoint => CHECKPOINT,
            Self::Owner => OWNER,
            Self::Records => "records",
            Self::Starting => STARTING,
            Self::End => "end",
            Self::Home => home::EXTENSION,
        }
    }
}

impl LogFileName {
    /// The files in `dir` that are named as parts of a log.
    pub fn list(dir: &Dir) -> io::Result<Vec<Self>> {
        Ok(dir.list()?.iter().filter_map(|name| Self::parse(name)).collect())
    }

    /// Whether both are of one member's log.
    pub fn is_beside(&self, other: Self) -> bool {
        (self.cell, self.member) == (other.cell, other.member)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let parts: Vec<&str> = text.split(['-', '.']).collect();
        let [route, generation, id, member, number, extension] = parts[..] else { return None };
        let cell = CellLabel {
            route: route.parse().ok()?,
            generation: generation.parse().ok()?,
            id: u64::from_str_radix(id, 16).ok()?,
        };
        let kinds = [
            LogFileKind::Segment,
            LogFileKind::Checkpoint,
            LogFileKind::Owner,
            LogFileKind::Records,
            LogFileKind::Starting,
            LogFileKind::End,
            LogFileKind::Home,
        ];
        let kind = kinds.into_iter().find(|kind| kind.extension() == extension)?;
        let name = Self { cell, member: member.parse().ok()?, kind, number: number.parse().ok()? };
        (name.to_string() == text).then_some(name)
    }
}

impl std::fmt::Display for LogFileName {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { cell: CellLabel { route, generation, id }, member, kind, number } = self;
        write!(f, "{route}-{generation}-{id:016x}-{member}-{number:08}.{}", kind.extension())
    }
}
