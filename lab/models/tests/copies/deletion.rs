//! A store that acts on any record that the mesh has ever had deletes no file that is in use.
//!
//! One owner writes, checkpoints, spills, merges and scans, and its advances may be pipelined. One
//! successor may claim at any moment. The mesh never goes back.

use std::collections::BTreeSet;
use tallyguard_models::{Model, NOBODY, Outcome, Step, breaks, search, step};
use {Bug::*, Kind::*};

const DELETED: &str = "a store may delete a file that is in use";
const FIRST_EPOCH: u8 = 10;
const SECOND_EPOCH: u8 = 100;

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
enum Bug {
    InventoryForgetsReaders,
    MarkIgnoresUnfinishedFiles,
    MarkIsTheRecordsCounter,
    UnlistedCheckpointIsDead,
}

/// What lets a file go, if the head does not need it.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Rule {
    /// Its counter is below the mark or the epoch.
    Mark,
    /// Or it is no segment, and comes before the checkpoint of the head's log. The format has this rule.
    #[default]
    MarkOrCheckpoint,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Log,
    Checkpoint,
    /// With its serial.
    Segment(u8),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct File {
    counter: u8,
    kind: Kind,
}

type Files = BTreeSet<File>;

/// A volume's files as of one record.
#[derive(Clone, Default, Hash)]
struct Record {
    counter: u8,
    log: Option<File>,
    /// Earlier logs, and checkpoints.
    closed: Files,
    segments: Files,
    inventory: Files,
    mark: u8,
}

impl Record {
    fn needs(&self) -> Files {
        self.inventory.iter().copied().chain(self.log).collect()
    }

    fn logs_and_checkpoints(&self) -> Files {
        self.closed.iter().copied().chain(self.log).collect()
    }
}

/// What a store concludes from one record of the mesh.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Reading {
    dead_below: u8,
    /// The first log or checkpoint that may yet be listed.
    dead_before: Option<File>,
    needed: Files,
}

impl Reading {
    fn is_dead(&self, file: &File) -> bool {
        let is_passed = !matches!(file.kind, Segment(_)) && Some(*file) < self.dead_before;
        (file.counter < self.dead_below || is_passed) && !self.needed.contains(file)
    }
}

#[derive(Clone, Default, Hash)]
struct Volume {
    rule: Rule,
    bug: Option<Bug>,
    records_left: u8,
    files_left: u8,
    epoch: u8,
    acked: u8,
    /// The owner's last record.
    sealed: Record,
    /// The segments that a scan is reading.
    pinned: Files,
    /// Each file that is being written, and those that it will replace.
    unfinished: BTreeSet<(File, Files)>,
    unacked: Vec<Record>,
    head: Record,
    readings: BTreeSet<Reading>,
}

type Steps = Vec<(Step, Volume)>;

impl Volume {
    fn new(rule: Rule, records_left: u8, files_left: u8, bug: Option<Bug>) -> Self {
        let segments = Files::from([File { counter: 1, kind: Segment(0) }]);
        let head = Record {
            counter: 2,
            inventory: segments.clone(),
            segments,
            mark: 1,
            ..Record::default()
        };
        let mut volume = Self { rule, bug, records_left, files_left, head, ..Self::default() };
        volume.claim(FIRST_EPOCH);
        volume
    }

    fn claim(&mut self, epoch: u8) {
        let closed = self.head.logs_and_checkpoints();
        self.sealed = Record { counter: epoch, log: None, closed, ..self.head.clone() };
        (self.epoch, self.acked) = (epoch, epoch);
        (self.pinned, self.unfinished, self.unacked) = Default::default();
        self.let_stores_read();
    }

    fn let_stores_read(&mut self) {
        let dead_below = self.epoch.max(self.head.mark);
        let log = self.head.log.filter(|_| self.rule == Rule::MarkOrCheckpoint);
        let dead_before = log.map(|log| match self.bug {
            Some(UnlistedCheckpointIsDead) => log,
            _ => File { counter: log.counter - 1, kind: Checkpoint },
        });
        self.readings.insert(Reading { dead_below, dead_before, needed: self.head.needs() });
    }

    fn close_the_log(&mut self) {
        self.sealed.closed.extend(self.sealed.log.take());
    }

    /// A log's first record has an inventory, whether or not it is asked for one.
    fn seal(&mut self, with_inventory: bool) {
        let record = &mut self.sealed;
        record.counter += 1;
        if with_inventory || record.log.is_none() {
            record.log.get_or_insert(File { counter: record.counter, kind: Log });
            let unfinished = self.unfinished.iter().map(|(file, _)| file.counter);
            record.mark = match self.bug {
                Some(MarkIsTheRecordsCounter) => record.counter,
                Some(MarkIgnoresUnfinishedFiles) => self.acked,
                _ => unfinished.fold(self.acked, u8::min),
            };
            record.inventory = &record.closed | &record.segments;
            if self.bug != Some(InventoryForgetsReaders) {
                record.inventory.extend(&self.pinned);
            }
        }
        self.unacked.push(record.clone());
        self.records_left -= 1;
    }

    fn write(&self, out: &mut Steps) {
        step(out, self, (NOBODY, "writes", NOBODY), |it| it.seal(false));
        for job @ (file, replaced) in &self.unfinished {
            step(out, self, (NOBODY, "lists the finished file", file.counter), |it| {
                it.unfinished.remove(job);
                let Record { closed, segments, .. } = &mut it.sealed;
                (*closed, *segments) = (&*closed - replaced, &*segments - replaced);
                if file.kind == Checkpoint { closed } else { segments }.insert(*file);
                it.seal(true);
            });
        }
    }

    fn begin_a_file(&self, out: &mut Steps) {
        let may_replace = |files: &Files| {
            !files.is_empty() && self.unfinished.iter().all(|(_, busy)| busy.is_disjoint(files))
        };
        let begin = |it: &mut Self, file, replaced: &Files| {
            it.files_left -= 1;
            it.unfinished.insert((file, replaced.clone()));
        };
        let segment = File { counter: self.acked, kind: Segment(self.files_left) };
        let checkpoint = File { counter: self.sealed.counter, kind: Checkpoint };
        let old = self.sealed.logs_and_checkpoints();
        if self.records_left > 0 && may_replace(&old) {
            for (what, file) in [("begins a spill", segment), ("begins a checkpoint", checkpoint)] {
                step(out, self, (NOBODY, what, file.counter), |it| {
                    begin(it, file, &old);
                    it.close_the_log();
                    it.seal(true);
                });
            }
        }
        if may_replace(&self.sealed.segments) {
            step(out, self, (NOBODY, "begins a merge", segment.counter), |it| {
                begin(it, segment, &self.sealed.segments)
            });
        }
    }
}

impl Model for Volume {
    fn steps(&self, out: &mut Steps) {
        if self.records_left > 0 {
            self.write(out);
        }
        if self.files_left > 0 {
            self.begin_a_file(out);
        }
        if self.pinned.is_empty() {
            step(out, self, (NOBODY, "begins a scan", NOBODY), |it| {
                it.pinned = it.sealed.segments.clone()
            });
        } else {
            step(out, self, (NOBODY, "ends its scan", NOBODY), |it| it.pinned.clear());
        }
        for (place, record) in self.unacked.iter().enumerate() {
            step(out, self, (NOBODY, "the mesh acks", record.counter), |it| {
                (it.acked, it.head) = (record.counter, record.clone());
                it.unacked.drain(..=place);
                it.let_stores_read();
            });
        }
        if self.epoch == FIRST_EPOCH {
            step(out, self, (NOBODY, "a successor claims", NOBODY), |it| it.claim(SECOND_EPOCH));
        }
    }

    fn violation(&self) -> Option<&'static str> {
        let needed = self.unacked.iter().chain([&self.head]).flat_map(Record::needs);
        let unfinished = self.unfinished.iter().map(|(file, _)| *file);
        let mut in_use = needed.chain(unfinished).chain(self.pinned.iter().copied());
        in_use.any(|file| self.readings.iter().any(|it| it.is_dead(&file))).then_some(DELETED)
    }

    /// Some file that the mesh once needed can go, so the rule does not merely keep everything.
    fn is_goal(&self) -> bool {
        let mut once_needed = self.readings.iter().flat_map(|it| &it.needed);
        once_needed.any(|file| self.readings.iter().any(|it| it.is_dead(file)))
    }
}

fn run(records: u8, files: u8, bug: Option<Bug>) -> Outcome {
    search(Volume::new(Rule::MarkOrCheckpoint, records, files, bug), false)
}

#[test]
fn no_file_is_deleted_while_it_is_in_use() {
    run(4, 2, None).expect(None);
    search(Volume::new(Rule::Mark, 4, 2, None), false).expect(None);
}

#[test]
fn each_rule_is_needed() {
    breaks(run(4, 2, Some(InventoryForgetsReaders)), DELETED, "begins a scan");
    breaks(run(4, 2, Some(MarkIgnoresUnfinishedFiles)), DELETED, "begins a merge");
    breaks(run(4, 2, Some(MarkIsTheRecordsCounter)), DELETED, "begins a spill");
    breaks(run(4, 2, Some(UnlistedCheckpointIsDead)), DELETED, "begins a checkpoint");
}

#[test]
#[ignore = "a larger search"]
fn nor_is_one_with_more_records_and_files() {
    run(5, 3, None).expect(None);
}
