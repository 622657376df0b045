//! Every short history of moves among three disks, a power cut, and an operator who follows the
//! errors and the manual. No stale log may be taken, the true one is never called out of date, and a
//! whole log with every ack is taken in the end.

use super::{DiskHistory, DiskVerdict, HandedDir, LastingId};
use std::collections::BTreeMap;
use std::time::SystemTime;

const DISKS: usize = 3;
const MOVES: usize = 4;
const ORDERS: [[usize; DISKS]; 6] =
    [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

/// How far the node gets in a directory.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum StayOutcome {
    Nothing,
    Torn,
    /// The checkpoint is whole, but the older ones there are not deleted yet.
    Whole,
    Acked,
    /// It also deletes its checkpoints on the other disks.
    Voided,
    /// It acks, and makes a segment. The other disks are read-only.
    Segment,
    /// The supervisor has seen that segment.
    Recorded,
}
use StayOutcome::{Acked, Nothing, Recorded, Segment, Torn, Voided, Whole};

#[derive(Debug, Clone, Default)]
struct ModelMachine {
    /// Each checkpoint's number, and whether it is whole.
    checkpoints: [BTreeMap<usize, bool>; DISKS],
    segments: [Option<usize>; DISKS],
    records: [DiskHistory; DISKS],
    shares_a_record: bool,
    /// The checkpoint on which the last ack rests.
    acked: usize,
    story: Vec<(usize, StayOutcome)>,
}

impl ModelMachine {
    fn list(&self, disk: usize) -> HandedDir {
        HandedDir {
            id: LastingId { inode: disk as u64, created: SystemTime::UNIX_EPOCH },
            segments: self.segments[disk].iter().map(usize::to_string).collect(),
            checkpoints: self.checkpoints[disk].keys().map(usize::to_string).collect(),
        }
    }

    fn record(&mut self, disk: usize) -> &mut DiskHistory {
        &mut self.records[if self.shares_a_record { 0 } else { disk }]
    }

    fn write(&mut self, disk: usize, progress: StayOutcome) {
        self.story.push((disk, progress));
        let number = self.story.len();
        if progress == Voided {
            self.checkpoints = Default::default();
        }
        if progress >= Acked {
            self.checkpoints[disk].clear();
            (self.acked, self.segments[disk]) = (number, (progress >= Segment).then_some(number));
        }
        if progress >= Torn {
            self.checkpoints[disk].insert(number, progress >= Whole);
        }
        if progress == Recorded {
            let id = self.list(disk).id;
            self.record(disk).settle_on(id, 0);
        }
    }

    fn explore(&self, at: usize, given: &HandedDir) {
        // The record knows nothing of a copy that the node was never given.
        let mut known = self.clone();
        for disk in (0..DISKS).filter(|&disk| self.story.iter().all(|it| it.0 != disk)) {
            known.checkpoints[disk].clear();
        }
        ORDERS.into_iter().for_each(|order| known.clone().recover(order));
        if self.story.len() > MOVES {
            return;
        }
        for to in (0..DISKS).filter(|&to| to != at) {
            for progress in [Nothing, Torn, Whole, Acked, Voided, Segment, Recorded] {
                let (mut next, new) = (self.clone(), self.list(to));
                [at, to].into_iter().for_each(|disk| next.record(disk).add_move(given, &new));
                next.write(to, progress);
                next.explore(to, &new);
            }
        }
    }

    /// The checkpoint that a reader takes.
    fn log(&self, disk: usize) -> Option<usize> {
        self.checkpoints[disk].iter().rfind(|it| *it.1).map(|it| *it.0)
    }

    fn start(&mut self, disk: usize) -> DiskVerdict {
        let (found, log) = (self.list(disk), self.log(disk));
        let verdict = self.record(disk).judge(&found, 0);
        match verdict {
            DiskVerdict::Taken => assert!(log.is_none_or(|it| it >= self.acked), "{disk} {self:?}"),
            DiskVerdict::Left => assert!(log < Some(self.acked), "{disk} {self:?}"),
            _ => {}
        }
        verdict
    }

    /// Whether the disk gives a log, by the steps that its errors name.
    fn offer(&mut self, disk: usize) -> bool {
        let before = self.checkpoints[disk].clone();
        let mut verdict = self.start(disk);
        if let DiskVerdict::MayFallBackOn(names) = verdict {
            self.checkpoints[disk].retain(|number, _| !names.contains(&number.to_string()));
            verdict = self.start(disk);
            assert_eq!(verdict, DiskVerdict::Taken, "{disk} {self:?}");
        }
        if verdict != DiskVerdict::Taken || self.log(disk).is_some() {
            return verdict == DiskVerdict::Taken;
        }
        // The manual's step for a torn checkpoint.
        let unread = std::mem::replace(&mut self.checkpoints[disk], before);
        self.checkpoints[disk].retain(|number, _| !unread.contains_key(number));
        !unread.is_empty() && self.offer(disk)
    }

    fn recover(mut self, order: [usize; DISKS]) {
        if (0..=MOVES).any(|_| order.into_iter().any(|disk| self.offer(disk))) {
            return;
        }
        assert!(!self.shares_a_record, "every disk is refused: {order:?} {self:?}");
        // The manual's step for disks with their own records.
        let newest = |disk: &usize| self.checkpoints[*disk].keys().last().copied();
        let disk = (0..DISKS).max_by_key(newest).unwrap();
        let number = newest(&disk).unwrap();
        let mut bare = self.clone();
        bare.checkpoints[disk].retain(|&it, _| it == number);
        *bare.record(disk) = DiskHistory::default();
        assert_eq!(bare.start(disk), DiskVerdict::Taken);
        if bare.log(disk).is_none() {
            self.checkpoints[disk].remove(&number);
            self.recover(order);
        }
    }
}

#[test]
fn no_history_of_moves_has_a_stale_log_taken_or_the_true_one_lost() {
    for shares_a_record in [true, false] {
        // The last disk may come with an old copy.
        for copy in [None, Some((0, true))] {
            let mut machine = ModelMachine { shares_a_record, ..ModelMachine::default() };
            machine.checkpoints[DISKS - 1].extend(copy);
            let given = machine.list(0);
            machine.write(0, Recorded);
            machine.explore(0, &given);
        }
    }
}
