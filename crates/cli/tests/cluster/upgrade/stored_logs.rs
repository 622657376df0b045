//! What a recovery node says of the logs that each release left.

use super::stored::Stored;
use std::fs;
use tallyguard_enclave::Dir;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::document::Document;
use tallyguard_platform::MachineSecrets;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::SignedManifest;

/// Whether the first seat's log counts as damaged, and whether only for its age.
fn verdict(release: &str, loses_its_segments: bool) -> (bool, bool) {
    let stored = Stored::unpack(release);
    let cell = MeshDir::open(&stored.0.dir).unwrap().cell(Some("main")).unwrap();
    let certificate = cell.charter().unwrap().certificate.unverified().clone();
    let secrets = MachineSecrets::load(&stored.0.dir.join("throwaway/main-0.machine")).unwrap();
    let manifest = SignedManifest::load(&cell.node_manifest_path()).unwrap();
    let key = secrets.into_machine().issue(manifest, Secret::random()).unwrap().sealing_key;

    let path = stored.0.dir.join("nodes/main-0/data");
    for file in fs::read_dir(&path).unwrap().map(|file| file.unwrap().path()) {
        if loses_its_segments && file.extension().unwrap() == "log" {
            fs::remove_file(file).unwrap();
        }
    }
    let logs = tallyguard_node::read_logs(&Dir::at(path).unwrap(), &key, &certificate).unwrap();
    let [log] = &logs[..] else { panic!("{} logs", logs.len()) };
    (log.end().is_damaged, log.end().is_unchecked)
}

#[test]
fn a_log_of_release_0_3_or_earlier_that_was_not_halted_counts_as_damaged() {
    for release in ["0.1", "0.2", "0.3"] {
        assert_eq!(verdict(release, false), (true, true), "{release}");
    }
    for release in ["0.4", "0.5", "0.5-ended", "0.6", "0.6-ended", "0.7"] {
        assert_eq!(verdict(release, false), (false, false), "{release}");
    }
}

#[test]
fn a_log_of_release_0_4_that_lost_every_segment_is_damaged_unless_it_was_halted() {
    assert_eq!(verdict("0.4", true), (true, false));
    assert_eq!(verdict("0.4-halted", true), (false, false));
}
