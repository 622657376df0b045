//! The real writer and reader, with tiny segments, on a model of a disk.
//!
//! The power is cut at each sync and each vote, and keeps any subset of the unsynced changes. Then
//! comes no fault, or any one. A power cut alone must never count as damage, no fault may lose a vote
//! in silence, and a spoilt sector of a small frame must lose nothing at all.

mod disk;
mod planted;
pub mod trace;

use super::*;
use crate::log::frame_reader::FrameReader;
use disk::{Disk, Fault, Stage, Verdict, power_cuts};
use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use trace::Job::{self, Add, Compact, Halt, Idle, NewRun, ReachLevel5, Restart};
use trace::{Event, Files, Step, record};

static KEYS: LazyLock<LogKeys> = LazyLock::new(|| keys(1, &certificate(1, 0, 1), MEMBER));

/// The most blocks of a frame that is written twice.
const DOUBLED: usize = 2;
const LARGE: Job = Add(DOUBLED + 1);
const JOBS: [Job; 6] = [Add(1), Add(DOUBLED), LARGE, Compact, Restart, NewRun];
/// Long enough to use segments again.
const LONG: [Job; 10] =
    [Add(2), Compact, Idle, Add(2), LARGE, Restart, Add(2), Add(2), NewRun, Halt];

fn scratch_in_memory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Violation {
    FalseAlarm,
    SilentLoss,
    NotRepaired,
}

struct Search {
    /// In blocks.
    sector: usize,
    sizes: LogSizes,
    /// Hashes of the power cuts that have been judged, with their votes.
    judged: Mutex<HashSet<u64>>,
    reads: AtomicUsize,
}

impl Search {
    fn new(sector: usize) -> Self {
        let [segment, largest_doubled, least_sector] =
            [8 * sector, DOUBLED, sector].map(|blocks| (blocks * BLOCK) as u64);
        let sizes = LogSizes { segment, largest_doubled, least_sector };
        Self { sector, sizes, judged: Mutex::default(), reads: 0.into() }
    }

    /// Each is a script, and the numbers of its syncs that fail.
    fn assert_sound(&self, runs: Vec<(Vec<Job>, Vec<usize>)>) {
        let (count, runs) = (runs.len(), Mutex::new(runs));
        let next = || runs.lock().unwrap().pop();
        let work = || {
            for (script, failing) in std::iter::from_fn(next) {
                if let Err(found) = self.judge(&record(&script, self.sizes, &failing)) {
                    runs.lock().unwrap().clear();
                    panic!("{script:?} with syncs {failing:?} failing: {found:?}");
                }
            }
        };
        std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(work)));
        let (cuts, reads) = (self.judged.lock().unwrap().len(), self.reads.load(Relaxed));
        println!("{count} runs, {cuts} power cuts, {reads} disks");
        assert!(cuts > count);
    }

    fn judge(&self, steps: &[Step]) -> Result<(), (Violation, String)> {
        let (mut synced, mut failed) = (Files::default(), BTreeSet::new());
        let (mut stage, mut voted) = (Stage::new(self.sizes.segment), None);
        for (at, (event, seen)) in steps.iter().enumerate() {
            if let Event::Vote(number) = *event {
                voted = Some(number);
            }
            // A log with trailers has no way to tell that its end has turned into zeros.
            let has_blocks = synced.contents.values().flatten().any(|it| it.is_of_a_small_frame());
            for disk in power_cuts(&synced, seen, self.sector) {
                let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((&disk, voted));
                if self.judged.lock().unwrap().insert(hash) {
                    self.judge_disk(&mut stage, &disk, voted, has_blocks).map_err(
                        |(it, fault)| {
                            (
                                it,
                                format!("{fault:?} at step {at} after vote {voted:?}, of {disk:?}"),
                            )
                        },
                    )?;
                }
            }
            match *event {
                Event::SyncNames => synced.names = seen.names.clone(),
                // A later sync of that file succeeds, and writes nothing.
                Event::FailedSync(file) => failed.extend(file),
                Event::SyncData(file) if !failed.contains(&file) => {
                    synced.contents.extend(seen.contents.get(&file).map(|it| (file, it.clone())))
                }
                Event::SyncData(_) | Event::Vote(_) => {}
            }
        }
        Ok(())
    }

    fn judge_disk(
        &self,
        stage: &mut Stage,
        disk: &Disk,
        voted: Option<u64>,
        has_blocks: bool,
    ) -> Result<(), (Violation, Option<Fault>)> {
        let mut read = |disk| {
            self.reads.fetch_add(1, Relaxed);
            stage.read(disk)
        };
        let (verdict, ending) = read(disk.clone());
        match verdict {
            Verdict::Whole(last) if Some(last) < voted => {
                return Err((Violation::SilentLoss, None));
            }
            Verdict::Missing if voted.is_none() => return Ok(()),
            Verdict::Missing | Verdict::Damaged => return Err((Violation::FalseAlarm, None)),
            // Release 0.4 writes each frame over the trailer that vouched for the one before.
            Verdict::Whole(_) if ending == LogEnding::WithoutTrailer => return Ok(()),
            Verdict::Whole(_) => {}
        }
        for fault in Fault::all(disk, self.sector) {
            let must_repair = match fault {
                Fault::Spoilt(name, at) => disk[&name][at].is_of_a_small_frame(),
                Fault::ZerosFrom(..) | Fault::ZerosBefore(..) if !has_blocks => continue,
                _ => false,
            };
            match read(fault.strike(disk, self.sector)).0 {
                Verdict::Whole(last) if Some(last) >= voted => {}
                _ if must_repair => return Err((Violation::NotRepaired, Some(fault))),
                Verdict::Whole(_) => return Err((Violation::SilentLoss, Some(fault))),
                Verdict::Missing | Verdict::Damaged => {}
            }
        }
        Ok(())
    }
}

/// Every order of `length` jobs. `LOG_SEARCH_DEEPER` adds that many more, for a longer search.
fn scripts(length: usize) -> Vec<Vec<Job>> {
    let deeper = std::env::var("LOG_SEARCH_DEEPER").map_or(0, |it| it.parse().unwrap());
    let longer = |script: Vec<Job>| JOBS.map(|job| [&script[..], &[job]].concat());
    (0..length + deeper).fold(vec![Vec::new()], |all, _| all.into_iter().flat_map(longer).collect())
}

/// With each of the script's syncs failing in turn, and with it the sync that is `later` after it.
fn with_failures(search: &Search, script: &[Job], later: usize) -> Vec<(Vec<Job>, Vec<usize>)> {
    let steps = record(script, search.sizes, &[]);
    let syncs = steps.iter().filter(|(event, _)| !matches!(event, Event::Vote(_))).count();
    (0..syncs).map(|sync| (script.into(), vec![sync, sync + later])).collect()
}

#[test]
fn every_short_log_outlives_a_power_cut_and_any_one_fault() {
    let halted = |script: Vec<Job>| ([script, vec![Halt]].concat(), Vec::new());
    Search::new(1).assert_sound(scripts(2).into_iter().map(halted).collect());
}

#[test]
fn so_does_one_that_changes_from_trailers_to_blocks() {
    let changed = |mut script: Vec<Job>| {
        script.insert(script.len() - 1, ReachLevel5);
        ([script, vec![Idle]].concat(), Vec::new())
    };
    let search = Search::new(1);
    let mut runs: Vec<_> = scripts(2).into_iter().map(changed).collect();
    runs.extend(with_failures(&search, &[Add(2), ReachLevel5, Add(1), Compact, Idle], 0));
    search.assert_sound(runs);
}

#[test]
fn so_does_one_whose_sectors_hold_two_blocks() {
    let runs = scripts(1).into_iter().chain([LONG.into()]).map(|script| (script, Vec::new()));
    Search::new(2).assert_sound(runs.collect());
}

#[test]
fn so_does_one_that_uses_segments_again_and_has_any_sync_fail() {
    let search = Search::new(1);
    assert!(!planted::renamed(&record(&LONG, search.sizes, &[])).is_empty());
    search.assert_sound(with_failures(&search, &LONG, 0));
}

#[test]
fn so_does_one_whose_next_run_fails_too() {
    let search = Search::new(1);
    let runs = [2, 3, 6].map(|later| with_failures(&search, &[Add(2), Halt], later));
    search.assert_sound(runs.concat());
}
