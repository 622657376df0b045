//! Stores that have more volumes than one step of a pass takes.

use crate::world::*;
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_store_core::StorePeriods;

#[test]
fn spares_are_called_for_every_one_of_many_volumes() {
    const VOLUMES: u64 = 700;
    // One round of calls lies between two offers, and not sixteen, so a sixteenth of the volumes shows it.
    let periods = StorePeriods { look: PERIODS.stand_in / 8, ..PERIODS };
    let mut world = World::with_settings(6, 0, u64::MAX, periods);
    [2, 5].into_iter().for_each(|store| world.kill(store));
    let survivors = [0, 1, 3, 4];
    for volume in 0..VOLUMES {
        let launch = world.manifest(&volume.to_string(), 0, SPACE);
        for store in survivors {
            let link = world.connect(store, LinkPeer::Program(launch.clone().into())).unwrap();
            world.fleet.disconnect(world.now, store, link);
        }
    }
    world.wait(4 * periods.stand_in);
    let kept = survivors.map(|store| world.fleet.core(store).unwrap().census().reserved / SPACE);
    assert_eq!(kept, [VOLUMES; 4], "the spares lack some volumes");
}
