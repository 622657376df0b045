//! The calls of a volume whose data is in segments, on a disk whose reads can be held up or failed.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex};
use std::task::{Context, Waker};
use std::thread;
use std::time::Duration;
use tallyguard_sdk::limits::MAX_BORROWED;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{
    BlockAddress, Code, Completion, Disk, DiskOp, Error, FileName, KeyRange, Options, Pairs,
    ScanPage, SpillLimits, Stall, Volume, blocking,
};

/// What the disk does to the reads of calls. Those of merges and the scrub always pass.
#[derive(Default)]
struct Reads {
    are_held: bool,
    failure: Option<ErrorKind>,
    begun: usize,
    /// It says that it has no room, though it takes every write.
    is_full: bool,
    /// If it has blocks at hand, the bits that it flips in the last byte of each.
    at_hand: Option<u8>,
    /// The same, if it reads blocks together.
    together: Option<u8>,
}

#[derive(Clone, Default)]
struct TrickyDisk(MemoryDisk, Arc<(Mutex<Reads>, Condvar)>);

impl TrickyDisk {
    fn change<T>(&self, change: impl FnOnce(&mut Reads) -> T) -> T {
        let result = change(&mut self.1.0.lock().unwrap());
        self.1.1.notify_all();
        result
    }

    fn hold(&self) {
        self.change(|reads| (reads.are_held, reads.begun) = (true, 0));
    }

    fn wait_for(&self, begun: usize) {
        drop(self.1.1.wait_while(self.1.0.lock().unwrap(), |reads| reads.begun < begun));
    }
}

impl Disk for TrickyDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn room(&self) -> u64 {
        if self.change(|reads| reads.is_full) { 0 } else { u64::MAX }
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        if thread::current().name() != Some("volume-merge") {
            self.change(|reads| reads.begun += 1);
            let reads =
                self.1.1.wait_while(self.1.0.lock().unwrap(), |reads| reads.are_held).unwrap();
            reads.failure.map_or(Ok(()), Err)?;
        }
        self.0.read_block(file, offset, length, hash)
    }

    fn block_at_hand(&self, file: FileName, offset: u32, length: u32) -> Option<Vec<u8>> {
        let change = self.change(|reads| reads.at_hand)?;
        let mut block = self.0.read_block(file, offset, length, Hash([0; 32])).ok()?;
        *block.last_mut()? ^= change;
        Some(block)
    }

    fn can_read_together(&self) -> bool {
        self.change(|reads| reads.together.is_some())
    }

    /// It counts as one read, and leaves out what a failure would spoil.
    fn read_together(&self, wanted: &[BlockAddress]) -> Vec<Option<Vec<u8>>> {
        self.change(|reads| reads.begun += 1);
        let reads = self.1.1.wait_while(self.1.0.lock().unwrap(), |reads| reads.are_held).unwrap();
        let read = |it: &BlockAddress| {
            let mut block = self.0.read_block(it.file, it.offset, it.length, it.hash).ok()?;
            *block.last_mut()? ^= reads.together?;
            reads.failure.is_none().then_some(block)
        };
        wanted.iter().map(read).collect()
    }
}

fn open(
    mesh: &MemoryMesh,
    disk: &TrickyDisk,
    cache_bytes: usize,
    table_bytes: usize,
) -> blocking::Volume {
    let (timeout, spills) = (Duration::from_secs(600), SpillLimits::scaled_to(table_bytes));
    let options = Options { timeout, spills, cache_bytes, ..Options::default() };
    blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options).unwrap()
}

/// A launch with an empty cache, whose keys `a` to `d` are in segments and have the value `old`.
/// Its own few writes stay in memory.
fn spilled(cache_bytes: usize) -> (MemoryMesh, TrickyDisk, Volume) {
    let (mesh, disk) = (MemoryMesh::new(0), TrickyDisk::default());
    let first = open(&mesh, &disk, 0, 8 << 10);
    ["a", "b", "c", "d"].iter().for_each(|key| _ = first.put(key, "old").unwrap());
    (0..40).for_each(|key| _ = first.put(format!("z{key}"), [0; 1000]).unwrap());
    first.close().unwrap();
    let volume = open(&mesh, &disk, cache_bytes, 1 << 20).pipelined().clone();
    (mesh, disk, volume)
}

fn pairs<'a>(found: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Pairs {
    found.map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

fn in_pages(range: &KeyRange, mut page: impl FnMut(KeyRange) -> ScanPage) -> Pairs {
    let (mut rest, mut all) = (Some(range.clone()), Pairs::new());
    while let Some(page) = rest.map(&mut page) {
        assert!(page.iter().count() == 7 || page.rest().is_none());
        all.extend(pairs(page.iter()));
        rest = page.rest();
    }
    all
}

#[test]
fn every_call_agrees_with_a_map_while_the_volume_spills_and_merges() {
    let (mesh, disk, mut random) =
        (MemoryMesh::new(0), TrickyDisk::default(), StdRng::seed_from_u64(1));
    let (blocking, mut model) = (open(&mesh, &disk, 20_000, 8 << 10), BTreeMap::new());
    let volume = blocking.pipelined();
    for round in 0..300_u32 {
        let mut key = || format!("{:03}", random.random_range(0..900)).into_bytes();
        let (probe, prefix) = (key(), key()[..1 + round as usize % 2].to_vec());
        let change =
            |at: usize| (key(), (!at.is_multiple_of(4)).then(|| vec![round as u8; at * at]));
        let changes = Vec::from_iter((0..12).map(change));
        for (key, value) in changes.clone() {
            model.remove(&key);
            model.extend(value.map(|value| (key, value)));
        }
        let (range, value) = (KeyRange::prefix(&prefix), model.get(&probe).cloned());
        let expected =
            pairs(model.iter().filter(|it| range.contains(it.0)).map(|(k, v)| (&k[..], &v[..])));
        let written = match round % 2 {
            0 => volume.transact(|tx| {
                changes.iter().try_for_each(|(key, it)| {
                    it.as_ref().map(|it| tx.put(key, it)).unwrap_or_else(|| tx.delete(key))
                })?;
                assert_eq!((tx.get(&probe), tx.get(&probe)), (value.as_deref(), value.as_deref()));
                assert_eq!(pairs(tx.scan(&prefix)), expected);
                let keys = Vec::from_iter((0..900).step_by(7).map(|key| format!("{key:03}")));
                let is_right = |at: usize, value: Option<&[u8]>| {
                    assert_eq!(value, model.get(keys[at].as_bytes()).map(Vec::as_slice));
                };
                tx.get_many(&keys, is_right)?;
                assert_eq!(in_pages(&range, |it| tx.scan_page(it, 7).unwrap()), expected);
                Ok::<_, Error>(())
            }),
            _ => volume.transact_unlocked(|tx| {
                changes.iter().try_for_each(|(key, it)| {
                    it.as_ref().map(|it| tx.put(key, it)).unwrap_or_else(|| tx.delete(key))
                })?;
                assert_eq!(tx.get(&probe)?, value.as_deref());
                assert_eq!(in_pages(&range, |it| tx.scan_page(it, 7).unwrap()), expected);
                Ok(())
            }),
        };
        assert_eq!(
            (volume.get(&probe).wait(), blocking.get(&probe)),
            (Ok(value.clone()), Ok(value))
        );
        assert_eq!(volume.scan(&prefix).wait().unwrap(), expected);
        assert_eq!(blocking.scan(&prefix).unwrap(), expected);
        assert_eq!(pairs(volume.scan_whole(range.clone()).wait().unwrap().iter()), expected);
        assert_eq!(in_pages(&range, |it| volume.scan_page(it, 7).wait().unwrap()), expected);
        assert_eq!(blocking.read(|view| pairs(view.scan(&prefix))).unwrap(), expected);
        written.wait().unwrap();
    }
    assert!(disk.change(|reads| reads.begun) > 1000);
}

#[test]
fn a_miss_holds_up_no_ack_and_no_caller_and_shows_the_state_at_its_call() {
    let (_mesh, disk, volume) = spilled(0);
    disk.hold();
    let (mut got, scanned) = (volume.get("a"), volume.scan("b"));
    thread::scope(|scope| {
        let reader = scope.spawn(|| volume.read(|view| view.get("c").map(<[u8]>::to_vec)).wait());
        disk.wait_for(3);
        ["a", "b", "c"].iter().for_each(|key| _ = volume.put(key, "new").wait().unwrap());
        assert!(
            std::pin::Pin::new(&mut got).poll(&mut Context::from_waker(Waker::noop())).is_pending()
        );
        assert!(!got.watch().has_ended(Waker::noop()));

        let earlier = volume.put("e", "new");
        let writer = scope.spawn(|| {
            volume.transact(|tx| tx.put("f", [tx.get("d").unwrap(), b"!"].concat())).wait()
        });
        disk.wait_for(4);
        earlier.wait().unwrap();
        assert_eq!(volume.get("a").wait(), Ok(Some(b"new".into())));
        disk.change(|reads| reads.are_held = false);
        assert_eq!(reader.join().unwrap(), Ok(Some(b"old".into())));
        writer.join().unwrap().unwrap();
    });
    assert_eq!(got.wait(), Ok(Some(b"old".into())));
    assert_eq!(scanned.wait(), Ok(vec![(b"b".into(), b"old".into())]));
}

#[test]
fn every_call_whose_read_hangs_ends_as_unavailable_and_the_volume_goes_on() {
    let (mesh, disk, volume) = spilled(0);
    volume.close().wait().unwrap();
    let (timeout, spills) = (Duration::from_secs(1), SpillLimits::scaled_to(1 << 20));
    let options = Options { timeout, spills, cache_bytes: 0, ..Options::default() };
    // On a crowded machine, so short a timeout can also end a call that nothing holds up.
    fn patiently<T>(call: impl Fn() -> Result<T, Error>) -> T {
        let is_late = |it: &Result<T, Error>| matches!(it, Err(Error::Unavailable(_)));
        std::iter::repeat_with(call).find(|it| !is_late(it)).unwrap().unwrap()
    }
    let blocking =
        patiently(|| blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options));
    let volume = blocking.pipelined();
    disk.hold();
    // If each in a line waited for a whole timeout, these would outlast the test's limit.
    let gets = Vec::from_iter((0..20_000).map(|_| volume.get("a")));
    let calls: [&(dyn Fn() -> Result<(), Error> + Sync); 8] = [
        &|| blocking.get("a").map(drop),
        &|| blocking.scan("a").map(drop),
        &|| volume.scan_page(KeyRange::default(), 1).wait().map(drop),
        &|| volume.read(|view| assert!(view.get("a").is_some())).wait(),
        &|| volume.read(|view| drop(view.get_many(&["a", "z7", "z30"], |_, _| ()))).wait(),
        &|| volume.snapshot()?.get(b"a").map(drop),
        &|| volume.transact(|tx| tx.try_get("a").map(drop)).wait().map(drop),
        &|| volume.transact_unlocked(|tx| tx.get("a").map(drop)).wait().map(drop),
    ];
    let mut ends = thread::scope(|scope| {
        let callers = Vec::from_iter(calls.iter().cycle().take(40).map(|call| scope.spawn(call)));
        volume.prefetch(["b"]).wait();
        Vec::from_iter(callers.into_iter().map(|it| it.join().unwrap()))
    });
    ends.extend(gets.into_iter().map(|get| get.wait().map(drop)));
    assert!(ends.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))));
    assert!(ends.contains(&Err(Error::Unavailable(Stall::DiskStalled))));

    disk.change(|reads| reads.at_hand = Some(0));
    assert_eq!(patiently(|| blocking.get("a")), Some(b"old".into()));
    disk.change(|reads| (reads.at_hand, reads.are_held) = (None, false));
    assert_eq!(patiently(|| blocking.get("b")), Some(b"old".into()));
    let reads = disk.change(|reads| reads.begun);
    assert!(reads < 100, "{reads} reads were made, most of them for nobody");
}

#[test]
fn a_failed_read_fails_its_call_whatever_the_closure_does_and_the_volume_goes_on() {
    let (_mesh, disk, volume) = spilled(0);
    for (kind, code) in [
        (ErrorKind::NotFound, Code::Corrupt),
        (ErrorKind::Other, Code::Io),
        (ErrorKind::TimedOut, Code::Unavailable),
    ] {
        disk.change(|reads| reads.failure = Some(kind));
        let goes_on = |tx: &mut tallyguard_sdk::Transaction| tx.put("a", "absent");
        let failures = [
            volume.get("a").wait().map(drop),
            volume.scan("a").wait().map(drop),
            volume.scan_page(KeyRange::default(), 1).wait().map(drop),
            volume.read(|view| assert!(view.get("a").is_some())).wait(),
            volume.read(|view| assert_eq!(view.scan("a").count(), 1)).wait(),
            volume.read(|view| drop(view.cursor(KeyRange::default()).next())).wait(),
            volume.read(|view| drop(view.get_many(&["a", "z7", "z30"], |_, _| ()))).wait(),
            volume.transact(|tx| (tx.try_get("a").is_err(), goes_on(tx)).1).wait().map(drop),
            volume
                .transact(|tx| {
                    (catch_unwind(AssertUnwindSafe(|| tx.get("a").is_none())), goes_on(tx)).1
                })
                .wait()
                .map(drop),
            volume
                .transact_unlocked(|tx| (tx.get("a").is_err(), tx.put("a", "absent")).1)
                .wait()
                .map(drop),
        ];
        for (at, failure) in failures.into_iter().enumerate() {
            assert_eq!(
                failure.map_err(|it| (it.code(), it.is_fatal(), it.in_doubt())),
                Err((code, false, false)),
                "{at}"
            );
        }
        disk.change(|reads| reads.failure = None);
        assert_eq!(volume.get("a").wait(), Ok(Some(b"old".into())));
    }
    // A later success would say that this write was acked.
    disk.change(|reads| reads.failure = Some(ErrorKind::Other));
    drop(volume.transact(|tx| tx.put("b", [tx.get("a").unwrap(), b"!"].concat())));
    assert_eq!(volume.usage().wait(), Err(Error::DroppedWrite));
}

#[test]
fn a_file_that_goes_after_the_calls_confirmation_raises_no_alarm_if_a_successor_has_the_volume() {
    let (mesh, disk, volume) = spilled(0);
    disk.hold();
    let got = volume.get("a");
    thread::scope(|scope| {
        let reader = scope.spawn(|| volume.read(|view| view.get("a").is_some()).wait());
        disk.wait_for(2);
        volume.usage().wait().unwrap();
        let _successor = open(&mesh, &TrickyDisk(disk.0.clone(), Arc::default()), 0, 1 << 20);
        disk.change(|reads| (reads.are_held, reads.failure) = (false, Some(ErrorKind::NotFound)));
        assert_eq!((reader.join().unwrap(), got.wait()), (Err(Error::Fenced), Err(Error::Fenced)));
    });
}

#[test]
fn a_prefetched_key_needs_no_disk_and_the_instances_end_takes_every_snapshot_with_it() {
    let (_mesh, disk, volume) = spilled(1 << 20);
    // Its runs stay as they are, whatever is merged meanwhile.
    let snapshot = volume.snapshot().unwrap();
    let is_cached = |()| {
        disk.change(|reads| reads.failure = None);
        volume.prefetch(["a", "z7"]).wait();
        disk.change(|reads| reads.failure = Some(ErrorKind::Other));
        volume.read(|view| view.get("a").and(view.get("z7")).is_some()).wait() == Ok(true)
    };
    // A merge that lands between the two brings new blocks.
    assert!(std::iter::repeat_n((), 100).any(is_cached));
    assert_eq!(volume.get("z20").wait().unwrap_err().code(), Code::Io);
    disk.change(|reads| reads.failure = None);
    assert_eq!(snapshot.get(b"a").unwrap().as_deref(), Some(&b"old"[..]));
    volume.close().wait().unwrap();
    assert_eq!(snapshot.get(b"a").unwrap_err(), Error::Closed);
}

#[test]
fn a_closure_cannot_call_its_volume_and_borrows_a_bounded_amount() {
    let (_mesh, _disk, volume) = spilled(1 << 20);
    let calls = || {
        [volume.get("a").wait().map(drop), volume.transact(|tx| tx.put("a", "")).wait().map(drop)]
    };
    let from_a_transaction = volume.transact(|_| Ok::<_, Error>(calls())).wait().unwrap().value;
    for call in [volume.read(|_| calls()).wait().unwrap(), from_a_transaction].concat() {
        assert_eq!(call.unwrap_err().code(), Code::BadRequest);
    }
    let times = MAX_BORROWED / 1000;
    assert_eq!(
        volume.read(|view| (0..2 * times).all(|_| view.get("z0").is_some())).wait(),
        Ok(true)
    );
    let scans = volume.read(|view| (0..times / 39).map(|_| view.scan("z").count()).sum::<usize>());
    assert_eq!(scans.wait().unwrap_err().code(), Code::TooLarge);
}

#[test]
fn a_caller_that_cannot_wait_is_told_at_once_of_a_refusal_that_has_no_figures() {
    let (mesh, disk, volume) = spilled(0);
    disk.change(|reads| reads.failure = Some(ErrorKind::Other));
    let unread = volume.transact(|tx| tx.try_get("a").map(drop)).unless_refused();
    assert_eq!(unread.err().flatten().map(|it| it.code()), Some(Code::Io));

    // A launch merges nothing before its first write, so merges may yet free room.
    disk.change(|reads| (reads.failure, reads.is_full) = (None, true));
    volume.close().wait().unwrap();
    let full = open(&mesh, &disk, 0, 1 << 20);
    let refused = full.pipelined().transact(|tx| tx.put("e", [1; 3000])).unless_refused();
    assert_eq!(refused.err(), Some(Some(Error::Unavailable(Stall::MakingRoom))));
}

#[test]
fn such_a_caller_is_told_of_a_successor_and_not_of_the_files_that_it_has_removed() {
    let (mesh, disk, volume) = spilled(0);
    let _successor = open(&mesh, &TrickyDisk(disk.0.snapshot(), Arc::default()), 0, 1 << 20);
    disk.change(|reads| reads.failure = Some(ErrorKind::NotFound));
    let unread = volume.transact(|tx| tx.try_get("a").map(drop)).unless_refused();
    assert_eq!(unread.err().flatten().map(|it| it.code()), Some(Code::Fenced));
}

#[test]
fn usage_counts_only_the_deletions_that_hide_a_value() {
    // With the smaller table, the deletions are spilled too.
    for table_bytes in [1 << 20, 8 << 10] {
        let (mesh, disk) = (MemoryMesh::new(0), TrickyDisk::default());
        let first = open(&mesh, &disk, 0, 64 << 10);
        (0..400).for_each(|key| _ = first.put(format!("k{key:03}"), [0; 1000]).unwrap());
        first.close().unwrap();
        let volume = open(&mesh, &disk, 0, table_bytes);
        let delete = |prefix: &str, keys: std::ops::Range<u32>| {
            for keys in Vec::from_iter(keys).chunks(50) {
                let names = keys.iter().map(|key| format!("{prefix}{key:03}"));
                volume.transact(|tx| names.clone().try_for_each(|key| tx.delete(key))).unwrap();
            }
            volume.usage().unwrap().keys
        };
        let keys = [delete("k200-absent-", 0..1000), delete("k", 0..200), delete("k", 200..400)];
        let is_near = |found: usize, held: usize| found.abs_diff(held) <= 100;
        assert!(keys.into_iter().zip([400, 200, 0]).all(|(a, b)| is_near(a, b)), "{keys:?}");
    }
}

#[test]
fn neither_usage_nor_a_verifier_overlooks_small_values_beside_many_deletions() {
    let (mesh, disk) = (MemoryMesh::new(0), TrickyDisk::default());
    let first = open(&mesh, &disk, 0, 256 << 10);
    let names = |prefix, count| (0..count).map(move |key: u32| format!("{prefix}{key:03}"));
    first.transact(|tx| names("a", 300).try_for_each(|key| tx.put(key, ""))).unwrap();
    names("b", 60).for_each(|key| _ = first.put(key, [0; 20_000]).unwrap());
    first.close().unwrap();
    let volume = open(&mesh, &disk, 0, 1 << 20);
    volume.transact(|tx| names("b", 60).try_for_each(|key| tx.delete(key))).unwrap();
    assert!(volume.usage().unwrap().keys >= 300);
    volume.transact(|tx| names("absent", 900).try_for_each(|key| tx.delete(key))).unwrap();
    volume.close().unwrap();
    let verified = blocking::verify(mesh.launch("v"), disk, mesh.link(), Options::default());
    assert!(verified.unwrap().keys >= 300);
}

#[test]
fn a_full_disk_takes_a_write_that_shrinks_a_value_which_it_has_read() {
    let (mesh, disk, volume) = spilled(0);
    volume.close().wait().unwrap();
    disk.change(|reads| reads.is_full = true);
    let full = open(&mesh, &disk, 0, 1 << 20).pipelined().clone();
    let grown = full.transact(|tx| tx.put("a", [tx.get("a").unwrap(), b"er"].concat()));
    assert!(grown.wait().is_err());
    let locked = full.transact(|tx| tx.put("z0", [tx.get("z0").unwrap()[0]]));
    let unlocked = full.transact_unlocked(|tx| {
        let first = tx.get("z1")?.unwrap()[0];
        tx.put("z1", [first])
    });
    assert_eq!((locked.wait().err(), unlocked.wait().err()), (None, None));
}

#[test]
fn a_block_that_is_at_hand_needs_no_other_thread_and_is_checked_like_any_other() {
    let (_mesh, disk, volume) = spilled(0);
    disk.change(|reads| (reads.at_hand, reads.failure) = (Some(0), Some(ErrorKind::Other)));
    assert_eq!(volume.get("a").wait(), Ok(Some(b"old".into())));
    disk.change(|reads| reads.at_hand = Some(1));
    assert_eq!(volume.get("a").wait().unwrap_err().code(), Code::Corrupt);
    let many = volume.read(|view| view.get_many(&["a"], |_, _| panic!("a value"))).wait();
    assert_eq!(many.unwrap_err().code(), Code::Corrupt);
}

#[test]
fn many_keys_are_read_at_the_same_time_and_neighbours_in_one_piece() {
    let (mesh, disk) = (MemoryMesh::new(0), TrickyDisk::default());
    let (first, key) = (open(&mesh, &disk, 0, 256 << 10), |at: usize| format!("{at:04}"));
    (0..2000).for_each(|at| _ = first.put(key(at), [at as u8; 300]).unwrap());
    first.close().unwrap();
    let volume = open(&mesh, &disk, 1 << 20, 1 << 20);
    let reads_for = |places: &[usize]| {
        let (keys, mut seen) = (Vec::from_iter(places.iter().copied().map(key)), 0);
        let visit = |at: usize, value: Option<&[u8]>| {
            assert_eq!(value, Some(&[places[at] as u8; 300][..]));
            seen += 1;
        };
        disk.change(|reads| reads.begun = 0);
        volume.read(|view| view.get_many(&keys, visit)).unwrap().unwrap();
        assert_eq!(seen, places.len());
        disk.change(|reads| reads.begun)
    };
    let neighbours = Vec::from_iter(0..400);
    // The indexes and filters are then in the cache.
    reads_for(&neighbours);
    assert!((1..30).contains(&reads_for(&neighbours)));
    disk.hold();
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(reads_for(&[0, 100, 200, 300]), 4));
        disk.wait_for(4);
        disk.change(|reads| reads.are_held = false);
    });
}

#[test]
fn a_get_of_sorted_data_reads_no_filter_and_its_block_is_kept_when_it_is_read_again() {
    let (mesh, disk) = (MemoryMesh::new(0), TrickyDisk::default());
    let (first, key) = (open(&mesh, &disk, 0, 1 << 20), |at: usize| format!("{at:05}"));
    // The oldest run has no filters, so these keys must not be in it.
    for keys in Vec::from_iter(0..30_000).chunks(1000) {
        first.transact(|tx| keys.iter().try_for_each(|at| tx.put(key(*at), [1; 120]))).unwrap();
    }
    first.close().unwrap();
    let volume = open(&mesh, &disk, 4 << 20, 8 << 20);
    let reads_for = |at| {
        disk.change(|reads| reads.begun = 0);
        assert_eq!(volume.get(key(at)), Ok(Some(vec![1; 120])));
        disk.change(|reads| reads.begun)
    };
    // The root, an index and a block.
    assert_eq!([12_000, 12_000].map(reads_for), [3, 0]);
    // A block has eight keys, so these lie in at most three, which have at most one more index.
    let reads: usize = (12_001..12_017).map(reads_for).sum();
    assert!((3..=7).contains(&reads), "{reads}");
}

#[test]
fn a_scan_in_small_pages_reads_each_span_once() {
    let (mesh, disk) = (MemoryMesh::new(0), TrickyDisk::default());
    let first = open(&mesh, &disk, 0, 256 << 10);
    (0..2000).for_each(|at| _ = first.put(format!("{at:04}"), [at as u8; 100]).unwrap());
    (0..300).for_each(|at| _ = first.put(format!("z{at}"), [0; 1000]).unwrap());
    first.close().unwrap();
    let (volume, range) = (open(&mesh, &disk, 4 << 20, 1 << 20), KeyRange::default().before("z"));
    // A longer page shows that this is a scan.
    volume.scan_page(range.clone(), 100).unwrap();
    disk.change(|reads| reads.begun = 0);
    let found = in_pages(&range, |it| volume.scan_page(it, 7).unwrap());
    assert!((0..2000).map(|at| vec![at as u8; 100]).eq(found.into_iter().map(|it| it.1)));
    let reads = disk.change(|reads| reads.begun);
    assert!(reads < 60, "{reads}");
}

#[test]
fn gets_that_miss_together_share_their_reads_and_each_fails_by_itself() {
    let (_mesh, disk, volume) = spilled(0);
    let get_all = || {
        disk.hold();
        let gets = Vec::from_iter((0..200).map(|at| volume.get(format!("z{}", at % 50))));
        disk.change(|reads| reads.are_held = false);
        Vec::from_iter(gets.into_iter().map(|get| get.wait().map_err(|it| it.code())))
    };
    let right = Vec::from_iter((0..200).map(|at| Ok((at % 50 < 40).then(|| vec![0; 1000]))));
    disk.change(|reads| reads.together = Some(0));
    assert_eq!(get_all(), right);
    let reads = disk.change(|reads| reads.begun);
    assert!((1..150).contains(&reads), "{reads}");
    // Wrong bytes are not used, and each get then reads by itself.
    disk.change(|reads| reads.together = Some(1));
    assert_eq!(get_all(), right);
    disk.change(|reads| (reads.together, reads.failure) = (Some(0), Some(ErrorKind::TimedOut)));
    assert_eq!(get_all()[..30], [const { Err(Code::Unavailable) }; 30]);
}

/// With three copies the links end with the close, and such a read would then fail.
#[test]
fn a_close_waits_for_the_reads_in_flight() {
    let (_mesh, disk, volume) = spilled(0);
    disk.hold();
    let got = volume.get("a");
    disk.wait_for(1);
    let (tell, told) = std::sync::mpsc::channel();
    let closer = thread::spawn(move || tell.send(volume.close().wait().is_ok()));
    let closed_early = told.recv_timeout(Duration::from_secs(2)).ok();
    disk.change(|reads| reads.are_held = false);
    closer.join().unwrap().unwrap();
    assert_eq!(closed_early, None, "the close has not waited");
    assert_eq!(got.wait(), Ok(Some(b"old".into())));
}
