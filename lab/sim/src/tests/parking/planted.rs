//! The bugs of the models in `lab/models/tests/parking`, and a few more, planted in the product.

use super::SEEDS;
use super::scenarios::{await_keepers, kept_world, stop_all};
use crate::calm::CALM_TIMEOUT;
use crate::faults::NodeFault;
use crate::mesh::NodeId;
use crate::rng::ms;
use crate::story::run_as;
use crate::tests::planted::is_caught_when_run;
use crate::tests::scenarios::leader;
use crate::world::{Checked, World};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::planted::Bug;

const LEAK: &str = "gave the secret to a retired key";

macro_rules! caught_by_seeds {
    ($($test:ident: $bug:ident, $symptom:expr;)*) => {$(
        #[test]
        fn $test() {
            is_caught_when_run(|seed| run_as(seed, true), SEEDS, Bug::$bug, $symptom);
        }
    )*};
}

caught_by_seeds! {
    a_baton_without_the_term: BatonHasNoTerm, "forgotten its term";
    a_baton_without_the_vote: BatonHasNoVote, "forgotten its vote";
    a_keeper_that_takes_replays: KeeperTakesReplays, "another launch has had";
    a_keeper_that_gives_a_baton_twice: KeeperReleasesTwice, "another launch has had";
    a_keeper_that_keeps_an_ended_baton: KeeperKeepsTheBaton, "has an end file";
    a_keeper_that_keeps_a_resumed_members_end: KeeperKeepsTheEnd, "has an end file";
    a_keeper_that_forgets_an_ended_members_hop: KeeperForgetsTheHop, "has an end file";
    a_node_that_both_parks_and_ends: FallsBackOnItsEnd, "has an end file";
    a_launch_that_gives_back_a_used_baton: UsedBatonIsGivenBack, "has an end file";
    signers_who_believe_an_empty_keeper: EmptyKeeperIsProof, "has forked its cell";
    applying_the_uncommitted_tail: ResumeAppliesItsTail, "another entry than a peer";
    voting_before_its_own_entry: VotesBeforeCatchingUp, "by an older state";
    awaiting_its_own_entry_before_raft: CatchesUpBeforeRaft, "has no leader";
    round_numbers_without_the_hop: ReusesRoundNumbers, "number again";
    a_keeper_that_calls_no_roll: NoRollCall, LEAK;
    a_roll_call_without_a_nonce: RollCallHasNoNonce, LEAK;
}

pub(super) fn fails_only_with(bug: Bug, symptom: &str, scenario: impl Fn() -> Checked) {
    assert_eq!(scenario(), Ok(()));
    let played = bug.plant(scenario);
    assert!(played.as_ref().is_err_and(|it| it.contains(symptom)), "{played:?}");
}

/// The node parks, and its host then keeps that keeper from all later launches.
fn park_and_hide(world: &mut World, id: NodeId) {
    world.stop_node(id);
    world.machine(world.nodes[id].place).keeper = None;
}

fn retire_the_first_release(world: &mut World) -> Checked {
    world.release = 2;
    world.insist(0, Action::NodeFloor(2))?;
    world.run_for(ms(1))
}

#[test]
fn a_floor_on_nodes_that_starts_no_drain() {
    fails_only_with(Bug::NodeFloorStartsNoDrain, LEAK, || {
        let mut world = kept_world(3, 0, 0, ms(0))?;
        let follower = (leader(&world) + 1) % 3;
        world.machine(world.nodes[follower].place).down_until = CALM_TIMEOUT;
        world.stop_node(follower);
        retire_the_first_release(&mut world)
    });
}

/// The first seat's keeper hears of the later voters from the second's, and must then ask those.
#[test]
fn a_roll_call_that_counts_the_batons_own_voters() {
    fails_only_with(Bug::RollCallCountsOldVoters, LEAK, || {
        let mut world = kept_world(3, 0, 0, ms(0))?;
        for id in 0..2 {
            park_and_hide(&mut world, id);
            await_keepers(&mut world)?;
        }
        retire_the_first_release(&mut world)
    });
}

#[test]
fn adopting_a_keeper_without_an_entry() {
    fails_only_with(Bug::AnyAttestedKeeperWillDo, LEAK, || {
        let mut world = kept_world(3, 0, 0, ms(0))?;
        let cut_off = (leader(&world) + 1) % 3;
        world.strike_node(cut_off, NodeFault::Pause, world.now + ms(500));
        let machine = world.nodes[cut_off].place.machine;
        world.cut_where(0, CALM_TIMEOUT, |_, to| to == machine);
        retire_the_first_release(&mut world)?;
        let thiefs = world.launch_keeper(world.nodes[cut_off].place, 1);
        world.show_keeper(thiefs);
        world.run_for(ms(1000))?;
        world.stop_node(cut_off);
        world.run_for(ms(1))
    });
}

#[test]
fn a_baton_without_the_logs_hash() {
    fails_only_with(Bug::BatonHasNoHash, "stale answer", || {
        let mut world = kept_world(3, 0, 0, ms(3000))?;
        world.run_for(ms(3000))?;
        let until = world.now + ms(500);
        world.cells[0].machines.iter_mut().for_each(|machine| machine.bad_disk_until = until);
        stop_all(&mut world);
        (0..2).for_each(|volume| {
            world.running(volume).into_iter().for_each(|it| world.cut_power(it))
        });
        world.finish()
    });
}

#[test]
fn a_launch_below_the_one_that_parked() {
    fails_only_with(Bug::LaunchMayGoDown, "the baton of a later release", || {
        let mut world = kept_world(3, 0, 0, ms(0))?;
        for release in [2, 1] {
            world.release = release;
            stop_all(&mut world);
            world.run_for(ms(2000))?;
        }
        Ok(())
    });
}

/// A voter applies a floor that it has not synced, and then resumes.
#[test]
fn answering_the_roll_from_the_replayed_log() {
    fails_only_with(Bug::AnswersFromItsReplayedLog, "has forgotten a floor", || {
        let mut world = kept_world(3, 0, 0, ms(0))?;
        world.release = 2;
        world.kill_keepers_where(|_| true);
        await_keepers(&mut world)?;
        let [stalled, absent] = [1, 2].map(|step| (leader(&world) + step) % 3);
        world.cells[0].machines[stalled].stalled_until = world.now + ms(200);
        world.cells[0].machines[absent].down_until = CALM_TIMEOUT;
        retire_the_first_release(&mut world)?;
        stop_all(&mut world);
        world.run_for(ms(2000))
    });
}
