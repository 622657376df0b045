use super::*;
use crate::log::members;
use crate::read_logs;
use std::fs;
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::{Hash, Lineage, PublicKey};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

/// Release 0.1 computed these. If they change, no stored log opens.
#[test]
fn file_names_and_keys_are_as_released() {
    let (lineage, key) = (Lineage([2; 32]), PublicKey([4; 32]));
    let certificate = CellCertificate { lineage, key, generation: 3, body_hash: Hash([0; 32]) };
    let keys = LogKeys::new(&Secret::from_bytes([1; 32]), &certificate, MemberId([7; 8]));
    let files = [LogFileKind::Segment, LogFileKind::Checkpoint].map(|kind| keys.name(kind, 300));
    assert_eq!(
        files.map(|file| file.to_string()),
        [
            "0202020202020202-3-f0c7623e0d8de7a3-0707070707070707-00000300.log",
            "0202020202020202-3-f0c7623e0d8de7a3-0707070707070707-00000300.checkpoint",
        ]
    );
    assert_eq!(
        files.map(|file| Hash(*keys.key(file).expose()).to_string()),
        [
            "70dc47a97c77d24ea1d62794c7e53dbea6095ab8a425b5cb19db9ce9a5d30b67",
            "914364eebfbe43db569b7642cf1a2bdc7e1884a6ffd71f0ec02aa3ce258c409a",
        ]
    );
}

/// Seals `contents` into a copy of a sound log as its member would, and reads that for a recovery.
fn read_with_frame(
    kind: LogFileKind,
    number: u64,
    frame: u64,
    contents: &[u8],
) -> io::Result<usize> {
    #[derive(Deserialize)]
    struct Cell {
        #[serde(rename = "card")]
        certificate: CellCertificate,
        throwaway_sealing_key: Hash,
    }
    let scratch = tempfile::tempdir()?;
    for file in fs::read_dir(FIXTURE)?.map(Result::unwrap) {
        fs::write(scratch.path().join(file.file_name()), fs::read(file.path())?)?;
    }
    let cell: Cell = serde_json::from_slice(&fs::read(scratch.path().join("cell.json"))?)?;
    let (dir, key) = (Dir::at(scratch.path())?, Secret::from_bytes(cell.throwaway_sealing_key.0));
    let (member, _) = members(&dir, &cell.certificate)?.pop_first().unwrap();
    let keys = LogKeys::new(&key, &cell.certificate, member);
    let name = keys.name(kind, number);
    let mut sealer = Frame { contents: contents.into(), ..Frame::default() };
    fs::write(scratch.path().join(name.to_string()), sealer.seal(&keys.cipher(name), frame))?;
    read_logs(&dir, &key, &cell.certificate).map(|logs| logs.len())
}

#[test]
fn what_a_newer_release_sealed_stops_a_recovery_and_never_shortens_the_log() {
    let newer = wire::NODE_LOG.version + 1;
    let no_records = [1, 0];
    let unknown_record = [1, 1, 99];
    assert_eq!(read_with_frame(LogFileKind::Segment, 0, 1, &no_records).unwrap(), 1);
    for (kind, number, frame, contents, why) in [
        (LogFileKind::Checkpoint, 1, 0, &[newer, 0][..], "from a newer release"),
        (LogFileKind::Checkpoint, 1, 0, &[wire::NODE_LOG.version, 0], "malformed"),
        (LogFileKind::Segment, 0, 1, &[newer, 0], "from a newer release"),
        (LogFileKind::Segment, 0, 1, &unknown_record, "malformed"),
    ] {
        let error = read_with_frame(kind, number, frame, contents).unwrap_err().to_string();
        assert!(error.contains(why) && error.contains("the release that wrote it"), "{error}");
    }
}
