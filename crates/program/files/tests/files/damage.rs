//! One damaged block in a segment, which the boot has not noticed.

use crate::{Site, create};
use std::io;
use std::sync::{Arc, Mutex};
use std::thread::{self, ThreadId};
use tallyguard_files::{AttributeChanges, CommitPace, FileSystem, InodeNumber, ROOT};
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::testbed::MemoryDisk;
use tallyguard_sdk::{Completion, Disk, DiskOp, FileName, Options, SpillLimits, blocking};

const BLOCK: u64 = 4096;
const BLOCKS: u64 = 200;
/// The first file that is made.
const LOG: InodeNumber = ROOT + 1;

type BytePlace = (FileName, u32);
/// Where one thread last read.
type LastRead = Arc<Mutex<Option<BytePlace>>>;
/// With the byte that reads get wrong.
type DamagedSite = (Site, Option<BytePlace>);

struct WatchedDisk(MemoryDisk, ThreadId, LastRead, Option<BytePlace>);

impl Disk for WatchedDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn read_block(&self, file: FileName, at: u32, length: u32, hash: Hash) -> io::Result<Vec<u8>> {
        if thread::current().id() == self.1 {
            *self.2.lock().unwrap() = Some((file, at + length / 2));
        }
        let mut bytes = self.0.read_block(file, at, length, hash)?;
        if let Some((_, bad)) =
            self.3.filter(|it| it.0 == file && (at..at + length).contains(&it.1))
        {
            bytes[(bad - at) as usize] ^= 1;
        }
        Ok(bytes)
    }

    fn block_at_hand(&self, file: FileName, at: u32, length: u32) -> Option<Vec<u8>> {
        self.read_block(file, at, length, Hash([0; 32])).ok()
    }
}

fn open(
    (Site { mesh, disk }, damage): &DamagedSite,
    table_bytes: usize,
) -> (blocking::Volume, LastRead) {
    let last = LastRead::default();
    let disk = WatchedDisk(disk.clone(), thread::current().id(), last.clone(), *damage);
    let spills = SpillLimits::scaled_to(table_bytes);
    let options = Options { spills, cache_bytes: 0, ..Options::default() };
    (blocking::Volume::open(mesh.launch("files"), disk, mesh.link(), options).unwrap(), last)
}

fn mount(volume: &blocking::Volume) -> FileSystem {
    let pace = CommitPace { blocks_in_a_step: 32, ..CommitPace::default() };
    FileSystem::open(volume.pipelined().clone(), pace).unwrap()
}

/// It spills no more, so the damaged block stays where it is.
fn boot(site: &DamagedSite) -> FileSystem {
    mount(&open(site, 1 << 30).0)
}

/// It has the files `log` and `keys` and a record, in segments, and `key` cannot be read.
fn site_with_damage_at(key: &[u8]) -> DamagedSite {
    let site = (Site::new(), None);
    let volume = open(&site, 256 << 10).0;
    let files = mount(&volume);
    files.write(create(&files, "log"), 0, &[7; (BLOCKS * BLOCK) as usize]).unwrap();
    files.write(create(&files, "keys"), 0, &[b'k'; BLOCK as usize]).unwrap();
    files.set_record("output", vec![b'o'; 1000]).unwrap();
    files.acks().wait().unwrap();
    (0..20).for_each(|it| _ = volume.put(format!("padding {it}"), [1; 64 << 10]).unwrap());
    volume.close().unwrap();

    let (volume, last) = open(&site, 1 << 30);
    volume.read(|view| view.get(key).map(drop)).unwrap().unwrap();
    let place = last.lock().unwrap().expect("the key is in a segment");
    (site.0.crashed(), Some(place))
}

fn block_of_log(index: u64) -> Vec<u8> {
    [&b"fs/b"[..], &LOG.to_be_bytes(), &index.to_be_bytes()].concat()
}

fn assert_keys_are_readable(files: &FileSystem) {
    let keys = files.look_up((ROOT, b"keys")).unwrap().0;
    assert_eq!(files.read(keys, 0, 2).unwrap(), b"kk");
    files.acks().wait().unwrap();
}

fn truncate(files: &FileSystem, size: u64) {
    files.set_attributes(LOG, AttributeChanges { size: Some(size), ..Default::default() }).unwrap();
}

#[test]
fn a_damaged_file_can_be_removed_by_its_launch_or_by_the_next() {
    for (index, is_left_to_the_boot) in [(0, true), (32, false), (BLOCKS - 1, true)] {
        let site = site_with_damage_at(&block_of_log(index));
        let files = boot(&site);
        files.remove_file((ROOT, b"log")).unwrap();
        if !is_left_to_the_boot {
            files.purge(LOG).unwrap();
        }
        assert_keys_are_readable(&files);
        let files = boot(&site);
        assert_keys_are_readable(&files);
        assert!(files.attributes(LOG).is_err(), "its inode was kept");
    }
}

#[test]
fn a_damaged_file_can_be_looked_up_whatever_follows_its_inode() {
    let site = site_with_damage_at(&block_of_log(1));
    let (volume, key) = (open(&site, 1 << 30).0, [&b"fs/i"[..], &LOG.to_be_bytes()].concat());
    // A lookup once truncated the file to this size, 5,000, and so read the damaged block.
    let inode = [&volume.get(&key).unwrap().unwrap()[..], &[0x88, 0x27]].concat();
    volume.put(&key, inode).unwrap();

    let files = boot(&site);
    assert_eq!(files.look_up((ROOT, b"log")).unwrap().1.size, BLOCKS * BLOCK);
    files.remove_file((ROOT, b"log")).unwrap();
    assert_keys_are_readable(&files);
}

#[test]
fn a_damaged_file_can_be_emptied_and_none_of_it_comes_back() {
    let site = site_with_damage_at(&block_of_log(0));
    let files = boot(&site);
    [0, BLOCKS * BLOCK].into_iter().for_each(|size| truncate(&files, size));
    assert!(files.read(LOG, 0, usize::MAX).unwrap() == [0; (BLOCKS * BLOCK) as usize]);
}

#[test]
fn a_boot_does_without_the_record_and_the_version() {
    for key in ["fs/routput", "fs/v"] {
        let files = boot(&site_with_damage_at(key.as_bytes()));
        assert_eq!(files.record("output").is_some(), key == "fs/v");
        assert_keys_are_readable(&files);
    }
}

#[test]
fn a_file_never_grows_over_old_blocks_whose_mark_cannot_be_found() {
    // The search for marks passes through the record's block.
    let site = site_with_damage_at(b"fs/routput");
    // This is what the first step of a truncation leaves.
    let volume = open(&site, 1 << 30).0;
    (1..4).for_each(|it| _ = volume.put(block_of_log(BLOCKS + it), "old").unwrap());
    volume.put([&b"fs/t"[..], &LOG.to_be_bytes()].concat(), "").unwrap();

    let files = boot(&site);
    files.write(LOG, (BLOCKS + 1) * BLOCK, &[0; BLOCK as usize]).unwrap();
    files.allocate(LOG, (BLOCKS + 2) * BLOCK, BLOCK).unwrap();
    truncate(&files, (BLOCKS + 4) * BLOCK);
    assert!(files.read(LOG, BLOCKS * BLOCK, usize::MAX).unwrap() == [0; 4 * BLOCK as usize]);
}

#[test]
fn a_read_that_ends_just_short_of_damage_succeeds() {
    for index in [70, 90, 110] {
        let files = boot(&site_with_damage_at(&block_of_log(index)));
        for blocks in [0..index, index + 1..BLOCKS] {
            let length = ((blocks.end - blocks.start) * BLOCK) as usize;
            assert!(files.read(LOG, blocks.start * BLOCK, length).unwrap() == vec![7; length]);
        }
        assert!(files.read(LOG, 0, usize::MAX).is_err());
    }
}

#[test]
fn a_scan_that_ends_just_short_of_damage_succeeds() {
    for index in [70, 90, 110] {
        let volume = open(&site_with_damage_at(&block_of_log(index)), 1 << 30).0;
        let count = |blocks: std::ops::Range<u64>| {
            let range = tallyguard_sdk::KeyRange::default().starting_at(block_of_log(blocks.start));
            volume.read(|view| view.range(range.before(block_of_log(blocks.end))).count() as u64)
        };
        assert_eq!(count(0..index), Ok(index));
        assert_eq!(count(index + 1..BLOCKS), Ok(BLOCKS - index - 1));
        assert!(count(0..BLOCKS).is_err());
    }
}
