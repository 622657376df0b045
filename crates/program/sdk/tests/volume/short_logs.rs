//! Launch after launch deletes a little, on a disk where no checkpoint fits.

use crate::rig::{Content, Event, Rig, VOLUME, verify};
use crate::witness::judged;
use rand::Rng;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, DiskOp, FileKind, Options};

const KEYS: usize = 400;

/// The disk has 64 KiB free, which is a fourth of the data.
fn full(seed: u64) -> (Rig, Content) {
    let mut rig = Rig::new(seed);
    rig.options = Options::default();
    let owner = rig.boot(0).unwrap();
    (0..KEYS).for_each(|key| _ = rig.start_put(owner, &format!("{key:040}"), &"v".repeat(600)));
    rig.rest();
    let content = rig.content(owner).unwrap();
    rig.programs.clear();
    rig.capacity = Some(rig.disks[0].used() + (64 << 10));
    (rig, content)
}

#[test]
fn launches_that_each_delete_a_key_take_no_more_room_than_one_would() {
    let (mut rig, content) = full(0);
    let first = rig.head().counter;
    for (launch, key) in content.keys().take(300).enumerate() {
        let owner = rig.boot(0).unwrap();
        let ticket = rig.instance(owner).transact(|tx| tx.delete(key)).unwrap().1;
        rig.wait(owner, ticket).unwrap();
        rig.settle();
        rig.programs.clear();
        assert!(rig.files(0).0.len() < 16);
        let mut made = rig.files(0).0.into_keys().filter(|it| it.counter > first);
        assert!(launch > 290 || made.all(|it| it.kind == FileKind::Log), "a checkpoint has fitted");
    }
    let owner = rig.boot(0).unwrap();
    assert!(rig.content(owner).unwrap().into_iter().eq(content.into_iter().skip(300)));
    assert_eq!(rig.overflows, 0);
}

#[test]
fn a_crash_at_any_step_of_such_a_launch_keeps_every_earlier_deletion_also_for_a_standby() {
    let starts_a_checkpoint = |event: &Event| matches!(event, Event::Write(_, DiskOp::Append { file, .. }) if file.kind == FileKind::Checkpoint);
    for seed in 0..3 {
        let (mut rig, mut content) = full(seed);
        let standby = rig.launch(0, Purpose::Standby);
        let mut in_doubt = None;
        for _ in 0..60 {
            let owner = rig.boot(0).unwrap();
            let found = rig.content(owner).unwrap();
            let is_gone = |key: &Vec<u8>| !found.contains_key(key);
            in_doubt.take().filter(is_gone).map(|key| content.remove(&key));
            assert!(found == content, "seed {seed}");

            let key = content.keys().next().unwrap().clone();
            let ticket = rig.instance(owner).transact(|tx| tx.delete(&key)).unwrap().1;
            rig.instance(standby).tick();
            for _ in 0..rig.rng.random_range(0..80) {
                rig.step_where(|event| !starts_a_checkpoint(event));
            }
            match rig.instance(owner).outcome(&ticket) {
                Some(Ok(_)) => _ = content.remove(&key),
                _ => in_doubt = Some(key),
            }
            rig.kill(owner);
            verify(&rig.files(0), rig.head().digest).unwrap();
        }
        assert!(content.len() < KEYS - 30 && rig.files(0).0.len() < 16);
        let epoch = rig.head().epoch;
        rig.instance(standby).promote(epoch);
        rig.finish_boot(standby).unwrap();
        let mut found = rig.content(standby).unwrap();
        in_doubt.into_iter().for_each(|key| _ = (found.remove(&key), content.remove(&key)));
        assert!(found == content, "seed {seed}");
    }
}

#[test]
fn a_recovery_that_loses_such_launches_revives_no_key() {
    let (mut rig, content) = full(0);
    let recovered =
        |head: Record, epoch: u64| Record { counter: epoch, epoch, owner: None, ..head };
    let mut heads = Vec::new();
    for (launch, key) in content.keys().take(20).enumerate() {
        // One that loses nothing still moves the counter further than a record can span.
        if launch == 14 {
            let head = recovered(rig.head(), 1 << 40);
            rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
        }
        heads.push(rig.head());
        let owner = rig.boot(0).unwrap();
        let ticket = rig.instance(owner).transact(|tx| tx.delete(key)).unwrap().1;
        rig.wait(owner, ticket).unwrap();
        rig.settle();
        rig.programs.clear();
    }
    // No file can tell the last write from one in doubt.
    heads.pop();
    let files = rig.files(0);
    for (launch, head) in heads.into_iter().enumerate() {
        let keys = judged(&mut rig, recovered(head, 2 << 40), &files).map(|it| it.len());
        assert!(matches!(keys, Err(Code::MeshBehind | Code::Forked)), "launch {launch}: {keys:?}");
    }
}
