//! Which logs in a directory were written on this machine. A node deletes no others.
//!
//! Before its first file, each launch makes one whose name holds a MAC of the launch and
//! its machine. A log that was copied in, or left by a node that had the directory before, has
//! none that fits.

use super::end_file::SealedEnd;
use super::freeing::remove_gently;
use super::names::{CellLabel, LogFileKind, LogFileName};
use std::collections::HashSet;
use std::io::{self, ErrorKind, Write};
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::{MemberId, PublicKey};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::wire;

/// The nodes of one lineage on one machine, and so the launches of one seat.
#[derive(Debug, Clone)]
pub struct SeatMarker(Secret);

impl SeatMarker {
    pub fn new(sealing_key: &Secret, machine: PublicKey) -> Self {
        Self(sealing_key.derive("tallyguard node log owner", &machine.0))
    }

    fn marker(&self, cell: CellLabel, member: MemberId) -> LogFileName {
        let mac = self.0.derive("tallyguard node log mark", &wire::canonical(&(cell, member)));
        let number = u64::from_le_bytes(*mac.expose().first_chunk().expect("it has 32 bytes"));
        LogFileName { cell, member, kind: LogFileKind::Owner, number }
    }

    /// Marks `member`'s log as written here. The marker is durable with the directory's next sync.
    pub fn claim(&self, dir: &Dir, cell: CellLabel, member: MemberId) -> io::Result<()> {
        match dir.create(&self.marker(cell, member).to_string()) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            Err(_) => Ok(()),
            // That keeps room for the end file. The name alone is the mark.
            Ok(mut marker) => marker.write_all(&[0; size_of::<SealedEnd>()]).or(Ok(())),
        }
    }

    /// Deletes the files that are `needless` and marked as ours. Returns those with no such marker.
    pub fn delete(
        &self,
        dir: &Dir,
        needless: impl Fn(&LogFileName) -> bool,
    ) -> io::Result<Vec<LogFileName>> {
        let files: Vec<_> = LogFileName::list(dir)?.into_iter().filter(needless).collect();
        let is_our_marker = |file: &&LogFileName| {
            file.kind == LogFileKind::Owner && **file == self.marker(file.cell, file.member)
        };
        let launch = |file: &LogFileName| (file.cell, file.member);
        let marked: HashSet<_> = files.iter().filter(is_our_marker).map(launch).collect();
        let (mut ours, others): (Vec<_>, _) =
            files.into_iter().partition(|file| marked.contains(&launch(file)));
        // The markers go last, so that the next launch can finish what a crash cuts short.
        ours.sort_by_key(|file| file.kind == LogFileKind::Owner);
        remove_gently(dir, ours)?;
        Ok(others)
    }
}
