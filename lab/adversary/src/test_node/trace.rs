//! An audit trail of the log's syncs: one JSON line each, in `MEMBER.syncs`.
//!
//! It shows only what a host can read in frames. It grows without limit.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use tallyguard_enclave::Dir;
use tallyguard_node_core::LogRecord;
use tallyguard_protocol::ids::{MemberId, VolumeId};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sync {
    /// On [`monotonic_ns`], after the sync and before the core heard of it.
    pub finished_ns: u64,
    /// The volume and counter of each advance that the sync appended to the log.
    pub advances: Vec<(VolumeId, u64)>,
}

/// The clock that all of a machine's processes share.
pub fn monotonic_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

fn file_name(member: MemberId) -> String {
    format!("{member}.syncs")
}

/// Leaves out a last line that is still being written.
pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<Sync>> {
    let text = std::fs::read_to_string(path)?;
    let whole_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole_lines.map(|line| Ok(serde_json::from_str(line)?)).collect()
}

pub(super) struct Trace {
    dir: Dir,
    member: MemberId,
    /// Made at the first sync, so that a node which is never admitted leaves no file.
    file: Option<File>,
}

impl Trace {
    pub fn new(dir: Dir, member: MemberId) -> Self {
        Self { dir, member, file: None }
    }

    pub fn record(&mut self, appended: &[LogRecord]) -> io::Result<()> {
        let finished_ns = monotonic_ns();
        let advances = appended.iter().flat_map(LogRecord::advances);
        let advances = advances.map(|(volume, tip)| (*volume, tip.counter));
        let line = serde_json::to_string(&Sync { finished_ns, advances: advances.collect() })?;
        let file = match &mut self.file {
            Some(file) => file,
            empty => empty.insert(self.dir.create(&file_name(self.member))?),
        };
        file.write_all((line + "\n").as_bytes())
    }
}
