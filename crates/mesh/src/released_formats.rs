//! What release 0.2 stored, sent and signed still has the same bytes and the same meaning.
//!
//! The binary formats have no field names, so two swapped fields would still decode. Each vector
//! therefore holds its value as JSON too, by name. A later release may add names, but not lose one.
//! `tests/release-0.2/README.md` says how the vectors were made. Never remake them.

use crate::log::{LogRecord, ReplayedLog};
use crate::message::PeerMessage;
use crate::state::Body;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{
    AdminReply, AdminRequest, Inspection, ListedVolume, Page, Review,
};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::event::RecordedEvent;
use tallyguard_protocol::founding::Offer;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::order::{Halt, Order, Receipt, SurvivorHalt};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::token::{Enrolment, Token};
use tallyguard_protocol::transfer::MigrationBatch;
use tallyguard_protocol::wire::{self, Format};

/// Each leaf of a JSON value by its path, and the length of each list.
type Leaves = BTreeMap<String, Value>;

fn leaves(value: impl Serialize) -> Leaves {
    fn collect(path: String, value: Value, found: &mut Leaves) {
        match value {
            Value::Object(fields) => fields
                .into_iter()
                .for_each(|(name, it)| collect(format!("{path}/{name}"), it, found)),
            Value::Array(items) => {
                found.insert(format!("{path}/length"), items.len().into());
                let numbered = items.into_iter().enumerate();
                numbered.for_each(|(at, it)| collect(format!("{path}/{at}"), it, found));
            }
            leaf => drop(found.insert(path, leaf)),
        }
    }
    let mut found = Leaves::new();
    collect(String::new(), serde_json::to_value(value).unwrap(), &mut found);
    found
}

fn assert_kept(released: &Leaves, today: &Leaves, place: &str) {
    for (path, leaf) in released {
        assert_eq!(today.get(path), Some(leaf), "{place}, at {path}");
    }
}

/// The lines of a fixture, each with a description of its place.
fn lines<T: DeserializeOwned>(name: &str) -> Vec<(String, T)> {
    let path = format!("{}/tests/release-0.2/{name}.jsonl", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    let parse = |(line, number)| (format!("{name}:{number}"), serde_json::from_str(line).unwrap());
    let lines: Vec<_> = text.lines().zip(1..).map(parse).collect();
    assert!(!lines.is_empty(), "{name} is empty");
    lines
}

#[derive(Deserialize)]
struct Encoded {
    #[serde(with = "hex")]
    bytes: Vec<u8>,
    value: Value,
}

/// Nodes of two releases share a cell during an upgrade, so both directions must hold.
fn assert_encodes_as_released<T: Serialize + DeserializeOwned>(name: &str, format: Format) {
    for (place, Encoded { bytes, value }) in lines(name) {
        let decoded: T = format.decode(&bytes).unwrap_or_else(|why| panic!("{place}: {why}"));
        assert_kept(&leaves(value), &leaves(&decoded), &place);
        assert!(format.encode(&decoded) == bytes, "{place} is written differently");
    }
}

#[test]
fn log_records_and_entries_are_encoded_as_released() {
    assert_encodes_as_released::<LogRecord>("log-records", wire::NODE_LOG);
    assert_encodes_as_released::<Body>("entries", wire::LOG_ENTRY);
}

#[test]
fn peer_messages_are_encoded_as_released() {
    assert_encodes_as_released::<Token>("tokens", wire::PEER_LINK);
    assert_encodes_as_released::<PeerMessage>("peer-messages", wire::PEER_LINK);
}

#[test]
fn admin_messages_are_encoded_as_released() {
    assert_encodes_as_released::<AdminRequest>("admin-requests", wire::ADMIN);
    assert_encodes_as_released::<AdminReply>("admin-replies", wire::ADMIN);
}

#[derive(Deserialize)]
struct Hashed {
    kind: String,
    hash: Hash,
    value: Value,
}

#[test]
fn every_signed_statement_has_its_released_hash() {
    fn hasher<T: Statement + DeserializeOwned>() -> (&'static str, fn(Value) -> Hash) {
        (T::KIND, |value| serde_json::from_value::<T>(value).unwrap().hash())
    }
    let hashers = BTreeMap::from([
        hasher::<Activation>(),
        hasher::<CellCertificate>(),
        hasher::<Delegation>(),
        hasher::<Enrolment>(),
        hasher::<Halt>(),
        hasher::<Inspection>(),
        hasher::<Manifest>(),
        hasher::<MigrationBatch>(),
        hasher::<Offer>(),
        hasher::<Order>(),
        hasher::<Page<ListedVolume>>(),
        hasher::<Page<RecordedEvent>>(),
        hasher::<Receipt>(),
        hasher::<Review>(),
        hasher::<SurvivorHalt>(),
    ]);
    for (place, Hashed { kind, hash, value }) in lines("statements") {
        assert_eq!(hashers[&*kind](value), hash, "{place}, a {kind}");
    }
}

/// One record of a real node's log, and how it changed what release 0.2 replays from that log.
#[derive(Deserialize)]
struct Step {
    #[serde(with = "hex")]
    record: Vec<u8>,
    set: Leaves,
    unset: Vec<String>,
}

/// The state and the tips that `records` replay to, with volumes by id and not by shard.
fn replayed(records: &[LogRecord]) -> Leaves {
    let log = ReplayedLog::replay(MemberId([0; 8]), records.to_vec()).unwrap().unwrap();
    let state = log.state_machine.state();
    let mut value = serde_json::to_value(state).unwrap();
    value["rows"] = serde_json::json!(BTreeMap::from_iter(state.rows.iter()));
    value["tips"] = serde_json::json!(BTreeMap::from_iter(log.tips.iter()));
    leaves(value)
}

/// Some prefixes end inside a freeze, a drain, a move or a change of voters.
#[test]
fn each_prefix_of_a_released_nodes_log_replays_to_the_same_state() {
    for name in ["log-of-a-founder", "log-of-a-joiner", "log-of-a-destination"] {
        let (mut records, mut released) = (Vec::new(), Leaves::new());
        for (place, Step { record, set, unset }) in lines(name) {
            records.push(wire::NODE_LOG.decode(&record).unwrap());
            released.retain(|path, _| !unset.contains(path));
            released.extend(set);
            assert_kept(&released, &replayed(&records), &place);
        }
    }
}
