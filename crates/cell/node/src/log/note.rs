//! What a node remembers of its log, to vouch for it later.
//!
//! A frame is noted before its sync is reported, and a checkpoint before the files that it replaces
//! are deleted. So the note covers every vote, and the disk has every file that the note names.

use super::format::Layout;
use crate::gate::StopGate;
use std::io::{self, ErrorKind};
use std::sync::{Arc, MutexGuard};
use tallyguard_enclave::Dir;
use tallyguard_protocol::disk::{LogLink, SyncedLog};
use tallyguard_protocol::ids::Hash;

#[derive(Clone, Default)]
pub struct LogNote(Arc<StopGate<NotedLog>>);

#[derive(Default)]
pub struct NotedLog {
    /// After this launch's last frame.
    end: Option<LogLink>,
    /// None until the first checkpoint of level 5.
    pub synced: Option<(SyncedLog, Dir)>,
    /// An earlier launch wrote it, and this one has touched none of its files.
    is_inherited: bool,
    /// The disk has failed since, and may no longer hold it.
    is_broken: bool,
    /// That failure was the loss of the directory, or of a file in it.
    is_lost: bool,
    /// The member may have logs on two disks. Only this launch knows both, so the next would ack
    /// on one and leave the other to pass for its log.
    is_between_disks: bool,
}

impl NotedLog {
    pub fn may_park(&self) -> bool {
        self.synced.is_some() && !self.is_between_disks
    }
}

/// A checkpoint that has been synced.
pub(super) struct NotedCheckpoint {
    pub number: u64,
    pub contents: Hash,
    pub layout: Layout,
}

impl LogNote {
    /// For a launch that goes on from an earlier one's log.
    pub fn inherit(&self, log: SyncedLog, dir: Dir) {
        self.0.pass(|note| (note.synced, note.is_inherited) = (Some((log, dir)), true));
    }

    pub fn is_blank(&self) -> bool {
        self.0.pass(|note| note.synced.is_none())
    }

    pub fn is_broken(&self) -> bool {
        self.0.pass(|note| note.is_broken && note.synced.is_some())
    }

    /// Whether the next launch should find it as it was noted. A failed write harms no synced frame.
    pub fn is_resumable(&self) -> bool {
        self.0.pass(|note| note.may_park() && !note.is_lost)
    }

    /// From now on the log reports no sync and deletes no file.
    pub fn close(&self) -> MutexGuard<'_, NotedLog> {
        self.0.close()
    }

    pub(super) fn end(&self) -> LogLink {
        self.0.pass(|note| note.end).unwrap_or(LogLink::FIRST)
    }

    pub(super) fn synced(&self) -> Option<(SyncedLog, Dir)> {
        self.0.pass(|note| note.synced.clone())
    }

    /// None once the launch has left that log's disk.
    pub(super) fn inherited(&self) -> Option<(SyncedLog, Dir)> {
        self.0.pass(|note| {
            note.synced.clone().filter(|_| note.is_inherited && !note.is_between_disks)
        })
    }

    pub(super) fn is_between_disks(&self) -> bool {
        self.0.pass(|note| note.is_between_disks)
    }

    pub(super) fn set_between_disks(&self, is_so: bool) {
        self.0.pass(|note| note.is_between_disks = is_so);
    }

    /// Only the log's own thread adds frames.
    pub(super) fn add_frame(&self, contents: &[u8]) {
        let end = self.end().after(contents);
        self.0.pass(|note| {
            note.end = Some(end);
            note.synced.iter_mut().for_each(|(log, _)| log.end = end);
        });
    }

    /// `start` is where the chain stood at the checkpoint's place.
    pub(super) fn start_from(&self, dir: &Dir, checkpoint: NotedCheckpoint, start: LogLink) {
        let NotedCheckpoint { number, contents, layout: Layout::Blocks } = checkpoint else {
            return;
        };
        let was_blank = self.is_blank();
        self.0.pass(|note| {
            let end = note.end.unwrap_or(start);
            note.is_inherited = false;
            note.synced =
                Some((SyncedLog { checkpoint: number, contents, start, end }, dir.clone()))
        });
        if was_blank {
            tracing::info!("the node can seal its log when it stops");
        }
    }

    /// An inherited log outlasts a failure to write the next one, so it needs no repair.
    pub(super) fn mark_failed(&self, error: &io::Error) {
        let is_lost = error.kind() == ErrorKind::NotFound;
        self.0.pass(|note| {
            note.is_lost |= is_lost;
            note.is_broken |= is_lost || !note.is_inherited;
        });
    }

    pub(super) fn mark_working(&self) {
        self.0.pass(|note| (note.is_broken, note.is_lost) = (false, false));
    }
}

/// Files and their pieces are hashed apart, so that many threads can share the work.
pub(super) fn hash_all(parts: impl IntoIterator<Item = blake3::Hash>) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_derive_key("tallyguard node log parts");
    parts.into_iter().for_each(|part| _ = hasher.update(part.as_bytes()));
    hasher.finalize()
}
