//! A sync fails as it does on Linux, later launches read the file from the cache, and then the power
//! is cut. No acked write may be lost.

use crate::rig::{Content, FailedSync, Life, Rig};
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use tallyguard_protocol::planted::Bug;
use tallyguard_sdk::Code;

const SYNCS: usize = 40;

struct Story {
    rig: Rig,
    disk: usize,
    allowed: Vec<Content>,
}

impl Story {
    fn new(seed: u64) -> Self {
        Self { rig: Rig::new(seed), disk: 0, allowed: vec![Content::new()] }
    }

    /// One launch, which is killed after `steps` unless its disk has ended it.
    fn launch(&mut self, steps: usize) {
        let Self { rig, disk, allowed } = self;
        let mut life = Life::begin(rig, *disk);
        for _ in 0..steps {
            if let Some(error) = rig.instance(life.program).ended() {
                assert_eq!(error.code(), Code::Io, "{error}");
                break;
            }
            life.run(rig, allowed, 1);
        }
        rig.kill(life.program);
        if let Some(legacy) = life.legacy(rig) {
            *allowed = legacy;
        }
    }

    fn launch_until_a_sync_fails(&mut self, after: usize, how: FailedSync) {
        self.rig.failing_sync = Some((after, how));
        while self.rig.failing_sync.is_some() {
            self.launch(120);
        }
    }

    fn cut_power_and_boot(mut self) {
        self.rig.cut_power(self.disk);
        Life::boot(&mut self.rig, self.disk, &self.allowed);
    }
}

fn fail_one_sync(seed: u64, after: usize, how: FailedSync, later_steps: usize) {
    let mut story = Story::new(seed);
    story.launch_until_a_sync_fails(after, how);
    story.launch(later_steps);
    story.cut_power_and_boot();
}

#[test]
fn any_sync_may_fail_and_the_power_be_cut_at_any_step_of_the_next_launch() {
    for how in [FailedSync::Data, FailedSync::Directory] {
        for (seed, after) in (0..4).flat_map(|seed| (0..SYNCS).map(move |after| (seed, after))) {
            (0..60).for_each(|steps| fail_one_sync(seed, after, how, steps));
        }
    }
}

#[test]
fn syncs_may_fail_in_one_launch_after_another_and_on_a_copy_that_was_never_synced() {
    for seed in 0..1500 {
        let mut story = Story::new(seed);
        story.launch(150);
        story.disk = story.rig.copy_disk(0);
        for turn in 0..4 {
            let how = [FailedSync::Data, FailedSync::Directory][(seed >> turn) as usize % 2];
            story.launch_until_a_sync_fails((seed as usize >> (2 * turn)) % 5, how);
        }
        story.launch(100);
        story.cut_power_and_boot();
    }
}

#[test]
fn a_copy_whose_sync_failed_may_be_evicted_at_any_step_and_the_volume_is_not_lost() {
    let mut outcomes = BTreeSet::new();
    for (seed, steps) in (0..8).flat_map(|seed| (0..80).map(move |steps| (seed, steps))) {
        let mut story = Story::new(seed);
        story.launch(150);
        story.disk = story.rig.copy_disk(0);
        story.launch_until_a_sync_fails(0, FailedSync::Data);
        let Story { rig, disk, allowed } = &mut story;
        let mut life = Life::begin(rig, *disk);
        life.run(rig, allowed, steps);
        rig.disks[*disk].evict();
        let is_acked = rig.finish_boot(life.program).is_ok() && {
            life.check_boot(rig, allowed);
            life.run(rig, allowed, 60);
            life.acked(rig) > 0
        };
        outcomes.insert(is_acked);
        rig.kill(life.program);
        if is_acked {
            *allowed = life.legacy(rig).unwrap();
        } else {
            *disk = 0;
        }
        story.cut_power_and_boot();
    }
    assert_eq!(outcomes.len(), 2, "the eviction comes both before the repair and after it");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn the_failed_syncs_catch_a_checkpoint_that_is_trusted_unsynced() {
    let lost = |(seed, after)| catch_unwind(|| fail_one_sync(seed, after, FailedSync::Data, 45));
    let mut cases = (0..4).flat_map(|seed| (0..SYNCS).map(move |after| (seed, after)));
    let failure = Bug::UnsyncedCheckpointTrusted.plant(|| cases.find_map(|case| lost(case).err()));
    let failure = failure.expect("some volume is lost").downcast::<String>().unwrap();
    assert!(failure.contains("an honest volume boots"), "{failure}");
}

/// The planted bug does what release 0.2 did.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
fn a_volume_that_rests_on_an_unsynced_checkpoint_of_release_0_2_is_saved() {
    for (seed, after) in (0..4).flat_map(|seed| (0..SYNCS).map(move |after| (seed, after))) {
        let left_by_0_2 = |later_steps| {
            let mut story = Story::new(seed);
            Bug::UnsyncedCheckpointTrusted.plant(|| {
                story.launch_until_a_sync_fails(after, FailedSync::Data);
                story.launch(later_steps);
            });
            story
        };
        // While the older files are there, it is safe at every step.
        for steps in 0..60 {
            let mut story = left_by_0_2(0);
            story.launch(steps);
            story.cut_power_and_boot();
        }
        // Once they are gone, the first write saves it from the cache.
        let mut story = left_by_0_2(45);
        story.launch(100);
        story.cut_power_and_boot();
    }
}
