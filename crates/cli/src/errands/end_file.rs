//! Stores a keeper's end files. A process that waits for a hung disk cannot exit, and the keeper must.

use std::io::{self, Read, Write};
use std::path::Path;
use std::process::ExitCode;
use tallyguard_supervisor::keeper::store_end_file;

pub(super) const ERRAND: &str = "store-end-file";

pub fn store(dir: &Path, name: &str, sealed: &[u8]) -> io::Result<()> {
    // The file fits a pipe, so the other process gets all of it even if this one is killed.
    let (input, mut writer) = io::pipe()?;
    writer.write_all(sealed)?;
    drop(writer);
    let ended = super::command(ERRAND).arg(dir).arg(name).stdin(input).output()?;
    let why = || format!("{} ({})", String::from_utf8_lossy(&ended.stdout), ended.status);
    ended.status.success().then_some(()).ok_or_else(|| io::Error::other(why()))
}

/// It prints why it has failed, if it has.
pub(super) fn store_input(dir: &Path, name: &str) -> ExitCode {
    let mut sealed = Vec::new();
    let read = io::stdin().read_to_end(&mut sealed);
    let Err(why) = read.and_then(|_| store_end_file(dir, name, &sealed)) else {
        return ExitCode::SUCCESS;
    };
    write!(io::stdout(), "{why}").ok();
    ExitCode::FAILURE
}
