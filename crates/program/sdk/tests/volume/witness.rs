//! An honest disk proves what the mesh had acked, so a mesh that has lost writes is not believed.

use crate::forgery::{entry, keyed_digest, seal_version_2};
use crate::rig::{Content, Event, Life, Rig, VOLUME, content};
use rand::Rng;
use std::io::ErrorKind;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::{GENERATION_SHIFT, Record, VolumeState};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, DiskOp, FileKind, FileName, Lane};

/// Boots and verifies on `files`, against a mesh that was recovered at `head`.
pub fn judged(rig: &mut Rig, head: Record, files: &Files) -> Result<Content, Code> {
    let head = Record { owner: None, ..head };
    rig.programs.clear();
    rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
    let disk = rig.add_disk(files.clone());
    let verifier = rig.launch(disk, Purpose::Verify);
    let verified = rig.finish_boot(verifier).err().map(|error| error.code());
    let booted = rig.boot(disk);
    assert_eq!(booted.err(), verified);
    assert!(booted.is_ok() || (rig.head(), &rig.files(disk)) == (head, files));
    booted.map(|program| rig.content(program).unwrap())
}

#[test]
fn a_mesh_that_lost_anything_before_the_last_write_is_behind() {
    for seed in 0..200 {
        let mut rig = Rig::new(seed);
        let mut program = rig.boot(0).unwrap();
        let mut heads = vec![rig.head()];
        for _ in 0..rig.rng.random_range(2..20) {
            if rig.rng.random_ratio(1, 4) {
                program = rig.boot(0).unwrap();
                heads.push(rig.head());
            }
            let value = "v".repeat(rig.rng.random_range(0..80));
            rig.put(program, "key", &value).unwrap();
            rig.settle();
            heads.push(rig.head());
        }
        let (files, latest) = (rig.files(0), rig.content(program).unwrap());
        assert_eq!(judged(&mut rig, heads.pop().unwrap(), &files), Ok(latest));
        // Nothing was written after the last ack, so no file can tell it from a write in doubt.
        let before_last = heads.pop().unwrap();
        for head in heads {
            assert_eq!(judged(&mut rig, head, &files), Err(Code::MeshBehind), "seed {seed}");
            // An older copy may have claimed since, which takes the counter past every old one.
            if head.digest != before_last.digest {
                let epoch = 1 << GENERATION_SHIFT;
                let claimed = Record { counter: epoch, epoch, ..head };
                assert_eq!(judged(&mut rig, claimed, &files), Err(Code::MeshBehind), "seed {seed}");
            }
        }
    }
}

/// Returns the head before the last write too.
fn owner_after_two_writes(rig: &mut Rig) -> (usize, Record) {
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "live").unwrap();
    let before_last = rig.head();
    rig.put(owner, "key", "deleted").unwrap();
    (owner, before_last)
}

#[test]
fn an_owner_that_idles_or_closes_proves_its_last_ack_and_makes_no_copy_stale() {
    for closes in [false, true] {
        let mut rig = Rig::new(0);
        let (owner, before_last) = owner_after_two_writes(&mut rig);
        let (head, copy) = (rig.head(), rig.files(0));
        if closes {
            let close = rig.instance(owner).close().unwrap();
            rig.settle();
            assert_eq!(rig.instance(owner).outcome(&close), Some(Ok(head.counter)));
        }
        rig.rest();
        rig.cut_power(0);
        assert_eq!(rig.head(), head);
        let files = rig.files(0);
        assert_eq!(judged(&mut rig, before_last, &files), Err(Code::MeshBehind));
        for files in [files, copy] {
            assert_eq!(judged(&mut rig, head, &files), Ok(content(&[("key", "deleted")])));
        }
    }
}

#[test]
fn a_later_launch_proves_the_last_ack_of_an_owner_that_left_no_proof() {
    for closes in [false, true] {
        let mut rig = Rig::new(0);
        rig.options.checkpoint_after = 1 << 20;
        let (owner, before_last) = owner_after_two_writes(&mut rig);
        let (last, copy) = (rig.head(), rig.files(0));
        rig.kill(owner);
        for _ in 0..2 {
            let reader = rig.boot(0).unwrap();
            if closes {
                rig.instance(reader).close().unwrap();
                rig.settle();
            }
            rig.rest();
        }
        rig.cut_power(0);
        let (head, files) = (rig.head(), rig.files(0));
        assert_eq!(files.0.len(), copy.0.len() + 1);
        let verdict = judged(&mut rig, before_last, &files);
        assert_eq!(verdict, Err(Code::MeshBehind), "the lost write went unnoticed");
        // A recovery that loses only the readers' claims has lost no write.
        for (head, files) in [(last, &files), (head, &files), (head, &copy)] {
            assert_eq!(judged(&mut rig, head, files), Ok(content(&[("key", "deleted")])));
        }
    }
}

fn is_proof(event: &Event) -> bool {
    matches!(event, Event::Write(_, DiskOp::LeaveProof { .. }))
}

/// Fails the next attempt to leave a proof, as a full disk does.
fn fail_the_proof(rig: &mut Rig, reader: usize) {
    for _ in 0..100 {
        while rig.step_where(|it| !is_proof(it)) {}
        if rig.programs[reader].events.pop_if(|it| is_proof(it)).is_some() {
            return rig.instance(reader).disk_done(Lane::Main, Err(ErrorKind::StorageFull.into()));
        }
        rig.instance(reader).tick();
    }
    panic!("it makes no further attempt");
}

#[test]
fn a_proof_that_could_not_be_left_is_tried_again_until_the_close() {
    for (closes, stays_full) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(0);
        rig.options.checkpoint_after = 1 << 20;
        let (owner, before_last) = owner_after_two_writes(&mut rig);
        rig.kill(owner);
        let reader = rig.boot(0).unwrap();
        (0..2).for_each(|_| fail_the_proof(&mut rig, reader));
        assert!(!rig.step(), "it tries again without a pause");
        let close = closes.then(|| rig.instance(reader).close().unwrap());
        if stays_full {
            fail_the_proof(&mut rig, reader);
            while rig.step_where(|it| !is_proof(it)) {}
            assert!(!rig.step(), "a close tries for ever");
        }
        if let Some(close) = close {
            rig.wait(reader, close).unwrap();
        }
        rig.rest();
        let files = rig.files(0);
        assert!(stays_full || judged(&mut rig, before_last, &files) == Err(Code::MeshBehind));
    }
}

/// The owner rests, or else so many later launches do. The last of them writes. A crash may come at any step of that.
fn assert_proved_throughout_a_first_write(
    owner_rests: bool,
    launches: usize,
    checkpoint_after: usize,
) {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 20;
    let (mut owner, before_last) = owner_after_two_writes(&mut rig);
    rig.options.checkpoint_after = checkpoint_after;
    if owner_rests {
        rig.rest();
        // A real directory pads the open log.
        rig.disks[0].visible.0.values_mut().next_back().unwrap().extend([0; 512]);
    }
    for _ in 0..launches {
        rig.kill(owner);
        owner = rig.boot(0).unwrap();
        if !owner_rests {
            rig.rest();
        }
    }
    assert_proved_at_each_step_of_a_write(rig, (owner, 0), before_last);
}

fn assert_proved_at_each_step_of_a_write(
    mut rig: Rig,
    (owner, disk): (usize, usize),
    before_last: Record,
) {
    rig.start_put(owner, "key", "later");
    let steps =
        Vec::from_iter(std::iter::from_fn(|| rig.step().then(|| (rig.head(), rig.files(disk)))));
    for (head, files) in &steps {
        let verdict = judged(&mut rig, before_last, files);
        assert_eq!(verdict, Err(Code::MeshBehind), "the proof has gone");
        let value = if head.digest == steps[0].0.digest { "deleted" } else { "later" };
        assert_eq!(judged(&mut rig, *head, files), Ok(content(&[("key", value)])));
    }
}

#[test]
fn a_later_launchs_proof_outlasts_a_crash_in_the_first_write() {
    for (launches, checkpoint_after) in [(1, 1 << 20), (2, 1 << 20), (1, 1), (2, 1)] {
        assert_proved_throughout_a_first_write(false, launches, checkpoint_after);
    }
}

#[test]
fn an_owners_proof_outlasts_a_crash_in_the_next_launchs_first_write() {
    for checkpoint_after in [1 << 20, 1] {
        assert_proved_throughout_a_first_write(true, 1, checkpoint_after);
    }
}

#[test]
fn so_does_the_proof_in_a_write_that_was_never_acked() {
    for checkpoint_after in [1 << 20, 1] {
        let mut rig = Rig::new(0);
        rig.options.checkpoint_after = 1 << 20;
        let (owner, before_last) = owner_after_two_writes(&mut rig);
        let acked = rig.head();
        rig.start_put(owner, "key", "never acked");
        while rig.step_where(Event::is_disk) {}
        let files = rig.files(0);
        rig.options.checkpoint_after = checkpoint_after;
        judged(&mut rig, acked, &files).unwrap();
        let disk = rig.disks.len() - 1;
        let next = rig.boot(disk).unwrap();
        assert_proved_at_each_step_of_a_write(rig, (next, disk), before_last);
    }
}

#[test]
fn limit_a_lost_last_write_goes_unnoticed_if_no_launch_has_outlived_its_ack() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 20;
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "key", "live").unwrap();
    let (before_last, write) = (rig.head(), rig.start_put(owner, "key", "deleted"));
    while rig.step_where(Event::is_disk) {}
    let in_doubt = rig.files(0);
    rig.wait(owner, write).unwrap();
    assert_eq!(rig.files(0), in_doubt);
    assert_eq!(judged(&mut rig, before_last, &in_doubt), Ok(content(&[("key", "live")])));
}

#[test]
fn that_proof_goes_with_the_launch_after_the_next_write_and_a_launch_that_writes_at_once_leaves_none()
 {
    let files_after = |rests: bool| {
        let mut rig = Rig::new(0);
        rig.options.checkpoint_after = 1 << 20;
        let (owner, _) = owner_after_two_writes(&mut rig);
        rig.kill(owner);
        let (before, next) = (rig.files(0).0.len(), rig.boot(0).unwrap());
        if rests {
            rig.rest();
        }
        assert_eq!(rig.files(0).0.len(), before + usize::from(rests));
        rig.put(next, "key", "later").unwrap();
        rig.kill(next);
        let last = rig.boot(0).unwrap();
        rig.put(last, "key", "last").unwrap();
        Vec::from_iter(rig.files(0).0.into_keys())
    };
    assert_eq!(files_after(true), files_after(false));
}

#[test]
fn a_proof_is_left_once_and_writes_go_on_after_it() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 20;
    let (owner, _) = owner_after_two_writes(&mut rig);
    let (acked, appends) = (rig.head().counter, rig.appends);
    for _ in 0..3 {
        rig.rest();
        let (_, read) = rig.start_read(owner);
        assert_eq!(rig.wait(owner, read), Ok(acked));
    }
    assert_eq!(rig.appends, appends + 1);
    assert_eq!(rig.put(owner, "key", "later"), Ok(acked + 2));
    let next = rig.boot(0).unwrap();
    assert_eq!(rig.content(next), Ok(content(&[("key", "later")])));
}

#[test]
fn the_last_ack_is_proved_though_a_record_that_was_sealed_before_it_is_never_acked() {
    let mut rig = Rig::new(0);
    rig.options.checkpoint_after = 1 << 20;
    let (owner, _) = owner_after_two_writes(&mut rig);
    let before_last = rig.head();
    let last = rig.start_put(owner, "key", "last");
    while rig.step_where(Event::is_disk) {}
    rig.start_put(owner, "key", "in doubt");
    while rig.step_where(|event| !event.is_disk()) {}
    assert!(rig.wait(owner, last).is_ok());

    rig.loss = 1.0;
    for _ in 0..100 {
        while rig.step_where(Event::is_disk) {}
        rig.instance(owner).tick();
    }
    rig.loss = 0.0;
    let files = rig.files(0);
    assert_eq!(judged(&mut rig, before_last, &files), Err(Code::MeshBehind));
}

/// A write may be taken while the proof is under way. It raises no alarm if it is then never acked.
#[test]
fn a_proof_that_finds_no_room_fails_nothing() {
    for (waits, is_acked) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut rig = Rig::new(0);
        rig.options.checkpoint_after = 1 << 20;
        let (owner, _) = owner_after_two_writes(&mut rig);
        (0..100).for_each(|_| rig.instance(owner).tick());
        let early = waits.then(|| rig.start_put(owner, "key", "later"));
        rig.capacity = Some(0);
        rig.step_where(Event::is_disk);
        assert_eq!((rig.overflows, rig.capacity.take()), (1, Some(0)));
        rig.instance(owner).note_room(u64::MAX);

        let write = early.unwrap_or_else(|| rig.start_put(owner, "key", "later"));
        while rig.step_where(Event::is_disk) {}
        assert!(!is_acked || rig.wait(owner, write).is_ok());
        let (head, files) = (rig.head(), rig.files(0));
        let value = if is_acked { "later" } else { "deleted" };
        assert_eq!(judged(&mut rig, head, &files), Ok(content(&[("key", value)])));
    }
}

#[test]
fn files_of_version_2_prove_their_claims() {
    let mut rig = Rig::new(0);
    let (mut files, mut heads, mut from) = (Files::default(), Vec::new(), Digest::EMPTY);
    for value in ["1", "2"] {
        rig.boot_on(files.clone()).unwrap();
        heads.push(rig.head());
        let counter = rig.head().counter + 1;
        let log = FileName { counter, kind: FileKind::Log };
        let record = [entry("key", value), vec![0], counter.to_le_bytes().into()].concat();
        files.0.insert(log, seal_version_2(&rig, log, from, &[&record]));
        from = keyed_digest(&rig, from, counter, &record);
        let head = Record { counter, digest: from, ..rig.head() };
        rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
        heads.push(head);
    }
    let verdicts: Vec<_> = heads.into_iter().map(|head| judged(&mut rig, head, &files)).collect();
    let [first, second] = ["1", "2"].map(|value| Ok(content(&[("key", value)])));
    assert_eq!(verdicts, [Err(Code::MeshBehind), Err(Code::MeshBehind), first, second]);
}

/// The counters of a record are in the clear, where a host can change them.
#[test]
fn a_host_cannot_forge_the_proof_of_an_ack() {
    let mut rig = Rig::new(0);
    let program = rig.boot(0).unwrap();
    rig.put(program, "key", "1").unwrap();
    let (head, end) = (rig.head(), rig.files(0).0.pop_first().unwrap().1.len());
    rig.put(program, "key", "2").unwrap();
    let mut files = rig.files(0);
    assert_eq!(judged(&mut rig, head, &files), Ok(content(&[("key", "1")])));
    let counter = &mut files.0.values_mut().next().unwrap()[end + 8..end + 16];
    assert_eq!(counter, (head.counter + 1).to_le_bytes());
    counter.copy_from_slice(&(head.counter + 9).to_le_bytes());
    assert_eq!(judged(&mut rig, head, &files), Ok(content(&[("key", "1")])));
}

#[test]
fn acks_and_claims_that_land_while_the_disk_is_read_raise_no_alarm() {
    let mut verified = 0;
    for seed in 0..2000 {
        let mut rig = Rig::new(seed);
        rig.loss = 0.1;
        let mut owner = Life::boot(&mut rig, 0, &[Content::new()]);
        let purpose = if seed % 2 == 0 { Purpose::Verify } else { Purpose::Serve };
        let looker = rig.launch(0, purpose);
        // The looker sleeps at a random step, through writes and through a successor's.
        let steps = rig.rng.random_range(0..60);
        owner.run(&mut rig, &[], steps);
        if rig.instance(looker).booted().is_none() {
            rig.programs[looker].paused = true;
            owner.run(&mut rig, &[], 40);
            let successor = rig.boot(0).unwrap();
            ["1", "2"].iter().for_each(|value| _ = rig.put(successor, "key", value));
            rig.programs[looker].paused = false;
            verified += 1;
        }
        rig.finish_boot(looker).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
    assert!(verified > 500, "{verified}");
}
