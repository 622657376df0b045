//! Hands a store the files of a volume that has had one copy. The store believes none of them until it
//! has checked them against the head, and its peers then fetch them as they would any copy.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use tallyguard_layout::{FileKind, FileName, LogScanner};
use tallyguard_ops::files::document::{create_dir, sync_parent};
use tallyguard_ops::invalid;
use tallyguard_protocol::ids::VolumeId;

/// Copies the volume's files from `disk`, which it leaves as it is. Returns how many bytes they have.
pub fn seed(volume: VolumeId, disk: &Path, store_dir: &Path) -> Result<u64> {
    let unreadable = |why| invalid!("cannot read the directory {disk:?}: {why}");
    let mut files = Vec::new();
    for entry in disk.read_dir().map_err(unreadable)? {
        files.extend(entry?.file_name().to_str().and_then(FileName::parse));
    }
    let mut logs = files.iter().filter(|file| file.kind == FileKind::Log);
    if !logs.try_fold(false, |found, &log| anyhow::Ok(found || has_a_record(volume, disk, log)?))? {
        return Err(invalid!(
            "{disk:?} has no log that a store could check; it must be this volume's directory, and \
             a program of release 0.7 or later must have written to it"
        ));
    }
    if !store_dir.is_dir() {
        return Err(invalid!("{store_dir:?} is not a store's directory; start the store first"));
    }
    let (target, mut bytes) = (store_dir.join(volume.to_string()), 0);
    create_dir(&target)?;
    for name in files.iter().map(FileName::to_string) {
        let (from, draft) = (disk.join(&name), target.join(format!("{name}.draft")));
        bytes += fs::copy(&from, &draft).with_context(|| format!("cannot copy {from:?}"))?;
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, target.join(&name))?;
        sync_parent(&draft)?;
    }
    Ok(bytes)
}

/// Whether it starts with a record whose digest needs no key.
fn has_a_record(volume: VolumeId, disk: &Path, log: FileName) -> Result<bool> {
    let mut reader = BufReader::new(File::open(disk.join(log.to_string()))?);
    let mut scanner = LogScanner::new(volume, log);
    while let mut bytes @ [_, ..] = reader.fill_buf()? {
        let length = bytes.len();
        match scanner.next_record(&mut bytes) {
            Ok(None) => reader.consume(length),
            scanned => return Ok(scanned.is_ok()),
        }
    }
    Ok(false)
}
