//! Hands a store the files of a volume that has had one copy. The store believes none of them until it
//! has checked them against the head, and its peers then fetch them as they would any copy.
//!
//! A seed only adds. Whatever the store says of its own copy, that may be the last with some acked write.

use anyhow::{Context, Result};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use tallyguard_layout::{FileKind, FileName, LogScanner, counter_of};
use tallyguard_ops::files::config::ByteSize;
use tallyguard_ops::files::document::create_dir;
use tallyguard_ops::invalid;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::store_settings::SEED_SUFFIX;

/// About what a volume with segments keeps free, beside a share of its size.
const FIXED_RESERVE: u64 = 100 << 20;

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
    let Some((latest, has_copies)) = writes.into_iter().flatten().max() else {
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
    // Files that were written with copies had room in that space. For others this is a guess, and the launch decides.
    let rewritten = match files.iter().any(|file| file.is_segment()) {
        _ if has_copies => 0,
        true => bytes / 8 + (bytes / 2).min(FIXED_RESERVE),
        false => bytes + bytes / 4,
    };
    if bytes + rewritten > space {
        return Err(invalid!(
            "the volume's files take {}, which leaves too little of its space of {}; sign it with a \
             larger --space, of over {}",
            ByteSize(bytes),
            ByteSize(space),
            ByteSize(bytes + rewritten)
        ));
    }
    // The store would remove drafts from the volume's own folder.
    let [drafts, target] =
        [format!(".{volume}{SEED_SUFFIX}"), volume.to_string()].map(|it| store_dir.join(it));
    let _lock = make_and_lock(&drafts)?;
    let added = add_by_way_of(&names, disk, &drafts, &target);
    let removed = fs::remove_dir_all(&drafts);
    added?;
    removed?;
    Ok(bytes)
}

/// What a store lacks of one file.
enum MissingBytes {
    Whole,
    /// These bytes, and any zeros after them.
    Part(Range<u64>),
    Nothing,
}

/// A log grows into its zeros, so those count as absent.
fn lack_of(given: &Path, kept: &Path) -> Result<MissingBytes> {
    let mut theirs = match File::open(kept) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(MissingBytes::Whole),
        opened => BufReader::new(opened.with_context(|| format!("cannot read {kept:?}"))?),
    };
    let (mut ours, mut shared) = (BufReader::new(File::open(given)?), 0);
    loop {
        let pairs = ours.fill_buf()?.iter().zip(theirs.fill_buf()?);
        let same @ 1.. = pairs.take_while(|(one, other)| one == other).count() else { break };
        ours.consume(same);
        theirs.consume(same);
        shared += same as u64;
    }
    let is_short = theirs.fill_buf()?.is_empty() && !ours.fill_buf()?.is_empty();
    match (length_without_zeros(ours)?, length_without_zeros(theirs)?) {
        (0, _) if !is_short => Ok(MissingBytes::Nothing),
        (more, 0) => Ok(MissingBytes::Part(shared..shared + more)),
        _ => Err(invalid!(
            "the store has other bytes in {kept:?}, so one of the two files is damaged; if it is the \
             store's, move that out of its directory, and repeat this command"
        )),
    }
}

fn length_without_zeros(rest: BufReader<File>) -> io::Result<u64> {
    rest.bytes()
        .zip(1..)
        .try_fold(0, |length, (byte, count)| Ok(if byte? == 0 { length } else { count }))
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

fn add_by_way_of(names: &[String], disk: &Path, drafts: &Path, target: &Path) -> Result<()> {
    let lack = |name| Ok((name, lack_of(&disk.join(name), &target.join(name))?));
    let lacks = names.iter().map(lack).collect::<Result<Vec<_>>>()?;
    if lacks.iter().all(|(_, lack)| matches!(lack, MissingBytes::Nothing)) {
        return Err(invalid!("this host's store already holds all that {disk:?} has"));
    }
    for (name, _) in lacks.iter().filter(|(_, lack)| matches!(lack, MissingBytes::Whole)) {
        let (from, draft) = (disk.join(name), drafts.join(format!("{name}.draft")));
        fs::copy(&from, &draft).with_context(|| format!("cannot copy {from:?}"))?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, drafts.join(name))?;
    }
    create_dir(target)?;
    // A running store may get the same bytes meanwhile, and later ones.
    for (name, lack) in lacks {
        let kept = target.join(name);
        let added = match lack {
            MissingBytes::Whole => {
                renameat_with(CWD, drafts.join(name), CWD, &kept, RenameFlags::NOREPLACE)
                    .map_err(io::Error::from)
            }
            MissingBytes::Part(part) => extend(&kept, &disk.join(name), part),
            MissingBytes::Nothing => Ok(()),
        };
        added.with_context(|| format!("cannot give the store {kept:?}"))?;
    }
    Ok(File::open(target)?.sync_all()?)
}

fn extend(kept: &Path, given: &Path, part: Range<u64>) -> io::Result<()> {
    let (mut from, mut to) = (File::open(given)?, File::options().write(true).open(kept)?);
    from.seek(SeekFrom::Start(part.start))?;
    to.seek(SeekFrom::Start(part.start))?;
    io::copy(&mut (&from).take(part.end - part.start), &mut to)?;
    // The last record may end in zeros.
    let length = from.metadata()?.len();
    if to.metadata()?.len() < length {
        to.set_len(length)?;
    }
    to.sync_data()
}

/// The counter of its last write, and whether that had copies. None unless it starts with a record whose digest needs no key.
fn last_write(volume: VolumeId, disk: &Path, log: FileName) -> Result<Option<(u64, bool)>> {
    let mut reader = BufReader::new(File::open(disk.join(log.to_string()))?);
    let (mut scanner, mut last) = (LogScanner::new(volume, log), None);
    while let mut bytes @ [_, ..] = reader.fill_buf()? {
        let length = bytes.len();
        match scanner.next_record(&mut bytes) {
            Ok(Some(record)) if !record.is_ack_proof => {
                last = Some((counter_of(record.digest), record.inventory.group.is_some()))
            }
            Ok(_) => {}
            Err(_) => break,
        }
        let used = length - bytes.len();
        reader.consume(used);
    }
    Ok(last)
}
