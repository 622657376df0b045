//! Each deliberate bug must be caught, and for the right reason.

use super::{SEEDS, run};
use crate::faults::{Fault, NodeFault};
use crate::keys;
use crate::mesh::Place;
use crate::operator::Chore;
use crate::plan::{FaultRates, Plan};
use crate::rng::{SeededRng, ms};
use crate::story::{Run, fails_syncs, is_harsh, run_with};
use crate::sweep::first_seed;
use crate::world::World;
use tallyguard_node_core::Node;
use tallyguard_protocol::planted::Bug;

/// Searches the seeds that the test of the real code runs, so that it would catch such a bug too.
fn is_caught(bug: Bug, symptom: &str) {
    is_caught_among(SEEDS, bug, symptom);
}

/// The usual seeds must fail. Most fail on the cause, so more may be needed to show the `harm`.
fn is_caught_by_the_harsh_operator(bug: Bug, harm: &str) {
    is_caught_among(SEEDS.filter(|&seed| is_harsh(seed)), bug, "");
    let harms = |seed| bug.plant(|| run(seed)).violation.is_some_and(|it| it.contains(harm));
    let seed = first_seed((0..10 * SEEDS.end).filter(|&seed| is_harsh(seed)), harms);
    is_caught_among(seed.into_iter(), bug, harm);
}

fn is_caught_among(seeds: impl Iterator<Item = u64>, bug: Bug, symptom: &str) {
    is_caught_when_run(run, seeds, bug, symptom);
}

/// Some seed must show `symptom` with the bug, and pass without it.
pub(super) fn is_caught_when_run(
    run: fn(u64) -> Run,
    mut seeds: impl Iterator<Item = u64>,
    bug: Bug,
    symptom: &str,
) {
    let catches = |&seed: &u64| {
        bug.plant(|| run(seed)).violation.is_some_and(|violation| violation.contains(symptom))
    };
    let seed = seeds.find(catches).unwrap_or_else(|| panic!("no seed caught {bug:?}"));
    assert_eq!(run(seed).violation, None, "seed {seed} fails without the bug too");
    println!("seed {seed} catches {bug:?}");
}

#[test]
fn an_ack_before_the_majoritys_sync_is_caught() {
    is_caught(Bug::AckBeforeMajoritySync, "had synced it");
}

#[test]
fn an_answer_from_a_follower_or_deposed_leader_is_caught() {
    is_caught(Bug::HeadWithoutRound, "stale answer");
}

#[test]
fn a_missing_fence_is_caught() {
    is_caught(Bug::NoFence, "two owners");
}

#[test]
fn a_node_that_votes_from_its_own_disk_is_caught() {
    is_caught(Bug::VoteFromOwnDisk, "majority was dead");
}

#[test]
fn an_advance_before_the_local_sync_is_caught() {
    is_caught(Bug::AdvanceBeforeLocalSync, "ended for no good reason");
}

#[test]
fn a_checkpoint_that_is_trusted_unsynced_is_caught() {
    let seeds = (0..10 * SEEDS.end).filter(|&seed| fails_syncs(seed));
    is_caught_among(seeds, Bug::UnsyncedCheckpointTrusted, "ended for no good reason");
}

#[test]
fn an_inventory_that_leaves_out_a_log_is_caught() {
    is_caught(Bug::InventoryForgetsALog, "the inventory has a gap");
}

#[test]
fn a_claim_that_does_not_jump_is_caught() {
    is_caught(Bug::NoCounterJump, "labels two states");
}

#[test]
fn an_unconfirmed_read_is_caught() {
    is_caught(Bug::UnconfirmedRead, "not_fenced");
}

#[test]
fn checks_of_the_owner_break_no_promise_and_a_wrong_one_is_caught() {
    let run = |seed| run_with(seed, |rng| Plan { checks_owners: true, ..Plan::draw(rng) });
    (0..40).for_each(|seed| assert_eq!(run(seed).violation, None, "seed {seed}"));
    is_caught_when_run(run, SEEDS, Bug::EarlierCheckCounts, "not_fenced");
    is_caught_when_run(run, SEEDS, Bug::CheckTakesAnyOwner, "not_fenced");
}

#[test]
fn an_accepted_replay_is_caught() {
    is_caught(Bug::ReplayedReplyAccepted, "not_fenced");
}

#[test]
fn a_report_that_settles_a_later_freeze_is_caught() {
    is_caught(Bug::ReportSettlesAnyFreeze, "is lost");
}

#[test]
fn a_move_without_a_freeze_is_caught() {
    is_caught(Bug::MoveWithoutFreeze, "is lost");
}

#[test]
fn a_claim_that_is_refused_outside_the_log_is_caught() {
    is_caught(Bug::ClaimRefusedOutsideLog, "could still succeed");
}

/// The usual seeds catch this about once in thousands, so these do little but change the voters
/// while one of them lags.
#[test]
fn a_head_that_ignores_the_rules_index_is_caught() {
    let draw = |rng: &mut SeededRng| Plan {
        cells: 1,
        voters: 5,
        between_calls: ms(10),
        between_reads: Some(ms(15)),
        peer_fault_rates: FaultRates::default(),
        host_fault_rates: FaultRates::default(),
        faults: vec![Fault::Node(NodeFault::Lag)],
        chores: vec![Chore::SetVoters],
        ..Plan::draw(rng)
    };
    let catches = |seed| {
        assert_eq!(run_with(seed, draw).violation, None, "seed {seed} fails without the bug");
        let run = Bug::HeadIgnoresRulesIndex.plant(|| run_with(seed, draw));
        run.violation.is_some_and(|violation| violation.contains("stale answer"))
    };
    println!("seed {} catches it", first_seed(SEEDS, catches).expect("some seed catches it"));
}

#[test]
fn a_refusal_that_leaves_the_orders_number_free_is_caught() {
    is_caught(Bug::RefusalLeavesNumberFree, "was refused, and then carried out");
}

#[test]
fn a_signing_key_that_halts_a_cell_between_two_leaders_is_caught() {
    is_caught(Bug::NoLeaderCountsAsLostMajority, "though the roots did not want that");
}

#[test]
fn a_halt_order_that_a_host_can_keep_is_caught() {
    is_caught(Bug::RootHaltNeverExpires, "though the roots did not want that");
}

#[test]
fn a_delegation_that_holds_in_any_mesh_is_caught() {
    is_caught(Bug::DelegationHoldsInAnyMesh, "a signing key of another mesh");
}

#[test]
fn a_floor_that_never_closes_is_caught() {
    is_caught(Bug::FloorNeverCloses, "after its sender's floor");
}

#[test]
fn an_export_before_the_activation_is_caught() {
    is_caught_by_the_harsh_operator(Bug::ExportBeforeActivation, "live in two cells");
}

#[test]
fn an_import_before_the_activation_is_caught() {
    is_caught_by_the_harsh_operator(Bug::ImportBeforeActivation, "is in no cell");
}

#[test]
fn deleting_logs_before_the_activation_is_caught() {
    is_caught_by_the_harsh_operator(
        Bug::ForgetBeforeActivation,
        "cannot recover from honest disks",
    );
}

#[test]
fn a_recovery_node_that_ignores_a_late_log_is_caught() {
    is_caught(Bug::UnreadLogIsIgnored, "a log that no plan has read");
}

#[test]
fn a_plan_that_takes_retired_machines_at_their_word_is_caught() {
    is_caught_by_the_harsh_operator(Bug::PlanTrustsAnyMachine, "stale answer");
}

#[test]
fn a_plan_that_hides_an_absent_spare_is_caught() {
    is_caught_by_the_harsh_operator(Bug::PlanHidesSilentSeat, "stale answer");
}

#[test]
fn a_plan_that_ranks_only_the_voters_logs_is_caught() {
    is_caught_by_the_harsh_operator(Bug::OnlyVotersLogsRanked, "stale answer");
}

#[test]
fn a_plan_that_ignores_marks_is_caught() {
    is_caught_by_the_harsh_operator(Bug::MarksAreIgnored, "stale answer");
}

#[test]
fn a_second_successor_that_only_a_workstation_could_rule_out_is_caught() {
    is_caught_by_the_harsh_operator(Bug::OnlyWorkstationsKeepRecords, "stale answer");
}

#[test]
fn floors_that_follow_the_opening_are_caught() {
    is_caught_by_the_harsh_operator(Bug::FloorsFollowOpening, "though it was shut out beforehand");
}

#[test]
fn a_revocation_that_only_a_directory_holds_is_caught() {
    is_caught_by_the_harsh_operator(Bug::LocalFileCountsAsRecorded, "came after its floor");
}

impl World {
    /// With [`Bug::VoteFromOwnDisk`], restarts the machine's last member on its log.
    pub fn resume_if_planted(&mut self, place: Place) -> bool {
        let charter = self.cells[place.cell].charter().clone();
        let last = self.nodes.iter().rfind(|node| node.place == place);
        let Some(old) = last.filter(|node| {
            node.identity == Some(charter.id()) && Bug::VoteFromOwnDisk.is_planted()
        }) else {
            return false;
        };
        let (Some(secret), Some(log)) = (old.secret.clone(), old.log.on_disk()) else {
            return false;
        };
        let (peer, number) = (old.peer, self.launch_number(place));
        let credentials = keys::node(
            &self.cells[place.cell].origin,
            place.machine,
            peer.security_version,
            number,
        );
        self.run_core(place, peer, Node::resume_from_disk(credentials, charter, secret, log));
        true
    }
}
