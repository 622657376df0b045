//! Checks a whole copy of a volume against a head.

use crate::{Damage, FileCheck, FileKind, FileName, Listed, LogScanner, Needs, counter_of};
use std::collections::BTreeSet;
use std::io::{self, BufRead};
use tallyguard_protocol::ids::{Digest, VolumeId};

/// Why some files are not a whole copy. With no key, damage cannot be told from another history.
#[derive(Debug, thiserror::Error)]
pub enum Unverified {
    /// They are an old copy, or none at all.
    #[error("no log starts at or before write {0}")]
    NoLog(u64),
    /// The inventory lists a file that is not there.
    #[error("{0} is missing")]
    Missing(FileName),
    /// For the last log, [`Damage::CutShort`] is also what an old copy gives.
    #[error("{0} {1}")]
    Damaged(FileName, Damage),
    /// The caller's reader failed.
    #[error("{0} could not be read: {1}")]
    Unreadable(FileName, io::Error),
}

/// Reads all that `head` needs of `files`, through `open`. If it succeeds, the volume boots on that alone.
///
/// # Errors
/// For the first file that is not as the head says.
pub fn verify<R: BufRead>(
    volume: VolumeId,
    head: Digest,
    files: &[FileName],
    mut open: impl FnMut(FileName) -> io::Result<R>,
) -> Result<Needs, Unverified> {
    if head == Digest::EMPTY {
        return Ok(Needs::default());
    }
    let log = log_of(head, files).ok_or(Unverified::NoLog(counter_of(head)))?;
    let needs = blame(log, open(log).and_then(|reader| find_head(volume, head, log, reader)))?;
    let files = BTreeSet::from_iter(files);
    for &listed in &needs.inventory.files {
        if !files.contains(&listed.file) {
            return Err(Unverified::Missing(listed.file));
        }
        blame(listed.file, open(listed.file).and_then(|reader| check(volume, listed, reader)))?;
    }
    Ok(needs)
}

/// The only one of `files` that can hold the record of `head`.
pub fn log_of(head: Digest, files: &[FileName]) -> Option<FileName> {
    let may_hold = |file: &FileName| file.kind == FileKind::Log && file.counter <= counter_of(head);
    files.iter().copied().filter(may_hold).max()
}

/// What the bytes of a file show, if they could be read.
type FileVerdict<T> = io::Result<Result<T, Damage>>;

fn blame<T>(file: FileName, verdict: FileVerdict<T>) -> Result<T, Unverified> {
    let read = verdict.map_err(|error| Unverified::Unreadable(file, error))?;
    read.map_err(|damage| Unverified::Damaged(file, damage))
}

fn find_head(
    volume: VolumeId,
    head: Digest,
    log: FileName,
    mut reader: impl BufRead,
) -> FileVerdict<Needs> {
    let mut scanner = LogScanner::new(volume, log);
    loop {
        let mut bytes = reader.fill_buf()?;
        let length = bytes.len();
        match scanner.next_record(&mut bytes) {
            Ok(Some(record)) if record.digest == head => return Ok(Ok(record.needs())),
            Ok(Some(record)) if counter_of(record.digest) >= counter_of(head) => {
                return Ok(Err(Damage::Unsealed));
            }
            Ok(None) if length == 0 => return Ok(Err(Damage::CutShort)),
            Err(Damage::Zeros) => return Ok(Err(Damage::CutShort)),
            Err(damage) => return Ok(Err(damage)),
            Ok(_) => {
                let taken = length - bytes.len();
                reader.consume(taken);
            }
        }
    }
}

fn check(volume: VolumeId, listed: Listed, mut reader: impl BufRead) -> FileVerdict<()> {
    let mut check = FileCheck::new(volume, listed);
    while check.missing() > 0
        && let bytes @ [_, ..] = reader.fill_buf()?
    {
        check.feed(bytes);
        let length = bytes.len();
        reader.consume(length);
    }
    Ok(check.finish())
}
