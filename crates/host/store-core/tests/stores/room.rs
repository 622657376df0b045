//! What may take a store's room, and when it comes back.

use crate::world::*;
use tallyguard_copies::ToStore;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_protocol::store_settings::HostBriefing;
use tallyguard_store_core::StorePeriods;

const MIB: usize = 1 << 20;

fn ask_from(world: &mut World, machine: u64) {
    let mut boot = TestLaunch { peer: world.manifest("volume", machine, SPACE), ..world.launch() };
    world.redial(&mut boot, &[ToStore::Ask { head: world.head() }]);
}

#[test]
fn launches_that_never_claim_take_no_volume_past_its_space_and_evict_no_other_machines() {
    let mut world = World::new(3, 0);
    let mut owner = world.filled();
    world.rewrite(&mut owner, 2 * MIB);
    ask_from(&mut world, 1);
    let honest = world.head();
    for _ in 0..8 {
        world.rewrite(&mut owner, 4 * MIB);
        ask_from(&mut world, 0);
        let bytes = world.fleet.shelf(0).bytes();
        assert!(bytes <= SPACE + SPACE / 8 + MIB as u64, "the pins have passed the space: {bytes}");
    }
    assert!(world.fleet.shelf(0).verify(world.volume, honest).is_ok());
}

/// Whether store 0 takes the link of another volume's launch.
fn admits_another(world: &mut World) -> bool {
    let launch = world.manifest("new", 0, SPACE);
    let link = world.connect(0, LinkPeer::Program(launch.into())).unwrap();
    world.is_open(link)
}

#[test]
fn a_new_volume_gets_the_room_of_one_that_was_just_retired_whether_or_not_its_owner_beats() {
    for beats in [false, true] {
        let mut world = World::with_settings(3, 0, SPACE, StorePeriods::default());
        let mut owner = world.filled();
        world.wait(300 * SECOND);
        world.mesh = VolumeState::Destroyed;
        let is_admitted = (0..4).any(|_| {
            beats.then(|| world.beat(&mut owner));
            world.wait(SECOND);
            admits_another(&mut world)
        });
        assert!(is_admitted, "the retired volume keeps its room");
    }
}

#[test]
fn a_store_that_lacks_room_for_good_reads_each_head_only_now_and_then() {
    let mut world = World::with_settings(3, 0, SPACE, StorePeriods::default());
    let _owner = world.filled();
    world.wait(300 * SECOND);
    let before = world.readings;
    for _ in 0..1000 {
        assert!(!admits_another(&mut world));
        world.wait(10 * MILLISECOND);
    }
    assert!((5..=8).contains(&(world.readings - before)), "{}", world.readings - before);
}

#[test]
fn after_two_quick_drains_the_first_host_deletes_its_copy_once_its_plan_has_the_latest_group() {
    let mut world = World::new(5, 0);
    for (hosts, number) in [[0, 1, 2], [3, 1, 2], [3, 4, 2]].into_iter().zip(1..) {
        world.group = (hosts.into(), number);
        let owner = world.filled();
        world.end(owner);
    }
    world.wait(20 * PERIODS.look);
    assert_eq!(world.fleet.shelf(1).bytes(), 0);
    assert!(world.fleet.shelf(0).bytes() > 0, "a leaked key and one zone could have done as much");

    let groups = vec![world.bed.group(3, &[3, 4, 2]).hash()];
    world.fleet.brief(0, &HostBriefing { groups, ..HostBriefing::default() });
    world.wait(3 * PERIODS.look);
    assert_eq!(world.fleet.shelf(0).bytes(), 0, "the first drained host keeps its copy");
}
