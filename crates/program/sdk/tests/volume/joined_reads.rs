//! Reads that take the snapshot of an earlier read, and not the volume's lock.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::thread;
use std::time::Duration;
use tallyguard_sdk::protocol::{Envelope, Kind};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Error, Inbox, Link, Options, SpillLimits, Volume, blocking};

/// Once it holds, the mesh answers each request at once, and the test says when the volume hears that. No tick
/// comes, so a snapshot stays on offer.
#[derive(Clone, Default)]
struct HeldAnswers(Arc<Mutex<Option<Vec<Delivery>>>>);

type Delivery = Box<dyn FnOnce() + Send>;

struct HoldingLink(MemoryMesh, MemoryLink, Option<Inbox>, HeldAnswers);

impl Link for HoldingLink {
    fn attach(&mut self, inbox: Inbox) {
        self.2 = Some(inbox.clone());
        self.1.attach(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let Some(held) = &mut *self.3.0.lock().unwrap() else { return self.1.send(envelope) };
        let (Envelope { route, tag, .. }, inbox) = (envelope, self.2.clone().unwrap());
        let Some((kind @ Kind::Reply, body)) = self.0.cell().answer(envelope) else { return };
        held.push(Box::new(move || inbox.receive(Envelope { kind, route, tag, body: &body })));
    }

    fn request_tick(&self) {}
}

impl HeldAnswers {
    /// Those that the mesh has given by now. Returns how many.
    fn deliver(&self) -> usize {
        let answers = self.0.lock().unwrap().replace(Vec::new()).unwrap_or_default();
        answers.into_iter().map(|deliver| deliver()).count()
    }
}

fn held_volume() -> (MemoryMesh, MemoryDisk, HeldAnswers, Volume) {
    let (mesh, disk, held) = (MemoryMesh::new(0), MemoryDisk::default(), HeldAnswers::default());
    // A launch that has written goes on using its disk for a while, and each answer of that ends the offer.
    let first = mesh.open("v", &disk).unwrap();
    first.put("key", "old").and_then(|_| first.close()).unwrap();
    let link = HoldingLink(mesh.clone(), mesh.link(), None, held.clone());
    let volume = blocking::Volume::open(mesh.launch("v"), disk.clone(), link, Options::default());
    let volume = volume.unwrap().pipelined().clone();
    held.deliver();
    (mesh, disk, held, volume)
}

#[test]
fn an_answer_that_the_mesh_gave_before_a_read_began_does_not_confirm_it() {
    let (mesh, disk, held, volume) = held_volume();
    let earlier = volume.get("key");
    mesh.open("v", &disk).unwrap().put("key", "new").unwrap();
    let later = volume.get("key");
    assert_eq!(held.deliver(), 1);
    assert_eq!(earlier.wait(), Ok(Some(b"old".into())));
    assert!(!later.watch().has_ended(Waker::noop()));
    held.deliver();
    assert_eq!(later.wait(), Err(Error::Fenced));
    assert_eq!(volume.get("key").wait(), Err(Error::Fenced));
}

#[test]
#[cfg(debug_assertions)]
fn that_test_catches_a_read_that_shares_the_request_of_the_one_that_it_joins() {
    let test = an_answer_that_the_mesh_gave_before_a_read_began_does_not_confirm_it;
    let bug = tallyguard_protocol::planted::Bug::JoinedReadSharesARequest;
    assert!(bug.plant(|| std::panic::catch_unwind(test)).is_err());
}

#[test]
fn a_burst_of_reads_shares_one_request_after_the_first() {
    let (_mesh, _disk, held, volume) = held_volume();
    for _ in 0..2 {
        let reads = Vec::from_iter((0..100).map(|_| volume.get("key")));
        assert!(!reads[99].watch().has_ended(Waker::noop()));
        // After a late answer, the second leaves only with the answer to the first.
        assert_eq!(held.deliver() + held.deliver(), 2);
        assert!(reads.iter().all(|read| read.watch().has_ended(Waker::noop())));
        assert_eq!(held.deliver(), 0);
    }
}

#[test]
fn a_close_waits_for_the_reads_that_have_joined_and_takes_no_more() {
    let (_mesh, _disk, held, volume) = held_volume();
    let (reads, closed) = ([volume.get("key"), volume.get("key")], volume.clone().close());
    assert_eq!(volume.get("key").wait(), Err(Error::Closed));
    while !closed.watch().has_ended(Waker::noop()) {
        held.deliver();
    }
    assert!(reads.into_iter().all(|read| read.wait() == Ok(Some(b"old".into()))));
}

#[test]
fn no_reader_misses_a_write_that_had_been_made_or_outlives_a_takeover() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let (timeout, spills) = (Duration::from_secs(600), SpillLimits::scaled_to(8 << 10));
    let options = Options { timeout, spills, cache_bytes: 1 << 20, ..Options::default() };
    let open = || blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options);
    let volume = open().unwrap().pipelined().clone();
    let (versions, has_successor) = ([const { AtomicU64::new(0) }; 40], AtomicBool::new(false));
    let read_until_fenced = || {
        for key in (0..versions.len()).cycle() {
            let (least, is_late) = (versions[key].load(SeqCst), has_successor.load(SeqCst));
            let snapshot = volume.snapshot().and_then(|it| it.get(&[key as u8]));
            let [first, second] = [(); 2].map(|()| volume.get([key as u8]));
            let (Ok(first), Ok(second)) = (first.wait(), second.wait()) else { return };
            let unconfirmed = snapshot.into_iter().map(|it| it.map(|it| it.to_vec()));
            for value in [first, second].into_iter().chain(unconfirmed) {
                let version = value.map_or(0, |it| u64::from_le_bytes(*it.first_chunk().unwrap()));
                assert!(version >= least && !is_late);
            }
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|_| _ = scope.spawn(read_until_fenced));
        for version in 1..600_u64 {
            let key = version as usize * 7 % versions.len();
            let write = volume.put([key as u8], version.to_le_bytes().repeat(80));
            versions[key].store(version, SeqCst);
            write.wait().unwrap();
        }
        // A boot may lose to an owner that is still merging.
        let _successor = std::iter::repeat_with(open).take(100).find_map(Result::ok).unwrap();
        has_successor.store(true, SeqCst);
    });
    assert_eq!(volume.get([0]).wait(), Err(Error::Fenced));
}

/// No call is waited for before the next is made, so most gets join a snapshot or find a cached answer.
fn check_gets_against_a_map(seed: u64) {
    let (mesh, mut random) = (MemoryMesh::new(0), StdRng::seed_from_u64(seed));
    let (timeout, spills) = (Duration::from_secs(600), SpillLimits::scaled_to(8 << 10));
    let options = Options { timeout, spills, cache_bytes: 1 << 20, ..Options::default() };
    let volume =
        blocking::Volume::open(mesh.launch("v"), MemoryDisk::default(), mesh.link(), options);
    let (volume, mut model) = (volume.unwrap().pipelined().clone(), [const { None }; 60]);
    for round in 0..60_u8 {
        let (mut gets, mut writes) = (Vec::new(), Vec::new());
        for step in 0..50 {
            let key = random.random_range(0..60_u8);
            let value = &mut model[usize::from(key)];
            if random.random_ratio(1, 4) {
                *value = random.random_ratio(4, 5).then(|| [round, step].repeat(200));
                writes.push(
                    value.as_ref().map_or_else(|| volume.delete([key]), |it| volume.put([key], it)),
                );
            }
            gets.push((volume.get([key]), value.clone()));
        }
        writes.into_iter().for_each(|write| _ = write.wait().unwrap());
        assert!(gets.into_iter().all(|(get, value)| get.wait().unwrap() == value), "a stale value");
    }
}

#[test]
fn gets_between_writes_agree_with_a_map() {
    (0..3).for_each(check_gets_against_a_map);
}

#[test]
#[cfg(debug_assertions)]
fn that_model_catches_a_read_that_joins_a_snapshot_from_before_a_write() {
    // Other threads do not have the bug, and may withdraw the snapshot first.
    let is_caught = |seed| std::panic::catch_unwind(|| check_gets_against_a_map(seed)).is_err();
    let bug = tallyguard_protocol::planted::Bug::OfferOutlivesAWrite;
    assert!(bug.plant(|| (0..100).any(is_caught)));
}
