//! Stops that are too narrow to leave to chance.

use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::mesh::{Death, NodeId};
use crate::parking::ParkingPlan;
use crate::rng::ms;
use crate::tests::scenarios::{leader, quiet_world_with};
use crate::world::{Checked, World};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_check::Outcome;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::parking::BatonRefused;

/// A busy cell in which every node has adopted its keeper. It must never need a recovery.
pub(super) fn kept_world(voters: u8, spares: u8, seed: u64, traffic: Duration) -> Checked<World> {
    let mut world = quiet_world_with(Some(ParkingPlan::default()), voters, spares, seed, traffic)?;
    await_keepers(&mut world)?;
    Ok(world)
}

pub(super) fn await_keepers(world: &mut World) -> Checked {
    let all_would_park =
        |world: &World| world.is_whole(0) && world.live(0).all(|(id, _)| world.would_park(id));
    assert!(world.run_until(CALM_TIMEOUT, all_would_park)?);
    Ok(())
}

pub(super) fn stop_all(world: &mut World) {
    world.live_ids(0).into_iter().for_each(|id| world.stop_node(id));
}

/// Plays `begin`, and `strike` after each write, sync, ballot or applied entry until it `is_over`.
fn at_every_step(
    voters: u8,
    begin: impl Fn(&mut World),
    is_over: impl Fn(&World) -> bool,
    strike: impl Fn(&mut World) -> Checked,
) -> Checked<BTreeSet<Hard>> {
    let progress = |world: &World| {
        let core = |id: NodeId| world.nodes[id].core.as_ref();
        let of = |id| core(id).map(|core| (core.ballot(), core.last_applied(), core.hop()));
        Vec::from_iter((0..world.nodes.len()).map(|id| (world.nodes[id].log.progress(), of(id))))
    };
    let mut reached = BTreeSet::new();
    for steps in 0.. {
        let mut world = kept_world(voters, 0, 1, ms(400))?;
        begin(&mut world);
        for _ in 0..steps {
            let before = progress(&world);
            while progress(&world) == before {
                assert!(world.step(CALM_TIMEOUT)?, "the cell has stalled");
            }
        }
        let was_over = is_over(&world);
        let played = strike(&mut world).and_then(|()| world.finish());
        played.map_err(|violation| format!("after {steps} steps: {violation}"))?;
        reached.append(&mut world.reached);
        if was_over {
            break;
        }
    }
    Ok(reached)
}

/// As the real node does on SIGTERM, each first takes any baton that is on its way.
fn everyone_stops(world: &mut World) -> Checked {
    let awaits_baton = |world: &World| {
        world.live(0).any(|(_, node)| matches!(node.note, tallyguard_node_core::Note::AwaitsBaton))
    };
    while awaits_baton(world) {
        world.step(CALM_TIMEOUT)?;
    }
    stop_all(world);
    Ok(())
}

#[test]
fn every_node_stops_at_every_step_of_a_swap() -> Checked {
    for voters in [3, 5] {
        let restart = |world: &mut World| world.stop_node((leader(world) + 1) % 3);
        let is_over = |world: &World| world.nodes.iter().any(|node| node.log.is_deleted());
        let reached = at_every_step(voters, restart, is_over, everyone_stops)?;
        assert!(reached.contains(&Hard::ResumedInSwap));
    }
    Ok(())
}

#[test]
fn either_other_voter_of_three_is_lost_at_every_step_of_a_swap() -> Checked {
    for lost in [1, 2] {
        let is_over = |world: &World| world.nodes.iter().any(|node| node.log.is_deleted());
        let lose = |world: &mut World| {
            world.end_node(lost, Death::Kill);
            Ok(())
        };
        let reached = at_every_step(3, |world| world.stop_node(0), is_over, lose)?;
        assert!(reached.contains(&Hard::SecondLaunchResumed));
    }
    Ok(())
}

#[test]
fn every_node_stops_at_every_step_of_resuming() -> Checked {
    let serves = |world: &World| world.live(0).any(|(_, node)| node.hint.serves);
    let reached = at_every_step(3, stop_all, serves, everyone_stops)?;
    assert!(reached.contains(&Hard::ResumedAgain));
    Ok(())
}

#[test]
fn every_node_stops_at_every_step_of_a_takeover() -> Checked {
    let clone = |world: &mut World| _ = world.launch_on_true_disk(0);
    let is_over = |world: &World| world.programs.last().is_some_and(|it| it.booting.is_none());
    let reached = at_every_step(3, clone, is_over, everyone_stops)?;
    assert!(reached.contains(&Hard::ResumedWithTail) && reached.contains(&Hard::Fenced));
    Ok(())
}

#[test]
fn no_call_fails_and_no_program_restarts_when_every_node_stops_with_any_pacing() -> Checked {
    for (seed, gap) in (0..48).zip([0, 5, 20, 50, 100, 300].into_iter().cycle()) {
        let mut world = kept_world(5, 1, seed, ms(2500))?;
        world.plan.hosts_meddle = false;
        let (calls, programs) = (world.history.len(), world.programs.len());
        world.stop_all(0, ms(gap));
        world.run_for(ms(5000))?;
        assert!(world.nodes[..6].iter().all(|node| !node.is_alive()), "seed {seed}");
        let calls = &world.history[calls..];
        assert!(calls.len() > 100, "seed {seed}");
        assert!(calls.iter().all(|call| call.outcome == Outcome::Ok), "seed {seed}");
        assert_eq!(world.programs.len(), programs, "seed {seed}");
        world.finish()?;
    }
    Ok(())
}

/// Expected to fail: nothing is served until a majority has read its logs again.
#[test]
#[should_panic = "with reads of 400ms, a call waited"]
fn known_issue_slow_reads_of_the_logs_hold_up_no_call_after_an_unpaced_stop() {
    for read in [1, 400].map(ms) {
        let mut world = kept_world(5, 1, 0, ms(2500)).unwrap();
        world.plan.hosts_meddle = false;
        // The timeout that the seed drew could cut the wait short.
        world.plan.options.timeout = ms(10_000);
        let id = world.launch_on_true_disk(0);
        assert!(world.run_until(CALM_TIMEOUT, |world| world.programs[id].has_booted).unwrap());
        world.cells[0].machines.iter_mut().for_each(|machine| machine.log_read = Some(read));
        let calls = world.history.len();
        stop_all(&mut world);
        world.run_for(ms(2000)).unwrap();
        assert!(world.reached.contains(&Hard::Resumed) && world.leader(0).is_some());
        let waits = world.history[calls..].iter().filter_map(|it| Some(it.end_ns? - it.start_ns));
        let longest = Duration::from_nanos(waits.max().unwrap());
        assert!(longest < ms(300), "with reads of {read:?}, a call waited {longest:?}");
    }
}

#[test]
fn a_node_that_stops_alone_joins_anew_and_its_baton_is_dropped() -> Checked {
    for id in 0..5 {
        let mut world = kept_world(5, 0, id as u64, ms(500))?;
        world.stop_node(id);
        world.run_for(ms(5))?;
        let batons = |world: &World| world.is_any_baton_left(world.cells[0].charter().id());
        assert!(batons(&world));
        world.finish()?;
        assert!(!world.reached.contains(&Hard::Resumed) && !batons(&world));
    }
    Ok(())
}

#[test]
fn a_cell_resumes_once_a_majority_of_its_disks_is_sound() -> Checked {
    let mut world = kept_world(5, 0, 0, ms(8000))?;
    (0..3).for_each(|machine| world.cells[0].machines[machine].bad_disk_until = Duration::MAX);
    stop_all(&mut world);
    world.run_for(ms(4000))?;
    assert!(world.leader(0).is_none() && world.reached.contains(&Hard::ParkedLogRefused));
    world.cells[0].machines[0].bad_disk_until = Duration::ZERO;
    world.finish()
}

#[test]
fn a_joiner_makes_way_for_its_seats_parked_voter() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(2000))?;
    let [parked, killed] = [1, 2].map(|step| (leader(&world) + step) % 3);
    world.stop_node(parked);
    let place = world.nodes[parked].place;
    world.machine(place).stalled_until = world.now + ms(500);
    let joiner = world.launch_joiner(place);
    assert!(world.run_until(CALM_TIMEOUT, |world| world.nodes[joiner].sessions.is_some())?);
    world.end_node(killed, Death::PowerLoss);
    world.finish()?;
    assert!(world.reached.contains(&Hard::MadeWay));
    Ok(())
}

#[test]
fn a_resumed_member_keeps_its_permit_and_shows_the_version_that_it_runs() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(3000))?;
    assert!(world.order(0, Action::Permit(0))?);
    world.release = 2;
    world.cells[0].machines[2].down_until = world.calm_at;
    stop_all(&mut world);
    world.run_for(ms(2000))?;
    let view = world.view(0).unwrap();
    assert_eq!((view.permit, view.seats[0].security_version), (Some(0), Some(2)));
    assert_eq!(view.seats[0].member, Some(world.nodes[0].member()));
    world.finish()
}

#[test]
fn batons_wait_for_a_release_that_is_no_older_than_theirs() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(6000))?;
    world.release = 2;
    stop_all(&mut world);
    await_keepers(&mut world)?;
    world.release = 1;
    stop_all(&mut world);
    world.run_for(ms(2000))?;
    for (_, node) in world.live(0) {
        let status = node.running().parking_status();
        assert_eq!(status.refusal, Some(BatonRefused::BelowParkedLaunch));
        assert!(status.can_resume && status.parked.is_some());
    }
    world.release = 2;
    world.finish()
}

#[test]
fn a_keeper_below_a_floor_is_given_up_and_its_successor_adopted() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(0))?;
    world.release = 2;
    assert!(world.order(0, Action::NodeFloor(2))?);
    world.run_for(ms(100))?;
    assert!((0..3).all(|id| !world.would_park(id)));
    world.kill_keepers_where(|_| true);
    await_keepers(&mut world)
}

#[test]
fn a_joiner_stops_counting_a_voter_that_answered_its_roll_call_and_then_died() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(4000))?;
    let [parked, killed] = [1, 2].map(|step| (leader(&world) + step) % 3);
    world.stop_node(parked);
    world.cells[0].machines[parked].stalled_until = world.calm_at;
    world.run_for(ms(200))?;
    // The two that run lose their leader, so the roll shows no majority that works.
    world.cut_where(0, world.calm_at, |from, to| from != parked && to != parked);
    world.run_for(ms(2000))?;
    world.end_node(killed, Death::PowerLoss);
    world.finish()
}

#[test]
fn a_joiner_gets_no_vote_before_it_has_adopted_its_keeper() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(1000))?;
    let old = (leader(&world) + 1) % 3;
    world.stop_node(old);
    world.cells[0].machines[old].unsubmitted_until = world.now + ms(400);
    let joiner = world.launch_joiner(world.nodes[old].place);
    while !world.nodes[joiner].running().has_a_vote() {
        assert!(world.step(CALM_TIMEOUT)?, "the joiner gets no vote");
    }
    assert!(world.would_park(joiner));
    world.finish()
}

/// Each set of voters then needs one of the two seats, so they must resume different members.
#[test]
fn two_seats_in_one_swap_share_out_their_members_beside_a_lost_voter() -> Checked {
    for stops_the_rest in [false, true] {
        let mut world = kept_world(5, 0, 0, ms(1000))?;
        let [first, second, killed] = [1, 2, 3].map(|step| (leader(&world) + step) % 5);
        let joiners = [first, second].map(|id| {
            world.stop_node(id);
            world.launch_joiner(world.nodes[id].place)
        });
        while !joiners.iter().all(|&id| world.nodes[id].running().has_a_vote()) {
            assert!(world.step(CALM_TIMEOUT)?, "the joiners get no vote");
        }
        world.end_node(killed, Death::PowerLoss);
        if stops_the_rest {
            stop_all(&mut world);
        }
        world.finish()?;
        assert!(world.reached.contains(&Hard::Resumed));
    }
    Ok(())
}

/// The batons may show that the swap is over while no log does.
#[test]
fn a_voter_is_lost_and_the_rest_stop_at_every_step_of_a_swap_of_two_seats() -> Checked {
    let restart_two = |world: &mut World| {
        for id in [1, 2].map(|step| (leader(world) + step) % 5) {
            world.stop_node(id);
            world.launch_joiner(world.nodes[id].place);
        }
    };
    let is_over = |world: &World| world.nodes.iter().any(|node| node.log.is_deleted());
    let reached = at_every_step(5, restart_two, is_over, |world| {
        world.end_node((leader(world) + 3) % 5, Death::PowerLoss);
        everyone_stops(world)
    })?;
    assert!(reached.contains(&Hard::ResumedInSwap));
    Ok(())
}
