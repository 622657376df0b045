//! Every course of a recovery that is cut off after its successor was sent, through the real rules.
//!
//! One write was acked. For the first plan, and in each later run, each seat offers its true log, an
//! old copy, a cut one or none, or is silent, or is named. Any number of runs may stop before one
//! goes on from the successor, or plans from the old logs.

mod late_disks;

use super::{Disk, PLAIN, Ruin};
use std::collections::BTreeSet;
use tallyguard_protocol::founding::LaterIdentity;
use tallyguard_recovery_rules::{
    CellDirectory, PlanOptions, Proposal, SeatOffer, Setback, SuccessorVerdict,
};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Shown {
    TrueLog,
    OldCopy,
    CutLog,
    NoLog,
    Silence,
    Named,
}
use Shown::*;

/// A part of the rule that is taken away, to show that the model needs it.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Omission {
    Objections,
    WaitingForSeats,
    SentPlans,
}

/// What one run of `recover` finds.
struct Sitting {
    shown: [Shown; 3],
    offers: Vec<SeatOffer>,
    options: PlanOptions,
    plan: Option<Proposal>,
    has_the_write: bool,
}

fn sitting(ruin: &Ruin, acked_by: [bool; 3], shown: [Shown; 3]) -> Sitting {
    let offer =
        |seat: u16| {
            let at = usize::from(seat);
            let writes = match shown[at] {
                Silence | Named => return None,
                NoLog => return Some(ruin.offer_no_log(at, None)),
                TrueLog if acked_by[at] => acked_by.map(|has_it| 1 + u64::from(has_it)),
                _ => [1; 3],
            };
            Some(ruin.offer(
                seat,
                Disk { writes: Some(writes), is_damaged: shown[at] == CutLog, ..PLAIN },
            ))
        };
    let offers = Vec::from_iter((0..3).filter_map(offer));
    let options = PlanOptions {
        seats: ruin.old.body.rules.seats.clone(),
        without: (0..).zip(shown).filter(|it| it.1 == Named).map(|it| it.0).collect(),
        waiver: true,
        accept_damage: true,
        ..PlanOptions::default()
    };
    let plan = ruin.directory.plan(&ruin.old, &options, &offers).plan.ok();
    let has_the_write = (0..3).any(|at| acked_by[at] && shown[at] == TrueLog);
    Sitting { shown, offers, options, plan, has_the_write }
}

fn after_sending(ruin: &Ruin, plan: &Proposal) -> CellDirectory {
    let mut charter = plan.charter.clone();
    ruin.bed.sign_as_roots(&mut charter.certificate);
    CellDirectory {
        current: Some(ruin.old.clone()),
        sent: vec![charter.into_verified(&ruin.old.body.rules.origin()).unwrap()],
        sent_plans: vec![plan.clone()],
        ..ruin.directory.clone()
    }
}

const DROPS_THE_LOGS: &str = "it goes on without a write that has been on offer";
const HURRIES: &str = "it goes on beside a silent seat, though the plan had a gap";
const DROPS_THE_SUCCESSOR: &str = "it abandons the only copy of the write";
const FORCES_THE_LOSS: &str = "it refuses to abandon a successor for logs that have the write";
const CRIES_WOLF: &str = "it objects to a successor of a majority of true logs";

/// The promises that some course breaks.
fn broken(omitted: Option<Omission>) -> BTreeSet<&'static str> {
    let (ruin, mut broken) = (Ruin::new(), BTreeSet::new());
    let (mut went_on, mut went_back) = (0, 0);
    let ways = [TrueLog, OldCopy, CutLog, NoLog, Silence, Named];
    for acked_by in [[false, true, true], [true; 3]] {
        let shown = (0..216).map(|case| [1, 6, 36].map(|step| ways[case / step % 6]));
        let sittings = Vec::from_iter(shown.map(|shown| sitting(&ruin, acked_by, shown)));
        for (first, plan) in sittings.iter().filter_map(|it| Some((it, it.plan.as_ref()?))) {
            let mut directory = after_sending(&ruin, plan);
            directory.sent_plans.retain(|_| omitted != Some(Omission::SentPlans));
            let is_sound = first.shown.iter().filter(|&&it| it == TrueLog).count() >= 2;
            // Disks that are all equally old are an exception to the promises.
            let seems_whole = first.shown.iter().all(|it| matches!(it, TrueLog | OldCopy));
            // The objections on file, and whether the write has been on offer since the first plan.
            let (mut seen, mut open) = (BTreeSet::new(), vec![(BTreeSet::new(), false)]);
            while let Some((objections, was_offered)) = open.pop() {
                directory.objections = objections.iter().copied().collect();
                for run in &sittings {
                    let (verdict, mut raised) =
                        directory.weigh_successor(&plan.charter, &run.options, &run.offers);
                    let is_objected_to = matches!(verdict, SuccessorVerdict::Objected(_));
                    broken.extend((is_objected_to && is_sound).then_some(CRIES_WOLF));
                    let was_offered = was_offered || run.has_the_write;
                    if verdict == SuccessorVerdict::Stands
                        || !is_objected_to && omitted == Some(Omission::WaitingForSeats)
                    {
                        went_on += 1;
                        let is_hasty = run.shown.contains(&Silence) && !seems_whole;
                        broken.extend(
                            (!first.has_the_write && was_offered).then_some(DROPS_THE_LOGS),
                        );
                        broken.extend((!first.has_the_write && is_hasty).then_some(HURRIES));
                        continue;
                    }
                    raised.retain(|_| omitted != Some(Omission::Objections));
                    let next = (&objections | &BTreeSet::from_iter(raised), was_offered);
                    open.extend(seen.insert(next.clone()).then_some(next));
                }
            }
            for (run, fresh) in sittings.iter().filter_map(|it| Some((it, it.plan.as_ref()?))) {
                let options =
                    PlanOptions { abandon: vec![plan.charter.id()], ..run.options.clone() };
                let stands =
                    |it| directory.check_is_no_setback(fresh, &options.abandon, it).is_ok();
                let is_better = run.has_the_write && !first.has_the_write;
                broken.extend((is_better && !stands(&options)).then_some(FORCES_THE_LOSS));
                if stands(&options) || stands(&run.options) {
                    went_back += usize::from(is_better);
                    let loses = first.has_the_write && !run.has_the_write;
                    broken.extend(loses.then_some(DROPS_THE_SUCCESSOR));
                }
            }
        }
    }
    assert!(went_on > 0 && went_back > 0);
    broken
}

#[test]
fn no_course_drops_a_write_that_was_on_offer_or_doubts_a_sound_successor() {
    assert_eq!(broken(None), BTreeSet::new());
}

#[test]
fn each_part_of_the_rule_is_needed() {
    assert!(broken(Some(Omission::Objections)).contains(DROPS_THE_LOGS));
    assert!(broken(Some(Omission::WaitingForSeats)).contains(HURRIES));
    let unplanned = broken(Some(Omission::SentPlans));
    assert!(unplanned.is_superset(&[DROPS_THE_SUCCESSOR, CRIES_WOLF].into()));
}

#[test]
fn a_directory_that_has_only_the_charter_still_sees_a_loss_in_the_logs_on_offer() {
    let (ruin, acked_by) = (Ruin::new(), [false, true, true]);
    let verdict = |first, later| {
        let (plan, run) =
            (sitting(&ruin, acked_by, first).plan.unwrap(), sitting(&ruin, acked_by, later));
        let directory = CellDirectory { sent_plans: Vec::new(), ..after_sending(&ruin, &plan) };
        directory.weigh_successor(&plan.charter, &run.options, &run.offers).0
    };
    let lossy = verdict([TrueLog, OldCopy, Named], [TrueLog, OldCopy, TrueLog]);
    assert_eq!(lossy, SuccessorVerdict::Objected(vec![2]));
    assert_eq!(verdict([Named, TrueLog, TrueLog], [TrueLog; 3]), SuccessorVerdict::Stands);
}

#[test]
fn a_successor_that_has_deleted_old_logs_is_not_abandoned() {
    let ruin = Ruin::new();
    let Sitting { mut offers, mut options, plan, .. } = sitting(&ruin, [true; 3], [TrueLog; 3]);
    let (directory, id) = plan.map(|it| (after_sending(&ruin, &it), it.charter.id())).unwrap();
    let id_prefix = u64::from_be_bytes(*id.0.first_chunk().unwrap());
    offers[0] = ruin.offer_no_log(0, Some(LaterIdentity { generation: 1, id_prefix }));
    options.abandon.push(id);
    let fresh = directory.plan(&ruin.old, &options, &offers).plan.unwrap();
    assert_eq!(
        directory.check_is_no_setback(&fresh, &[id], &options),
        Err(Setback::MayHaveServed(id, 0))
    );
}
