//! What the core does for a volume with copies: it keeps the group, and tells its disk of waits.

use crate::rig::{Event, Rig, content};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Code, GroupId, Lane, News, SignedGroup};

fn group(signer_serial: u32, number: u32, hash: u8) -> Option<SignedGroup> {
    let id = GroupId { signer_serial, number, hash: Hash([hash; 32]) };
    Some(SignedGroup { id, signer_floor: 0 })
}

/// Its key has retired all older ones.
fn after_a_theft(group: Option<SignedGroup>) -> Option<SignedGroup> {
    group.map(|it| SignedGroup { signer_floor: it.id.signer_serial, ..it })
}

#[test]
fn only_the_heads_group_or_a_later_one_may_take_the_volume() {
    let mut rig = Rig::new(0);
    rig.group = group(2, 5, 5);
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "a", "1").unwrap();
    for refused in [None, group(1, 9, 1), group(2, 4, 1), group(2, 5, 9), group(3, 4, 1)] {
        rig.group = refused;
        assert_eq!(rig.boot(0), Err(Code::VersionTooLow));
        rig.put(owner, "a", "1").expect("it was not fenced");
        let verifier = rig.launch(0, Purpose::Verify);
        rig.finish_boot(verifier).unwrap();
    }
    for later in [group(2, 5, 5), group(2, 6, 6), after_a_theft(group(3, 0, 0)), group(3, 1, 1)] {
        rig.group = later;
        let successor = rig.boot(0).unwrap();
        assert_eq!(rig.content(successor), Ok(content(&[("a", "1")])));
        rig.put(successor, "a", "1").unwrap();
    }
    rig.group = group(2, 6, 6);
    assert_eq!(rig.boot(0), Err(Code::VersionTooLow));
}

#[test]
fn an_older_keys_launch_of_the_same_group_lets_no_refused_manifest_in() {
    let mut rig = Rig::new(0);
    for writer in [group(2, 2, 2), group(1, 2, 2)] {
        rig.group = writer;
        let owner = rig.boot(0).unwrap();
        // Checkpoints replace the earlier logs.
        (0..50).for_each(|_| _ = rig.put(owner, "a", "1").unwrap());
        rig.settle();
        for refused in [after_a_theft(group(2, 1, 1)), group(1, 3, 3)] {
            rig.group = refused;
            assert_eq!(rig.boot(0), Err(Code::VersionTooLow));
        }
    }
}

#[test]
fn a_launch_that_only_reads_shuts_out_the_older_manifests() {
    for earlier in [None, group(2, 5, 5)] {
        let mut rig = Rig::new(0);
        rig.group = earlier;
        let owner = rig.boot(0).unwrap();
        rig.put(owner, "a", "1").unwrap();
        rig.group = group(2, 6, 6);
        let reader = rig.boot(0).unwrap();
        assert_eq!(rig.content(reader), Ok(content(&[("a", "1")])));
        rig.settle();
        rig.group = earlier;
        assert_eq!(rig.boot(0), Err(Code::VersionTooLow));
    }
}

fn news(rig: &mut Rig, program: usize) -> Vec<News> {
    std::iter::from_fn(|| rig.instance(program).next_news()).collect()
}

#[test]
fn a_disk_hears_of_a_second_of_silence_and_of_its_end() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    news(&mut rig, owner);
    let (_, ticket) = rig.start_read(owner);
    (0..9).for_each(|_| rig.instance(owner).tick());
    assert_eq!(news(&mut rig, owner), []);
    rig.instance(owner).tick();
    assert_eq!(news(&mut rig, owner), [News::MeshIsSilent(true)]);
    rig.wait(owner, ticket).unwrap();
    assert_eq!(news(&mut rig, owner), [News::MeshIsSilent(false)]);
}

#[test]
fn a_disk_hears_when_writes_wait_for_a_checkpoint() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    let in_the_background = |event: &Event| matches!(event, Event::Write(Lane::Background, _));
    let waiting = loop {
        let ticket = rig.start_put(owner, "key", "value");
        while rig.step_where(|event| !in_the_background(event)) {}
        let waits = news(&mut rig, owner).contains(&News::WritesWait(true));
        assert_eq!(waits, rig.instance(owner).outcome(&ticket).is_none());
        if waits {
            break ticket;
        }
    };
    rig.wait(owner, waiting).unwrap();
    assert!(news(&mut rig, owner).contains(&News::WritesWait(false)));
}
