//! Rolls whose answers do not show who can run.

use super::scenarios::{kept_world, stop_all};
use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::mesh::{Death, NodeId, Place};
use crate::rng::ms;
use crate::tests::scenarios::leader;
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::status::Condition;

fn step_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> Checked {
    let limit = world.now + CALM_TIMEOUT;
    while !is_done(world) {
        assert!(world.step(limit)?, "the cell has stalled");
    }
    Ok(())
}

fn node_on(world: &World, place: Place) -> NodeId {
    world.live(0).find(|(_, node)| node.place == place).expect("the machine runs a node").0
}

/// Two seats of five are passing to joiners, and the first has lost its old member. A third voter
/// parks, and cannot read its log. Without it, the second seat must run its old member.
/// Returns that third voter's machine.
fn swap_beside_a_voter_that_cannot_resume() -> Checked<(World, Place)> {
    let mut world = kept_world(5, 0, 0, ms(1000))?;
    let [first, second, third] = [1, 2, 3].map(|step| (leader(&world) + step) % 5);
    world.end_node(first, Death::Kill);
    world.stop_node(second);
    let joiners = [first, second].map(|id| world.launch_joiner(world.nodes[id].place));
    step_until(&mut world, |it| joiners.iter().all(|&id| it.nodes[id].running().has_a_vote()))?;
    let place = world.nodes[third].place;
    world.machine(place).bad_disk_until = Duration::MAX;
    world.stop_node(third);
    world.run_for(ms(300))?;
    assert!(!world.reached.contains(&Hard::Resumed));
    Ok((world, place))
}

#[test]
fn a_seat_runs_its_old_voter_once_a_parked_one_that_had_answered_is_lost() -> Checked {
    let (mut world, place) = swap_beside_a_voter_that_cannot_resume()?;
    world.end_node(node_on(&world, place), Death::PowerLoss);
    world.finish()?;
    assert!(world.reached.contains(&Hard::SecondLaunchResumed));
    Ok(())
}

#[test]
fn a_seat_runs_its_old_voter_beside_a_parked_one_that_answers_but_never_resumes() -> Checked {
    let (mut world, _) = swap_beside_a_voter_that_cannot_resume()?;
    world.finish()?;
    assert!(world.reached.contains(&Hard::SecondLaunchResumed));
    Ok(())
}

/// `recover` refuses while a node says that the cell can resume.
#[test]
fn a_launch_stops_saying_that_the_cell_can_resume_once_the_other_batons_are_lost() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(5000))?;
    world.cells[0].machines.iter_mut().for_each(|it| it.bad_disk_until = Duration::MAX);
    stop_all(&mut world);
    world.run_for(ms(500))?;
    let id = node_on(&world, Place { cell: 0, machine: 0 });
    assert!(world.nodes[id].running().parking_status().can_resume);
    world.kill_keepers_where(|place| place.machine > 0);
    step_until(&mut world, |world| !world.nodes[id].running().parking_status().can_resume)
}

/// In a recovery, one founder is cut off before it has the secret. Another dies, and the third parks.
#[test]
fn a_parked_founder_resumes_beside_one_that_has_yet_to_get_the_secret() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(0))?;
    world.shut_down(0)?;
    cut_off_a_founder_as_the_cell_begins(&mut world);
    assert!(world.recover_with_care(0)?.is_ok());
    world.finish()?;
    assert!(world.reached.contains(&Hard::Resumed));
    Ok(())
}

fn cut_off_a_founder_as_the_cell_begins(world: &mut World) {
    let Some((_, first)) = world.live(0).find(|(_, node)| node.sessions.is_some()) else {
        return world.after(Duration::from_micros(10), cut_off_a_founder_as_the_cell_begins);
    };
    let machines @ [.., last] = [0, 1, 2].map(|step| (first.place.machine + step) % 3);
    world.cut_where(0, Duration::MAX, |_, to| to == last);
    world.cells[0].cuts.values_mut().for_each(|cut| cut.holds = false);
    let founders = machines.map(|machine| node_on(world, Place { cell: 0, machine }));
    strike_once_it_would_park(world, founders);
}

fn strike_once_it_would_park(world: &mut World, founders @ [parked, killed, cut_off]: [NodeId; 3]) {
    if !world.would_park(parked) || world.cells[0].in_operators_hands {
        return world.after(ms(1), move |world| strike_once_it_would_park(world, founders));
    }
    assert!(
        world.nodes[cut_off].running().roll_answer(Hash([0; 32])).is_none(),
        "it has the secret"
    );
    world.stop_node(parked);
    world.end_node(killed, Death::PowerLoss);
    world.cells[0].cuts.clear();
}

#[test]
fn the_first_member_to_resume_does_not_say_that_the_cell_stays_closed() -> Checked {
    let mut world = kept_world(3, 0, 0, ms(2000))?;
    (1..3).for_each(|machine| world.cells[0].machines[machine].bad_disk_until = Duration::MAX);
    stop_all(&mut world);
    world.run_for(ms(2000))?;
    let id = node_on(&world, Place { cell: 0, machine: 0 });
    let condition = |world: &World| world.nodes[id].running().status().condition;
    assert_eq!((world.nodes[id].running().hop(), condition(&world)), (1, Condition::NoMajority));
    // But it does if the others never follow.
    step_until(&mut world, |world| condition(world) == Condition::MajorityRestarted)
}
