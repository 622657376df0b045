//! What each release since 0.2 stored, sent and signed still has the same bytes and the same meaning.
//!
//! The binary formats have no field names, so two swapped fields would still decode. Each vector
//! therefore holds its value as JSON too, by name. A later release may add names, but not lose one.
//! Each release's `README.md` in `tests/` says how the vectors were made. Never remake them.

use crate::log::{LogRecord, ReplayedLog};
use crate::message::PeerMessage;
use crate::parking::{BATON_MEMORY, BatonMemory};
use crate::state::Body;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use tallyguard_protocol::activation::{Activation, RootConfirmation};
use tallyguard_protocol::admin::{
    AdminReply, AdminRequest, Inspection, ListedVolume, OpenMove, Page, Review,
};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::census::{OpenMoveById, ReleaseCount, Whereabouts};
use tallyguard_protocol::event::{DetailedEvent, RecordedEvent};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{LogPart, LogReport, LoggedFloors, Offer};
use tallyguard_protocol::ids::{Hash, MemberId, VolumeId};
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::naming::{NamingReport, VolumeCreation, VolumeEntry};
use tallyguard_protocol::order::{Halt, ListedOrder, Order, Receipt, RootHalt, SurvivorHalt};
use tallyguard_protocol::parking::{FounderAnswer, FromKeeper, ToKeeper};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::token::{Enrolment, Token};
use tallyguard_protocol::transfer::MigrationBatch;
use tallyguard_protocol::wire::{self, Format};

const RELEASES: [&str; 6] = ["0.2", "0.3", "0.4", "0.5", "0.6", "0.7"];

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
fn lines<T: DeserializeOwned>(release: &str, name: &str) -> Vec<(String, T)> {
    let name = format!("release-{release}/{name}.jsonl");
    let path = format!("{}/tests/{name}", env!("CARGO_MANIFEST_DIR"));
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
    assert_encodes_as_in::<T>(&RELEASES, name, format);
}

fn assert_encodes_as_in<T: Serialize + DeserializeOwned>(
    releases: &[&str],
    name: &str,
    format: Format,
) {
    for (place, Encoded { bytes, value }) in releases.iter().flat_map(|it| lines(it, name)) {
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

#[test]
fn a_keepers_messages_and_batons_are_encoded_as_released() {
    let releases = &RELEASES[3..];
    assert_encodes_as_in::<ToKeeper>(releases, "to-keepers", wire::KEEPER_LINK);
    assert_encodes_as_in::<FromKeeper>(releases, "from-keepers", wire::KEEPER_LINK);
    assert_encodes_as_in::<BatonMemory>(releases, "batons", BATON_MEMORY);
}

#[derive(Deserialize)]
struct Hashed {
    kind: String,
    hash: Hash,
    value: Value,
}

#[test]
fn every_signed_statement_has_its_released_hash() {
    fn hasher<T: Statement + DeserializeOwned>() -> (&'static str, fn(&Value) -> Option<Hash>) {
        (T::KIND, |value| Some(T::deserialize(value).ok()?.hash()))
    }
    let hashers = [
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
        hasher::<RootHalt>(),
        hasher::<RootConfirmation>(),
        hasher::<LoggedFloors>(),
        hasher::<Page<DetailedEvent>>(),
        hasher::<Page<ListedOrder>>(),
        hasher::<Page<OpenMove>>(),
        hasher::<LogPart>(),
        hasher::<LogReport>(),
        hasher::<Page<ReleaseCount>>(),
        hasher::<Page<(VolumeId, Whereabouts)>>(),
        hasher::<Page<OpenMoveById>>(),
        hasher::<VolumeEntry>(),
        hasher::<NamingReport>(),
        hasher::<FounderAnswer>(),
        hasher::<Page<FloorLevels>>(),
        hasher::<VolumeCreation>(),
    ];
    let statements = RELEASES.iter().flat_map(|release| lines(release, "statements"));
    for (place, Hashed { kind, hash, value }) in statements {
        // Both forms of a halt order are of one kind.
        let mut of_its_kind = hashers.iter().filter(|(name, _)| *name == kind);
        assert!(of_its_kind.any(|(_, it)| it(&value) == Some(hash)), "{place}, a {kind}");
    }
}

/// One record of a real node's log, and how it changed what its release replays from that log.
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
    if let Some(level_3) = &state.level_3 {
        value = value[0].take();
        value["level_3"] = serde_json::json!(level_3);
        value["level_4"] = serde_json::json!(state.level_4);
        value["level_5"] = serde_json::json!(state.level_5);
        value["level_6"] = serde_json::json!(state.level_6);
        value["level_7"] = serde_json::json!(state.level_7);
        value["level_8"] = serde_json::json!(state.level_8);
    }
    value["rows"] = serde_json::json!(BTreeMap::from_iter(state.rows.iter()));
    value["tips"] = serde_json::json!(BTreeMap::from_iter(log.tips.iter()));
    leaves(value)
}

/// Some prefixes end inside a freeze, a drain, a move or a change of voters.
#[test]
fn each_prefix_of_a_released_nodes_log_replays_to_the_same_state() {
    let logs = ["log-of-a-founder", "log-of-a-joiner", "log-of-a-destination"];
    for (release, name) in RELEASES.iter().flat_map(|release| logs.map(|log| (release, log))) {
        let (mut records, mut released) = (Vec::new(), Leaves::new());
        for (place, Step { record, set, unset }) in lines(release, name) {
            records.push(wire::NODE_LOG.decode(&record).unwrap());
            released.retain(|path, _| !unset.contains(path));
            released.extend(set);
            assert_kept(&released, &replayed(&records), &place);
        }
    }
}
