//! A party with no key can check a whole volume against its head, and tell which files to delete.

use crate::rig::{Content, Event, KeylessDisk, Life, Rig, content, verify};
use rand::Rng;
use std::panic::catch_unwind;
use std::sync::{Arc, Mutex};
use tallyguard_layout::{Listed, counter_of};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::VolumeState;
use tallyguard_sdk::FileName;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::protocol::{Digest, VolumeId};
use tallyguard_sdk::testbed::{Files, MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Completion, Disk, DiskOp, Ends, FileKind, News, Options};

/// It flips and cuts at every `stride`th of the bytes that `head` needs, and at those near each file's ends.
pub fn assert_every_tampering_is_rejected(files: &Files, head: Digest, stride: usize) {
    let needed = Vec::from_iter(verify(files, head).unwrap().files());
    let mut tampered = files.clone();
    for Listed { file, length, .. } in needed.iter().copied() {
        let (bytes, length) = (&files.0[&file], length as usize);
        let mut assert_rejected = |bytes: Option<Vec<u8>>, what: &str| {
            match bytes {
                Some(bytes) => tampered.0.insert(file, bytes),
                None => tampered.0.remove(&file),
            };
            assert!(verify(&tampered, head).is_err(), "{file} {what}");
        };
        assert_rejected(None, "removed");
        for other in needed.iter().filter(|it| it.file != file) {
            assert_rejected(Some(files.0[&other.file].clone()), "swapped");
        }
        for at in (0..length).filter(|at| at % stride == 0 || *at < 250 || length - at < 50) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            assert_rejected(Some(flipped), &format!("flipped at {at}"));
            assert_rejected(Some(bytes[..at].to_vec()), &format!("cut at {at}"));
        }
        // What follows the needed part counts for nothing.
        tampered.0.insert(file, [&bytes[..length], &[7; 99]].concat());
        verify(&tampered, head).unwrap();
    }
    let (names, open) = (Vec::from_iter(files.0.keys().copied()), |file| Ok(&files.0[&file][..]));
    assert!(tallyguard_layout::verify(VolumeId([8; 16]), head, &names, open).is_err());
}

/// A checkpoint of several pieces, whose hash is in the middle of a log, and two later launches' logs.
fn large_volume(seed: u64) -> (Rig, Vec<Files>) {
    let (mut rig, mut snapshots) = (Rig::new(seed), Vec::new());
    let owner = rig.boot(0).unwrap();
    for key in 0..16 {
        rig.put(owner, &key.to_string(), &"v".repeat(100 << 10)).unwrap();
    }
    rig.settle();
    while rig.files(0).0.first_key_value().unwrap().1.len() < 1600 << 10 {
        rig.put(owner, "0", &"w".repeat(100 << 10)).unwrap();
        rig.settle();
    }
    for _ in 0..2 {
        let owner = rig.boot(0).unwrap();
        for value in ["1", "2"] {
            snapshots.push(rig.files(0));
            rig.put(owner, "small", value).unwrap();
        }
    }
    (rig, snapshots)
}

#[test]
fn a_whole_volume_is_verified_and_every_tampering_old_copy_and_fork_is_rejected() {
    let (rig, snapshots) = large_volume(0);
    let (files, head) = (rig.files(0), rig.head().digest);
    let kinds = Vec::from_iter(verify(&files, head).unwrap().files().map(|it| it.file.kind));
    assert_eq!(kinds, [FileKind::Checkpoint, FileKind::Log, FileKind::Log, FileKind::Log]);
    assert_every_tampering_is_rejected(&files, head, 20_011);
    assert!(snapshots.iter().chain([&Files::default()]).all(|old| verify(old, head).is_err()));

    // The same writes at the same counters, under other salts.
    let (fork, _) = large_volume(1);
    assert_eq!(counter_of(fork.head().digest), counter_of(head));
    assert!(verify(&fork.files(0), head).is_err());
    for (file, bytes) in fork.files(0).0 {
        let mut spliced = files.clone();
        assert!(spliced.0.insert(file, bytes).is_some());
        assert!(verify(&spliced, head).is_err(), "{file}");
    }
}

/// Launches crash, or are paused and wake beside their successors. Returns its later inventories.
fn play_on_a_keyless_disk(seed: u64) -> usize {
    let mut rig = Rig::new(seed);
    rig.keyless = Some(KeylessDisk::default());
    if seed.is_multiple_of(2) {
        rig.value_bytes = 100 << 10..200 << 10;
    }
    let (mut allowed, mut earlier) = (vec![Content::new()], None::<usize>);
    for _ in 0..4 {
        let mut life = Life::boot(&mut rig, 0, &allowed);
        earlier.into_iter().for_each(|paused| rig.programs[paused].paused = false);
        for _ in 0..rig.rng.random_range(1..40) {
            life.run(&mut rig, &[], 3);
            verify(&rig.disks[0].visible, rig.head().digest).unwrap();
        }
        allowed = life.legacy(&rig).unwrap();
        earlier = rig.rng.random_bool(0.5).then_some(life.program);
        match earlier {
            Some(program) => rig.programs[program].paused = true,
            None => rig.kill(life.program),
        }
    }
    let mut last = Life::boot(&mut rig, 0, &allowed);
    (0..8).for_each(|_| last.write(&mut rig));
    rig.settle();
    let files = rig.files(0);
    let needs = verify(&files, rig.head().digest).unwrap();
    assert!(needs.files().map(|it| it.file).eq(files.0.into_keys()), "seed {seed} leaves a file");
    rig.keyless.unwrap().later_inventories
}

const SEEDS: std::ops::Range<u64> = 0..60;

#[test]
fn a_disk_that_deletes_only_dead_files_and_lists_only_needed_ones_loses_and_keeps_nothing() {
    assert!(SEEDS.map(play_on_a_keyless_disk).sum::<usize>() > 10);
}

#[test]
fn each_wrong_inventory_and_wrong_deletion_loses_a_volume() {
    use Bug::{InventoryForgetsALog, MarkIsTheRecordsCounter, UnlistedCheckpointIsDead};
    for bug in [InventoryForgetsALog, MarkIsTheRecordsCounter, UnlistedCheckpointIsDead] {
        let fails = |seed| bug.plant(|| catch_unwind(|| play_on_a_keyless_disk(seed)).is_err());
        assert!(SEEDS.into_iter().any(fails), "{bug:?}");
    }
}

#[test]
fn a_standby_lists_the_checkpoint_that_it_has_read_and_not_the_files_that_it_began_with() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "first", "1").unwrap();
    let standby = rig.launch(0, Purpose::Standby);
    for key in 0..40 {
        rig.put(owner, &(key % 17).to_string(), &"v".repeat(100 << 10)).unwrap();
        for _ in 0..30 {
            rig.settle();
            rig.instance(standby).tick();
        }
    }
    let (before, epoch) = (verify(&rig.files(0), rig.head().digest).unwrap(), rig.head().epoch);
    rig.instance(standby).promote(epoch);
    rig.finish_boot(standby).unwrap();
    rig.put(standby, "last", "1").unwrap();
    let after = verify(&rig.files(0), rig.head().digest).unwrap();
    assert!(before.files().eq(after.inventory.files.iter().copied()), "{before:?} {after:?}");
}

#[test]
fn a_launch_that_boots_past_a_damaged_checkpoint_lists_the_files_that_it_used() {
    let (mut rig, long) = (Rig::new(0), "x".repeat(300));
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "kept", &long).unwrap();
    let ticket = rig.start_put(owner, "last", "");
    while rig.step_where(|it| !matches!(it, Event::Write(_, DiskOp::Remove(_)))) {}
    rig.wait(owner, ticket).unwrap();
    rig.kill(owner);
    rig.disks[0].visible.0.retain(|file, _| file.kind == FileKind::Log);
    assert!(verify(&rig.files(0), rig.head().digest).is_err());

    rig.options.checkpoint_after = 1 << 20;
    let next = rig.boot(0).unwrap();
    rig.put(next, "new", "").unwrap();
    assert_eq!(verify(&rig.files(0), rig.head().digest).unwrap().files().count(), 3);
    let rebooted = rig.boot(0).unwrap();
    assert_eq!(rig.content(rebooted), Ok(content(&[("kept", &long), ("last", ""), ("new", "")])));
}

#[derive(Debug, PartialEq)]
enum Told {
    Listing(Digest),
    Record(Digest),
    News(News),
}

struct Listener(MemoryDisk, Arc<Mutex<Vec<Told>>>);

impl Disk for Listener {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.1.lock().unwrap().extend(match op {
            DiskOp::List { head, .. } => Some(Told::Listing(head)),
            // How many proofs come depends on how long the owner idles.
            DiskOp::Append { ref bytes, .. }
                if bytes.len() == tallyguard_layout::Clear::ACK_PROOF_LEN =>
            {
                None
            }
            DiskOp::Append { ends: Ends::State(digest), .. } => Some(Told::Record(digest)),
            _ => None,
        });
        self.0.submit(op, done);
    }

    fn note(&self, news: News) {
        // Whether these come depends on which thread is faster.
        if let News::WritesWait(_) | News::MeshIsSilent(_) = news {
            return;
        }
        self.1.lock().unwrap().push(Told::News(news));
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        self.0.read_block(file, offset, length, hash)
    }
}

#[test]
fn a_disk_hears_of_the_claim_each_ack_and_the_end_in_order() {
    let (mesh, disk, told) = (MemoryMesh::new(0), MemoryDisk::default(), Arc::default());
    let listener = || Listener(disk.clone(), Arc::clone(&told));
    let head = || match mesh.cell().volumes.values().next() {
        Some(VolumeState::Live(record)) => *record,
        other => panic!("{other:?}"),
    };
    mesh.open("v", &disk).unwrap().put("a", "1").unwrap();
    let mut expected = vec![Told::Listing(head().digest)];
    let volume = Volume::open(mesh.launch("v"), listener(), mesh.link(), Options::default());
    let volume = volume.unwrap();
    expected.push(Told::News(News::Claimed { epoch: head().epoch }));
    for value in ["2", "3"] {
        volume.put("a", value).and_then(|_| volume.get("a")).unwrap();
        expected.extend([Told::Record(head().digest), Told::News(News::Acked(head().digest))]);
    }
    volume.close().unwrap();
    expected.push(Told::News(News::Ended));
    assert_eq!(*told.lock().unwrap(), expected);
}

#[test]
fn a_launch_that_only_verifies_tells_of_no_claim() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    let verifier = rig.launch(0, Purpose::Verify);
    rig.finish_boot(verifier).unwrap();
    let news = std::iter::from_fn(|| rig.instance(verifier).next_news());
    assert_eq!(Vec::from_iter(news), [News::Ended]);
}
