//! Stops and losses that are aimed at open changes of voters, which a free draw seldom hits.

use super::scenarios::{kept_world, stop_all};
use crate::hard::Hard;
use crate::mesh::Death;
use crate::parking::ParkingFault;
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, World};
use std::collections::BTreeSet;
use std::time::Duration;

const LONGEST_SPELL: Duration = ms(1500);

/// Restarts a minority, and returns at about the time that their votes pass on.
fn begin_a_swap(world: &mut World) -> Checked {
    let mut joiners = Vec::new();
    for _ in 0..world.plan.voters / 2 {
        let Some(id) = world.rng.any(world.live_ids(0)) else { break };
        match world.rng.chance(0.8) {
            true => world.stop_node(id),
            false => world.end_node(id, Death::Kill),
        }
        joiners.push(world.launch_joiner(world.nodes[id].place));
    }
    let limit = world.now + world.rng.up_to(ms(400));
    let has_begun = |world: &World| {
        joiners.iter().flat_map(|&id| &world.nodes[id].core).any(|core| core.has_a_vote())
    };
    while !has_begun(world) && world.step(limit)? {}
    Ok(())
}

fn strike(world: &mut World) {
    let Some(id) = world.rng.any(world.live_ids(0)) else { return };
    let until = world.now + world.rng.up_to(LONGEST_SPELL);
    match world.rng.within(0..9) {
        0..3 => stop_all(world),
        3 => world.stop_node(id),
        4 => world.end_node(id, Death::Kill),
        5 => world.end_node(id, Death::PowerLoss),
        6 => world.strike_parking(id, ParkingFault::CloneKeeper, until),
        _ => {
            world.strike_parking(id, ParkingFault::BadDisk, until);
            world.stop_node(id);
        }
    }
}

pub(super) fn play(seed: u64) -> Checked<BTreeSet<Hard>> {
    let mut rng = SeededRng::new(seed);
    let (voters, spares) = (rng.one_of(&[3, 5, 5, 5, 7]), rng.one_of(&[0, 0, 1]));
    let mut world = kept_world(voters, spares, seed, ms(60_000))?;
    (world.plan.careful, world.plan.between_calls) = (false, ms(400));
    world.plan.between_reads = None;
    for _ in 0..rng.within(1..3) {
        begin_a_swap(&mut world)?;
        let mut gaps = [0, 0, 2, 8];
        for _ in 0..rng.within(1..6) {
            let longest = rng.one_of(&gaps);
            world.run_for(rng.up_to(ms(longest)))?;
            strike(&mut world);
            gaps = [0, 100, 200, 1200];
        }
        world.run_for(LONGEST_SPELL)?;
    }
    world.calm_at = world.now;
    world.finish()?;
    Ok(world.reached)
}

#[test]
fn a_cell_that_is_struck_in_a_swap_opens_by_itself_if_its_majority_is_left() {
    let played =
        (0..60).flat_map(|seed| play(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    let reached = BTreeSet::from_iter(played);
    assert!(reached.is_superset(&[Hard::ResumedInSwap, Hard::MadeWay, Hard::MajorityLost].into()));
}
