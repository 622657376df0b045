//! The files that an operator types, or is handed.

use crate::fixture::FIXTURE;
use crate::{Target, archive};
use std::path::Path;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_ops::files::config::Config;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::files::volume_list;
use tallyguard_ops::records::register::{Register, RegisterEntry};
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::manifest::SignedManifest;

const INDEX: &str = "volumes.json";
const SHARDS: &str = "volumes";

pub const DOCUMENT: Target = Target {
    name: "document",
    samples: || {
        let charter = &FIXTURE.cell.charter;
        let manifests = crate::papers::MANIFESTS.iter().map(Document::to_text);
        let texts = manifests.chain([charter.to_text(), charter.body.rules.to_text()]);
        texts.map(|text| text.as_bytes().to_vec()).collect()
    },
    feed: |bytes| {
        in_file(bytes, |path| {
            let genuine = &FIXTURE.cell.charter.body;
            let charter =
                Charter::load(path).ok().filter(|it| it.verify(&genuine.rules.origin()).is_ok());
            charter.inspect(|it| assert_eq!(it.body, *genuine)).is_some()
                || SignedManifest::load(path).is_ok_and(crate::papers::launches)
                || GenesisRules::load(path).is_ok()
        })
    },
};

pub const CONFIG: Target = Target {
    name: "config",
    samples: || {
        let config = r#"gateways = ["gateway:7403"]
            agent = { listen = "127.0.0.1:7400" }
            [[cell]]
            name = "main"
            [[cell.seat]]
            id = 1
            machine = "node-1"
            zone = "east"
            client = "10.0.0.1:7401"
            peer = "[fd00::1]:7402""#;
        vec![config.into()]
    },
    feed: |bytes| in_file(bytes, |path| Config::load(path).map(|it| it.undialable()).is_ok()),
};

pub const VOLUME_LIST: Target = Target {
    name: "volume_list",
    samples: || vec!["\u{feff}# east\r\naccount-1\r\n\"a, b\",\n".into()],
    feed: |bytes| {
        let names = in_file(bytes, volume_list::read);
        names.inspect(|names| assert!(names.iter().all(|name| !name.is_empty()))).is_ok()
    },
};

/// The input is the index and the shards, or the single file of release 0.1.
pub const REGISTER: Target = Target {
    name: "register",
    samples: || {
        let (lineage, mesh) = (FIXTURE.certificate().lineage, tempfile::tempdir().unwrap());
        let home = serde_json::json!({"born_in": lineage, "kept_by": lineage});
        let body = serde_json::json!([{"home": home, "volumes": ["a", "b"]}]);
        let single = serde_json::json!({"format": "volume register", "version": 1, "body": body});
        std::fs::write(mesh.path().join(INDEX), single.to_string()).unwrap();
        let before = archive::pack(&Snapshot::of_dir(mesh.path()).unwrap());
        Register::update(mesh.path(), place_one).unwrap();
        let shards = mesh.path().join(SHARDS);
        std::fs::copy(mesh.path().join(INDEX), shards.join(INDEX)).unwrap();
        vec![before, archive::pack(&Snapshot::of_dir(&shards).unwrap())]
    },
    feed: |bytes| {
        let mesh = tempfile::tempdir().unwrap();
        let shards = mesh.path().join(SHARDS);
        std::fs::create_dir(&shards).unwrap();
        archive::unpack(bytes, archive::is_plain_name).restore(&shards).unwrap();
        let has_index = std::fs::rename(shards.join(INDEX), mesh.path().join(INDEX)).is_ok();
        let use_it =
            |mut register: Register| place_one(&mut register).and(register.count(|_| true));
        has_index && Register::read(mesh.path()).and_then(use_it).is_ok()
    },
};

fn place_one(register: &mut Register) -> anyhow::Result<()> {
    register.set("c", RegisterEntry::new(register.emptiest(&[FIXTURE.certificate().lineage])))
}

fn in_file<T>(bytes: &[u8], read: impl FnOnce(&Path) -> T) -> T {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read(file.path())
}
