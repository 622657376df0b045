//! A node's data directory, as its host looks after it.

use anyhow::{Context, Result};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;
use tallyguard_control::data_dir::check_writable;
use tallyguard_enclave::Dir;

const ROOM_CHECK_PERIOD: Duration = Duration::from_millis(250);

/// Makes the directory if it is missing. Its parent must exist, so that a disk that is not mounted
/// is noticed.
pub(crate) fn open(path: &Path) -> Result<Dir> {
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => {
            made.with_context(|| format!("cannot create the directory {path:?}"))?;
            crate::document::sync_parent(path)?
        }
    }
    Dir::at(path).with_context(|| format!("cannot open the data directory {path:?}"))
}

/// Returns once the disk is not full. Any other trouble is for the launch to report.
pub fn wait_for_room(path: &Path) {
    let check = || anyhow::Ok(check_writable(&open(path)?)?);
    let is_full = |error: &anyhow::Error| {
        error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == ErrorKind::StorageFull)
    };
    let mut has_said = false;
    while let Some(error) = check().err().filter(is_full) {
        if !std::mem::replace(&mut has_said, true) {
            tracing::error!(problem = format!("{error:#}"), "the node starts once there is room");
        }
        std::thread::sleep(ROOM_CHECK_PERIOD);
    }
}
