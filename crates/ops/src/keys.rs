//! The owner's key files: roots, signing keys, and the platform root that enrols machines.

use crate::document::{Document, ensure_absent, sync_parent};
use crate::{MeshDir, invalid};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use tallyguard_platform::PlatformRoot;
use tallyguard_protocol::authority::{Authority, Delegation, Signer};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::{Secret, SigningKey};
use tallyguard_protocol::signed::Signed;

/// One of the keys of which a threshold rules a mesh. It belongs offline.
#[derive(Serialize, Deserialize)]
pub struct RootKey(Secret);

/// Signs manifests and orders, once the roots have signed its delegation.
#[derive(Serialize, Deserialize)]
pub struct SignerKey(Secret);

/// A statement on its way round the holders of the root keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForRoots<T> {
    /// Tells an offline signer who else must sign. Verifiers use their own copy.
    pub authority: Authority,
    pub statement: Signed<T>,
}

impl Document for RootKey {
    const FORMAT: &'static str = "root key";
    const SECRET: bool = true;
}

impl Document for SignerKey {
    const FORMAT: &'static str = "signing key";
    const SECRET: bool = true;
}

impl Document for PlatformRoot {
    const FORMAT: &'static str = "platform root key";
    const SECRET: bool = true;
}

impl Document for PublicKey {
    const FORMAT: &'static str = "public key";
}

impl Document for Authority {
    const FORMAT: &'static str = "authority";
}

impl Document for ForRoots<Delegation> {
    const FORMAT: &'static str = "delegation";
}

impl RootKey {
    pub fn generate() -> Self {
        Self(Secret::random())
    }

    pub fn key(&self) -> SigningKey {
        SigningKey::new(&self.0)
    }
}

/// Writes a new root key to `path`, and its public half beside it.
pub fn create_root(path: &Path) -> Result<PublicKey> {
    let root = RootKey::generate();
    create_pair(&root, root.key().public(), path)
}

/// Writes a new platform root to `path`, and its public half beside it.
pub fn create_platform_root(path: &Path) -> Result<PublicKey> {
    let root = PlatformRoot::generate();
    create_pair(&root, root.public(), path)
}

fn create_pair(secret: &impl Document, public: PublicKey, path: &Path) -> Result<PublicKey> {
    let public_path = public_path(path);
    ensure_absent(&public_path)?;
    secret.create(path)?;
    public.create(&public_path)?;
    Ok(public)
}

pub fn public_path(key: &Path) -> PathBuf {
    key.with_added_extension("pub")
}

pub fn delegation_path(key: &Path) -> PathBuf {
    key.with_added_extension("delegation")
}

/// Writes a new signing key to `path`, and beside it a delegation for the roots to sign.
pub fn create_signer(authority: &Authority, serial: u32, path: &Path) -> Result<PublicKey> {
    ensure_absent(&delegation_path(path))?;
    let secret = SignerKey(Secret::random());
    let key = SigningKey::new(&secret.0).public();
    secret.create(path)?;
    let statement = Signed::draft(Delegation { key, serial });
    ForRoots { authority: authority.clone(), statement }.create(&delegation_path(path))?;
    Ok(key)
}

/// Loads the signing key at `path`, if `authority` has delegated to it.
pub fn load_signer(authority: &Authority, path: &Path) -> Result<Signer> {
    let key = SigningKey::new(&SignerKey::load(path)?.0);
    let file = delegation_path(path);
    let delegation = ForRoots::<Delegation>::load(&file)?.statement;
    let delegated = authority
        .verify(&delegation)
        .map_err(|error| invalid!("{error}; run `tallyguard root sign` on {file:?}"))?;
    if delegated.key != key.public() {
        return Err(invalid!("{file:?} delegates to another key than {path:?}"));
    }
    Ok(Signer { key, delegation })
}

/// Makes the secrets of a new machine, and records its public key under `name`.
pub fn enrol(mesh: &MeshDir, root: &PlatformRoot, name: &str, secrets: &Path) -> Result<PublicKey> {
    if root.public() != mesh.authority.platform_root {
        return Err(invalid!("this is not the platform root that the mesh was initialised with"));
    }
    let record = mesh.machine_path(name)?;
    ensure_absent(&record)?;
    ensure_absent(secrets)?;
    let enrolled = root.enrol(&mesh.authority);
    enrolled.save(secrets)?;
    sync_parent(secrets)?;
    enrolled.machine().create(&record)?;
    Ok(enrolled.machine())
}
