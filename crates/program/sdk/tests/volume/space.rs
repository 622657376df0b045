//! A volume's files stay within three times its live data, however its launches end.

use crate::rig::{Event, Rig};
use rand::Rng;
use std::collections::VecDeque;
use std::io::ErrorKind;
use tallyguard_sdk::{Code, DiskOp, DiskReply, FileKind, Lane, Options, TICK, Transaction};

const VALUE_BYTES: usize = 256 << 10;
/// Enough that the allowance for small volumes plays no part.
const KEYS: usize = 96;
const LIVE_BYTES: usize = KEYS * VALUE_BYTES;

fn stored_bytes(rig: &Rig) -> usize {
    rig.disks[0].visible.0.values().map(Vec::len).sum()
}

fn filled() -> (Rig, usize) {
    let mut rig = Rig::new(0);
    rig.options = Options::default();
    let (program, value) = (rig.boot(0).unwrap(), "x".repeat(VALUE_BYTES));
    (0..KEYS).for_each(|key| _ = rig.start_put(program, &key.to_string(), &value));
    rig.settle();
    (rig, program)
}

/// How long the event makes a checkpoint, if it writes to one.
fn checkpoint_length(event: &Event) -> Option<usize> {
    let Event::Write(_, DiskOp::Append { file, offset, bytes, .. }) = event else { return None };
    (file.kind == FileKind::Checkpoint).then(|| *offset as usize + bytes.len())
}

fn is_checkpoint_write(event: &Event) -> bool {
    checkpoint_length(event).is_some()
}

#[test]
fn launches_that_die_before_any_checkpoint_ends_pile_up_nothing() {
    for (value_bytes, writes) in [(1, 1), (VALUE_BYTES, 12)] {
        let (mut rig, _) = filled();
        let (value, mut acked) = ("y".repeat(value_bytes), 0);
        for _ in 0..24 {
            rig.programs.clear();
            let program = rig.boot(0).unwrap();
            let longest = rig.rng.random_range(1..40) * 2 * VALUE_BYTES + 4096;
            let tickets: Vec<_> =
                (0..writes).map(|_| rig.start_put(program, "0", &value)).collect();
            while rig.step_where(|event| !is_checkpoint_write(event))
                || rig.step_where(|event| checkpoint_length(event) <= Some(longest))
            {
                assert!(stored_bytes(&rig) <= 3 * LIVE_BYTES);
                assert!(rig.disks[0].visible.0.len() <= 17);
            }
            acked += tickets.iter().filter_map(|it| rig.instance(program).outcome(it)).count();
        }
        assert!((8..24 * writes).contains(&acked), "{acked} writes were acked");
        rig.programs.clear();
        let survivor = rig.boot(0).unwrap();
        rig.put(survivor, "0", "last").unwrap();
        rig.settle();
        // Its checkpoint holds the state from before that write.
        let live_bytes = LIVE_BYTES - VALUE_BYTES + value_bytes;
        assert!(stored_bytes(&rig) < live_bytes + 4096, "{}", stored_bytes(&rig));
        assert_eq!(rig.disks[0].visible.0.len(), 2);
    }
}

#[test]
fn writes_that_outrun_checkpoints_stay_in_their_room_and_wait_for_few_syncs() {
    let (mut rig, program) = filled();
    let (mut tickets, mut writes) = (VecDeque::new(), 0);
    let mut checkpoint_syncs = 0;
    while writes < 6 * KEYS {
        loop {
            while tickets.pop_front_if(|it| rig.instance(program).outcome(it).is_some()).is_some() {
            }
            while tickets.len() < 32 {
                let value = (writes % 10).to_string().repeat(VALUE_BYTES);
                tickets.push_back(rig.start_put(program, &(writes % KEYS).to_string(), &value));
                writes += 1;
            }
            assert!(stored_bytes(&rig) <= 3 * LIVE_BYTES);
            if !rig.step_where(|event| !is_checkpoint_write(event)) {
                break;
            }
        }
        checkpoint_syncs += 1;
        assert!(rig.step());
    }
    // With one piece to a sync, each of six checkpoints or more would take 48.
    assert!(checkpoint_syncs < 200, "{checkpoint_syncs}");
    let (acked, successor) = (rig.content(program).unwrap(), rig.boot(0).unwrap());
    assert!(rig.content(successor).unwrap() == acked);
}

#[test]
fn a_successors_first_write_does_not_wait_for_the_checkpoint_that_it_must_begin_again() {
    let (mut rig, old) = filled();
    let value = "y".repeat(VALUE_BYTES);
    let is_in_first_half = |event: &Event| checkpoint_length(event) < Some(LIVE_BYTES / 2);
    loop {
        let write = rig.start_put(old, "0", &value);
        while rig.step_where(is_in_first_half) {}
        if rig.instance(old).outcome(&write).is_none() {
            break;
        }
    }
    rig.programs.clear();
    let new = rig.boot(0).unwrap();
    let write = rig.start_put(new, "0", &value);
    while rig.step_where(|event| !is_checkpoint_write(event)) {}
    rig.instance(new).outcome(&write).expect("it waits").unwrap();
}

#[test]
fn a_small_volumes_unfinished_checkpoints_do_not_pile_up_either() {
    let mut rig = Rig::new(0);
    for launch in 0..60 {
        rig.programs.clear();
        let program = rig.boot(0).unwrap();
        rig.start_put(program, "key", &launch.to_string().repeat(300));
        let is_last_step = |event: &Event| {
            matches!(event, Event::Sync(Lane::Background, DiskOp::Append { .. }, _))
        };
        while rig.step_where(|event| !is_last_step(event)) {}
        for (file, bytes) in &mut rig.disks[0].visible.0 {
            bytes.truncate(if file.kind == FileKind::Checkpoint { 150 } else { usize::MAX });
        }
        let checkpoints = rig.files(0).0.into_keys().filter(|it| it.kind == FileKind::Checkpoint);
        assert!(checkpoints.count() <= 2 && rig.files(0).0.len() <= 17);
    }
}

#[test]
fn a_checkpoint_that_finds_the_disk_full_is_removed() {
    let (mut rig, mut program) = filled();
    let (value, room, mut failures) = ("y".repeat(VALUE_BYTES), 9 * LIVE_BYTES / 4, 0);
    for _ in 0..KEYS {
        let ticket = rig.start_put(program, "0", &value);
        while rig.step_where(|event| !is_checkpoint_write(event))
            || stored_bytes(&rig) < room && rig.step()
        {}
        if rig.programs[program].events.pop().is_some() {
            rig.instance(program).disk_done(Lane::Background, Err(ErrorKind::StorageFull.into()));
            rig.settle();
            assert_eq!(rig.instance(program).ended().unwrap().code(), Code::Io);
            assert!(stored_bytes(&rig) <= 2 * LIVE_BYTES && rig.disks[0].visible.0.len() <= 16);
            rig.programs.clear();
            program = rig.boot(0).unwrap();
            failures += 1;
        } else {
            rig.wait(program, ticket).unwrap();
        }
    }
    assert!(failures >= 20, "{failures}");
    assert_eq!(rig.content(program).unwrap().len(), KEYS);
    rig.put(program, "0", "once there is room").unwrap();
}

#[test]
fn so_is_one_that_still_waits_for_room_when_a_write_is_refused() {
    let (mut rig, program) = filled();
    let value = "y".repeat(VALUE_BYTES);
    let checkpoints = |rig: &Rig| {
        rig.disks[0].visible.0.keys().filter(|it| it.kind == FileKind::Checkpoint).count()
    };
    while checkpoints(&rig) < 2 {
        rig.start_put(program, "0", &value);
        while rig.step_where(|event| checkpoint_length(event) < Some(LIVE_BYTES / 2)) {}
    }
    rig.start_put(program, "0", &value);
    rig.programs[program].events.retain(|event| !event.is_disk());
    rig.instance(program).disk_done(Lane::Main, Ok(DiskReply::NearlyFull));
    (0..5000 / TICK.as_millis()).for_each(|_| rig.instance(program).tick());
    rig.instance(program).disk_done(Lane::Background, Err(ErrorKind::StorageFull.into()));
    rig.settle();
    assert_eq!(rig.instance(program).ended().unwrap().code(), Code::Io);
    assert_eq!(checkpoints(&rig), 1);
}

#[test]
fn writes_that_were_sealed_and_never_acked_are_cut_off() {
    let (mut rig, _) = filled();
    let value = "y".repeat(VALUE_BYTES);
    for _ in 0..6 {
        rig.programs.clear();
        let program = rig.boot(0).unwrap();
        rig.put(program, "small", "acked").unwrap();
        rig.settle();
        assert!(stored_bytes(&rig) < LIVE_BYTES + VALUE_BYTES);
        (0..20).for_each(|_| _ = rig.start_put(program, "0", &value));
        while rig.step_where(Event::is_disk) {}
    }
}

#[test]
fn deleting_most_of_a_volume_gives_its_room_back() {
    let (mut rig, program) = filled();
    for key in 0..KEYS {
        let ticket = rig.instance(program).transact(|tx| tx.delete(key.to_string())).unwrap().1;
        rig.wait(program, ticket).unwrap();
        rig.settle();
    }
    assert!(stored_bytes(&rig) <= 8 << 20, "{}", stored_bytes(&rig));
}

#[test]
fn one_transaction_that_deletes_everything_gives_the_room_back_too() {
    let (mut rig, program) = filled();
    let delete_all = |tx: &mut Transaction| (0..KEYS).try_for_each(|it| tx.delete(it.to_string()));
    let ticket = rig.instance(program).transact(delete_all).unwrap().1;
    rig.wait(program, ticket).unwrap();
    rig.settle();
    assert!(stored_bytes(&rig) <= 4096, "{}", stored_bytes(&rig));
}

fn is_removal(event: &Event) -> bool {
    matches!(event, Event::Write(_, DiskOp::Remove(_)))
}

/// Has transactions overwrite these numbers of values, with `at_once` of them waiting for acks, and
/// returns the most that the files held. Removals are prompt, and checkpoints as slow as they can be.
fn peak_bytes(rig: &mut Rig, program: usize, sizes: &[usize], at_once: usize) -> usize {
    let (mut tickets, mut sizes, mut peak) = (VecDeque::new(), sizes.iter().enumerate(), 0);
    loop {
        while let Some(outcome) = tickets.front().and_then(|it| rig.instance(program).outcome(it)) {
            outcome.unwrap();
            tickets.pop_front();
        }
        for (number, &size) in sizes.by_ref().take(at_once - tickets.len()) {
            let value = format!("{number:04}").repeat(VALUE_BYTES / 4);
            let update =
                |tx: &mut Transaction| (0..size).try_for_each(|it| tx.put(it.to_string(), &value));
            tickets.push_back(rig.instance(program).transact(update).unwrap().1);
        }
        peak = peak.max(stored_bytes(rig));
        if !(rig.step_where(is_removal)
            || rig.step_where(|event| !is_checkpoint_write(event))
            || rig.step())
        {
            assert!(tickets.is_empty());
            return peak;
        }
    }
}

#[test]
fn large_transactions_and_long_backlogs_stay_within_the_room() {
    let shapes = [(KEYS, 1, 3), (3 * KEYS / 4, 1, 4), (KEYS / 4, 1, 9), (KEYS / 2, 2, 6)];
    for (size, at_once, transactions) in shapes.into_iter().chain([(4, 32, 80), (4, 63, 130)]) {
        for logged in [0, KEYS / 3, 3 * KEYS / 4] {
            let (mut rig, program) = filled();
            let sizes = [vec![1; logged], vec![size; transactions], vec![1]].concat();
            let peak = peak_bytes(&mut rig, program, &sizes, at_once);
            assert!(peak <= 3 * LIVE_BYTES, "{at_once} of {size} after {logged}: {peak}");
            let (acked, successor) = (rig.content(program).unwrap(), rig.boot(0).unwrap());
            assert!(rig.content(successor).unwrap() == acked);
        }
    }
}

#[test]
fn a_large_transaction_leaves_room_for_the_next_checkpoint() {
    let (mut rig, program) = filled();
    let sizes = [vec![1; KEYS / 3], vec![3 * KEYS / 4]].concat();
    assert!(peak_bytes(&mut rig, program, &sizes, 1) <= 3 * LIVE_BYTES);
    rig.programs.clear();
    let program = rig.boot(0).unwrap();
    assert!(peak_bytes(&mut rig, program, &[1], 1) <= 3 * LIVE_BYTES, "no room for a small write");
}

#[test]
fn a_crash_at_any_step_leaves_all_or_none_of_a_transaction_that_skips_the_log() {
    let (mut rig, mut program) = filled();
    let (mut saved, mut outcomes) = ("x".repeat(VALUE_BYTES), [0; 2]);
    // The last steps are those that matter: the hash's record, its advance, and the removal.
    for steps in 0..16 {
        let value = format!("{steps:02}").repeat(VALUE_BYTES / 2);
        let update =
            |tx: &mut Transaction| (0..KEYS).try_for_each(|it| tx.put(it.to_string(), &value));
        let ticket = rig.instance(program).transact(update).unwrap().1;
        while rig.step_where(|event| checkpoint_length(event) < Some(LIVE_BYTES)) {}
        (0..steps).for_each(|_| _ = rig.step());
        let was_acked = rig.instance(program).outcome(&ticket).is_some();
        rig.programs.clear();
        program = rig.boot(0).unwrap();
        let content = rig.content(program).unwrap();
        let is_new = was_acked || content[&b"0"[..]] == value.as_bytes();
        saved = if is_new { value } else { saved };
        assert!(
            content.len() == KEYS && content.values().all(|it| it == saved.as_bytes()),
            "{steps}"
        );
        outcomes[usize::from(is_new)] += 1;
    }
    assert!(outcomes.iter().all(|&count| count >= 3), "{outcomes:?}");
}

#[test]
fn a_small_volume_stays_within_its_room_after_a_crash_before_a_removal() {
    let mut rig = Rig::new(0);
    rig.options = Options::default();
    let (program, value) = (rig.boot(0).unwrap(), "x".repeat(VALUE_BYTES));
    let room = 2 * 4 * VALUE_BYTES + (20 << 20);
    for write in 0..40 {
        rig.start_put(program, &(write % 4).to_string(), &value);
        while rig.step_where(|event| !is_removal(event)) {}
    }
    assert!(stored_bytes(&rig) <= room);
    rig.programs.clear();
    let program = rig.boot(0).unwrap();
    assert!(peak_bytes(&mut rig, program, &[1; 64], 1) <= room, "the files are past their room");
}

/// A real disk also needs whole blocks, the zeros ahead of an old log, and the room for deletions.
fn needed_bytes(rig: &Rig) -> usize {
    let files = rig.disks[0].visible.0.values();
    files.map(|bytes| bytes.len().next_multiple_of(4096)).sum::<usize>() + (2 << 20)
}

#[test]
fn writes_stay_within_the_room_however_slowly_old_files_are_removed() {
    for keys in [1, KEYS / 8, KEYS] {
        let mut rig = Rig::new(0);
        rig.options = Options::default();
        let (program, value) = (rig.boot(0).unwrap(), "x".repeat(VALUE_BYTES));
        let room = 2 * keys * VALUE_BYTES + (keys * VALUE_BYTES).max(20 << 20);
        for write in 0..4 * KEYS {
            let ticket = rig.start_put(program, &(write % keys).to_string(), &value);
            while rig.instance(program).outcome(&ticket).transpose().unwrap().is_none() {
                assert!(rig.step_where(|event| !is_removal(event)) || rig.step());
                assert!(needed_bytes(&rig) <= room, "{keys} keys, at write {write}");
            }
        }
    }
}

#[test]
fn a_write_that_has_room_waits_for_no_removal() {
    let (mut rig, program) = filled();
    let value = "y".repeat(VALUE_BYTES);
    let mut writes_beside_it = 0;
    while writes_beside_it < 8 {
        writes_beside_it += usize::from(rig.programs[program].events.iter().any(is_removal));
        let ticket = rig.start_put(program, "0", &value);
        while rig.step_where(|event| !is_removal(event)) {}
        rig.instance(program).outcome(&ticket).expect("it waits").unwrap();
    }
}

#[test]
fn a_small_volume_has_room_for_full_logs_and_the_largest_batch_that_ends_a_checkpoint() {
    let mut rig = Rig::new(0);
    rig.options = Options::default();
    let (program, large) = (rig.boot(0).unwrap(), "x".repeat((1 << 20) - 32));
    ["a", "b"].iter().for_each(|key| _ = rig.put(program, key, &large).unwrap());
    let room = 4 * (large.len() + 7) + (20 << 20);
    // It logs about this many bytes, and leaves the live data as it is.
    let log = |rig: &mut Rig, bytes: usize| {
        let delete_absent_keys = |tx: &mut Transaction| {
            (0..bytes / 256).try_for_each(|key| tx.delete(format!("{key:0250}")))
        };
        rig.instance(program).transact(delete_absent_keys).unwrap().1
    };
    let is_last_sync = |event: &Event| {
        matches!(event, Event::Sync(Lane::Background, DiskOp::Append { offset, bytes, .. }, _)
            if *offset as usize + bytes.len() > 2 * large.len())
    };
    let waiting = loop {
        let bytes =
            ((room - (2 << 20)).saturating_sub(needed_bytes(&rig)) / 2).clamp(256, VALUE_BYTES);
        let ticket = log(&mut rig, bytes);
        while rig.step_where(|event| !is_last_sync(event)) {}
        if rig.instance(program).outcome(&ticket).is_none() {
            break bytes;
        }
    };
    log(&mut rig, (1 << 20) - 256 - waiting);
    let ticket = rig.start_put(program, "a", &large);
    while rig.step() {
        assert!(needed_bytes(&rig) <= room, "{} bytes short", needed_bytes(&rig) - room);
    }
    rig.wait(program, ticket).unwrap();
}

#[test]
fn keys_can_be_deleted_while_no_checkpoint_fits() {
    let (mut rig, _) = filled();
    // This launch leaves the files past their room, as an earlier release could.
    rig.options.checkpoint_after = 4 * LIVE_BYTES;
    let program = rig.boot(0).unwrap();
    peak_bytes(&mut rig, program, &[vec![1; KEYS / 3], vec![3 * KEYS / 4]].concat(), 1);
    assert!(stored_bytes(&rig) > 2 * LIVE_BYTES);
    rig.options = Options::default();
    for key in 0..20 {
        rig.programs.clear();
        let program = rig.boot(0).unwrap();
        let shrink = |tx: &mut Transaction| match key % 3 {
            0 => tx.delete(key.to_string()),
            1 => tx.delete(key.to_string()).and(tx.delete("absent")),
            _ => tx.put(key.to_string(), "tombstone"),
        };
        let ticket = rig.instance(program).transact(shrink).unwrap().1;
        while !rig.programs[program].events.iter().any(is_checkpoint_write) {
            assert!(rig.step());
            rig.step_where(|_| false);
        }
        rig.instance(program).outcome(&ticket).expect("it waits for a checkpoint").unwrap();
    }
}

#[test]
fn only_a_deletion_is_acked_on_a_disk_that_is_nearly_full() {
    for deletes in [true, false] {
        let mut rig = Rig::new(0);
        let program = rig.boot(0).unwrap();
        while !rig.files(0).0.keys().any(|file| file.kind == FileKind::Checkpoint) {
            rig.put(program, "key", "value").unwrap();
        }
        rig.programs.clear();
        // Its first write replaces that checkpoint.
        let program = rig.boot(0).unwrap();
        let change =
            |tx: &mut Transaction| if deletes { tx.delete("key") } else { tx.put("new", "") };
        let ticket = rig.instance(program).transact(change).unwrap().1;
        let is_record =
            |it: &Event| matches!(it, Event::Sync(Lane::Main, DiskOp::Append { .. }, _));
        while rig.step_where(|event| !is_record(event)) {}
        rig.programs[program].events.clear();
        rig.instance(program).disk_done(Lane::Main, Ok(DiskReply::NearlyFull));
        let failure = rig.wait(program, ticket).err().map(|error| error.code());
        assert_eq!(failure, (!deletes).then_some(Code::Io));
    }
}
