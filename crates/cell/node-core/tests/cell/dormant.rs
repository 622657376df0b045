//! Records that do not change cost a checkpoint nothing, and a rejoin little.

use crate::growth::{grow, grow_until_it_votes, numbered};
use crate::harness::Cell;
use tallyguard_node_core::{LogRecord, RecordCache, ReplayedLog, Retention};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::order::MAX_ORDER_VOLUMES;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::wire::NODE_LOG;

fn grow_by(cell: &mut Cell, orders: usize) {
    (0..orders).for_each(|_| grow(cell, MAX_ORDER_VOLUMES));
}

fn cache_of(cell: &mut Cell, member: MemberId) -> Option<RecordCache> {
    cell.node(member).node.rewrite_log();
    cell.run(1);
    let log = cell.disk_of(member);
    let checkpoint = log.iter().rposition(LogRecord::is_checkpoint).unwrap();
    RecordCache::from_log(log[checkpoint..].to_vec())
}

/// Restarts a follower, checks its records, and returns how many bytes it was sent.
fn rejoin(cell: &mut Cell, cache: Option<RecordCache>) -> usize {
    let seat = cell.kill(cell.followers()[0]);
    grow(cell, 100);
    cell.cache = cache;
    let joiner = cell.join(seat, 1);
    cell.node(joiner).bytes_sent = Some(0);
    grow_until_it_votes(cell, joiner);
    let log = cell.log_of(joiner).unwrap().unwrap();
    assert_eq!(log.summary().volumes, cell.view().volumes, "it has no record besides the cell's");
    cell.node(joiner).bytes_sent.take().unwrap()
}

#[test]
fn a_joiner_fetches_only_what_its_disk_lacks_and_believes_nothing_else_on_it() {
    let mut cell = Cell::found(3, 0);
    let follower = cell.followers()[0];
    grow_by(&mut cell, 100);
    let old = cache_of(&mut cell, follower);
    grow_by(&mut cell, 200);
    let fresh = cache_of(&mut cell, follower);

    // It has all of the cell's records, and more that the cell never made.
    let mut rival = Cell::found(3, 0);
    grow_by(&mut rival, 310);
    let leader = rival.leader().unwrap();
    let forged = cache_of(&mut rival, leader);

    let [fresh, old, forged, empty] = [fresh, old, forged, None].map(|it| rejoin(&mut cell, it));
    assert!(fresh < empty / 3 && forged < empty / 2, "{fresh} and {forged} of {empty}");
    assert!(old < empty * 11 / 10, "{old} of {empty}");
}

#[test]
fn a_checkpoint_holds_only_the_records_that_changed_and_a_recovery_finds_them_all() {
    let mut cell = Cell::found_with(Retention { on_disk: 0, ..Retention::default() }, 3);
    grow_by(&mut cell, 70);
    let leader = cell.leader().unwrap();
    next_checkpoint(&mut cell, leader);
    let checkpoint = next_checkpoint(&mut cell, leader);
    assert!(NODE_LOG.encode(&checkpoint).len() < 200_000);
    assert_holds_every_record(&mut cell, leader, checkpoint);
}

#[test]
fn a_log_that_is_slow_to_store_records_is_given_no_second_snapshot_and_loses_nothing() {
    let mut cell = Cell::found_with(Retention { on_disk: 0, ..Retention::default() }, 3);
    let leader = cell.leader().unwrap();
    cell.node(leader).held_updates = Some(Vec::new());
    while cell.node(leader).record_files.is_empty() {
        grow_by(&mut cell, 1);
    }
    grow_by(&mut cell, 70);
    let checkpoint = next_checkpoint(&mut cell, leader);
    assert_holds_every_record(&mut cell, leader, checkpoint);
    assert_eq!(cell.node(leader).held_updates.take().unwrap().len(), 1);
    assert!(NODE_LOG.encode(&next_checkpoint(&mut cell, leader)).len() < 200_000);
}

fn next_checkpoint(cell: &mut Cell, member: MemberId) -> LogRecord {
    cell.node(member).checkpoint = None;
    while cell.node(member).checkpoint.is_none() {
        grow(cell, 1);
    }
    cell.node(member).checkpoint.take().unwrap()
}

fn assert_holds_every_record(cell: &mut Cell, member: MemberId, checkpoint: LogRecord) {
    let log = cell.node(member).record_files.iter().cloned().chain([checkpoint]);
    let log = ReplayedLog::replay(member, log).unwrap().unwrap();
    let is_kept = |number| log.volume_state(numbered(cell, number)) == VolumeState::Destroyed;
    assert!((0..cell.view().volumes - 1).all(is_kept));
}
