//! Every later release must be able to recover from a log of format 1. Never remake these files.
//!
//! A node wrote them after it had joined a throwaway cell of three, in which one volume was
//! written before its join, after it, and after the next seat's swap. The segment's zeros are cut
//! off.

use serde::Deserialize;
use tallyguard_enclave::Dir;
use tallyguard_node::read_logs;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::record::VolumeState;

#[derive(Deserialize)]
struct Cell {
    #[serde(rename = "card")]
    certificate: CellCertificate,
    throwaway_sealing_key: Hash,
    last_acked_counter: u64,
}

#[test]
fn a_log_of_format_1_gives_the_last_acked_write_and_the_last_voters() {
    let cell: Cell = serde_json::from_str(include_str!("format-1/cell.json")).unwrap();
    let dir = Dir::at(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1")).unwrap();
    let key = Secret::from_bytes(cell.throwaway_sealing_key.0);
    let [log] = &read_logs(&dir, &key, &cell.certificate).unwrap()[..] else {
        panic!("it has one log")
    };

    let volume_state = log.volume_state(VolumeId::new(cell.certificate.lineage, "ledger"));
    assert!(
        matches!(volume_state, VolumeState::Live(record) if record.counter == cell.last_acked_counter)
    );
    let summary = log.summary();
    let [voters] = &summary.voter_sets[..] else { panic!("no swap was open") };
    assert!(
        voters.len() == 3 && voters.iter().any(|voter| voter.member == summary.position.member)
    );

    let successor = CellCertificate { generation: 1, ..cell.certificate };
    assert!(read_logs(&dir, &key, &successor).unwrap().is_empty());
}
