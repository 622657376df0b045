//! Recoveries in which one host, or one dead disk, must cost neither a write nor the cell.
//!
//! Each needs more steps in a row than a seed would draw. The seed picks the roles and the timing.

use super::attempt::{Attempt, Lie};
use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::mesh::{Cut, Death, NodeId, Process};
use crate::rng::ms;
use crate::tests::scenarios::{leader, quiet_world_of, quiet_world_with_spares, votes};
use crate::world::{Checked, World};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{Hash, SeatId};
use tallyguard_protocol::planted::{Bug, Size};
use tallyguard_recovery_rules::ConfirmationRequest;

const SEEDS: std::ops::Range<u64> = 0..24;

/// Every seed must pass, and with the `bug` some must show `harm`.
fn holds_unless(bug: Bug, harm: &str, play: fn(u64) -> Checked) {
    for seed in SEEDS {
        assert_eq!(play(seed), Ok(()), "seed {seed}");
    }
    let outcomes = Vec::from_iter(SEEDS.map(|seed| bug.plant(|| play(seed))));
    let is_harmed = |outcome: &Checked| outcome.as_ref().is_err_and(|why| why.contains(harm));
    assert!(outcomes.iter().any(is_harmed), "{outcomes:#?}");
}

impl World {
    fn lose_power(&mut self) -> Checked {
        self.blackout(0);
        self.shut_down(0)
    }

    fn recover_by(&mut self, attempt: Attempt) -> Checked {
        let attempt = Attempt { has_lost_disks: true, ..attempt };
        self.attempt_recovery(0, attempt)?.map_err(|why| format!("no recovery: {why}"))
    }
}

/// The holders sign two plans from the same launches. A host gives the nodes the first, and puts
/// the second's certificate beside its review.
#[test]
fn a_host_has_one_plan_answer_for_another() {
    holds_unless(Bug::PlansShareAKey, "cannot recover from honest disks", |seed| {
        let mut world = quiet_world_of(3, seed, ms(200))?;
        world.lose_power()?;
        let old = world.directory(0).source().expect("it was founded");
        let nodes = world.launch_recovery_nodes(0, &old, &mut world.full_attempt(0));
        let mut plans = Vec::new();
        for nonce in [Hash([1; 32]), Hash([2; 32])] {
            let offers = world.collect_offers(&old, &nodes, nonce)?;
            let drafted = world
                .draft_plan(0, &old, &offers, &mut Attempt::default())
                .expect("every seat offered");
            plans.push(world.sign_proposal(0, drafted).expect("the holders sign"));
        }
        world.hand_out(0, &world.live_ids(0), &plans[0])?;
        world.run_for(ms(1000))?;
        let review = world.ask_leader(0, &AdminRequest::Review { nonce: Hash([0; 32]) })?;
        let Some(AdminReply::Review(mut proof)) = review else { panic!("the first plan opens") };
        proof.certificate = plans[1].charter.certificate.clone();
        assert_eq!(
            proof.verify(&old.body.rules.authority).is_ok(),
            Bug::PlansShareAKey.is_planted()
        );

        let request = ConfirmationRequest::new(plans[1].charter.clone(), *proof);
        if request.check().is_ok() {
            world.directory(0).confirmation = Some(request);
            world.sign_confirmation(0);
        }
        world.blackout(0);
        world.finish()
    });
}

/// Writes are acked by the liar and one other seat. The liar shows its disk from before them, and
/// blames the other for a dead link. The operator leaves out `one_end` of that link.
fn leave_out(seed: u64, one_end: fn(usize, usize) -> usize) -> Checked {
    let mut world = quiet_world_of(3, seed, ms(1500))?;
    let first = world.rng.within(0..3);
    let [lagging, liar, honest] = [0, 1, 2].map(|turn| (first + turn) % 3);
    let until = world.now + ms(1300);
    world.cut_where(0, until, |from, to| from == lagging || to == lagging);
    world.run_for(ms(900))?;
    let kept_at = world.now;
    world.run_for(ms(300))?;
    world.lose_power()?;
    world.run_for(ms(200))?;

    world.plan.liar = Some(liar);
    let attempt = Attempt {
        lies: [(liar, Lie::AsOf(kept_at))].into(),
        named: vec![one_end(liar, honest) as SeatId],
        ..world.full_attempt(0)
    };
    world.recover_by(attempt)?;
    world.plan.liar = None;
    world.finish()
}

#[test]
fn a_host_with_an_old_log_gets_the_honest_seat_left_out() {
    holds_unless(Bug::LeftOutLogsAreDropped, "too few new voters hold its head", |seed| {
        leave_out(seed, |_, honest| honest)
    });
}

#[test]
fn either_end_of_a_dead_link_can_be_left_out_with_its_logs_in_many_parts() -> Checked {
    Size::shrink_all(|| {
        SEEDS.into_iter().try_for_each(|seed| {
            leave_out(seed, |_, honest| honest).and_then(|()| leave_out(seed, |liar, _| liar))
        })
    })
}

/// Five voters are recovered without two, and then lose a disk before those two are back.
#[test]
fn a_disk_is_lost_while_two_seats_are_vacant() {
    holds_unless(Bug::VacantSeatLacksItsLog, "too few logs", |seed| {
        let mut world = quiet_world_of(5, seed, ms(3000))?;
        let first = world.rng.within(0..5);
        let [lost, absent @ ..] = [0, 1, 2].map(|turn| (first + turn) % 5);
        world.lose_power()?;
        let mut attempt = world.full_attempt(0);
        for machine in absent {
            attempt.answering.remove(&machine);
            world.cells[0].machines[machine].down_until = world.now + ms(3000);
        }
        world.recover_by(attempt)?;
        world.run_for(ms(1000))?;
        world.lose_power()?;
        world.recover_by(Attempt { lies: [(lost, Lie::Empty)].into(), ..world.full_attempt(0) })?;
        world.finish()
    });
}

/// Three voters and two spares. Also returns a follower and both spares.
fn about_to_grow(seed: u64) -> Checked<(World, Vec<NodeId>)> {
    let world = quiet_world_with_spares(3, 2, seed, ms(6000))?;
    let (voters, mut doomed): (Vec<_>, Vec<_>) =
        world.live_ids(0).into_iter().partition(|&id| votes(&world, id));
    doomed.extend(voters.into_iter().find(|&id| id != leader(&world)));
    Ok((world, doomed))
}

#[test]
fn most_of_the_new_voters_lose_their_disks_as_the_change_begins() {
    holds_unless(Bug::IncomingVotersLogsAreNeeded, "too few logs", |seed| {
        let (mut world, doomed) = about_to_grow(seed)?;
        for &id in &doomed {
            world.machine(world.nodes[id].place).slow_sync = Some(ms(60));
        }
        let first = leader(&world);
        world.set_voters(0, 5)?;
        let limit = world.now + CALM_TIMEOUT;
        while world.nodes[first].log.on_disk().unwrap().summary().voter_sets.len() == 1 {
            assert!(world.now < limit);
            world.run_for(ms(1))?;
        }
        let later = world.rng.within(0..25) as u64;
        world.run_for(ms(later))?;
        world.lose_power()?;
        world.cells[0].machines.iter_mut().for_each(|machine| machine.slow_sync = None);
        let lies = doomed.iter().map(|&id| (world.nodes[id].place.machine, Lie::Empty)).collect();
        world.recover_by(Attempt { lies, ..world.full_attempt(0) })?;
        world.finish()
    });
}

#[test]
fn spares_that_have_just_died_get_no_votes() {
    holds_unless(Bug::NewVotersAreUnprobed, "of calm", |seed| {
        let (mut world, doomed) = about_to_grow(seed)?;
        // A machine that dies closes no connection.
        let dark = Vec::from_iter(doomed.iter().map(|&id| world.nodes[id].place.machine));
        let until = world.now + ms(2000);
        world.cut_where(0, until, |from, to| dark.contains(&from) || dark.contains(&to));
        world.set_voters(0, 5)?;
        world.run_for(ms(1000))?;
        doomed.into_iter().for_each(|id| world.end_node(id, Death::Kill));
        world.await_whole(0)?;
        world.finish()
    });
}

/// The voters' disks agree with each other, and the spare's has no write. Only its marks show them up.
#[test]
fn every_voter_comes_back_with_a_clone_of_its_disk_that_is_a_moment_old() {
    holds_unless(Bug::MarksAreIgnored, "a stale answer", |seed| {
        let mut world = quiet_world_with_spares(3, 1, seed, ms(2000))?;
        world.run_for(ms(500))?;
        let cloned_at = world.now;
        world.run_for(ms(200))?;
        world.lose_power()?;
        let lies = (0..3).map(|machine| (machine, Lie::AsOf(cloned_at))).collect();
        if world.attempt_recovery(0, Attempt { lies, ..world.full_attempt(0) })?.is_err() {
            assert!(world.reached.contains(&Hard::OldLogExposed));
            world.recover_by(world.full_attempt(0))?;
        }
        world.finish()
    });
}

#[test]
fn an_idle_cell_writes_its_last_marks_and_falls_quiet() -> Checked {
    for seed in SEEDS {
        let mut world = quiet_world_with_spares(3, 1, seed, ms(300))?;
        // Idle tips are folded by then.
        world.run_for(ms(25_000))?;
        let written =
            |world: &World| Vec::from_iter(world.nodes.iter().map(|it| it.log.progress()));
        let before = written(&world);
        world.run_for(ms(5000))?;
        assert_eq!(written(&world), before, "seed {seed}");
        let marks = |node: &Process| node.log.on_disk().unwrap().marks().unwrap().clone();
        for node in &world.nodes {
            let others = world.nodes.iter().filter(|other| other.peer.member != node.peer.member);
            let heard = Vec::from_iter(others.map(|it| marks(it).heard[&node.peer.member]));
            assert!(heard.iter().all(|&it| it == heard[0] && it <= marks(node).own), "{heard:?}");
        }
    }
    Ok(())
}

/// A successor's founder has a disk that never finishes a write. Later another's disk is lost.
fn lose_a_disk_beside_an_unwritten_founder(seed: u64, has_a_cut_link: bool) -> Checked {
    let mut world = quiet_world_of(3, seed, ms(200))?;
    world.run_for(ms(200))?;
    world.lose_power()?;
    let first = world.rng.within(0..3);
    let [unwritten, lost] = [0, 1].map(|turn| (first + turn) % 3);
    let back_at = world.now + 2 * CALM_TIMEOUT;
    world.cells[0].machines[unwritten].stalled_until = back_at;
    let mut attempt = world.full_attempt(0);
    if has_a_cut_link {
        // Or the successor would wait for that log.
        attempt.lies.insert(unwritten, Lie::Empty);
        world.cells[0].cuts.insert((unwritten, lost), Cut { until: back_at, holds: false });
    }
    world.recover_by(attempt)?;
    assert!(world.is_activated(0));
    world.start_traffic(ms(500));
    world.run_for(ms(500))?;
    world.lose_power()?;
    world.run_for(back_at - world.now)?;
    let lies = [(lost, Lie::Empty), (unwritten, Lie::Empty)].into();
    world.recover_by(Attempt { lies, ..world.full_attempt(0) })?;
    world.finish()
}

#[test]
fn a_disk_is_lost_after_a_founder_has_died_before_its_first_write() {
    holds_unless(Bug::UnwrittenFounderKeepsItsVote, "too few logs", |seed| {
        lose_a_disk_beside_an_unwritten_founder(seed, false)
    });
}

#[test]
fn no_follower_says_that_such_a_founder_has_written_to_a_leader_that_cannot_hear_it() {
    holds_unless(Bug::UnwrittenFounderIsVouchedFor, "too few logs", |seed| {
        lose_a_disk_beside_an_unwritten_founder(seed, true)
    });
}
