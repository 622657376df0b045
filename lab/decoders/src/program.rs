//! What a program on the bare API reads from its host, and what its clients read from it.

use crate::{Target, archive};
use std::io::{Read, Write};
use std::sync::LazyLock;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{Error, Expected, HostSettings, Proof};

const VOLUME: &str = "files";
const LABEL: &str = "state";
const STATES: [&[u8]; 2] = [b"the first state", b"the last state"];
const CHALLENGE: &[u8] = b"challenge";

/// A volume that has acked each of [`STATES`].
struct Written {
    mesh: MemoryMesh,
    /// The files of every state, as a host that deletes nothing has them.
    files: Snapshot,
    counter: u64,
    proof: Proof,
}

static WRITTEN: LazyLock<Written> = LazyLock::new(|| {
    let (mesh, disk) = (MemoryMesh::new(1), tempfile::tempdir().unwrap());
    let boot = mesh.boot_bare(VOLUME, disk.path()).unwrap();
    let (owner, ()) = boot.open(|head| Ok((head.verify_empty()?, ()))).unwrap();
    let [_, counter] = STATES.map(|state| {
        let mut draft = owner.draft().unwrap();
        draft.create(LABEL).unwrap().write_all(&owner.key(LABEL).unwrap().seal(state)).unwrap();
        draft.sync(state).unwrap().advance().unwrap()
    });
    let (files, proof) = (Snapshot::of_dir(disk.path()).unwrap(), owner.prove(CHALLENGE).unwrap());
    Written { mesh, files, counter, proof }
});

pub const BARE_FILES: Target = Target {
    name: "bare_files",
    samples: || vec![archive::pack(&WRITTEN.files)],
    feed: |bytes| {
        let scratch = tempfile::tempdir().unwrap();
        archive::unpack(bytes, archive::is_plain_name).restore(scratch.path()).unwrap();
        let head = WRITTEN.mesh.boot_bare(VOLUME, scratch.path()).unwrap().head().unwrap();
        let read = |counter, label: &str| -> Result<Vec<u8>, Error> {
            let mut sealed = Vec::new();
            head.open(counter, label)?.read_to_end(&mut sealed)?;
            Ok(head.key(LABEL)?.open(&sealed)?.to_vec())
        };
        for (counter, label) in head.files() {
            assert!(counter <= WRITTEN.counter && label == LABEL, "a forged name passed");
            if let Ok(state) = read(counter, &label) {
                assert!(STATES.contains(&&state[..]), "a forged file passed");
                assert_eq!(head.verify(&state).is_ok(), state == STATES[1]);
            }
        }
        let booted = read(WRITTEN.counter, LABEL).and_then(|state| head.verify(&state));
        booted.inspect_err(|refusal| assert_eq!(refusal.code().exit_code(), 5)).is_ok()
    },
};

pub const PROOF: Target = Target {
    name: "proof",
    samples: || vec![serde_json::to_vec(&WRITTEN.proof).unwrap()],
    feed: |bytes| {
        let Ok(proof) = serde_json::from_slice::<Proof>(bytes) else { return false };
        let genuine =
            WRITTEN.proof.quote.verify(&WRITTEN.mesh.testbed.authority).unwrap().0.manifest;
        let expected = Expected {
            authority: &WRITTEN.mesh.testbed.authority,
            floors: &Default::default(),
            cell: genuine.origin.lineage(),
            program: &genuine.program().unwrap().name,
            volume: VOLUME,
            min_security_version: 0,
            min_signer_serial: 0,
        };
        let Ok(counter) = expected.verify_proof(&proof, CHALLENGE) else { return false };
        assert_eq!(
            (counter, expected.verify(&proof.quote, CHALLENGE)),
            (WRITTEN.counter, Ok(genuine))
        );
        true
    },
};

/// The only bytes of a host's that the C library decodes itself.
pub const PROGRAM_SETTINGS: Target = Target {
    name: "program_settings",
    samples: || {
        vec![br#"{"agent": "127.0.0.1:7400", "timeout_s": 1.5, "port": [80], "a": null}"#.into()]
    },
    feed: |bytes| {
        let _ = serde_json::from_slice::<HostSettings>(bytes);
        HostSettings::all_in(bytes).is_ok()
    },
};
