//! The checkpoint that a run starts from.
//!
//! It comes before the run's segments, which on a full disk need the room of the files that it
//! replaces. Meanwhile an empty file tells a reader that no segment is missing.

use super::Loggable;
use super::blocks::{RequiredFile, sync_names};
use super::checkpoints::{self, NextCheckpoint};
use super::format::{FramePosition, Layout, LogKeys};
use super::names::{LogFileKind, LogFileName};
use super::note::LogNote;
use super::record_files::RecordFiles;
use std::io::{self, ErrorKind};
use tallyguard_control::home;
use tallyguard_enclave::Dir;

/// The first numbers that no run has used. A file's name gives its key, so no nonce repeats.
#[derive(Debug, Clone, Copy, Default)]
pub struct Unused {
    pub checkpoint: u64,
    pub resume: FramePosition,
    /// The first checkpoint since the last run that had segments.
    starting: Option<u64>,
}

impl Unused {
    pub fn from_number(first: u64) -> Self {
        let resume = FramePosition { segment: first, offset: 0, frame: first };
        Self { checkpoint: first, resume, starting: None }
    }

    /// Whether any checkpoint may have been written.
    pub fn has_begun(&self) -> bool {
        self.checkpoint > 0
    }

    /// Call once the newest checkpoint's segments are durable, and before a frame enters them.
    pub fn demand_segments(&mut self, dir: &Dir, keys: &LogKeys) -> io::Result<()> {
        let Some(first) = self.starting else { return Ok(()) };
        let names = dir.prepare_sync()?;
        dir.remove_if_present(&keys.name(LogFileKind::Starting, first).to_string())?;
        sync_names(&names)?;
        self.starting = None;
        Ok(())
    }

    fn excuse_segments(&mut self, dir: &Dir, keys: &LogKeys) -> io::Result<()> {
        let name = keys.name(LogFileKind::Starting, *self.starting.get_or_insert(self.checkpoint));
        let names = dir.prepare_sync()?;
        match dir.create(&name.to_string()) {
            Err(why) if why.kind() != ErrorKind::AlreadyExists => Err(why),
            _ => sync_names(&names),
        }
    }
}

/// A checkpoint that stands alone on the disk.
pub struct Opening {
    pub name: LogFileName,
    pub layout: Layout,
    pub required: Vec<RequiredFile>,
    pub files: RecordFiles,
}

impl Opening {
    /// Makes `record` the whole log, and then deletes the files of earlier runs.
    pub fn write(
        dir: &Dir,
        keys: &LogKeys,
        unused: &mut Unused,
        layout: Layout,
        record: impl Loggable,
        note: &LogNote,
    ) -> io::Result<Self> {
        // Nothing resumes from a halt or follows it, and it may be short of room.
        let needs_home = !record.is_final();
        // A halt's checkpoint says for itself that it needs no segment.
        if !record.is_final() {
            unused.excuse_segments(dir, keys)?;
        }
        let number = unused.checkpoint;
        unused.checkpoint += 1;
        // The member can park once its checkpoint is noted, unless it is between disks.
        if needs_home && !note.is_between_disks() {
            home::claim(dir, &keys.home())?;
        }
        // The gap keeps a reader from running on into this run from any earlier checkpoint.
        unused.resume.frame += 1;
        let (checkpoint, mut files) =
            (NextCheckpoint::whole(record, unused.resume, layout), RecordFiles::default());
        let (required, noted) =
            checkpoints::write(dir, keys, number, checkpoint, &mut files, true)?;
        dir.check_in_place()?;
        required.iter().try_for_each(|file| file.check(dir))?;
        note.start_from(dir, noted, note.end());

        let name = keys.name(LogFileKind::Checkpoint, number);
        let is_kept = |file: &LogFileName| match file.kind {
            LogFileKind::Owner | LogFileKind::Home => true,
            LogFileKind::Starting => Some(file.number) == unused.starting,
            LogFileKind::Checkpoint | LogFileKind::Records => file.number == number,
            LogFileKind::Segment | LogFileKind::End => false,
        };
        let mut replaced = LogFileName::list(dir)?;
        replaced.retain(|file| file.is_beside(name) && !is_kept(file));
        replaced.iter().try_for_each(|file| dir.remove(&file.to_string()))?;
        // Or a power cut could bring them back, to pass for the log if this checkpoint is damaged.
        if !replaced.is_empty() {
            sync_names(&dir.prepare_sync()?)?;
        }
        // Any sooner, and a copy in a new directory would pass for the member's own log.
        if needs_home {
            home::claim(dir, &keys.home())?;
        }
        Ok(Self { name, layout, required, files })
    }
}
