//! The search must find a writer's bugs. Each is planted in the record of an honest run.

use super::trace::{Inode, ZEROS};
use super::*;
use crate::log::sealed_blocks::Label;

/// The files that have had more than one name.
pub fn renamed(steps: &[Step]) -> BTreeSet<Inode> {
    let names: BTreeSet<_> = steps.iter().flat_map(|(_, seen)| &seen.names).collect();
    let mut once = BTreeSet::new();
    names.into_iter().map(|(_, &inode)| inode).filter(|&inode| !once.insert(inode)).collect()
}

#[track_caller]
fn assert_found(expected: Violation, script: &[Job], plant: impl FnOnce(&mut Vec<Step>)) {
    let search = Search::new(1);
    let mut steps = record(script, search.sizes, &[]);
    plant(&mut steps);
    assert_eq!(search.judge(&steps).map_err(|(found, _)| found), Err(expected));
}

/// Where the last frame is synced. Checkpoints and segments that are being made hold none.
fn last_frames_sync(steps: &[Step]) -> usize {
    let is_frames = |(event, seen): &Step| matches!(event, Event::SyncData(file) if seen.contents[file].iter().any(|it| it.is_of_a_small_frame()));
    steps.iter().rposition(is_frames).unwrap()
}

/// Has the last vote come just before the last frame's sync.
fn vote_early(steps: &mut Vec<Step>) {
    let at = steps.iter().rposition(|(event, _)| matches!(event, Event::Vote(_))).unwrap();
    let vote = steps[at].0;
    steps.truncate(last_frames_sync(&steps[..at]) + 1);
    steps.last_mut().unwrap().0 = vote;
}

#[test]
fn one_copy_of_a_frame() {
    assert_found(Violation::NotRepaired, &[Add(1)], |steps| {
        let blocks = steps.iter_mut().flat_map(|(_, seen)| seen.contents.values_mut()).flatten();
        blocks
            .filter(|it| Label::of(&it.bytes()).is_some() && it.bytes()[1] == 1)
            .for_each(|it| *it = ZEROS);
    });
}

#[test]
fn a_vote_before_the_sync() {
    assert_found(Violation::SilentLoss, &[Add(1)], vote_early);
}

#[test]
fn a_vote_on_a_large_frame_alone() {
    assert_found(Violation::SilentLoss, &[LARGE], vote_early);
}

#[test]
fn a_vote_on_a_checkpoint_alone_beside_the_one_before() {
    assert_found(Violation::SilentLoss, &[Add(1), Restart], |steps| {
        vote_early(steps);
        let first = (LogFileKind::Checkpoint, 0);
        let mut inode = None;
        for (_, seen) in steps {
            inode = inode.or(seen.names.get(&first).copied());
            seen.names.extend(inode.map(|inode| (first, inode)));
        }
    });
}

#[test]
fn a_vote_after_a_failed_sync() {
    assert_found(Violation::SilentLoss, &[Add(1)], |steps| {
        let vote = steps.iter().rposition(|(event, _)| matches!(event, Event::Vote(_))).unwrap();
        let at = last_frames_sync(&steps[..vote]);
        let Event::SyncData(file) = steps[at].0 else { unreachable!() };
        steps[at].0 = Event::FailedSync(Some(file));
    });
}

#[test]
fn a_segment_without_its_successor() {
    assert_found(Violation::FalseAlarm, &[], |steps| {
        steps.iter_mut().for_each(|(_, seen)| _ = seen.names.remove(&(LogFileKind::Segment, 1)));
    });
}

#[test]
fn a_checkpoint_that_demands_its_segments_before_they_exist() {
    assert_found(Violation::FalseAlarm, &[], |steps| {
        steps.iter_mut().for_each(|(_, seen)| _ = seen.names.remove(&(LogFileKind::Starting, 0)));
    });
}

#[test]
fn a_checkpoint_that_never_demands_them() {
    assert_found(Violation::SilentLoss, &[Add(1)], |steps| {
        let excuse = steps[0].1.names.clone();
        steps.iter_mut().for_each(|(_, seen)| seen.names.extend(&excuse));
    });
}

#[test]
fn a_segment_that_is_used_again_before_its_edges_are_synced() {
    assert_found(Violation::FalseAlarm, &LONG, |steps| {
        let file = renamed(steps).pop_first().unwrap();
        let name = |(_, seen): &Step| seen.names.iter().find(|it| *it.1 == file).map(|it| *it.0);
        let first = steps.iter().find_map(name);
        let syncs_it_renamed = |step: &Step| step.0 == Event::SyncData(file) && name(step) != first;
        let at = steps.iter().position(syncs_it_renamed).unwrap();
        steps.remove(at);
    });
}

#[test]
fn frames_that_share_a_sector() {
    let (written, judged) = (Search::new(1), Search::new(2));
    let steps = record(&[Add(1)], LogSizes { segment: judged.sizes.segment, ..written.sizes }, &[]);
    assert!(judged.judge(&steps).is_err());
}
