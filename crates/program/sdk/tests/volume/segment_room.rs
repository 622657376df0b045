//! How much of a roomy disk a volume with segments takes, and how long its writes wait to keep that low.

use crate::full_disks::set;
use crate::rig::{Event, OPTIONS, Rig};
use crate::spills::{assert_no_file_is_left_over, is_of_a_merge, spilling_rig};
use tallyguard_sdk::{Code, SpillLimits, TICK};

const TABLE_BYTES: usize = 64 << 10;
const VALUE_BYTES: usize = 2000;
const KEYS: usize = 80 * TABLE_BYTES / VALUE_BYTES;
const DATA: f64 = (KEYS * VALUE_BYTES) as f64;

struct SpreadWriter {
    rig: Rig,
    owner: usize,
    writes: usize,
    /// The most that the files have taken, as a multiple of the data.
    peak: f64,
}

impl SpreadWriter {
    fn filled(seed: u64) -> Self {
        let mut rig = spilling_rig(seed);
        rig.options.spills = SpillLimits { easy_runs: 20, ..SpillLimits::scaled_to(TABLE_BYTES) };
        let owner = rig.boot(0).unwrap();
        let mut writer = Self { rig, owner, writes: 0, peak: 0.0 };
        (0..KEYS).for_each(|_| writer.write());
        writer.rig.settle();
        writer
    }

    fn next_key(&mut self) -> String {
        self.writes += 1;
        format!("{:05}", self.writes * 7919 % KEYS)
    }

    /// Merges get a turn only while it waits for them.
    fn write(&mut self) {
        let (key, rig) = (self.next_key(), &mut self.rig);
        let ticket = rig.start_put(self.owner, &key, &"v".repeat(VALUE_BYTES));
        while rig.instance(self.owner).outcome(&ticket).is_none() {
            assert!(rig.step_where(|event| !is_of_a_merge(event)) || rig.step());
        }
        self.note_size();
    }

    fn note_size(&mut self) {
        self.peak = self.peak.max(self.rig.disks[0].used() as f64 / DATA);
    }

    fn write_until_the_files_take(&mut self, multiple: f64) {
        self.peak = 0.0;
        while self.peak < multiple {
            self.write();
        }
    }
}

#[test]
fn updates_that_outrun_merges_leave_room_for_the_reserve_within_twice_the_data() {
    let mut writer = SpreadWriter::filled(0);
    (0..2 * KEYS).for_each(|_| writer.write());
    assert!(writer.peak < 1.85, "{}", writer.peak);
}

#[derive(Debug, Clone, Copy)]
enum KeyOrder {
    Spread,
    /// A merge can move these segments whole.
    Rising,
}

/// Loads twelve tables on a roomy disk. Returns the owner too, and how many syncs have followed each other.
fn load_with_syncs_of(ticks: usize, order: KeyOrder, table: usize) -> (Rig, usize, usize) {
    let mut rig = spilling_rig(0);
    // As in real volumes, a table has sixteen of the smallest segments.
    rig.options.spills = SpillLimits::scaled_to(table);
    rig.options.spills.sizes.least_segment = table / 16;
    (rig.options.spills.sizes.piece, rig.capacity) = (table / 32, Some(1000 * table));
    let (owner, mut syncs) = (rig.boot(0).unwrap(), 0);
    let value = "v".repeat(table / 64);
    for round in 0..24 {
        let keys = (0..32).map(|key| match order {
            KeyOrder::Spread => format!("{key:02}{round:02}"),
            KeyOrder::Rising => format!("{round:02}{key:02}"),
        });
        let last = keys.map(|key| rig.start_put(owner, &key, &value)).last().unwrap();
        while rig.instance(owner).outcome(&last).is_none() {
            while rig.step_where(|event| !matches!(event, Event::Sync(..))) {}
            (0..ticks).for_each(|_| rig.instance(owner).tick());
            let outstanding = rig.programs[owner].events.len();
            (0..outstanding)
                .for_each(|_| _ = rig.step_where(|event| matches!(event, Event::Sync(..))));
            syncs += 1;
        }
        rig.wait(owner, last).unwrap();
    }
    assert_eq!(rig.overflows, 0);
    (rig, owner, syncs)
}

/// The quota shows only at the end of the load. Writes then go on until the first that is too large.
#[test]
fn a_tight_volume_gets_back_the_reserve_of_its_long_segments() {
    // With a smaller one, the lists of short segments would take as much as the reserve for long ones.
    let table = 1 << 20;
    for order in [KeyOrder::Spread, KeyOrder::Rising] {
        let [quick, slow] = [0, 2].map(|ticks| {
            let (mut rig, owner, _) = load_with_syncs_of(ticks, order, table);
            rig.capacity = Some(26 * table);
            rig.instance(owner).check_files();
            let value = vec![1; table / 64];
            let is_refused = |key: &usize| {
                let outcome =
                    set(&mut rig, owner, format!("later{key:04}").as_bytes(), Some(&value));
                outcome.inspect_err(|error| assert_eq!(error.code(), Code::TooLarge)).is_err()
            };
            (0..10_000).find(is_refused).unwrap()
        });
        println!("{order:?} {slow} {quick}");
        // Sixteen are a quarter of a table.
        assert!(quick > 64 && slow + 16 >= quick, "{order:?}: {slow} more values for {quick}");
    }
}

/// Whether one more write is taken at once, if a quota leaves so many quarters of a table after the load.
fn takes_a_write(ticks: usize, table: usize, quarters: usize) -> bool {
    let (mut rig, owner, _) = load_with_syncs_of(ticks, KeyOrder::Spread, table);
    let owner = rig.instance(owner);
    owner.check_files();
    assert!(owner.take_room_request());
    owner.note_room((quarters * table / 4) as u64);
    owner.transact(|tx| tx.put("later", "v")).unwrap().0.is_ok()
}

#[test]
fn slow_syncs_cost_no_room_under_a_hidden_quota() {
    let [quick, slow] =
        [0, 2].map(|ticks| (4..80).find(|it| takes_a_write(ticks, TABLE_BYTES, *it)).unwrap());
    assert!(slow <= quick + 1, "{slow} quarters of a table for {quick}");
}

/// With a larger table, the lists of short segments no longer make up for the reserve of long ones.
#[test]
#[should_panic = "long segments have taken their room"]
fn known_issue_slow_syncs_delay_no_write_under_a_hidden_quota() {
    let quick = Vec::from_iter(0..80).partition_point(|it| !takes_a_write(0, 1 << 20, *it));
    assert!(takes_a_write(2, 1 << 20, quick + 1), "long segments have taken their room");
}

#[test]
fn where_syncs_are_slow_and_room_is_ample_a_table_takes_few_of_them() {
    let syncs = load_with_syncs_of(2, KeyOrder::Spread, TABLE_BYTES).2;
    assert!(syncs < 12 * 12, "{syncs}");
}

/// Returns what the files take once the read has ended, and the merges with it.
fn read_beside_writes(seed: u64) -> f64 {
    let mut writer = SpreadWriter::filled(seed);
    writer.write_until_the_files_take(1.6);
    let held = writer.rig.instance(writer.owner).hold_state().unwrap();
    (0..KEYS / 20).for_each(|_| writer.write());
    writer.rig.settle();
    writer.note_size();
    assert!(writer.peak < 1.85, "{}", writer.peak);

    drop(held);
    writer.rig.rest();
    assert_no_file_is_left_over(&writer.rig);
    writer.peak = 0.0;
    writer.note_size();
    writer.peak
}

/// In a third of the runs the read begins when no further merge into the oldest run is due.
#[test]
fn no_merge_makes_a_second_copy_of_what_a_long_read_holds() {
    let at_rest = Vec::from_iter((0..5).map(read_beside_writes));
    let are_within = at_rest.iter().all(|it| *it < 1.55) && at_rest.iter().any(|it| *it < 1.4);
    assert!(are_within, "{at_rest:?}");
}

#[test]
#[should_panic = "it rests at"]
fn known_issue_a_volume_shrinks_after_every_long_read() {
    for at_rest in (0..5).map(read_beside_writes) {
        assert!(at_rest < 1.4, "it rests at {at_rest} times its data");
    }
}

#[test]
fn reads_that_follow_each_other_without_end_do_not_stop_merges() {
    let mut writer = SpreadWriter::filled(0);
    for _ in 0..40 {
        let _held = writer.rig.instance(writer.owner).hold_state().unwrap();
        (0..KEYS / 10).for_each(|_| writer.write());
        writer.rig.instance(writer.owner).tick();
    }
    assert!(writer.peak < 2.6, "{}", writer.peak);
}

#[test]
fn no_write_times_out_however_slow_merges_are_and_however_many_wait_before_it() {
    let mut writer = SpreadWriter::filled(0);
    writer.write_until_the_files_take(1.6);
    let keys = Vec::from_iter((0..KEYS).map(|_| writer.next_key()));
    let (rig, owner, value) = (&mut writer.rig, writer.owner, "v".repeat(VALUE_BYTES));
    let last = keys.iter().fold(None, |_, key| Some(rig.start_put(owner, key, &value))).unwrap();
    let mut ticks = 0;
    while rig.instance(owner).outcome(&last).is_none() {
        if !rig.step_where(|event| !is_of_a_merge(event)) {
            rig.instance(owner).tick();
            ticks += 1;
        }
    }
    assert!(rig.wait(owner, last).is_ok() && ticks > 0 && TICK * ticks < OPTIONS.timeout / 2);
}
