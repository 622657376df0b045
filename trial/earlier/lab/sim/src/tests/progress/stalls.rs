//! Trouble that the whole cell shares, which no other leader would mend.

use super::trial::Trial;
use crate::mesh::Cut;
use crate::rng::ms;
use crate::world::{Checked, World};
use std::time::Duration;

/// Strikes a busy cell again and again, for times on both sides of each timeout.
fn keeps_its_leader(strike: impl Fn(&mut World, Duration)) -> Checked {
    keeps_its_leader_for(&[60, 110, 150, 300, 700], strike)
}

fn keeps_its_leader_for(lengths: &[u64], strike: impl Fn(&mut World, Duration)) -> Checked {
    for (seed, voters) in (0..6).zip([3, 5].into_iter().cycle()) {
        let mut world = Trial::new(seed, voters, true)?.world;
        let leadership = |world: &World| world.leader(0).map(|id| (id, world.nodes[id].leads));
        let before = leadership(&world);
        for length in lengths.iter().copied().map(ms) {
            let until = world.now + length;
            strike(&mut world, until);
            world.run_for(length + ms(150))?;
            assert_eq!(leadership(&world), before, "seed {seed}, after {length:?}");
        }
    }
    Ok(())
}

#[test]
fn a_stall_of_the_whole_network_causes_no_election() -> Checked {
    keeps_its_leader_for(&[60, 110, 150, 300, 700, 850, 990, 1200, 2000, 5000], |world, until| {
        let machines = world.cells[0].machines.len();
        for way in (0..machines).flat_map(|from| (0..machines).map(move |to| (from, to))) {
            let until = until + world.rng.up_to(ms(20));
            world.cells[0].cuts.insert(way, Cut { until, holds: true });
        }
    })
}

#[test]
fn a_stall_of_every_disk_causes_no_election() -> Checked {
    keeps_its_leader(|world, until| {
        world.cells[0].machines.iter_mut().for_each(|machine| machine.stalled_until = until);
    })
}

#[test]
fn a_stall_of_every_follower_causes_no_election() -> Checked {
    keeps_its_leader(|world, until| {
        let leader = world.leader(0);
        for id in world.live_ids(0).into_iter().filter(|&id| Some(id) != leader) {
            world.pause_node(id);
            world.at(until, move |world| world.resume_node(id));
        }
    })
}
