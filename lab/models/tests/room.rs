//! One volume's room, in KiB, on a disk that only it uses. `journal/room.md` explains the rule.
//!
//! Each seed makes random writes, deletions, steps of checkpoints, spills and merges, and crashes. A third of the
//! seeds begin with the large segments of a volume that has shrunk. Then every key is deleted, and one more write
//! is made. A seed is *stuck* if that cannot be done, or if an admitted write finds no room for its log.
//! The model leaves out long readers, block sizes and other programs.

use std::collections::{BTreeMap, BTreeSet};

const MIB: u64 = 1024;
const FIRST_SPILL: u64 = 128 * MIB;
const KEPT: u64 = 2 * MIB;
const SEEDS: u64 = 300;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    NoRuleBeforeTheFirstSpill,
    DataNeedNotFitTwice,
    ASpillCountsAsItsTable,
    MergesAreSizedByThePresentVolume,
}

/// The size of each key's value. None is a deletion, which takes 1 KiB.
type Entries = BTreeMap<u64, Option<u64>>;
/// Its segments, each with the size of its file.
type Run = Vec<(u64, Entries)>;

fn size(entries: &Entries) -> u64 {
    entries.values().map(|value| value.unwrap_or(1)).sum()
}

struct Dice(u64);

impl Dice {
    /// SplitMix64.
    fn below(&mut self, end: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31) % end
    }

    fn among<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

#[derive(Default)]
struct ModelVolume {
    flaw: Option<Flaw>,
    disk: u64,
    /// What a spill takes, in percent of its table.
    spill_percent: u64,
    table: Entries,
    frozen: Option<Entries>,
    /// Newest first. None until the first spill begins.
    runs: Option<Vec<Run>>,
    /// While a merge is under way, the last run is its output, and so many before that are its inputs.
    merged_runs: usize,
    /// The checkpoint and the logs, and how much of those the running rewrite will free.
    chain: u64,
    covered: u64,
    has_overflowed: bool,
}

impl ModelVolume {
    fn stored(&self) -> u64 {
        self.runs.iter().flatten().flatten().map(|segment| segment.0).sum()
    }

    fn segment(&self, more: u64) -> u64 {
        ((self.stored() + more) / 64).clamp(2 * MIB, 64 * MIB)
    }

    /// Unfinished output counts as free, since a crash removes it.
    fn free(&self) -> u64 {
        self.disk.saturating_sub(self.chain + self.stored())
    }

    fn table_bytes(&self) -> u64 {
        (self.disk / 16).min(32 * MIB)
    }

    fn output(&self, bytes: u64, spill_percent: u64) -> u64 {
        if self.runs.is_some() || bytes >= FIRST_SPILL {
            bytes * spill_percent / 100
        } else {
            bytes
        }
    }

    fn for_merges(&self) -> u64 {
        let Some(runs) = &self.runs else { return 0 };
        let largest = |run: &Run| match self.flaw {
            Some(Flaw::MergesAreSizedByThePresentVolume) => self.segment(0),
            _ => run.iter().map(|segment| segment.0).max().unwrap_or(0),
        };
        runs.iter().map(largest).sum::<u64>() + 4 * self.segment(0)
    }

    fn write(&mut self, changes: &Entries, logged: u64, is_deletion: bool) -> bool {
        let (mut table, is_small) = (self.table.clone(), self.runs.is_none());
        table.extend(changes);
        table.retain(|_, value| !is_small || value.is_some());
        let owed = size(&table) + self.frozen.as_ref().filter(|_| !is_small).map_or(0, size);
        let kept = if is_small { KEPT } else { 2 * self.table_bytes() };
        let percent = if self.flaw == Some(Flaw::ASpillCountsAsItsTable) { 100 } else { 130 };
        // A long write's log stands in for what is kept, since its spill frees it.
        let freed = if is_small { 0 } else { logged.saturating_sub(2 * self.table_bytes()) };
        let kept = self.for_merges() + if is_deletion { 0 } else { kept };
        let need = self.output(owed, percent) + kept.saturating_sub(freed);
        if !(is_small && self.flaw == Some(Flaw::NoRuleBeforeTheFirstSpill)) {
            let must_fit_twice =
                is_small && !is_deletion && self.flaw != Some(Flaw::DataNeedNotFitTwice);
            if must_fit_twice && owed + need > self.disk {
                return false;
            }
            if self.free() < logged + need {
                let skips_the_log = is_small && self.free() >= need;
                if skips_the_log {
                    (self.table, self.frozen) = (table, None);
                    self.freeze();
                    self.finish_rewrite();
                }
                return skips_the_log;
            }
        }
        if self.free() < logged {
            self.has_overflowed = true;
            return false;
        }
        let bytes = size(&table);
        (self.table, self.chain) = (table, self.chain + logged);
        let is_due = match is_small {
            true => bytes >= FIRST_SPILL || self.chain > 2 * bytes + 15 * MIB,
            false => bytes >= self.table_bytes(),
        };
        if is_due {
            self.freeze();
        }
        true
    }

    fn freeze(&mut self) {
        if self.frozen.is_none() {
            (self.frozen, self.covered) = (Some(self.table.clone()), self.chain);
            if self.runs.is_some() || size(&self.table) >= FIRST_SPILL {
                self.runs.get_or_insert_default();
                self.table.clear();
            }
        }
    }

    fn cut(&self, entries: &Entries, most: u64) -> Run {
        let mut run = Run::new();
        for (&key, &value) in entries {
            if run.last().is_none_or(|segment| segment.0 >= most) {
                run.push(Default::default());
            }
            let (bytes, entries) = run.last_mut().unwrap();
            *bytes += value.unwrap_or(1) * self.spill_percent / 100;
            entries.insert(key, value);
        }
        run
    }

    fn finish_rewrite(&mut self) -> bool {
        let Some(frozen) = self.frozen.take() else { return false };
        if self.output(size(&frozen), self.spill_percent) > self.free() {
            // A checkpoint can be begun again from the present state.
            self.frozen = self.runs.is_some().then_some(frozen);
            return false;
        }
        self.chain -= self.covered;
        let run = self.cut(&frozen, self.segment(size(&frozen)));
        match &mut self.runs {
            Some(runs) => runs.insert(0, run),
            None => self.chain += size(&frozen),
        }
        true
    }

    /// Merges all runs into the oldest. An input's file goes only once the merge has passed its last key.
    fn merge_step(&mut self) -> bool {
        let (most, free, percent) = (self.segment(0), self.free(), self.spill_percent);
        let Some(runs) = &mut self.runs else { return false };
        if self.merged_runs == 0 {
            runs.retain(|run| !run.is_empty());
            let is_clean = runs.iter().flatten().all(|it| it.1.values().all(Option::is_some));
            if runs.len() <= 1 && is_clean {
                return false;
            }
            self.merged_runs = runs.len();
            runs.push(Run::new());
        }
        let (output, others) = runs.split_last_mut().unwrap();
        let first = others.len() - self.merged_runs;
        let inputs = &mut others[first..];
        let mut seen = Entries::new();
        inputs.iter().rev().flatten().for_each(|segment| seen.extend(&segment.1));
        let (mut made, mut passed, mut last) = ((0, Entries::new()), 0, 0);
        for (key, value) in seen {
            (last, passed) = (key, passed + value.unwrap_or(1));
            if let Some(bytes) = value {
                made.0 += bytes * percent / 100;
                made.1.insert(key, value);
            }
            if made.0 >= most || passed >= 4 * most {
                break;
            }
        }
        if made.0 > free {
            return false;
        }
        output.extend((made.0 > 0).then_some(made));
        for run in inputs.iter_mut() {
            run.iter_mut().for_each(|segment| segment.1 = segment.1.split_off(&(last + 1)));
            run.retain(|segment| !segment.1.is_empty());
        }
        if inputs.iter().all(Run::is_empty) {
            self.merged_runs = 0;
        }
        true
    }

    fn crash(&mut self) {
        if let Some(mut frozen) = self.frozen.take().filter(|_| self.runs.is_some()) {
            frozen.append(&mut self.table);
            self.table = frozen;
        }
        self.merged_runs = 0;
    }

    fn make_room(&mut self) -> bool {
        let mut has_done_any = self.finish_rewrite();
        if self.chain > if self.runs.is_some() { 0 } else { size(&self.table) } {
            self.freeze();
            has_done_any |= self.finish_rewrite();
        }
        while self.merge_step() {
            has_done_any = true;
        }
        has_done_any
    }

    /// Sets or deletes `key`, if there is one, and makes room for that as need be.
    fn persist(&mut self, change: Option<(u64, Option<u64>)>, logged: u64) -> bool {
        let (changes, is_deletion) =
            (Entries::from_iter(change), change.is_none_or(|it| it.1.is_none()));
        (0..4).any(|_| self.write(&changes, logged, is_deletion) || (self.make_room(), false).1)
    }
}

fn is_stuck(seed: u64, flaw: Option<Flaw>) -> bool {
    let (mut dice, mut live, mut keys) = (Dice(seed), BTreeSet::new(), 4000);
    let disk = dice.among(&[20, 60, 100, 140, 200, 260, 300, 400]) * MIB;
    let mut volume =
        ModelVolume { flaw, disk, spill_percent: dice.among(&[102, 127]), ..Default::default() };
    if seed.is_multiple_of(3) && disk >= 200 * MIB {
        let old = Entries::from_iter((0..190).map(|_| (dice.below(keys), Some(512))));
        live.extend(old.keys());
        volume.runs = Some(vec![volume.cut(&old, 64 * MIB)]);
    }
    for _ in 0..250 {
        match dice.below(100) {
            0..55 => {
                let count = dice.among(&[1, 1, 2, 8, 60]);
                let changes =
                    (0..count).map(|_| (dice.below(keys), Some(dice.among(&[256, 1024]))));
                let changes = Entries::from_iter(changes);
                if volume.write(&changes, size(&changes), false) {
                    live.extend(changes.keys());
                }
            }
            55..62 => {
                let key = live.range(dice.below(keys)..).next().copied();
                key.filter(|key| volume.write(&[(*key, None)].into(), 1, true))
                    .map(|key| live.remove(&key));
            }
            62..70 => _ = volume.finish_rewrite(),
            70..87 => _ = volume.merge_step(),
            87..95 => _ = volume.make_room(),
            _ => volume.crash(),
        }
    }
    while volume.persist(Some((keys, Some(256))), 256) {
        live.insert(keys);
        keys += 1;
    }
    volume.crash();
    // First come deletions of SQL rows, which rewrite pages and free nothing.
    let mut is_free = (0..60).all(|_| volume.persist(None, 64));
    let (mut doomed, quarter) = (Vec::from_iter(live.iter().copied()), live.len() / 4);
    for count in 0..live.len() {
        let key = doomed.swap_remove(dice.below(doomed.len() as u64) as usize);
        is_free = is_free && volume.persist(Some((key, None)), 1);
        // A quarter of the keys must make room for a write.
        is_free = is_free && (count != quarter || volume.persist(Some((keys, Some(64))), 64));
    }
    !(is_free && volume.persist(Some((0, Some(1024))), 1024)) || volume.has_overflowed
}

#[test]
fn under_the_rule_no_volume_gets_stuck() {
    assert_eq!((0..SEEDS).find(|seed| is_stuck(*seed, None)), None);
}

#[track_caller]
fn assert_some_volume_gets_stuck(flaw: Flaw) {
    assert!((0..10 * SEEDS).any(|seed| is_stuck(seed, Some(flaw))));
}

#[test]
fn some_do_with_no_rule_before_the_first_spill() {
    assert_some_volume_gets_stuck(Flaw::NoRuleBeforeTheFirstSpill);
}

#[test]
fn some_do_if_the_data_need_not_fit_twice() {
    assert_some_volume_gets_stuck(Flaw::DataNeedNotFitTwice);
}

#[test]
fn some_do_if_a_spill_counts_as_its_table() {
    assert_some_volume_gets_stuck(Flaw::ASpillCountsAsItsTable);
}

#[test]
fn some_do_if_merges_are_sized_by_the_present_volume() {
    assert_some_volume_gets_stuck(Flaw::MergesAreSizedByThePresentVolume);
}
