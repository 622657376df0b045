//! A revocation that exits 0 binds every cell, even one that is being founded.

mod model;

use crate::breaks;
use model::{DROPPED, INVENTED, Revoking, UNBOUND};
use tallyguard_models::{Outcome, search};
use {Bug::*, Hazard::*};

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Hazard {
    TwoFoundings,
    OldTools,
    /// Release 0.4's tools give moves, and install no cell.
    OldMoves,
    /// The first cells come from release 0.4, and any cell may stay without a tag.
    Upgrade,
    Loss,
    Recovery,
    Liar,
    // Nothing can mend these.
    UnmergedRecovery,
    OnlyALiarVouches,
    NobodyLeftKnows,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    // The design as it was first written, with what it keeps of the tools.
    TagDoesNotWaitForRecords,
    TagIgnoresTheDirectory,
    MoveNeedsNoTag,
    OnlyEldersPassOn,
    UntaggedCellsSuffice,
    RereadsTheDirectory,
    InstallBelievesOneCell,
    // Parts of its rules.
    CellsPassFloorsOn,
    RefusalCountsAsDone,
    FileFollowsTheReceipt,
    WithdrawalRemovesTheFile,
    PlanIgnoresTheFiles,
    ReconcileBelievesOneCell,
    SilenceExcusesACell,
    RecordsAreNotRead,
    RecordsAreReadFirst,
    NothingIsPassedOn,
    RecordHasAnyNumber,
    LimitedKeyWritesRecords,
    HostsFloorsAreMerged,
    HostsGoneFileIsMerged,
    TrustedMergeDropsFloors,
    LateEnrolmentVouches,
    UntaggedMoveAsksOnlyItsSender,
    UntaggedMoveIgnoresTheDirectory,
    RecordMayPrecedeTheNote,
}

fn run(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Outcome {
    println!("{hazards:?} {bugs:?}");
    search(Revoking::new(hazards, bugs), false)
}

const MOVED: &str = "has no tag, and gets a volume from directory";
const BOTH: &[Hazard] = &[TwoFoundings, Loss];

#[test]
fn a_revocation_that_exits_0_binds_every_cell() {
    run(&[Loss, Recovery], &[]).expect(None);
    run(&[Loss, Recovery, Liar], &[]).expect(None);
    run(&[OldTools, Recovery], &[]).expect(None);
    run(BOTH, &[]).expect(None);
}

#[test]
fn so_it_does_while_an_upgraded_mesh_moves_volumes_to_cells_with_no_tag() {
    run(&[Upgrade, Loss, Recovery], &[]).expect(None);
    breaks(run(BOTH, &[LateEnrolmentVouches]), UNBOUND, "is enrolled");
    breaks(run(&[Upgrade, Loss], &[UntaggedMoveAsksOnlyItsSender]), UNBOUND, MOVED);
}

#[test]
fn so_it_does_whichever_tools_give_the_moves() {
    run(&[OldMoves, Loss], &[]).expect(None);
    let early = "imports a volume before its tag";
    breaks(run(&[OldMoves, Loss], &[RecordMayPrecedeTheNote]), UNBOUND, early);
}

#[test]
fn the_first_design_lets_a_revocation_miss_a_new_cell() {
    breaks(run(&[], &[TagDoesNotWaitForRecords]), UNBOUND, "is tagged");
    breaks(run(&[], &[RereadsTheDirectory]), UNBOUND, "takes its record of");
    breaks(run(&[Loss], &[MoveNeedsNoTag]), UNBOUND, "imports a volume before its tag");
    breaks(run(BOTH, &[TagIgnoresTheDirectory]), UNBOUND, "is lost and given up");
    breaks(run(BOTH, &[UntaggedCellsSuffice]), UNBOUND, "is lost and given up");
    breaks(run(&[Liar], &[InstallBelievesOneCell]), INVENTED, "is sent its record of");
}

#[test]
fn each_rule_is_needed() {
    let reconciled = "is reconciled with an invention from directory";
    let recovered = "is recovered from old logs";
    breaks(run(&[Liar], &[CellsPassFloorsOn]), INVENTED, "passes its floors on to");
    breaks(run(&[], &[RefusalCountsAsDone]), UNBOUND, "refuses it, as from a retired key");
    breaks(run(&[Recovery], &[FileFollowsTheReceipt]), DROPPED, recovered);
    breaks(run(&[Recovery], &[WithdrawalRemovesTheFile]), DROPPED, recovered);
    breaks(run(&[Recovery], &[PlanIgnoresTheFiles]), DROPPED, recovered);
    breaks(run(&[Liar], &[ReconcileBelievesOneCell]), INVENTED, reconciled);
    let passed_over = "the revocation passes over a cell, for the set";
    breaks(run(&[], &[SilenceExcusesACell]), UNBOUND, passed_over);
    breaks(run(&[], &[RecordsAreNotRead]), UNBOUND, "is tagged");
    breaks(run(&[], &[RecordsAreReadFirst]), UNBOUND, "is tagged");
    breaks(run(&[], &[NothingIsPassedOn]), UNBOUND, "is tagged");
    breaks(run(&[], &[RecordHasAnyNumber]), UNBOUND, "is tagged");
    breaks(run(&[], &[LimitedKeyWritesRecords]), UNBOUND, "is sent a limited key's record of");
    breaks(run(&[], &[HostsFloorsAreMerged]), INVENTED, reconciled);
    breaks(run(&[], &[HostsGoneFileIsMerged]), UNBOUND, "has a gone- file merged from a host into");
    breaks(run(BOTH, &[TrustedMergeDropsFloors]), UNBOUND, "a trusted merge into directory");
}

#[test]
fn limits_that_remain() {
    let unmerged = "is recovered from old logs by an unmerged copy";
    breaks(run(&[Recovery, UnmergedRecovery], &[]), UNBOUND, unmerged);
    breaks(run(&[TwoFoundings, Liar, OnlyALiarVouches], &[]), UNBOUND, "shows no further cell");
    breaks(run(&[TwoFoundings, Loss, NobodyLeftKnows], &[]), UNBOUND, "is lost and given up");
    breaks(run(&[OldTools, Loss], &[]), UNBOUND, "imports a volume before its tag");
}

#[test]
#[ignore = "a larger search"]
fn nor_does_it_miss_one_when_two_foundings_meet_more_hazards() {
    run(&[TwoFoundings, Loss, Recovery], &[]).expect(None);
    run(&[TwoFoundings, Loss, Recovery, Liar], &[]).expect(None);
    run(&[TwoFoundings, OldTools, Recovery], &[]).expect(None);
    run(&[TwoFoundings, OldMoves, Loss], &[]).expect(None);
}

#[test]
#[ignore = "a larger search"]
fn nor_when_an_upgrade_does() {
    run(&[Upgrade, TwoFoundings, Loss], &[]).expect(None);
    breaks(run(&[Upgrade, TwoFoundings, Loss], &[UntaggedMoveIgnoresTheDirectory]), UNBOUND, MOVED);
    run(&[Upgrade, Loss, Recovery, Liar], &[]).expect(None);
    run(&[Upgrade, OldTools, Recovery], &[]).expect(None);
}

#[test]
#[ignore = "1.6 million states"]
fn seniority_lets_it_miss_one_of_two_cells_that_are_founded_together() {
    breaks(run(BOTH, &[OnlyEldersPassOn]), UNBOUND, "is sent, by seniority, its record of");
}
