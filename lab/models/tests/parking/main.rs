//! A stopping node that ends its log, or parks and resumes as the same member.

mod batons;
mod ends;
mod hand_over;
mod homes;
mod raft;
mod release;
mod rounds;

use batons::{Budget, Protocol, World};
use ends::{Ends, LOST_ACK};
use hand_over::{HandOver, Host, LOST_BATON, USED_TWICE};
use homes::{ACKED_ASTRAY, ACKED_BESIDE_AN_OLD_LOG, COPY_PASSES, Homes};
use raft::{LOST_ENTRY, Raft, TWO_LEADERS};
use release::{LEAK, Release};
use rounds::{LOST_WRITE, STALE_READ, Volume};
use std::cell::Cell;
use tallyguard_models::{Outcome, STUCK, search};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Bug {
    TrustsItsDisk,
    BatonHasNoHash,
    BatonHasNoTerm,
    BatonHasNoVote,
    VotesByItsSyncedLog,
    AckLeavesWithTheBallots,
    VotesBeforeItNotes,
    ParkedLaunchConfirmsReads,
    RetriesAtAnotherKeeper,
    KeeperTakesReplays,
    KeeperReleasesTwice,
    PassKeepsACopy,
    VotesBeforeCatchingUp,
    CatchesUpBeforeRaft,
    ReusesRoundNumbers,
    NoBatons,
    NoRollCall,
    RollCallHasNoNonce,
    RollCallCountsOldVoters,
    FounderAnswersBlankWithTheSecret,
    AnswersFromItsReplayedLog,
    AnyAttestedKeeperWillDo,
    PlanCountsSeats,
    EndNamesNoLog,
    EndedNodeGoesOn,
    FallsBackOnItsEnd,
    KeeperKeepsTheBaton,
    KeeperKeepsTheEnd,
    KeeperForgetsTheHop,
    EmptyKeeperIsProof,
    SignersVouchForTheNodeAlone,
    NodeIsKilledBeforeItsKeeper,
    AsksASilentKeeperAgain,
    UnusedBatonIsDropped,
    ForgetErasesLaterBatons,
    UsedBatonIsGivenBack,
    AnyLinkGivesBack,
    KeeperTrustsAFailedSend,
    ResumesOnAnyCopy,
    MissingHomePasses,
    LeftDirectoryKeepsItsHome,
    InheritedLogIsNotLeft,
    ParksBetweenDisks,
    AdoptsBesideTheOldLog,
    AcksUntilItHasFollowed,
    AnyMoveEndsTheWait,
    OldDirectorysSyncCounts,
    RecoveryTakesAnyCopy,
    ClaimsBeforeItsCheckpoint,
}

thread_local!(static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) });

pub fn is(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// Checks progress too if a member may be lost.
fn cell<P: Protocol>(parks: u8, passes: u8, losses: u8) -> Outcome {
    search(World::<P>::new(Budget { parks, passes, losses }), losses > 0)
}

fn catches(scenario: fn() -> Outcome, failure: &str, bugs: &[Bug]) {
    for &bug in bugs {
        println!("{bug:?}");
        PLANTED.set(Some(bug));
        scenario().expect(Some(failure));
    }
    PLANTED.set(None);
}

#[test]
fn no_recovery_forks_or_rolls_back_a_cell_whose_members_end_or_park() {
    use Bug::*;
    let scenario = || search(Ends::new(1), false);
    scenario().expect(None);
    catches(
        scenario,
        LOST_ACK,
        &[
            PlanCountsSeats,
            EndNamesNoLog,
            EndedNodeGoesOn,
            FallsBackOnItsEnd,
            KeeperKeepsTheBaton,
            KeeperKeepsTheEnd,
            KeeperForgetsTheHop,
            EmptyKeeperIsProof,
            SignersVouchForTheNodeAlone,
            NodeIsKilledBeforeItsKeeper,
        ],
    );
}

#[test]
fn a_resumed_member_has_forgotten_no_term_vote_or_entry() {
    use Bug::*;
    let scenario = || cell::<Raft<2>>(1, 1, 0);
    scenario().expect(None);
    catches(scenario, LOST_ENTRY, &[TrustsItsDisk, VotesByItsSyncedLog, AckLeavesWithTheBallots]);
    catches(
        scenario,
        TWO_LEADERS,
        &[RetriesAtAnotherKeeper, KeeperTakesReplays, KeeperReleasesTwice, PassKeepsACopy],
    );
    catches(scenario, TWO_LEADERS, &[BatonHasNoTerm, BatonHasNoVote]);
}

#[test]
fn no_pause_late_message_or_stop_loses_a_baton() {
    use Bug::*;
    let scenario = || search(HandOver::new(Host::Honest), false);
    scenario().expect(None);
    catches(
        scenario,
        LOST_BATON,
        &[AsksASilentKeeperAgain, UnusedBatonIsDropped, ForgetErasesLaterBatons],
    );
}

#[test]
fn no_host_gets_a_baton_used_twice_by_having_it_given_back() {
    use Bug::*;
    let scenario = || search(HandOver::new(Host::Hostile), false);
    scenario().expect(None);
    catches(
        scenario,
        USED_TWICE,
        &[UsedBatonIsGivenBack, AnyLinkGivesBack, KeeperTrustsAFailedSend],
    );
}

#[test]
fn a_member_acks_only_where_its_path_leads_and_beside_no_old_log() {
    use Bug::*;
    let scenario = || search(Homes::new(), false);
    scenario().expect(None);
    catches(
        scenario,
        ACKED_BESIDE_AN_OLD_LOG,
        &[
            ResumesOnAnyCopy,
            MissingHomePasses,
            LeftDirectoryKeepsItsHome,
            InheritedLogIsNotLeft,
            ParksBetweenDisks,
            AdoptsBesideTheOldLog,
        ],
    );
    catches(
        scenario,
        ACKED_ASTRAY,
        &[AcksUntilItHasFollowed, AnyMoveEndsTheWait, OldDirectorysSyncCounts],
    );
    catches(scenario, COPY_PASSES, &[RecoveryTakesAnyCopy, ClaimsBeforeItsCheckpoint]);
}

#[test]
fn a_retired_key_never_gets_a_baton() {
    use Bug::*;
    let scenario = || search(Release::default(), false);
    scenario().expect(None);
    catches(scenario, LEAK, &[NoRollCall, RollCallHasNoNonce, RollCallCountsOldVoters]);
    catches(scenario, LEAK, &[AnswersFromItsReplayedLog, AnyAttestedKeeperWillDo]);
    catches(scenario, LEAK, &[FounderAnswersBlankWithTheSecret]);
}

#[test]
#[ignore = "ten million states"]
fn rounds_lose_no_write_and_confirm_no_stale_read() {
    use Bug::*;
    let scenario = || cell::<Volume<2>>(1, 0, 0);
    scenario().expect(None);
    catches(
        scenario,
        LOST_WRITE,
        &[TrustsItsDisk, BatonHasNoHash, VotesBeforeItNotes, ReusesRoundNumbers],
    );
    catches(scenario, STALE_READ, &[ParkedLaunchConfirmsReads, VotesBeforeCatchingUp]);
}

#[test]
#[ignore = "five million states"]
fn a_boot_always_remains_possible() {
    let scenario = || cell::<Volume<1>>(3, 1, 1);
    scenario().expect(None);
    catches(scenario, STUCK, &[Bug::CatchesUpBeforeRaft, Bug::NoBatons]);
}

#[test]
#[ignore = "several GiB of states"]
fn more_parkings_break_nothing() {
    search(Ends::new(2), false).expect(None);
    cell::<Raft<2>>(3, 0, 0).expect(None);
    cell::<Volume<2>>(3, 0, 0).expect(None);
}
