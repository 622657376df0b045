//! No volume is stranded, revived or captured.

mod model;

use crate::breaks;
use model::{CAPTURED, CUT_OFF, REVIVED, Retiring};
use tallyguard_models::{Outcome, STUCK, search};
use {Bug::*, Hazard::*};

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Hazard {
    BornElsewhere,
    /// Their moves heed neither a cordon nor a retirement.
    OldTools,
    OldToolsPoll,
    Unrestricted,
    LateCell,
    HigherFloor,
    RetiredKey,
    Recovery,
    Liar,
    // Each of these two is a way out of any trouble, so progress is also searched without them.
    Destruction,
    LostRecord,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    // The design as it was first written, or as it could be read.
    LeavingIsNoFloor,
    CopyTakesRetirementForLoss,
    LeaverRefusesOnlyEntries,
    RepeatCountsAsANewMove,
    OnlyDrainedVolumesAreSigned,
    // Parts of its rules.
    CordonRefusesImports,
    DrainIgnoresFloors,
    OthersAreNotTold,
    OthersStillSendToIt,
    LeaverTakesEntries,
    DoesNotWaitForOpenMoves,
    NothingIsSaved,
    NoTombstoneIsSaved,
    ToolsAlwaysPoll,
    ProgramAsksAnyCell,
    IsGivenUpAtOnce,
    ProgramsAreNotRestarted,
    // Harmless, since signing a volume again waits for its arrival.
    AsksForMovesFirst,
}

fn run_with(moves: u8, hazards: &'static [Hazard], bugs: &'static [Bug]) -> Outcome {
    println!("{hazards:?} {bugs:?}");
    search(Retiring::new(hazards, bugs, moves), true)
}

fn run(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Outcome {
    run_with(3, hazards, bugs)
}

/// With few `moves`, no passing move rescues the volume and cuts its program off instead.
#[track_caller]
fn strands(moves: u8, hazards: &'static [Hazard], bugs: &'static [Bug], cause: &str) {
    run_with(moves, hazards, &[]).expect(None);
    breaks(run_with(moves, hazards, bugs), STUCK, cause);
}

const WORLDS: [&[Hazard]; 7] = [
    &[OldTools, Unrestricted, LateCell, RetiredKey, Recovery],
    &[OldTools, BornElsewhere, LateCell, RetiredKey, Recovery],
    &[OldTools, Unrestricted, Liar, RetiredKey, Recovery, LostRecord, Destruction],
    &[OldTools, BornElsewhere, Liar, RetiredKey, Recovery, LostRecord, Destruction],
    &[OldTools, Destruction],
    &[OldTools, BornElsewhere, Destruction],
    &[OldTools, HigherFloor],
];

#[test]
fn no_volume_is_stranded_revived_or_captured() {
    WORLDS.into_iter().for_each(|world| run(world, &[]).expect(None));
    run(&[], &[AsksForMovesFirst]).expect(None);
}

#[test]
fn the_first_design_strands_and_revives_volumes() {
    strands(1, &[OldTools, LateCell], &[LeavingIsNoFloor], "is founded");
    let recovery = "is recovered without its last order";
    strands(1, &[OldTools, Recovery, HigherFloor], &[LeavingIsNoFloor], recovery);
    let poll = "is found by a copy that lacks the saved rows";
    breaks(run(&[Liar, Destruction], &[CopyTakesRetirementForLoss]), REVIVED, poll);
    strands(0, &[Unrestricted], &[LeaverRefusesOnlyEntries], "creates it at a first boot");
    strands(2, &[RetiredKey], &[RepeatCountsAsANewMove], "the signing key is retired");
    breaks(run(&[BornElsewhere], &[OnlyDrainedVolumesAreSigned]), CUT_OFF, "0 is given up");
}

#[test]
fn each_rule_is_needed() {
    strands(1, &[BornElsewhere], &[CordonRefusesImports], "is cordoned");
    breaks(run(&[HigherFloor], &[DrainIgnoresFloors]), CUT_OFF, "is drained to");
    strands(1, &[BornElsewhere], &[OthersAreNotTold], "obeys a held move to");
    strands(1, &[BornElsewhere, OldTools], &[OthersStillSendToIt], "obeys a held move to");
    strands(0, &[], &[LeaverTakesEntries], "takes a held entry");
    strands(1, &[BornElsewhere], &[DoesNotWaitForOpenMoves], "obeys a held move to");
    breaks(run(&[Liar, Destruction], &[NothingIsSaved]), REVIVED, "is found by a poll");
    breaks(run(&[Liar, Destruction], &[NoTombstoneIsSaved]), REVIVED, "is found by a poll");
    breaks(run(&[Liar], &[ToolsAlwaysPoll]), CAPTURED, "is found by a poll");
    breaks(run(&[Liar], &[ProgramAsksAnyCell]), CAPTURED, "the program asks another cell");
    breaks(run(&[], &[IsGivenUpAtOnce]), CUT_OFF, "0 is given up");
    breaks(run(&[], &[ProgramsAreNotRestarted]), CUT_OFF, "is named by a new manifest");
}

#[test]
fn limits_that_remain() {
    breaks(run(&[Liar, OldToolsPoll], &[]), CAPTURED, "is found by 0.4's poll");
}

#[test]
#[ignore = "a larger search"]
fn nor_do_more_moves_harm_a_volume() {
    WORLDS.into_iter().for_each(|world| run_with(6, world, &[]).expect(None));
}
