//! The mesh's head never needs a piece that no honest store has.

mod model;

use model::{Copies, LOST};
use tallyguard_models::{Outcome, breaks, search};
use {Bug::*, Hazard::*};

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Hazard {
    /// The first owner goes on to version 2.
    Compaction,
    /// A second owner may claim at any moment.
    Successor,
    /// A store that is no home may delete its whole copy.
    Leaving,
    /// A hostile zone may return and mend, and any zone may be next.
    ZoneAfterZone,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    AdvanceOnOneReceipt,
    TwoReceiptsFromOneZone,
    HostCanForgeReceipts,
    SuccessorObeysOneCopyManifest,
    ReceiptBeforeSync,
    ReceiptWithoutSegment,
    MendWithoutHashCheck,
    InstancesShareAFile,
    StoreTrustsItsOwnNewestState,
    DeleteAllThatHeadDoesNotNeed,
    DeleteIgnoresTheMark,
    LeaveWithoutHomesReceipts,
    LeaveWithDataPastHead,
    /// No mistake in code, but a promise that would be too strong.
    HealedWhileLostReceiptIsInFlight,
}

const EVERYTHING: &[Hazard] = &[Compaction, Successor, Leaving, ZoneAfterZone];
const UNCOMPACTED: &[Hazard] = &[Successor, Leaving, ZoneAfterZone];
const SMALL_WORLDS: [&[Hazard]; 4] =
    [&[], UNCOMPACTED, &[Compaction, Successor], &[Compaction, Leaving]];

/// Each with a small world that shows it, and a step that the loss must take.
const BUGS: [(Bug, &[Hazard], &str); 14] = [
    (AdvanceOnOneReceipt, &[], "turns hostile"),
    (TwoReceiptsFromOneZone, &[], "turns hostile"),
    (HostCanForgeReceipts, &[], "turns hostile"),
    (SuccessorObeysOneCopyManifest, UNCOMPACTED, "a successor claims"),
    (ReceiptBeforeSync, &[], "all power fails"),
    (ReceiptWithoutSegment, &[Compaction, Successor], "the mesh advances to"),
    (MendWithoutHashCheck, &[], "believes that it has"),
    (InstancesShareAFile, UNCOMPACTED, "a successor claims"),
    (StoreTrustsItsOwnNewestState, &[Compaction, Successor], "deletes under its own version"),
    (DeleteAllThatHeadDoesNotNeed, &[], "deletes under record"),
    (DeleteIgnoresTheMark, &[Compaction, Leaving], "deletes under record"),
    (LeaveWithoutHomesReceipts, &[Compaction, Leaving], "leaves under record"),
    (LeaveWithDataPastHead, UNCOMPACTED, "leaves under record"),
    (HealedWhileLostReceiptIsInFlight, UNCOMPACTED, "counts as healed"),
];

fn run(hazards: &'static [Hazard], bug: Option<Bug>) -> Outcome {
    println!("{hazards:?} {bug:?}");
    search(Copies::new(hazards, bug), false)
}

#[test]
fn some_store_always_has_a_whole_copy() {
    SMALL_WORLDS.into_iter().for_each(|world| run(world, None).expect(None));
}

#[test]
fn each_rule_is_needed() {
    for (bug, world, cause) in BUGS {
        assert!(SMALL_WORLDS.contains(&world), "that world must be safe without the bug");
        breaks(run(world, Some(bug)), LOST, cause);
    }
}

#[test]
#[ignore = "a larger search"]
fn so_it_has_with_every_hazard_at_once() {
    run(EVERYTHING, None).expect(None);
}

#[test]
#[ignore = "a larger search"]
fn and_each_rule_is_needed_there_too() {
    BUGS.into_iter().for_each(|(bug, _, cause)| breaks(run(EVERYTHING, Some(bug)), LOST, cause));
}
