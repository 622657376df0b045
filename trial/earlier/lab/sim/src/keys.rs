//! The fleet's keys. Every seed has the same ones, so that launches can be signed once and shared.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::{GenesisRules, Origin};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::Credentials;

/// A release's number is both its security version and the serial of the key that signs it.
pub const RELEASES: u32 = 3;

pub static TESTBED: LazyLock<Testbed> = LazyLock::new(|| Testbed::with_nonce(0, 1));

/// The newest key of another mesh, which has the same roots.
pub static STAGING_SIGNER: LazyLock<Signer> =
    LazyLock::new(|| Testbed::with_nonce(0, 2).signer(RELEASES));

pub fn secret(name: &impl serde::Serialize) -> Secret {
    Secret::from_bytes(Hash::of("simulated secret", name).0)
}

pub fn signer(release: u32) -> &'static Signer {
    static SIGNERS: LazyLock<Vec<Signer>> =
        LazyLock::new(|| (1..=RELEASES).map(|serial| TESTBED.signer(serial)).collect());
    &SIGNERS[release as usize - 1]
}

pub fn rules(cell: usize, voters: u8, spares: u8) -> GenesisRules {
    GenesisRules { nonce: Hash::of("simulated cell", &cell), ..TESTBED.rules(voters, spares) }
}

/// The credentials of launch `number` of a node. They depend on nothing but the arguments.
pub fn node(origin: &Origin, machine: usize, release: u32, number: usize) -> Arc<Credentials> {
    static ISSUED: LazyLock<Mutex<HashMap<Hash, Arc<Credentials>>>> = LazyLock::new(Mutex::default);
    let name = Hash::of("simulated launch", &(origin, machine, release, number));
    if let Some(issued) = ISSUED.lock().unwrap().get(&name) {
        return issued.clone();
    }
    let manifest = Manifest { security_version: release, ..Testbed::node_manifest(origin.clone()) };
    let issued =
        TESTBED.machine(machine as u64).issue(signer(release).sign(manifest), secret(&name));
    let issued = Arc::new(issued.expect("the testbed signed the manifest"));
    ISSUED.lock().unwrap().insert(name, issued.clone());
    issued
}
