//! Voters whose disks are slow give their votes to quick spares, before the cell needs those disks.

use super::bad_disks::slow_down;
use super::scenarios::{quiet_world_with_spares, votes};
use crate::faults::NodeFault::Kill;
use crate::mesh::NodeId;
use crate::rng::ms;
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::planted::Bug;

const SLOW: Option<Duration> = Some(ms(300));

/// Five voters and a spare, in the order of their seats. Seat `n` is in zone `n % 3`.
fn cell_with_slow(seats: &[usize], seed: u64, traffic: Duration) -> Checked<(World, Vec<NodeId>)> {
    let mut world = quiet_world_with_spares(5, 1, seed, traffic)?;
    let mut all = world.live_ids(0);
    all.sort_by_key(|&id| world.nodes[id].place.machine);
    slow_down(&mut world, &Vec::from_iter(seats.iter().map(|&seat| all[seat])), SLOW);
    Ok((world, all))
}

fn kill_for_good(world: &mut World, id: NodeId) {
    // Or the restarts of the founding would have a careful run spare the voter.
    world.cells[0].wounded.clear();
    world.strike_node(id, Kill, world.now + ms(60_000));
    assert!(!world.nodes[id].is_alive());
}

/// The longest wait of a write, from the moment that a voter dies beside the slow seats.
fn wait_after_a_death(slow: &[usize], dies: usize, seed: u64) -> Checked<Duration> {
    let (mut world, all) = cell_with_slow(slow, seed, ms(14_000))?;
    world.run_for(ms(10_000))?;
    kill_for_good(&mut world, all[dies]);
    let died = world.now.as_nanos() as u64;
    world.run_for(ms(6000))?;
    let later = world.history.iter().filter(|call| call.start_ns >= died);
    let waits = later.map(|call| call.end_ns.expect("it ended") - call.start_ns);
    Ok(Duration::from_nanos(waits.max().expect("there were calls")))
}

#[test]
fn no_write_waits_for_a_slow_disk_when_another_voter_dies() {
    // Two zones' voters, a whole zone, and the spare's zone.
    for (slow, dies) in [(&[0, 1], 3), (&[0, 3], 1), (&[2, 5], 1)] {
        for seed in 0..3 {
            let wait = wait_after_a_death(slow, dies, seed).unwrap();
            assert!(wait < ms(100), "{slow:?}, seed {seed}: {wait:?}");
        }
    }
    let as_before = |seed| Bug::OnlyStallsAreSlow.plant(|| wait_after_a_death(&[0, 1], 3, seed));
    assert!((0..3).any(|seed| as_before(seed).unwrap() >= ms(300)));
}

/// Their hosts could make any disk look quick.
#[test]
fn two_quick_voters_and_a_spare_take_no_vote_from_the_majority() -> Checked {
    let (mut world, all) = cell_with_slow(&[], 0, ms(20_000))?;
    slow_down(&mut world, &all[..3], Some(ms(60)));
    assert!(!world.run_until(ms(20_000), |world| votes(world, all[5]))?);
    Ok(())
}

#[test]
fn a_slow_spare_takes_the_vote_of_a_dead_voter_but_not_of_a_slow_one() {
    let keeps_out = |seed| {
        let (mut world, all) = cell_with_slow(&[2, 5], seed, ms(30_000)).unwrap();
        let kept_out = !world.run_until(ms(15_000), |world| votes(world, all[5])).unwrap();
        kill_for_good(&mut world, all[1]);
        kept_out && world.run_until(ms(15_000), |world| votes(world, all[5])).unwrap()
    };
    assert!((0..3).all(keeps_out));
}

#[test]
fn disks_that_are_all_slow_change_no_vote() -> Checked {
    let (mut world, all) = cell_with_slow(&[0, 1, 2, 3, 4, 5], 0, ms(15_000))?;
    assert!(!world.run_until(ms(15_000), |world| votes(world, all[5]))?);
    Ok(())
}

#[test]
fn an_idle_cell_sees_that_a_disk_is_quick_again() {
    let is_forgiven = || {
        let mut world = quiet_world_with_spares(3, 0, 0, ms(3000)).unwrap();
        let slow = world.live_ids(0)[0];
        slow_down(&mut world, &[slow], SLOW);
        let fault = |world: &World| world.nodes[slow].status().unwrap().disk;
        // By then the last tips are in the log.
        world.run_for(ms(30_000)).unwrap();
        assert!(fault(&world) == Some(DiskFault::Slow) && !world.view(0).unwrap().healthy);
        slow_down(&mut world, &[slow], None);
        let is_well = |world: &World| fault(world).is_none() && world.view(0).unwrap().healthy;
        world.run_until(ms(3000), is_well).unwrap()
    };
    assert!(is_forgiven());
    assert!(!Bug::DisksAreNotRetimed.plant(is_forgiven));
}
