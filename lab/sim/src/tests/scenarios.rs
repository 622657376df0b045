//! Races that are too narrow to leave to chance, played at every step.

use crate::calm::CALM_TIMEOUT;
use crate::faults::NodeFault;
use crate::hard::Hard;
use crate::mesh::{Cut, Death, NodeId};
use crate::parking::ParkingPlan;
use crate::plan::{FaultRates, Plan};
use crate::rng::{SeededRng, ms};
use crate::world::{Checked, World};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_check::Outcome;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::status::{Condition, SeatState};
use tallyguard_sdk::instance::Output;

fn quiet_world(seed: u64, traffic: Duration) -> Checked<World> {
    quiet_world_of(5, seed, traffic)
}

pub(crate) fn quiet_world_of(voters: u8, seed: u64, traffic: Duration) -> Checked<World> {
    quiet_world_with_spares(voters, 0, seed, traffic)
}

/// One cell and two busy volumes, where nothing goes wrong by itself.
pub(crate) fn quiet_world_with_spares(
    voters: u8,
    spares: u8,
    seed: u64,
    traffic: Duration,
) -> Checked<World> {
    quiet_world_with(None, voters, spares, seed, traffic)
}

pub(super) fn quiet_world_with(
    parking: Option<ParkingPlan>,
    voters: u8,
    spares: u8,
    seed: u64,
    traffic: Duration,
) -> Checked<World> {
    let mut rng = SeededRng::new(seed);
    let plan = Plan {
        cells: 1,
        voters,
        spares,
        volumes: 2,
        hop: ms(1),
        sync: ms(1),
        between_calls: ms(10),
        peer_fault_rates: FaultRates::default(),
        host_fault_rates: FaultRates::default(),
        faults: Vec::new(),
        careful: true,
        ends_crippled: false,
        liar: None,
        parking,
        ..Plan::draw(&mut rng)
    };
    let mut world = World::new(plan, rng);
    world.set_up()?;
    for volume in 0..2 {
        let id = world.launch_on_true_disk(volume);
        world.run_until(CALM_TIMEOUT, |world| world.programs[id].has_booted)?;
    }
    world.start_traffic(traffic);
    world.run_for(ms(100))?;
    Ok(world)
}

pub(crate) fn leader(world: &World) -> NodeId {
    world.leader(0).expect("the cell has a leader")
}

fn followers(world: &World) -> Vec<NodeId> {
    world.live_ids(0).into_iter().filter(|&id| id != leader(world)).collect()
}

pub(crate) fn votes(world: &World, id: NodeId) -> bool {
    world.nodes[id].status().is_some_and(|status| status.state == SeatState::Voter)
}

/// Restarts a follower, and strikes after each write or sync of any node until the change of voters
/// is over. `strike` is given the joiner. Returns the hard states that any of these runs reached.
fn at_every_step_of_a_swap(
    strike: impl Fn(&mut World, NodeId) -> Checked,
) -> Checked<BTreeSet<Hard>> {
    let mut reached = BTreeSet::new();
    for steps in 0.. {
        let mut world = quiet_world(1, ms(400))?;
        let old = followers(&world)[0];
        world.end_node(old, Death::Kill);
        let joiner = world.launch_joiner(world.nodes[old].place);
        for _ in 0..steps {
            let progress = |world: &World| {
                world.nodes.iter().map(|node| node.log.progress()).collect::<Vec<_>>()
            };
            let before = progress(&world);
            while progress(&world) == before {
                assert!(world.step(CALM_TIMEOUT)?, "the swap has stalled");
            }
        }
        let is_over = world.is_whole(0) && world.logs_on(world.nodes[old].place).eq([joiner]);
        let played = strike(&mut world, joiner).and_then(|()| world.finish());
        played.map_err(|violation| format!("after {steps} steps: {violation}"))?;
        reached.append(&mut world.reached);
        if is_over {
            break;
        }
    }
    Ok(reached)
}

#[test]
fn the_joiner_dies_at_every_step_of_a_swap() -> Checked {
    let reached = at_every_step_of_a_swap(|world, joiner| {
        world.end_node(joiner, Death::Kill);
        Ok(())
    })?;
    assert!(reached.contains(&Hard::FollowerKilledInSwap));
    Ok(())
}

#[test]
fn the_leader_dies_at_every_step_of_a_swap() -> Checked {
    let reached = at_every_step_of_a_swap(|world, _| {
        world.end_node(leader(world), Death::PowerLoss);
        Ok(())
    })?;
    assert!(reached.contains(&Hard::LeaderKilledInSwap));
    Ok(())
}

#[test]
fn the_joiner_and_then_the_leader_die_at_every_step_of_a_swap() -> Checked {
    let reached = at_every_step_of_a_swap(|world, joiner| {
        world.end_node(joiner, Death::Kill);
        world.run_for(ms(2))?;
        world.end_node(leader(world), Death::Kill);
        Ok(())
    })?;
    assert!(reached.contains(&Hard::LeaderKilledInSwap));
    Ok(())
}

#[test]
fn a_power_cut_at_every_step_of_a_swap_is_recovered_with_nothing_lost() -> Checked {
    let reached = at_every_step_of_a_swap(|world, _| {
        world.blackout(0);
        world.shut_down(0)?;
        world.recover(0)?.map_err(|error| error.to_string())
    })?;
    assert!(reached.contains(&Hard::RecoveredInSwap));
    Ok(())
}

#[test]
fn of_five_clones_that_race_for_a_seat_exactly_one_votes() -> Checked {
    for (seed, original_dies) in (0..40).zip([true, false].into_iter().cycle()) {
        let mut world = quiet_world(seed, ms(1500))?;
        let original = world.rng.one_of(&world.live_ids(0));
        let place = world.nodes[original].place;
        let clones: Vec<NodeId> = (0..5).map(|_| world.launch_joiner(place)).collect();
        if original_dies {
            world.end_node(original, Death::Kill);
        }
        world.finish()?;
        assert_eq!(
            clones.iter().filter(|&&id| votes(&world, id)).count(),
            usize::from(original_dies)
        );
        assert_eq!(votes(&world, original), !original_dies);
    }
    Ok(())
}

/// A clone takes over volume 0, and then the old owner reads. The paused `nodes` get its request
/// ahead of all else that awaits them, and then wake.
fn confirm_nothing(world: &mut World, old_owner: usize, nodes: &[NodeId]) -> Checked {
    let clone = world.launch_on_copy(0, &world.snapshot(0));
    world.run_until(CALM_TIMEOUT, |world| world.programs[clone].booting.is_none())?;
    assert!(world.await_ack(clone)?, "the rest of the cell commits");
    let read = world.history.len();
    // The host takes the request itself, and hands it to `nodes` alone.
    world.pause_program(old_owner);
    world.read_a_key(old_owner);
    let Some(Output::Request { frame, .. }) = world.instance(old_owner).next_output() else {
        panic!("a read asks the mesh");
    };
    world.resume_program(old_owner);
    for &id in nodes {
        let backlog = world.nodes[id].held.take();
        world.request(id, old_owner, &frame);
        world.nodes[id].held = backlog;
    }
    nodes.iter().for_each(|&id| world.resume_node(id));
    world.run_for(ms(1000))?;
    assert_ne!(world.history[read].outcome, Outcome::Ok);
    assert!(world.reached.contains(&Hard::DeposedLeaderAsked));

    world.finish()
}

/// A world whose traffic has ended, and the idle owner of volume 0.
fn idle_world(seed: u64) -> Checked<(World, usize)> {
    let mut world = quiet_world(seed, ms(100))?;
    world.run_for(ms(100))?;
    let owner = world.volumes[0].owner.expect("it has booted");
    Ok((world, owner))
}

#[test]
fn a_paused_leader_wakes_to_held_heartbeat_replies_and_confirms_nothing() -> Checked {
    for seed in 0..20 {
        let (mut world, owner) = idle_world(seed)?;
        let (old, from) = (leader(&world), world.nodes[leader(&world)].place.machine);
        // Replies to its last few heartbeats are held, and it never hears of the next term.
        let cut_off = |world: &mut World, until, holds| {
            let inward = (0..5).map(|other| ((other, from), Cut { until, holds }));
            world.cells[0].cuts.extend(inward);
        };
        let now = world.now;
        cut_off(&mut world, now + ms(200), true);
        world.run_for(ms(60))?;
        world.pause_node(old);
        cut_off(&mut world, now + ms(3000), false);
        world.run_for(ms(300))?;
        confirm_nothing(&mut world, owner, &[old])?;
    }
    Ok(())
}

#[test]
fn nodes_that_were_paused_and_replaced_one_by_one_all_wake_and_serve_nothing() -> Checked {
    for seed in 0..10 {
        let (mut world, owner) = idle_world(seed)?;
        let old = [vec![leader(&world)], followers(&world)].concat();
        for &id in &old {
            world.pause_node(id);
            let successor = world.launch_joiner(world.nodes[id].place);
            let is_replaced = |world: &World| votes(world, successor) && world.is_whole(0);
            assert!(world.run_until(CALM_TIMEOUT, is_replaced)?);
        }

        confirm_nothing(&mut world, owner, &old)?;
        assert!(
            world.run_until(CALM_TIMEOUT, |world| old
                .iter()
                .all(|&id| !world.nodes[id].is_alive()))?
        );
    }
    Ok(())
}

#[test]
fn a_majority_restarts_on_its_true_disks_and_the_cell_stays_closed_and_says_why() -> Checked {
    for seed in 0..10 {
        let mut world = quiet_world(seed, ms(3000))?;
        (0..3).for_each(|id| world.end_node(id, Death::Kill));
        world.run_for(ms(3000))?;
        assert!(world.reached.contains(&Hard::ClosedCellAsked));
        // A node with no state cannot know that the two survivors are no majority.
        let said: Vec<_> =
            world.live(0).map(|(_, node)| node.status().unwrap().condition).collect();
        let saying = |condition| said.iter().filter(|&&it| it == condition).count();
        assert_eq!([Condition::MajorityRestarted, Condition::NoMajority].map(saying), [2, 3]);
        world.plan.careful = false;
        world.finish()?;
        assert!(world.reached.contains(&Hard::Recovered));
    }
    Ok(())
}

#[test]
fn relays_go_round_any_two_failed_nodes_and_no_call_fails() -> Checked {
    use NodeFault::{Isolate, Kill, LosePower, Pause, StallDisk};
    for (seed, fault) in (0..50).zip([Isolate, Kill, LosePower, Pause, StallDisk].iter().cycle()) {
        let mut world = quiet_world(seed, ms(1500))?;
        world.plan.hosts_meddle = false;
        let other = world.rng.one_of(&followers(&world));
        for id in [leader(&world), other] {
            world.strike_node(id, *fault, world.calm_at + CALM_TIMEOUT);
        }
        let before = world.history.len();
        world.run_for(ms(3000))?;
        let calls = &world.history[before..];
        assert!(
            calls.len() > 100 && calls.iter().all(|call| call.outcome == Outcome::Ok),
            "seed {seed}"
        );
    }
    Ok(())
}

#[test]
fn a_swap_that_would_keep_no_live_voter_still_happens() -> Checked {
    let mut world = quiet_world(0, ms(2000))?;
    world.release = 2;
    world.places(0).for_each(|place| _ = world.launch_joiner(place));
    world.run_for(ms(100))?;
    assert!(world.order(0, Action::NodeFloor(2))?);
    world.finish()?;
    assert!(world.view(0).unwrap().seats.iter().all(|seat| seat.security_version == Some(2)));
    Ok(())
}

#[test]
fn a_cell_does_not_shrink_onto_dead_voters() -> Checked {
    let mut world = quiet_world(0, ms(2000))?;
    // Three voters take one seat from each zone, and seat 2 is alone in its own.
    let place = world.nodes[2].place;
    world.machine(place).down_until = world.calm_at;
    world.end_node(2, Death::Kill);
    world.run_for(ms(200))?;
    world.set_voters(0, 3)?;
    assert_eq!(world.cells[0].wanted_voters, Some(3));
    world.run_for(ms(1000))?;
    assert_eq!(world.view(0).unwrap().voters, 5);
    world.finish()
}

#[test]
fn a_cell_shrinks_past_a_dead_voter_when_none_is_above_the_floor() -> Checked {
    for seat in [0, 1, 3, 4] {
        let mut world = quiet_world(0, ms(2000))?;
        world.release = 2;
        assert!(world.order(0, Action::NodeFloor(2))?);
        let place = world.nodes[seat].place;
        world.machine(place).down_until = world.calm_at;
        world.end_node(seat, Death::Kill);
        world.run_for(ms(500))?;
        world.set_voters(0, 3)?;
        world.run_for(ms(500))?;
        assert_eq!(world.view(0).unwrap().voters, 3, "without seat {seat}");
    }
    Ok(())
}
