//! Stops and losses that are aimed at open changes of voters, which a free draw seldom hits.

use super::planted::fails_only_with;
use super::scenarios::{kept_world, stop_all};
use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::mesh::{Death, NodeId};
use crate::parking::ParkingFault;
use crate::rng::{SeededRng, ms};
use crate::sweep::on_all_cores;
use crate::tests::scenarios::leader;
use crate::world::{Checked, World};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::planted::Bug;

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
    let hard = [Hard::ResumedInSwap, Hard::MadeWay, Hard::SecondLaunchResumed, Hard::MajorityLost];
    assert!(reached.is_superset(&hard.into()));
}

/// Restarts `count` followers, and loses another for good once their joiners have votes.
fn lose_a_voter_in_a_swap(voters: u8, count: usize) -> (World, Vec<NodeId>) {
    lose_a_voter_in_a_swap_with(0, voters, count)
}

fn lose_a_voter_in_a_swap_with(seed: u64, voters: u8, count: usize) -> (World, Vec<NodeId>) {
    let mut world = kept_world(voters, 0, seed, ms(1000)).unwrap();
    let (leader, seats) = (leader(&world), usize::from(world.plan.voters));
    let joiners = Vec::from_iter((1..=count).map(|step| (leader + step) % seats).map(|id| {
        world.stop_node(id);
        world.launch_joiner(world.nodes[id].place)
    }));
    while !joiners.iter().all(|&id| world.nodes[id].running().has_a_vote()) {
        assert!(world.step(CALM_TIMEOUT).unwrap(), "the joiners get no vote");
    }
    world.end_node((leader + count + 1) % seats, Death::PowerLoss);
    (world, joiners)
}

/// The old voters need the seat's parked member, and the new ones need its joiner.
#[test]
fn a_cell_of_three_outlives_a_lost_voter_while_another_seats_vote_passes_on() -> Checked {
    lose_a_voter_in_a_swap(3, 1).0.finish()
}

#[test]
fn either_of_two_changing_seats_can_do_without_its_old_members_log() -> Checked {
    for unlucky in 0..2 {
        let (mut world, joiners) = lose_a_voter_in_a_swap(5, 2);
        world.forget_launches(joiners[unlucky], &[]);
        world.finish()?;
    }
    Ok(())
}

#[test]
fn two_changing_seats_outlive_a_lost_voter() -> Checked {
    lose_a_voter_in_a_swap(5, 2).0.finish()
}

/// Two voters of five are lost, so the later roll call needs the answer of the earlier second launch.
#[test]
fn two_seats_run_both_of_their_voters_one_after_the_other() {
    fails_only_with(Bug::RollCallSkipsSecondLaunches, "of calm", || {
        let (mut world, joiners) = lose_a_voter_in_a_swap(5, 2);
        let late = world.nodes[joiners[1]].place;
        world.end_node((late.machine + 2) % 5, Death::PowerLoss);
        let until = world.now + ms(4000);
        world.machine(late).bad_disk_until = until;
        world.run_for(ms(3000))?;
        world.stop_node(joiners[1]);
        world.finish()
    });
}

#[test]
#[ignore = "takes minutes"]
fn at_length_a_cell_that_is_struck_in_a_swap_opens_by_itself() {
    on_all_cores(60..3000, |seed| _ = play(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
}

/// Two seats run both of their voters beside two lost ones, and all stop just as they have a leader.
/// Now and then, only the second launches have synced its first entry.
fn stop_at_an_election_among_second_launches(seed: u64) -> Checked {
    let (mut world, _) = lose_a_voter_in_a_swap_with(seed, 5, 2);
    world.end_node((leader(&world) + 4) % 5, Death::PowerLoss);
    world.plan.sync = ms(5);
    stop_all(&mut world);
    let limit = world.now + CALM_TIMEOUT;
    while world.leader(0).is_none() && world.step(limit)? {}
    let time = world.rng.up_to(ms(12));
    world.run_for(time)?;
    stop_all(&mut world);
    world.finish()
}

#[test]
fn a_cell_opens_though_two_second_launches_hold_its_longest_logs() {
    let play = stop_at_an_election_among_second_launches;
    let is_deadlocked = |&seed: &u64| Bug::NoBallotIsPassedOn.plant(|| play(seed)).is_err();
    let seed = (0..1500).find(is_deadlocked).expect("about one seed in fifty is");
    fails_only_with(Bug::NoBallotIsPassedOn, "has no leader", || play(seed));
}

#[test]
#[ignore = "takes minutes"]
fn at_length_a_cell_opens_after_a_stop_among_second_launches() {
    let play = stop_at_an_election_among_second_launches;
    on_all_cores(0..1500, |seed| assert_eq!(play(seed), Ok(()), "seed {seed}"));
}
