//! No name has two volumes, or boots empty after use.

mod model;
mod requests;

use crate::breaks;
use model::{BOOTS_EMPTY, FALSE_REFUSAL, NEVER_BOOTS, Names, RETIRED_KEY, TWO_VOLUMES};
use tallyguard_models::{Outcome, search};
use {Bug::*, Hazard::*};

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Hazard {
    OldTools,
    CopyLacksFirstCell,
    StolenKey,
    FullCell,
    Recovery,
    RecoveryLosesOrders,
    RepeatAfterRecovery,
    FirstCellLies,
    LaterCellLies,
    GivenUpCellRuns,
    /// No cell has nodes of 0.4 or 0.5, which create a name that ends like a tag as they do any other.
    OnlyNewNodes,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    // The design as it was first written.
    TagOfLineage,
    PlanDoesNotRestrict,
    SaltOnTheCellsWord,
    LoneDirectorySignsTags,
    // Parts of its rules.
    NobodyVouchesForALoneCell,
    OldestCellKeepsPlainNames,
    CellIgnoresTheTag,
    TakesTheOldEnter,
    RegisteredNamesAreNotEntered,
    SaltAwaitsOnlyItsOwnEnrolment,
    LaterCellStartsOpen,
    TagsDoNotWait,
    NoSalt,
    TakesASecondSalt,
    TagIsNotRecomputed,
    RepeatChoosesAgain,
    EntryOverwrites,
    EntryNamesTheLineage,
    EntrySkipsTheSignerFloor,
    RefusalIsFinal,
}

fn run(hazards: &'static [Hazard], bugs: &'static [Bug]) -> Outcome {
    println!("{hazards:?} {bugs:?}");
    search(Names::new(hazards, bugs), false)
}

const STALE: &[Hazard] = &[OldTools, CopyLacksFirstCell, StolenKey, FullCell];
const LOSSY: &[Hazard] = &[OldTools, Recovery, RecoveryLosesOrders, RepeatAfterRecovery];

#[test]
fn no_name_has_two_volumes_or_boots_empty_after_use() {
    run(STALE, &[]).expect(None);
    run(LOSSY, &[]).expect(None);
    run(&[FirstCellLies, CopyLacksFirstCell], &[]).expect(None);
    run(&[LaterCellLies, OldTools], &[]).expect(None);
    run(&[FirstCellLies, Recovery, RecoveryLosesOrders, RepeatAfterRecovery], &[]).expect(None);
    run(&[LaterCellLies, Recovery, RecoveryLosesOrders, RepeatAfterRecovery], &[]).expect(None);
}

#[test]
fn the_first_design_holds_until_a_cell_lies_or_a_recovery_loses_something() {
    let first = &[TagOfLineage, PlanDoesNotRestrict, SaltOnTheCellsWord, LoneDirectorySignsTags];
    run(STALE, first).expect(None);
    breaks(run(LOSSY, &[TagOfLineage]), BOOTS_EMPTY, "is sent an entry by --new");
    breaks(run(LOSSY, &[PlanDoesNotRestrict]), TWO_VOLUMES, "is recovered without its orders");
    breaks(
        run(&[LaterCellLies, OldTools], &[SaltOnTheCellsWord]),
        TWO_VOLUMES,
        "lies, and serves it",
    );
    breaks(run(&[FirstCellLies], &[LoneDirectorySignsTags]), TWO_VOLUMES, "lies, and serves it");
}

#[test]
fn each_rule_is_needed() {
    breaks(run(&[], &[NobodyVouchesForALoneCell]), TWO_VOLUMES, "is founded as the only cell");
    breaks(run(&[], &[OldestCellKeepsPlainNames]), TWO_VOLUMES, "is given up");
    breaks(run(STALE, &[CellIgnoresTheTag]), TWO_VOLUMES, "takes the stolen key's entry");
    breaks(run(&[OldTools], &[TakesTheOldEnter]), TWO_VOLUMES, "takes 0.4's Enter");
    let lossy = &[OldTools, Recovery, RecoveryLosesOrders];
    breaks(
        run(lossy, &[SaltAwaitsOnlyItsOwnEnrolment]),
        BOOTS_EMPTY,
        "is recovered without its orders",
    );
    breaks(run(&[], &[RegisteredNamesAreNotEntered]), NEVER_BOOTS, "is restricted");
    breaks(run(&[CopyLacksFirstCell], &[LaterCellStartsOpen]), TWO_VOLUMES, "is founded");
    breaks(run(&[OldTools], &[TagsDoNotWait]), TWO_VOLUMES, "gets a manifest from 0.4");
    breaks(run(&[OldTools], &[NoSalt]), TWO_VOLUMES, "gets a manifest from 0.4");
    breaks(run(&[], &[TakesASecondSalt]), NEVER_BOOTS, "takes salt");
    breaks(run(&[LaterCellLies], &[TagIsNotRecomputed]), TWO_VOLUMES, "lies, and serves it");
    breaks(run(&[], &[RepeatChoosesAgain]), TWO_VOLUMES, "the name is a stem");
    breaks(run(&[], &[EntryOverwrites]), BOOTS_EMPTY, "takes a held entry");
    breaks(run(STALE, &[EntrySkipsTheSignerFloor]), RETIRED_KEY, "retires the stolen key");
    breaks(run(&[FullCell], &[RefusalIsFinal]), FALSE_REFUSAL, "is given room");
}

#[test]
fn an_entry_need_name_the_identity_only_if_the_tag_does_not() {
    run(&[Recovery], &[TagOfLineage]).expect(None);
    let neither = run(&[Recovery], &[TagOfLineage, EntryNamesTheLineage]);
    breaks(neither, BOOTS_EMPTY, "is recovered without the record");
    run(&[Recovery, RepeatAfterRecovery], &[EntryNamesTheLineage]).expect(None);
}

#[test]
fn a_given_up_cell_that_runs_on_creates_no_tagged_name() {
    run(&[OldTools, GivenUpCellRuns, OnlyNewNodes], &[]).expect(None);
    breaks(run(&[OldTools, GivenUpCellRuns], &[]), TWO_VOLUMES, "is given up");
}

#[test]
fn limits_that_remain() {
    breaks(run(&[OldTools, FirstCellLies], &[]), TWO_VOLUMES, "lies, and serves it");
}

#[test]
#[ignore = "a larger search"]
fn nor_do_all_hazards_at_once_break_a_name() {
    let all = &[
        OldTools,
        CopyLacksFirstCell,
        StolenKey,
        FullCell,
        Recovery,
        RecoveryLosesOrders,
        RepeatAfterRecovery,
    ];
    run(all, &[]).expect(None);
}
