//! A volume with segments on a disk that fills. It refuses growth, goes on, and can always delete.

use crate::rig::{Content, Rig};
use crate::spills::{segments, spilling_rig};
use rand::Rng;
use tallyguard_sdk::{Error, News, SegmentSizes, SpillLimits, Stall};

/// With smaller tables, inventories would take a share of the disk that they never do in use.
const TABLE_BYTES: usize = 256 << 10;
const CAPACITY: usize = 32 * TABLE_BYTES;
const VALUE_BYTES: usize = 8000;

fn small_disk(seed: u64) -> (Rig, usize) {
    let mut rig = spilling_rig(seed);
    rig.options.spills = SpillLimits::scaled_to(TABLE_BYTES);
    rig.options.spills.sizes.least_segment = TABLE_BYTES / 2;
    rig.capacity = Some(CAPACITY);
    let owner = rig.boot(0).unwrap();
    (rig, owner)
}

/// Tries again for as long as it is told to.
pub fn set(rig: &mut Rig, owner: usize, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
    let mut idle_tries = 0;
    loop {
        let (result, ticket) = rig.instance(owner).transact(|tx| match value {
            Some(value) => tx.put(key, value),
            None => tx.delete(key),
        })?;
        rig.wait(owner, ticket)?;
        match result {
            Err(Error::Unavailable(Stall::MakingRoom)) => {
                idle_tries += usize::from(!rig.step_or_tick());
                assert!(idle_tries < 3, "it makes no room");
            }
            result => return result,
        }
    }
}

fn fill(rig: &mut Rig, owner: usize, content: &mut Content) {
    loop {
        let (key, value) = (rig.rng.random::<[u8; 8]>(), [rig.rng.random(); VALUE_BYTES]);
        match set(rig, owner, &key, Some(&value)) {
            Ok(()) => content.insert(key.into(), value.into()),
            Err(Error::TooLarge { .. }) => return,
            Err(other) => panic!("{other}"),
        };
    }
}

#[test]
fn a_full_volume_refuses_growth_and_gets_back_the_room_of_what_it_deletes() {
    for seed in 1..3 {
        let ((mut rig, mut owner), mut content) = (small_disk(seed), Content::new());
        for round in 0..4 {
            fill(&mut rig, owner, &mut content);
            assert!(content.len() * VALUE_BYTES > CAPACITY * 6 / 10, "{}", content.len());
            if round % 2 == 1 {
                rig.kill(owner);
                owner = rig.boot(0).unwrap();
            }
            let share = [2, 50, 1, 7][round];
            for key in Vec::from_iter(content.keys().step_by(share).cloned()) {
                set(&mut rig, owner, &key, None).unwrap();
                content.remove(&key);
            }
            let before = content.len();
            fill(&mut rig, owner, &mut content);
            assert!(content.len() > before, "seed {seed}, round {round}");
        }
        assert_eq!(rig.content(owner), Ok(content));
        assert_eq!(rig.overflows, 0, "seed {seed}");
    }
}

#[test]
fn no_run_of_useless_deletions_fills_a_full_disk() {
    let (mut rig, owner) = small_disk(0);
    fill(&mut rig, owner, &mut Content::new());
    for _ in 0..CAPACITY / 2000 {
        let absent = rig.rng.random::<[u8; 1000]>();
        set(&mut rig, owner, &absent, None).unwrap();
    }
    assert_eq!(rig.overflows, 0);
}

#[test]
fn overwrites_of_data_that_takes_over_half_of_the_disk_are_slowed_and_never_refused() {
    let (mut rig, owner) = small_disk(0);
    let keys = CAPACITY * 55 / 100 / VALUE_BYTES;
    for number in 0..4 * keys {
        let key = format!("{:05}", number * 7919 % keys);
        let (result, ticket) =
            rig.instance(owner).transact(|tx| tx.put(key, [1; VALUE_BYTES])).unwrap();
        assert_eq!(result, Ok(()), "write {number}");
        rig.wait(owner, ticket).unwrap();
    }
    assert_eq!(rig.overflows, 0);
}

#[test]
fn a_merge_that_finds_the_disk_full_ends_nothing_and_is_made_later() {
    let (mut rig, owner) = small_disk(0);
    rig.merges_lack_room = true;
    for number in 0..600 {
        rig.put(owner, &format!("{:05}", number * 7 % 60), &"v".repeat(VALUE_BYTES)).unwrap();
    }
    rig.settle();
    let used = |rig: &Rig| rig.disks[0].used();
    assert!(rig.overflows > 0 && used(&rig) > 400 * VALUE_BYTES);
    rig.merges_lack_room = false;
    rig.rest();
    assert!(used(&rig) < 200 * VALUE_BYTES, "{}", used(&rig));
}

#[test]
fn nor_does_a_spill_and_no_write_is_lost_meanwhile() {
    for (offset, is_killed) in [(0, false), (1, false), (1, true)] {
        let ((mut rig, mut owner), mut content) = (small_disk(offset), Content::new());
        rig.spills_lack_room_from = Some(offset);
        // It is refused several times, and writes go on beside it.
        for key in 0..TABLE_BYTES * 5 / 4 / VALUE_BYTES {
            set(&mut rig, owner, &[key as u8], Some(&[1; VALUE_BYTES])).unwrap();
            content.insert(vec![key as u8], vec![1; VALUE_BYTES]);
        }
        while rig.overflows < 3 {
            assert!(rig.step_or_tick());
        }
        assert_eq!(rig.content(owner).as_ref(), Ok(&content));
        if is_killed {
            rig.kill(owner);
            owner = rig.boot(0).unwrap();
        }
        rig.spills_lack_room_from = None;
        fill(&mut rig, owner, &mut content);
        assert!(content.len() * VALUE_BYTES > CAPACITY * 6 / 10, "{}", content.len());
        rig.kill(owner);
        let successor = rig.boot(0).unwrap();
        assert_eq!(rig.content(successor), Ok(content));
    }
}

#[test]
fn a_close_or_a_destroy_leaves_a_spill_that_lacks_room() {
    for (offset, destroys) in [(0, false), (1, false), (1, true)] {
        let ((mut rig, owner), mut content) = (small_disk(offset), Content::new());
        rig.spills_lack_room_from = Some(offset);
        for key in 0..TABLE_BYTES * 5 / 4 / VALUE_BYTES {
            set(&mut rig, owner, &[key as u8], Some(&[1; VALUE_BYTES])).unwrap();
            content.insert(vec![key as u8], vec![1; VALUE_BYTES]);
        }
        let instance = rig.instance(owner);
        let ending = if destroys { instance.destroy() } else { instance.close() }.unwrap();
        rig.wait(owner, ending).unwrap();
        assert!(rig.overflows > 0);
        if destroys {
            assert_eq!(rig.disks[0].used(), 0);
        } else {
            let successor = rig.boot(0).unwrap();
            assert_eq!(rig.content(successor), Ok(content));
        }
    }
}

#[test]
fn a_first_spill_refuses_no_write_in_the_room_that_a_checkpoint_needed() {
    let mut rig = spilling_rig(0);
    let sizes = SegmentSizes { block: 4 << 10, ..SpillLimits::scaled_to(TABLE_BYTES / 4).sizes };
    let spills = SpillLimits { sizes, ..SpillLimits::scaled_to(TABLE_BYTES) };
    rig.options.spills = SpillLimits { first_bytes: 8 * TABLE_BYTES, ..spills };
    rig.capacity = Some(3 * 8 * TABLE_BYTES);
    let owner = rig.boot(0).unwrap();
    // Each key is written twice, so the files have twice the data when it spills.
    for number in 0..2 * 10 * TABLE_BYTES / VALUE_BYTES {
        let key = (number / 2).to_string();
        let taken = rig.instance(owner).transact(|tx| tx.put(key, [1; VALUE_BYTES]));
        let (result, ticket) = taken.unwrap();
        assert_eq!(result, Ok(()), "write {number}");
        rig.wait(owner, ticket).unwrap();
    }
    assert!(!segments(&rig, 0).is_empty() && rig.overflows == 0);
}

#[test]
fn a_long_read_on_a_full_disk_leaves_the_reserve_to_deletions() {
    let ((mut rig, owner), mut content) = (small_disk(0), Content::new());
    fill(&mut rig, owner, &mut content);
    let held = rig.instance(owner).hold_state().unwrap();
    for key in content.keys() {
        set(&mut rig, owner, key, None).unwrap();
        rig.settle();
    }
    assert_eq!((rig.overflows, rig.content_of(&held, 0)), (0, content));
    drop(held);
    rig.rest();
    assert!(rig.disks[0].used() < CAPACITY / 4);
}

#[test]
fn the_reserve_covers_the_writes_that_were_taken_before_others_filled_the_disk() {
    let (mut rig, owner) = small_disk(0);
    let value = "v".repeat(TABLE_BYTES);
    (0..2).for_each(|key| _ = rig.put(owner, &key.to_string(), &value));
    rig.rest();
    rig.put(owner, "large", &value.repeat(4)).unwrap();
    let mut reserve = 0;
    // The disk has nothing but what the volume holds, and others take whatever that lets go.
    for _ in 0..10 {
        while let Some(news) = rig.instance(owner).next_news() {
            reserve = if let News::Reserve(bytes) = news { bytes } else { reserve };
        }
        rig.instance(owner).note_room(reserve);
    }
    rig.capacity = Some(rig.disks[0].used() + reserve as usize);
    rig.rest();
    assert_eq!((rig.instance(owner).ended().cloned(), rig.overflows), (None, 0));
}
