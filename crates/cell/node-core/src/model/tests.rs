//! The scenarios, and the planted bugs that they must catch.

use super::promises::Broken;
use super::scenario::Call::{Claim, Destroy, Fence, Head, Read, Write};
use super::scenario::Event::{
    self, Floor, ImportFrom, KeepProgram, LeaveJoint, MoveFrom, Revoke, Swap,
};
use super::scenario::Scenario;
use super::search::search;
use tallyguard_protocol::planted::Bug;

/// Makes a function that builds each scenario, and a test that searches it.
macro_rules! scenarios {
    (#[$attribute:meta] mod $tests:ident; $($name:ident = $scenario:expr;)*) => {
        $(fn $name() -> Scenario {
            $scenario
        })*

        mod $tests {$(
            #[test]
            #[$attribute]
            fn $name() {
                println!("{} states", super::search(super::$name()).unwrap());
            }
        )*}
    };
}

macro_rules! planted {
    ($($name:ident: $bug:ident in $scenario:ident is $broken:ident;)*) => {$(
        #[test]
        #[cfg_attr(not(debug_assertions), ignore = "planted bugs need debug assertions")]
        fn $name() {
            let found = Bug::$bug.plant(|| search($scenario()));
            assert!(found.as_ref().is_err_and(|it| it.broken == Broken::$broken), "{found:?}");
        }
    )*};
}

/// The learner takes node 0's place.
const NEW_VOTERS: Event = Swap(&[1, 2, 3]);
const MOVE: &[Event] = &[MoveFrom(0), ImportFrom(0)];
/// The second cell may hear of the revocation late, and must take the volume only after that.
const REVOKE_AND_MOVE: &[Event] =
    &[Revoke(0), MoveFrom(0), ImportFrom(0), Revoke(1), ImportFrom(0)];
const MOVE_AND_BACK: &[Event] = &[MoveFrom(0), ImportFrom(0), MoveFrom(1), ImportFrom(1)];

fn three() -> Scenario {
    Scenario::cell(3, 0)
}

/// Three voters, and an owner with one write on its way to node 0.
fn writing() -> Scenario {
    three().instance(&[(Write(1), 0)])
}

/// An idle owner, and a second instance that claims and then writes.
fn succeeding() -> Scenario {
    three().instance(&[]).instance(&[(Claim, 1), (Write(1), 1)])
}

fn learner() -> Scenario {
    Scenario::cell(3, 1)
}

/// A whole change of voters, and a write on its way to node 2.
fn swapping() -> Scenario {
    learner().script(&[NEW_VOTERS, LeaveJoint]).instance(&[(Write(1), 2)])
}

scenarios! {
    #[cfg(test)]
    mod small;
    claim = writing().instance(&[(Claim, 1)]);
    boot = writing().instance(&[(Head, 1), (Claim, 1)]);
    new_owner = three().instance(&[(Read, 0)]).instance(&[(Claim, 1), (Write(1), 1), (Write(2), 1)]);
    new_owner_and_sweep = succeeding().sweeps(1);
    new_owner_and_move = succeeding().and_cell(1, 0).script(&[MoveFrom(0)]);
    hedged_claim = writing().instance(&[(Claim, 0), (Claim, 1)]);
    hedged_write = three().instance(&[(Write(1), 0), (Write(1), 2)]).instance(&[(Claim, 1)]);
    repeated_submission = claim().repeats(1);
    fence = writing().instance(&[(Fence, 1), (Head, 1)]);
    owner_destroys = three().instance(&[(Write(1), 0), (Destroy, 1)]);
    operator_destroys = three().instance(&[(Write(1), 0), (Read, 0)]).script(&[Event::Destroy]);
    two_freezes = writing().instance(&[(Claim, 0)]).script(&[KeepProgram]);
    sweeps = boot().sweeps(2);
    floor = three().instance(&[(Write(1), 0), (Read, 0)]).script(&[Floor]);
    revoked = boot().script(&[Revoke(0)]).in_turn();
    revoked_and_moved = three().and_cell(1, 0).instance(&[(Write(1), 3)]).script(REVOKE_AND_MOVE);
    swap = swapping();
    swap_then_head = swapping().instance(&[(Head, 1)]).in_turn();
    moved = three().and_cell(1, 0).instance(&[(Write(1), 0), (Write(2), 3)]).script(MOVE);
    moved_to_three = Scenario::cell(1, 0).and_cell(3, 0).instance(&[(Write(1), 1)]).script(MOVE);
    busy_claim = claim().busy();
    busy_floor = three().instance(&[(Write(1), 0)]).script(&[Floor]).busy();
    moved_and_back = writing().and_cell(1, 0).script(MOVE_AND_BACK);
}

scenarios! {
    #[ignore = "each takes minutes in a release build"]
    mod large;
    five_voters_claim = Scenario::cell(5, 0).instance(&[(Write(1), 0)]).instance(&[(Claim, 1)]);
    two_claimants = writing().instance(&[(Claim, 1)]).instance(&[(Claim, 2)]);
    two_writes_and_boot = three().instance(&[(Write(1), 0), (Write(2), 2)]).instance(&[(Head, 1), (Claim, 1)]);
    write_read_and_boot = three().instance(&[(Write(1), 0), (Read, 2)]).instance(&[(Head, 1), (Claim, 1)]);
    takeover = writing().instance(&[(Fence, 1), (Head, 1), (Claim, 1), (Write(1), 2)]);
    two_heads_and_sweeps = writing().instance(&[(Head, 1)]).instance(&[(Head, 2)]).sweeps(3);
    floor_and_boot = boot().script(&[Floor]);
    revoked_and_boot = boot().script(&[Revoke(0)]);
    revoked_and_read = three().instance(&[(Write(1), 0), (Read, 1)]).script(&[Revoke(0)]);
    revoked_and_both_cells = three().and_cell(1, 0).instance(&[(Write(1), 0), (Write(2), 3)]).script(REVOKE_AND_MOVE).in_turn();
    floor_and_move = writing().and_cell(1, 0).script(&[Floor, MoveFrom(0)]).sweeps(1);
    swap_and_head = swapping().instance(&[(Head, 1)]);
    swap_then_claim = swapping().instance(&[(Claim, 1)]).in_turn();
    read_and_destroy_in_swap = learner().instance(&[(Read, 0)]).script(&[NEW_VOTERS, Event::Destroy]);
    read_and_destroy_after_swap = learner().instance(&[(Read, 1)]).script(&[NEW_VOTERS, LeaveJoint, Event::Destroy]);
    floor_after_swap = learner().instance(&[(Write(1), 2)]).script(&[NEW_VOTERS, LeaveJoint, Floor]);
    read_and_floor_in_swap = learner().instance(&[(Read, 0)]).script(&[NEW_VOTERS, Floor]);
    swap_in_freeze = learner().instance(&[(Write(1), 0)]).script(&[KeepProgram, NEW_VOTERS, LeaveJoint]);
    move_and_claim = claim().and_cell(1, 0).script(&[MoveFrom(0), ImportFrom(0), ImportFrom(0)]);
    move_between_threes = three().and_cell(3, 0).instance(&[(Write(1), 0), (Write(2), 3)]).script(MOVE);
    busy_boot = boot().busy();
    busy_two_freezes = two_freezes().busy();
    busy_read_and_floor = floor().busy();
    busy_move = moved().busy();
    back_with_sweeps = three().and_cell(1, 0).instance(&[(Write(1), 0), (Write(2), 1)]).script(MOVE_AND_BACK).sweeps(1);
}

planted! {
    old_reports_settle: ReportSettlesAnyFreeze in two_freezes is LostWrite;
    move_without_freeze: MoveWithoutFreeze in moved is LostWrite;
    claim_refused_outside_log: ClaimRefusedOutsideLog in hedged_claim is FalseRefusal;
    head_ignores_rules_index: HeadIgnoresRulesIndex in swap_then_head is StaleHead;
    floor_never_closes: FloorNeverCloses in floor is RetiredWriteLanded;
    revocation_never_closes: FloorNeverCloses in revoked is RetiredWriteLanded;
    recovery_ignores_later_ballot: RecoveryIgnoresLaterBallot in new_owner is LostDespiteHonestHolder;
    recovery_drops_a_claims_guards: RecoveryDropsGuards in new_owner is GuardsLost;
    recovery_drops_an_imports_guards: RecoveryDropsGuards in moved_to_three is GuardsLost;
    ack_by_an_old_state: AckByAnOldState in busy_floor is LostWrite;
    head_without_round: HeadWithoutRound in boot is StaleHead;
    read_without_round: HeadWithoutRound in new_owner is ServedWhenShutOut;
    no_counter_jump: NoCounterJump in claim is CounterFellOrReused;
}
