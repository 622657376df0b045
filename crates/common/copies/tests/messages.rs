//! The limits of the messages, and their bytes.

use tallyguard_copies::*;
use tallyguard_layout::{FileKind, FileName};
use tallyguard_protocol::ids::{Digest, PublicKey, VolumeId};

const FILE: FileName = FileName { counter: u64::MAX, kind: FileKind::Segment { serial: u32::MAX } };
const VOLUME: VolumeId = VolumeId([1; 16]);

fn append(offset: u64, length: usize) -> ToStore {
    let (completes, acked) = (Completes::State(Digest([2; 32])), Some(Digest([3; 32])));
    let bytes = vec![7; length].into();
    ToStore::Append(FilePiece { file: FILE, offset, completes, acked, bytes })
}

#[test]
fn the_largest_messages_decode() {
    let request = append(1 << 60, MAX_PIECE);
    assert_eq!(ToStore::decode(&request.encode()), Ok(request));
    let status = CopyStatus {
        group: None,
        volume: VOLUME,
        head: Some(Digest([2; 32])),
        lacks: Some(Shortfall::Behind),
        bytes: u64::MAX,
        space: u64::MAX,
        owner: Some(PublicKey([4; 32])),
    };
    let answer = FromStore::Surveyed(vec![status; MAX_VOLUMES_LISTED]);
    assert_eq!(FromStore::decode(&answer.encode()), Ok(answer));
}

#[test]
fn a_message_past_a_limit_is_refused() {
    let length = MAX_PIECE as u32 + 1;
    let read = ToStore::Read { id: 0, volume: VOLUME, file: FILE, offset: 0, length };
    for request in [append(0, MAX_PIECE + 1), append(0, 2 * MAX_PIECE), append(u64::MAX, 1), read] {
        assert!(ToStore::decode(&request.encode()).is_err());
    }
    let answer = FromStore::Unknown(vec![VOLUME; MAX_VOLUMES_LISTED + 1]);
    assert!(FromStore::decode(&answer.encode()).is_err());
}

/// The encoding has no field names, so each line has its value as JSON too.
fn assert_encodes_as_released<M: StoreMessage>(lines: &str) {
    assert!(!lines.is_empty());
    for line in lines.lines() {
        let vector: serde_json::Value = serde_json::from_str(line).unwrap();
        let bytes = hex::decode(vector["bytes"].as_str().unwrap()).unwrap();
        let message = M::decode(&bytes).expect(line);
        assert_eq!(serde_json::to_value(&message).unwrap(), vector["value"]);
        assert!(message.encode() == bytes, "{line}");
    }
}

/// Never remake the vectors. They were made with those in `crates/cell/node-core/tests/release-0.7`.
#[test]
fn every_message_is_encoded_as_in_release_0_7() {
    assert_encodes_as_released::<ToStore>(include_str!("release-0.7/to-stores.jsonl"));
    assert_encodes_as_released::<FromStore>(include_str!("release-0.7/from-stores.jsonl"));
}
