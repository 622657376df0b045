//! Files in a volume that has segments.

use crate::{Site, create};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use tallyguard_files::{CommitPace, FileSystem, InodeNumber, ROOT};
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::testbed::MemoryDisk;
use tallyguard_sdk::{Completion, Disk, DiskOp, FileName, Options, SpillLimits, blocking};

const LENGTH: usize = 4 << 20;

/// It counts the bytes that one thread reads, and so not those of merges. The last is the room that it claims.
struct CountingDisk(MemoryDisk, std::thread::ThreadId, Arc<AtomicUsize>, u64);

impl Disk for CountingDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn room(&self) -> u64 {
        self.3
    }

    fn read_block(&self, file: FileName, at: u32, length: u32, hash: Hash) -> io::Result<Vec<u8>> {
        if std::thread::current().id() == self.1 {
            self.2.fetch_add(length as usize, Ordering::Relaxed);
        }
        self.0.read_block(file, at, length, hash)
    }

    fn block_at_hand(&self, file: FileName, at: u32, length: u32) -> Option<Vec<u8>> {
        self.read_block(file, at, length, Hash([0; 32])).ok()
    }
}

fn boot(Site { mesh, disk }: &Site, room: u64) -> (FileSystem, Arc<AtomicUsize>) {
    let count = Arc::default();
    let disk = CountingDisk(disk.clone(), std::thread::current().id(), Arc::clone(&count), room);
    let spills = SpillLimits::scaled_to(256 << 10);
    let options = Options { spills, cache_bytes: 0, ..Options::default() };
    let volume = blocking::Volume::open(mesh.launch("files"), disk, mesh.link(), options).unwrap();
    let pace = CommitPace { bytes: 64 << 10, blocks_in_a_step: 32, ..CommitPace::default() };
    (FileSystem::open(volume.pipelined().clone(), pace).unwrap(), count)
}

/// With its contents, in which some blocks are zeros or end in them, and the count of bytes read.
fn spilled_file(site: &Site) -> (FileSystem, InodeNumber, Vec<u8>, Arc<AtomicUsize>) {
    let (files, count) = boot(site, u64::MAX);
    let byte = |at: usize| if at % 50_000 < 9000 { 0 } else { (at % 251) as u8 };
    let (file, contents) = (create(&files, "file"), Vec::from_iter((0..LENGTH).map(byte)));
    for (index, piece) in (0..).zip(contents.chunks(64 << 10)) {
        files.write(file, index << 16, piece).unwrap();
        files.acks().wait().unwrap();
    }
    (files, file, contents, count)
}

#[test]
fn a_read_joins_segments_the_table_and_what_is_staged() {
    let (files, file, mut contents, count) = spilled_file(&Site::new());
    for (at, is_committed) in [(100_000, true), (110_000, false)] {
        files.write(file, at as u64, &[7; 5000]).unwrap();
        contents[at..at + 5000].fill(7);
        is_committed.then(|| files.acks().wait().unwrap());
    }
    for (at, length) in [(0, LENGTH), (4095, 2), (99_999, 20_000), (LENGTH - 5, 4096)] {
        let expected = &contents[at..LENGTH.min(at + length)];
        assert!(files.read(file, at as u64, length).unwrap() == expected, "{length} at {at}");
    }
    assert!(count.load(Ordering::Relaxed) > 0, "nothing was in a segment");
}

#[test]
fn removing_a_file_reads_few_of_its_blocks() {
    let (files, file, _, count) = spilled_file(&Site::new());
    count.store(0, Ordering::Relaxed);
    files.remove_file((ROOT, b"file")).and_then(|()| files.purge(file)).unwrap();
    assert!(count.load(Ordering::Relaxed) < LENGTH / 2, "{count:?}");
}

#[test]
fn a_volume_with_no_room_takes_a_removal_and_a_record() {
    let site = Site::new();
    let (files, ..) = spilled_file(&site);
    create(&files, "empty");
    files.acks().wait().unwrap();

    let full = site.crashed();
    let (files, _) = boot(&full, 0);
    files.remove_file((ROOT, b"empty")).unwrap();
    files.set_record("output", b"removed".into()).unwrap();
    files.acks().wait().unwrap();
}
