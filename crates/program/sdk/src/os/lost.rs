//! An owner's note that a segment is missing or cut short in the volume's true directory.
//!
//! A boot that checks later refuses a directory that lacks a segment, since it may be a half-finished copy. With
//! the note it boots, and the other keys can be read. The note has a name of its own, so that no backup copies it
//! over a sound file.

use crate::FileName;
use std::io::{self, ErrorKind};
use tallyguard_enclave::Dir;

fn name_for(segment: FileName) -> String {
    format!("{segment}.lost")
}

pub(super) fn note(dir: &Dir, segment: FileName) -> io::Result<()> {
    let directory = dir.prepare_sync()?;
    match dir.create(&name_for(segment)) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        created => created.and_then(|_| directory.sync()),
    }
}

pub(super) fn is_noted(dir: &Dir, segment: FileName) -> io::Result<bool> {
    dir.open_if_regular(&name_for(segment)).map(|it| it.is_some())
}

/// A note that stays excuses only its own segment.
pub(super) fn forget(dir: &Dir, segment: FileName) {
    _ = dir.remove(&name_for(segment));
}
