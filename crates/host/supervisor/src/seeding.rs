//! Hands a store the files of a volume that has had one copy. The store believes none of them until it
//! has checked them against the head, and its peers then fetch them as they would any copy.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use tallyguard_layout::{FileKind, FileName, LogScanner, counter_of};
use tallyguard_ops::files::config::ByteSize;
use tallyguard_ops::files::document::create_dir;
use tallyguard_ops::invalid;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::store_settings::SEED_SUFFIX;

/// Copies the volume's files from `disk`, which it leaves as it is. Returns how many bytes they have.
///
/// `held` is the last head that the store has read, if it holds that. The old program may have written since.
pub fn seed(
    signed: &CopiedVolume,
    disk: &Path,
    (store_dir, held): (&Path, Option<Digest>),
) -> Result<u64> {
    let (volume, space) = (signed.id(), signed.space());
    let unreadable = |why| invalid!("cannot read the directory {disk:?}: {why}");
    let mut files = Vec::new();
    for entry in disk.read_dir().map_err(unreadable)? {
        files.extend(entry?.file_name().to_str().and_then(FileName::parse));
    }
    let logs = files.iter().filter(|file| file.kind == FileKind::Log);
    let writes = logs.map(|&log| last_write(volume, disk, log)).collect::<Result<Vec<_>>>()?;
    let Some(latest) = writes.into_iter().flatten().max() else {
        return Err(invalid!(
            "{disk:?} has no log that a store could check; it must be this volume's directory, and \
             a program of release 0.7 or later must have written to it"
        ));
    };
    if held.is_some_and(|head| counter_of(head) >= latest) {
        return Err(invalid!("this host's store already holds the volume"));
    }
    if !store_dir.is_dir() {
        return Err(invalid!("{store_dir:?} is not a store's directory; start the store first"));
    }
    let names = Vec::from_iter(files.iter().map(FileName::to_string));
    let lengths = names.iter().map(|name| Ok(disk.join(name).metadata()?.len()));
    let bytes = lengths.sum::<Result<u64>>()?;
    // A launch must write before it can serve, and a deletion needs room too.
    if bytes + bytes / 8 > space {
        return Err(invalid!(
            "the volume's files take {}, which leaves too little of its space of {}; sign it with a \
             larger --space",
            ByteSize(bytes),
            ByteSize(space)
        ));
    }
    // The store would remove drafts from the volume's own folder.
    let [drafts, target] =
        [format!(".{volume}{SEED_SUFFIX}"), volume.to_string()].map(|it| store_dir.join(it));
    let _lock = make_and_lock(&drafts)?;
    let copied = copy_by_way_of(&names, disk, &drafts, &target);
    let removed = fs::remove_dir_all(&drafts);
    copied?;
    removed?;
    Ok(bytes)
}

/// The store removes a seed's folder unless it is locked, and may do so just before the lock is taken.
fn make_and_lock(folder: &Path) -> Result<File> {
    loop {
        create_dir(folder)?;
        let lock = match File::open(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            opened => opened?,
        };
        lock.lock()?;
        if lock.metadata()?.nlink() > 0 {
            return Ok(lock);
        }
    }
}

fn copy_by_way_of(names: &[String], disk: &Path, drafts: &Path, target: &Path) -> Result<()> {
    for name in names {
        let (from, draft) = (disk.join(name), drafts.join(format!("{name}.draft")));
        fs::copy(&from, &draft).with_context(|| format!("cannot copy {from:?}"))?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, drafts.join(name))?;
    }
    create_dir(target)?;
    names.iter().try_for_each(|name| fs::rename(drafts.join(name), target.join(name)))?;
    Ok(File::open(target)?.sync_all()?)
}

/// The counter of its last write. None unless it starts with a record whose digest needs no key.
fn last_write(volume: VolumeId, disk: &Path, log: FileName) -> Result<Option<u64>> {
    let mut reader = BufReader::new(File::open(disk.join(log.to_string()))?);
    let (mut scanner, mut last) = (LogScanner::new(volume, log), None);
    while let mut bytes @ [_, ..] = reader.fill_buf()? {
        let length = bytes.len();
        match scanner.next_record(&mut bytes) {
            Ok(Some(record)) if !record.is_ack_proof => last = Some(counter_of(record.digest)),
            Ok(_) => {}
            Err(_) => break,
        }
        let used = length - bytes.len();
        reader.consume(used);
    }
    Ok(last)
}
